package dev.bobbin.gateway.queue;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A query that waits in the gateways. A cluster gives it a new ID when it is dispatched.
 *
 * @param slug the secret part of its URL
 */
public record QueuedQuery(QueryId queryId, String slug, ClientStatement statement) {
    public static final String PATH = StatementResponse.STATEMENT_PATH + "/queued/{queryId}/{slug}";

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final DateTimeFormatter ID_TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd_HHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);

    static QueuedQuery create(ClientStatement statement) {
        String time =
                ID_TIME_FORMAT.format(Instant.ofEpochMilli(statement.session().startEpochMillis()));
        return new QueuedQuery(
                new QueryId(time + "_" + createRandomHex(8) + "_" + ClusterDefinition.GATEWAY_ID),
                createRandomHex(16),
                statement);
    }

    private static String createRandomHex(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    public String getUser() {
        return statement.session().user();
    }

    Duration getAge() {
        return Duration.ofMillis(
                System.currentTimeMillis() - statement.session().startEpochMillis());
    }

    public QuerySummary summarize(@Nullable String waitReason) {
        return QuerySummary.ofQueued(queryId, statement.session(), statement.sql(), null)
                .withWait(waitReason, System.currentTimeMillis());
    }

    /** Returns whether the query must start without its client, once that has polled it. {@code submit_query} needs its client. */
    boolean isDetached() {
        return SessionProperties.getValue(statement.session(), SessionProperties.DETACHED)
                && statement.headers().stream()
                        .noneMatch(header -> header.name().equals(ProtocolHeaders.SUBMIT_ONLY));
    }

    /** Returns the URL that the client that submitted the query polls. */
    String getPollUri() {
        return statement.baseUri() + StatementResponse.STATEMENT_PATH + "/queued/" + queryId + "/" + slug;
    }

    StatementResponse createWaitResponse(String waitReason) {
        StatementResponse response = new StatementResponse(statement.baseUri(), queryId, "QUEUED");
        long ageMillis = getAge().toMillis();
        response.getStatistics()
                .put("queuedTimeMillis", ageMillis)
                .put("elapsedTimeMillis", ageMillis)
                .put("waitReason", waitReason);
        return response;
    }
}
