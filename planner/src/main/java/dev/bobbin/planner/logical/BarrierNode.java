package dev.bobbin.planner.logical;

import dev.bobbin.core.type.Types;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Returns the rows of its input, which drops rows that the user must not see. Only expressions that cannot fail may move into
 * it. It has no physical operator.
 *
 * @param isClosed whether nothing may move into it, because its input can fail for a hidden row. A user's condition would decide whether it does.
 */
public record BarrierNode(LogicalNode input, boolean isClosed) implements SingleInputNode {
    /**
     * Protects the rows that {@code view} drops. A conjunct that enters the view is rewritten with the definitions of the
     * view's columns, so each definition that can fail gets a barrier below it too.
     */
    public static LogicalNode protectHiddenRows(LogicalNode view) {
        return addSecurityBarrier(LogicalNodes.rewriteBottomUp(
                closeBelowFailures(view),
                node -> node instanceof ComputeNode compute
                                && compute.getExpressions().stream().anyMatch(CallProperties::canFail)
                        ? compute.withInput(addSecurityBarrier(compute.input()))
                        : node));
    }

    private static boolean canFailItself(LogicalNode node) {
        return switch (node) {
            case AggregateNode aggregate ->
                aggregate.aggregations().stream().anyMatch(call -> canOverflow(call.name(), call.output()));
            case WindowNode window ->
                window.functions().stream().anyMatch(call -> canOverflow(call.name(), call.output()));
            default ->
                node.getExpressions().stream()
                        .anyMatch(expression -> CallProperties.canRejectValues(expression)
                                || CallProperties.convertsDateToTimestamp(expression));
        };
    }

    private static boolean canOverflow(String aggregateName, ColumnReference result) {
        return aggregateName.equals(AggregateNames.SUM) && !Types.isFloatingPoint(result.type());
    }

    /** Returns this barrier above {@code newInput}, or that alone if it drops no unprotected rows. */
    public LogicalNode replaceInput(LogicalNode newInput) {
        return hasUnprotectedRows(newInput) ? withInput(newInput) : newInput;
    }

    /** Returns {@code node} itself if it drops no unprotected rows. */
    private static LogicalNode addSecurityBarrier(LogicalNode node) {
        return hasUnprotectedRows(node) ? new BarrierNode(node, false) : node;
    }

    /** Adds a closed barrier above each topmost operator that drops rows, if it or an operator below it can fail. */
    private static LogicalNode closeBelowFailures(LogicalNode node) {
        return switch (node) {
            case ComputeNode _, UnionNode _, AggregateNode _, WindowNode _, ExpandNode _, UnnestNode _ ->
                node.rewriteInputs(BarrierNode::closeBelowFailures);
            case BarrierNode _ -> node;
            default -> canFailForSomeRows(node) ? new BarrierNode(node, true) : node;
        };
    }

    /** No condition enters a relation of one row, such as a scalar sub-query, or a closed barrier. */
    private static boolean canFailForSomeRows(LogicalNode node) {
        return !LogicalNodes.hasExactlyOneRow(node)
                && !(node instanceof BarrierNode barrier && barrier.isClosed)
                && (canFailItself(node) || node.getInputs().stream().anyMatch(BarrierNode::canFailForSomeRows));
    }

    private static boolean hasUnprotectedRows(LogicalNode node) {
        return switch (node) {
            case ScanNode _, ValuesNode _, BarrierNode _ -> false;
            case ComputeNode _, UnionNode _ -> node.getInputs().stream().anyMatch(BarrierNode::hasUnprotectedRows);
            default -> true;
        };
    }

    /**
     * Returns the scans whose error for an unreadable value would show that a hidden row passes the user's conditions, so that they must not
     * evaluate those. A scan that drops the hidden rows by its own filter does so first.
     */
    public List<ScanNode> listScansThatRevealRows() {
        List<ScanNode> scans = new ArrayList<>();
        addRevealingScans(input, false, scans);
        return scans;
    }

    private static void addRevealingScans(LogicalNode node, boolean hidesRowsAbove, List<ScanNode> scans) {
        if (node instanceof ScanNode scan
                && hidesRowsAbove
                && scan.outputs().stream().map(scan::getColumn).anyMatch(scan.table()::canRefuseValues)) {
            scans.add(scan);
        }
        boolean keepsRows = switch (node) {
            case FilterNode filter -> filter.input() instanceof ScanNode;
            case ComputeNode _, UnionNode _, BarrierNode _ -> true;
            default -> false;
        };
        node.getInputs().forEach(child -> addRevealingScans(child, hidesRowsAbove || !keepsRows, scans));
    }

    /** Returns whether {@code conjunct} may be evaluated inside the input. */
    public boolean admits(Expression conjunct) {
        return !isClosed && !CallProperties.canFail(conjunct);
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
        return new BarrierNode(newInput, isClosed);
    }

    @Override
    public BarrierNode renameColumns(UnaryOperator<ColumnReference> mapping) {
        return this;
    }
}
