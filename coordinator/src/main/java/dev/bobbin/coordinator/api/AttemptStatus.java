package dev.bobbin.coordinator.api;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.AttemptId;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a task. Times are by the clock of the leader that saw the event.
 *
 * @param speculative whether it was started as a speculative attempt, while another attempt of its task was running
 * @param endEpochMillis 0 while the attempt is queued or running
 * @param io null until the attempt has ended
 */
public record AttemptStatus(
        AttemptId attemptId,
        int morselCount,
        String workerId,
        AttemptState state,
        boolean speculative,
        long startEpochMillis,
        long endEpochMillis,
        long cpuMillis,
        long outputRowCount,
        long outputBytes,
        @Nullable Io io,
        @Nullable Failure failure) {
    /** The sum of the times of an attempt's morsels, the time for which they waited for input and output, and what they read from tables and wrote to them. */
    public record Io(long slotMillis, long blockedMillis, long scannedRowCount, long scannedBytes, long writtenBytes) {}
}
