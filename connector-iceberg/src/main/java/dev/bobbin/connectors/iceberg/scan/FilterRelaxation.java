package dev.bobbin.connectors.iceberg.scan;

import java.util.Set;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;

/** Weakens the library's filters. */
final class FilterRelaxation {
    private FilterRelaxation() {}

    /** Returns a filter that accepts every row that {@code filter} accepts, and names none of {@code columns}. */
    static Expression ignoreColumns(Expression filter, Set<String> columns) {
        return columns.isEmpty() ? filter : removePredicates(Expressions.rewriteNot(filter), columns);
    }

    private static Expression removePredicates(Expression filter, Set<String> columns) {
        return switch (filter) {
            case And and ->
                Expressions.and(removePredicates(and.left(), columns), removePredicates(and.right(), columns));
            case Or or -> Expressions.or(removePredicates(or.left(), columns), removePredicates(or.right(), columns));
            case UnboundPredicate<?> predicate
            when columns.contains(predicate.ref().name()) -> Expressions.alwaysTrue();
            default -> filter;
        };
    }
}
