package dev.bobbin.coordinator.planning;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.spi.split.SplitListing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the planning jobs that hold many splits at once.
 * A job with few splits needs no permit, and waiting users get permits round-robin. It is thread-safe.
 */
final class LargeScanPermits {
    static final int MAX_SMALL_SPLIT_COUNT = 4096;

    private final Duration permitTimeout;

    @GuardedBy("this")
    private final SequencedMap<String, Queue<SplitCounter>> waitersByUser = new LinkedHashMap<>();

    @GuardedBy("this")
    private int freePermitCount;

    /** @param permitTimeout the time after which a job continues without its permit, so that one that hangs blocks no other */
    LargeScanPermits(int permitCount, Duration permitTimeout) {
        this.freePermitCount = permitCount;
        this.permitTimeout = permitTimeout;
    }

    /** Runs {@code job} on the current thread. Once it has listed many splits, runs {@code onLargeScan} and waits for a permit. */
    <T> T runJob(String user, Supplier<T> job, Runnable onLargeScan) {
        SplitCounter counter = new SplitCounter(user, onLargeScan);
        try {
            return SplitListing.callWithListener(counter::addSplits, job);
        } finally {
            counter.released.complete(true);
        }
    }

    private synchronized void requestPermit(SplitCounter waiter) {
        waitersByUser.computeIfAbsent(waiter.user, _ -> new ArrayDeque<>()).add(waiter);
        grantPermits();
    }

    private synchronized void releasePermit(SplitCounter waiter) {
        if (waiter.granted.getCount() == 0) {
            freePermitCount++;
            grantPermits();
        } else {
            waitersByUser.computeIfPresent(waiter.user, (_, waiters) -> {
                waiters.remove(waiter);
                return waiters.isEmpty() ? null : waiters;
            });
        }
    }

    @GuardedBy("this")
    private void grantPermits() {
        while (freePermitCount > 0 && !waitersByUser.isEmpty()) {
            Map.Entry<String, Queue<SplitCounter>> next = waitersByUser.pollFirstEntry();
            freePermitCount--;
            next.getValue().remove().granted.countDown();
            if (!next.getValue().isEmpty()) {
                waitersByUser.put(next.getKey(), next.getValue());
            }
        }
    }

    private final class SplitCounter {
        private final CountDownLatch granted = new CountDownLatch(1);
        private final CompletableFuture<Boolean> released = new CompletableFuture<>();
        private final String user;
        private final Runnable onLargeScan;
        private long splitCount;

        SplitCounter(String user, Runnable onLargeScan) {
            this.user = user;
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
            requestPermit(this);
            try {
                granted.await();
            } catch (InterruptedException _) {
                releasePermit(this);
                Thread.currentThread().interrupt();
                throw new CancellationException("Planning was interrupted");
            }
            var _ = released.completeOnTimeout(true, permitTimeout.toMillis(), TimeUnit.MILLISECONDS)
                    .thenRun(() -> releasePermit(this));
        }
    }
}
