package dev.bobbin.gateway.history;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.protocol.QuerySummary;
import java.util.LinkedHashMap;
import java.util.List;

/** The query states that are not in the store yet. When it is full, the oldest is dropped. */
public final class HistoryBuffer {
    private static final int CAPACITY = 50_000;

    @GuardedBy("this")
    private final LinkedHashMap<QueryId, QuerySummary> queries = new LinkedHashMap<>();

    @GuardedBy("this")
    private long droppedCount;

    public synchronized void add(QuerySummary query) {
        queries.merge(
                query.queryId(),
                query,
                (previous, next) ->
                        Finality.of(previous) == Finality.ENDED ? previous : Finality.selectLatest(next, previous));
        if (queries.size() > CAPACITY) {
            queries.pollFirstEntry();
            droppedCount++;
        }
    }

    synchronized List<QuerySummary> getAll() {
        return List.copyOf(queries.values());
    }

    synchronized boolean contains(QueryId queryId) {
        return queries.containsKey(queryId);
    }

    /** Removes the states that have not been superseded meanwhile. */
    synchronized void removeSaved(List<QuerySummary> saved) {
        saved.forEach(query -> queries.remove(query.queryId(), query));
    }

    public synchronized int getSize() {
        return queries.size();
    }

    public synchronized long getDroppedCount() {
        return droppedCount;
    }
}
