package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.query.QueryOwner;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Query;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Suspends a query that exceeds a spool quota only because of results that were read to the end, until those are idle and stop counting.
 * Their pages cannot be freed earlier, since a client may fetch any token again.
 */
final class QuotaWaits {
    /** A query that holds at most this fraction of the spool passes those that wait. */
    private static final double MAX_PASSING_FRACTION = 0.01;

    /** One wait of a query for results. */
    private static final class Timer {
        final long startMillis;

        /** The value of {@link Query#countProgress} at {@code startMillis}. */
        final long progress;

        /** The quotas that the query has exceeded since then. */
        final Set<QuotaScope> scopes = new HashSet<>();

        long deadlineMillis;

        /** Whether the query has run after {@code deadlineMillis}. */
        boolean expired;

        Timer(long startMillis, long progress, long timeoutMillis) {
            this.startMillis = startMillis;
            this.progress = progress;
            deadlineMillis = startMillis + timeoutMillis;
        }
    }

    private final LeaderContext context;
    private final SpoolCapacity capacity;
    private final EndedQueries endedQueries;

    /** The queries that have waited, in the order of their first wait. A query waits only behind earlier ones, each for one timeout. */
    private final Set<QueryRun> order = new LinkedHashSet<>();

    /** The timers of the queries that have waited for results, and not only behind other queries. */
    private final Map<QueryRun, Timer> timers = new HashMap<>();

    QuotaWaits(LeaderContext context, EndedQueries endedQueries, SpoolCapacity capacity) {
        this.capacity = capacity;
        this.context = context;
        this.endedQueries = endedQueries;
    }

    /** Takes idle results of {@code owners} out of the quota. If that leaves an excess, suspends or fails the query. */
    void resolveExcess(QueryRun run, QuotaScope owners, long excessBytes, Supplier<String> message) {
        long missingBytes = excessBytes <= 0 ? 0 : excessBytes - endedQueries.reclaimQuota(owners, excessBytes);
        if (missingBytes <= 0) {
            return;
        }
        if (mayWait(run, owners, missingBytes)) {
            run.startWaiting(
                    QueryRun.WaitCause.SPOOL_QUOTA,
                    "results that were read in the last %d s to leave the spool quota"
                            .formatted(EndedQueries.READ_RESULT_IDLE_MILLIS / 1000));
        } else {
            context.failQuery(run.getId(), CoordinatorErrorCode.EXCEEDED_SPOOL_LIMIT, message.get());
        }
    }

    /** Starts the query's timeout, which ends the wait for a result that keeps getting requests. */
    boolean mayWait(QueryRun run, QuotaScope owners, long missingBytes) {
        Predicate<Query> isRead = query -> query.getDelivery().fullyRead() && owners.test(QueryOwner.of(query));
        if (endedQueries.sumMatchingBytes(isRead) < missingBytes) {
            return false;
        }
        if (mayRestartTimer(run)) {
            timers.remove(run);
            order.remove(run);
        }
        order.add(run);
        long marginMillis = context.getSettings().spoolSpaceTimeoutMillis();
        Timer timer = timers.computeIfAbsent(
                run,
                _ -> new Timer(
                        context.getMillis(),
                        run.getState().countProgress(),
                        EndedQueries.READ_RESULT_IDLE_MILLIS + marginMillis));
        timer.scopes.add(owners);
        if (endedQueries.sumMatchingBytes(isRead.and(query -> endedQueries.isDueWithinWait(query, timer.startMillis)))
                >= missingBytes) {
            timer.deadlineMillis = Math.max(timer.deadlineMillis, context.getMillis() + Math.max(1, marginMillis));
        }
        return hasRunningTimer(run);
    }

    /** Returns whether the query has its own timeout, or waits behind one. Its size then must not exempt smaller queries from a quota. */
    boolean isQueued(QueryRun run, QuotaScope owners) {
        return hasPriority(run, owners) || (order.contains(run) && hasPredecessor(run, owners));
    }

    /** Returns whether a running query began to wait for the quota of {@code owners} before {@code run}. It keeps that priority until its timeout. */
    private boolean hasPredecessor(QueryRun run, QuotaScope owners) {
        return order.stream()
                .takeWhile(other -> other != run)
                .anyMatch(other -> other.isAdmitted() && hasPriority(other, owners));
    }

    private boolean hasPriority(QueryRun run, QuotaScope owners) {
        Timer timer = timers.get(run);
        return timer != null && timer.scopes.contains(owners) && hasRunningTimer(run);
    }

    /** Suspends the query if it has a predecessor, whose space its {@code ownBytes} would take, and returns whether it did. */
    boolean waitBehindPredecessors(QueryRun run, QuotaScope owners, long ownBytes) {
        boolean mustWait = ownBytes > MAX_PASSING_FRACTION * capacity.getCapacityBytes() && hasPredecessor(run, owners);
        if (mustWait) {
            order.add(run);
            run.startWaiting(QueryRun.WaitCause.SPOOL_QUOTA, "the spool quota, behind an earlier query");
        }
        return mustWait;
    }

    void removeEndedWaits() {
        timers.forEach((run, timer) -> timer.expired |= !hasRunningTimer(run) && !run.isWaiting());
        order.removeIf(QueryRun::hasEnded);
        timers.keySet().retainAll(order);
    }

    /** Without progress, a query whose last output is dropped at each wait could compute it forever. A queued query has no progress. */
    private boolean mayRestartTimer(QueryRun run) {
        Timer timer = timers.get(run);
        return timer != null
                && (timer.expired || timer.progress == 0)
                && run.getState().countProgress() > timer.progress;
    }

    private boolean hasRunningTimer(QueryRun run) {
        Timer timer = timers.get(run);
        return timer != null && context.getMillis() < timer.deadlineMillis;
    }
}
