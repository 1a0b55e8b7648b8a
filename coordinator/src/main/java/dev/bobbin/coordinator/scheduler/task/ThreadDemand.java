package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.coordinator.state.StageTotals;

/** Estimates the worker threads that an autoscaler should provide. */
final class ThreadDemand {
    /** A new machine takes about this long to start, so shorter work gains nothing from one. */
    private static final double TARGET_STAGE_MILLIS = 60_000;

    private ThreadDemand() {}

    /** Returns the threads that would finish a runnable stage in {@code TARGET_STAGE_MILLIS}, at most one for each unsaved morsel. */
    static double estimateThreadCount(StageRun stage) {
        StageState state = stage.getState();
        StageTotals totals = state.getTotals();
        double morselMillis = totals.completedMorselCount() > 0
                ? (double) totals.savedSlotMillis() / totals.completedMorselCount()
                : stage.getAttempts().stream()
                        .filter(AttemptRun::hasStarted)
                        .map(AttemptRun::getProgress)
                        .mapToDouble(progress -> progress.slotMillis()
                                / (progress.fraction() > 0
                                        ? progress.fraction() * progress.morselCount()
                                        : progress.startedMorselCount()))
                        .average()
                        .orElse(0);
        return (state.getMorselCount() - state.getSavedMorselCount()) * Math.min(1, morselMillis / TARGET_STAGE_MILLIS);
    }
}
