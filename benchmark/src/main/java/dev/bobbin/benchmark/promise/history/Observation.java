package dev.bobbin.benchmark.promise.history;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one client sent and received for one query.
 *
 * @param queryIds the distinct IDs in the responses, with that of a gateway's queue only if the client shows no other
 * @param stalls the intervals above {@code Recorder.MIN_STALL_MILLIS} in which neither a task was saved nor a row arrived
 * @param silences the intervals above that limit without a response from a leader
 * @param attempts the cluster's record of the query, or null if it could not be read
 */
public record Observation(
        ClientKind client,
        ClientQuery query,
        List<String> queryIds,
        Interval interval,
        List<Interval> stalls,
        List<Interval> silences,
        Answer answer,
        CancellationOutcome cancel,
        @Nullable QueryError error,
        List<PageFetch> pageFetches,
        @Nullable AttemptAudit attempts) {
    /** @param name the server's error name, or one of these constants for a failure of the transport or the protocol */
    public record QueryError(String name, String message) {
        public static final String UNNAMED = "(unnamed)";

        /** A stock client's connection was closed in the body of a response. */
        public static final String TRUNCATED = "(truncated)";

        /** A stock client's established connection was closed before a response had begun. */
        public static final String UNANSWERED = "(unanswered)";
    }

    /** A response with rows, or a response to a repeated request for those rows. */
    public record PageFetch(String path, String queryId, Answer rows) {}

    public boolean hasConflict() {
        return hasError("TRANSACTION_CONFLICT");
    }

    public boolean hasError(String errorName) {
        return error != null && error.name().equals(errorName);
    }

    /** Returns whether the error names the call that resumes this query. */
    public boolean hasCheckpoint() {
        return error != null && error.message().contains("CALL system.runtime.resume_query(");
    }

    public Observation withAttempts(AttemptAudit audit) {
        return new Observation(
                client, query, queryIds, interval, stalls, silences, answer, cancel, error, pageFetches, audit);
    }

    /** Returns the observation of a query that has been live since {@code startMillis}, before its client attached. */
    public Observation withStartMillis(long startMillis) {
        Interval lifetime = new Interval(startMillis, interval.endMillis());
        return new Observation(
                client, query, queryIds, lifetime, stalls, silences, answer, cancel, error, pageFetches, attempts);
    }

    /** Returns the cluster in the query's ID. It is empty if the query was refused, or its client shows only a gateway's ID. */
    Optional<String> findCluster() {
        return streamIdSuffixes()
                .filter(cluster -> !cluster.equals("gateway") && !cluster.equals("none"))
                .findFirst();
    }

    /** Returns the last part of each query ID, which names a cluster or the gateway. */
    Stream<String> streamIdSuffixes() {
        return queryIds.stream().map(id -> id.substring(id.lastIndexOf('_') + 1));
    }

    public String describe() {
        return "%s %s (%s, %d to %d ms)"
                .formatted(query.name(), queryIds, client, interval.startMillis(), interval.endMillis());
    }
}
