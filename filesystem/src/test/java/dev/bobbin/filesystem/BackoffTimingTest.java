package dev.bobbin.filesystem;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.io.OutageDetector;
import dev.bobbin.spi.io.PlanningSlot;
import dev.bobbin.spi.io.PlanningTimer;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** A call that has backed off pauses the planning timeout, although it is too short to look like an outage of the whole store. */
class BackoffTimingTest {
    private static final Duration TIMEOUT = Duration.ofMillis(10);

    @Test
    void aThrottledPrefixPausesTheTimeout() throws Exception {
        PrefixBackoff backoff = new PrefixBackoff();
        SdkHttpRequest request = SdkHttpRequest.builder()
                .uri(URI.create("http://localhost/bucket/table/file"))
                .method(SdkHttpMethod.GET)
                .build();
        backoff.recordResponse(request, 503);
        assertTimeoutPauses(response -> {
            backoff.delayRequest(request);
            response.run();
        });
    }

    @Test
    void aRetryPausesTheTimeout() throws Exception {
        AtomicBoolean hasFailed = new AtomicBoolean();
        assertTimeoutPauses(response -> new OutageRetry(Duration.ofMinutes(1)).call(_ -> true, () -> {
            if (!hasFailed.getAndSet(true)) {
                throw new IllegalStateException("The store is throttled");
            }
            response.run();
            return true;
        }));
    }

    /** {@code call} backs off, and then runs its argument, which waits for the response. */
    private static void assertTimeoutPauses(Consumer<Runnable> call) throws Exception {
        PlanningTimer timer = new PlanningTimer();
        CompletableFuture<Boolean> isWaiting = new CompletableFuture<>();
        CompletableFuture<Boolean> response = new CompletableFuture<>();
        CompletableFuture<Boolean> job = BackgroundIo.supply(() ->
                timer.runJob(() -> PlanningSlot.callBlocking(() -> new OutageDetector().observeCall(() -> {
                    call.accept(() -> {
                        isWaiting.complete(true);
                        response.join();
                    });
                    return true;
                }))));
        try {
            isWaiting.join();
            assertThat(timer.awaitResult(
                            BackgroundIo.supply(() -> {
                                Uninterruptibles.sleepUninterruptibly(TIMEOUT.multipliedBy(30));
                                return true;
                            }),
                            TIMEOUT))
                    .isTrue();
        } finally {
            response.complete(true);
            job.join();
        }
    }
}
