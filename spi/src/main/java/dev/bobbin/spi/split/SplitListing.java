package dev.bobbin.spi.split;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.io.BackgroundIo;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Tells the owner of the current thread how many splits it has listed, so that a large scan can wait before it holds them all. */
public final class SplitListing {
    private static final ScopedValue<IntConsumer> LISTENER = ScopedValue.newInstance();

    /** A library may recurse over the filter, as the planner does. */
    private static final long STACK_SIZE_BYTES = 64L << 20;

    private static final ExecutorService THREADS = Executors.newCachedThreadPool(Thread.ofPlatform()
            .name("split-listing-", 0)
            .stackSize(STACK_SIZE_BYTES)
            .daemon()
            .factory());

    private SplitListing() {}

    /** Passes the splits of {@code source} to {@code consumer} until they are known to hold {@code rowCount} rows, and closes it. */
    public static void drain(SplitSource source, long rowCount, Consumer<Split> consumer) {
        try (source) {
            long missingRowCount = rowCount;
            SplitSource.SplitBatch batch;
            do {
                batch = BackgroundIo.awaitCancellably(source.fetchNextBatch());
                reportSplits(batch.splits().size());
                for (ListedSplit listed : batch.splits()) {
                    consumer.accept(listed.split());
                    missingRowCount -= listed.minRowCount();
                    if (missingRowCount <= 0) {
                        return;
                    }
                }
            } while (!batch.isLast());
        }
    }

    /** Runs the blocking {@code loader} on another thread, with the current listener. Cancelling the result interrupts it. */
    public static <T> CompletableFuture<T> loadInBackground(Supplier<T> loader) {
        IntConsumer listener = LISTENER.orElse(_ -> {});
        CompletableFuture<T> result = new CompletableFuture<>();
        return result.completeAsync(() -> callWithListener(listener, loader), task -> {
            Future<?> running = THREADS.submit(task);
            var _ = result.whenComplete((_, _) -> running.cancel(result.isCancelled()));
        });
    }

    /** Runs {@code work} on the current thread. {@code listener} gets the argument of each {@link #reportSplits}, and may block. */
    public static <T> T callWithListener(IntConsumer listener, Supplier<T> work) {
        return ScopedValue.where(LISTENER, listener).call(work::get);
    }

    /** Counts {@code addedCount} further splits. The planner reports those that it gets, and a connector those that it buffers. The caller holds no lock. */
    public static void reportSplits(int addedCount) {
        ThreadControl.yieldIfNeeded();
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("The listing of splits was interrupted");
        }
        if (LISTENER.isBound()) {
            LISTENER.get().accept(addedCount);
        }
    }
}
