package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.AttemptAudit;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.history.ReportedAttempt;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Reads a query's report from the cluster that owns it. Unlike a system table, that needs no task and no spool space. */
record AttemptReader(GatewayConnection connection) {
    AttemptAudit readAudit(String user, String queryId) throws IOException, InterruptedException {
        JsonNode report = readReport(user, queryId);
        return AttemptAudit.summarize(
                parseAttempts(report),
                report.requiredAt("/statistics/recomputedTaskCount").asLong());
    }

    static List<ReportedAttempt> parseAttempts(JsonNode report) {
        // One offset for all attempts keeps their order exact.
        long offsetMillis = Interval.convertEpochMillis(0);
        return report.required("attempts")
                .valueStream()
                .map(attempt -> parseAttempt(attempt, offsetMillis))
                .toList();
    }

    JsonNode readReport(String user, String queryId) throws IOException, InterruptedException {
        long deadlineMillis = Interval.readClockMillis() + GatewayConnection.RETRY_TIMEOUT.toMillis();
        do {
            JsonNode report = connection.fetch(user, "/api/v1/queries/" + queryId, HttpRequest.newBuilder());
            // Without a leader the gateway returns only the summary in its history.
            if (report.has("attempts")) {
                return report;
            }
            Thread.sleep(GatewayConnection.RETRY_DELAY.multipliedBy(5));
        } while (Interval.readClockMillis() < deadlineMillis);
        throw new IOException("The cluster does not report query " + queryId);
    }

    private static ReportedAttempt parseAttempt(JsonNode attempt, long offsetMillis) {
        long startMillis = attempt.required("startEpochMillis").asLong();
        long endMillis =
                Math.max(startMillis, attempt.required("endEpochMillis").asLong());
        return new ReportedAttempt(
                attempt.required("stageId") + "." + attempt.required("taskIndex"),
                attempt.required("workerId").asString(),
                attempt.required("state").asString(),
                attempt.required("speculative").asBoolean(),
                new Interval(startMillis + offsetMillis, endMillis + offsetMillis),
                attempt.path("error").asString(null));
    }
}
