package dev.bobbin.gateway.cluster;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The live queries of one cluster: its leader's latest listing, corrected by the registrations and last responses that
 * this gateway has relayed since that listing was requested.
 */
public final class LiveQueryTracker {
    /** Clients poll at once, so after this time the response to the registration is most likely lost. */
    private static final long MAX_UNPOLLED_MILLIS = 5000;

    private record LocalChange(@Nullable QuerySummary query, long nanoTime) {}

    @GuardedBy("this")
    private final Map<QueryId, QuerySummary> queries = new HashMap<>();

    @GuardedBy("this")
    private final Map<QueryId, LocalChange> localChanges = new HashMap<>();

    /** The queries of the latest listing that are not live. */
    @GuardedBy("this")
    private final Set<QueryId> endedIds = new HashSet<>();

    /** The elapsed time of a query includes its wait in the gateway, so it does not show that a registration is recent. */
    private final Cache<QueryId, Boolean> recentRegistrations = Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMillis(MAX_UNPOLLED_MILLIS))
            .build();

    /** The users of the inactive registrations whose first poll waits for a limit. */
    private final Cache<QueryId, String> blockedStarts = Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMillis(MAX_UNPOLLED_MILLIS))
            .build();

    /** The times of the admitted first polls. Each counts until a listing would show the query's start. */
    @GuardedBy("this")
    private final Map<QueryId, Long> startNanoTimes = new HashMap<>();

    public synchronized void add(QuerySummary query) {
        if (query.elapsedMillis() < MAX_UNPOLLED_MILLIS) {
            recentRegistrations.put(query.queryId(), true);
        }
        queries.put(query.queryId(), query);
        localChanges.put(query.queryId(), new LocalChange(query, System.nanoTime()));
    }

    /** Adds another gateway's recent registration, unless a listing or a relayed response has shown a later state. */
    public synchronized void addIfUnknown(QuerySummary query) {
        QueryId queryId = query.queryId();
        recentRegistrations.put(queryId, true);
        if (!queries.containsKey(queryId) && !localChanges.containsKey(queryId) && !endedIds.contains(queryId)) {
            add(query);
        }
    }

    public synchronized void remove(QueryId queryId) {
        queries.remove(queryId);
        blockedStarts.invalidate(queryId);
        localChanges.put(queryId, new LocalChange(null, System.nanoTime()));
    }

    synchronized void replaceAll(List<QuerySummary> listing, long requestNanoTime) {
        queries.clear();
        endedIds.clear();
        for (QuerySummary query : listing) {
            if (query.isLive()) {
                queries.put(query.queryId(), query);
            } else {
                endedIds.add(query.queryId());
            }
        }
        localChanges.values().removeIf(change -> change.nanoTime() - requestNanoTime < 0);
        startNanoTimes
                .values()
                .removeIf(
                        nanoTime -> Duration.ofNanos(requestNanoTime - nanoTime).toMillis() > MAX_UNPOLLED_MILLIS);
        localChanges.forEach((queryId, change) -> queries.compute(queryId, (_, _) -> change.query()));
    }

    public synchronized int getCount() {
        return queries.size();
    }

    /** Counts the queries that take part in limits and load, which a registration that nobody polls does not. */
    public synchronized long countActive(Predicate<String> users) {
        return queries.values().stream()
                .filter(query -> users.test(query.user()))
                .filter(this::isActive)
                .count();
    }

    public synchronized boolean isActive(QuerySummary query) {
        return !QuerySummary.UNPOLLED_REASON.equals(query.waitReason())
                || query.elapsedMillis() < MAX_UNPOLLED_MILLIS
                || recentRegistrations.getIfPresent(query.queryId()) != null
                || startNanoTimes.containsKey(query.queryId());
    }

    /** Returns the query if the latest listing shows that it has not started. */
    public synchronized Optional<QuerySummary> findUnpolled(QueryId queryId) {
        return Optional.ofNullable(queries.get(queryId))
                .filter(query -> QuerySummary.UNPOLLED_REASON.equals(query.waitReason()));
    }

    public synchronized void recordStart(QueryId queryId) {
        blockedStarts.invalidate(queryId);
        startNanoTimes.put(queryId, System.nanoTime());
    }

    public void recordBlockedStart(QuerySummary query) {
        blockedStarts.put(query.queryId(), query.user());
    }

    public boolean isStartBlocked(QueryId queryId) {
        return blockedStarts.getIfPresent(queryId) != null;
    }

    public long countBlockedStarts(Predicate<String> users) {
        return blockedStarts.asMap().values().stream().filter(users).count();
    }

    public synchronized Optional<QuerySummary> find(QueryId queryId) {
        return Optional.ofNullable(queries.get(queryId));
    }

    public synchronized boolean contains(QueryId queryId) {
        return queries.containsKey(queryId);
    }

    /** Returns whether a listing has shown the query in a state that follows its logged start. Planning can precede that. */
    public synchronized boolean hasStarted(QueryId queryId) {
        QuerySummary query = queries.get(queryId);
        return query != null && (query.state().equals("RUNNING") || query.hasEnded());
    }

    public synchronized boolean isUnfinished(QueryId queryId) {
        QuerySummary query = queries.get(queryId);
        return query != null && !query.hasEnded();
    }

    public synchronized List<QuerySummary> getAll() {
        return List.copyOf(queries.values());
    }
}
