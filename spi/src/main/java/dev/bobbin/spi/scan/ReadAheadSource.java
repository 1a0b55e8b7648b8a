package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.io.BackgroundIo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits in turn, and opens the next ones in the background. Opening fetches a split's footer, its deletes and the
 * start of its columns, so an object store's latency overlaps with the decoding of the split before.
 */
public final class ReadAheadSource implements BatchSource {
    private static final int MAX_EARLY_SPLIT_COUNT = 8;

    /** Beyond the next split, further ones are opened only while their sizes add up to less than this. */
    private static final long MAX_EARLY_BYTES = Runtime.getRuntime().maxMemory() / 512;

    private final List<Split> splits;
    private final Function<Split, BatchSource> opener;
    private final BackgroundIo.@Nullable Waiter waiter;
    private final Deque<CompletableFuture<BatchSource>> earlySources = new ArrayDeque<>();
    private BatchSource current = new EmptySource();
    private int nextIndex;

    public ReadAheadSource(List<Split> splits, Function<Split, BatchSource> opener) {
        this(splits, opener, null);
    }

    /** @param waiter if set, the first split is opened in the background too, and every wait of the reader goes through it */
    public ReadAheadSource(
            List<Split> splits, Function<Split, BatchSource> opener, BackgroundIo.@Nullable Waiter waiter) {
        this.splits = splits;
        this.opener = opener;
        this.waiter = waiter;
        if (waiter != null) {
            openFurtherSplits();
        }
    }

    @Override
    public @Nullable Batch next() {
        return waiter == null ? readBatch() : BackgroundIo.<@Nullable Batch>callWithWaiter(waiter, this::readBatch);
    }

    private @Nullable Batch readBatch() {
        Batch batch = current.next();
        while (batch == null && nextIndex < splits.size()) {
            closeCurrent();
            Split split = splits.get(nextIndex++);
            CompletableFuture<BatchSource> early = earlySources.poll();
            openFurtherSplits();
            current = early == null ? opener.apply(split) : BackgroundIo.awaitCancellably(early);
            batch = current.next();
        }
        return batch;
    }

    private void openFurtherSplits() {
        long earlyBytes = 0;
        for (int index = nextIndex; index < Math.min(splits.size(), nextIndex + MAX_EARLY_SPLIT_COUNT); index++) {
            Split split = splits.get(index);
            earlyBytes += split.sizeBytes();
            if (index > nextIndex && earlyBytes > MAX_EARLY_BYTES) {
                return;
            }
            if (index == nextIndex + earlySources.size()) {
                earlySources.add(BackgroundIo.supply(() -> opener.apply(split)));
            }
        }
    }

    private void closeCurrent() {
        BatchSource open = current;
        current = new EmptySource();
        open.close();
    }

    /** A split of which no row was read cannot have affected the result, so its failure is not reported. */
    @Override
    public void close() {
        nextIndex = splits.size();
        while (!earlySources.isEmpty()) {
            var _ = earlySources.remove().thenAccept(BatchSource::close);
        }
        closeCurrent();
    }
}
