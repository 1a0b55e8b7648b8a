package dev.bobbin.spool;

import java.util.Comparator;

/**
 * What a spool node has seen of the coordinators' log.
 *
 * @param logId identifies the log, and is higher for a log that was created later; 0 before the first contact with a leader
 * @param term the highest term of a command
 * @param sequence the highest number of a committed entry that a leader has reported
 */
public record LogPosition(long logId, long term, long sequence) implements Comparable<LogPosition> {
    public static final LogPosition INITIAL = new LogPosition(0, 0, 0);

    private static final Comparator<LogPosition> ORDER = Comparator.comparingLong(LogPosition::logId)
            .thenComparingLong(LogPosition::term)
            .thenComparingLong(LogPosition::sequence);

    @Override
    public int compareTo(LogPosition other) {
        return ORDER.compare(this, other);
    }
}
