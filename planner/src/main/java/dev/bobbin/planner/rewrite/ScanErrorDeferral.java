package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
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
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.spi.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Raises the errors of unreadable values above the outermost barrier, so that a hidden row fails no query. A column that the barrier's own operators read stays as it is. */
public record ScanErrorDeferral(ColumnAllocator allocator) {
    /** The columns in place of an output, and the expression that raises its error. */
    private record Replacement(ColumnReference value, ColumnReference isUnreadable, Expression failure) {}

    public LogicalNode rewrite(LogicalNode node) {
        return node instanceof BarrierNode barrier
                        && (ConnectorPushdown.canHaveUnreadableValues(barrier)
                                || !barrier.listScansThatRevealRows().isEmpty())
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
        Map<ColumnReference, Replacement> replacements = new LinkedHashMap<>();
        LogicalNode rewritten = replaceColumns(
                input,
                Columns.subtract(input.getOutputIds(), LogicalNodes.getReferencedIds(input)),
                barrier.withInput(input).listScansThatRevealRows(),
                replacements);
        List<Assignment> checks = new ArrayList<>();
        replacements.forEach((output, replacement) -> checks.add(new Assignment(
                output,
                new Expression.Call(
                        Operators.CASE,
                        List.of(replacement.isUnreadable(), replacement.failure(), replacement.value()),
                        output.type()))));
        return ComputeNode.create(barrier.withInput(rewritten), checks);
    }

    /** Replaces those outputs among {@code deferredIds} that can be unreadable, and adds them to {@code replacements}. */
    private LogicalNode replaceColumns(
            LogicalNode node,
            BitSet deferredIds,
            List<ScanNode> revealingScans,
            Map<ColumnReference, Replacement> replacements) {
        return switch (node) {
            case ScanNode scan
            when scan.table().canHaveUnreadableValues() || revealingScans.contains(scan) ->
                replaceScanColumns(scan, deferredIds, replacements);
            case UnionNode union -> replaceUnionColumns(union, deferredIds, revealingScans, replacements);
            default -> node.rewriteInputs(input -> replaceColumns(input, deferredIds, revealingScans, replacements));
        };
    }

    private ScanNode replaceScanColumns(
            ScanNode scan, BitSet deferredIds, Map<ColumnReference, Replacement> replacements) {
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
            Replacement replacement = allocateReplacement(
                    output,
                    new Expression.Call(
                            Operators.FAIL,
                            List.of(
                                    new Expression.Literal(
                                            VarcharType.VARCHAR,
                                            Value.of(deferred.get().errorCode().name())),
                                    new Expression.Literal(
                                            VarcharType.VARCHAR,
                                            Value.of(deferred.get().message()))),
                            output.type()));
            replacements.put(output, replacement);
            columns.addAll(List.of(deferred.get().value(), deferred.get().isUnreadable()));
            outputs.addAll(List.of(replacement.value(), replacement.isUnreadable()));
        }
        return new ScanNode(scan.table(), columns, outputs);
    }

    /** An output that several branches replace has the error of the first. */
    private UnionNode replaceUnionColumns(
            UnionNode union,
            BitSet deferredIds,
            List<ScanNode> revealingScans,
            Map<ColumnReference, Replacement> replacements) {
        Map<ColumnReference, Replacement> branchReplacements = new LinkedHashMap<>();
        List<LogicalRelation> branches = union.branches().stream()
                .map(branch -> {
                    BitSet keptIds = LogicalNodes.getReferencedIds(branch.node());
                    for (int index = 0; index < union.outputs().size(); index++) {
                        if (!deferredIds.get(union.outputs().get(index).index())) {
                            keptIds.set(branch.columns().get(index).index());
                        }
                    }
                    BitSet branchIds = Columns.subtract(Columns.getIds(branch.columns()), keptIds);
                    return branch.withNode(
                            replaceColumns(branch.node(), branchIds, revealingScans, branchReplacements));
                })
                .toList();
        List<ColumnReference> outputs = new ArrayList<>(union.outputs());
        List<Integer> replacedIndexes = new ArrayList<>();
        for (int index = 0; index < union.outputs().size(); index++) {
            ColumnReference output = union.outputs().get(index);
            for (LogicalRelation branch : branches) {
                Replacement first = branchReplacements.get(branch.columns().get(index));
                if (first != null) {
                    Replacement replacement = allocateReplacement(output, first.failure());
                    replacements.put(output, replacement);
                    outputs.set(index, replacement.value());
                    outputs.add(replacement.isUnreadable());
                    replacedIndexes.add(index);
                    break;
                }
            }
        }
        return new UnionNode(
                branches.stream()
                        .map(branch -> addFlags(branch, replacedIndexes, branchReplacements))
                        .toList(),
                outputs);
    }

    /** Appends a flag for each column at {@code indexes}, which is false unless the column has a replacement. */
    private LogicalRelation addFlags(
            LogicalRelation branch, List<Integer> indexes, Map<ColumnReference, Replacement> replacements) {
        List<ColumnReference> columns = new ArrayList<>(branch.columns());
        List<Assignment> constants = new ArrayList<>();
        for (int index : indexes) {
            Replacement replacement = replacements.get(columns.get(index));
            if (replacement == null) {
                constants.add(new Assignment(allocator.allocate(SimpleType.BOOLEAN), Expression.FALSE));
                columns.add(constants.getLast().output());
            } else {
                columns.set(index, replacement.value());
                columns.add(replacement.isUnreadable());
            }
        }
        return new LogicalRelation(ComputeNode.create(branch.node(), constants), columns);
    }

    private Replacement allocateReplacement(ColumnReference output, Expression failure) {
        return new Replacement(allocator.allocate(output.type()), allocator.allocate(SimpleType.BOOLEAN), failure);
    }
}
