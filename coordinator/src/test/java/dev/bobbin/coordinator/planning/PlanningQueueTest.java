package dev.bobbin.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.spi.io.PlanningSlot;
import dev.bobbin.spi.split.SplitListing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PlanningQueueTest {
    private static final QueryId HEAVY_QUERY = new QueryId("heavy_c1");

    /** Each started job keeps its splits and tasks in the heap. */
    @Test
    void burstOfLargeScansIsPlannedInTurnAndDelaysNoSmallScan() throws InterruptedException {
        int jobCount = 100;
        CountDownLatch started = new CountDownLatch(jobCount);
        Semaphore listed = new Semaphore(0);
        CompletableFuture<Boolean> finish = new CompletableFuture<>();
        try (PlanningQueue queue = new PlanningQueue("test-")) {
            List<CompletableFuture<Boolean>> results = IntStream.range(0, jobCount)
                    .mapToObj(index -> queue.submit(new QueryId("q" + index + "_c1"), () -> {
                        started.countDown();
                        SplitListing.reportSplits(LargeScanPermits.MAX_SMALL_SPLIT_COUNT + 1);
                        listed.release();
                        return finish.join();
                    }))
                    .toList();
            started.await();
            listed.acquire(PlanningQueue.LARGE_SCAN_PERMIT_COUNT);
            CompletableFuture<Boolean> small = queue.submit(new QueryId("small_c1"), () -> {
                SplitListing.reportSplits(LargeScanPermits.MAX_SMALL_SPLIT_COUNT);
                return true;
            });

            assertThat(small.join()).isTrue();
            assertThat(listed.availablePermits()).isZero();

            finish.complete(true);
            assertThat(results).allMatch(CompletableFuture::join);
        }
    }

    @Test
    void jobQueuesForASlotAgainOnlyIfItLostItsOwnDuringIo() {
        AtomicInteger requestCount = new AtomicInteger();
        JobSlot slot = new JobSlot(task -> {
            requestCount.incrementAndGet();
            Thread.ofVirtual().start(task);
        });

        var _ = slot.runJob(() -> PlanningSlot.callBlocking(() -> true));
        assertThat(requestCount).hasValue(0);

        var _ = slot.runJob(() -> PlanningSlot.callBlocking(() -> {
            slot.holdSlot();
            return true;
        }));
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void usersGetPermitsInTurnAndACanceledJobTakesNone() throws InterruptedException {
        LargeScanPermits permits = new LargeScanPermits(1, Duration.ofHours(1));
        CompletableFuture<Boolean> finish = new CompletableFuture<>();
        List<String> servedUsers = new CopyOnWriteArrayList<>();
        startBlockedScan(permits, "burst", finish::join);
        List<Thread> threads = Stream.of("canceled", "burst", "burst", "burst", "other")
                .map(user -> startBlockedScan(permits, user, () -> servedUsers.add(user)))
                .toList();
        threads.getFirst().interrupt();
        threads.getFirst().join();

        finish.complete(true);
        for (Thread thread : threads) {
            thread.join();
        }

        assertThat(servedUsers).containsExactly("burst", "other", "burst", "burst");
    }

    /** Returns once the thread waits, for its permit or in {@code job}. */
    private static Thread startBlockedScan(LargeScanPermits permits, String user, Supplier<Boolean> job) {
        Supplier<Boolean> scan = () -> {
            SplitListing.reportSplits(LargeScanPermits.MAX_SMALL_SPLIT_COUNT + 1);
            return job.get();
        };
        Thread thread =
                Thread.ofPlatform().daemon().start(new FutureTask<>(() -> permits.runJob(user, scan, () -> {})));
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        return thread;
    }

    @Test
    void largeScanThatHangsLosesItsPermit() {
        LargeScanPermits permits = new LargeScanPermits(1, Duration.ofMillis(50));
        Supplier<Boolean> scan = () -> {
            SplitListing.reportSplits(LargeScanPermits.MAX_SMALL_SPLIT_COUNT + 1);
            return true;
        };

        // The outer job has the only permit, and does not end before the inner one.
        assertThat(permits.runJob("user", () -> scan.get() && permits.runJob("user", scan, () -> {}), () -> {}))
                .isTrue();
    }

    @Test
    void endlessJobsDelayNoOtherJobAndStopWhenCanceled() throws InterruptedException {
        int jobCount = Runtime.getRuntime().availableProcessors() / 2 + 5;
        CountDownLatch started = new CountDownLatch(jobCount);
        CountDownLatch stopped = new CountDownLatch(jobCount);
        try (PlanningQueue queue = new PlanningQueue("test-")) {
            List<CompletableFuture<Object>> results = Stream.generate(() -> queue.submit(HEAVY_QUERY, () -> {
                        started.countDown();
                        try {
                            while (true) {
                                ThreadControl.yieldIfNeeded();
                            }
                        } finally {
                            stopped.countDown();
                        }
                    }))
                    .limit(jobCount)
                    .toList();
            started.await();
            assertThat(queue.submit(new QueryId("short_c1"), () -> 1).join()).isEqualTo(1);

            queue.cancel(HEAVY_QUERY);
            stopped.await();
            assertThat(results).allMatch(CompletableFuture::isCancelled);
        }
    }
}
