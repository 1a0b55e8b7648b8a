package dev.bobbin.gateway.util;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class JumpFilteredClockTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final AtomicLong monotonicMillis = new AtomicLong();
    private final AtomicLong offsetMillis = new AtomicLong();
    private final JumpFilteredClock clock =
            new JumpFilteredClock(() -> monotonicMillis.get() + offsetMillis.get(), monotonicMillis::get);

    @Test
    void acceptsAJumpAheadOnlyAfterADay() {
        offsetMillis.set(40 * DAY_MILLIS);
        monotonicMillis.set(DAY_MILLIS - 1);
        assertThat(clock.getEpochMillis()).isEqualTo(DAY_MILLIS - 1);
        monotonicMillis.set(DAY_MILLIS);
        assertThat(clock.getEpochMillis()).isEqualTo(41 * DAY_MILLIS);
    }

    @Test
    void acceptsAJumpBackAtOnce() {
        offsetMillis.set(-DAY_MILLIS);
        assertThat(clock.getEpochMillis()).isEqualTo(-DAY_MILLIS);
    }
}
