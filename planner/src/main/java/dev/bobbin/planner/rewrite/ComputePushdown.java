package dev.bobbin.planner.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.analyzed.ExpressionRewriter;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Evaluates an expression before an exchange or an {@code UNNEST} if its result is narrower than the columns that it replaces, as {@code
 * year(time)} and {@code text LIKE '%a%'} are. Only expressions that cannot fail move, since they then see more rows.
 */
public final class ComputePushdown {
    /** If an operator keeps fewer of its input rows, a runtime filter is likely to drop the others before the exchange. */
    private static final double MIN_KEPT_FRACTION = 0.1;

    private static final double MIN_SAVED_BYTES = 1;

    private final ColumnAllocator allocator;
    private final Estimator estimator;

    public ComputePushdown(ColumnAllocator allocator, Estimator estimator) {
        this.allocator = allocator;
        this.estimator = estimator;
    }

    /** @param required the IDs of the columns that are read above {@code node} */
    public LogicalNode rewrite(LogicalNode node, BitSet required) {
        LogicalNode rewritten = node;
        if (node instanceof ComputeNode compute) {
            for (int index = 0; index < compute.input().getInputs().size(); index++) {
                rewritten = pushToInput((ComputeNode) rewritten, index, required);
            }
        }
        BitSet inputRequired = Columns.union(required, Columns.getIds(rewritten.getExpressions()));
        return rewritten.rewriteInputs(input -> rewrite(input, inputRequired));
    }

    /** Moves parts of {@code compute} below the operator under it, onto that operator's input {@code inputIndex}. */
    private ComputeNode pushToInput(ComputeNode compute, int inputIndex, BitSet required) {
        LogicalNode operator = compute.input();
        LogicalNode input = operator.getInputs().get(inputIndex);
        BitSet exchangedIds = findExchangedIds(operator);
        if (!exchangedIds.isEmpty()
                && estimator.estimateRowCount(operator) < MIN_KEPT_FRACTION * estimator.estimateRowCount(input)) {
            exchangedIds.clear();
        }
        exchangedIds.or(findRepeatedIds(operator));
        if (exchangedIds.isEmpty()) {
            return compute;
        }

        exchangedIds.and(input.getOutputIds());
        boolean padded = operator instanceof JoinNode join
                && (join.kind() == JoinKind.FULL || (join.kind() == JoinKind.LEFT && inputIndex == 1));
        Set<Expression> moved = new LinkedHashSet<>();
        BitSet keptIds = Columns.union(
                required, operator instanceof UnnestNode ? new BitSet() : Columns.getIds(operator.getExpressions()));
        compute.getExpressions()
                .forEach(expression -> collectParts(
                        expression,
                        part -> Columns.readsAny(part, exchangedIds)
                                && Columns.readsOnly(part, exchangedIds)
                                && !CallProperties.canFail(part)
                                && CallProperties.isDeterministic(part)
                                && !(padded
                                        && ExpressionProperties.getNullPropagatingIds(part)
                                                .isEmpty()),
                        moved,
                        keptIds));
        retainNarrowing(moved, keptIds, estimator.estimate(input));
        if (moved.isEmpty()) {
            return compute;
        }
        ComputeBuilder below = new ComputeBuilder(allocator, input);
        List<Assignment> assignments = compute.assignments().stream()
                .map(assignment -> new Assignment(
                        assignment.output(),
                        ExpressionRewriter.rewrite(
                                assignment.expression(), part -> moved.contains(part) ? below.add(part) : null)))
                .toList();
        List<LogicalNode> inputs = new ArrayList<>(operator.getInputs());
        inputs.set(inputIndex, below.build());
        return new ComputeNode(operator.withInputs(inputs), assignments);
    }

    /** Returns the columns that come out of the exchange of a join or a window, with only joins and filters after it. */
    private BitSet findExchangedIds(LogicalNode node) {
        return switch (node) {
            case WindowNode window
            when !estimator.canBroadcast(window.input()) -> window.input().getOutputIds();
            case JoinNode join when estimator.isPartitioned(join) -> join.getOutputIds();
            case JoinNode join -> Columns.union(findExchangedIds(join.left()), findExchangedIds(join.right()));
            case FilterNode filter when filter.input() instanceof JoinNode -> findExchangedIds(filter.input());
            default -> new BitSet();
        };
    }

    /** Returns the columns that an {@code UNNEST} repeats for each element. A later copy of the rows would take quadratic time. */
    private static BitSet findRepeatedIds(LogicalNode node) {
        return switch (node) {
            case UnnestNode unnest -> unnest.input().getOutputIds();
            case JoinNode join -> Columns.union(findRepeatedIds(join.left()), findRepeatedIds(join.right()));
            case FilterNode _, ComputeNode _, WindowNode _ ->
                findRepeatedIds(node.getInputs().getFirst());
            default -> new BitSet();
        };
    }

    /** Adds the largest calls that satisfy {@code canMove} to {@code parts}, and the columns outside them to {@code keptIds}. */
    private static void collectParts(
            Expression expression, Predicate<Expression> canMove, Set<Expression> parts, BitSet keptIds) {
        if (!(expression instanceof Call call)) {
            keptIds.or(Expressions.getReferencedColumns(expression));
        } else if (canMove.test(call)) {
            parts.add(call);
        } else {
            call.arguments().forEach(argument -> collectParts(argument, canMove, parts, keptIds));
        }
    }

    /** Keeps the parts that are narrower than their share of the columns that they make unnecessary. */
    private static void retainNarrowing(Set<Expression> parts, BitSet keptIds, NodeEstimate input) {
        SetMultimap<Expression, ColumnReference> columnsByPart = LinkedHashMultimap.create();
        parts.forEach(part -> columnsByPart.putAll(part, Columns.listReferences(part)));
        Multiset<ColumnReference> useCounts = HashMultiset.create(columnsByPart.values());
        Predicate<Expression> savesTooLittle = part -> {
            double savedBytes = columnsByPart.get(part).stream()
                    .filter(column -> !keptIds.get(column.index()))
                    .mapToDouble(column -> input.estimateEncodedBytes(column) / useCounts.count(column))
                    .sum();
            return savedBytes < MIN_SAVED_BYTES || savedBytes - input.estimateEncodedBytes(part) < MIN_SAVED_BYTES;
        };
        while (parts.removeIf(savesTooLittle)) {
            keptIds.or(Columns.getIds(Sets.difference(columnsByPart.keySet(), parts)));
        }
    }
}
