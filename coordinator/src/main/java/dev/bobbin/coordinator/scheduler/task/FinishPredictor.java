package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.control.AttemptProgress;
import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;

/** Predicts when the attempts of one stage end, from the winners that this leader has seen. It also rates their workers' speed. */
final class FinishPredictor {
    /** The part of the mean task's time that a smaller input does not reduce. */
    private static final double FIXED_TIME_FRACTION = 0.1;

    /** The time of a shorter task depends more on latencies than on its machine. */
    private static final long MIN_RATED_TASK_MILLIS = WorkerControlMessage.HEARTBEAT_INTERVAL_MILLIS;

    private final ProgressCurve curve = new ProgressCurve();
    private int winnerCount;
    private double winnerInputBytes;

    /** The sum of the winners' times, each divided by the {@link RemoteWorker#getTimeFactor} of its worker. */
    private double winnerMillis;

    void recordWinner(AttemptRun attempt, long elapsedMillis) {
        RemoteWorker worker = attempt.getWorker();
        if (hasWinner() && estimateTaskMillis(attempt.getTask()) >= MIN_RATED_TASK_MILLIS) {
            worker.recordTimeFactor(elapsedMillis / estimateTaskMillis(attempt.getTask()));
        }
        curve.addWinner(attempt.getProgressSamples(), elapsedMillis);
        winnerCount++;
        winnerInputBytes += attempt.getTask().getInputSizeBytes();
        winnerMillis += elapsedMillis / worker.getTimeFactor();
    }

    boolean hasWinner() {
        return winnerCount > 0;
    }

    /** Returns the time of {@code task} on a worker whose time factor is 1. Requires a winner. */
    double estimateTaskMillis(TaskRun task) {
        double sizeRatio = (task.getInputSizeBytes() + 1.0) / (winnerInputBytes / winnerCount + 1);
        return winnerMillis
                / winnerCount
                * Math.max(sizeRatio, FIXED_TIME_FRACTION + (1 - FIXED_TIME_FRACTION) * sizeRatio);
    }

    /** An attempt that is past its predicted end is expected to need that delay again. Requires a winner. */
    double estimateRemainingMillis(AttemptRun attempt, long nowMillis) {
        return Math.abs(
                estimateTotalMillis(attempt) - (attempt.hasStarted() ? nowMillis - attempt.getStartMillis() : 0));
    }

    private double estimateTotalMillis(AttemptRun attempt) {
        AttemptProgress report = attempt.getProgress();
        if (ProgressCurve.getPointIndex(report) < 0) {
            return estimateTaskMillis(attempt.getTask()) * attempt.getWorker().getTimeFactor();
        }
        if (report.fraction() >= 1) {
            // Only the first report after the end of the input shows the attempt's rate.
            report = attempt.getProgressSamples().getLast();
        }
        return report.elapsedMillis() / curve.estimateTimeFraction(report.fraction());
    }
}
