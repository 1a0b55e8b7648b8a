package dev.bobbin.spi.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ParallelLoaderTest {
    @Test
    void aCancelInterruptsTheRunningCalls() throws InterruptedException {
        int callCount = ParallelLoader.MAX_CONCURRENT_READS + 1;
        CountDownLatch starts = new CountDownLatch(callCount);
        CountDownLatch interrupts = new CountDownLatch(callCount);
        CompletableFuture<Object> load = new CompletableFuture<>();
        BackgroundIo.completeInterruptibly(
                load,
                () -> ParallelLoader.loadCancellably(Collections.nCopies(callCount, 0), callCount, input -> {
                    starts.countDown();
                    try {
                        TimeUnit.MINUTES.sleep(2);
                    } catch (InterruptedException _) {
                        interrupts.countDown();
                    }
                    return input;
                }));
        assertThat(starts.await(1, TimeUnit.MINUTES)).isTrue();
        load.cancel(true);
        assertThat(interrupts.await(1, TimeUnit.MINUTES)).isTrue();
    }
}
