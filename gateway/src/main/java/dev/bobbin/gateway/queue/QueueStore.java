package dev.bobbin.gateway.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;

/** The table of queries that wait, or have waited, in the gateways. The first outcome of a query is final. */
public final class QueueStore {
    /** Bounds each operation that a client's request waits for. The timeouts of the pool and the driver add up, or can be turned off. */
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);

    private static final int TAKEOVER_FACTOR = 3;

    private final Cache<QueryId, Deadline> takeoverDeadlines =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();
    private final Database database;
    private final String claimOwner = UUID.randomUUID().toString();

    public QueueStore(Database database) {
        this.database = database;
    }

    /** Returns false if the waiting queries would exceed {@code capacity} or {@code maxBytes}, or those of the user half of {@code maxBytes}. */
    public boolean insert(QueuedQuery query, int capacity, long maxBytes) {
        String json = StoredJson.encode(query);
        String user = query.statement().session().user();
        int sizeBytes = json.getBytes(UTF_8).length;
        return database.update(
                        """
                        INSERT INTO queued_query (query_id, query_json, user_name, size_bytes) SELECT ?, ?, ?, ?
                        WHERE (SELECT COUNT(*) < ? AND COALESCE(SUM(size_bytes), 0) <= ?
                                   AND COALESCE(SUM(size_bytes) FILTER (WHERE user_name = ?), 0) <= ?
                               FROM queued_query WHERE outcome_millis IS NULL)""",
                        query.queryId().value(),
                        json,
                        user,
                        sizeBytes,
                        capacity,
                        maxBytes - sizeBytes,
                        user,
                        maxBytes / 2 - sizeBytes)
                > 0;
    }

    /** Adds a query that has never waited, so that the other gateways count it as they count one that has left the queue. */
    void insertResolved(QueuedQuery query, QueueOutcome outcome) {
        database.update(
                "INSERT INTO queued_query (query_id, query_json, outcome_millis, outcome_json) VALUES (?, ?, ?, ?)",
                query.queryId().value(),
                StoredJson.encode(query),
                System.currentTimeMillis(),
                StoredJson.encode(outcome));
    }

    /** Returns the number of the user's waiting queries that another gateway is registering. */
    int countForeignClaims(String user) {
        return database.query(
                        "SELECT query_id FROM queued_query WHERE outcome_millis IS NULL AND user_name = ? AND claim_owner <> ? AND claim_expiry_millis > ?",
                        _ -> true,
                        user,
                        claimOwner,
                        System.currentTimeMillis())
                .size();
    }

    /** Returns the queries that have no outcome, oldest first. */
    public List<QueryId> listWaiting() {
        return database.query(
                "SELECT query_id FROM queued_query WHERE outcome_millis IS NULL ORDER BY position_number",
                row -> new QueryId(row.getString(1)));
    }

    List<QueryId> listResolvedSince(long epochMillis) {
        return database.query(
                "SELECT query_id FROM queued_query WHERE outcome_millis >= ?",
                row -> new QueryId(row.getString(1)),
                epochMillis);
    }

    public Optional<QueuedQuery> find(QueryId queryId) {
        return callWithTimeout(() -> database.query(
                        "SELECT query_id, query_json FROM queued_query WHERE query_id = ?",
                        StoredJson.createRowMapper("queued_query", QueuedQuery.class),
                        queryId.value()))
                .stream()
                .findFirst();
    }

    public Optional<QueueOutcome> findOutcome(QueryId queryId) {
        return callWithTimeout(() -> database.query(
                        "SELECT query_id, outcome_json FROM queued_query WHERE query_id = ? AND outcome_millis IS NOT NULL",
                        StoredJson.createRowMapper("queued_query", QueueOutcome.class),
                        queryId.value()))
                .stream()
                .findFirst();
    }

    /**
     * Takes or renews this gateway's claim. Returns false if the query has an outcome, or another gateway's claim. The expiry of that
     * comes from another clock, so it also ends once it has refused this gateway for {@code TAKEOVER_FACTOR} times {@code duration}.
     */
    public boolean claim(QueryId queryId, Duration duration) {
        long now = System.currentTimeMillis();
        boolean overdue = takeoverDeadlines
                .get(queryId, _ -> Deadline.after(duration.multipliedBy(TAKEOVER_FACTOR)))
                .hasPassed();
        boolean claimed = database.update(
                        "UPDATE queued_query SET claim_owner = ?, claim_expiry_millis = ? WHERE query_id = ? AND outcome_millis IS NULL AND (claim_owner = ? OR claim_expiry_millis < ?)",
                        claimOwner,
                        now + duration.toMillis(),
                        queryId.value(),
                        claimOwner,
                        overdue ? Long.MAX_VALUE : now)
                > 0;
        if (claimed) {
            takeoverDeadlines.invalidate(queryId);
        }
        return claimed;
    }

    /** Ends this gateway's claim, if it has one. */
    void releaseClaim(QueryId queryId) {
        database.update(
                "UPDATE queued_query SET claim_expiry_millis = 0 WHERE query_id = ? AND claim_owner = ?",
                queryId.value(),
                claimOwner);
    }

    /** Returns false if the query already has an outcome. */
    public boolean setOutcome(QueryId queryId, QueueOutcome outcome) {
        Database.Update update = createOutcomeUpdate(queryId, outcome);
        return database.update(update.sql(), update.parameters().toArray()) > 0;
    }

    /** Like {@link #setOutcome}, and atomically adds {@code summary} to the history, since no cluster lists the query. */
    boolean setFailure(QuerySummary summary, QueueOutcome outcome) {
        return callWithTimeout(() -> database.updateWithDependents(
                List.of(createOutcomeUpdate(summary.queryId(), outcome)),
                HistoryStore.createInserts(database, summary)));
    }

    /** Keeps the query {@code clusterQueryId}, which never starts, from counting as a second run of {@code query}. */
    void withdrawRegistration(QuerySummary query, QueryId clusterQueryId) {
        new HistoryStore(database)
                .save(List.of(query.withQueryId(clusterQueryId)
                        .withFailure(Failure.of(
                                GatewayErrorCode.REGISTRATION_WITHDRAWN,
                                "The query never started. Its statement is query " + query.queryId()))));
    }

    private static Database.Update createOutcomeUpdate(QueryId queryId, QueueOutcome outcome) {
        return new Database.Update(
                "UPDATE queued_query SET outcome_millis = ?, outcome_json = ? WHERE query_id = ? AND outcome_millis IS NULL",
                List.of(System.currentTimeMillis(), StoredJson.encode(outcome), queryId.value()));
    }

    public void deleteResolvedBefore(long epochMillis) {
        database.update("DELETE FROM queued_query WHERE outcome_millis < ?", epochMillis);
    }

    private static <T> T callWithTimeout(Callable<T> operation) {
        try {
            return Deadline.after(REQUEST_TIMEOUT)
                    .awaitResult(operation)
                    .orElseThrow(() -> new StoreUnavailableException(new TimeoutException(
                            "It has not answered within %d s".formatted(REQUEST_TIMEOUT.toSeconds()))));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreUnavailableException(e);
        }
    }
}
