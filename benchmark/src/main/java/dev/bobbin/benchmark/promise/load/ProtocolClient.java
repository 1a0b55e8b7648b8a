package dev.bobbin.benchmark.promise.load;

import com.google.common.base.Joiner;
import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.CancellationOutcome;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.history.Observation.PageFetch;
import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Runs one query through the client protocol directly, so that it can fetch a page again and cancel at any request. */
record ProtocolClient(GatewayConnection connection, ClientQuery query, Recorder recorder) {
    /** The outcome of a query whose client reads no row of the result. */
    static final String ABANDONED = "(abandoned)";

    private static final Duration HOLD_POLL_INTERVAL = Duration.ofSeconds(1);

    /**
     * What the client does besides reading each page once.
     *
     * @param cancelPollIndex the poll before which it cancels, or -1
     * @param fetchAgain whether it fetches each page again, at once and after the last one
     * @param holdTime how long it keeps the query live by fetching the first page once a second
     * @param abandon whether it sends no further request once the result is ready
     */
    record Behavior(int cancelPollIndex, boolean fetchAgain, Duration holdTime, boolean abandon) {
        static final Behavior READ_ONCE = holdFirstPage(Duration.ZERO);
        static final Behavior READ_AGAIN = new Behavior(-1, true, Duration.ZERO, false);
        static final Behavior ABANDON = new Behavior(-1, false, Duration.ZERO, true);

        static Behavior cancelBeforePoll(int pollIndex) {
            return new Behavior(pollIndex, false, Duration.ZERO, false);
        }

        static Behavior holdFirstPage(Duration holdTime) {
            return new Behavior(-1, false, holdTime, false);
        }
    }

    void execute(Behavior behavior) throws InterruptedException {
        try {
            String session = Joiner.on(',').withKeyValueSeparator('=').join(query.sessionProperties());
            JsonNode response = connection.fetch(
                    query.user(),
                    "/v1/statement",
                    HttpRequest.newBuilder()
                            .POST(BodyPublishers.ofString(query.sql()))
                            .header("X-Trino-Session", session));
            recordStatus(response);
            List<String> pagePaths = new ArrayList<>();
            int cancelStatus = 0;
            for (int pollIndex = 0; response.has("nextUri"); pollIndex++) {
                String path = getNextPath(response);
                if (pollIndex == behavior.cancelPollIndex()) {
                    recorder.recordCancel(CancellationOutcome.SENT);
                    cancelStatus = connection
                            .send(
                                    query.user(),
                                    path,
                                    HttpRequest.newBuilder().DELETE(),
                                    query.changesTable() ? Set.of(204, 409) : Set.of(204))
                            .statusCode();
                }
                response = poll(path);
                recordStatus(response);
                if (behavior.cancelPollIndex() >= 0
                        && pollIndex >= behavior.cancelPollIndex()
                        && contradictsCancel(query, response, behavior, cancelStatus)) {
                    recorder.recordCancel(CancellationOutcome.IGNORED);
                }
                if (!response.path("data").isEmpty()) {
                    if (behavior.abandon()) {
                        recorder.recordError(ABANDONED, null);
                        return;
                    }
                    response.path("data").forEach(row -> recorder.recordRow(row.toString()));
                    recorder.recordPage(describePage(path, response));
                    if (pagePaths.isEmpty()) {
                        holdPage(path, behavior.holdTime());
                    }
                    pagePaths.add(path);
                    if (behavior.fetchAgain() && pollIndex % 2 == 0) {
                        fetchAgain(path);
                    }
                }
            }
            if (behavior.fetchAgain()) {
                for (String path : pagePaths.reversed()) {
                    fetchAgain(path);
                }
            }
        } catch (IOException e) {
            recorder.recordError(QueryError.UNNAMED, e.toString());
        }
    }

    /** After a cancel, a leader may report only an error, a result that was already saved, or after status 409 a commit. */
    static boolean contradictsCancel(ClientQuery query, JsonNode response, Behavior behavior, int cancelStatus) {
        if (cancelStatus == 409 && response.at("/error/errorName").asString("").equals("USER_CANCELED")) {
            return true;
        }
        JsonNode statistics = response.required("stats");
        if (response.has("error") || statistics.required("elapsedTimeMillis").asLong() == 0) {
            return false;
        }
        int savedTaskCount = statistics.required("completedSplits").asInt();
        boolean committing = query.changesTable()
                && savedTaskCount > 0
                && savedTaskCount == statistics.required("totalSplits").asInt();
        // A query starts at its first poll.
        return behavior.cancelPollIndex() == 0
                || (query.changesTable() && cancelStatus == 204 && response.has("columns"))
                || !(response.has("columns") || committing);
    }

    private void holdPage(String path, Duration holdTime) throws IOException, InterruptedException {
        long endMillis = Interval.readClockMillis() + holdTime.toMillis();
        while (Interval.readClockMillis() < endMillis) {
            Thread.sleep(HOLD_POLL_INTERVAL);
            fetchAgain(path);
        }
    }

    private void fetchAgain(String path) throws IOException, InterruptedException {
        long deadlineMillis = Interval.readClockMillis() + GatewayConnection.RETRY_TIMEOUT.toMillis();
        JsonNode response;
        // During a failover the response has no rows and names the same token.
        do {
            response = poll(path);
        } while (response.has("nextUri")
                && getNextPath(response).equals(path)
                && Interval.readClockMillis() < deadlineMillis);
        if (response.has("error")) {
            recordStatus(response);
        } else {
            recorder.recordPage(describePage(path, response));
        }
    }

    private JsonNode poll(String path) throws IOException, InterruptedException {
        return connection.fetch(query.user(), path, HttpRequest.newBuilder());
    }

    private void recordStatus(JsonNode response) {
        recorder.recordStatus(
                response.required("id").asString(),
                response.at("/stats/completedSplits").asLong(0),
                response.at("/stats/elapsedTimeMillis").asLong(0));
        if (response.has("error")) {
            recorder.recordError(
                    response.requiredAt("/error/errorName").asString(),
                    response.requiredAt("/error/message").asString());
        }
    }

    private static PageFetch describePage(String path, JsonNode response) {
        Answer.Builder rows = new Answer.Builder();
        response.path("data").forEach(row -> rows.addRow(row.toString()));
        return new PageFetch(path, response.required("id").asString(), rows.build());
    }

    private static String getNextPath(JsonNode response) {
        URI uri = URI.create(response.required("nextUri").asString());
        return uri.getRawQuery() == null ? uri.getRawPath() : uri.getRawPath() + "?" + uri.getRawQuery();
    }
}
