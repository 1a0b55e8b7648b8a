package dev.bobbin.control;

import dev.bobbin.core.statistics.OperatorStatistics;
import java.util.List;

/**
 * The resources that an attempt used.
 *
 * @param elapsedMillis the time from its start to its end, without the time in the worker's queue
 * @param slotMillis the sum of its morsels' times, and the time from the end of the last one to its own
 * @param maxMorselMillis the time of its slowest morsel
 * @param maxMorselOutputBytes the largest output of one morsel
 * @param memoryWaitMillis the time before its start in which its worker had a free slot for it, but no memory
 * @param inputWaitMillis the part of {@code slotMillis} in which its operators waited for the spool, a shared input or a table's storage
 * @param syncMillis the part in which its complete output was being made durable
 * @param scannedRowCount rows read from tables
 * @param scannedBytes bytes read from tables
 * @param writtenBytes the size of the files written to a table
 * @param peakMemoryBytes that of the morsel that used most
 * @param operators a coordinator keeps them for EXPLAIN ANALYZE only
 */
public record AttemptStatistics(
        long elapsedMillis,
        long slotMillis,
        long maxMorselMillis,
        long maxMorselOutputBytes,
        long cpuMillis,
        long memoryWaitMillis,
        long inputWaitMillis,
        long syncMillis,
        long scannedRowCount,
        long scannedBytes,
        long writtenBytes,
        long peakMemoryBytes,
        long spilledBytes,
        List<OperatorStatistics> operators) {
    /** Returns the statistics of an attempt of which only the times are known. */
    public static AttemptStatistics ofTimes(long elapsedMillis, long slotMillis, long cpuMillis) {
        return new AttemptStatistics(
                elapsedMillis, slotMillis, elapsedMillis, 0, cpuMillis, 0, 0, 0, 0, 0, 0, 0, 0, List.of());
    }

    public AttemptStatistics withoutOperators() {
        return new AttemptStatistics(
                elapsedMillis,
                slotMillis,
                maxMorselMillis,
                maxMorselOutputBytes,
                cpuMillis,
                memoryWaitMillis,
                inputWaitMillis,
                syncMillis,
                scannedRowCount,
                scannedBytes,
                writtenBytes,
                peakMemoryBytes,
                spilledBytes,
                List.of());
    }
}
