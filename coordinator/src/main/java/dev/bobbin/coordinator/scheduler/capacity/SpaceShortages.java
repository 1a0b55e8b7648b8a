package dev.bobbin.coordinator.scheduler.capacity;

import static dev.bobbin.core.config.Units.formatSize;

import com.google.common.collect.Iterables;
import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.query.LiveQueries;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.scheduler.term.OutageTimer;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogRecord.StageReleased;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.spool.SpaceLimits;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Suspends the queries whose writes find the spool full, frees space for them, and preempts or fails one if that is not enough. */
public final class SpaceShortages {
    /** Freeing less than this fraction of the spool's capacity is not expected to end a shortage. */
    private static final double MIN_USEFUL_FRACTION = 0.01;

    private static final double MIN_FREE_FRACTION = 0.25;

    /** A checkpoint is worth more than a consumed stage, so it stays until less than this fraction is free. */
    private static final double MIN_FREE_FRACTION_WITH_CHECKPOINTS = 0.1;

    private static final long PREEMPTION_CHECK_MILLIS = 1000;

    private final LeaderContext context;
    private final LiveQueries queries;
    private final SpoolCapacity capacity;
    private final EndedQueries endedQueries;
    private final Checkpoints checkpoints;
    private final Set<QueryRun> preemptedRuns = new HashSet<>();

    /** No query fails before this time, because space that was freed may not be reported yet. */
    private long nextFailureMillis = Long.MIN_VALUE;

    public SpaceShortages(
            LeaderContext context,
            LiveQueries queries,
            SpoolCapacity capacity,
            EndedQueries endedQueries,
            Checkpoints checkpoints) {
        this.context = context;
        this.queries = queries;
        this.capacity = capacity;
        this.endedQueries = endedQueries;
        this.checkpoints = checkpoints;
    }

    /**
     * If no spool nodes report free space for the task's output, the query starts no attempt until some do.
     *
     * @param outageMillis for how long the writes of the task have been refused
     * @param outputBytes the expected size of one replica of the task's output
     */
    public void onWriteRefused(QueryRun run, long outageMillis, long outputBytes) {
        releaseConsumedStages(Long.MAX_VALUE);
        long startMillis = context.getMillis() - outageMillis;
        long neededBytes = Math.max(1, ClusterState.REPLICA_COUNT * outputBytes);
        if (!run.isWaitingFor(QueryRun.WaitCause.SPOOL_SPACE) && capacity.isFull(neededBytes)) {
            run.startWaiting(QueryRun.WaitCause.SPOOL_SPACE, "spool space");
            waitForSpace(run, startMillis, neededBytes);
        } else if (outageMillis >= context.getSettings().spoolSpaceTimeoutMillis()) {
            resolveShortage(run, startMillis, neededBytes);
        }
    }

    /** Releases consumed stages while less than {@code MIN_FREE_FRACTION} of the spool is free, so that no write waits for that. */
    public void restoreHeadroom() {
        long minFreeBytes = (long) (MIN_FREE_FRACTION * capacity.getCapacityBytes());
        if (capacity.isFull(minFreeBytes)) {
            releaseConsumedStages(minFreeBytes - capacity.getFreeBytes());
            if (context.getMillis() >= nextFailureMillis) {
                recordFreedSpace(checkpoints.releaseSpace(
                        (long) (MIN_FREE_FRACTION_WITH_CHECKPOINTS * capacity.getCapacityBytes())
                                - capacity.getFreeBytes()));
            }
        }
    }

    /** Returns the size of one replica of the most output that the spool could hold without any other query. */
    public long getMaxOutputBytes() {
        return (long) (SpaceLimits.SMALL_QUERY_FRACTION
                * capacity.findInstalledBytes().orElse(Long.MAX_VALUE)
                / ClusterState.REPLICA_COUNT);
    }

    public boolean mayBeOversized(QueryRun run) {
        return capacity.includesDataCaches()
                && SpoolCapacity.projectNeededBytes(run.getState()) / ClusterState.REPLICA_COUNT > getMaxOutputBytes();
    }

