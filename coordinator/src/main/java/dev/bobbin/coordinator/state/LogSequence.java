package dev.bobbin.coordinator.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the entries of the log. The number grows by one within a term, and jumps with the time at an election. A log that has lost
 * entries therefore never uses their numbers, although it may use their terms again.
 */
public final class LogSequence {
    /** More than the entries that a leader can commit in a millisecond. */
    private static final long NUMBERS_PER_MILLISECOND = 1000;

    private static final int MAX_RANGE_COUNT = 1000;

    public record TermRange(long term, long firstSequence, long lastSequence) {}

    private final List<TermRange> ranges;

    LogSequence(List<TermRange> ranges) {
        this.ranges = new ArrayList<>(ranges);
    }

    /** Returns the number of the last entry, or 0 for an empty log. */
    long getLast() {
        return ranges.isEmpty() ? 0 : ranges.getLast().lastSequence();
    }

    List<TermRange> listRanges() {
        return List.copyOf(ranges);
    }

    /** @param logAgeMillis the time from the log's first entry to this one */
    void addEntry(long term, long logAgeMillis) {
        long next = getLast() + 1;
        if (!ranges.isEmpty() && ranges.getLast().term() == term) {
            ranges.add(new TermRange(term, ranges.removeLast().firstSequence(), next));
            return;
        }
        long first = Math.max(next, logAgeMillis * NUMBERS_PER_MILLISECOND);
        ranges.add(new TermRange(term, first, first));
        if (ranges.size() > MAX_RANGE_COUNT) {
            ranges.removeFirst();
        }
    }

    /** Returns whether an entry of {@code maxTerm} or an earlier term has the number. Those before the oldest range are assumed to exist. */
    boolean containsEntry(long maxTerm, long sequence) {
        for (TermRange range : ranges.reversed()) {
            if (sequence >= range.firstSequence()) {
                return sequence <= range.lastSequence() && range.term() <= maxTerm;
            }
        }
        return true;
    }
}
