package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.spi.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Raises the errors of unreadable values above the outermost barrier, so that a hidden row fails no query. A column that the barrier's own operators read stays as it is. */
public record ScanErrorDeferral(ColumnAllocator allocator) {
    public LogicalNode rewrite(LogicalNode node) {
        return node instanceof BarrierNode barrier && ConnectorPushdown.canHaveUnreadableValues(barrier)
                ? deferErrors(barrier, barrier.input())
                : node.rewriteInputs(this::rewrite);
    }

    private LogicalNode deferErrors(BarrierNode barrier, LogicalNode input) {
        if (input instanceof ComputeNode compute) {
            return compute.withInput(deferErrors(barrier, compute.input()));
        }
        if (input instanceof UnionNode) {
            return input.rewriteInputs(branch -> deferErrors(barrier, branch));
        }
        BitSet deferredIds = Columns.subtract(input.getOutputIds(), LogicalNodes.getReferencedIds(input));
        List<Assignment> checks = new ArrayList<>();
        LogicalNode rewritten = LogicalNodes.rewriteBottomUp(
                input, node -> node instanceof ScanNode scan ? replaceColumns(scan, deferredIds, checks) : node);
        return ComputeNode.create(barrier.withInput(rewritten), checks);
    }

    /** Adds the definition of each replaced output to {@code checks}. */
    private ScanNode replaceColumns(ScanNode scan, BitSet deferredIds, List<Assignment> checks) {
        List<Column> columns = new ArrayList<>();
        List<ColumnReference> outputs = new ArrayList<>();
        for (ColumnReference output : scan.outputs()) {
            Column column = scan.getColumn(output);
            Optional<Table.DeferredColumn> deferred =
                    scan.table().findDeferredColumn(column).filter(_ -> deferredIds.get(output.index()));
            if (deferred.isEmpty()) {
                columns.add(column);
                outputs.add(output);
                continue;
            }
            ColumnReference value = allocator.allocate(output.type());
            ColumnReference isUnreadable =
                    allocator.allocate(deferred.get().isUnreadable().type());
            columns.addAll(List.of(deferred.get().value(), deferred.get().isUnreadable()));
            outputs.addAll(List.of(value, isUnreadable));
            Expression failure = new Expression.Call(
                    Operators.FAIL,
                    List.of(
                            new Expression.Literal(
                                    VarcharType.VARCHAR,
                                    Value.of(deferred.get().errorCode().name())),
                            new Expression.Literal(
                                    VarcharType.VARCHAR, Value.of(deferred.get().message()))),
                    output.type());
            checks.add(new Assignment(
                    output, new Expression.Call(Operators.CASE, List.of(isUnreadable, failure, value), output.type())));
        }
        return new ScanNode(scan.table(), columns, outputs);
    }
}
