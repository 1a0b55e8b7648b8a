package dev.bobbin.gateway.routing;

import io.trino.grammar.sql.SqlBaseLexer;
import io.trino.grammar.sql.SqlBaseParser;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Statement;
import java.util.Arrays;
import java.util.Optional;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/** Parses only the short {@code CALL} and {@code EXECUTE} statements, because a syntax tree is far larger than its text. */
final class CallParser {
    /** A call of a {@link RuntimeProcedure} has about 20 tokens. */
    private static final int MAX_TOKEN_COUNT = 200;

    /** A state of the parser's static prediction cache takes about 4 kB. */
    private static final int MAX_PREDICTION_STATE_COUNT = 2000;

    /** The parser also buffers comments and white space. */
    private static final int MAX_HIDDEN_TOKEN_COUNT = 10_000;

    private CallParser() {}

    /** Returns empty for any other statement, and for a syntax error, which a cluster reports. */
    static Optional<Statement> parseCall(String sql) {
        try {
            return isShortCall(sql)
                    ? Optional.of(new SqlParser((_, parser) -> limitPredictionCache(parser)).createStatement(sql))
                    : Optional.empty();
        } catch (RuntimeException e) {
            // Some syntax errors, such as "grouping()", are not a ParsingException.
            return Optional.empty();
        }
    }

    private static boolean isShortCall(String sql) {
        SqlBaseLexer lexer = new SqlBaseLexer(CharStreams.fromString(sql));
        lexer.removeErrorListeners();
        int tokenCount = 0;
        int hiddenTokenCount = 0;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (token.getChannel() != Token.DEFAULT_CHANNEL) {
                hiddenTokenCount++;
                continue;
            }
            tokenCount++;
            if (tokenCount > MAX_TOKEN_COUNT
                    || (tokenCount == 1
                            && token.getType() != SqlBaseLexer.CALL
                            && token.getType() != SqlBaseLexer.EXECUTE)) {
                return false;
            }
        }
        return tokenCount > 0 && hiddenTokenCount <= MAX_HIDDEN_TOKEN_COUNT;
    }

    private static void limitPredictionCache(SqlBaseParser parser) {
        if (Arrays.stream(parser.getInterpreter().decisionToDFA)
                        .mapToInt(dfa -> dfa.states.size())
                        .sum()
                > MAX_PREDICTION_STATE_COUNT) {
            parser.getInterpreter().clearDFA();
        }
    }
}
