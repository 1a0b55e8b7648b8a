package dev.bobbin.coordinator.scheduler.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class KnownOutageTimerIssuesTest {
    /** The scheduler fails a query once the returned duration reaches {@code query.spool-space-timeout}. */
    @Test
    @ExpectedFailure("eleventh-refusal-fails-query")
    void everyShortageAfterProgressIsANewOutage() {
        OutageTimer timer = new OutageTimer();
        for (int minute = 1; minute <= 20; minute++) {
            long nowMillis = minute * 60_000L;
            assertThat(timer.recordFailure(nowMillis, nowMillis - 1))
                    .as("the duration of outage %d at its first failure", minute)
                    .isZero();
        }
    }
}
