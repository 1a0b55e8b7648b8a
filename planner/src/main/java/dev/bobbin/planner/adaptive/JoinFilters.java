package dev.bobbin.planner.adaptive;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.spi.scan.RangePruner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** The runtime filters that pass through a join to each of its inputs. */
record JoinFilters(List<PushedFilter> left, List<PushedFilter> right) {
    private static final Map<String, Boolean> FIRST_IS_GREATER = Map.of(
            Operators.GREATER_THAN, true,
            Operators.GREATER_THAN_OR_EQUAL, true,
            Operators.LESS_THAN, false,
            Operators.LESS_THAN_OR_EQUAL, false);

    static JoinFilters of(Join join, List<PushedFilter> outputFilters) {
        JoinType type = join.type();
        int leftCount = join.left().getOutputTypes().size();
        int rightCount = join.right().getOutputTypes().size();
        JoinFilters filters = new JoinFilters(new ArrayList<>(), new ArrayList<>());
        for (PushedFilter filter : PushedFilter.mapColumns(outputFilters, join.outputColumns()::get)) {
            // A side that is padded with nulls takes no filter: dropping its rows would create padded ones.
            if (filter.column() < leftCount && type != JoinType.RIGHT && type != JoinType.FULL) {
                filters.left.add(filter);
            } else if (filter.column() >= leftCount
                    && filter.column() < leftCount + rightCount
                    && type != JoinType.LEFT
                    && type != JoinType.FULL) {
                filters.right.add(filter.withColumn(filter.column() - leftCount));
            }
            if (returnsOnlyMatches(type)) {
                for (JoinKey key : join.keys()) {
                    if (filter.column() == key.leftColumn()) {
                        filters.right.add(filter.withColumn(key.rightColumn()));
                    } else if (filter.column() == leftCount + key.rightColumn()) {
                        filters.left.add(filter.withColumn(key.leftColumn()));
                    }
                }
            }
        }
        return filters;
    }

    static boolean returnsOnlyMatches(JoinType type) {
        return type == JoinType.INNER || type == JoinType.LEFT_SEMI || type == JoinType.RIGHT_SEMI;
    }

    /** Returns whether left rows without a match have no effect, so that the right keys can filter them. */
    static boolean ignoresUnmatchedLeftRows(JoinType type) {
        return returnsOnlyMatches(type) || type == JoinType.RIGHT || type == JoinType.RIGHT_ANTI;
    }

    /** Returns the left filters followed by the join's own, whose keys are those of the right input. */
    List<PushedFilter> addOwnFilters(Join join, IntFunction<PushedFilter.Keys> keysByRightColumn) {
        List<PushedFilter> filters = new ArrayList<>(left);
        if (ignoresUnmatchedLeftRows(join.type())) {
            join.getPartitionKeys().stream()
                    .filter(key -> !key.nullsEqual())
                    .forEach(key -> filters.add(new PushedFilter(
                            key.leftColumn(), keysByRightColumn.apply(key.rightColumn()), true, null)));
            if (join.keys().isEmpty()) {
                Expressions.splitConjuncts(join.filter())
                        .forEach(conjunct -> addBound(join, conjunct, keysByRightColumn, filters));
            }
        }
        return filters;
    }

    /** Adds a filter if {@code conjunct} compares a left column with a value of the right input, such as a scalar sub-query. */
    private static void addBound(
            Join join,
            Expression conjunct,
            IntFunction<PushedFilter.Keys> keysByRightColumn,
            List<PushedFilter> filters) {
        if (!(conjunct instanceof Expression.Call call && FIRST_IS_GREATER.containsKey(call.name()))) {
            return;
        }
        int leftCount = join.left().getOutputTypes().size();
        for (int side = 0; side < 2; side++) {
            Expression operand = call.arguments().get(side);
            Expression value = call.arguments().get(1 - side);
            int column = RangePruner.findSourceColumn(operand);
            int firstValueColumn = Expressions.getReferencedColumns(value).nextSetBit(0);
            if (column >= 0
                    && column < leftCount
                    && firstValueColumn >= leftCount
                    && operand.type().equals(value.type())
                    && RuntimeFilter.canBound(value.type())
                    && CallProperties.isDeterministic(value)) {
                PushedFilter.Keys keys = keysByRightColumn.apply(firstValueColumn - leftCount);
                filters.add(new PushedFilter(
                        column,
                        new PushedFilter.Keys(keys.size(), keys.filtered(), false, keys.source()),
                        true,
                        new PushedFilter.Bound(
                                FIRST_IS_GREATER.get(call.name()).equals(side == 0)
                                        ? RuntimeFilter.Comparison.AT_LEAST
                                        : RuntimeFilter.Comparison.AT_MOST,
                                Expressions.mapColumns(value, index -> index - leftCount))));
            }
        }
    }
}
