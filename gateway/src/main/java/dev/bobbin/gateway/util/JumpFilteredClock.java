package dev.bobbin.gateway.util;

import java.time.Duration;
import java.util.function.LongSupplier;

/** The wall clock without its recent jumps ahead. A jump back applies at once. */
public final class JumpFilteredClock {
    private static final long MAX_DRIFT_MILLIS = Duration.ofMinutes(1).toMillis();

    /** A jump that has lasted this long counts as the correction of a clock that was behind. */
    private static final long JUMP_DELAY_MILLIS = Duration.ofDays(1).toMillis();

    private final LongSupplier wallClockMillis;
    private final LongSupplier monotonicClockMillis;
    private long acceptedEpochMillis;
    private long acceptedMonotonicMillis;

    public JumpFilteredClock(LongSupplier wallClockMillis, LongSupplier monotonicClockMillis) {
        this.wallClockMillis = wallClockMillis;
        this.monotonicClockMillis = monotonicClockMillis;
        acceptedEpochMillis = wallClockMillis.getAsLong();
        acceptedMonotonicMillis = monotonicClockMillis.getAsLong();
    }

    public synchronized long getEpochMillis() {
        long epochMillis = wallClockMillis.getAsLong();
        long elapsedMillis = monotonicClockMillis.getAsLong() - acceptedMonotonicMillis;
        if (epochMillis > acceptedEpochMillis + elapsedMillis + MAX_DRIFT_MILLIS && elapsedMillis < JUMP_DELAY_MILLIS) {
            return acceptedEpochMillis + elapsedMillis;
        }
        acceptedEpochMillis = epochMillis;
        acceptedMonotonicMillis += elapsedMillis;
        return epochMillis;
    }
}
