package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.expression.ExpressionSimplifier;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.UniqueKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Filters the input of an aggregate whose calls all have a condition, as {@code max(CASE WHEN c THEN x END)} and {@code count(*)
 * FILTER (WHERE c)} do. That removes the groups in which no call reads a row, so the operators above must ignore such groups.
 */
public final class ConditionalAggregateFilters {
    /** The conditions are evaluated twice for the rows that remain. */
    private static final double MAX_SELECTIVITY = 0.5;

    /** The conversion computes the conditions and the arguments of calls in at most this many nodes. */
    private static final int MAX_INLINED_NODE_COUNT = 2;

    private static final Set<String> NULL_IGNORING_NAMES = Set.of(
            AggregateNames.COUNT, AggregateNames.SUM, AggregateNames.AVG, AggregateNames.MIN, AggregateNames.MAX);

    /** The operators above a node. */
    private interface Consumer {
        Consumer READS_ALL_ROWS = _ -> false;

        /** Returns whether the query's result is the same without the rows that have the literals {@code values} in these columns. */
        boolean ignoresRows(Map<ColumnReference, Expression> values);
    }

    private final ScanCounts scanCounts;
    private final PredicatePushdown pushdown;
    private final ExpressionSimplifier simplifier;
    private final Estimator estimator;

    private ConditionalAggregateFilters(
            LogicalNode root, ColumnAllocator allocator, ExpressionSimplifier simplifier, Estimator estimator) {
        this.scanCounts = new ScanCounts(root);
        this.pushdown = new PredicatePushdown(allocator, simplifier, false);
        this.simplifier = simplifier;
        this.estimator = estimator;
    }

    public static LogicalNode rewrite(
            LogicalNode root,
            BitSet outputIds,
            ColumnAllocator allocator,
            ExpressionSimplifier simplifier,
            Estimator estimator) {
        return new ConditionalAggregateFilters(root, allocator, simplifier, estimator)
                .rewrite(root, outputIds, Consumer.READS_ALL_ROWS);
    }

    /** @param required the IDs of the columns that are read above {@code node} */
    private LogicalNode rewrite(LogicalNode node, BitSet required, Consumer consumer) {
        BitSet inputRequired = Columns.union(required, Columns.getIds(node.getExpressions()));
        if (node instanceof JoinNode join) {
            return join.withSides(
                    rewrite(join.left(), inputRequired, values -> ignoresLeftRows(join, values, consumer)),
                    rewrite(join.right(), inputRequired, values -> ignoresRightRows(join, values, required, consumer)));
        }
        Consumer inputConsumer = switch (node) {
            case FilterNode filter -> values -> rejectsRows(filter.conjuncts(), values) || consumer.ignoresRows(values);
            case ComputeNode compute -> values -> consumer.ignoresRows(addComputedValues(compute, values));
            default -> Consumer.READS_ALL_ROWS;
        };
        LogicalNode rewritten = node.rewriteInputs(input -> rewrite(input, inputRequired, inputConsumer));
        return rewritten instanceof AggregateNode aggregate ? addFilter(aggregate, consumer) : rewritten;
    }

    private boolean ignoresLeftRows(JoinNode join, Map<ColumnReference, Expression> values, Consumer consumer) {
        return (join.kind().requiresMatch() && rejectsRows(join.conjuncts(), values))
                || (join.kind() != JoinKind.FULL && consumer.ignoresRows(values));
    }

    private boolean ignoresRightRows(
            JoinNode join, Map<ColumnReference, Expression> values, BitSet required, Consumer consumer) {
        return switch (join.kind()) {
            case INNER -> rejectsRows(join.conjuncts(), values) || consumer.ignoresRows(values);
            case LEFT -> rejectsRows(join.conjuncts(), values) || equalsPadding(join, values, required);
            case SEMI, ANTI, MARK -> rejectsRows(join.conjuncts(), values);
            case FULL -> false;
        };
    }

    /** Returns whether a left row that matches a row with {@code values} gives the same output as one without a match. */
    private static boolean equalsPadding(JoinNode join, Map<ColumnReference, Expression> values, BitSet required) {
        return Columns.retain(join.right().getOutputs(), required).stream()
                        .allMatch(column -> Calls.isNullLiteral(values.getOrDefault(column, column)))
                && UniqueKeys.hasAtMostOneMatch(join);
    }

