package dev.bobbin.plan.stage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames of the partitions {@code [partitionStart, partitionEnd)} of a saved stage, ordered by partition and then by the morsel
 * that wrote them. Neither that order nor an offset depends on how the morsels were grouped into objects and blocks.
 *
 * @param sizeBytes the saved bytes within {@code offsets}, before {@code filter}, or {@link #UNKNOWN_SIZE}
 * @param offsets null if the first and the last partition are whole
 * @param filter selects the morsel's rows if other morsels read the same frames for the other rows
 */
public record ExchangeSlice(
        int partitionStart,
        int partitionEnd,
        long sizeBytes,
        @Nullable Offsets offsets,
        @Nullable HashFilter filter) {
    public static final long UNKNOWN_SIZE = Long.MAX_VALUE;

    /** The slice has the frames whose midpoints are from byte {@code start} of its first partition to before byte {@code end} of its last. */
    public record Offsets(long start, long end) {}

    /** Keeps the rows whose partition hash of the saved columns {@code keys} has the bits {@code value} under {@code mask}. */
    public record HashFilter(List<Integer> keys, long mask, long value) {}

    public ExchangeSlice(int partitionStart, int partitionEnd, long sizeBytes) {
        this(partitionStart, partitionEnd, sizeBytes, null, null);
    }

    public static ExchangeSlice ofPartition(int partition) {
        return new ExchangeSlice(partition, partition + 1, UNKNOWN_SIZE);
    }

    public boolean hasWholePartition(int partition) {
        return getStartOffset(partition) == 0 && getEndOffset(partition) == Long.MAX_VALUE;
    }

    public long getStartOffset(int partition) {
        return offsets != null && partition == partitionStart ? offsets.start() : 0;
    }

    /** Returns {@code Long.MAX_VALUE} if the slice has the end of {@code partition}. */
    public long getEndOffset(int partition) {
        return offsets != null && partition == partitionEnd - 1 ? offsets.end() : Long.MAX_VALUE;
    }

    public ExchangeSlice withoutFilter() {
        return new ExchangeSlice(partitionStart, partitionEnd, sizeBytes, offsets, null);
    }
}
