package dev.bobbin.planner.decorrelation;

import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.BarrierNode;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.SingleInputNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.rewrite.ColumnPruner;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Builds the domain of a correlation: the distinct values that some columns of an outer query can have. A superset is
 * usually enough, so it copies as little of the outer query as it can, and no limit, whose copy might pick other rows.
 */
final class DomainBuilder {

    /** An exact domain copies the outer query with its earlier sub-queries, so a series of them would grow exponentially. */
    private static final int MAX_EXACT_NODE_COUNT = 100;

    private DomainBuilder() {}

    /** Returns whether a copy of {@code outer}, which may get another plan, is sure to have the same values in {@code columns}. */
    static boolean canBuild(LogicalNode outer, Collection<ColumnReference> columns, boolean isExact) {
        BitSet ids = Columns.getIds(columns);
        if (ids.isEmpty()) {
            return true;
        }

        return Reproducibility.canCopy(ColumnPruner.prune(isExact ? outer : findSource(outer, ids), ids));
    }

    /** Returns {@code outer}, with the same outputs, in a form for which {@link #canBuild} holds for a superset. */
    static LogicalNode prepareOuter(LogicalNode outer, Collection<ColumnReference> columns) {
        return canBuild(outer, columns, false) ? outer : SharedNode.create(outer);
    }

    /** Returns whether {@code subquery} can raise an error that cannot be deferred, for a value that only a dropped row of {@code outer} has. */
    static boolean needsExactDomain(LogicalNode outer, LogicalNode subquery) {
        BitSet outerIds = outer.getOutputIds();
        return LogicalNodes.anyMatch(
                        subquery,
                        node -> node.getExpressions().stream()
                                .anyMatch(expression -> Columns.readsAny(expression, outerIds)
                                        && ExpressionProperties.failsImmediately(expression)))
                && LogicalNodes.countNodes(outer) <= MAX_EXACT_NODE_COUNT;
    }

    /** Returns the domain with one new column for each of {@code columns}. */
    static LogicalRelation build(
            LogicalNode outer, List<ColumnReference> columns, boolean isExact, ColumnAllocator allocator) {
        LogicalNode source = isExact ? outer : findSource(outer, Columns.getIds(columns));
        return LogicalNodes.copy(
                new LogicalRelation(
                        new AggregateNode(Speculation.UNCHECKED.markNode(source), columns, List.of()), columns),
                allocator);
    }

    private static LogicalNode findSource(LogicalNode node, BitSet ids) {
        return switch (node) {
            case FilterNode filter -> {
                LogicalNode source = findSource(filter.input(), ids);
                BitSet dropped = Columns.subtract(filter.getOutputIds(), source.getOutputIds());
                yield FilterNode.create(
                        source,
                        filter.conjuncts().stream()
                                .filter(conjunct -> !Columns.readsAny(conjunct, dropped)
                                        && ExpressionProperties.isMovable(conjunct))
                                .toList());
            }
            // A superset would expose the rows that a view hides to the sub-query.
            case BarrierNode _ -> node;
            // Its input is no superset, since it may have no rows.
            case AggregateNode aggregate when aggregate.keys().isEmpty() -> node;
            case SingleInputNode single when providesColumns(single.input(), ids) -> findSource(single.input(), ids);
            case ComputeNode compute
            when compute.getExpressions().stream().anyMatch(ExpressionProperties::failsImmediately) -> node;
            case ComputeNode compute -> {
                List<Assignment> assignments = compute.assignments().stream()
                        .filter(assignment -> ids.get(assignment.output().index()))
                        .toList();
                BitSet read = Columns.getIds(
                        assignments.stream().map(Assignment::expression).toList());
                BitSet inputIds = Columns.intersect(
                        Columns.union(ids, read), compute.input().getOutputIds());
                yield new ComputeNode(findSource(compute.input(), inputIds), assignments);
            }
            case JoinNode join
            when join.kind() != JoinKind.FULL && providesColumns(join.left(), ids) -> findSource(join.left(), ids);
            case JoinNode join
            when join.kind() == JoinKind.INNER && providesColumns(join.right(), ids) -> findSource(join.right(), ids);
            default -> node;
        };
    }

    private static boolean providesColumns(LogicalNode node, BitSet ids) {
        return Columns.containsAll(node.getOutputIds(), ids);
    }
}
