package dev.bobbin.gateway.util;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeadlineTest {
    @Test
    void stopsWaitingForABlockedAction() throws InterruptedException {
        CompletableFuture<String> result = new CompletableFuture<>();
        assertThat(Deadline.after(Duration.ofMillis(10)).awaitResult(result::get))
                .isEmpty();
        result.complete("done");
        assertThat(Deadline.after(Duration.ofMinutes(1)).awaitResult(result::get))
                .contains("done");
    }
}
