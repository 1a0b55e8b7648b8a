package dev.bobbin.worker.input;

import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.client.Block;
import dev.bobbin.spool.client.BlockWindow;
import dev.bobbin.spool.client.ObjectRange;
import dev.bobbin.spool.client.SpoolClient;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks that overlap a slice, by partition, object and offset. It fetches as many whole partitions at once as fit its
 * share of the memory, and streams any other partition.
 */
public final class SliceReader implements AutoCloseable {
    /** A block, and the bounds of the slice relative to its first byte. */
    record SliceBlock(Block block, long start, long end) {
        long getOverlapBytes() {
            return Math.min(end, block.data().remaining()) - Math.max(start, 0);
        }
    }

    private final SavedInput input;
    private final ExchangeSlice slice;
    private final SpoolClient spool;
    private final Consumer<CompletableFuture<?>> waiter;

    private int nextPartition;
    private Iterator<Block> blocks = Collections.emptyIterator();
    private Runnable releaseBlocks = () -> {};
    private @Nullable ResumingReader stream;

    /** See {@link SavedInput#fetchObjectOffsets}. It is null unless the slice has only a part of the current partition. */
    private long @Nullable [] objectOffsets;

    /** From the slice's first partition on. It is null until the slice turns out to need several windows. */
    private long @Nullable [] partitionSizes;

    /** @param waiter blocks until a future is complete, and throws its failure */
    public SliceReader(
            SavedInput input, ExchangeSlice slice, SpoolClient spool, Consumer<CompletableFuture<?>> waiter) {
        this.input = input;
        this.slice = slice;
        this.spool = spool;
        this.waiter = waiter;
        nextPartition = slice.partitionStart();
    }

    ExchangeSlice getSlice() {
        return slice;
    }

    /** Returns the next block, which is valid until the next call, or null at the end. */
    @Nullable
    SliceBlock readBlock() {
        while (!blocks.hasNext()) {
            releaseBlocks.run();
            if (stream != null) {
                readStream(stream);
            } else if (nextPartition < slice.partitionEnd()) {
                openPartitions();
            } else {
                return null;
            }
        }
        Block block = blocks.next();
        long offset = objectOffsets == null ? 0 : objectOffsets[block.objectIndex()] + block.offset();
        return new SliceBlock(
                block,
                slice.getStartOffset(block.partition()) - offset,
                slice.getEndOffset(block.partition()) - offset);
    }

    private void readStream(ResumingReader reader) {
        CompletableFuture<Optional<BlockWindow>> read = reader.readNext();
        releaseBlocks = () -> {
            var _ = read.thenAccept(window -> window.ifPresent(BlockWindow::close));
        };
        Optional<BlockWindow> window = await(read);
        if (window.isPresent()) {
            blocks = window.get().blocks().iterator();
        } else {
            stream = null;
        }
    }

    private void openPartitions() {
        int start = nextPartition;
        objectOffsets = isWhole(start) ? null : await(input.fetchObjectOffsets(spool, start));
        nextPartition = isWhole(start) ? findWindowEnd(start) : start + 1;
        if (nextPartition == start + 1) {
            stream = new ResumingReader(
                    input,
                    spool,
                    objectOffsets == null ? input.listWholeObjects() : selectRanges(start, objectOffsets),
                    start,
                    start + 1);
        } else {
            PartitionWindow window = new PartitionWindow(input, spool, start, nextPartition);
            releaseBlocks = window::close;
            blocks = await(window.getBlocks()).iterator();
        }
    }

    private boolean isWhole(int partition) {
        return slice.getStartOffset(partition) == 0 && slice.getEndOffset(partition) == Long.MAX_VALUE;
    }

    private int findWindowEnd(int start) {
        int wholeEnd = slice.partitionEnd() - (isWhole(slice.partitionEnd() - 1) ? 0 : 1);
        long maxBytes = spool.getReadAheadBytes();
        if (wholeEnd == start + 1 || slice.sizeBytes() <= maxBytes) {
            return wholeEnd;
        }
        if (partitionSizes == null) {
            partitionSizes = await(input.fetchSizes(spool, slice.partitionStart(), wholeEnd))
                    .byPartition();
        }
        int end = start;
        long sizeBytes = 0;
        while (end < wholeEnd && (sizeBytes += partitionSizes[end - slice.partitionStart()]) <= maxBytes) {
            end++;
        }
        return Math.max(start + 1, end);
    }

    private List<ObjectRange> selectRanges(int partition, long[] offsets) {
        List<SavedObject> objects = input.getWinners().getObjects();
        return IntStream.range(0, objects.size())
                .filter(index -> Math.max(slice.getStartOffset(partition), offsets[index])
                        < Math.min(slice.getEndOffset(partition), offsets[index + 1]))
                .mapToObj(index -> new ObjectRange(
                        index,
                        objects.get(index),
                        Math.max(slice.getStartOffset(partition) - offsets[index], 0),
                        Math.min(slice.getEndOffset(partition), offsets[index + 1]) - offsets[index]))
                .toList();
    }

    private <T> T await(CompletableFuture<T> future) {
        waiter.accept(future);
        return future.join();
    }

    @Override
    public void close() {
        releaseBlocks.run();
        if (stream != null) {
            stream.close();
        }
    }
}
