package dev.bobbin.cli.sql;

import java.util.Set;

/** Follows the tokens of a statement, to tell whether a semicolon is inside the {@code BEGIN ... END} of an inline function. */
final class FunctionBodyTracker {
    /** The tokens that a nested statement can follow. Elsewhere {@code BEGIN} is an identifier. */
    private static final Set<String> STATEMENT_PREDECESSORS =
            Set.of(";", ":", "BEGIN", "THEN", "ELSE", "DO", "LOOP", "REPEAT");
    /** After {@code END}, these close a control statement instead of a block. */
    private static final Set<String> CONTROL_KEYWORDS = Set.of("IF", "CASE", "LOOP", "WHILE", "REPEAT");

    private String previousToken = "";
    private boolean hasFunctionKeyword;
    private boolean expectsBody;
    private boolean followsClosingEnd;
    private int blockDepth;
    private int caseExpressionDepth;
    /** The parentheses that are open since {@code RETURNS}, as in the names of a row type's fields. */
    private int returnTypeDepth;

    /** The parentheses that are open inside a block, where no statement can start. */
    private int expressionDepth;

    /** @param token in upper case, and not a comment */
    void addToken(String token) {
        if (followsClosingEnd && !CONTROL_KEYWORDS.contains(token)) {
            blockDepth--;
        }
        followsClosingEnd = startsStatement()
                && token.equals("END")
                && (previousToken.equals(";") || previousToken.equals("BEGIN"));
        switch (token) {
            case "FUNCTION" ->
                hasFunctionKeyword |= Set.of("WITH", "CREATE", "REPLACE").contains(previousToken);
            case "RETURNS" -> expectsBody |= hasFunctionKeyword && previousToken.equals(")");
            case "RETURN" -> expectsBody &= returnTypeDepth > 0;
            case "(", ")" -> {
                int change = token.equals("(") ? 1 : -1;
                returnTypeDepth += expectsBody ? change : 0;
                expressionDepth += blockDepth > 0 ? change : 0;
            }
            case "CASE" ->
                caseExpressionDepth += blockDepth > 0 && !startsStatement() && !previousToken.equals("END") ? 1 : 0;
            case "END" -> caseExpressionDepth = Math.max(0, caseExpressionDepth - 1);
            case "BEGIN" -> {
                if ((expectsBody && returnTypeDepth == 0) || startsStatement()) {
                    blockDepth++;
                    expectsBody = false;
                }
            }
            default -> {}
        }
        previousToken = token;
    }

    private boolean startsStatement() {
        return blockDepth > 0
                && caseExpressionDepth == 0
                && expressionDepth == 0
                && STATEMENT_PREDECESSORS.contains(previousToken);
    }

    boolean isInsideBlock() {
        return blockDepth > 0;
    }
}
