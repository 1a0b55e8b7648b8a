package dev.bobbin.coordinator.scheduler.term;

import com.google.common.base.Throwables;
import dev.bobbin.coordinator.scheduler.Environment;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.scheduler.SchedulerSettings;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogRecord.QueryFailed;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The state and services that all components of a leader share. Actions that it schedules are dropped once the leader is
 * deposed.
 */
public final class LeaderContext {
    private final long term;
    private final ClusterState state;
    private final SchedulerSettings settings;
    private final Environment environment;
    private final TermTimers timers;
    private final ClusterClock clock;
    private final LogWriter log;
    private final GatewayOutages gatewayOutages;
    private final Runnable pass;
    private final Set<QueryId> failingQueryIds = new HashSet<>();
    private boolean active = true;
    private boolean passRequested;

    /** @param pass the scheduling pass, which follows each batch of events that may have made work possible */
    public LeaderContext(
            long term,
            ClusterState state,
            SchedulerSettings settings,
            Environment environment,
            ClusterClock clock,
            ReplicatedLog replicatedLog,
            Runnable pass) {
        this.term = term;
        this.state = state;
        this.settings = settings;
        this.environment = environment;
        this.timers = new TermTimers(environment);
        this.clock = clock;
        this.gatewayOutages = new GatewayOutages(environment::getMillis);
        this.pass = pass;
        this.log = new LogWriter(this, replicatedLog);
    }

    public long getTerm() {
        return term;
    }

    public ClusterState getState() {
        return state;
    }

    public SchedulerSettings getSettings() {
        return settings;
    }

    public LogWriter getLog() {
        return log;
    }

    public long getMillis() {
        return environment.getMillis();
    }

    public long getEpochMillis() {
        return clock.getEpochMillis();
    }

    public ClusterClock getClock() {
        return clock;
    }

    public GatewayOutages getGatewayOutages() {
        return gatewayOutages;
    }

    public RandomGenerator getRandom() {
        return environment.getRandom();
    }

    public RandomGenerator getSecretRandom() {
        return environment.getSecretRandom();
    }

    public void execute(Runnable action) {
        environment.execute(() -> runIfActive(action));
    }

    public void schedule(long delayMillis, Runnable action) {
        if (active) {
            timers.schedule(delayMillis, action);
        }
    }

    /** Schedules an action that runs like {@link #runForQuery}. */
    public void schedule(QueryId queryId, long delayMillis, Runnable action) {
        schedule(delayMillis, () -> runForQuery(queryId, action));
    }

    /**
     * Runs work on behalf of one query. An exception fails that query and does not reach the caller. The work must leave
     * the state that queries share consistent at every call that can throw.
     */
    public void runForQuery(QueryId queryId, Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError | LinkageError e) {
            environment.awaitRestartIfHeapExhausted(e);
            environment.reportException(queryId, e);
            failQuery(queryId, describeException(e));
        }
    }

    /** Starts work on another thread, and continues on the scheduler thread. An exception of {@code call} is a failure. */
    public <T> void await(
            QueryId queryId, Supplier<CompletableFuture<T>> call, Consumer<T> onSuccess, Consumer<Failure> onFailure) {
        var _ = CompletableFuture.completedFuture(call)
                .thenCompose(Supplier::get)
                .whenComplete((value, thrown) -> execute(() -> runForQuery(queryId, () -> {
                    if (thrown == null) {
                        onSuccess.accept(value);
                    } else {
                        environment.awaitRestartIfHeapExhausted(thrown);
                        onFailure.accept(describeException(thrown));
                    }
                })));
    }

    private static Failure describeException(Throwable thrown) {
        Throwable cause = Throwables.getRootCause(thrown);
        return cause instanceof OutOfMemoryError
                ? Failure.of(
                        StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                        "The coordinator has too little memory for the query: " + cause.getMessage())
                : Failure.from(thrown);
    }

    public void requestPass() {
        if (!passRequested) {
            passRequested = true;
            execute(() -> {
                passRequested = false;
                pass.run();
            });
        }
    }

    /** Fails the query by a decision of the scheduler. {@code message} must not quote the query's data. */
    public void failQuery(QueryId queryId, ErrorCode code, String message) {
        proposeFailure(queryId, Failure.of(code, message));
    }

    /** Fails the query for an exception, whose message may quote its data. */
    public void failQuery(QueryId queryId, Failure failure) {
        state.findQuery(queryId).ifPresent(query -> proposeFailure(queryId, query.redactFailure(failure)));
    }

    /** Has no effect if the query has ended or another failure is proposed. */
    private void proposeFailure(QueryId queryId, Failure failure) {
        if (!isFailing(queryId)
                && state.findQuery(queryId).filter(query -> !query.hasEnded()).isPresent()) {
            log.append(new QueryFailed(queryId, failure), () -> failingQueryIds.remove(queryId));
            failingQueryIds.add(queryId);
        }
    }

    /** Returns whether the query's failure is proposed and not applied yet, so that no work should start for it. */
    public boolean isFailing(QueryId queryId) {
        return failingQueryIds.contains(queryId);
    }

    public void deactivate() {
        active = false;
        timers.cancelAll();
    }

    private void runIfActive(Runnable action) {
        if (active) {
            action.run();
        }
    }
}
