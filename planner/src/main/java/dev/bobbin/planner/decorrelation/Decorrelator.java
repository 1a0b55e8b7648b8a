package dev.bobbin.planner.decorrelation;

import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.DeferredSum;
import dev.bobbin.planner.logical.EmptyGroupDefaults;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UnnestNode;
import dev.bobbin.planner.logical.ValuesNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins a node with a sub-query that may read its columns, and returns a plan with no such references.
 *
 * <p>Sub-queries are decorrelated from the inside out. A reference to a query further out acts as a constant until that
 * query's turn. Only filters, computations and join conditions hold outer references.
 */
public final class Decorrelator {
    private final ColumnAllocator allocator;

    /** Whether a later sub-query of the clause can drop the rows for which this one fails. */
    private final boolean precedesSubquery;

    public Decorrelator(ColumnAllocator allocator) {
        this(allocator, false);
    }

    Decorrelator(ColumnAllocator allocator, boolean precedesSubquery) {
        this.allocator = allocator;
        this.precedesSubquery = precedesSubquery;
    }

    /** Returns each row of {@code outer} with each row that {@code subquery} gives for it. */
    public LogicalNode joinLateral(LogicalNode outer, LogicalNode subquery) {
        if (subquery.equals(ValuesNode.SINGLE_ROW)) {
            return outer;
        }
        if (!LogicalNodes.getReferencedIds(subquery).intersects(outer.getOutputIds())) {
            return new JoinNode(JoinKind.INNER, outer, subquery, List.of());
        }
        if (SharedCorrelation.isNeeded(outer, subquery)) {
            return FailingConjuncts.applyAboveJoin(shareSources(outer, subquery), rows -> {
                SharedCorrelation shared = new SharedCorrelation(rows, subquery, allocator);
                return joinLateral(shared.getOuter(), shared.rewrite(subquery));
            });
        }
        return switch (subquery) {
            case FilterNode filter -> filter.withInput(joinLateral(outer, filter.input()));
            case ComputeNode compute -> compute.withInput(joinLateral(outer, compute.input()));
            case UnnestNode unnest -> unnest.withInput(joinLateral(outer, unnest.input()));
            case AggregateNode aggregate when aggregate.keys().isEmpty() -> joinGlobalAggregate(outer, aggregate);
            default -> decorrelate(new JoinNode(JoinKind.INNER, outer, subquery, List.of()));
        };
    }

    /** Rewrites a join of any kind but FULL whose right input reads the columns of its left input. */
    public LogicalNode decorrelate(JoinNode join) {
        if (SharedCorrelation.isNeeded(join.left(), join.right())) {
            LogicalNode outer = shareSources(join.left(), join.right());
            return FailingConjuncts.applyAboveJoin(outer, rows -> {
                SharedCorrelation shared = new SharedCorrelation(rows, join.right(), allocator);
                return decorrelate(join.withSides(shared.getOuter(), shared.rewrite(join.right())));
            });
        }
        boolean isExact = DomainBuilder.needsExactDomain(join.left(), join.right());
        CorrelationLifter.Lifted lifted =
                new CorrelationLifter(allocator, this, join.left(), isExact).lift(join.right());
        if (!DomainBuilder.canBuild(join.left(), lifted.domain().keySet(), isExact)) {
            LogicalNode shared = shareSources(join.left(), join.right());
            if (DomainBuilder.canBuild(shared, lifted.domain().keySet(), isExact)) {
                return decorrelate(join.withSides(shared, join.right()));
            }
            return FailingConjuncts.applyAboveJoin(
                    join.left(),
                    rows -> !DomainBuilder.canBuild(rows, lifted.domain().keySet(), false)
                                    && RowwiseDecorrelator.supports(rows, join.right())
                            ? new RowwiseDecorrelator(allocator).decorrelate(join.withSides(rows, join.right()))
                            : decorrelate(join.withSides(SharedNode.create(rows), join.right())));
        }
        ExactCorrelation exact =
                new ExactCorrelation(join.left(), lifted.domain().keySet(), allocator);
        if (exact.isNeeded()) {
            return decorrelate(join.withSides(exact.getOuter(), exact.rewrite(join.right())));
        }
        // The sub-query now runs for rows that its correlation drops later.
        LogicalNode right =
                lifted.getJoinConjuncts().isEmpty() ? lifted.node() : Speculation.SPECULATIVE.markNode(lifted.node());
        return join.withSides(join.left(), right)
                .withConjuncts(Columns.concat(join.conjuncts(), lifted.getJoinConjuncts()));
    }

    /** Returns {@code outer} with {@link SharedSources} if an error of either must wait for a sub-query, and otherwise unchanged. */
    private LogicalNode shareSources(LogicalNode outer, LogicalNode subquery) {
        boolean defersOwnErrors = precedesSubquery
                && LogicalNodes.anyMatch(
                        subquery, node -> node.getExpressions().stream().anyMatch(ExpressionProperties::canDefer));
        return defersOwnErrors || SharedSources.hasFailingJoin(outer) ? SharedSources.shareSources(outer) : outer;
    }

    /** Groups by the correlation. An outer row without a group gets the results for no rows, such as a count of 0. */
    private LogicalNode joinGlobalAggregate(LogicalNode outer, AggregateNode aggregate) {
        boolean isExact = DomainBuilder.needsExactDomain(outer, aggregate);
        CorrelationLifter lifter = new CorrelationLifter(allocator, this, outer, isExact);
        CorrelationLifter.Grouped grouped = lifter.group(lifter.lift(aggregate.input()));
        if (!DomainBuilder.canBuild(outer, grouped.lifted().domain().keySet(), isExact)) {
            LogicalNode shared = shareSources(outer, aggregate);
            if (DomainBuilder.canBuild(shared, grouped.lifted().domain().keySet(), isExact)) {
                return joinGlobalAggregate(shared, aggregate);
            }
            return FailingConjuncts.applyAboveJoin(
                    outer,
                    rows -> !DomainBuilder.canBuild(
                                            rows, grouped.lifted().domain().keySet(), false)
                                    && RowwiseDecorrelator.supports(rows, aggregate)
                            ? new RowwiseDecorrelator(allocator)
                                    .decorrelate(new JoinNode(JoinKind.INNER, rows, aggregate, List.of()))
                            : joinGlobalAggregate(SharedNode.create(rows), aggregate));
        }

        ExactCorrelation exact =
                new ExactCorrelation(outer, grouped.lifted().domain().keySet(), allocator);
        if (exact.isNeeded()) {
            return joinLateral(exact.getOuter(), exact.rewrite(aggregate));
        }
        EmptyGroupDefaults defaults = new EmptyGroupDefaults(allocator);
        List<Aggregation> aggregations =
                aggregate.aggregations().stream().map(defaults::add).toList();
        // A sum overflows only in a group that an outer row reads.
        List<Assignment> sums = new ArrayList<>();
        LogicalNode groups = new AggregateNode(
                grouped.lifted().node(), grouped.keys(), DeferredSum.replaceSums(aggregations, allocator, sums));
        return ComputeNode.create(
                defaults.applyTo(new JoinNode(
                        JoinKind.LEFT, outer, groups, grouped.lifted().getJoinConjuncts())),
                sums);
    }
}
