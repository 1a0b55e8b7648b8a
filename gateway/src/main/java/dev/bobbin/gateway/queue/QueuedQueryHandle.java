package dev.bobbin.gateway.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.routing.StatementRoute;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementResponse;
import java.security.MessageDigest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link QueuedQuery} that a gateway keeps in its heap. The text and the headers stay in the store.
 *
 * @param createdNanos the query's creation in {@link System#nanoTime}, as this gateway estimated it when it loaded the query
 */
public record QueuedQueryHandle(
        QueryId queryId,
        String slug,
        String baseUri,
        StatementRoute route,
        QuerySummary summary,
        Duration maxRunTime,
        long createdNanos) {
    public String getUser() {
        return route.user();
    }

    /** @param requestSlug null for a request that names the query by its ID alone */
    public boolean matchesSlug(@Nullable String requestSlug) {
        return requestSlug == null || MessageDigest.isEqual(slug.getBytes(UTF_8), requestSlug.getBytes(UTF_8));
    }

    Duration getAge() {
        return Duration.ofMillis(System.currentTimeMillis() - summary.createdEpochMillis());
    }

    /** Like {@link #getAge}, without the steps of the clock since this gateway loaded the query. Time limits use it. */
    Duration getWaitTime() {
        return Duration.ofNanos(System.nanoTime() - createdNanos);
    }

    QuerySummary summarize(@Nullable String waitReason) {
        return summary.withWait(waitReason, System.currentTimeMillis());
    }

    /** Returns the URL that the client that submitted the query polls. */
    String getPollUri(String receipt, IssueTime issueTime) {
        return baseUri + StatementResponse.STATEMENT_PATH + "/queued/" + queryId + "/" + slug + receipt
                + issueTime.formatQueryString();
    }

    StatementResponse createWaitResponse(String waitReason) {
        StatementResponse response = new StatementResponse(baseUri, queryId, "QUEUED");
        long ageMillis = getAge().toMillis();
        response.getStatistics()
                .put("queuedTimeMillis", ageMillis)
                .put("elapsedTimeMillis", ageMillis)
                .put("waitReason", waitReason);
        return response;
    }
}
