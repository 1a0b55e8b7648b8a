package dev.bobbin.core.codec;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.buffer.PartitionBuffer;
import dev.bobbin.core.codec.PartitionedEncoder.BlockConsumer;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.PartitionHasher;
import java.util.Arrays;
import java.util.List;

/** Collects the rows of an exchange by bucket, as the codes of their {@link ColumnTransform}s, and encodes them as runs. */
public final class RunBuffer {
    /** The rows before the sample are added again once the transforms are chosen, so their size is limited. */
    private static final long MAX_BYTES_BEFORE_SAMPLE = 1 << 18;

    /** Each change of the transforms ends a run early. The last allowed change removes all transforms. */
    private static final int MAX_TRANSFORM_CHANGE_COUNT = 3;

    private final List<Type> types;
    private final List<Integer> keyColumns;
    private final int hashBits;
    private final int bucketBits;
    private final int bucketCount;
    private final long expectedMaxBytes;
    private BatchTransform transform;
    private PartitionBuffer buffer;
    private PartitionedEncoder encoder;
    private long remainingBytesBeforeSample = MAX_BYTES_BEFORE_SAMPLE;
    private int transformChangeCount;

    /**
     * @param keyColumns rows that differ in these may be reordered
     * @param hashBits how many low bits of a row's bucket are the top bits of the {@link PartitionHasher} hash of its keys
     * @param bucketBits how many low bits of a bucket follow its partition
     */
    public RunBuffer(
            List<Type> types,
            List<Integer> keyColumns,
            int hashBits,
            int bucketBits,
            int partitionCount,
            long expectedMaxBytes) {
        this.types = types;
        this.keyColumns = keyColumns;
        this.hashBits = hashBits;
        this.bucketBits = bucketBits;
        bucketCount = partitionCount << bucketBits;
        this.expectedMaxBytes = expectedMaxBytes;
        setTransform(BatchTransform.createIdentity(types.size()));
    }

    private void setTransform(BatchTransform newTransform) {
        transform = newTransform;
        buffer = new PartitionBuffer(transform.getStoredTypes(types), bucketCount, expectedMaxBytes);
        encoder = new PartitionedEncoder(transform, keyColumns, bucketBits);
    }

    /** Adds row {@code i} to the bucket {@code buckets[i]}. It may first write the earlier rows to {@code consumer}. */
    public void add(Batch batch, int[] buckets, BlockConsumer consumer) {
        if (remainingBytesBeforeSample > 0 && batch.rowCount() >= BatchTransform.MIN_SAMPLE_ROW_COUNT) {
            remainingBytesBeforeSample = 0;
            PartitionBuffer earlierRows = buffer;
            setTransform(BatchTransform.infer(batch, keyColumns, hashBits));
            moveRows(earlierRows, consumer);
        } else if (remainingBytesBeforeSample > 0) {
            remainingBytesBeforeSample -= batch.getLogicalSizeBytes() + batch.rowCount();
        }
        Batch stored = transform.tryApply(batch, buckets);
        if (stored == null) {
            writeRun(consumer);
            setTransform(
                    ++transformChangeCount < MAX_TRANSFORM_CHANGE_COUNT
                            ? transform.retainApplicable(batch, buckets)
                            : BatchTransform.createIdentity(types.size()));
            stored = requireNonNull(transform.tryApply(batch, buckets));
        }
        buffer.add(stored, buckets);
    }

    private void moveRows(PartitionBuffer source, BlockConsumer consumer) {
        int[] buckets = new int[source.getRowCount()];
        for (int bucket = 0, row = 0; row < buckets.length; row += source.getRowCount(bucket++)) {
            Arrays.fill(buckets, row, row + source.getRowCount(bucket), bucket);
        }
        if (buckets.length > 0) {
            add(source.openReader(0).readNext(buckets.length), buckets, consumer);
        }
        source.clear();
    }

    /** Returns whether the rows take {@code maxBytes} of memory, or are as many as a run can have. */
    public boolean isFull(long maxBytes) {
        return buffer.getSizeBytes() >= maxBytes || buffer.getRowCount() >= PartitionBuffer.MAX_ROW_COUNT;
    }

    /** Writes all rows as blocks in ascending partition order, and removes them. */
    public void writeRun(BlockConsumer consumer) {
        encoder.encode(buffer, bucketCount, consumer);
        buffer.clear();
    }
}