    public void failOversizedQuery(QueryRun run) {
        context.failQuery(
                run.getId(),
                CoordinatorErrorCode.SPOOL_CAPACITY_EXCEEDED,
                "The spool is too small. The query needs a projected %s for two replicas of its output; the spool's capacity is %s"
                        .formatted(
                                formatSize((long) SpoolCapacity.projectNeededBytes(run.getState())),
                                formatSize(capacity.estimateInstalledBytes())));
    }

    /** Releases the earliest stages of the oldest queries first, until {@code neededBytes} are freed. */
    private void releaseConsumedStages(long neededBytes) {
        long freedBytes = 0;
        for (Query query : Iterables.concat(
                checkpoints.getQueries(), Iterables.transform(queries.getRunning(), QueryRun::getState))) {
            BitSet neededStageIds = query.findNeededStageIds();
            for (StageState stage : query.getStages()) {
                if (freedBytes < neededBytes && stage.isConsumed() && !neededStageIds.get(stage.getId())) {
                    context.getLog().append(new StageReleased(query.getId(), stage.getId()));
                    freedBytes += ClusterState.REPLICA_COUNT * stage.getSavedBytes();
                }
            }
        }
        recordFreedSpace(freedBytes);
    }

    private void waitForSpace(QueryRun run, long startMillis, long neededBytes) {
        resolveShortage(run, startMillis, neededBytes);
        context.schedule(run.getId(), OutageTimer.getRetryDelayMillis(context.getMillis() - startMillis), () -> {
            if (!run.hasEnded() && capacity.isFull(neededBytes)) {
                waitForSpace(run, startMillis, neededBytes);
            } else {
                run.stopWaiting(QueryRun.WaitCause.SPOOL_SPACE);
                context.requestPass();
            }
        });
    }

    /**
     * After the timeout, preempts or fails a query that is over its reservation, or else the one that waits. One that can be preempted goes
     * first, and then the one that is furthest over.
     */
    private void resolveShortage(QueryRun waiting, long startMillis, long neededBytes) {
        if (fillsSpoolAlone(waiting, neededBytes)) {
            failQuery(waiting);
            return;
        }
        long remainingBytes = Math.max(
                capacity.estimatePeakBytes(waiting) - SpoolCapacity.getNeededBytes(waiting), getMinUsefulBytes());
        if (context.getMillis() >= nextFailureMillis) {
            recordFreedSpace(checkpoints.releaseSpace(remainingBytes));
        }
        recordFreedSpace(endedQueries.releaseResults(remainingBytes));
        if (context.getMillis()
                        < Math.max(
                                nextFailureMillis,
                                startMillis + context.getSettings().spoolSpaceTimeoutMillis())
                || endedQueries.shouldAwaitEvictions(getMinUsefulBytes(), context.getMillis() - startMillis)) {
            return;
        }
        queries.getRunning().stream()
                .filter(run ->
                        capacity.getOverrunBytes(run) > 0 && SpoolCapacity.getHeldBytes(run) >= getMinUsefulBytes())
                .max(Comparator.comparing(this::canPreempt).thenComparingLong(capacity::getOverrunBytes))
                .or(() -> shouldWaitForResults(waiting, startMillis) ? Optional.empty() : Optional.of(waiting))
                .ifPresent(this::preemptOrFail);
    }

    /**
     * A query that holds mostly unfinished objects gives those up, and waits for the other large queries. That loses no saved work. It
     * happens once, so that a query with endless output does not fill the spool again and again.
     */
    private void preemptOrFail(QueryRun victim) {
        preemptedRuns.removeIf(QueryRun::hasEnded);
        if (!canPreempt(victim)) {
            failQuery(victim);
            return;
        }
        preemptedRuns.add(victim);
        victim.startWaiting(
                QueryRun.WaitCause.SPOOL_PREEMPTION,
                "spool space, until queries that filled it at the same time have ended");
        recordFreedSpace(getUnsavedBytes(victim));
        resumeAfter(
                victim,
                listCompetitors(victim),
                context.getMillis() + context.getSettings().maxQueuedMillis());
    }

