package dev.bobbin.plan.stage;

import org.jspecify.annotations.Nullable;

/**
 * The frames of the partitions {@code [partitionStart, partitionEnd)} of a saved stage, ordered by partition and then by the morsel
 * that wrote them. Neither that order nor an offset depends on how the morsels were grouped into objects and blocks.
 *
 * @param sizeBytes the saved bytes within {@code offsets}, in all buckets, or {@link #UNKNOWN_SIZE}
 * @param offsets null if the first and the last partition are whole
 * @param buckets present if the morsel's operators may process each hash bucket by itself
 */
public record ExchangeSlice(
        int partitionStart,
        int partitionEnd,
        long sizeBytes,
        @Nullable Offsets offsets,
        @Nullable Buckets buckets) {
    public static final long UNKNOWN_SIZE = Long.MAX_VALUE;

    /** The slice has the frames whose midpoints are from byte {@code start} of its first partition to before byte {@code end} of its last. */
    public record Offsets(long start, long end) {}

    /**
     * The morsel has the rows for which the top {@code hashBits} bits of the hash are in {@code [start, end)}. Other morsels read the
     * slice's other frames.
     *
     * @param output the saved stage's, which has at least {@code hashBits}
     * @param groupLength how many consecutive buckets are processed together
     * @param fraction the part of the buckets of the slice's partitions that the morsel has
     */
    public record Buckets(StageOutput.Hash output, int hashBits, int start, int end, int groupLength, double fraction) {
        public int getGroupCount() {
            return Math.ceilDiv(end - start, groupLength);
        }

        public boolean contains(int frameBucket) {
            return toBucket(frameBucket) >= start && toBucket(frameBucket) < end;
        }

        public int getGroup(int frameBucket) {
            return (toBucket(frameBucket) - start) / groupLength;
        }

        /** Returns the first group that may have further frames after one of {@code frameBucket}, since partitions are read in order. */
        public int getFirstOpenGroup(int frameBucket) {
            return Math.max(0, getGroup(frameBucket >>> output.bucketBits() << output.bucketBits()));
        }

        public boolean hasSameGroups(Buckets other) {
            return hashBits == other.hashBits
                    && start == other.start
                    && end == other.end
                    && groupLength == other.groupLength;
        }

        private int toBucket(int frameBucket) {
            return frameBucket >>> (output.getHashBits() - hashBits);
        }
    }

    public ExchangeSlice(int partitionStart, int partitionEnd, long sizeBytes) {
        this(partitionStart, partitionEnd, sizeBytes, null, null);
    }

    public ExchangeSlice withBuckets(Buckets newBuckets) {
        return new ExchangeSlice(partitionStart, partitionEnd, sizeBytes, offsets, newBuckets);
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

    public ExchangeSlice withoutBuckets() {
        return new ExchangeSlice(partitionStart, partitionEnd, sizeBytes, offsets, null);
    }
}
