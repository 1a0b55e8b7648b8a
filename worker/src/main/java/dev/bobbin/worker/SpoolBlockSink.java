package dev.bobbin.worker;

import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.spool.client.ObjectWriter;
import dev.bobbin.spool.client.Run;
import dev.bobbin.worker.output.OutputBlock;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends an attempt's blocks to the spool in large buffers, and waits only when too many bytes are unacknowledged. */
final class SpoolBlockSink implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_BLOCK_COUNT = 1 << 10;

    private final ObjectWriter writer;
    private final Consumer<CompletableFuture<?>> waiter;
    private final int[] partitions = new int[MAX_BLOCK_COUNT];
    private final int[] sizes = new int[MAX_BLOCK_COUNT];
    private final int[] rowCounts = new int[MAX_BLOCK_COUNT];
    private int blockCount;
    private @Nullable ByteBuf buffer;
    private CompletableFuture<Void> capacity = CompletableFuture.allOf();

    SpoolBlockSink(ObjectWriter writer, Consumer<CompletableFuture<?>> waiter) {
        this.writer = writer;
        this.waiter = waiter;
    }

    void writeBlock(int partition, List<OutputBlock> parts) {
        int sizeBytes = OutputBlock.sumSizeBytes(parts);
        if (buffer != null
                && (buffer.writableBytes() < sizeBytes
                        || blockCount == MAX_BLOCK_COUNT
                        || partition <= partitions[blockCount - 1])) {
            flush();
        }
        if (buffer == null) {
            buffer = RpcTransport.ALLOCATOR.directBuffer(Math.max(BUFFER_BYTES, sizeBytes));
        }
        partitions[blockCount] = partition;
        sizes[blockCount] = sizeBytes;
        rowCounts[blockCount++] = parts.stream().mapToInt(OutputBlock::rowCount).sum();
        for (OutputBlock part : parts) {
            buffer.writeBytes(part.data());
        }
    }

    void flush() {
        ByteBuf data = buffer;
        if (data != null) {
            waiter.accept(capacity);
            buffer = null;
            capacity = writer.append(new Run(data, blockCount, partitions, sizes, rowCounts));
            blockCount = 0;
        }
    }

    @Override
    public void close() {
        if (buffer != null) {
            buffer.release();
        }
    }
}
