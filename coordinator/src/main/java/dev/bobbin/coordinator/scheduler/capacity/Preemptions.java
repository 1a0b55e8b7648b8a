package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.coordinator.scheduler.query.LiveQueries;
import dev.bobbin.coordinator.scheduler.query.QueryRun;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes a query that holds mostly unfinished objects in a full spool give those up, which loses no saved work. Its preemption lasts until
 * the other large queries, its competitors, have ended. It happens once, so that a query with endless output fails.
 *
 * <p>During its preemption, a query resumes early if the spool has more space for it than when it was refused. Its need is unknown, so it is
 * the first to be suspended if the spool fills again.
 */
final class Preemptions {
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    /** The additional fraction of the capacity that the first early resumption requires. It doubles each time, which bounds their number. */
    private static final double INITIAL_MARGIN_FRACTION = 0.05;

    /** The need of a competitor with this fraction of the capacity in unfinished objects is unknown, so no query resumes before it ends. */
    private static final double LARGE_UNSAVED_FRACTION = 0.1;

    /**
     * @param blockingCompetitors the competitors that must end before an early resumption
     * @param refusedBytes the size of the unfinished objects that the query last gave up
     */
    private record Preemption(
            List<QueryRun> competitors,
            List<QueryRun> blockingCompetitors,
            long deadlineMillis,
            long refusedBytes,
            double marginFraction) {
        Preemption withNextRefusal(long nextRefusedBytes) {
            return new Preemption(
                    competitors, blockingCompetitors, deadlineMillis, nextRefusedBytes, 2 * marginFraction);
        }
    }

    private final LeaderContext context;
    private final LiveQueries queries;
    private final SpoolCapacity capacity;
    private final Set<QueryRun> preemptedRuns = new HashSet<>();
    private final Map<QueryRun, Preemption> activePreemptions = new LinkedHashMap<>();

    Preemptions(LeaderContext context, LiveQueries queries, SpoolCapacity capacity) {
        this.context = context;
        this.queries = queries;
        this.capacity = capacity;
    }

    /** Returns the query with the most unfinished output among those that have resumed early, if suspending it frees useful space. */
    Optional<QueryRun> findEarlyResumedVictim() {
        return activePreemptions.keySet().stream()
                .filter(run -> !run.hasEnded()
                        && !context.isFailing(run.getId())
                        && !isSuspended(run)
                        && SpoolCapacity.getUnsavedBytes(run) >= capacity.getMinUsefulBytes())
                .max(Comparator.comparingLong(SpoolCapacity::getUnsavedBytes));
    }

    boolean canPreempt(QueryRun run) {
        return SpoolCapacity.getUnsavedBytes(run)
                        >= Math.max(capacity.getMinUsefulBytes(), SpoolCapacity.getHeldBytes(run) / 2)
                && !preemptedRuns.contains(run)
                && !listCompetitors(run).isEmpty();
    }

    /** @param victim a query for which {@link #canPreempt} holds, or the result of {@link #findEarlyResumedVictim} */
    void suspendQuery(QueryRun victim) {
        Preemption active = activePreemptions.get(victim);
        if (active == null) {
            startPreemption(victim);
        } else {
            activePreemptions.put(victim, active.withNextRefusal(SpoolCapacity.getUnsavedBytes(victim)));
        }
        victim.startWaiting(
                QueryRun.WaitCause.SPOOL_PREEMPTION,
                "spool space, until queries that filled it at the same time have ended");
    }

    private void startPreemption(QueryRun victim) {
        preemptedRuns.removeIf(QueryRun::hasEnded);
        preemptedRuns.add(victim);
        List<QueryRun> competitors = listCompetitors(victim);
        // A competitor that has resumed early must not be suspended again, or two queries could wait for each other.
        competitors.forEach(activePreemptions::remove);
        activePreemptions.put(
                victim,
                new Preemption(
                        competitors,
                        competitors.stream()
                                .filter(run -> SpoolCapacity.getUnsavedBytes(run)
                                        >= LARGE_UNSAVED_FRACTION * capacity.getCapacityBytes())
                                .toList(),
                        context.getMillis() + context.getSettings().maxQueuedMillis(),
                        SpoolCapacity.getUnsavedBytes(victim),
                        INITIAL_MARGIN_FRACTION));
        scheduleCheck(victim);
    }

    private List<QueryRun> listCompetitors(QueryRun victim) {
        return queries.getRunning().stream()
                .filter(run -> run != victim
                        && !context.isFailing(run.getId())
                        && !isSuspended(run)
                        && SpoolCapacity.getHeldBytes(run) >= capacity.getMinUsefulBytes())
                .toList();
    }

    private void scheduleCheck(QueryRun run) {
        context.schedule(run.getId(), CHECK_INTERVAL_MILLIS, () -> {
            Preemption preemption = activePreemptions.get(run);
            if (preemption == null
                    || run.hasEnded()
                    || preemption.competitors().stream().allMatch(QueryRun::hasEnded)
                    || context.getMillis() >= preemption.deadlineMillis()) {
                activePreemptions.remove(run);
                resumeQuery(run);
                return;
            }
            if (isSuspended(run) && canResumeEarly(preemption)) {
                resumeQuery(run);
            }
            scheduleCheck(run);
        });
    }

    private boolean canResumeEarly(Preemption preemption) {
        long availableBytes = capacity.getFreeBytes()
                + capacity.getConsumedBytes()
                - capacity.getOutstandingBytes(run -> !isSuspended(run));
        return preemption.blockingCompetitors().stream().allMatch(QueryRun::hasEnded)
                && availableBytes
                        > preemption.refusedBytes() + preemption.marginFraction() * capacity.getCapacityBytes();
    }

    private void resumeQuery(QueryRun run) {
        run.stopWaiting(QueryRun.WaitCause.SPOOL_PREEMPTION);
        context.requestPass();
    }

    private static boolean isSuspended(QueryRun run) {
        return run.isWaitingFor(QueryRun.WaitCause.SPOOL_PREEMPTION);
    }
}
