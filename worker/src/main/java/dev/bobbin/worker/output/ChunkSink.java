package dev.bobbin.worker.output;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Copies the blocks of one morsel into chunks, whose bounds depend on the blocks alone. */
public final class ChunkSink implements BlockSink {
    /** Below half of the smallest region of the garbage collector, from which an array is allocated in the old generation. */
    private static final int CHUNK_BYTES = 256 << 10;

    private final int morselOffset;
    private final Consumer<OutputChunk> consumer;
    private IntStream.Builder partitions = IntStream.builder();
    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int lastPartition;
    private long blockBytes;

    ChunkSink(int morselOffset, Consumer<OutputChunk> consumer) {
        this.morselOffset = morselOffset;
        this.consumer = consumer;
    }

    @Override
    public void accept(int partition, int rowCount, ByteBuffer data) {
        int sizeBytes = OutputChunk.BLOCK_HEADER_BYTES + data.remaining();
        if (partition <= lastPartition || bytes.position() + sizeBytes > CHUNK_BYTES) {
            flush();
        }
        if (bytes.remaining() < sizeBytes) {
            bytes = ByteBuffer.allocate(
                            Math.max(bytes.position() + sizeBytes, Math.min(CHUNK_BYTES, 4 * bytes.capacity())))
                    .put(bytes.flip());
        }
        blockBytes += data.remaining();
        bytes.putInt(rowCount).putInt(data.remaining()).put(data);
        partitions.add(partition);
        lastPartition = partition;
    }

    /** Returns the size of the blocks so far. */
    public long getSizeBytes() {
        return blockBytes;
    }

    @Override
    public void flush() {
        if (bytes.position() > 0) {
            OutputChunk chunk = new OutputChunk(
                    morselOffset, partitions.build().toArray(), Arrays.copyOf(bytes.array(), bytes.position()));
            partitions = IntStream.builder();
            bytes.clear();
            consumer.accept(chunk);
        }
    }
}
