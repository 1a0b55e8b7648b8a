package dev.bobbin.cli.sql;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL text, split at the semicolons that are outside literals, quoted identifiers, comments and function bodies.
 *
 * @param statements those that end with a semicolon and are not only comments
 * @param remainder the text after the last semicolon, or empty if it is only comments
 */
record StatementSplitter(List<String> statements, String remainder) {
    private static final Pattern TOKEN = Pattern.compile(
            "(?<comment>--[^\\r\\n]*+|/\\*.*?\\*/)|/\\*.*+|'[^']*+'?|\"[^\"]*+\"?|\\w++|\\S", Pattern.DOTALL);

    static StatementSplitter split(String text) {
        List<String> statements = new ArrayList<>();
        int start = 0;
        boolean hasCode = false;
        FunctionBodyTracker bodies = new FunctionBodyTracker();
        for (Matcher token = TOKEN.matcher(text); token.find(); ) {
            if (token.start("comment") >= 0) {
                continue;
            }
            bodies.addToken(Ascii.toUpperCase(token.group()));
            if (text.charAt(token.start()) == ';' && !bodies.isInsideBlock()) {
                if (hasCode) {
                    statements.add(text.substring(start, token.start()).strip());
                }
                start = token.end();
                hasCode = false;
                bodies = new FunctionBodyTracker();
            } else {
                hasCode = true;
            }
        }
        return new StatementSplitter(statements, hasCode ? text.substring(start).strip() : "");
    }

    /** Returns the statements, including a last one without a semicolon. */
    List<String> listAll() {
        List<String> all = new ArrayList<>(statements);
        if (!remainder.isEmpty()) {
            all.add(remainder);
        }
        return all;
    }
}
