package dev.bobbin.gateway.usage;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.history.QueryHistory;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Links the runs of a resumed statement through the calls of {@code resume_query} in the history, which outlast their cluster's records. */
public final class ResumeLinks {
    private final QueryHistory history;

    public ResumeLinks(QueryHistory history) {
        this.history = history;
    }

    /** Returns the failed query that {@code query} continues. A refused call has none of its work. */
    static Optional<QueryId> findPredecessorId(QuerySummary query) {
        StatementText.Parts parts = StatementText.splitText(query.sql());
        return hasWork(query) || query.state().equals("FINISHED")
                ? RuntimeProcedure.RESUME_QUERY.findQueryId(parts.sql(), parts.preparedStatements())
                : Optional.empty();
    }

    /** A query that reads through a row filter reports its CPU time, but no tasks. */
    private static boolean hasWork(QuerySummary query) {
        return query.taskCount() > 0 || query.cpuMillis() > 0;
    }

    /** Returns the latest run of each of {@code queries} that was resumed. */
    public Map<QueryId, QuerySummary> findLatestRuns(List<QuerySummary> queries) {
        List<QuerySummary> failed = queries.stream()
                .filter(query -> query.state().equals("FAILED")
                        && hasWork(query)
                        && !StandardErrorCode.USER_CANCELED.name().equals(query.errorName()))
                .toList();
        Map<QueryId, QuerySummary> successors = new HashMap<>();
        failed.stream()
                .collect(Collectors.toMap(QuerySummary::user, QuerySummary::createdEpochMillis, Math::min))
                .forEach((user, createdEpochMillis) -> {
                    for (QuerySummary call : history.listResumeCalls(user, createdEpochMillis)) {
                        findPredecessorId(call).ifPresent(queryId -> successors.put(queryId, call));
                    }
                });
        Map<QueryId, QuerySummary> latestRuns = new HashMap<>();
        for (QuerySummary query : failed) {
            // The removals bound this loop, whatever the history holds.
            Map<QueryId, QuerySummary> unvisited = new HashMap<>(successors);
            for (QuerySummary run = unvisited.remove(query.queryId());
                    run != null && run.user().equals(query.user());
                    run = unvisited.remove(run.queryId())) {
                latestRuns.put(query.queryId(), run);
            }
        }
        return latestRuns;
    }

    /** Returns the query that has the statement which {@code query} continues, if it is a resume. */
    public Optional<QuerySummary> findFirstRun(QuerySummary query) {
        return findPredecessorId(query)
                .flatMap(history::find)
                .filter(earlier -> earlier.user().equals(query.user())
                        && earlier.createdEpochMillis() < query.createdEpochMillis())
                .map(earlier -> findFirstRun(earlier).orElse(earlier));
    }
}
