package dev.bobbin.core.codec;

import dev.bobbin.core.buffer.PartitionBuffer;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.vector.Batch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes the rows of a {@link PartitionBuffer} as blocks, in ascending partition order. Each partition of the buffer is a
 * bucket, which has frames of its own. A block has the frames of {@code 1 << bucketBits} consecutive buckets.
 */
public final class PartitionedEncoder {
    /** Receives the blocks. */
    public interface BlockConsumer {
        /** {@code data} is valid only during the call. A large partition has several consecutive blocks. */
        void accept(int partition, int rowCount, ByteBuffer data);
    }

    private static final int MAX_BLOCK_BYTES = 1 << 20;
    private static final int MAX_FRAME_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

    private final BatchEncoder encoder;
    private final FrameSorter sorter;
    private final ByteSink block = new ByteSink();
    private final int bucketBits;
    private int blockPartition;
    private int blockRowCount;

    /** Rows keep their order if they are equal in all {@code keyColumns}, so with none every row does. */
    public PartitionedEncoder(int columnCount, List<Integer> keyColumns) {
        this(BatchTransform.createIdentity(columnCount), keyColumns, 0);
    }

    /** Creates an encoder for buffers of the stored columns of {@code transform}. */
    PartitionedEncoder(BatchTransform transform, List<Integer> keyColumns, int bucketBits) {
        this.bucketBits = bucketBits;
        encoder = new BatchEncoder(transform);
        sorter = new FrameSorter(
                keyColumns.stream()
                        .flatMapToInt(transform::listStoredColumns)
                        .boxed()
                        .toList(),
                encoder);
    }

    /** Encodes the buckets below {@code bucketCount}. Several small ones are unpacked as one batch. */
    public void encode(PartitionBuffer buffer, int bucketCount, BlockConsumer consumer) {
        PartitionBuffer.Reader reader = buffer.openReader(0);
        int maxRowCount = buffer.getBatchRowCount(MAX_FRAME_ROW_COUNT);
        int[] frameRowCounts = new int[Math.min(bucketCount, maxRowCount)];
        for (int bucket = 0; bucket < bucketCount; ) {
            ThreadControl.yieldIfNeeded();
            int rowCount = 0;
            int frameCount = 0;
            int end = bucket;
            for (; end < bucketCount && rowCount + buffer.getRowCount(end) <= maxRowCount; end++) {
                rowCount += buffer.getRowCount(end);
                if (buffer.getRowCount(end) > 0) {
                    frameRowCounts[frameCount++] = buffer.getRowCount(end);
                }
            }
            if (end == bucket) {
                encodeLargeBucket(reader, bucket, buffer.getRowCount(bucket), maxRowCount, consumer);
                bucket++;
                continue;
            }
            Batch batch = rowCount == 0 ? new Batch(0) : sorter.readFrames(reader, frameRowCounts, frameCount);
            for (int offset = 0; bucket < end; offset += buffer.getRowCount(bucket++)) {
                appendFrame(batch, offset, buffer.getRowCount(bucket), bucket, consumer);
            }
        }
        finishBlock(consumer);
    }

    private void encodeLargeBucket(
            PartitionBuffer.Reader reader, int bucket, int rowCount, int maxRowCount, BlockConsumer consumer) {
        int frameRowCount = Math.ceilDiv(rowCount, Math.ceilDiv(rowCount, maxRowCount));
        for (int offset = 0; offset < rowCount; offset += frameRowCount) {
            ThreadControl.yieldIfNeeded();
            Batch batch = sorter.readFrames(reader, new int[] {Math.min(frameRowCount, rowCount - offset)}, 1);
            appendFrame(batch, 0, batch.rowCount(), bucket, consumer);
        }
    }

    private void appendFrame(Batch batch, int offset, int count, int bucket, BlockConsumer consumer) {
        if (count == 0) {
            return;
        }
        if (bucket >>> bucketBits != blockPartition || block.size() >= MAX_BLOCK_BYTES) {
            finishBlock(consumer);
            blockPartition = bucket >>> bucketBits;
        }
        encoder.encode(batch, offset, count, bucket, block);
        blockRowCount += count;
    }

    private void finishBlock(BlockConsumer consumer) {
        if (blockRowCount > 0) {
            consumer.accept(blockPartition, blockRowCount, block.toByteBuffer());
            block.reset();
            blockRowCount = 0;
        }
    }
}
