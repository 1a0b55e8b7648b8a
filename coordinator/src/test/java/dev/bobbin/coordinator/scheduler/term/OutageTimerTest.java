package dev.bobbin.coordinator.scheduler.term;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutageTimerTest {
    @Test
    void everyShortageAfterProgressIsANewOutage() {
        OutageTimer timer = new OutageTimer();
        for (int minute = 1; minute <= 20; minute++) {
            long nowMillis = minute * 60_000L;
            assertThat(timer.recordFailure(nowMillis, nowMillis - 1))
                    .as("the duration of outage %d at its first failure", minute)
                    .isZero();
        }
    }

    @Test
    void eleventhUnexplainedFailureContinuesTheTenthOutage() {
        OutageTimer timer = new OutageTimer();
        for (int minute = 1; minute <= 10; minute++) {
            assertThat(timer.recordUnexplainedFailure(minute * 60_000L, minute * 60_000L))
                    .isZero();
        }

        assertThat(timer.recordUnexplainedFailure(660_000, 660_000)).isEqualTo(60_000);
    }
}
