package dev.bobbin.gateway.history;

import com.google.common.base.Enums;
import com.google.common.collect.Lists;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementText;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes query states to the store in the background, applies the retention, and searches live and past queries. */
public final class QueryHistory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryHistory.class);
    private static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_CLEANUP_INTERVAL = Duration.ofMinutes(1);
    /** A younger query may have been registered after the cluster's latest listing. */
    private static final Duration MIN_UNKNOWN_QUERY_AGE = Duration.ofMinutes(5);

    /** Bounds the time for which one clean-up delays the next flush. */
    private static final Duration MAX_RECONCILIATION_TIME = Duration.ofSeconds(5);

    private static final int BATCH_SIZE = 500;

    /** The part of a leader's report on a query that the history needs. */
    private record ClusterReport(QuerySummary summary, String sql) {}

    private final HistoryStore store;
    private final ReportStore reports;
    private final HistoryBuffer buffer;
    private final ClusterRegistry clusters;
    private final Duration retention;
    private final PeriodicTask writer;
    private Deadline nextCleanup = Deadline.after(Duration.ZERO);

    public QueryHistory(
            HistoryStore store,
            ReportStore reports,
            HistoryBuffer buffer,
            ClusterRegistry clusters,
            Duration retention) {
        this.store = store;
        this.reports = reports;
        this.buffer = buffer;
        this.clusters = clusters;
        this.retention = retention;
        writer = new PeriodicTask("write-history", FLUSH_INTERVAL, this::writeHistory).start();
    }

    /** Returns the newest matching queries. Live ones, and {@code waitingQueries}, come from memory with their progress. */
    public List<QuerySummary> search(HistoryFilter filter, List<QuerySummary> waitingQueries) {
        Map<QueryId, QuerySummary> queries = collectRecentStates(waitingQueries);
        // A stored row whose later state in memory does not match leaves a gap, which further rows must fill.
        int matchCount = 0;
        Set<QueryId> storedMatchIds = new HashSet<>();
        for (HistoryFilter pageFilter = filter; matchCount < filter.limit(); ) {
            List<QuerySummary> page = store.search(pageFilter);
            for (QuerySummary stored : page) {
                QuerySummary latest = queries.merge(stored.queryId(), stored, Finality::selectLatest);
                storedMatchIds.add(stored.queryId());
                matchCount += filter.matches(latest, true) && latest.createdEpochMillis() >= stored.createdEpochMillis()
                        ? 1
                        : 0;
            }
            if (page.size() < filter.limit()) {
                break;
            }
            pageFilter = filter.continueAfter(page.getLast());
        }
        return queries.values().stream()
                .filter(query -> filter.matches(query, storedMatchIds.contains(query.queryId())))
                .sorted(Comparator.comparingLong(QuerySummary::createdEpochMillis)
                        .thenComparing(QuerySummary::queryId)
                        .reversed())
                .limit(filter.limit())
                .toList();
    }

    private Map<QueryId, QuerySummary> collectRecentStates(List<QuerySummary> waitingQueries) {
        Map<QueryId, QuerySummary> queries = new HashMap<>();
        Stream.of(
                        clusters.getAll().stream()
                                .flatMap(cluster -> cluster.describeLiveQueries().stream())
                                .toList(),
                        waitingQueries,
                        buffer.getAll())
                .flatMap(List::stream)
                .forEach(query -> queries.merge(query.queryId(), query, Finality::selectLatest));
        return queries;
    }

    /** Returns the queries of {@code user} that may be calls of {@code resume_query}, in their latest states. */
    public List<QuerySummary> listResumeCalls(String user, long createdSinceEpochMillis) {
        Map<QueryId, QuerySummary> queries = collectRecentStates(List.of());
        store.listResumeCalls(user, createdSinceEpochMillis)
                .forEach(stored -> queries.merge(stored.queryId(), stored, Finality::selectLatest));
        return queries.values().stream()
                .filter(query -> query.user().equals(user))
                .toList();
    }

    public Optional<QuerySummary> find(QueryId queryId) {
        List<QuerySummary> live = clusters.find(queryId.getClusterId())
                .map(Cluster::describeLiveQueries)
                .orElse(List.of());
        return Stream.of(live, buffer.getAll(), store.find(queryId).stream().toList())
                .flatMap(List::stream)
                .filter(query -> query.queryId().equals(queryId))
                .reduce(Finality::selectLatest);
    }

    /**
     * Returns the error of a failed query whose user passes {@code ownerFilter}, or QUERY_OUTCOME_UNKNOWN without the store. The history
     * keeps only an error's name and message, so one outside {@link StandardErrorCode} gets the number and type of NOT_FOUND.
     */
    public Optional<Failure> findFailure(QueryId queryId, Predicate<String> ownerFilter) {
        QuerySummary query;
        try {
            query = find(queryId)
                    .filter(found -> ownerFilter.test(found.user()))
                    .orElse(null);
        } catch (StoreUnavailableException | CorruptRecordException e) {
            LOG.debug("Cannot read the saved error of query {}", queryId, e);
            return Optional.of(Failure.of(
                    GatewayErrorCode.QUERY_OUTCOME_UNKNOWN,
                    "No cluster has query %s, and its history entry cannot be read".formatted(queryId)));
        }
        if (query == null || query.errorName() == null || query.errorMessage() == null) {
            return Optional.empty();
        }
        StandardErrorCode code =
                Enums.getIfPresent(StandardErrorCode.class, query.errorName()).or(StandardErrorCode.NOT_FOUND);
        return Optional.of(
                new Failure(query.errorName(), code.getNumber(), code.getType(), false, query.errorMessage(), null));
    }

    /** Adds a statement that neither the queue nor a cluster has taken. */
    public void addRefusal(QuerySummary query) {
        buffer.add(query);
    }

    public Optional<QueryReport> findReport(QueryId queryId) {
        return reports.find(queryId);
    }

    /** Returns a leader's report with the SQL of the saved report, if the leader has since truncated it or dropped its prepared statement. */
    public HttpReply restoreSql(QueryId queryId, HttpReply clusterReport) {
        String sql = clusterReport.parseJson(ClusterReport.class).sql();
        if (!sql.endsWith("...") && StatementText.findExecutedName(sql).isEmpty()) {
            return clusterReport;
        }
        try {
            return findReport(queryId)
                    .map(saved -> HttpReply.ofJson(
                            clusterReport.parseJson(ObjectNode.class).put("sql", saved.sql())))
                    .orElse(clusterReport);
        } catch (StoreUnavailableException | CorruptRecordException e) {
            LOG.debug("Cannot read the saved SQL of query {}", queryId, e);
            return clusterReport;
        }
    }

    private void writeHistory() throws InterruptedException {
        flushBuffer();
        if (nextCleanup.hasPassed()) {
            long now = System.currentTimeMillis();
            long expiryEpochMillis = clusters.getExpiryEpochMillis(retention);
            store.deleteEndedBefore(expiryEpochMillis);
            reports.deleteEndedBefore(expiryEpochMillis);
            Deadline deadline = Deadline.after(MAX_RECONCILIATION_TIME);
            for (QuerySummary query : store.listUnended(now - MIN_UNKNOWN_QUERY_AGE.toMillis())) {
                if (!deadline.hasPassed()) {
                    reconcileQuery(query, deadline);
                }
            }
            nextCleanup = Deadline.after(Collections.min(List.of(retention, MAX_CLEANUP_INTERVAL)));
        }
    }

    private void flushBuffer() {
        SortedMap<QueryId, String> longTexts = buffer.removeLongTexts();
        // One order for all gateways, so that their batches cannot deadlock.
        List<QuerySummary> queries = buffer.getAll().stream()
                .sorted(Comparator.comparing(QuerySummary::queryId))
                .toList();
        for (List<QuerySummary> batch : Lists.partition(queries, BATCH_SIZE)) {
            store.save(batch);
            reports.addPending(batch.stream()
                    .filter(query ->
                            query.hasEnded() && !query.queryId().getClusterId().equals(ClusterDefinition.GATEWAY_ID))
                    .toList());
            store.addPendingUsage(batch);
            buffer.removeSaved(batch);
        }
        store.saveLongTexts(longTexts);
    }

    /** A query leaves the live ones before a listing has its end, so only the leader can say that it is unknown. */
    private void reconcileQuery(QuerySummary query, Deadline deadline) throws InterruptedException {
        QueryId queryId = query.queryId();
        Optional<Cluster> owner = clusters.find(queryId.getClusterId())
                .filter(cluster ->
                        cluster.hasRecentListing() && !cluster.getLiveQueries().contains(queryId));
        if (owner.isEmpty() || buffer.contains(queryId)) {
            return;
        }
        Optional<HttpReply> reply = owner.get()
                .getLeader()
                .sendOnce(OutgoingRequest.of("GET", CoordinatorPaths.QUERIES + "/" + queryId), deadline);
        int status = reply.map(HttpReply::status).orElse(HttpStatus.SERVICE_UNAVAILABLE_503);
        if (status == HttpStatus.OK_200) {
            buffer.add(reply.orElseThrow().parseJson(ClusterReport.class).summary());
        } else if (status == HttpStatus.NOT_FOUND_404) {
            buffer.add(query.withFailure(Failure.of(
                    GatewayErrorCode.QUERY_OUTCOME_UNKNOWN,
                    "The cluster forgot the query before a gateway saw how it ended")));
        }
    }

    @Override
    public void close() {
        writer.close();
        try {
            flushBuffer();
        } catch (StoreUnavailableException e) {
            LOG.warn("{} query states were not saved; the next gateway lists them again", buffer.getSize(), e);
        }
    }
}
