package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;
import dev.bobbin.coordinator.scheduler.worker.WorkerPool;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Changes the conditions for the retries of a task that ran out of memory. The task reserves a worker, and starts there
 * once that worker holds no attempt of a stage that has run out of memory.
 */
final class MemoryIsolation {
    private final WorkerPool workers;
    private final TaskRegistry registry;
    private final Map<RemoteWorker, TaskRun> reservations = new LinkedHashMap<>();
    private final Set<StageRun> affectedStages = new HashSet<>();

    MemoryIsolation(WorkerPool workers, TaskRegistry registry) {
        this.workers = workers;
        this.registry = registry;
    }

    void releaseUnusedReservations() {
        affectedStages.removeIf(stage -> !stage.isRunnable());
        reservations.entrySet().removeIf(reservation -> !isUsed(reservation.getKey(), reservation.getValue()));
    }

    /** Narrows {@code acceptable} to the workers on which the task may start now, and reserves one if the task needs it. */
    Predicate<RemoteWorker> restrictWorkers(TaskRun task, Predicate<RemoteWorker> acceptable) {
        if (!task.getState().hasRunOutOfMemory()) {
            return affectedStages.contains(task.getStage())
                    ? acceptable.and(worker -> !reservations.containsKey(worker))
                    : acceptable;
        }
        affectedStages.add(task.getStage());
        Predicate<RemoteWorker> reserved =
                worker -> task.equals(reservations.get(worker)) && !task.hasAttemptOn(worker);
        if (task.isQueued() && reservations.keySet().stream().noneMatch(reserved)) {
            workers.getActive().stream()
                    .filter(acceptable.and(worker -> !reservations.containsKey(worker)))
                    .min(Comparator.comparingLong(this::countAffectedAttempts))
                    .ifPresent(worker -> reservations.put(worker, task));
        }
        return reserved.and(worker -> countAffectedAttempts(worker) == 0);
    }

    private boolean isUsed(RemoteWorker worker, TaskRun task) {
        return task.hasAttemptOn(worker)
                || (task.isQueued()
                        && task.getStage().isRunnable()
                        && workers.getNodeState(worker) == NodeState.ACTIVE);
    }

    private long countAffectedAttempts(RemoteWorker worker) {
        return registry.listAttempts(worker).stream()
                .filter(attempt -> affectedStages.contains(attempt.getStage()))
                .count();
    }
}
