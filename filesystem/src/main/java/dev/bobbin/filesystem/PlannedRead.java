package dev.bobbin.filesystem;

import com.google.common.collect.Iterables;
import dev.bobbin.filesystem.InputFile.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One ranged request: several small neighboring ranges, or a part of a large one.
 *
 * @param sequenceOffset the offset of the range that this is a part of
 * @param progress the fraction of that range that precedes this part
 */
record PlannedRead(Range range, boolean isDeferred, long sequenceOffset, double progress) {
    /** At 80 MB/s its transfer takes about as long as the 30 ms to its first byte. */
    private static final int MAX_READ_BYTES = 2 << 20;

    private static final int MIN_PART_BYTES = 256 << 10;
    private static final int MAX_GAP_BYTES = 256 << 10;
    private static final int MIN_BUFFERED_PARTS_PER_RANGE = 4;

    /** Returns the requests in the order in which a reader that advances evenly through all ranges needs them. */
    static List<PlannedRead> planReads(List<Range> ranges, List<Range> deferredRanges, long memoryLimitBytes) {
        List<PlannedRead> sorted = Stream.concat(
                        ranges.stream().map(range -> ofRange(range, false)),
                        deferredRanges.stream().map(range -> ofRange(range, true)))
                .sorted(Comparator.comparingLong(PlannedRead::sequenceOffset))
                .toList();
        long maxPartBytes = Math.clamp(
                memoryLimitBytes / MIN_BUFFERED_PARTS_PER_RANGE / Math.max(1, sorted.size()),
                MIN_PART_BYTES,
                MAX_READ_BYTES);
        List<PlannedRead> reads = new ArrayList<>();
        for (PlannedRead whole : mergeNeighbors(sorted, maxPartBytes)) {
            Range range = whole.range();
            long partBytes = Math.ceilDiv(range.length(), Math.max(1, Math.ceilDiv(range.length(), maxPartBytes)));
            for (long start = 0; start < range.length(); start += partBytes) {
                reads.add(new PlannedRead(
                        new Range(range.offset() + start, Math.min(partBytes, range.length() - start)),
                        whole.isDeferred(),
                        range.offset(),
                        (double) start / range.length()));
            }
        }
        reads.sort(Comparator.comparingDouble(PlannedRead::progress));
        return reads;
    }

    private static PlannedRead ofRange(Range range, boolean isDeferred) {
        return new PlannedRead(range, isDeferred, range.offset(), 0);
    }

    /** A merged range has several readers, so it must fit in one request of {@code maxBytes}. */
    private static List<PlannedRead> mergeNeighbors(List<PlannedRead> sorted, long maxBytes) {
        List<PlannedRead> merged = new ArrayList<>();
        for (PlannedRead read : sorted) {
            PlannedRead last = Iterables.getLast(merged, null);
            if (last != null
                    && last.isDeferred() == read.isDeferred()
                    && read.range().offset() - last.range().getEnd() <= MAX_GAP_BYTES
                    && read.range().getEnd() - last.range().offset() <= maxBytes) {
                long start = last.range().offset();
                long end = Math.max(last.range().getEnd(), read.range().getEnd());
                merged.set(merged.size() - 1, ofRange(new Range(start, end - start), read.isDeferred()));
            } else {
                merged.add(read);
            }
        }
        return merged;
    }
}
