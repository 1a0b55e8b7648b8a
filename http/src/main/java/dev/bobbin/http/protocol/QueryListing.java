package dev.bobbin.http.protocol;

import dev.bobbin.core.id.QueryId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/query?endedSince=EPOCH_MILLIS} on a leader: its live queries, and those that ended since then.
 *
 * @param epochMillis the leader's clock before it made the list
 * @param unreadQueryIds the finished queries whose result a client may still need; null from a cluster of release 0.2.0 or earlier
 * @param draining whether the cluster has logged the gateways' drain; null from those releases too
 * @param continueAfter the parameter {@code after} of the next page; null on the last page, or without the parameter {@code pageBytes}
 */
public record QueryListing(
        long epochMillis,
        List<QuerySummary> queries,
        @Nullable List<QueryId> unreadQueryIds,
        @Nullable Boolean draining,
        @Nullable QueryId continueAfter) {
    /** Returns the queries that a drain waits for. Without {@code unreadQueryIds}, any finished query outside {@code killedIds} may have an unread result. */
    public List<QueryId> listBlockingQueryIds(Set<QueryId> killedIds) {
        return Stream.concat(
                        queries.stream()
                                .filter(query -> query.isLive()
                                        || (unreadQueryIds == null
                                                && query.state().equals("FINISHED")
                                                && !killedIds.contains(query.queryId())))
                                .map(QuerySummary::queryId),
                        Stream.ofNullable(unreadQueryIds).flatMap(List::stream))
                .toList();
    }
}
