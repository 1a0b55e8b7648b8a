package dev.bobbin.coordinator.scheduler.query;

import dev.bobbin.coordinator.scheduler.QueryPlanning;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.HeapSuspectsChanged;
import dev.bobbin.core.id.QueryId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs which queries are filling the leader's heap, while the leader can still write to the log. If it then stops, the election fails
 * them, so that they cannot stop its successor and take the majority. If it survives, the record has no effect.
 */
public final class HeapSuspects {
    /** Above this fraction of tenured objects, the jobs that have allocated most are suspects. */
    private static final double MIN_TENURED_FRACTION = 0.6;

    private static final double MIN_ALLOCATED_FRACTION = 0.125;

    /** Above this fraction without such a job, the memory belongs to an unmetered thread, so every slow job and commit is a suspect. */
    private static final double MIN_UNMETERED_TENURED_FRACTION = 0.9;

    private static final long MIN_UNMETERED_JOB_MILLIS = 200;

    /** Outlasts the exit of a process whose heap was exhausted and then freed by the job's failure. */
    private static final long RETENTION_MILLIS = 10_000;

    private final LeaderContext context;
    private final LiveQueries queries;
    private final QueryPlanning planning;

    /** For each query with a job, when it was first seen above {@code MIN_TENURED_FRACTION}. */
    private final Map<QueryRun, Long> firstSeenMillis = new HashMap<>();

    private final Map<QueryRun, Long> lastSuspectedMillis = new LinkedHashMap<>();
    private List<QueryId> loggedIds = List.of();

    public HeapSuspects(LeaderContext context, LiveQueries queries, QueryPlanning planning) {
        this.context = context;
        this.queries = queries;
        this.planning = planning;
    }

    public void updateSuspects() {
        double tenuredFraction = planning.getTenuredFraction();
        if (tenuredFraction < MIN_TENURED_FRACTION) {
            firstSeenMillis.clear();
        } else {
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

    private List<QueryRun> selectSuspects(double tenuredFraction) {
        Map<QueryRun, Double> allocatedFractions = new LinkedHashMap<>();
        for (QueryRun run : queries.getAll()) {
            if (hasJob(run)) {
                allocatedFractions.put(run, planning.getAllocatedFraction(run.getId()));
                firstSeenMillis.computeIfAbsent(run, _ -> context.getMillis());
            }
        }
        firstSeenMillis.keySet().retainAll(allocatedFractions.keySet());
        double maxFraction = allocatedFractions.values().stream()
                .mapToDouble(Double::doubleValue)
                .max()
                .orElse(0);
        return allocatedFractions.entrySet().stream()
                .filter(entry -> maxFraction >= MIN_ALLOCATED_FRACTION
                        ? entry.getValue() >= maxFraction / 2
                        : tenuredFraction >= MIN_UNMETERED_TENURED_FRACTION && hasSlowJob(entry.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasSlowJob(QueryRun run) {
        return context.getMillis() - firstSeenMillis.getOrDefault(run, context.getMillis()) >= MIN_UNMETERED_JOB_MILLIS;
    }

    private static boolean hasJob(QueryRun run) {
        return run.getPhase() == QueryRun.Phase.PLANNING_STATEMENT
                || run.getPhase() == QueryRun.Phase.PLANNING_STEP
                || run.getState().hasPreparedChange();
    }
}
