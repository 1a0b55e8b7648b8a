package dev.bobbin.coordinator.scheduler.term;

/**
 * Measures for how long work has been failing for a cause outside the retry budget, such as an unreadable input. An attempt that
 * makes progress long after the last failure shows that the outage had ended, so the next failure starts a new one.
 */
public final class OutageTimer {
    public static final long MIN_RECOVERY_MILLIS = 10_000;

    /** Later unexplained outages count as one, which bounds the retries of work that always fails after some progress. */
    private static final int MAX_OUTAGE_COUNT = 10;

    private static final long MIN_RETRY_DELAY_MILLIS = 100;
    private static final long MAX_RETRY_DELAY_MILLIS = 2000;

    private boolean started;
    private int unexplainedOutageCount;
    private long startMillis;
    private long lastFailureMillis;

    /** Returns the time to wait before the next try, in an outage that has lasted {@code outageMillis}. */
    public static long getRetryDelayMillis(long outageMillis) {
        return Math.clamp(outageMillis / 2, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
    }

    /**
     * Returns the duration of the present outage.
     *
     * @param lastProgressMillis when the failed attempt last made progress, or else when it started
     */
    public long recordFailure(long nowMillis, long lastProgressMillis) {
        return updateOutage(nowMillis, hasRecovered(lastProgressMillis));
    }

    /** Like {@link #recordFailure}, for a failure that the work itself may cause again and again. */
    public long recordUnexplainedFailure(long nowMillis, long lastProgressMillis) {
        boolean newOutage = hasRecovered(lastProgressMillis) && unexplainedOutageCount < MAX_OUTAGE_COUNT;
        unexplainedOutageCount += newOutage ? 1 : 0;
        return updateOutage(nowMillis, newOutage);
    }

    private boolean hasRecovered(long lastProgressMillis) {
        return !started || lastProgressMillis - lastFailureMillis >= MIN_RECOVERY_MILLIS;
    }

    private long updateOutage(long nowMillis, boolean newOutage) {
        started = true;
        startMillis = newOutage ? nowMillis : startMillis;
        lastFailureMillis = nowMillis;
        return nowMillis - startMillis;
    }
}
