package dev.bobbin.planner.rewrite;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.MaterializeNode;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SortLimitNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.UniqueKeys;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Removes the definitions of columns that nothing reads, and the nodes that only exist to define them. */
public final class ColumnPruner {
    private ColumnPruner() {}

    public static LogicalRelation prune(LogicalRelation relation) {
        return relation.withNode(prune(relation.node(), Columns.getIds(relation.columns())));
    }

    public static LogicalNode prune(LogicalNode node, BitSet required) {
        LogicalNode pruned = removeUnusedOutputs(node, required);
        if (!pruned.getInputs().equals(node.getInputs())) {
            return prune(pruned, required);
        }
        BitSet inputRequired = Columns.union(required, Columns.getIds(pruned.getExpressions()));
        return pruned.rewriteInputs(input -> prune(input, inputRequired));
    }

    /** Returns {@code node} with fewer outputs, or its first input if the node has no effect on the required ones. */
    private static LogicalNode removeUnusedOutputs(LogicalNode node, BitSet required) {
        return switch (node) {
            case ScanNode scan -> {
                List<Integer> kept = getRequiredIndexes(scan.outputs(), required);
                yield new ScanNode(
                        scan.table(),
                        Columns.selectByIndex(scan.columns(), kept),
                        Columns.selectByIndex(scan.outputs(), kept));
            }
            case SharedNode shared -> {
                List<Integer> kept = getRequiredIndexes(shared.outputs(), required);
                yield new SharedNode(
                        shared.source(),
                        Columns.selectByIndex(shared.columns(), kept),
                        Columns.selectByIndex(shared.outputs(), kept));
            }
            case ValuesNode values -> {
                List<Integer> kept = getRequiredIndexes(values.outputs(), required);
                yield new ValuesNode(Columns.selectByIndex(values.outputs(), kept), selectInEach(values.rows(), kept));
            }
            case ExpandNode expand -> {
                List<Integer> kept = getRequiredIndexes(expand.addedColumns(), required);
                yield new ExpandNode(
                        expand.input(),
                        Columns.selectByIndex(expand.addedColumns(), kept),
                        selectInEach(expand.projections(), kept));
            }
            case UnionNode union -> {
                List<Integer> kept = getRequiredIndexes(union.outputs(), required);
                yield new UnionNode(
                        union.branches().stream()
                                .map(branch -> new LogicalRelation(
                                        branch.node(), Columns.selectByIndex(branch.columns(), kept)))
                                .toList(),
                        Columns.selectByIndex(union.outputs(), kept));
            }
            case ComputeNode compute ->
                ComputeNode.create(
                        compute.input(),
                        compute.assignments().stream()
                                .filter(assignment ->
                                        required.get(assignment.output().index()))
                                .toList());
            case AggregateNode aggregate -> pruneAggregate(aggregate, required);
            case WindowNode window -> pruneWindow(window, required);
            case JoinNode join -> hasNoEffect(join, required) ? join.left() : join;
            case FilterNode _, SortLimitNode _, UnnestNode _, BarrierNode _, MaterializeNode _ -> node;
        };
    }

    private static LogicalNode pruneAggregate(AggregateNode aggregate, BitSet required) {
        List<Aggregation> kept = aggregate.aggregations().stream()
                .filter(aggregation -> required.get(aggregation.output().index()))
                .toList();
        if (kept.isEmpty()
                && !aggregate.keys().isEmpty()
                && UniqueKeys.isUnique(aggregate.input(), Columns.getIds(aggregate.keys()))
                && !Speculation.hasUncheckedExpression(aggregate.input())) {
            return aggregate.input();
        }
        return kept.isEmpty() && aggregate.keys().isEmpty()
                ? ValuesNode.SINGLE_ROW
                : new AggregateNode(aggregate.input(), aggregate.keys(), kept);
    }

    private static LogicalNode pruneWindow(WindowNode window, BitSet required) {
        List<WindowInvocation> kept = window.functions().stream()
                .filter(function -> required.get(function.output().index()))
                .toList();
        return kept.isEmpty()
                ? window.input()
                : new WindowNode(window.input(), window.partitionKeys(), window.orderKeys(), kept);
    }

    private static boolean hasNoEffect(JoinNode join, BitSet required) {
        if (join.mark() != null) {
            return !required.get(join.mark().output().index());
        }
        if (join.right().getOutputIds().intersects(required)) {
            return false;
        }
        return switch (join.kind()) {
            case INNER -> join.conjuncts().isEmpty() && LogicalNodes.hasExactlyOneRow(join.right());
            case LEFT -> UniqueKeys.hasAtMostOneMatch(join);
            case FULL, SEMI, ANTI, MARK -> false;
        };
    }

    private static List<Integer> getRequiredIndexes(List<ColumnReference> columns, BitSet required) {
        return IntStream.range(0, columns.size())
                .filter(index -> required.get(columns.get(index).index()))
                .boxed()
                .toList();
    }

    private static List<List<Expression>> selectInEach(List<List<Expression>> rows, List<Integer> indexes) {
        return rows.stream().map(row -> Columns.selectByIndex(row, indexes)).toList();
    }
}
