package dev.bobbin.filesystem;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HedgedReadsTest {
    private final HedgedReads reads = new HedgedReads();
    private final CountDownLatch started = new CountDownLatch(1);
    private final CountDownLatch interrupted = new CountDownLatch(1);

    @Test
    void aSecondRequestReplacesOneThatHangs() throws Exception {
        for (int index = 0; index < HedgedReads.MIN_SAMPLE_COUNT; index++) {
            assertThat(reads.startRead(1, () -> "fast").join()).isEqualTo("fast");
        }
        AtomicInteger requestCount = new AtomicInteger();
        CompletableFuture<String> result =
                reads.startRead(1, () -> requestCount.incrementAndGet() == 1 ? awaitInterrupt() : "second");
        assertThat(result.get(1, TimeUnit.MINUTES)).isEqualTo("second");
        assertThat(interrupted.await(1, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void cancellingAReadInterruptsItsRequest() throws InterruptedException {
        CompletableFuture<String> result = reads.startRead(1, this::awaitInterrupt);
        started.await();
        result.cancel(true);
        assertThat(interrupted.await(1, TimeUnit.MINUTES)).isTrue();
    }

    private String awaitInterrupt() {
        started.countDown();
        try {
            Thread.sleep(Duration.ofMinutes(5));
        } catch (InterruptedException _) {
            interrupted.countDown();
        }
        return "first";
    }
}
