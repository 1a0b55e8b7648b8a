package dev.bobbin.coordinator.state;

/**
 * The evidence that a query stops leaders later than its {@link Resumption} observes. A query that makes no progress through a
 * series of terms becomes a suspect. Later leaders resume it on trial at different times in their terms. A leader that stops
 * without any suspect on trial clears them all.
 *
 * @param progress the query's {@link Query#countProgress} at the last election; any change clears it
 * @param termCount the consecutive terms that ended while the query was resumed
 * @param longestTermMillis the longest of the terms that made the query a suspect, or the last one if its resumption is deferred
 * @param resumedEpochMillis when the query was last resumed, or 0 while it awaits its trial
 * @param isolatedTrialCount the trials that it has shared with no other query
 */
public record Suspicion(
        long progress, int termCount, long longestTermMillis, long resumedEpochMillis, int isolatedTrialCount) {
    private static final int SUSPECT_TERM_COUNT = 8;

    private static final int MAX_FAILED_TRIAL_COUNT = 8;
    /** Two consecutive isolated trials can begin at the same time in their terms, but three cannot. */
    private static final int MIN_ISOLATED_TRIAL_COUNT = 3;

    private static final long MAX_MARGIN_MILLIS = 10_000;

    static Suspicion createCleared(long progress, long epochMillis) {
        return new Suspicion(progress, 0, 0, epochMillis, 0);
    }

    public boolean isSuspect() {
        return termCount >= SUSPECT_TERM_COUNT;
    }

    public boolean awaitsTrial() {
        return isSuspect() && resumedEpochMillis == 0;
    }

    public int getFailedTrialCount() {
        return Math.max(0, termCount - SUSPECT_TERM_COUNT);
    }

    /** Returns the time from its resumption within which the query stops a leader, if it stopped the earlier ones. */
    public long getObservationMillis() {
        return longestTermMillis + Math.min(longestTermMillis / 2, MAX_MARGIN_MILLIS);
    }

    boolean isConfirmed() {
        return getFailedTrialCount() >= MAX_FAILED_TRIAL_COUNT && isolatedTrialCount >= MIN_ISOLATED_TRIAL_COUNT;
    }

    Suspicion startTrial(long epochMillis, boolean isolated) {
        return new Suspicion(
                progress, termCount, longestTermMillis, epochMillis, isolatedTrialCount + (isolated ? 1 : 0));
    }

    /** @param deferred whether the query's {@link Resumption} keeps the new leader from resuming it at once */
    Suspicion afterElection(long newProgress, long epochMillis, boolean deferred) {
        long termMillis = epochMillis - resumedEpochMillis;
        if (deferred) {
            return new Suspicion(newProgress, 0, termMillis, epochMillis, 0);
        }
        // A query without any progress is not admitted. It has only been planned, which its Resumption observes.
        if (newProgress == 0 || newProgress != progress) {
            return createCleared(newProgress, epochMillis);
        }
        if (isSuspect()) {
            return awaitsTrial()
                    ? this
                    : new Suspicion(progress, termCount + 1, longestTermMillis, 0, isolatedTrialCount);
        }
        return new Suspicion(
                progress,
                termCount + 1,
                Math.max(longestTermMillis, termMillis),
                termCount + 1 < SUSPECT_TERM_COUNT ? epochMillis : 0,
                0);
    }
}
