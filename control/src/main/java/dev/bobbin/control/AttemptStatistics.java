package dev.bobbin.control;

import dev.bobbin.core.statistics.OperatorStatistics;
import java.util.List;

/**
 * The resources that an attempt used.
 *
 * @param elapsedMillis the time from its start to its end, without the time in the worker's queue
 * @param scannedRowCount rows read from tables
 * @param scannedBytes bytes read from tables
 * @param operators a coordinator keeps them for EXPLAIN ANALYZE only
 */
public record AttemptStatistics(
        long elapsedMillis,
        long cpuMillis,
        long scannedRowCount,
        long scannedBytes,
        long peakMemoryBytes,
        long spilledBytes,
        List<OperatorStatistics> operators) {
    public AttemptStatistics withoutOperators() {
        return new AttemptStatistics(
                elapsedMillis, cpuMillis, scannedRowCount, scannedBytes, peakMemoryBytes, spilledBytes, List.of());
    }
}
