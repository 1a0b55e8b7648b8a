package dev.bobbin.worker.input;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.spool.client.Block;
import dev.bobbin.spool.client.BlockReader;
import dev.bobbin.spool.client.BlockWindow;
import dev.bobbin.spool.client.ObjectRange;
import dev.bobbin.spool.client.ObjectUnavailableException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads like a {@link BlockReader}. When an object has been recomputed or moved, it continues from the same offset in the new
 * winner, which has the same blocks, so that the attempt neither waits for absent nodes nor starts again.
 */
final class ResumingReader implements AutoCloseable {
    private record OpenReader(BlockReader reader, SavedInput.Winners winners) {}

    private final SavedInput input;
    private final Function<List<ObjectRange>, BlockReader> opener;
    private final List<ObjectRange> ranges;
    private final ExchangeSlice partitions;

    /** Null before the first read, and if inline copies have all blocks. */
    @GuardedBy("this")
    private @Nullable OpenReader current;

    @GuardedBy("this")
    private @Nullable Block lastBlock;

    @GuardedBy("this")
    private boolean closed;

    /** @param opener returns a reader of {@code partitions} in the given ranges */
    ResumingReader(
            SavedInput input,
            List<ObjectRange> ranges,
            ExchangeSlice partitions,
            Function<List<ObjectRange>, BlockReader> opener) {
        this.input = input;
        this.ranges = ranges;
        this.partitions = partitions;
        this.opener = opener;
    }

    /** See {@link BlockReader#readNext}. The caller must not move the positions of the blocks. */
    CompletableFuture<Optional<BlockWindow>> readNext() {
        OpenReader open;
        synchronized (this) {
            if (closed) {
                return CompletableFuture.failedFuture(new CancellationException("The reader is closed"));
            }
            if (current == null) {
                SavedInput.Winners winners = input.getWinners();
                List<ObjectRange> remaining = listRemainingRanges(winners);
                Optional<List<Block>> inline =
                        input.findInlineBlocks(remaining, partitions.partitionStart(), partitions.partitionEnd());
                if (inline.isPresent()) {
                    return CompletableFuture.completedFuture(recordPosition(
                            inline.filter(blocks -> !blocks.isEmpty()).map(BlockWindow::of)));
                }
                current = new OpenReader(opener.apply(remaining), winners);
            }
            open = current;
        }
        CompletableFuture<Optional<BlockWindow>> read = open.reader().readNext();
        var _ = CompletableFuture.anyOf(read, open.winners().replaced()).thenRun(() -> {
            if (!read.isDone()) {
                open.reader().close();
            }
        });
        return read.exceptionallyCompose(failure -> resumeAfter(failure, open)).thenApply(this::recordPosition);
    }

    private CompletableFuture<Optional<BlockWindow>> resumeAfter(Throwable failure, OpenReader failed) {
        if (!(failure instanceof ObjectUnavailableException || failure instanceof CancellationException)
                || !input.isOutdated(failed.winners())) {
            return CompletableFuture.failedFuture(failure);
        }
        synchronized (this) {
            current = null;
        }
        return readNext();
    }

    private synchronized Optional<BlockWindow> recordPosition(Optional<BlockWindow> window) {
        if (window.isPresent()) {
            lastBlock = window.get().blocks().getLast();
        }
        return window;
    }

    @GuardedBy("this")
    private List<ObjectRange> listRemainingRanges(SavedInput.Winners winners) {
        Block last = lastBlock;
        return ranges.stream()
                .dropWhile(range -> last != null && range.objectIndex() != last.objectIndex())
                .map(range -> new ObjectRange(
                        range.objectIndex(),
                        winners.getObjects().get(range.objectIndex()),
                        last != null && range.objectIndex() == last.objectIndex()
                                ? last.offset() + Math.max(1, last.data().remaining())
                                : range.byteStart(),
                        range.byteEnd()))
                .toList();
    }

    @Override
    public void close() {
        OpenReader open;
        synchronized (this) {
            closed = true;
            open = current;
        }
        if (open != null) {
            open.reader().close();
        }
    }
}
