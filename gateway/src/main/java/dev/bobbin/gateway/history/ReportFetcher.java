package dev.bobbin.gateway.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Fetches the reports of ended queries from the clusters. It fetches them in advance while the store does not take the queries'
 * states, because a leader can truncate a statement after 5 s, and forgets its query after 15 minutes.
 */
final class ReportFetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReportFetcher.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    /** Bounds the requests that a leader gets from one gateway in each interval. */
    private static final int BATCH_SIZE = 100;

    /** The time that the collector has for a report once the store has the query's state. Another gateway may save the report instead. */
    private static final Duration RETENTION = Duration.ofMinutes(15);

    private static final long MAX_PREFETCHED_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    record FetchedReport(String sql, byte[] encoded) {
        long estimateSizeBytes() {
            return (long) Character.BYTES * sql.length() + encoded.length;
        }
    }

    private final HistoryBuffer buffer;
    private final ClusterRegistry clusters;
    private final PeriodicTask task;

    /** An empty value means that the leader has no valid report. */
    private final Cache<QueryId, Optional<FetchedReport>> prefetched =
            Caffeine.newBuilder().expireAfterAccess(RETENTION).build();

    /** The ended queries that were in the buffer in the previous interval. A working store takes a state sooner. */
    private Set<QueryId> unsavedIds = Set.of();

    ReportFetcher(HistoryBuffer buffer, ClusterRegistry clusters) {
        this.buffer = buffer;
        this.clusters = clusters;
        task = new PeriodicTask("prefetch-reports", INTERVAL, this::prefetchReports).start();
    }

    /**
     * Returns empty if the cluster has no leader.
     *
     * @throws IllegalArgumentException if the leader has no valid report
     */
    Optional<FetchedReport> fetchReport(Cluster cluster, QueryId queryId) throws InterruptedException {
        Optional<FetchedReport> report = prefetched.asMap().getOrDefault(queryId, Optional.empty());
        return report.isPresent() ? report : requestReport(cluster, queryId);
    }

    void removeReports(Set<QueryId> savedIds) {
        prefetched.invalidateAll(savedIds);
    }

    private void prefetchReports() throws InterruptedException {
        List<QueryId> endedIds = buffer.getAll().stream()
                .filter(QuerySummary::hasEnded)
                .map(QuerySummary::queryId)
                .toList();
        // The look-up also restarts the retention of a report.
        List<QueryId> missingIds = endedIds.reversed().stream()
                .filter(queryId -> unsavedIds.contains(queryId) && prefetched.getIfPresent(queryId) == null)
                .toList();
        unsavedIds = Set.copyOf(endedIds);
        long sizeBytes = prefetched.asMap().values().stream()
                .mapToLong(ReportFetcher::estimateEntryBytes)
                .sum();
        for (Cluster cluster : clusters.getAll()) {
            List<QueryId> batch = missingIds.stream()
                    .filter(queryId -> queryId.getClusterId().equals(cluster.getId()))
                    .limit(BATCH_SIZE)
                    .toList();
            for (QueryId queryId : batch) {
                if (sizeBytes >= MAX_PREFETCHED_BYTES) {
                    return;
                }
                Optional<FetchedReport> report = Optional.empty();
                try {
                    report = requestReport(cluster, queryId);
                    if (report.isEmpty()) {
                        break;
                    }
                } catch (IllegalArgumentException e) {
                    LOG.debug("Cannot prefetch the report of query {}", queryId, e);
                }
                prefetched.put(queryId, report);
                sizeBytes += estimateEntryBytes(report);
            }
        }
    }

    private static long estimateEntryBytes(Optional<FetchedReport> report) {
        return ENTRY_OVERHEAD_BYTES
                + report.map(FetchedReport::estimateSizeBytes).orElse(0L);
    }

    private static Optional<FetchedReport> requestReport(Cluster cluster, QueryId queryId) throws InterruptedException {
        try {
            return cluster.getLeader()
                    .sendOnce(
                            OutgoingRequest.of("GET", CoordinatorPaths.QUERIES + "/" + queryId),
                            Deadline.after(REQUEST_TIMEOUT))
                    .map(reply -> {
                        checkArgument(
                                reply.status() == HttpStatus.OK_200,
                                "the leader answered with status %s",
                                reply.status());
                        QueryReport report = reply.parseJson(QueryReport.class);
                        checkArgument(report.sql() != null, "the report has no SQL");
                        return new FetchedReport(report.sql(), ReportStore.encodeReport(report));
                    });
        } catch (JacksonException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        task.stop();
    }
}
