package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.coordinator.state.Admission;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.coordinator.state.StageTotals;
import java.util.List;
import java.util.Map;

/**
 * Estimates progress as the share of task time that has been spent. A byte of an exchange costs far more than a byte of a split,
 * of which a scan reads few columns, so each kind has its own measured rate (journal/web-ui.md).
 */
final class ProgressEstimator {
    /** A rate starts as if this many bytes had been read at the assumed rate, so that a tiny stage does not decide it. */
    private static final double PRIOR_BYTES = 16 << 20;

    private static final double ASSUMED_MILLIS_PER_BYTE = 20.0 / (1 << 20);
    /** The steps that are not planned yet read their input, and usually shuffle a part of it again. */
    private static final double LATER_PASS_COUNT = 1.5;

    /** Reading an exchange takes about as long as the stage that wrote it, unless that stage kept few of its rows. */
    private static final double MAX_ASSUMED_MILLIS_PER_ROW = 0.001;

    private ProgressEstimator() {}

    /** @param runningFractions by stage ID, the sum of the input fractions that the morsels of the running tasks have read */
    static WorkEstimate estimateWork(Query query, Map<Integer, Double> runningFractions) {
        Admission admission = query.getAdmission();
        if (admission == null) {
            return WorkEstimate.NONE;
        }
        List<StageState> scans =
                query.getStages().stream().filter(ProgressEstimator::isScan).toList();
        double scanRate = measureMillisPerByte(scans, ASSUMED_MILLIS_PER_BYTE);
        double exchangeRate = measureMillisPerByte(
                query.getStages().stream().filter(stage -> !isScan(stage)).toList(),
                Math.max(ASSUMED_MILLIS_PER_BYTE, scanRate));
        double pendingMillis = 0;
        double unmeasuredMillis = 0;
        double completedMillis = 0;
        for (StageState stage : query.getStages()) {
            StageTotals totals = stage.getTotals();
            double rate = totals.savedInputBytes() > 0
                    ? (double) totals.savedSlotMillis() / totals.savedInputBytes()
                    : isScan(stage) ? scanRate : exchangeRate;
            double minMillis = totals.completedMorselCount() > 0
                    ? (double) totals.savedSlotMillis()
                    : estimateReadMillis(query, stage.getPlan().inputStageIds());
            double stageMillis = Math.max(minMillis, rate * stage.getInputSizeBytes());
            double runningShare = runningFractions.getOrDefault(stage.getId(), 0.0)
                    / Math.max(1, stage.getMorselCount() - totals.completedMorselCount());
            double remainingMillis = (1 - Math.clamp(runningShare, 0, 1)) * (stageMillis - totals.savedSlotMillis());
            completedMillis += stageMillis - remainingMillis;
            if (isScan(stage) || totals.completedMorselCount() > 0) {
                pendingMillis += remainingMillis;
            } else {
                unmeasuredMillis += remainingMillis;
            }
        }
        if (query.getStep().remainingPlan() != null) {
            long plannedSplitBytes =
                    scans.stream().mapToLong(StageState::getInputSizeBytes).sum();
            double retainedBytes = query.getStep().retainedStageIds().stream()
                    .mapToDouble(stageId -> query.getStage(stageId).estimateOutputBytes())
                    .sum();
            pendingMillis += scanRate * Math.max(0, admission.estimatedInputBytes() - plannedSplitBytes);
            unmeasuredMillis += Math.max(
                    exchangeRate * LATER_PASS_COUNT * retainedBytes,
                    estimateReadMillis(query, query.getStep().retainedStageIds()));
        }
        return new WorkEstimate(query.getInheritedTaskMillis(), completedMillis, pendingMillis, unmeasuredMillis);
    }

    /** Rows can compress to almost no bytes, so until a reader has been measured, their count gives a lower bound. */
    private static double estimateReadMillis(Query query, List<Integer> stageIds) {
        double millis = 0;
        for (int stageId : stageIds) {
            StageState stage = query.getStage(stageId);
            StageTotals totals = stage.getTotals();
            millis += Math.min((double) totals.savedSlotMillis(), MAX_ASSUMED_MILLIS_PER_ROW * totals.outputRowCount())
                    * stage.getMorselCount()
                    / Math.max(1, totals.completedMorselCount());
        }
        return millis;
    }

    private static boolean isScan(StageState stage) {
        return stage.getPlan().inputStageIds().isEmpty();
    }

    private static double measureMillisPerByte(List<StageState> stages, double assumedRate) {
        double millis = stages.stream()
                .mapToLong(stage -> stage.getTotals().savedSlotMillis())
                .sum();
        double bytes = stages.stream()
                .mapToLong(stage -> stage.getTotals().savedInputBytes())
                .sum();
        return (millis + assumedRate * PRIOR_BYTES) / (bytes + PRIOR_BYTES);
    }
}
