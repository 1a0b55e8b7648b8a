package dev.bobbin.planner.rewrite;

import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.ScanNode;
import java.util.List;
import java.util.Optional;

/**
 * Filters a partitioned table by the distinct values of its partition key in the other input of a join. With several keys and many rows, as in a large
 * MERGE, the join's own runtime filter tests only the most selective key, or is too large to prune files.
 */
public record PartitionKeyFilters(ColumnAllocator allocator, Estimator estimator) {
    /** A smaller input gives a runtime filter for each key. */
    private static final double MIN_SOURCE_ROW_COUNT = 500_000;
    /** The source is scanned again, so it must have at most this part of the table's rows and partitions. */
    private static final double MAX_SOURCE_FRACTION = 0.25;

    public LogicalNode rewrite(LogicalNode root) {
        return LogicalNodes.rewriteBottomUp(root, node -> node instanceof JoinNode join ? rewriteJoin(join) : node);
    }

    private JoinNode rewriteJoin(JoinNode join) {
        List<Equality> keys = join.getEqualities();
        if (keys.size() < 2 || join.kind() == JoinKind.FULL || join.kind() == JoinKind.MARK) {
            return join;
        }
        LogicalNode left = join.left();
        LogicalNode right = join.right();
        for (Equality key : keys) {
            if (!key.nullsEqual()
                    && key.left() instanceof ColumnReference leftKey
                    && key.right() instanceof ColumnReference rightKey) {
                right = addFilter(right, rightKey, join.left(), leftKey);
                left = join.kind().requiresMatch() ? addFilter(left, leftKey, join.right(), rightKey) : left;
            }
        }
        return join.withSides(left, right);
    }

    private LogicalNode addFilter(
            LogicalNode target, ColumnReference targetKey, LogicalNode source, ColumnReference sourceKey) {
        if (!((target instanceof FilterNode filter ? filter.input() : target) instanceof ScanNode scan)
                || !scan.table().isPathColumn(scan.getColumn(targetKey))
                || !target.getExpressions().stream().allMatch(PartitionKeyFilters::isRepeatable)) {
            return target;
        }
        LogicalNode keyRows = findKeyRows(source, sourceKey).orElse(null);
        if (keyRows == null) {
            return target;
        }
        NodeEstimate sourceRows = estimator.estimate(keyRows);
        NodeEstimate targetRows = estimator.estimate(target);
        if (sourceRows.getRowCount() < MIN_SOURCE_ROW_COUNT
                || sourceRows.getRowCount() > MAX_SOURCE_FRACTION * targetRows.getRowCount()
                || sourceRows.countDistinct(List.of(sourceKey))
                        > MAX_SOURCE_FRACTION * targetRows.countDistinct(List.of(targetKey))) {
            return target;
        }
        LogicalRelation copy = LogicalNodes.copy(new LogicalRelation(keyRows, List.of(sourceKey)), allocator);
        return new JoinNode(
                JoinKind.SEMI,
                target,
                new AggregateNode(copy.node(), copy.columns(), List.of()),
                List.of(Calls.compare(Operators.EQUAL, targetKey, copy.columns().getFirst())));
    }

    /** Returns the scan that defines {@code key}, with its filter. Its values include all that {@code node} returns. */
    private static Optional<LogicalNode> findKeyRows(LogicalNode node, ColumnReference key) {
        if ((node instanceof FilterNode filter ? filter.input() : node) instanceof ScanNode scan) {
            return scan.outputs().contains(key)
                            && !scan.table().isVolatile()
                            && node.getExpressions().stream().allMatch(PartitionKeyFilters::isRepeatable)
                    ? Optional.of(node)
                    : Optional.empty();
        }
        return node instanceof BarrierNode
                ? Optional.empty()
                : node.getInputs().stream()
                        .flatMap(input -> findKeyRows(input, key).stream())
                        .findFirst();
    }

    private static boolean isRepeatable(Expression expression) {
        return CallProperties.isDeterministic(expression) && !CallProperties.canFail(expression);
    }
}
