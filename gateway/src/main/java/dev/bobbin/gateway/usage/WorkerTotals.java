package dev.bobbin.gateway.usage;

import dev.bobbin.gateway.history.QueryReport;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Sums over a worker's attempts. An attempt's time for each morsel is compared with the median of the saved attempts of its stage, so that a worker
 * with long tasks does not look slow. The mean of those ratios is geometric, so that one skewed task does not decide it.
 *
 * @param weightMillis the sum of the medians, by which the ratios are weighted
 */
record WorkerTotals(long attemptCount, long failureCount, long weightMillis, double weightedLogRatio) {
    static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    record Key(long hourMillis, String clusterId, String workerId) {
        static final Comparator<Key> ORDER = Comparator.comparingLong(Key::hourMillis)
                .thenComparing(Key::clusterId)
                .thenComparing(Key::workerId);
    }

    static void addAttempts(
            QuerySummary query, List<QueryReport.AttemptEntry> attempts, Map<Key, WorkerTotals> totals) {
        for (List<QueryReport.AttemptEntry> stage : attempts.stream()
                .collect(Collectors.groupingBy(QueryReport.AttemptEntry::stageId))
                .values()) {
            long medianMillis = computeMedianMillis(stage);
            for (QueryReport.AttemptEntry attempt : stage) {
                // A resumed query also lists the attempts of its checkpoint, which the failed query has counted.
                if (attempt.endEpochMillis() > query.createdEpochMillis()) {
                    totals.merge(
                            new Key(
                                    attempt.endEpochMillis() / HOUR_MILLIS * HOUR_MILLIS,
                                    query.queryId().getClusterId(),
                                    attempt.workerId()),
                            measureAttempt(query, attempt, medianMillis),
                            WorkerTotals::add);
                }
            }
        }
    }

    private static WorkerTotals measureAttempt(
            QuerySummary query, QueryReport.AttemptEntry attempt, long medianMillis) {
        long millis = getDurationMillis(attempt);
        // A slow worker's attempts are often canceled in favor of speculative ones.
        boolean comparable =
                attempt.state().equals("SAVED") || (attempt.state().equals("CANCELED") && millis > medianMillis);
        if (comparable && medianMillis > 0) {
            return new WorkerTotals(1, 0, medianMillis, medianMillis * Math.log((double) millis / medianMillis));
        }
        // An error that also ends the query, such as a division by zero, is not the worker's.
        boolean failed = attempt.state().equals("FAILED")
                && (attempt.error() == null || !attempt.error().startsWith(query.errorName() + ":"));
        return new WorkerTotals(1, failed ? 1 : 0, 0, 0);
    }

    /** Returns 0 if the stage has no saved attempt, or ran on one worker. */
    private static long computeMedianMillis(List<QueryReport.AttemptEntry> stage) {
        long[] durations = stage.stream()
                .filter(attempt -> attempt.state().equals("SAVED"))
                .mapToLong(WorkerTotals::getDurationMillis)
                .sorted()
                .toArray();
        long workerCount = stage.stream()
                .map(QueryReport.AttemptEntry::workerId)
                .distinct()
                .count();
        return durations.length == 0 || workerCount < 2 ? 0 : durations[(durations.length - 1) / 2];
    }

    private static long getDurationMillis(QueryReport.AttemptEntry attempt) {
        long slotMillis =
                Objects.requireNonNullElse(attempt.slotMillis(), attempt.endEpochMillis() - attempt.startEpochMillis());
        return Math.max(1, slotMillis / Objects.requireNonNullElse(attempt.morselCount(), 1));
    }

    private WorkerTotals add(WorkerTotals other) {
        return new WorkerTotals(
                attemptCount + other.attemptCount,
                failureCount + other.failureCount,
                weightMillis + other.weightMillis,
                weightedLogRatio + other.weightedLogRatio);
    }
}
