package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;
import dev.bobbin.coordinator.scheduler.worker.WorkerPool;
import java.util.List;
import java.util.function.Predicate;

/** Chooses the workers that may run a further attempt of a task. {@code journal/machine-churn.md} has the measurements. */
record RetryPlacement(LeaderContext context, WorkerPool workers, RetryRateLimiter retryLimiter) {
    /** A task with this many failed attempts avoids the workers on which other tasks have failed too. */
    private static final int MIN_FAILURE_COUNT_FOR_EXCLUSION = 3;

    /** One loss says nothing about the lifetime of other workers, and the retries of a whole rack must not wait for a few old ones. */
    private static final int MIN_LOSS_COUNT_FOR_UPTIME = 2;

    /** A worker whose uptime is within this factor of a lost worker's may be the next to be lost. */
    private static final int SIMILAR_UPTIME_FACTOR = 2;

    /** A task below this fraction of a lost worker's uptime ends in time on any worker that {@link #selectByUptime} selects. */
    private static final double MIN_LIFETIME_FRACTION = 1 - 1.0 / SIMILAR_UPTIME_FACTOR;

    /** Two attempts never share a worker. Each further condition applies if an active worker meets it and those before it. */
    Predicate<RemoteWorker> selectWorkers(TaskRun task) {
        if (task.acceptsAnyWorker()) {
            return _ -> true;
        }
        // A duplicate that fails again would use up the retries that the loss of the running attempt needs.
        boolean isDuplicate = task.isDuplicated();
        Predicate<RemoteWorker> acceptable =
                worker -> !task.hasAttemptOn(worker) && !(isDuplicate && task.hasFailedOn(worker));
        if (!isDuplicate) {
            acceptable = acceptable.and(selectByRemainingLifetime(task));
        }
        for (Predicate<RemoteWorker> preferred : List.<Predicate<RemoteWorker>>of(
                selectByUptime(task),
                worker -> !task.avoidsWorker(worker),
                selectHealthyWorkers(task),
                selectByFreeDisk(task),
                worker -> !retryLimiter.isOnFailingRack(worker))) {
            if (workers.getActive().stream().anyMatch(acceptable.and(preferred))) {
                acceptable = acceptable.and(preferred);
            }
        }
        return acceptable;
    }

    /** Returns whether the task has lost several workers, and takes most but not all of the last one's lifetime. */
    static boolean needsYoungWorker(TaskRun.WorkerLosses losses) {
        return losses.count() >= MIN_LOSS_COUNT_FOR_UPTIME
                && losses.taskMillis() < losses.lastUptimeMillis()
                && losses.taskMillis() > MIN_LIFETIME_FRACTION * losses.lastUptimeMillis();
    }

    /**
     * Makes such a task wait for a worker on which it ends in time, with half of the spare time as a margin, or for one that has far
     * outlived the lost worker. Without any such worker, the wait ends after {@link #getReplacementTimeoutMillis}.
     */
    private Predicate<RemoteWorker> selectByRemainingLifetime(TaskRun task) {
        long nowMillis = context.getMillis();
        TaskRun.WorkerLosses losses = task.findWorkerLosses().orElse(null);
        if (losses == null
                || !needsYoungWorker(losses)
                || nowMillis - losses.lastMillis() >= losses.lastUptimeMillis()) {
            return _ -> true;
        }
        Predicate<RemoteWorker> livesLongEnough =
                worker -> worker.getUptimeMillis(nowMillis) < (losses.lastUptimeMillis() - losses.taskMillis()) / 2
                        || worker.getUptimeMillis(nowMillis) > SIMILAR_UPTIME_FACTOR * losses.lastUptimeMillis();
        return nowMillis - losses.lastMillis() < getReplacementTimeoutMillis(context, losses)
                        || workers.getActive().stream().anyMatch(livesLongEnough)
                ? livesLongEnough
                : _ -> true;
    }

    /** Returns the time within which a lost worker is replaced, if workers are replaced in turn. */
    static long getReplacementTimeoutMillis(LeaderContext context, TaskRun.WorkerLosses losses) {
        return Math.min(losses.lastUptimeMillis(), context.getSettings().unavailableTimeoutMillis());
    }

    /** On an idle cluster, no other task has shown which disks are full. The last attempts need half of the median free space. */
    private Predicate<RemoteWorker> selectByFreeDisk(TaskRun task) {
        if (task.findReportedError().isEmpty()
                || task.getState().getFailedAttempts().size() < MIN_FAILURE_COUNT_FOR_EXCLUSION) {
            return _ -> true;
        }
        long medianBytes = workers.getActive().stream()
                .mapToLong(RemoteWorker::getFreeDiskBytes)
                .sorted()
                .skip(workers.getActive().size() / 2)
                .findFirst()
                .orElse(0);
        return worker -> worker.getFreeDiskBytes() >= medianBytes / 2;
    }

    /**
     * Selects the workers that have far outlived the last one that the task lost. If there is none, the oldest workers are the ones
     * being lost, as when a fleet is replaced in turn, so it selects the much younger ones.
     */
    private Predicate<RemoteWorker> selectByUptime(TaskRun task) {
        TaskRun.WorkerLosses losses = task.findWorkerLosses().orElse(null);
        if (losses == null || losses.count() < MIN_LOSS_COUNT_FOR_UPTIME) {
            return _ -> true;
        }
        long nowMillis = context.getMillis();
        Predicate<RemoteWorker> isOlder =
                worker -> worker.getUptimeMillis(nowMillis) > SIMILAR_UPTIME_FACTOR * losses.lastUptimeMillis();
        Predicate<RemoteWorker> isYounger =
                worker -> SIMILAR_UPTIME_FACTOR * worker.getUptimeMillis(nowMillis) < losses.lastUptimeMillis();
        return (workers.getActive().stream().anyMatch(isOlder) ? isOlder : isYounger)
                .and(worker -> !task.hasFailedOn(worker));
    }

    /**
     * Workers that fail quickly have the only free slots of a busy cluster. A task's last attempts therefore exclude the workers that have
     * recently reported its error. An error on most workers is no evidence against any of them.
     */
    private Predicate<RemoteWorker> selectHealthyWorkers(TaskRun task) {
        TaskRun.ReportedError error = task.findReportedError().orElse(null);
        if (error == null || task.getState().getFailedAttempts().size() < MIN_FAILURE_COUNT_FOR_EXCLUSION) {
            return _ -> true;
        }
        long startMillis = error.firstMillis() - context.getSettings().quarantineMillis();
        Predicate<RemoteWorker> isHealthy = worker -> !worker.hasFailedSince(error.name(), startMillis);
        long healthyCount = workers.getActive().stream().filter(isHealthy).count();
        return 2 * healthyCount >= workers.getActive().size() ? isHealthy : _ -> true;
    }
}
