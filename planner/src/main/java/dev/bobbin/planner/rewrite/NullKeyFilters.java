package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Keeps the rows whose join key is null out of the exchange: it drops them, or passes them around a join that preserves them. */
public final class NullKeyFilters {
    /** Fewer nulls save less than the filter costs. */
    private static final double MIN_NULL_FRACTION = 0.1;

    /** Below this null fraction, a second scan costs more than it saves. */
    private static final double MIN_BYPASSED_NULL_FRACTION = 0.2;
    /** With more rows without a match, stage planning separates all of them by a Bloom filter. */
    private static final double MAX_UNMATCHED_FRACTION = 0.6;

    private final LogicalNode root;
    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final ScanCounts scanCounts;

    private NullKeyFilters(LogicalNode root, ColumnAllocator allocator, Estimator estimator) {
        this.root = root;
        this.allocator = allocator;
        this.estimator = estimator;
        this.scanCounts = new ScanCounts(root);
    }

    public static LogicalNode rewrite(LogicalNode root, ColumnAllocator allocator, Estimator estimator) {
        NullKeyFilters filters = new NullKeyFilters(root, allocator, estimator);
        return LogicalNodes.rewriteBottomUp(
                root,
                node -> node instanceof JoinNode join && estimator.isPartitioned(join)
                        ? filters.rewriteJoin(join)
                        : node);
    }

    private LogicalNode rewriteJoin(JoinNode join) {
        List<Equality> keys =
                join.getEqualities().stream().filter(key -> !key.nullsEqual()).toList();
        List<LogicalNode> branches = new ArrayList<>();
        List<Expression> leftKeys = Lists.transform(keys, Equality::left);
        List<Expression> rightKeys = Lists.transform(keys, Equality::right);
        branches.add(join.withSides(
                join.kind().requiresMatch()
                        ? dropNulls(join.left(), leftKeys)
                        : bypassNulls(join, join.left(), leftKeys, branches),
                join.kind() == JoinKind.FULL
                        ? bypassNulls(join, join.right(), rightKeys, branches)
                        : dropNulls(join.right(), rightKeys)));
        return branches.size() == 1
                ? branches.getFirst()
                : new SetOperationPlanner(allocator).uniteCopies(branches, join.getOutputs());
    }

    /** Returns the rows of {@code input} that {@code join} must read, and adds a scan of the others to {@code branches}. */
    private LogicalNode bypassNulls(
            JoinNode join, LogicalNode input, List<Expression> keys, List<LogicalNode> branches) {
        if (keys.isEmpty()
                || !(keys.getFirst() instanceof ColumnReference key)
                || join.kind() == JoinKind.MARK
                || !((input instanceof FilterNode filter ? filter.input() : input) instanceof ScanNode)
                || estimator.estimate(input).getNullFraction(key) < MIN_BYPASSED_NULL_FRACTION
                || (join.kind() != JoinKind.FULL && estimator.estimateUnmatchedFraction(join) > MAX_UNMATCHED_FRACTION)
                || !Reproducibility.canCopy(input)
                || mayReusePartitioning(join, key)) {
            return input;
        }
        branches.add(FilterNode.create(input, List.of(Calls.isNull(key))));
        return addFilter(input, key);
    }

    private boolean mayReusePartitioning(JoinNode join, ColumnReference key) {
        return LogicalNodes.anyMatch(
                root,
                node -> (node instanceof AggregateNode || node instanceof WindowNode || node instanceof JoinNode)
                        && !node.getExpressions().equals(join.getExpressions())
                        && Columns.getIds(node.getExpressions()).get(key.index()));
    }

    private LogicalNode dropNulls(LogicalNode input, List<Expression> keys) {
        BitSet ids = new BitSet();
        keys.forEach(key -> ids.or(ExpressionProperties.getNullPropagatingIds(key)));
        LogicalNode filtered = input;
        for (ColumnReference column : Columns.retain(input.getOutputs(), ids)) {
            if (estimator.estimate(input).getNullFraction(column) >= MIN_NULL_FRACTION) {
                filtered = addFilter(filtered, column);
            }
        }
        return filtered;
    }

    /** The filter enters no aggregate of a table that is scanned again, where it could make the uses of a WITH query differ. */
    private LogicalNode addFilter(LogicalNode node, ColumnReference column) {
        if (node instanceof AggregateNode aggregate
                && aggregate.keys().contains(column)
                && !scanCounts.hasRepeatedTable(aggregate)
                && LogicalNodes.isDeterministic(aggregate)) {
            LogicalNode input = aggregate.input();
            return aggregate.withInput(
                    input instanceof ComputeNode compute
                                    && compute.getDefinition(column).equals(column)
                            ? compute.withInput(addFilter(compute.input(), column))
                            : addFilter(input, column));
        }
        if (node instanceof JoinNode join && join.kind() != JoinKind.FULL) {
            if (join.left().getOutputIds().get(column.index())) {
                return join.withSides(addFilter(join.left(), column), join.right());
            }
            if (join.kind() == JoinKind.INNER) {
                return join.withSides(join.left(), addFilter(join.right(), column));
            }
        }
        return FilterNode.create(node, List.of(Calls.not(Calls.isNull(column))));
    }
}
