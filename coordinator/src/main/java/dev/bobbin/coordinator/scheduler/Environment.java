package dev.bobbin.coordinator.scheduler;

import dev.bobbin.core.id.QueryId;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The scheduler's only source of time, randomness and control flow. {@link #execute} may be called from any thread. */
public interface Environment extends Executor {
    /** Returns a monotonic clock. */
    long getMillis();

    long getEpochMillis();

    RandomGenerator getRandom();

    /** Returns a generator whose output cannot be predicted, for the keys of page URLs. */
    RandomGenerator getSecretRandom();

    /** Runs the action on the scheduler thread after the delay. */
    void schedule(long delayMillis, Runnable action);

    /** Does not return if {@code cause} results from a heap that another query's job has exhausted. The process then restarts. */
    default void awaitRestartIfHeapExhausted(Throwable cause) {}

    /** Reports an exception in the handling of one query, which the scheduler turns into that query's failure. */
    void reportException(QueryId queryId, Throwable cause);
}
