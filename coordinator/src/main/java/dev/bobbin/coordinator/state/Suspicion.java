package dev.bobbin.coordinator.state;

/**
 * The evidence that a query stops leaders later than its {@link Resumption} observes. A query that makes no progress through a
 * series of short terms becomes a suspect. Each leader then runs without the suspects for several times as long as those terms
 * lasted, and only then resumes them on trial. A leader that stops without any of them on trial clears them all.
 *
 * @param progress the query's {@link Query#countProgress} at the last election; any change clears it
 * @param termCount the consecutive short terms that ended while the query was resumed
 * @param longestTermMillis the longest of the terms that made the query a suspect, or the last one if its resumption is deferred
 * @param resumedEpochMillis when the query was last resumed, or 0 while it awaits its trial
 */
public record Suspicion(long progress, int termCount, long longestTermMillis, long resumedEpochMillis) {
    private static final long MAX_SHORT_TERM_MILLIS = 60_000;
    private static final int SUSPECT_TERM_COUNT = 8;

    /** A query fails at this count. */
    static final int MAX_FAILED_TRIAL_COUNT = 8;

    static Suspicion createCleared(long progress, long epochMillis) {
        return new Suspicion(progress, 0, 0, epochMillis);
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

    Suspicion startTrial(long epochMillis) {
        return new Suspicion(progress, termCount, longestTermMillis, epochMillis);
    }

    /** @param deferred whether the query's {@link Resumption} keeps the new leader from resuming it at once */
    Suspicion afterElection(long newProgress, long epochMillis, boolean deferred) {
        long termMillis = epochMillis - resumedEpochMillis;
        if (deferred) {
            return new Suspicion(newProgress, 0, Math.min(termMillis, MAX_SHORT_TERM_MILLIS), epochMillis);
        }
        // A query without any progress is not admitted. It has only been planned, which its Resumption observes.
        if (newProgress == 0 || newProgress != progress || (!isSuspect() && termMillis > MAX_SHORT_TERM_MILLIS)) {
            return createCleared(newProgress, epochMillis);
        }
        if (isSuspect()) {
            return awaitsTrial() ? this : new Suspicion(progress, termCount + 1, longestTermMillis, 0);
        }
        return new Suspicion(
                progress,
                termCount + 1,
                Math.max(longestTermMillis, termMillis),
                termCount + 1 < SUSPECT_TERM_COUNT ? epochMillis : 0);
    }
}
