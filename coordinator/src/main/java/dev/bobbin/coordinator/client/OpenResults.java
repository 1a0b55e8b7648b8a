package dev.bobbin.coordinator.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.id.QueryId;
import java.time.Duration;

/** The queries whose client has polled this coordinator recently and has not had its last row. They count as live. */
final class OpenResults {
    /** Clients send a heartbeat every 30 s while they consume rows. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /** False once the last row or response is sent, so that fetching an earlier page again does not make the query live again. */
    private final Cache<QueryId, Boolean> queries =
            Caffeine.newBuilder().expireAfterWrite(IDLE_TIMEOUT).build();

    void add(QueryId queryId) {
        queries.asMap().merge(queryId, true, (open, _) -> open);
    }

    /** Makes the query live again for a client that reads its result from the start. */
    void reopen(QueryId queryId) {
        queries.put(queryId, true);
    }

    void remove(QueryId queryId) {
        queries.put(queryId, false);
    }

    boolean contains(QueryId queryId) {
        return queries.asMap().getOrDefault(queryId, false);
    }
}
