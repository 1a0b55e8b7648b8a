package dev.bobbin.gateway.transfer;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementText;
import io.trino.grammar.sql.SqlBaseLexer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/** Recognizes the statements that change nothing by their first tokens. Any statement that it does not recognize counts as a write. */
public final class ReadClassifier {
    private static final int PREFIX_TOKEN_COUNT = 4;

    /** The history also has refused calls of {@code resume_query}, which can form a cycle or a chain of any length. */
    private static final int MAX_RUN_COUNT = 100;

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

    /** Also returns true if {@code queryId} resumes a read of the same user. Returns false if {@code findQuery} lacks one of the runs. */
    public static boolean isReadOrResumedRead(QueryId queryId, Function<QueryId, Optional<QuerySummary>> findQuery) {
        return Stream.iterate(
                        findQuery.apply(queryId),
                        Optional::isPresent,
                        run -> run.flatMap(call -> findResumedId(call)
                                .flatMap(findQuery)
                                .filter(earlier -> earlier.user().equals(call.user()))))
                .limit(MAX_RUN_COUNT)
                .anyMatch(run -> isRead(run.orElseThrow()));
    }

    private static Optional<QueryId> findResumedId(QuerySummary query) {
        return findParts(query)
                .flatMap(parts -> RuntimeProcedure.RESUME_QUERY.findQueryId(parts.sql(), parts.preparedStatements()));
    }

    public static boolean isRead(QuerySummary query) {
        return findParts(query)
                .filter(parts -> isRead(parts.sql(), parts.preparedStatements()))
                .isPresent();
    }

    /**
     * A split inside the prepared statement leaves a remainder that can look like any statement. Only the start of the prepared
     * statement is certain, so this returns empty unless that decides.
     */
    private static Optional<StatementText.Parts> findParts(QuerySummary query) {
        return Optional.of(StatementText.splitText(query.sql()))
                .filter(parts -> parts.preparedStatements().isEmpty() || executesName(readPrefix(parts.sql())));
    }

    private static boolean executesName(List<Token> tokens) {
        return tokens.getFirst().getType() == SqlBaseLexer.EXECUTE
                && tokens.get(1).getType() != SqlBaseLexer.IMMEDIATE;
    }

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
