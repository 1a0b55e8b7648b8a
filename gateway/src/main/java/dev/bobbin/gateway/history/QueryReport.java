package dev.bobbin.gateway.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The details that the history keeps of an ended query besides its summary. The components have the names that they have in
 * a coordinator's response to {@code GET /v1/query/ID}.
 */
public record QueryReport(
        String sql,
        @Nullable String catalog,
        @Nullable String schema,
        String resourceGroup,
        ResourceUse statistics,
        List<StageEntry> stages,
        List<AttemptEntry> attempts) {
    public record ResourceUse(
            long queuedMillis,
            long elapsedMillis,
            int stageCount,
            int taskCount,
            int savedTaskCount,
            int failedAttemptCount,
            int speculativeAttemptCount,
            int recomputedTaskCount,
            long cpuMillis,
            long processedRowCount,
            long processedBytes,
            long peakTaskMemoryBytes,
            long spilledBytes,
            long spooledBytes) {}

    /** @param slotTime null in a report of version 6 or earlier of the store */
    public record StageEntry(
            int stageId,
            List<Integer> inputStageIds,
            String plan,
            int taskCount,
            int savedTaskCount,
            @Nullable Integer savedMorselCount,
            int failedAttemptCount,
            long cpuMillis,
            long totalTaskMillis,
            long maxTaskMillis,
            long outputRowCount,
            long outputBytes,
            long maxTaskOutputBytes,
            @Nullable SlotTimeEntry slotTime) {}

    public record SlotTimeEntry(
            int slotCount,
            long cpuMillis,
            long inputWaitMillis,
            long syncMillis,
            long otherWaitMillis,
            long discardedMillis,
            long memoryWaitMillis,
            long dispatchMillis,
            long barrierMillis) {}

    public record AttemptEntry(
            int stageId,
            int taskIndex,
            @Nullable Integer morselCount,
            @Nullable Long slotMillis,
            String workerId,
            String state,
            boolean speculative,
            long startEpochMillis,
            long endEpochMillis,
            long outputBytes,
            @Nullable String error) {}
}
