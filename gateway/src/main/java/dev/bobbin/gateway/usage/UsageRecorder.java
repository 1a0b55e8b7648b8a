package dev.bobbin.gateway.usage;

import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.history.QueryReport;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Adds ended queries to the usage tables and the events' outbox. The transaction that does so inserts each query's row of
 * {@code query_usage}, so a query counts once however many gateways see it end.
 */
final class UsageRecorder {
    private static final int BATCH_SIZE = 200;
    /** After this time, a query is recorded without the report that its cluster has not delivered. */
    private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(10);

    private static final String ADD_WORKER_TOTALS = """
            INSERT INTO worker_usage VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (hour_millis, cluster_id, worker_id) DO UPDATE SET
                attempt_count = worker_usage.attempt_count + excluded.attempt_count,
                failure_count = worker_usage.failure_count + excluded.failure_count,
                weight_millis = worker_usage.weight_millis + excluded.weight_millis,
                weighted_log_ratio = worker_usage.weighted_log_ratio + excluded.weighted_log_ratio""";

    private record PendingUsage(String queryId, boolean hasEvent, boolean recorded) {}

    private final Database database;
    private final List<String> sinkNames;

    UsageRecorder(Database database, List<String> sinkNames) {
        this.database = database;
        this.sinkNames = sinkNames;
    }

    /** Takes the newest queries first, so that those of an upgraded store do not delay them. */
    void recordBatch(long nowMillis) {
        List<PendingUsage> batch = database.query(
                """
                SELECT query_id, has_event, EXISTS (SELECT 1 FROM query_usage WHERE query_id = pending.query_id)
                FROM pending_usage AS pending
                WHERE added_millis < ?
                    OR NOT EXISTS (SELECT 1 FROM query_report WHERE query_id = pending.query_id AND report_gzip IS NULL)
                ORDER BY added_millis DESC LIMIT ?""",
                row -> new PendingUsage(row.getString(1), row.getBoolean(2), row.getBoolean(3)),
                nowMillis - REPORT_TIMEOUT.toMillis(),
                BATCH_SIZE);
        if (batch.isEmpty()) {
            return;
        }
        // One order of rows for all gateways, so that their transactions cannot deadlock.
        batch.sort(Comparator.comparing(PendingUsage::queryId));
        SortedMap<WorkerTotals.Key, WorkerTotals> workers = new TreeMap<>(WorkerTotals.Key.ORDER);
        List<Database.Update> updates = new ArrayList<>();
        List<Database.Update> dependents = new ArrayList<>();
        for (PendingUsage pending : batch) {
            updates.add(
                    new Database.Update("DELETE FROM pending_usage WHERE query_id = ?", List.of(pending.queryId())));
            CompletedQuery query = pending.recorded()
                    ? null
                    : CompletedQuery.find(database, pending.queryId()).orElse(null);
            if (query == null || HistoryStore.isWithdrawn(query.summary())) {
                continue;
            }
            updates.add(createUsageInsert(query));
            if (query.report() != null) {
                WorkerTotals.addAttempts(query.summary(), query.report().attempts(), workers);
            }
            if (pending.hasEvent()) {
                for (String sinkName : sinkNames) {
                    dependents.add(EventSender.createInsert(sinkName, query));
                }
            }
        }
        workers.forEach((key, totals) -> dependents.add(new Database.Update(
                ADD_WORKER_TOTALS,
                List.of(
                        key.hourMillis(),
                        key.clusterId(),
                        key.workerId(),
                        totals.attemptCount(),
                        totals.failureCount(),
                        totals.weightMillis(),
                        totals.weightedLogRatio()))));
        database.updateWithDependents(updates, dependents);
    }

    private Database.Update createUsageInsert(CompletedQuery query) {
        QuerySummary summary = query.summary();
        QueryReport report = query.report();
        Optional<CompletedQuery> resumed =
                ResumeLinks.findPredecessorId(summary).flatMap(id -> CompletedQuery.find(database, id.value()));
        return new Database.Update(
                "INSERT INTO query_usage VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT (query_id) DO NOTHING",
                List.of(
                        summary.queryId().value(),
                        summary.user(),
                        report == null ? "" : report.resourceGroup(),
                        query.getEndEpochMillis(),
                        query.hasFailed() ? 1 : 0,
                        query.getQueuedMillis(),
                        countOwnWork(
                                query, resumed, counted -> counted.summary().cpuMillis()),
                        countOwnWork(query, resumed, CompletedQuery::getProcessedBytes),
                        countOwnWork(
                                query, resumed, counted -> counted.summary().spooledBytes())));
    }

    private static long countOwnWork(
            CompletedQuery query, Optional<CompletedQuery> resumed, ToLongFunction<CompletedQuery> counter) {
        return Math.max(
                0,
                counter.applyAsLong(query) - resumed.map(counter::applyAsLong).orElse(0L));
    }

    void deleteRowsBefore(long epochMillis) {
        for (String condition : List.of(
                "query_usage WHERE ended_millis",
                "pending_event WHERE ended_millis",
                "worker_usage WHERE hour_millis",
                "spool_sample WHERE minute_millis",
                "unhealthy_node_sample WHERE minute_millis")) {
            database.update("DELETE FROM " + condition + " < ?", epochMillis);
        }
    }
}
