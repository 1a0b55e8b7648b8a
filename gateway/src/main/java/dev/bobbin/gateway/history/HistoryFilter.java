package dev.bobbin.gateway.history;

import com.google.common.collect.Range;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.gateway.store.SearchText;
import dev.bobbin.http.protocol.QuerySummary;
import org.jspecify.annotations.Nullable;

/**
 * Selects queries from the history. A null component matches every query.
 *
 * @param requiredOwner the exact user, for a caller who may see only their own queries
 * @param user the user, in any letter case
 * @param canceled whether the error must be, or must not be, {@code USER_CANCELED}
 * @param text a substring of the SQL or the query ID; letter case and the amount of white space do not matter
 * @param endedRange the times in which the query must have ended, with an inclusive lower and an exclusive upper bound
 * @param beforeEpochMillis with {@code beforeQueryId}, the exclusive upper bound of the creation time and the ID, for paging
 */
public record HistoryFilter(
        @Nullable String requiredOwner,
        @Nullable String user,
        @Nullable String clusterId,
        @Nullable String state,
        @Nullable Boolean canceled,
        @Nullable String text,
        @Nullable Range<Long> endedRange,
        long beforeEpochMillis,
        String beforeQueryId,
        int limit) {
    public HistoryFilter {
        text = text == null ? null : SearchText.normalize(text);
    }

    /** @param textMatchesInStore whether the store has found {@code text} in the whole SQL, of which the summary has only a prefix */
    boolean matches(QuerySummary query, boolean textMatchesInStore) {
        String queryId = query.queryId().value();
        return !HistoryStore.isWithdrawn(query)
                && (requiredOwner == null || requiredOwner.equals(query.user()))
                && (user == null || user.equalsIgnoreCase(query.user()))
                && (clusterId == null || clusterId.equals(query.queryId().getClusterId()))
                && (state == null || state.equals(query.state()))
                && (canceled == null
                        || canceled == StandardErrorCode.USER_CANCELED.name().equals(query.errorName()))
                && (endedRange == null
                        || (query.hasEnded()
                                && endedRange.contains(query.createdEpochMillis() + query.elapsedMillis())))
                && (text == null
                        || textMatchesInStore
                        || queryId.contains(text)
                        || SearchText.normalize(query.sql()).contains(text))
                && (query.createdEpochMillis() < beforeEpochMillis
                        || (query.createdEpochMillis() == beforeEpochMillis && queryId.compareTo(beforeQueryId) < 0));
    }

    /** Returns the filter of the page that follows {@code last}. */
    HistoryFilter continueAfter(QuerySummary last) {
        return new HistoryFilter(
                requiredOwner,
                user,
                clusterId,
                state,
                canceled,
                text,
                endedRange,
                last.createdEpochMillis(),
                last.queryId().value(),
                limit);
    }
}