    private boolean canPreempt(QueryRun run) {
        return getUnsavedBytes(run) >= Math.max(getMinUsefulBytes(), SpoolCapacity.getHeldBytes(run) / 2)
                && !preemptedRuns.contains(run)
                && !listCompetitors(run).isEmpty();
    }

    private static long getUnsavedBytes(QueryRun run) {
        return SpoolCapacity.getHeldBytes(run) - SpoolCapacity.getNeededBytes(run);
    }

    private List<QueryRun> listCompetitors(QueryRun victim) {
        return queries.getRunning().stream()
                .filter(run -> run != victim
                        && !context.isFailing(run.getId())
                        && !run.isWaitingFor(QueryRun.WaitCause.SPOOL_PREEMPTION)
                        && SpoolCapacity.getHeldBytes(run) >= getMinUsefulBytes())
                .toList();
    }

    private void resumeAfter(QueryRun run, List<QueryRun> competitors, long deadlineMillis) {
        context.schedule(run.getId(), PREEMPTION_CHECK_MILLIS, () -> {
            if (run.hasEnded()
                    || competitors.stream().allMatch(QueryRun::hasEnded)
                    || context.getMillis() >= deadlineMillis) {
                run.stopWaiting(QueryRun.WaitCause.SPOOL_PREEMPTION);
                context.requestPass();
            } else {
                resumeAfter(run, competitors, deadlineMillis);
            }
        });
    }

    /** Returns whether the query holds nearly all space for task output and needs more than that, so that no wait can help it. */
    private boolean fillsSpoolAlone(QueryRun run, long neededBytes) {
        double limitBytes =
                SpaceLimits.TASK_OUTPUT_FRACTION * capacity.findInstalledBytes().orElse(Long.MAX_VALUE);
        long nextBytes = SpoolCapacity.getHeldBytes(run) + neededBytes;
        return capacity.includesDataCaches()
                && nextBytes > limitBytes - getMinUsefulBytes()
                && Math.max((double) nextBytes, SpoolCapacity.projectNeededBytes(run.getState())) > limitBytes;
    }

    /**
     * Returns whether a query within its reservation should wait until the results that took its space are idle. It does if
     * it had run for longer than that takes.
     */
    private boolean shouldWaitForResults(QueryRun run, long startMillis) {
        long outageMillis = context.getMillis() - startMillis;
        boolean timedOut = outageMillis
                >= EndedQueries.UNREAD_RESULT_IDLE_MILLIS
                        + context.getSettings().spoolSpaceTimeoutMillis();
        return endedQueries.sumMatchingBytes(query -> !timedOut || endedQueries.isDueWithinWait(query, startMillis))
                        >= getMinUsefulBytes()
                && run.getState().getRunMillis(context.getEpochMillis()) - outageMillis
                        >= EndedQueries.UNREAD_RESULT_IDLE_MILLIS;
    }

    private void failQuery(QueryRun queryToFail) {
        context.failQuery(
                queryToFail.getId(),
                CoordinatorErrorCode.SPOOL_CAPACITY_EXCEEDED,
                "The spool is full. " + capacity.describeUse(queryToFail));
        // The estimate covers the failed query's unfinished objects, which are not in the log.
        recordFreedSpace(capacity.estimatePeakBytes(queryToFail));
    }

    private void recordFreedSpace(long freedBytes) {
        if (freedBytes >= getMinUsefulBytes()) {
            nextFailureMillis = context.getMillis() + SpoolCapacity.MAX_DELETION_MILLIS;
        }
    }

    private long getMinUsefulBytes() {
        return Math.max(1, (long) (MIN_USEFUL_FRACTION * capacity.getCapacityBytes()));
    }
}
