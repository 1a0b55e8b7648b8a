package dev.bobbin.coordinator.planning;

import dev.bobbin.connectors.SplitListing;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the planning jobs that hold many splits at once. A job with few splits needs no permit. It is thread-safe. */
final class LargeScanPermits {
    static final int MAX_SMALL_SPLIT_COUNT = 4096;

    private final Semaphore permits;
    private final Duration permitTimeout;

    /** @param permitTimeout the time after which a job continues without its permit, so that one that hangs blocks no other */
    LargeScanPermits(int permitCount, Duration permitTimeout) {
        this.permits = new Semaphore(permitCount, true);
        this.permitTimeout = permitTimeout;
    }

    /** Runs {@code job} on the current thread. Once it has listed many splits, runs {@code onLargeScan} and waits for a permit. */
    <T> T runJob(Supplier<T> job, Runnable onLargeScan) {
        SplitCounter counter = new SplitCounter(onLargeScan);
        try {
            return SplitListing.callWithListener(counter::addSplits, job);
        } finally {
            counter.released.complete(true);
        }
    }

    private final class SplitCounter {
        private final CompletableFuture<Boolean> released = new CompletableFuture<>();
        private final Runnable onLargeScan;
        private long splitCount;

        SplitCounter(Runnable onLargeScan) {
            this.onLargeScan = onLargeScan;
        }

        void addSplits(int addedCount) {
            boolean wasSmall = splitCount <= MAX_SMALL_SPLIT_COUNT;
            splitCount += addedCount;
            if (wasSmall && splitCount > MAX_SMALL_SPLIT_COUNT) {
                onLargeScan.run();
                acquirePermit();
            }
        }

        private void acquirePermit() {
            try {
                permits.acquire();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new CancellationException("Planning was interrupted");
            }
            var _ = released.completeOnTimeout(true, permitTimeout.toMillis(), TimeUnit.MILLISECONDS)
                    .thenRun(permits::release);
        }
    }
}
