package dev.bobbin.worker.output;

import dev.bobbin.execution.buffer.BlockFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Blocks of one morsel with ascending partitions, each after its row count and size. Its bytes are in memory or in a spill file. */
final class OutputChunk {
    static final int BLOCK_HEADER_BYTES = 2 * Integer.BYTES;

    private final int morselOffset;
    private final int[] partitions;
    private final int sizeBytes;
    private Supplier<ByteBuffer> loader;
    private @Nullable ByteBuffer unread;
    private int readBlockCount;

    OutputChunk(int morselOffset, int[] partitions, byte[] bytes) {
        this.morselOffset = morselOffset;
        this.partitions = partitions;
        sizeBytes = bytes.length;
        loader = () -> ByteBuffer.wrap(bytes);
    }

    /** Returns the index of its morsel within the task. */
    int getMorselOffset() {
        return morselOffset;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    IntStream streamPartitions() {
        return Arrays.stream(partitions);
    }

    /** Several threads may use one {@code file}. */
    void spillTo(BlockFile file) {
        int blockIndex;
        synchronized (file) {
            blockIndex = file.append(loader.get());
        }
        loader = () -> {
            synchronized (file) {
                return file.read(blockIndex, new byte[sizeBytes]);
            }
        };
    }

    /** Returns the next block. A spilled chunk is in memory only from its first block to its last. */
    OutputBlock readBlock() {
        ByteBuffer bytes = Objects.requireNonNullElseGet(unread, loader);
        int rowCount = bytes.getInt();
        int blockBytes = bytes.getInt();
        OutputBlock block =
                new OutputBlock(partitions[readBlockCount++], rowCount, bytes.slice(bytes.position(), blockBytes));
        bytes.position(bytes.position() + blockBytes);
        unread = bytes.hasRemaining() ? bytes : null;
        return block;
    }
}
