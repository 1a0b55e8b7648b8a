package dev.bobbin.gateway.queue;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.gateway.routing.StatementRoute;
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
        return new QueuedQuery(createQueryId(statement.session().startEpochMillis()), createRandomHex(16), statement);
    }

    /** Returns an ID for a statement that no cluster has registered. */
    public static QueryId createQueryId(long epochMillis) {
        return new QueryId(formatIdPrefix(epochMillis) + "_" + createRandomHex(8) + "_" + ClusterDefinition.GATEWAY_ID);
    }

    static String formatIdPrefix(long epochMillis) {
        return ID_TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
    }

    private static String createRandomHex(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    QueuedQueryHandle createHandle(StatementRoute route, Duration waitTime) {
        return new QueuedQueryHandle(
                queryId,
                slug,
                statement.baseUri(),
                route,
                QuerySummary.ofQueued(queryId, statement.session(), statement.sql(), null),
                SessionProperties.getMaxRunTime(statement.session()),
                System.nanoTime() - waitTime.toNanos());
    }

    /** A detached statement's ID is its default idempotency key, in case a client replays its old URL after a restore of the store. A resume needs none, since only one call gets a checkpoint. */
    ClientStatement createClusterStatement() {
        ClientStatement conditional = statement.withHeader(
                ProtocolHeaders.CANCELLATION_KEYS, String.join(",", QueueCancellation.listKeys(this)));
        return SessionProperties.getValue(statement.session(), SessionProperties.DETACHED)
                        && SessionProperties.getValue(statement.session(), SessionProperties.IDEMPOTENCY_KEY)
                                .isEmpty()
                        && !RuntimeProcedure.RESUME_QUERY.isCalled(
                                statement.sql(), statement.session().preparedStatements())
                ? conditional.withHeader(
                        ProtocolHeaders.SESSION, SessionProperties.IDEMPOTENCY_KEY.name() + "=" + queryId)
                : conditional;
    }
}