    private boolean rejectsRows(List<Expression> conjuncts, Map<ColumnReference, Expression> values) {
        return conjuncts.stream()
                .map(conjunct -> substituteValues(conjunct, values))
                .anyMatch(result -> result instanceof Literal && !result.equals(Expression.TRUE));
    }

    private Map<ColumnReference, Expression> addComputedValues(
            ComputeNode compute, Map<ColumnReference, Expression> values) {
        Map<ColumnReference, Expression> extended = new HashMap<>(values);
        for (Assignment assignment : compute.assignments()) {
            if (substituteValues(assignment.expression(), values) instanceof Literal literal) {
                extended.put(assignment.output(), literal);
            }
        }
        return extended;
    }

    private Expression substituteValues(Expression expression, Map<ColumnReference, Expression> values) {
        return simplifier.substitute(expression, column -> values.getOrDefault(column, column));
    }

    private LogicalNode addFilter(AggregateNode aggregate, Consumer consumer) {
        LogicalNode input = aggregate.input();
        List<Expression> conditions = new ArrayList<>();
        Map<ColumnReference, Expression> emptyResults = new HashMap<>();
        for (Aggregation aggregation : aggregate.aggregations()) {
            Expression condition = findCondition(aggregation, input);
            if (condition.equals(Expression.TRUE)
                    || CallProperties.canFail(condition)
                    || !CallProperties.isDeterministic(condition)) {
                return aggregate;
            }
            conditions.add(condition);
            emptyResults.put(aggregation.output(), aggregation.computeEmptyResult());
        }
        if (conditions.isEmpty()
                || !(aggregate.keys().isEmpty() || consumer.ignoresRows(emptyResults))
                || aggregate.keys().stream()
                        .anyMatch(key -> CallProperties.canRejectValues(inlineDefinitions(key, input)))
                || scanCounts.hasRepeatedTable(input)) {
            return aggregate;
        }
        LogicalNode filtered =
                pushdown.rewrite(FilterNode.create(input, List.of(simplifier.simplify(Calls.or(conditions)))));
        return estimator.estimateRowCount(filtered) <= MAX_SELECTIVITY * estimator.estimateRowCount(input)
                ? aggregate.withInput(filtered)
                : aggregate;
    }

    /** Returns a predicate that is true for each row of {@code input} that can change the result of {@code aggregation}. */
    private static Expression findCondition(Aggregation aggregation, LogicalNode input) {
        if (aggregation.filter() != null) {
            return inlineDefinitions(aggregation.filter(), input);
        }
        if (aggregation.name().equals(AggregateNames.COUNT_IF)) {
            return inlineDefinitions(aggregation.arguments().getFirst(), input);
        }
        return aggregation.arguments().size() == 1 && NULL_IGNORING_NAMES.contains(aggregation.name())
                ? findNonNullCondition(inlineDefinitions(aggregation.arguments().getFirst(), input))
                : Expression.TRUE;
    }

    /** Returns a predicate that is true wherever {@code argument} is not null. */
    private static Expression findNonNullCondition(Expression argument) {
        List<Expression> parts = Expressions.getChildren(argument);
        if (Calls.isCall(argument, Operators.CAST) && !CallProperties.canFail(argument)) {
            return findNonNullCondition(parts.getFirst());
        }
        if (!Calls.isCall(argument, Operators.CASE) || !Calls.isNullLiteral(parts.getLast())) {
            return Expression.TRUE;
        }
        return Calls.or(Lists.partition(parts.subList(0, parts.size() - 1), 2).stream()
                .map(List::getFirst)
                .toList());
    }

    private static Expression inlineDefinitions(ColumnReference column, LogicalNode input) {
        Expression inlined = column;
        LogicalNode node = input;
        for (int index = 0; index < MAX_INLINED_NODE_COUNT && node instanceof ComputeNode compute; index++) {
            inlined = Expressions.replaceColumns(inlined, compute::getDefinition);
            node = compute.input();
        }
        return inlined;
    }
}
