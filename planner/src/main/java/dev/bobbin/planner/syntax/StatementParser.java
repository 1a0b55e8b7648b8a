package dev.bobbin.planner.syntax;

import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import io.trino.grammar.sql.SqlBaseBaseListener;
import io.trino.grammar.sql.SqlBaseParser;
import io.trino.sql.parser.ParsingException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Statement;
import org.antlr.v4.runtime.BufferedTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/** Parses a statement, and applies the limits on its length and depth. */
public final class StatementParser {
    /** A state takes about 4 kB. */
    private static final PredictionCache PREDICTIONS = new PredictionCache(30_000);

    private StatementParser() {}

    public static ParsedStatement parse(String sql) {
        if (sql.length() > QueryLimits.MAX_TEXT_LENGTH) {
            throw new BobbinException(
                    StandardErrorCode.QUERY_TEXT_TOO_LARGE,
                    "Query text length (%s) exceeds the maximum length (%s)"
                            .formatted(sql.length(), QueryLimits.MAX_TEXT_LENGTH));
        }
        SourceTextListener sourceText = new SourceTextListener();
        SqlParser sqlParser = new SqlParser((lexer, parser) -> {
            PREDICTIONS.attach(lexer, parser);
            guardParser(parser);
            sourceText.attach(parser);
        });
        try {
            Statement statement = createStatement(sqlParser, sql);
            checkDepth(statement, 0);
            return sourceText.addSourceText(statement);
        } catch (ParsingException e) {
            // The parser reports its own stack overflow as a syntax error.
            Failure failure = Failure.of(
                    e.getErrorMessage().contains("stack overflow while parsing")
                            ? SemanticErrorCode.STACK_OVERFLOW
                            : StandardErrorCode.SYNTAX_ERROR,
                    e.getErrorMessage());
            throw new BobbinException(SemanticErrors.addLocation(failure, e.getLineNumber(), e.getColumnNumber()), e);
        }
    }

    /** The grammar accepts some text that the constructors of the syntax tree refuse, such as {@code grouping()}. */
    private static Statement createStatement(SqlParser sqlParser, String sql) {
        try {
            return sqlParser.createStatement(sql);
        } catch (IllegalArgumentException e) {
            throw new BobbinException(StandardErrorCode.SYNTAX_ERROR, String.valueOf(e.getMessage()), e);
        }
    }

    /** Parsing time grows faster than the depth of parentheses, so that is checked first; a timeout also stops it. */
    private static void guardParser(SqlBaseParser parser) {
        BufferedTokenStream tokens = (BufferedTokenStream) parser.getTokenStream();
        tokens.fill();
        int depth = 0;
        for (Token token : tokens.getTokens()) {
            depth += switch (token.getText()) {
                case "(", "[" -> 1;
                case ")", "]" -> -1;
                default -> 0;
            };
            if (depth > QueryLimits.MAX_PARENTHESIS_DEPTH) {
                Failure failure = Failure.of(
                        SemanticErrorCode.STACK_OVERFLOW,
                        "Parentheses are nested more than %s levels deep".formatted(QueryLimits.MAX_PARENTHESIS_DEPTH));
                throw new BobbinException(
                        SemanticErrors.addLocation(failure, token.getLine(), token.getCharPositionInLine() + 1), null);
            }
        }
        parser.addParseListener(new SqlBaseBaseListener() {
            @Override
            public void enterEveryRule(ParserRuleContext rule) {
                ThreadControl.yieldIfNeeded();
            }
        });
    }

    private static void checkDepth(Node node, int depth) {
        if (depth > QueryLimits.MAX_NESTING_DEPTH) {
            throw createError(
                    SemanticErrorCode.STACK_OVERFLOW,
                    node,
                    "Statement is nested more than %s levels deep",
                    QueryLimits.MAX_NESTING_DEPTH);
        }
        for (Node child : node.getChildren()) {
            checkDepth(child, depth + 1);
        }
    }
}
