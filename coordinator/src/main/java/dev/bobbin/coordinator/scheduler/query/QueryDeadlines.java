package dev.bobbin.coordinator.scheduler.query;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import org.jspecify.annotations.Nullable;

/** Ends queries that exceed a time limit. The timers of client requests restart at a failover. */
public final class QueryDeadlines {
    private final LeaderContext context;
    private final LiveQueries queries;
    private long lastAvailableMillis;

    public QueryDeadlines(LeaderContext context, LiveQueries queries) {
        this.context = context;
        this.queries = queries;
        restartTimers();
    }

    /** @throws BobbinException if the session's value is not a duration */
    public static long getMaxRunMillis(Session session) {
        return SessionProperties.getMaxRunTime(session).toMillis();
    }

    /** Called when clients and nodes could not reach this leader until now. */
    public void restartTimers() {
        lastAvailableMillis = context.getMillis();
        queries.getAll().forEach(run -> run.recordRequest(lastAvailableMillis));
    }

    /** @param unavailableReason why the cluster cannot run tasks, or null if it can */
    public void checkDeadlines(@Nullable String unavailableReason) {
        if (unavailableReason == null) {
            lastAvailableMillis = context.getMillis();
        }
        for (QueryRun run : queries.getAll()) {
            if (!run.getState().isCommitting()) {
                context.runForQuery(run.getId(), () -> checkQuery(run, unavailableReason));
            }
        }
    }

    private void checkQuery(QueryRun run, @Nullable String unavailableReason) {
        long idleMillis = context.getMillis() - run.getLastRequestMillis();
        if (idleMillis >= context.getSettings().clientTimeoutMillis()
                && !run.getState().isDetached()) {
            context.failQuery(
                    run.getId(),
                    StandardErrorCode.ABANDONED_QUERY,
                    "The client has not asked for the query for %d s".formatted(idleMillis / 1000));
        }
        if (run.hasStarted()) {
            if (!run.getState().hasPreparedChange()) {
                checkWaits(run, unavailableReason);
            }
            checkRunTime(run);
        }
    }

    private void checkWaits(QueryRun run, @Nullable String unavailableReason) {
        long unavailableMillis = context.getMillis() - Math.max(lastAvailableMillis, run.getStartMillis());
        long queuedMillis = context.getMillis() - run.getStartMillis();
        if (unavailableMillis >= context.getSettings().unavailableTimeoutMillis() && unavailableReason != null) {
            context.failQuery(
                    run.getId(),
                    CoordinatorErrorCode.CLUSTER_UNAVAILABLE,
                    "The cluster could not run tasks for %d s: %s"
                            .formatted(unavailableMillis / 1000, unavailableReason));
        } else if (!run.isAdmitted() && queuedMillis >= context.getSettings().maxQueuedMillis()) {
            context.failQuery(
                    run.getId(),
                    CoordinatorErrorCode.EXCEEDED_QUEUED_TIME_LIMIT,
                    "The query waited %d s for %s"
                            .formatted(queuedMillis / 1000, run.findWaitReason().orElse("its plan")));
        }
    }

    /** Checks the time limits of one query at once. */
    public void checkRunTime(Query query) {
        queries.find(query.getId()).ifPresent(this::checkRunTime);
    }

    private void checkRunTime(QueryRun run) {
        Query query = run.getState();
        long epochMillis = context.getEpochMillis() - context.getClock().getUnloggedStepMillis();
        checkTimeLimit(
                query,
                query.getAgeMillis(epochMillis),
                getMaxRunMillis(query.getRegistration().session()),
                SessionProperties.QUERY_MAX_RUN_TIME.name());
        checkTimeLimit(
                query,
                query.getRunMillis(epochMillis),
                run.getGroup().maxRunMillis(),
                "resource group '" + run.getGroup().name() + "'");
    }

    private void checkTimeLimit(Query query, long elapsedMillis, long limitMillis, String source) {
        if (elapsedMillis > limitMillis) {
            context.failQuery(
                    query.getId(),
                    StandardErrorCode.EXCEEDED_TIME_LIMIT,
                    "The query exceeded the time limit of %d ms set by %s".formatted(limitMillis, source));
        }
    }
}
