package dev.bobbin.coordinator.api;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.StatementEffect;
import org.jspecify.annotations.Nullable;

/**
 * A query at one instant.
 *
 * @param slugKey the secret from which the query's URLs are derived; the same on every leader
 * @param waitReason what a queued or stalled query waits for
 * @param result set if and only if the state is FINISHED
 * @param failure set if and only if the state is FAILED
 * @param resultUnread whether the state is FINISHED and a client may still need the result, so that a drain waits for it
 * @param millisSinceStart the time from the logged first poll to the logged end, or to now; 0 if it was never polled
 * @param resumable whether the state is FAILED and {@code resume_query} can continue the query
 * @param successorId the latest query that continues this one, if it was resumed
 */
public record QueryStatus(
        QueryId queryId,
        byte[] slugKey,
        String sql,
        Session session,
        String resourceGroup,
        QueryState state,
        @Nullable String waitReason,
        QueryStatistics statistics,
        @Nullable QueryResult result,
        @Nullable Failure failure,
        boolean resultUnread,
        long millisSinceStart,
        StatementEffect effect,
        boolean resumable,
        @Nullable QueryId successorId) {
    /** Returns whether the query has failed in a way that excludes any effect. */
    public boolean hasFailedWithoutEffect() {
        return failure != null && successorId == null && !failure.hasCode(CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN);
    }
}
