package dev.bobbin.spi.scan;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.io.PrefetchQueue;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits in turn, and opens the next ones in the background. Opening fetches a split's footer and its deletes, and adds its
 * columns to the scan's {@link PrefetchQueue}, so the latency of storage overlaps with the decoding of the splits before.
 */
public final class ReadAheadSource implements BatchSource {
    private static final int MAX_EARLY_LOCAL_SPLIT_COUNT = 8;
    private static final int MAX_EARLY_REMOTE_SPLIT_COUNT = 48;
    private static final long LOCAL_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 512;

    private record EarlySplit(PrefetchQueue.SplitFetches fetches, CompletableFuture<BatchSource> source) {}

    private final List<Split> splits;
    private final Function<Split, BatchSource> opener;
    private final BackgroundIo.@Nullable Waiter waiter;
    private final long limitBytes;
    private final PrefetchQueue queue;
    private final Deque<EarlySplit> earlySplits = new ArrayDeque<>();
    private BatchSource current = new EmptySource();
    private PrefetchQueue.SplitFetches currentFetches;
    private int nextIndex;

    /** Reads local files. */
    public ReadAheadSource(List<Split> splits, Function<Split, BatchSource> opener) {
        this(splits, opener, null, LOCAL_LIMIT_BYTES);
    }

    /**
     * @param waiter set for remote storage: the first split is opened in the background too, and every wait of the reader goes through it
     * @param limitBytes bounds the bytes that are fetched ahead of the reader
     */
    public ReadAheadSource(
            List<Split> splits,
            Function<Split, BatchSource> opener,
            BackgroundIo.@Nullable Waiter waiter,
            long limitBytes) {
        this.splits = splits;
        this.opener = opener;
        this.waiter = waiter;
        this.limitBytes = limitBytes;
        queue = new PrefetchQueue(limitBytes);
        currentFetches = queue.addSplit();
        currentFetches.markOpened();
        if (waiter != null) {
            openFurtherSplits();
        }
    }

    @Override
    public @Nullable Batch next() {
        return waiter == null ? readBatch() : BackgroundIo.<@Nullable Batch>callWithWaiter(waiter, this::readBatch);
    }

    private @Nullable Batch readBatch() {
        while (true) {
            Batch batch = currentFetches.<@Nullable Batch>callAsCurrent(current::next);
            if (batch != null || nextIndex == splits.size()) {
                return batch;
            }
            closeCurrent();
            Split split = splits.get(nextIndex++);
            EarlySplit early = earlySplits.peek();
            if (early == null) {
                openFurtherSplits();
                current = opener.apply(split);
            } else {
                currentFetches.markFinished();
                currentFetches = early.fetches();
                // The split stays in earlySplits during the wait, so that it is closed after a cancellation too.
                current = BackgroundIo.awaitCancellably(early.source());
                earlySplits.remove();
                openFurtherSplits();
            }
        }
    }

    /** Beyond the next split, further ones are opened only while their sizes add up to less than the limit. */
    private void openFurtherSplits() {
        int maxCount = waiter == null ? MAX_EARLY_LOCAL_SPLIT_COUNT : MAX_EARLY_REMOTE_SPLIT_COUNT;
        long earlyBytes = 0;
        for (int index = nextIndex; index < Math.min(splits.size(), nextIndex + maxCount); index++) {
            Split split = splits.get(index);
            earlyBytes += waiter == null ? split.sizeBytes() : estimateHeldBytes(split);
            if (index > nextIndex && earlyBytes > limitBytes) {
                return;
            }
            if (index == nextIndex + earlySplits.size()) {
                earlySplits.add(openEarly(split));
            }
        }
    }

    /** Allows one bit a row for deleted positions. */
    private static long estimateHeldBytes(Split split) {
        return split.readSizeBytes() + split.rowCount() / Byte.SIZE;
    }

    private EarlySplit openEarly(Split split) {
        PrefetchQueue.SplitFetches fetches = queue.addSplit();
        Supplier<BatchSource> open = () -> {
            BatchSource source = fetches.callAsCurrent(() -> opener.apply(split));
            fetches.markOpened();
            return source;
        };
        return new EarlySplit(
                fetches, waiter == null ? BackgroundIo.supplyOnPlatformThread(open) : BackgroundIo.supply(open));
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
        queue.stopPrefetching();
        while (!earlySplits.isEmpty()) {
            var _ = earlySplits.remove().source().thenAccept(BatchSource::close);
        }
        closeCurrent();
    }
}
