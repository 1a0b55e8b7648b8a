package dev.bobbin.functions.sqljson;

import java.util.List;
import java.util.stream.Stream;

/**
 * A node of a SQL/JSON path. Its value is a sequence of items, or a truth value if it is a predicate. The first operand of
 * an accessor, a method or a filter is its base.
 *
 * @param text the member name, function name, regular expression or parameter index that {@code kind} needs
 */
public record PathExpression(Kind kind, String text, List<PathExpression> operands) {
    public enum Kind {
        ROOT,
        CURRENT_ITEM,
        LAST_INDEX,
        /** A value of the PASSING clause, or a literal of the path. */
        PARAMETER,
        MEMBER,
        ALL_MEMBERS,
        DESCENDANTS,
        /** The operands after the base are pairs of a first and a last index. Without them, it selects all elements. */
        ELEMENTS,
        /** The last index of a subscript that has no {@code to}. */
        SAME_INDEX,
        FILTER,
        ARITHMETIC,
        /** A SQL function of one number, or unary plus if {@code text} is empty. */
        NUMERIC_METHOD,
        DOUBLE,
        DATETIME,
        KEY_VALUE,
        SIZE,
        TYPE,
        AND,
        OR,
        NOT,
        IS_UNKNOWN,
        EXISTS,
        COMPARISON,
        STARTS_WITH,
        LIKE_REGEX
    }

    public static PathExpression of(Kind kind, String text, PathExpression... operands) {
        return new PathExpression(kind, text, List.of(operands));
    }

    /** Returns the chain of member names that leads to the only part of the document that this path reads. */
    List<String> getMemberPrefix() {
        List<PathExpression> readers =
                operands.stream().filter(PathExpression::readsRoot).toList();
        if (readers.size() != 1) {
            return List.of();
        }
        List<String> prefix = readers.getFirst().getMemberPrefix();
        return isMemberChain() ? Stream.concat(prefix.stream(), Stream.of(text)).toList() : prefix;
    }

    public boolean containsKind(Kind expected) {
        return kind == expected || operands.stream().anyMatch(operand -> operand.containsKind(expected));
    }

    private boolean readsRoot() {
        return kind == Kind.ROOT || operands.stream().anyMatch(PathExpression::readsRoot);
    }

    private boolean isMemberChain() {
        return kind == Kind.ROOT || (kind == Kind.MEMBER && operands.getFirst().isMemberChain());
    }
}
