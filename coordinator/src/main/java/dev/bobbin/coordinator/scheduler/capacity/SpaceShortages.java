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
import java.util.Optional;

/** Suspends the queries whose writes find the spool full, frees space for them, and preempts or fails one if that is not enough. */
public final class SpaceShortages {
    private static final double MIN_FREE_FRACTION = 0.25;

    /** A checkpoint is worth more than a consumed stage, so it stays until less than this fraction is free. */
    private static final double MIN_FREE_FRACTION_WITH_CHECKPOINTS = 0.1;

    private final LeaderContext context;
    private final LiveQueries queries;
    private final SpoolCapacity capacity;
    private final EndedQueries endedQueries;
    private final Checkpoints checkpoints;
    private final Preemptions preemptions;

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
        this.preemptions = new Preemptions(context, queries, capacity);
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
     * first, and then the one that is furthest over. A query that has resumed early is suspended before any of those.
     */
    private void resolveShortage(QueryRun waiting, long startMillis, long neededBytes) {
        if (fillsSpoolAlone(waiting, neededBytes)) {
            failQuery(waiting);
            return;
        }
        long remainingBytes = Math.max(
                capacity.estimatePeakBytes(waiting) - SpoolCapacity.getNeededBytes(waiting),
                capacity.getMinUsefulBytes());
        if (context.getMillis() >= nextFailureMillis) {
            recordFreedSpace(checkpoints.releaseSpace(remainingBytes));
        }
        recordFreedSpace(endedQueries.releaseResults(remainingBytes));
        if (context.getMillis()
                        < Math.max(
                                nextFailureMillis,
                                startMillis + context.getSettings().spoolSpaceTimeoutMillis())
                || endedQueries.shouldAwaitEvictions(capacity.getMinUsefulBytes(), context.getMillis() - startMillis)) {
            return;
        }
        Optional<QueryRun> earlyResumed = preemptions.findEarlyResumedVictim();
        if (earlyResumed.isPresent()) {
            suspendQuery(earlyResumed.get());
            return;
        }
        queries.getRunning().stream()
                .filter(run -> capacity.getOverrunBytes(run) > 0
                        && SpoolCapacity.getHeldBytes(run) >= capacity.getMinUsefulBytes())
                .max(Comparator.comparing(preemptions::canPreempt).thenComparingLong(capacity::getOverrunBytes))
                .or(() -> shouldWaitForResults(waiting, startMillis) ? Optional.empty() : Optional.of(waiting))
                .ifPresent(this::preemptOrFail);
    }

    private void preemptOrFail(QueryRun victim) {
        if (preemptions.canPreempt(victim)) {
            suspendQuery(victim);
        } else {
            failQuery(victim);
        }
    }

    private void suspendQuery(QueryRun victim) {
        preemptions.suspendQuery(victim);
        recordFreedSpace(SpoolCapacity.getUnsavedBytes(victim));
    }

    /** Returns whether the query holds nearly all space for task output and needs more than that, so that no wait can help it. */
    private boolean fillsSpoolAlone(QueryRun run, long neededBytes) {
        double limitBytes =
                SpaceLimits.TASK_OUTPUT_FRACTION * capacity.findInstalledBytes().orElse(Long.MAX_VALUE);
        long nextBytes = SpoolCapacity.getHeldBytes(run) + neededBytes;
        return capacity.includesDataCaches()
                && nextBytes > limitBytes - capacity.getMinUsefulBytes()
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
                        >= capacity.getMinUsefulBytes()
                && run.getState().getRunMillis(context.getEpochMillis()) - outageMillis
                        >= EndedQueries.UNREAD_RESULT_IDLE_MILLIS;
    }

    private void failQuery(QueryRun queryToFail) {
        context.failQuery(
                queryToFail.getId(),
                CoordinatorErrorCode.SPOOL_CAPACITY_EXCEEDED,
                "The spool is full. " + capacity.describeUse(queryToFail));
        // Only the estimate covers the unfinished objects whose size no refusal has reported.
        recordFreedSpace(Math.max(
                SpoolCapacity.getHeldBytes(queryToFail),
                queryToFail.hasUnreportedOutput() ? capacity.estimatePeakBytes(queryToFail) : 0));
    }

    private void recordFreedSpace(long freedBytes) {
        if (freedBytes >= capacity.getMinUsefulBytes()) {
            nextFailureMillis = context.getMillis() + SpoolCapacity.MAX_DELETION_MILLIS;
        }
    }
}
