package dev.bobbin.gateway.transfer;

import io.trino.grammar.sql.SqlBaseLexer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/** Recognizes the statements that change nothing by their first tokens. Any statement that it does not recognize counts as a write. */
public final class ReadClassifier {
    private static final int PREFIX_TOKEN_COUNT = 4;
    private static final Set<Integer> QUERY_KEYWORDS = Set.of(
            SqlBaseLexer.SELECT,
            SqlBaseLexer.WITH,
            SqlBaseLexer.VALUES,
            SqlBaseLexer.TABLE,
            SqlBaseLexer.SHOW,
            SqlBaseLexer.DESCRIBE,
            SqlBaseLexer.DESC);

    /** The other keywords of a query can name the table of {@code EXPLAIN ANALYZE ANALYZE}. */
    private static final Set<Integer> RESERVED_QUERY_KEYWORDS =
            Set.of(SqlBaseLexer.SELECT, SqlBaseLexer.WITH, SqlBaseLexer.VALUES, SqlBaseLexer.TABLE);

    private static final Set<Integer> EXPLAIN_KEYWORDS =
            Set.of(SqlBaseLexer.EXPLAIN, SqlBaseLexer.ANALYZE, SqlBaseLexer.VERBOSE);

    private static final Set<Integer> WRITE_KEYWORDS = Set.of(
            SqlBaseLexer.INSERT,
            SqlBaseLexer.UPDATE,
            SqlBaseLexer.DELETE,
            SqlBaseLexer.MERGE,
            SqlBaseLexer.TRUNCATE,
            SqlBaseLexer.CREATE,
            SqlBaseLexer.ALTER,
            SqlBaseLexer.DROP,
            SqlBaseLexer.REFRESH,
            SqlBaseLexer.CALL);

    private ReadClassifier() {}

    public static boolean isRead(String sql, Map<String, String> preparedStatements) {
        List<Token> tokens = readPrefix(sql);
        if (tokens.getFirst().getType() != SqlBaseLexer.EXECUTE) {
            return isQuery(tokens);
        }
        if (tokens.get(1).getType() == SqlBaseLexer.IMMEDIATE && tokens.get(2).getType() != Token.EOF) {
            String literal = tokens.get(2).getText();
            return tokens.get(2).getType() == SqlBaseLexer.STRING
                    && isQuery(readPrefix(
                            literal.substring(1, literal.length() - 1).replace("''", "'")));
        }
        String name = tokens.get(1).getText();
        List<String> candidates = preparedStatements.entrySet().stream()
                .filter(entry -> entry.getKey().replace("\"", "").equalsIgnoreCase(name.replace("\"", "")))
                .map(Map.Entry::getValue)
                .toList();
        return !candidates.isEmpty() && candidates.stream().allMatch(candidate -> isQuery(readPrefix(candidate)));
    }

    /** Returns whether the start of a statement, as a listing has it, proves that it is no read. */
    static boolean isKnownWrite(String sqlPrefix) {
        return WRITE_KEYWORDS.contains(readPrefix(sqlPrefix).getFirst().getType());
    }

    private static boolean isQuery(List<Token> tokens) {
        if (tokens.getFirst().getType() == SqlBaseLexer.EXPLAIN) {
            // A parenthesis begins a query, or the options of an EXPLAIN that runs nothing.
            return tokens.stream()
                    .dropWhile(token -> EXPLAIN_KEYWORDS.contains(token.getType()))
                    .limit(1)
                    .anyMatch(token -> RESERVED_QUERY_KEYWORDS.contains(token.getType())
                            || token.getText().equals("("));
        }
        return QUERY_KEYWORDS.contains(tokens.getFirst().getType())
                || tokens.getFirst().getText().equals("(");
    }

    /** The lexer repeats its end-of-file token, so the result always has {@code PREFIX_TOKEN_COUNT} elements. */
    private static List<Token> readPrefix(String sql) {
        SqlBaseLexer lexer = new SqlBaseLexer(CharStreams.fromString(sql));
        lexer.removeErrorListeners();
        return Stream.generate(lexer::nextToken)
                .filter(token -> token.getChannel() == Token.DEFAULT_CHANNEL)
                .limit(PREFIX_TOKEN_COUNT)
                .toList();
    }
}
