package dev.bobbin.worker.input;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.spool.client.Block;
import dev.bobbin.spool.client.BlockWindow;
import dev.bobbin.spool.client.ObjectRange;
import dev.bobbin.spool.client.SpoolClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Fetches all blocks of consecutive partitions from all objects at once, and holds them until it is closed. */
final class PartitionWindow implements AutoCloseable {
    private final ResumingReader reader;
    private final CompletableFuture<List<Block>> blocks;

    @GuardedBy("this")
    private final List<BlockWindow> windows = new ArrayList<>();

    @GuardedBy("this")
    private boolean closed;

    PartitionWindow(SavedInput input, SpoolClient spool, int partitionStart, int partitionEnd) {
        List<ObjectRange> ranges = new ArrayList<>(input.listWholeObjects());
        // Otherwise all readers would ask the same nodes first.
        Collections.rotate(ranges, ThreadLocalRandom.current().nextInt(ranges.size() + 1));
        reader = new ResumingReader(input, spool, ranges, partitionStart, partitionEnd);
        blocks = new CompletableFuture<>();
        readRemaining();
    }

    /** Returns the blocks by partition, object and offset. */
    CompletableFuture<List<Block>> getBlocks() {
        return blocks;
    }

    private void readRemaining() {
        var _ = reader.readNext()
                .thenAccept(window -> {
                    if (window.isEmpty()) {
                        blocks.complete(sortBlocks());
                    } else {
                        addWindow(window.get());
                        readRemaining();
                    }
                })
                .exceptionally(failure -> {
                    blocks.completeExceptionally(failure);
                    return null;
                });
    }

    private synchronized void addWindow(BlockWindow window) {
        if (closed) {
            window.close();
        } else {
            windows.add(window);
        }
    }

    private synchronized List<Block> sortBlocks() {
        return windows.stream()
                .flatMap(window -> window.blocks().stream())
                .sorted(Comparator.comparingInt(Block::partition).thenComparingInt(Block::objectIndex))
                .toList();
    }

    @Override
    public void close() {
        blocks.cancel(false);
        reader.close();
        synchronized (this) {
            closed = true;
            windows.forEach(BlockWindow::close);
            windows.clear();
        }
    }
}
