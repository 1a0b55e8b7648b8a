package dev.bobbin.gateway.usage;

import com.google.common.collect.Lists;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.util.Deadline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sends the events of the table {@code pending_event} to one sink, at least once. A claim keeps other gateways from repeating them. */
final class EventSender {
    private static final int BATCH_SIZE = 200;
    static final Duration CLAIM_DURATION = Duration.ofMinutes(1);
    private static final Duration MAX_BATCH_TIME = Duration.ofSeconds(20);

    /** A later expiry comes from a clock that was ahead. */
    private static final long MAX_CLAIM_MILLIS = 2 * CLAIM_DURATION.toMillis();

    private static final String UNCLAIMED = "(claim_expiry_millis <= ? OR claim_expiry_millis > ?)";

    /** @param claimExpiryMillis 0 before the first attempt, and the time of the last one after a failure */
    private record PendingEvent(String queryId, long claimExpiryMillis) {}

    private final Database database;
    private final String sinkName;
    private final EventSink sink;

    EventSender(Database database, String sinkName, EventSink sink) {
        this.database = database;
        this.sinkName = sinkName;
        this.sink = sink;
    }

    static Database.Update createInsert(String sinkName, CompletedQuery query) {
        return new Database.Update(
                "INSERT INTO pending_event VALUES (?, ?, ?, 0) ON CONFLICT (sink_name, query_id) DO NOTHING",
                List.of(sinkName, query.summary().queryId().value(), query.getEndEpochMillis()));
    }

    /** Stops at the first failure. That event is retried after all others, so one that the sink always refuses blocks none. */
    void sendBatch(long nowMillis) throws InterruptedException {
        List<PendingEvent> events = database.query(
                "SELECT query_id, claim_expiry_millis FROM pending_event WHERE sink_name = ? AND " + UNCLAIMED
                        + " ORDER BY claim_expiry_millis, query_id LIMIT ?",
                row -> new PendingEvent(row.getString(1), row.getLong(2)),
                sinkName,
                nowMillis,
                nowMillis + MAX_CLAIM_MILLIS,
                BATCH_SIZE);
        List<String> queryIds = Lists.transform(events, PendingEvent::queryId);
        if (queryIds.isEmpty() || !claimEvents(queryIds, nowMillis)) {
            return;
        }
        SortedMap<String, Database.Update> outcomes = new TreeMap<>();
        events.forEach(
                event -> outcomes.put(event.queryId(), createRelease(event.queryId(), event.claimExpiryMillis())));
        Deadline deadline = Deadline.after(MAX_BATCH_TIME);
        try {
            for (String queryId : queryIds) {
                if (deadline.hasPassed()) {
                    break;
                }
                outcomes.put(queryId, createRelease(queryId, nowMillis));
                Optional<CompletedQuery> query = CompletedQuery.find(database, queryId);
                if (query.isPresent()) {
                    sink.sendEvent(query.get().formatEvent());
                }
                outcomes.put(
                        queryId,
                        new Database.Update(
                                "DELETE FROM pending_event WHERE sink_name = ? AND query_id = ?",
                                List.of(sinkName, queryId)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            database.updateWithDependents(List.copyOf(outcomes.values()), List.of());
        }
    }

    private boolean claimEvents(List<String> queryIds, long nowMillis) {
        return database.updateWithDependents(
                queryIds.stream()
                        .sorted()
                        .map(queryId -> new Database.Update(
                                "UPDATE pending_event SET claim_expiry_millis = ? WHERE sink_name = ? AND query_id = ? AND "
                                        + UNCLAIMED,
                                List.of(
                                        nowMillis + CLAIM_DURATION.toMillis(),
                                        sinkName,
                                        queryId,
                                        nowMillis,
                                        nowMillis + MAX_CLAIM_MILLIS)))
                        .toList(),
                List.of());
    }

    private Database.Update createRelease(String queryId, long expiryMillis) {
        return new Database.Update(
                "UPDATE pending_event SET claim_expiry_millis = ? WHERE sink_name = ? AND query_id = ?",
                List.of(expiryMillis, sinkName, queryId));
    }
}
