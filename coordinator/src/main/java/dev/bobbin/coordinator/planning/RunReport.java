package dev.bobbin.coordinator.planning;

import static dev.bobbin.core.config.Units.formatSize;

import dev.bobbin.coordinator.api.AttemptStatus;
import dev.bobbin.coordinator.api.QueryDetails;
import dev.bobbin.coordinator.api.QueryStatistics;
import dev.bobbin.coordinator.api.SlotTime;
import dev.bobbin.coordinator.api.StageStatus;
import dev.bobbin.core.statistics.OperatorStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Formats the result of EXPLAIN ANALYZE: the query's totals, then each stage as it was planned and run. */
final class RunReport {
    private static final int INDENT = 4;

    private RunReport() {}

    static String formatRun(QueryDetails details) {
        QueryStatistics total = details.status().statistics();
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                """
                Queued: %d ms, Elapsed: %d ms, CPU: %d ms
                Tasks: %d, Failed attempts: %d, Speculative attempts: %d, Recomputed tasks: %d
                Scanned: %d rows (%s), Spooled: %s, Spilled: %s, Peak task memory: %s
                """,
                total.queuedMillis(),
                total.elapsedMillis(),
                total.cpuMillis(),
                total.taskCount(),
                total.failedAttemptCount(),
                total.speculativeAttemptCount(),
                total.recomputedTaskCount(),
                total.processedRowCount(),
                formatSize(total.processedBytes()),
                formatSize(total.spooledBytes()),
                formatSize(total.spilledBytes()),
                formatSize(total.peakTaskMemoryBytes())));
        details.stages().forEach(stage -> text.append('\n').append(formatStage(details, stage)));
        return text.toString();
    }

    private static String formatStage(QueryDetails details, StageStatus stage) {
        List<AttemptStatus> attempts = details.attempts().stream()
                .filter(attempt ->
                        attempt.attemptId().taskId().stageId() == stage.stageId() && attempt.endEpochMillis() != 0)
                .toList();
        long startMillis = attempts.stream()
                .mapToLong(AttemptStatus::startEpochMillis)
                .min()
                .orElse(0);
        long endMillis =
                attempts.stream().mapToLong(AttemptStatus::endEpochMillis).max().orElse(0);
        return String.format(
                        Locale.ROOT,
                        """
                        Stage %d%s
                            Tasks: %d, Morsels: %d, Failed attempts: %d, Start: %d ms, Elapsed: %d ms, CPU: %d ms, Longest morsel: %d ms
                            Output: %d rows (%s), Largest morsel output: %s
                        """,
                        stage.stageId(),
                        stage.inputStageIds().isEmpty() ? "" : ", reads stages " + stage.inputStageIds(),
                        stage.taskCount(),
                        stage.morselCount(),
                        stage.failedAttemptCount(),
                        startMillis - details.status().statistics().createdEpochMillis(),
                        endMillis - startMillis,
                        stage.cpuMillis(),
                        stage.maxTaskMillis(),
                        stage.outputRowCount(),
                        formatSize(stage.outputBytes()),
                        formatSize(stage.maxTaskOutputBytes()))
                + formatSlotTime(stage.slotTime()).indent(INDENT)
                + annotatePlan(stage).indent(INDENT);
    }

    private static String formatSlotTime(SlotTime time) {
        return String.format(
                Locale.ROOT,
                """
                Slots: %d, Computing: %d ms, Input wait: %d ms, Spool sync: %d ms, Other wait: %d ms
                Discarded attempts: %d ms, Memory wait: %d ms, Idle before dispatch: %d ms, Idle at barrier: %d ms
                """,
                time.slotCount(),
                time.cpuMillis(),
                time.inputWaitMillis(),
                time.syncMillis(),
                time.otherWaitMillis(),
                time.discardedMillis(),
                time.memoryWaitMillis(),
                time.dispatchMillis(),
                time.barrierMillis());
    }

    /** The plan has a line for the partitioning and then one for each node, in pre-order. A very long plan is cut off. */
    private static String annotatePlan(StageStatus stage) {
        List<String> lines = new ArrayList<>(stage.plan().lines().toList());
        for (OperatorStatistics operator : stage.operators()) {
            int index = operator.nodeIndex() + 1;
            if (index < lines.size()) {
                lines.set(index, lines.get(index) + formatOperator(operator));
            }
        }
        return String.join("\n", lines);
    }

    private static String formatOperator(OperatorStatistics operator) {
        return String.format(
                Locale.ROOT,
                " {Output: %d rows, Time: %d ms%s%s}",
                operator.rowCount(),
                TimeUnit.NANOSECONDS.toMillis(operator.wallNanos()),
                operator.peakMemoryBytes() == 0 ? "" : ", Peak memory: " + formatSize(operator.peakMemoryBytes()),
                operator.spilledBytes() == 0 ? "" : ", Spilled: " + formatSize(operator.spilledBytes()));
    }
}
