package dev.bobbin.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PlanningQueueTest {
    private static final QueryId HEAVY_QUERY = new QueryId("heavy_c1");

    /** Each started job keeps its splits and tasks in the heap. */
    @Test
    @ExpectedFailure("large-scan-burst-causes-elections")
    void burstOfLongJobsDoesNotStartAtOnce() throws InterruptedException {
        CountDownLatch started = new CountDownLatch(100);
        try (PlanningQueue queue = new PlanningQueue("test-")) {
            for (int index = 0; index < 100; index++) {
                var _ = queue.submit(new QueryId("q" + index + "_c1"), () -> {
                    started.countDown();
                    return Uninterruptibles.awaitUninterruptibly(started, Duration.ofSeconds(40));
                });
            }
            assertThat(started.await(30, TimeUnit.SECONDS)).isFalse();
        }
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
