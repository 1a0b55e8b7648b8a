package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.api.NodeState;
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

    private final WorkerPool workers;
    private final TaskRegistry registry;
    private final SlotClassPolicy policy;
    private final Map<RemoteWorker, TaskRun> reservations = new LinkedHashMap<>();
    private final Set<StageRun> affectedStages = new HashSet<>();

    MemoryIsolation(WorkerPool workers, TaskRegistry registry, SlotClassPolicy policy) {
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
            // A worker that has joined since the query was planned can have less memory than its tasks assume.
            List<RemoteWorker> candidates =
                    workers.getActive().stream().filter(acceptable).toList();
            long maxMemoryBytes = candidates.stream()
                    .mapToLong(worker -> worker.getInfo().taskMemoryBytes())
                    .max()
                    .orElse(0);
            candidates.stream()
                    .filter(worker ->
                            worker.getInfo().taskMemoryBytes() == maxMemoryBytes && !reservations.containsKey(worker))
                    .min(Comparator.comparingLong(worker -> countConflictingAttempts(task, worker)))
                    .ifPresent(worker -> reservations.put(worker, task));
        }
        return reserved.and(worker -> countConflictingAttempts(task, worker) == 0);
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
