package dev.bobbin.coordinator.api;

import dev.bobbin.core.statistics.OperatorStatistics;
import java.util.List;

/**
 * The progress of a stage. Sums cover its saved tasks.
 *
 * @param plan the stage's operators as indented text
 * @param totalTaskMillis the elapsed time of the saved tasks, whose mean compares with {@code maxTaskMillis}
 * @param maxTaskOutputBytes the largest output of one task, which shows skew
 * @param operators empty unless the query is EXPLAIN ANALYZE
 */
public record StageStatus(
        int stageId,
        List<Integer> inputStageIds,
        String plan,
        int taskCount,
        int savedTaskCount,
        int runningAttemptCount,
        int failedAttemptCount,
        long cpuMillis,
        long totalTaskMillis,
        long maxTaskMillis,
        long outputRowCount,
        long outputBytes,
        long maxTaskOutputBytes,
        SlotTime slotTime,
        List<OperatorStatistics> operators) {}
