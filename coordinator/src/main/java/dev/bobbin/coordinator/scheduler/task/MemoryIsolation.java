package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;
import dev.bobbin.coordinator.scheduler.worker.SlotClass;
import dev.bobbin.coordinator.scheduler.worker.WorkerPool;
import dev.bobbin.coordinator.state.Task;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Changes the conditions for the retries of a task that ran out of memory. The task reserves a worker, and starts there
 * once that worker holds no attempt of a stage that has run out of memory. After a second such failure, it runs alone. It cannot
 * get more task memory instead, since that decides the blocks of its output.
 */
final class MemoryIsolation {
    private static final int MIN_EXCLUSIVE_FAILURE_COUNT = 2;

    /** One worker in this many, rounded up, may be reserved for a task that runs alone. */
    private static final int EXCLUSIVE_WORKER_DIVISOR = 4;

    private static final long RECHECK_INTERVAL_MILLIS = 1000;

    private final LeaderContext context;
    private final WorkerPool workers;
    private final TaskRegistry registry;
    private final SlotClassPolicy policy;
    private final Map<RemoteWorker, TaskRun> reservations = new LinkedHashMap<>();
    private final Set<StageRun> affectedStages = new HashSet<>();
    private boolean passScheduled;

    MemoryIsolation(LeaderContext context, WorkerPool workers, TaskRegistry registry, SlotClassPolicy policy) {
        this.context = context;
        this.workers = workers;
        this.registry = registry;
        this.policy = policy;
    }

    void releaseUnusedReservations() {
        affectedStages.removeIf(stage -> !stage.isRunnable());
        reservations.entrySet().removeIf(reservation -> !isUsed(reservation.getKey(), reservation.getValue()));
    }

    /** Narrows {@code acceptable} to the workers on which the task may start now, and reserves one if the task needs it. */
    Predicate<RemoteWorker> restrictWorkers(TaskRun task, Predicate<RemoteWorker> acceptable) {
        if (task.getState().countMemoryFailures() == 0) {
            return reservations.isEmpty() ? acceptable : acceptable.and(worker -> canShareWorker(task, worker));
        }
        affectedStages.add(task.getStage());
        Predicate<RemoteWorker> reserved =
                worker -> task.equals(reservations.get(worker)) && !task.hasAttemptOn(worker);
        if (task.isQueued() && reservations.keySet().stream().noneMatch(reserved) && canReserveWorker(task)) {
            listCandidates(task, acceptable).stream()
                    .filter(worker -> !reservations.containsKey(worker))
                    .min(Comparator.comparingLong(worker -> countConflictingAttempts(task, worker)))
                    .ifPresent(worker -> reservations.put(worker, task));
        }
        return reserved.and(worker -> countConflictingAttempts(task, worker) == 0);
    }

    /**
     * Returns the active workers with the most task memory, since one that has joined after the query was planned can have less than its
     * tasks assume. The list is empty while a larger worker runs the task, or is absent within {@code query.unavailable-timeout} of its failure.
     */
    private List<RemoteWorker> listCandidates(TaskRun task, Predicate<RemoteWorker> acceptable) {
        long maxMemoryBytes = workers.getActive().stream()
                .mapToLong(worker -> worker.getInfo().taskMemoryBytes())
                .max()
                .orElse(0);
        long waitMillis = context.getEpochMillis()
                - task.getState().getFailedAttempts().getLast().endEpochMillis();
        if (waitMillis < context.getSettings().unavailableTimeoutMillis()
                && context.getState().getKnownWorkers().values().stream()
                        .anyMatch(worker -> worker.taskMemoryBytes() > maxMemoryBytes)) {
            requestLaterPass();
            return List.of();
        }
        List<RemoteWorker> largest = workers.getActive().stream()
                .filter(worker -> worker.getInfo().taskMemoryBytes() == maxMemoryBytes && !task.hasAttemptOn(worker))
                .toList();
        List<RemoteWorker> preferred = largest.stream().filter(acceptable).toList();
        return preferred.isEmpty() && !task.isDuplicated() ? largest : preferred;
    }

    private void requestLaterPass() {
        if (!passScheduled) {
            passScheduled = true;
            context.schedule(RECHECK_INTERVAL_MILLIS, () -> {
                passScheduled = false;
                context.requestPass();
            });
        }
    }

    /** Short queries of other stages wait for reservations only during a task's last attempt, which they could otherwise evict. */
    private boolean canShareWorker(TaskRun task, RemoteWorker worker) {
        TaskRun holder = reservations.get(worker);
        if (holder == null || affectedStages.contains(task.getStage())) {
            return holder == null;
        }
        return !runsAlone(holder)
                || (workers.getActive().size() <= countExclusiveReservations()
                        && holder.getState().getFailedAttempts().size() < Task.MAX_FAILED_ATTEMPTS - 1
                        && policy.selectSlotClass(task.getStage()) == SlotClass.SHORT);
    }

    private boolean canReserveWorker(TaskRun task) {
        return !runsAlone(task)
                || countExclusiveReservations()
                        < Math.ceilDiv(workers.getActive().size(), EXCLUSIVE_WORKER_DIVISOR);
    }

    private long countExclusiveReservations() {
        return reservations.values().stream().filter(MemoryIsolation::runsAlone).count();
    }

    private static boolean runsAlone(TaskRun task) {
        return task.getState().countMemoryFailures() >= MIN_EXCLUSIVE_FAILURE_COUNT;
    }

    private boolean isUsed(RemoteWorker worker, TaskRun task) {
        return task.hasAttemptOn(worker)
                || (task.isQueued()
                        && task.getStage().isRunnable()
                        && !task.getStage().getQuery().isWaiting()
                        && workers.getNodeState(worker) == NodeState.ACTIVE);
    }

    private long countConflictingAttempts(TaskRun task, RemoteWorker worker) {
        return registry.listAttempts(worker).stream()
                .filter(attempt -> runsAlone(task) || affectedStages.contains(attempt.getStage()))
                .count();
    }
}
