package dev.bobbin.planner.decorrelation;

import com.google.common.collect.Lists;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.UnnestNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The conditions of an outer query that can fail. No error is deferred across a shared relation, or across the windows of a {@link
 * RowwiseDecorrelator}. So they are applied again above the sub-query, which can then drop the failing rows.
 */
final class FailingConjuncts {
    private final List<Expression> conjuncts = new ArrayList<>();

    private FailingConjuncts() {}

    /** Returns {@code joiner}'s result for {@code outer} with the rows for which the conjuncts fail, filtered by the conjuncts. */
    static LogicalNode applyAboveJoin(LogicalNode outer, UnaryOperator<LogicalNode> joiner) {
        FailingConjuncts failing = new FailingConjuncts();
        return FilterNode.create(joiner.apply(failing.acceptFailingRows(outer)), failing.conjuncts);
    }

    static boolean hasFailingJoinCondition(FilterNode filter) {
        return filter.conjuncts().stream()
                .anyMatch(conjunct -> ExpressionProperties.canDefer(conjunct)
                        && readsBothInputsOfJoin(Expressions.getReferencedColumns(conjunct), filter.input()));
    }

    private LogicalNode acceptFailingRows(LogicalNode node) {
        return switch (node) {
            case FilterNode filter -> new FilterNode(acceptFailingRows(filter.input()), extractConjuncts(filter));
            case ComputeNode _, UnnestNode _ -> node.rewriteInputs(this::acceptFailingRows);
            case JoinNode join
            when join.kind() == JoinKind.INNER ->
                join.withSides(acceptFailingRows(join.left()), acceptFailingRows(join.right()));
            case JoinNode join
            when join.kind() != JoinKind.FULL -> join.withSides(acceptFailingRows(join.left()), join.right());
            default -> node;
        };
    }

    private List<Expression> extractConjuncts(FilterNode filter) {
        List<Expression> failing = filter.conjuncts().stream()
                .filter(conjunct -> ExpressionProperties.canDefer(conjunct)
                        && !readsBothInputsOfJoin(Expressions.getReferencedColumns(conjunct), filter.input()))
                .toList();

        conjuncts.addAll(failing);
        return filter.conjuncts().stream()
                .map(conjunct -> failing.contains(conjunct) ? Calls.acceptFailingRows(conjunct) : conjunct)
                .toList();
    }

    /** That join could neither hash nor index a condition that accepts the failing rows. */
    private static boolean readsBothInputsOfJoin(BitSet ids, LogicalNode node) {
        if (node instanceof JoinNode join
                && join.kind() == JoinKind.INNER
                && join.getInputs().stream()
                        .allMatch(input ->
                                input.getOutputIds().intersects(ids) && !LogicalNodes.hasExactlyOneRow(input))) {
            return true;
        }
        BitSet inputIds = node instanceof ComputeNode compute
                ? Columns.union(
                        ids,
                        Columns.getIds(
                                Lists.transform(Columns.retain(compute.getOutputs(), ids), compute::getDefinition)))
                : ids;
        return node.getInputs().stream().anyMatch(input -> readsBothInputsOfJoin(inputIds, input));
    }
}
