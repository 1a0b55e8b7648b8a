package dev.bobbin.planner.decorrelation;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnnestNode;
import java.util.List;

/**
 * Prepares an outer query for a domain by saving only those of its sources that cannot be copied. Its joins and earlier sub-queries stay outside the shared
 * relations, so that their errors can wait for the next sub-query.
 */
final class SharedSources {
    private SharedSources() {}

    /** Returns whether {@code outer} can raise an error that {@link FailingConjuncts} cannot move above a sub-query. */
    static boolean hasFailingJoin(LogicalNode outer) {
        return hasSpeculativeExpression(outer) || hasFailingJoinCondition(outer);
    }

    /** A source whose own errors are deferred beyond it stays, so the result can still be uncopyable. */
    static LogicalNode shareSources(LogicalNode outer) {
        return shareSources(outer, List.of());
    }

    /** @param conjuncts hold in each row of {@code node} that is not dropped above. No later pass moves them into a shared relation. */
    private static LogicalNode shareSources(LogicalNode node, List<Expression> conjuncts) {
        if (Reproducibility.canCopy(node)) {
            return node;
        }
        return switch (node) {
            case FilterNode filter ->
                filter.withInput(shareSources(filter.input(), Columns.concat(conjuncts, filter.conjuncts())));
            case JoinNode join ->
                join.withSides(
                        shareSources(join.left(), join.kind() == JoinKind.FULL ? List.of() : conjuncts),
                        shareSources(join.right(), join.kind() == JoinKind.INNER ? conjuncts : List.of()));
            case UnnestNode unnest -> unnest.withInput(shareSources(unnest.input(), conjuncts));
            case ComputeNode compute
            when compute.getExpressions().stream().allMatch(CallProperties::isDeterministic) ->
                compute.withInput(shareSources(compute.input(), conjuncts));
            default -> hasSpeculativeExpression(node) ? node : SharedNode.create(applyConjuncts(node, conjuncts));
        };
    }

    private static LogicalNode applyConjuncts(LogicalNode source, List<Expression> conjuncts) {
        return FilterNode.create(
                source,
                conjuncts.stream()
                        .filter(conjunct -> ExpressionProperties.isMovable(conjunct)
                                && Columns.readsOnly(conjunct, source.getOutputIds()))
                        .map(Calls::acceptFailingRows)
                        .toList());
    }

    private static boolean hasFailingJoinCondition(LogicalNode node) {
        return switch (node) {
            case FilterNode filter ->
                FailingConjuncts.hasFailingJoinCondition(filter) || hasFailingJoinCondition(filter.input());
            case ComputeNode _, UnnestNode _, JoinNode _ ->
                node.getInputs().stream().anyMatch(SharedSources::hasFailingJoinCondition);
            default -> false;
        };
    }

    private static boolean hasSpeculativeExpression(LogicalNode root) {
        return LogicalNodes.anyMatch(
                root,
                node -> node.getExpressions().stream()
                        .anyMatch(expression -> Speculation.of(expression) == Speculation.SPECULATIVE));
    }
}
