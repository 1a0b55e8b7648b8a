package dev.bobbin.coordinator.scheduler.query;

import com.google.common.collect.Lists;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.ResumptionCompleted;
import dev.bobbin.coordinator.state.LogRecord.ResumptionStarted;
import dev.bobbin.coordinator.state.Resumption;
import dev.bobbin.core.id.QueryId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Resumes the queries of earlier leaders so that the log can identify one that stops every leader, as by exhausting its heap.
 * The replicated state counts, for each query, the consecutive terms that ended while it was being resumed. Queries with a
 * high count are resumed in batches, so that each further failover raises the count of a smaller set. The resumption
 * that can fail a query waits until the leader has been stable without it, so that failovers with another cause only delay it.
 */
public final class QueryResumer {
    /** Every query is resumed by this age of the term. It leaves 15 s of the promised 60 s to the election. */
    static final long MAX_SUSPENSION_MILLIS = 45_000;

    private static final long SHORT_SUSPENSION_MILLIS = 25_000;
    /** A resumption is complete once the leader has survived it for this long, and the query awaits no plan. */
    private static final long OBSERVATION_MILLIS = 1000;

    private static final int BATCH_COUNT = 8;

    /** The age that a term must reach before a query at the interruption limit is resumed. */
    private static final long MIN_STABLE_TERM_MILLIS = 20_000;

    private final LeaderContext context;
    private final Consumer<QueryRun> onResumed;
    private final Queue<List<QueryRun>> pendingBatches = new ArrayDeque<>();
    private final Set<QueryRun> resuming = new LinkedHashSet<>();
    private final long termStartMillis;
    private boolean started;

    /** Marks the inherited queries that must wait for their batch. */
    public QueryResumer(LeaderContext context, Collection<QueryRun> inherited, Consumer<QueryRun> onResumed) {
        this.context = context;
        this.onResumed = onResumed;
        this.termStartMillis = context.getMillis();
        List<QueryRun> awaitingTrial = new ArrayList<>();
        List<QueryRun> suspectsAtLimit = new ArrayList<>();
        NavigableMap<Integer, List<QueryRun>> suspectsByCount = new TreeMap<>();
        for (QueryRun run : inherited) {
            Resumption resumption = run.getState().getResumption();
            if (resumption.inProgress()) {
                resuming.add(run);
                continue;
            }
            run.startWaiting(QueryRun.WaitCause.RESUMPTION, "its resumption after repeated failovers");
            if (run.getState().getSuspicion().awaitsTrial()) {
                awaitingTrial.add(run);
            } else {
                List<QueryRun> suspectQueries = resumption.isAtInterruptionLimit()
                        ? suspectsAtLimit
                        : suspectsByCount.computeIfAbsent(resumption.interruptionCount(), _ -> new ArrayList<>());
                suspectQueries.add(run);
            }
        }
        if (!suspectsByCount.isEmpty()) {
            List<QueryRun> highest = suspectsByCount.pollLastEntry().getValue();
            pendingBatches.addAll(suspectsByCount.values());
            addBatches(highest);
        }
        addBatches(suspectsAtLimit);
        if (!pendingBatches.isEmpty()) {
            context.schedule(selectSuspensionMillis(suspectsAtLimit), this::resumePendingBatches);
        }
        new SuspectTrials(context, awaitingTrial, this::resumeQueries).scheduleTrials();
    }

    /** Starts the observation unless it has started. Called once the leader has adopted the workers' attempts. */
    public void startObservation() {
        if (!started) {
            started = true;
            context.schedule(OBSERVATION_MILLIS, this::resumeNextBatch);
        }
    }

    private void addBatches(List<QueryRun> suspectQueries) {
        pendingBatches.addAll(splitIntoBatches(suspectQueries, BATCH_COUNT));
    }

    static List<List<QueryRun>> splitIntoBatches(List<QueryRun> runs, int maxBatchCount) {
        return Lists.partition(runs, Math.max(1, Math.ceilDiv(runs.size(), maxBatchCount)));
    }

    /** The term must also outlast the previous one, so that failovers at a regular interval never look like the query's doing. */
    private static long getStableTermMillis(List<QueryRun> batch) {
        return batch.stream()
                .map(QueryRun::getState)
                .filter(query -> query.getResumption().isAtInterruptionLimit())
                .mapToLong(query ->
                        Math.max(MIN_STABLE_TERM_MILLIS, query.getSuspicion().getObservationMillis()))
                .max()
                .orElse(0);
    }

    /** If the suspension ends before the term is stable, its length varies. Otherwise the query's own failovers would be regular. */
    private long selectSuspensionMillis(List<QueryRun> suspectsAtLimit) {
        return getStableTermMillis(suspectsAtLimit) > MAX_SUSPENSION_MILLIS
                        && context.getRandom().nextBoolean()
                ? SHORT_SUSPENSION_MILLIS
                : MAX_SUSPENSION_MILLIS;
    }

    private boolean canResume(List<QueryRun> batch) {
        return context.getMillis() - termStartMillis >= getStableTermMillis(batch);
    }

    /** The batches stay pending, since a failover counts against them only once the term is stable. */
    private void resumePendingBatches() {
        pendingBatches.forEach(resuming::addAll);
        pendingBatches.forEach(this::resumeQueries);
    }

    private void resumeNextBatch() {
        List<QueryRun> completed =
                resuming.stream().filter(run -> !awaitsPlan(run)).toList();
        if (!completed.isEmpty()) {
            completed.forEach(resuming::remove);
            context.getLog().append(new ResumptionCompleted(getIds(completed)));
        }
        if (!pendingBatches.isEmpty() && canResume(pendingBatches.element())) {
            List<QueryRun> batch = pendingBatches.remove();
            context.getLog().append(new ResumptionStarted(getIds(batch)), () -> resumeBatch(batch));
        } else if (!resuming.isEmpty() || !pendingBatches.isEmpty()) {
            context.schedule(OBSERVATION_MILLIS, this::resumeNextBatch);
        }
    }

    private void resumeBatch(List<QueryRun> batch) {
        resuming.addAll(batch);
        resumeQueries(batch);
        context.schedule(OBSERVATION_MILLIS, this::resumeNextBatch);
    }

    private void resumeQueries(List<QueryRun> batch) {
        for (QueryRun run : batch) {
            boolean suspended = run.isWaitingFor(QueryRun.WaitCause.RESUMPTION);
            run.stopWaiting(QueryRun.WaitCause.RESUMPTION);
            if (suspended && !run.hasEnded()) {
                onResumed.accept(run);
            }
        }
    }

    private static boolean awaitsPlan(QueryRun run) {
        return switch (run.getPhase()) {
            case REGISTERED, PLANNING_STATEMENT, ADMITTING, PLANNING_STEP -> true;
            case PLANNED, QUEUED, RUNNING, FINISHING, ENDED -> false;
        };
    }

    private static List<QueryId> getIds(List<QueryRun> runs) {
        return runs.stream().map(QueryRun::getId).toList();
    }
}
