package dev.bobbin.connectors.iceberg.scan;

import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.expressions.And;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expression.Operation;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Or;
import org.apache.iceberg.expressions.UnboundPredicate;

/**
 * Before 1970, writers that use the Iceberg library put a timestamp 0.999999 s after the start of its hour, day, month or year in
 * the previous partition. This adjusts a filter, so that its projection to partitions also holds for such a row.
 *
 * @param columns the names of the timestamp columns
 * @param strict whether the filter may accept fewer rows, instead of more
 */
record MisplacedTimestamps(Set<String> columns, boolean strict) {
    private static final long OFFSET_MICROS = 999_999;
    private static final long MICROS_PER_HOUR = TimeUnit.HOURS.toMicros(1);

    /** @param filter has no negation */
    Expression adjustFilter(Expression filter) {
        return switch (filter) {
            case And and -> Expressions.and(adjustFilter(and.left()), adjustFilter(and.right()));
            case Or or -> Expressions.or(adjustFilter(or.left()), adjustFilter(or.right()));
            case UnboundPredicate<?> predicate
            when isAffected(predicate.op()) && columns.contains(predicate.ref().name()) -> adjustPredicate(predicate);
            default -> filter;
        };
    }

    private boolean isAffected(Operation operation) {
        return switch (operation) {
            case LT, LT_EQ, NOT_EQ -> strict;
            case GT, GT_EQ, EQ, IN -> !strict;
            default -> false;
        };
    }

    /** Only a literal from the previous partition's last microsecond to the misplaced value can distinguish the two. */
    private Expression adjustPredicate(UnboundPredicate<?> predicate) {
        LongSummaryStatistics hourStarts = new LongSummaryStatistics();
        for (var literal : predicate.literals()) {
            long micros = (Long) literal.value();
            long hourStart = Math.floorDiv(micros + 1, MICROS_PER_HOUR) * MICROS_PER_HOUR;
            if (hourStart < 0 && micros <= hourStart + OFFSET_MICROS) {
                hourStarts.accept(hourStart);
            }
        }
        if (hourStarts.getCount() == 0) {
            return predicate;
        }
        String name = predicate.ref().name();
        long minMicros = hourStarts.getMin() - 1;
        long maxMicros = hourStarts.getMax() + OFFSET_MICROS;
        Expression range = Expressions.and(
                Expressions.greaterThanOrEqual(name, minMicros), Expressions.lessThanOrEqual(name, maxMicros));
        return strict ? Expressions.and(predicate, range.negate()) : Expressions.or(predicate, range);
    }
}
