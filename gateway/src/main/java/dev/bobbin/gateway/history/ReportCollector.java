package dev.bobbin.gateway.history;

import com.google.common.collect.ImmutableSortedMap;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.history.ReportFetcher.FetchedReport;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the reports of ended queries from the clusters to the store, before the queries expire in the clusters. The
 * pending work is in the store, so any gateway continues it after a crash.
 */
public final class ReportCollector implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReportCollector.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);
    /** Bounds the requests that a leader gets from one gateway in each interval. */
    private static final int BATCH_SIZE = 50;

    private final ReportStore store;
    private final HistoryStore history;
    private final HistoryBuffer buffer;
    private final ClusterRegistry clusters;
    private final ReportFetcher fetcher;
    private final PeriodicTask task;

    public ReportCollector(ReportStore store, HistoryStore history, HistoryBuffer buffer, ClusterRegistry clusters) {
        this.store = store;
        this.history = history;
        this.buffer = buffer;
        this.clusters = clusters;
        fetcher = new ReportFetcher(buffer, clusters);
        task = new PeriodicTask("collect-reports", INTERVAL, this::collectReports).start();
    }

    private void collectReports() throws InterruptedException {
        for (Cluster cluster : clusters.getAll()) {
            // The order of these reads matters: a state is buffered before it is counted, and pending before it leaves
            // the buffer.
            long stateCount = cluster.getListedStateCount();
            boolean hasBufferedQuery = buffer.hasQueryOfCluster(cluster.getId());
            List<QueryId> pendingIds = store.listPending(cluster.getId(), BATCH_SIZE);
            if (!hasBufferedQuery && pendingIds.isEmpty()) {
                cluster.recordSavedStates(stateCount);
            }
            SortedMap<QueryId, byte[]> reports = new TreeMap<>();
            for (QueryId queryId : pendingIds) {
                fetchReport(cluster, queryId).ifPresent(report -> {
                    if (report.sql().length() > QuerySummary.MAX_SQL_LENGTH) {
                        history.saveLongTexts(ImmutableSortedMap.of(queryId, report.sql()));
                    }
                    reports.put(queryId, report.encoded());
                });
            }
            store.saveReports(reports);
            fetcher.removeReports(reports.keySet());
        }
    }

    /** Returns empty, and leaves the report pending, if the cluster has no leader. */
    private Optional<FetchedReport> fetchReport(Cluster cluster, QueryId queryId) throws InterruptedException {
        try {
            return fetcher.fetchReport(cluster, queryId);
        } catch (IllegalArgumentException e) {
            LOG.warn("The history keeps only the summary of query {}: {}", queryId, e.getMessage());
            store.deletePending(queryId);
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        task.stop();
        fetcher.close();
    }
}
