package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.query.QueryOwner;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Suspends a query that exceeds a spool quota only because of results that were read to the end, until those are idle and stop counting.
 * Their pages cannot be freed earlier, since a client may fetch any token again.
 */
final class QuotaWaits {
    private final LeaderContext context;
    private final EndedQueries endedQueries;
    private final Map<QueryRun, Long> startMillisByRun = new HashMap<>();

    QuotaWaits(LeaderContext context, EndedQueries endedQueries) {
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
                && context.getMillis() - startMillisByRun.computeIfAbsent(run, _ -> context.getMillis())
                        < EndedQueries.READ_RESULT_IDLE_MILLIS
                                + context.getSettings().spoolSpaceTimeoutMillis();
    }

    void removeEndedWaits() {
        startMillisByRun.keySet().removeIf(run -> run.hasEnded() || !run.isWaiting());
    }
}
