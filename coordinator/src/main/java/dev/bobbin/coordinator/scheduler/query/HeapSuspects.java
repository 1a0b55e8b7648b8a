package dev.bobbin.coordinator.scheduler.query;

import com.google.common.collect.Maps;
import dev.bobbin.coordinator.scheduler.QueryPlanning;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.HeapSuspectsChanged;
import dev.bobbin.core.id.QueryId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs which queries are filling the leader's heap, while the leader can still write to the log. If it then stops, the election fails
 * them, so that they cannot stop its successor and take the majority. If it survives, the record has no effect.
 */
public final class HeapSuspects {
    /** Above this fraction of tenured objects, the jobs that have allocated most are suspects. Garbage alone reaches 0.66. */
    private static final double MIN_TENURED_FRACTION = 0.75;

    private static final double MIN_ALLOCATED_FRACTION = 0.125;

    /** Jobs are tracked only above this fraction, which spares an ordinary tick a pass over all queries. */
    private static final double MIN_TRACKED_FRACTION = 0.25;

    /** Outlasts the exit of a process whose heap was exhausted and then freed by the job's failure. */
    private static final long RETENTION_MILLIS = 10_000;

    private final LeaderContext context;
    private final LiveQueries queries;
    private final QueryPlanning planning;

    /** For each query with a job, the lowest tenured fraction since the tick before it was first seen. */
    private final Map<QueryRun, Double> baseFractions = new LinkedHashMap<>();

    private final Map<QueryRun, Long> lastSuspectedMillis = new LinkedHashMap<>();
    private List<QueryId> loggedIds = List.of();
    private double previousFraction = 1;

    public HeapSuspects(LeaderContext context, LiveQueries queries, QueryPlanning planning) {
        this.context = context;
        this.queries = queries;
        this.planning = planning;
    }

    public void updateSuspects() {
        double tenuredFraction = planning.getTenuredFraction();
        trackJobs(tenuredFraction);
        if (tenuredFraction >= MIN_TENURED_FRACTION) {
            selectSuspects(tenuredFraction).forEach(run -> lastSuspectedMillis.put(run, context.getMillis()));
        }
        lastSuspectedMillis
                .entrySet()
                .removeIf(entry -> entry.getKey().hasEnded()
                        || entry.getKey().getPhase() == QueryRun.Phase.QUEUED
                        || entry.getKey().getPhase() == QueryRun.Phase.RUNNING
                        || context.getMillis() - entry.getValue() >= RETENTION_MILLIS);
        List<QueryId> queryIds =
                lastSuspectedMillis.keySet().stream().map(QueryRun::getId).toList();
        if (!queryIds.equals(loggedIds)) {
            loggedIds = queryIds;
            context.getLog().append(new HeapSuspectsChanged(queryIds));
        }
    }

    private void trackJobs(double tenuredFraction) {
        if (tenuredFraction < MIN_TRACKED_FRACTION) {
            baseFractions.clear();
        } else {
            baseFractions.keySet().removeIf(run -> !hasJob(run));
            queries.getAll().stream()
                    .filter(HeapSuspects::hasJob)
                    .forEach(run -> baseFractions.merge(run, Math.min(previousFraction, tenuredFraction), Math::min));
        }
        previousFraction = tenuredFraction;
    }

    /** Without a job that has allocated much itself, the memory belongs to other threads. Then each job during which half of the free heap, and at least {@code MIN_ALLOCATED_FRACTION}, was taken is a suspect. */
    private List<QueryRun> selectSuspects(double tenuredFraction) {
        Map<QueryRun, Double> allocatedFractions =
                Maps.toMap(baseFractions.keySet(), run -> planning.getAllocatedFraction(run.getId()));
        double maxFraction = allocatedFractions.values().stream()
                .mapToDouble(Double::doubleValue)
                .max()
                .orElse(0);
        Map<QueryRun, Double> suspects = maxFraction >= MIN_ALLOCATED_FRACTION
                ? Maps.filterValues(allocatedFractions, fraction -> fraction >= maxFraction / 2)
                : Maps.filterValues(
                        baseFractions,
                        baseFraction -> tenuredFraction - baseFraction
                                >= Math.max(MIN_ALLOCATED_FRACTION, (1 - baseFraction) / 2));
        return List.copyOf(suspects.keySet());
    }

    private static boolean hasJob(QueryRun run) {
        return !run.hasEnded()
                && (run.getPhase() == QueryRun.Phase.PLANNING_STATEMENT
                        || run.getPhase() == QueryRun.Phase.PLANNING_STEP
                        || run.getState().hasPreparedChange());
    }
}
