package dev.bobbin.coordinator.scheduler.query;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.term.GatewayOutages;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.ClientIdle;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Ends queries that exceed a time limit. */
public final class QueryDeadlines {
    /** A client's idle time is logged in steps of this size. */
    private static final long IDLE_STEP_MILLIS = 5000;

    /** A client has this long to reach a new leader. All failovers together extend its timeout by at most this much. */
    private static final long MAX_GRACE_MILLIS = 60_000;

    /** After an outage, the gateways have this long to report the polls that they have answered. */
    private static final long GATEWAY_REPORT_MILLIS = 10_000;

    private final LeaderContext context;
    private final LiveQueries queries;
    private long lastAvailableMillis;
    private long reachableSinceMillis;
    private long gatewayReportDeadlineMillis = Long.MIN_VALUE;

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
        reachableSinceMillis = lastAvailableMillis;
        queries.getAll().forEach(run -> run.restartClientTimer(lastAvailableMillis));
    }

    /**
     * Restarts the query's client timeout. {@code onSaved} runs once no later leader can abandon the query early, which needs the log
     * only if that leader could inherit more idle time than its grace period.
     */
    public void recordRequest(Query query, Runnable onSaved) {
        Optional<QueryRun> live = queries.find(query.getId());
        // The second time covers a ClientIdle that is not applied yet.
        long inheritableMillis = live.filter(_ -> !query.isDetached())
                .map(run -> Math.max(query.getClientIdleMillis(), context.getMillis() - run.getLastRequestMillis()))
                .orElse(0L);
        live.ifPresent(run -> run.recordRequest(context.getMillis()));
        if (inheritableMillis < IDLE_STEP_MILLIS) {
            onSaved.run();
        } else if (inheritableMillis + IDLE_STEP_MILLIS <= getGraceMillis()) {
            context.getLog().append(new ClientIdle(query.getId(), 0));
            onSaved.run();
        } else {
            context.getLog().append(new ClientIdle(query.getId(), 0), onSaved);
        }
    }

    private long getGraceMillis() {
        return Math.min(MAX_GRACE_MILLIS, context.getSettings().clientTimeoutMillis());
    }

    public void recordGatewayProbe() {
        if (context.getGatewayOutages().recordProbe()) {
            gatewayReportDeadlineMillis = context.getMillis() + GATEWAY_REPORT_MILLIS;
        }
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
        if (!run.getState().isDetached()) {
            checkClient(run);
        }
        if (run.isAdmitted()) {
            run.checkStarvation(context.getMillis());
        }
        if (run.hasStarted()) {
            if (!run.getState().hasPreparedChange()) {
                checkWaits(run, unavailableReason);
            }
            checkRunTime(run);
        }
    }

    private void checkClient(QueryRun run) {
        long idleMillis = context.getMillis() - run.getLastRequestMillis();
        long timeoutMillis = context.getSettings().clientTimeoutMillis();
        long inheritedMillis = idleMillis - idleMillis % IDLE_STEP_MILLIS;
        boolean inGracePeriod = context.getMillis() - reachableSinceMillis < getGraceMillis();
        // An earlier leader may have answered a request without logging it.
        long uncertainMillis = Math.clamp(reachableSinceMillis - run.getLastRequestMillis(), 0, getGraceMillis());
        if (idleMillis - (inGracePeriod ? getGraceMillis() : uncertainMillis) >= timeoutMillis
                && !mayHaveUnreportedPoll(run.getState(), idleMillis - timeoutMillis)) {
            context.failQuery(
                    run.getId(),
                    StandardErrorCode.ABANDONED_QUERY,
                    "The client has not asked for the query for %d s".formatted(idleMillis / 1000));
        } else if (inheritedMillis != run.getState().getClientIdleMillis()) {
            context.getLog().append(new ClientIdle(run.getId(), inheritedMillis));
        }
    }

    /** Returns whether a gateway may still report a poll that it answered before the client timeout passed, {@code overdueMillis} ago. */
    private boolean mayHaveUnreportedPoll(Query query, long overdueMillis) {
        long silentMillis = context.getGatewayOutages().getSilentMillis();
        return query.getRegistration().gatewayWaitMillis() != null
                && Math.max(silentMillis, overdueMillis) < GatewayOutages.MAX_DELAY_MILLIS
                && (silentMillis > Math.min(overdueMillis, GatewayOutages.MIN_OUTAGE_MILLIS)
                        || context.getMillis() < gatewayReportDeadlineMillis);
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
