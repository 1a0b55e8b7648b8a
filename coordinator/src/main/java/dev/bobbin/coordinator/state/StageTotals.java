package dev.bobbin.coordinator.state;

import dev.bobbin.control.AttemptStatistics;
import dev.bobbin.coordinator.api.AttemptState;

/**
 * Sums over the ended attempts of a stage. Rows and bytes count each task's first saved output only.
 *
 * @param completedTaskCount tasks that were saved at least once
 * @param completedMorselCount their morsels
 * @param savedSlotMillis the slot time of the first winners
 * @param savedInputBytes the estimated input size of the completed tasks
 */
public record StageTotals(
        int completedTaskCount,
        int completedMorselCount,
        int recomputedTaskCount,
        int attemptCount,
        int failedAttemptCount,
        int speculativeAttemptCount,
        long cpuMillis,
        long savedSlotMillis,
        long maxMorselMillis,
        long savedInputBytes,
        long scannedRowCount,
        long scannedBytes,
        long writtenBytes,
        long outputRowCount,
        long outputBytes,
        long maxMorselOutputBytes,
        long peakMemoryBytes,
        long spilledBytes) {
    static final StageTotals ZERO = new StageTotals(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

    /** @param savedBefore whether an earlier generation of the attempt's task was saved */
    StageTotals add(AttemptSummary attempt, boolean savedBefore, long inputBytes) {
        AttemptStatistics used = attempt.statistics();
        boolean saved = attempt.state() == AttemptState.SAVED;
        int firstSave = saved && !savedBefore ? 1 : 0;
        return new StageTotals(
                completedTaskCount + firstSave,
                completedMorselCount + firstSave * attempt.morselCount(),
                recomputedTaskCount + (saved && savedBefore ? 1 : 0),
                attemptCount + 1,
                failedAttemptCount + (attempt.state() == AttemptState.FAILED ? 1 : 0),
                speculativeAttemptCount + (attempt.speculative() ? 1 : 0),
                cpuMillis + used.cpuMillis(),
                savedSlotMillis + firstSave * used.slotMillis(),
                Math.max(maxMorselMillis, firstSave * used.maxMorselMillis()),
                savedInputBytes + firstSave * inputBytes,
                scannedRowCount + firstSave * used.scannedRowCount(),
                scannedBytes + firstSave * used.scannedBytes(),
                writtenBytes + firstSave * used.writtenBytes(),
                outputRowCount + firstSave * attempt.outputRowCount(),
                outputBytes + firstSave * attempt.outputBytes(),
                Math.max(maxMorselOutputBytes, firstSave * used.maxMorselOutputBytes()),
                Math.max(peakMemoryBytes, used.peakMemoryBytes()),
                spilledBytes + firstSave * used.spilledBytes());
    }
}
