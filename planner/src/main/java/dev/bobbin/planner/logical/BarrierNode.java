package dev.bobbin.planner.logical;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Returns the rows of its input, which drops rows that the user must not see. Only expressions that cannot fail may move into
 * it. It has no physical operator.
 */
public record BarrierNode(LogicalNode input) implements SingleInputNode {
    /**
     * Protects the rows that {@code view} drops. A conjunct that enters the view is rewritten with the definitions of the
     * view's columns, so each definition that can fail gets a barrier below it too.
     */
    public static LogicalNode protectHiddenRows(LogicalNode view) {
        return addSecurityBarrier(LogicalNodes.rewriteBottomUp(
                view,
                node -> node instanceof ComputeNode compute
                                && compute.getExpressions().stream().anyMatch(CallProperties::canFail)
                        ? compute.withInput(addSecurityBarrier(compute.input()))
                        : node));
    }

    /** Returns {@code node} itself if it drops no unprotected rows. */
    public static LogicalNode addSecurityBarrier(LogicalNode node) {
        return hasUnprotectedRows(node) ? new BarrierNode(node) : node;
    }

    private static boolean hasUnprotectedRows(LogicalNode node) {
        return switch (node) {
            case ScanNode _, ValuesNode _, BarrierNode _ -> false;
            case ComputeNode _, UnionNode _ -> node.getInputs().stream().anyMatch(BarrierNode::hasUnprotectedRows);
            default -> true;
        };
    }

    /** Returns whether {@code conjunct} may be evaluated inside the input. */
    public boolean admits(Expression conjunct) {
        return !CallProperties.canFail(conjunct);
    }

    @Override
    public void addOutputsTo(List<ColumnReference> target) {
        input.addOutputsTo(target);
    }

    @Override
    public List<ColumnReference> getExpressions() {
        return List.of();
    }

    @Override
    public BarrierNode withInput(LogicalNode newInput) {
        return new BarrierNode(newInput);
    }

    @Override
    public BarrierNode renameColumns(UnaryOperator<ColumnReference> mapping) {
        return this;
    }
}
