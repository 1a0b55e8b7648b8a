package dev.bobbin.gateway.history;

import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.http.protocol.QuerySummary;

/** How final a query's state is, in ascending order. The history never replaces a state with a less final one. */
enum Finality {
    LIVE,
    /** A gateway has concluded that the cluster forgot the query. Another may still have seen its end. */
    OUTCOME_UNKNOWN,
    ENDED,
    /** The query is a second registration of a statement, and is omitted from searches, the usage and the events. */
    WITHDRAWN;

    static Finality of(QuerySummary query) {
        if (!query.hasEnded()) {
            return LIVE;
        }
        if (HistoryStore.isWithdrawn(query)) {
            return WITHDRAWN;
        }
        return GatewayErrorCode.QUERY_OUTCOME_UNKNOWN.name().equals(query.errorName()) ? OUTCOME_UNKNOWN : ENDED;
    }

    static QuerySummary selectLatest(QuerySummary recent, QuerySummary earlier) {
        return of(earlier).compareTo(of(recent)) > 0 ? earlier : recent;
    }
}
