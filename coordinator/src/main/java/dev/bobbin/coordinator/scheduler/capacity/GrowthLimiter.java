package dev.bobbin.coordinator.scheduler.capacity;

import static dev.bobbin.core.config.Units.formatSize;

import dev.bobbin.coordinator.scheduler.query.LiveQueries;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Suspends a query before it takes the spool space that others need to finish, so that queries that fit in turn do not fill the spool
 * together. As in the banker's algorithm, the query with the least output left goes first, so one query always runs.
 * A preempted query waits for the others, so none waits for it.
 */
public final class GrowthLimiter {
    /** This fraction of the capacity is left for the attempts that a suspended query has running. */
    private static final double MARGIN_FRACTION = 0.15;

    private final LeaderContext context;
    private final LiveQueries queries;
    private final SpoolCapacity capacity;
    private final Map<QueryRun, Long> waitStartMillis = new HashMap<>();
    private final Map<QueryRun, GrowthProjection> projections = new HashMap<>();

    public GrowthLimiter(LeaderContext context, LiveQueries queries, SpoolCapacity capacity) {
        this.context = context;
        this.queries = queries;
        this.capacity = capacity;
    }

    public void updateWaits() {
        waitStartMillis.keySet().removeIf(QueryRun::hasEnded);
        projections.keySet().removeIf(QueryRun::hasEnded);
        long availableBytes = capacity.getFreeBytes() + capacity.getConsumedBytes();
        long capacityBytes = capacity.getCapacityBytes();
        // The space that becomes available when the preceding queries end.
        long expectedBytes = 0;
        for (Map.Entry<QueryRun, Long> entry : queries.getRunning().stream()
                .filter(run -> !run.isWaitingFor(QueryRun.WaitCause.SPOOL_PREEMPTION))
                .map(run -> Map.entry(
                        run,
                        projections
                                .computeIfAbsent(run, _ -> new GrowthProjection(run.getState()))
                                .updateProjection()))
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            QueryRun run = entry.getKey();
            long growthBytes = Math.min(entry.getValue(), capacityBytes);
            boolean shouldWait = availableBytes < MARGIN_FRACTION * capacityBytes
                    && growthBytes > availableBytes
                    && growthBytes <= availableBytes + expectedBytes
                    && !capacity.isSmall(growthBytes);
            if (shouldWait && !hasWaitTimedOut(run)) {
                run.startWaiting(
                        QueryRun.WaitCause.PROJECTED_SPOOL_SPACE,
                        "spool space that other queries use: a projected %s needed, %s free"
                                .formatted(formatSize(growthBytes), formatSize(Math.max(0, availableBytes))));
            } else {
                run.stopWaiting(QueryRun.WaitCause.PROJECTED_SPOOL_SPACE);
            }
            availableBytes -= growthBytes;
            expectedBytes += growthBytes + SpoolCapacity.getNeededBytes(run);
        }
    }

    /** {@code query.max-queued-time} after its first wait, a query runs on, and {@link SpaceShortages} decides. */
    private boolean hasWaitTimedOut(QueryRun run) {
        return context.getMillis() - waitStartMillis.computeIfAbsent(run, _ -> context.getMillis())
                >= context.getSettings().maxQueuedMillis();
    }
}
