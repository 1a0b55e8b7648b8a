package dev.bobbin.gateway.api;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.bobbin.core.error.Failure;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.StatementEffect;
import dev.bobbin.http.protocol.StatementResponse;
import io.trino.grammar.sql.SqlBaseLexer;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Selects the responses that a client with expired credentials may get. Clients report status 401 as a failure, so the poll of a
 * statement that may still take effect is answered until it has an outcome.
 */
final class OutcomeFilter {
    private static final String OMITTED_PLAN =
            "The change is committed. Its plan is omitted, because the credentials are no longer valid";

    private static final Pattern ANALYZED_WRITE = Pattern.compile(
            "EXPLAIN ANALYZE (VERBOSE )?(INSERT|UPDATE|DELETE|MERGE|CREATE|ALTER|TRUNCATE)\\b",
            Pattern.CASE_INSENSITIVE);
    private static final int ANALYZED_WRITE_TOKEN_COUNT = 4;

    private record ErrorName(String errorName) {}

    private record Statistics(String state) {}

    /** A response without its rows, which are skipped while it is parsed. */
    private record Envelope(
            Statistics stats,
            @Nullable String updateType,
            @Nullable ErrorName error) {}

    private OutcomeFilter() {}

    /**
     * Returns a leader's {@code reply} without anything that was read from a table, or empty if the statement has no effect.
     *
     * @param submission whether the reply is that of {@code submit_query}, whose only row is the query's ID
     * @param unknownOutcome the response to fail if the statement has finished with an unknown effect
     */
    static Optional<HttpReply> filterReply(HttpReply reply, boolean submission, StatementResponse unknownOutcome) {
        if (reply.status() != HttpStatus.OK_200) {
            return Optional.of(reply);
        }
        // A cluster of release 0.2.0 does not send this header.
        String effect = reply.headers().get(ProtocolHeaders.EFFECT);
        if (!submission && StatementEffect.NONE.name().equals(effect)) {
            return Optional.empty();
        }
        Envelope envelope = reply.parseJson(Envelope.class);
        if (envelope.error() != null) {
            // Any other message can quote a value.
            return envelope.error().errorName().equals(GatewayErrorCode.COMMIT_OUTCOME_UNKNOWN.name())
                    ? Optional.of(reply)
                    : Optional.empty();
        }
        boolean hasResult = envelope.stats().state().equals("FINISHING")
                || envelope.stats().state().equals("FINISHED");
        // The only row of an update is its row count.
        if (!hasResult || submission || envelope.updateType() != null) {
            return Optional.of(reply);
        }
        if (StatementEffect.UNKNOWN.name().equals(effect)) {
            return Optional.of(
                    unknownOutcome.fail(
                            Failure.of(
                                    GatewayErrorCode.COMMIT_OUTCOME_UNKNOWN,
                                    "The credentials are no longer valid, so the result is omitted. If the statement is a write, it is committed")));
        }
        return StatementEffect.CHANGE.name().equals(effect) ? Optional.of(omitPlan(reply)) : Optional.empty();
    }

    /** Marks the reply of a 0.2.0 leader to EXPLAIN ANALYZE of a write, the only change whose result has no {@code updateType}. */
    static HttpReply addMissingEffect(HttpReply reply, String sql) {
        SqlBaseLexer lexer = new SqlBaseLexer(CharStreams.fromString(sql));
        lexer.removeErrorListeners();
        String prefix = Stream.generate(lexer::nextToken)
                .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL)
                .limit(ANALYZED_WRITE_TOKEN_COUNT)
                .map(Token::getText)
                .collect(joining(" "));
        if (reply.headers().contains(ProtocolHeaders.EFFECT)) {
            return reply;
        }
        if (ANALYZED_WRITE.matcher(prefix).lookingAt()) {
            return reply.withHeader(ProtocolHeaders.EFFECT, StatementEffect.CHANGE.name());
        }
        // Such a leader does not show the text of a prepared statement.
        return Ascii.toUpperCase(prefix).startsWith("EXECUTE ")
                ? reply.withHeader(ProtocolHeaders.EFFECT, StatementEffect.UNKNOWN.name())
                : reply;
    }

    /** Replaces the result of EXPLAIN ANALYZE. */
    private static HttpReply omitPlan(HttpReply reply) {
        ObjectNode body = reply.parseJson(ObjectNode.class);
        if (body.has("data")) {
            body.putArray("data").addArray().add(OMITTED_PLAN);
        }
        return new HttpReply(reply.status(), reply.headers(), Json.MAPPER.writeValueAsBytes(body));
    }
}
