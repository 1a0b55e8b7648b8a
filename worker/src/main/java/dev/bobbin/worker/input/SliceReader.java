package dev.bobbin.worker.input;

import com.google.common.collect.Iterators;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.spool.client.BlockWindow;
import dev.bobbin.spool.client.SpoolClient;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a slice of any size for one morsel. It fetches as many whole partitions at once as fit its share of the memory, and streams any
 * other partition.
 */
final class SliceReader implements SliceBlocks {
    private record PartitionStream(ResumingReader reader, SavedInput.Selection selection) {}

    private final SavedInput input;
    private final ExchangeSlice slice;
    private final SpoolClient spool;
    private final Consumer<CompletableFuture<?>> waiter;

    private int nextPartition;
    private Iterator<SliceBlock> blocks = Collections.emptyIterator();
    private Runnable releaseBlocks = () -> {};
    private @Nullable PartitionStream stream;

    /** From the slice's first partition on. It is null until the slice turns out to need several fetches. */
    private long @Nullable [] partitionSizes;

    /** @param waiter blocks until a future is complete, and throws its failure */
    SliceReader(SavedInput input, ExchangeSlice slice, SpoolClient spool, Consumer<CompletableFuture<?>> waiter) {
        this.input = input;
        this.slice = slice;
        this.spool = spool;
        this.waiter = waiter;
        nextPartition = slice.partitionStart();
    }

    @Override
    public ExchangeSlice getSlice() {
        return slice;
    }

    @Override
    public @Nullable SliceBlock readBlock() {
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
        return blocks.next();
    }

    private void readStream(PartitionStream current) {
        CompletableFuture<Optional<BlockWindow>> read = current.reader().readNext();
        releaseBlocks = () -> {
            var _ = read.thenAccept(window -> window.ifPresent(BlockWindow::close));
        };
        Optional<BlockWindow> window = await(read);
        if (window.isPresent()) {
            blocks = Iterators.transform(window.get().blocks().iterator(), current.selection()::locateBlock);
        } else {
            stream = null;
        }
    }

    private void openPartitions() {
        int start = nextPartition;
        nextPartition = slice.hasWholePartition(start) ? findFetchEnd(start) : start + 1;
        ExchangeSlice partitions = new ExchangeSlice(start, nextPartition, ExchangeSlice.UNKNOWN_SIZE);
        if (nextPartition == start + 1) {
            SavedInput.Selection selection = await(input.selectRanges(spool, slice, start));
            stream = new PartitionStream(
                    new ResumingReader(
                            input,
                            selection.ranges(),
                            partitions,
                            remaining -> spool.createRangeReader(remaining, start, start + 1)),
                    selection);
        } else {
            FetchedSlice fetched = new FetchedSlice(input, partitions, spool);
            releaseBlocks = fetched::close;
            blocks = fetched.awaitPart(partitions, waiter);
        }
    }

    private int findFetchEnd(int start) {
        int wholeEnd = slice.partitionEnd() - (slice.hasWholePartition(slice.partitionEnd() - 1) ? 0 : 1);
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

    private <T> T await(CompletableFuture<T> future) {
        waiter.accept(future);
        return future.join();
    }

    @Override
    public void close() {
        releaseBlocks.run();
        if (stream != null) {
            stream.reader().close();
        }
    }
}
