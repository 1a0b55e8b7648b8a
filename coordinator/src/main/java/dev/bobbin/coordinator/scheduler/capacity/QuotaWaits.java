package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.query.QueryOwner;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Suspends a query that exceeds a spool quota only because of results that were read to the end, until those are idle and stop counting.
 * Their pages cannot be freed earlier, since a client may fetch any token again.
 */
final class QuotaWaits {
    /** A query that holds at most this fraction of the spool passes those that wait. */
    private static final double MAX_PASSING_FRACTION = 0.01;

    private final LeaderContext context;
    private final SpoolCapacity capacity;
    private final EndedQueries endedQueries;

    /** The start of each query's first wait within the timeout, in that order. */
    private final Map<QueryRun, Long> startMillisByRun = new LinkedHashMap<>();

    QuotaWaits(LeaderContext context, EndedQueries endedQueries, SpoolCapacity capacity) {
        this.capacity = capacity;
        this.context = context;
        this.endedQueries = endedQueries;
    }

    /** Takes idle results of {@code owners} out of the quota. If that leaves an excess, suspends or fails the query. */
    void resolveExcess(QueryRun run, Predicate<QueryOwner> owners, long excessBytes, Supplier<String> message) {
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
    boolean mayWait(QueryRun run, Predicate<QueryOwner> owners, long missingBytes) {
        return endedQueries.sumReadResultBytes(owners) >= missingBytes
                && !hasTimedOut(startMillisByRun.computeIfAbsent(run, _ -> context.getMillis()));
    }

    /** Returns the running queries of {@code owners} that began to wait before {@code run}. They keep that priority until their timeout. */
    List<QueryRun> listPredecessors(QueryRun run, Predicate<QueryOwner> owners) {
        return startMillisByRun.entrySet().stream()
                .takeWhile(wait -> wait.getKey() != run)
                .filter(wait -> !hasTimedOut(wait.getValue()))
                .map(Map.Entry::getKey)
                .filter(other -> other.isAdmitted() && owners.test(QueryOwner.of(other.getState())))
                .toList();
    }

    /** Suspends the query if it has a predecessor, whose space its {@code ownBytes} would take, and returns whether it did. */
    boolean waitBehindPredecessors(QueryRun run, Predicate<QueryOwner> owners, long ownBytes) {
        boolean mustWait = ownBytes > MAX_PASSING_FRACTION * capacity.getCapacityBytes()
                && !listPredecessors(run, owners).isEmpty();
        if (mustWait) {
            run.startWaiting(QueryRun.WaitCause.SPOOL_QUOTA, "the spool quota, behind an earlier query");
        }
        return mustWait;
    }

    void removeEndedWaits() {
        startMillisByRun
                .entrySet()
                .removeIf(wait -> wait.getKey().hasEnded()
                        || (hasTimedOut(wait.getValue()) && !wait.getKey().isWaiting()));
    }

    private boolean hasTimedOut(long startMillis) {
        return context.getMillis() - startMillis
                >= EndedQueries.READ_RESULT_IDLE_MILLIS + context.getSettings().spoolSpaceTimeoutMillis();
    }
}
