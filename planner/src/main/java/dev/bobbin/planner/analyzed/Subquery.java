package dev.bobbin.planner.analyzed;

import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A query inside an expression. {@code root} has one column.
 *
 * @param outerSymbols the symbols of enclosing queries that it refers to
 */
public record Subquery(Kind kind, AnalyzedNode root, Set<ColumnReference> outerSymbols) {
    /** What the expression computes. The comparisons are true if they hold for some row. */
    public enum Kind {
        SCALAR(null, false),
        EXISTS(null, false),
        IN(Operators.EQUAL, false),
        SOME_NOT_EQUAL(Operators.NOT_EQUAL, false),
        SOME_LESS_THAN(Operators.LESS_THAN, false),
        SOME_LESS_THAN_OR_EQUAL(Operators.LESS_THAN_OR_EQUAL, false),
        SOME_GREATER_THAN(Operators.GREATER_THAN, false),
        SOME_GREATER_THAN_OR_EQUAL(Operators.GREATER_THAN_OR_EQUAL, false),
        SOME_NOT_LESS_THAN(Operators.LESS_THAN, true),
        SOME_NOT_LESS_THAN_OR_EQUAL(Operators.LESS_THAN_OR_EQUAL, true),
        SOME_NOT_GREATER_THAN(Operators.GREATER_THAN, true),
        SOME_NOT_GREATER_THAN_OR_EQUAL(Operators.GREATER_THAN_OR_EQUAL, true);

        private final @Nullable String comparison;
        private final boolean negated;

        Kind(@Nullable String comparison, boolean negated) {
            this.comparison = comparison;
            this.negated = negated;
        }

        /** Returns whether the comparison's result is negated. With NaN, that differs from the opposite comparison. */
        public boolean isNegated() {
            return negated;
        }

        public @Nullable String getComparison() {
            return comparison;
        }
    }
}
