package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The time at which retentions end. A jump of the wall clock ahead, against the monotonic clock, counts only after it has lasted for one
 * retention, since either the time before it or the time after it is wrong.
 */
public final class RetentionClock {
    private static final long MIN_JUMP_MILLIS = 1000;

    /** @param offsetMillis the wall clock's difference from the monotonic clock before the jump */
    private record Jump(long monotonicMillis, long offsetMillis) {}

    private final InstantSource wallClock;
    private final Ticker ticker;
    private final Duration retention;
    private final List<Jump> jumps = new ArrayList<>();
    private long lastOffsetMillis;

    public RetentionClock(InstantSource wallClock, Ticker ticker, Duration retention) {
        this.wallClock = wallClock;
        this.ticker = ticker;
        this.retention = retention;
        lastOffsetMillis = wallClock.millis() - TimeUnit.NANOSECONDS.toMillis(ticker.read());
    }

    Duration getRetention() {
        return retention;
    }

    /** Returns the wall clock's time, and detects its jump since the last call. */
    synchronized long readWallMillis() {
        long wallMillis = wallClock.millis();
        long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(ticker.read());
        if (wallMillis - monotonicMillis - lastOffsetMillis >= MIN_JUMP_MILLIS) {
            jumps.add(new Jump(monotonicMillis, lastOffsetMillis));
        }
        lastOffsetMillis = wallMillis - monotonicMillis;
        jumps.removeIf(jump -> monotonicMillis - jump.monotonicMillis() >= retention.toMillis());
        return wallMillis;
    }

    /** Returns the wall clock's time without its recent jumps ahead. */
    synchronized long readEpochMillis() {
        long wallMillis = readWallMillis();
        return wallMillis
                - jumps.stream()
                        .mapToLong(jump -> Math.max(0, lastOffsetMillis - jump.offsetMillis()))
                        .max()
                        .orElse(0);
    }
}
