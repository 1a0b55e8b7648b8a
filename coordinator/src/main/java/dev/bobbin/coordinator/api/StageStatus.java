package dev.bobbin.coordinator.api;

import dev.bobbin.core.statistics.OperatorStatistics;
import java.util.List;

/**
 * The progress of a stage. Sums cover its saved tasks.
 *
 * @param plan the stage's operators as indented text
 * @param taskCount the saved tasks, plus one for each other morsel
 * @param totalTaskMillis the slot time of the saved tasks
 * @param maxTaskMillis the time of the slowest morsel
 * @param maxTaskOutputBytes the largest output of one morsel, which shows skew
 * @param operators empty unless the query is EXPLAIN ANALYZE
 */
public record StageStatus(
        int stageId,
        List<Integer> inputStageIds,
        String plan,
        int taskCount,
        int savedTaskCount,
        int morselCount,
        int savedMorselCount,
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
