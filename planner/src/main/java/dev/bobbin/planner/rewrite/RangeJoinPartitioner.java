package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.JoinBound;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.BoundFinder;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.OrderKey;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SharedNode;
import dev.bobbin.planner.logical.ValuesNode;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a join with two {@link JoinBound bounds}, whose inputs are too large to broadcast, a key to partition by. A sample of the left
 * operands divides them into ranges. Each left row belongs to exactly one range, and a right row is repeated for each range whose left
 * rows it may meet. No pair is found twice, and all matches of a left row are in one morsel. See journal/inequality-joins.md.
 *
 * <p>It runs after error deferral. The operands of bounds never fail.
 */
public final class RangeJoinPartitioner {
    /** The rewrite reads the left input up to three times, so nested ones must stop. */
    private static final int MAX_COPIED_NODE_COUNT = 100;

    /** The right rows of a range then fit in the cache. */
    private static final double ROWS_PER_RANGE = 50_000;

    private static final long MIN_RANGE_COUNT = 4;
    private static final long MAX_RANGE_COUNT = 16_384;

    /** A right row that is repeated for many ranges has as many pairs, unless the join stops at a first match. */
    private static final long MAX_EXISTENCE_RANGE_COUNT = 128;

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final boolean forced;

    /** The first range has no {@code start}, and the last no {@code end}. */
    private record Ranges(LogicalNode node, ColumnReference id, ColumnReference start, ColumnReference end) {}

    /** @param forced whether inputs of any size are partitioned */
    public RangeJoinPartitioner(ColumnAllocator allocator, Estimator estimator, boolean forced) {
        this.allocator = allocator;
        this.estimator = estimator;
        this.forced = forced;
    }

    public LogicalNode rewrite(LogicalNode root) {
        return LogicalNodes.rewriteBottomUp(
                root,
                node -> node instanceof JoinNode join && shouldPartition(join)
                        ? partitionJoin(orderSides(join))
                        : node);
    }

    private boolean shouldPartition(JoinNode join) {
        if (join.kind() == JoinKind.FULL
                || !join.getEqualities().isEmpty()
                || join.findSpatialCondition().isPresent()) {
            return false;
        }
        List<JoinBound> bounds = BoundFinder.findBounds(join);
        return BoundFinder.enclosesRange(bounds)
                && !ExpressionProperties.isNested(
                        bounds.getFirst().left().value().type())
                && LogicalNodes.countNodes(join) <= MAX_COPIED_NODE_COUNT
                && (forced
                        || !(estimator.canBroadcast(join.right())
                                || (join.kind() == JoinKind.INNER && estimator.canBroadcast(join.left()))));
    }

    /** The ranges of points do not overlap, so the input with the intervals is the one to repeat, or else that with fewer rows. */
    private JoinNode orderSides(JoinNode join) {
        if (join.kind() != JoinKind.INNER) {
            return join;
        }
        return Collections.max(
                List.of(join, join.withSides(join.right(), join.left())),
                Comparator.comparing(RangeJoinPartitioner::hasPointsOnLeft)
                        .thenComparingDouble(each -> estimator.estimateRowCount(each.left())));
    }

    private static boolean hasPointsOnLeft(JoinNode join) {
        List<JoinBound> bounds = BoundFinder.findBounds(join);
        return Columns.getIds(List.of(
                                bounds.getFirst().left().value(),
                                bounds.getLast().left().value()))
                        .cardinality()
                == 1;
    }

    private LogicalNode partitionJoin(JoinNode join) {
        List<JoinBound> bounds = BoundFinder.findBounds(join);
        double rowCount = estimator.estimateRowCount(join.left()) + estimator.estimateRowCount(join.right());
        long rangeCount = Math.clamp(
                (long) (rowCount / ROWS_PER_RANGE),
                MIN_RANGE_COUNT,
                join.kind().hasRightColumns() ? MAX_RANGE_COUNT : MAX_EXISTENCE_RANGE_COUNT);
        ComputeBuilder input = new ComputeBuilder(
                allocator, Reproducibility.canCopy(join.left()) ? join.left() : SharedNode.create(join.left()));
        ColumnReference value = input.add(bounds.getFirst().left().value());
        Ranges ranges = createRanges(sampleValues(input.build(), value, rangeCount));
        LogicalRelation left = addRangeIds(input.build(), value, ranges);
        // The operands of a range of points lie between its limits.
        boolean hasPoints = bounds.stream()
                .allMatch(bound -> bound.left()
                        .equals(new JoinBound.Operand(bounds.getFirst().left().value(), Expression.FALSE)));
        LogicalRelation right = repeatForRanges(
                join.right(), hasPoints ? copyLimits(ranges, bounds) : aggregateExtents(left, bounds), bounds);
        Expression sameRange = Calls.compare(
                Operators.EQUAL, left.columns().getFirst(), right.columns().getFirst());
        return join.withSides(left.node(), right.node())
                .withConjuncts(Columns.concat(List.of(sameRange, JoinNode.ONE_MATCH_HINT), join.conjuncts()));
    }

    private Ranges createRanges(LogicalRelation sample) {
        ColumnReference value = sample.columns().getFirst();
        ColumnReference id = allocator.allocate(SimpleType.BIGINT);
        ColumnReference end = allocator.allocate(value.type());
        LogicalNode starts = new SetOperationPlanner(allocator)
                .uniteCopies(List.of(ValuesNode.SINGLE_ROW, sample.node()), List.of(value));
        LogicalNode rows = new WindowNode(
                starts,
                List.of(),
                List.of(new OrderKey(value, true, true)),
                List.of(
                        WindowInvocation.createRowNumber(id),
                        new WindowInvocation(
                                end,
                                "lead",
                                List.of(value),
                                WindowInvocation.WHOLE_PARTITION,
                                List.of(),
                                WindowModifiers.NONE)));
        return new Ranges(SharedNode.create(rows), id, value, end);
    }

    /** Returns {@code rows} with the ID of the range of {@code value}, which is the first one for a null or a NaN. */
    private LogicalRelation addRangeIds(LogicalNode rows, ColumnReference value, Ranges ranges) {
        List<Expression> conjuncts = List.of(
                Calls.or(List.of(
                        Calls.compare(Operators.LESS_THAN_OR_EQUAL, ranges.start(), value),
                        Calls.isNull(ranges.start()))),
                Calls.or(List.of(Calls.compare(Operators.LESS_THAN, value, ranges.end()), Calls.isNull(ranges.end()))),
                JoinNode.ONE_MATCH_HINT);
        ComputeBuilder output =
                new ComputeBuilder(allocator, new JoinNode(JoinKind.LEFT, rows, ranges.node(), conjuncts));
        ColumnReference rangeId = output.add(Calls.coalesce(ranges.id(), Calls.bigint(1)));
        return new LogicalRelation(output.build(), List.of(rangeId));
    }

    /** Returns up to {@code count} distinct values, chosen by their hashes so that each run has the same ones. */
    private LogicalRelation sampleValues(LogicalNode rows, ColumnReference value, long count) {

        ComputeBuilder hashed = new ComputeBuilder(allocator, new FilterNode(rows, List.of(Calls.equalsItself(value))));
        ColumnReference hash = hashed.add(new Call(Operators.HASH, List.of(value), SimpleType.BIGINT));
        ComputeBuilder grouped = new ComputeBuilder(allocator, hashed.build());
        ColumnReference group =
                grouped.add(new Call(Operators.MODULUS, List.of(hash, Calls.bigint(count)), SimpleType.BIGINT));
        Aggregation choice = new Aggregation(allocator.allocate(value.type()), "min_by", List.of(value, hash));
        return copyColumns(
                new AggregateNode(grouped.build(), List.of(group), List.of(choice)), List.of(choice.output()));
    }

    /** Returns the columns that {@link #repeatForRanges} needs, without reading the left input. */
    private LogicalRelation copyLimits(Ranges ranges, List<JoinBound> bounds) {
        ComputeBuilder rows = new ComputeBuilder(allocator, ranges.node());
        List<ColumnReference> columns = Lists.newArrayList(ranges.id());
        for (JoinBound bound : bounds) {
            ColumnReference limit = bound.leftIsSmaller() ? ranges.start() : ranges.end();
            columns.addAll(List.of(limit, rows.add(Calls.isNull(limit))));
        }
        return copyColumns(rows.build(), columns);
    }

    private LogicalRelation aggregateExtents(LogicalRelation left, List<JoinBound> bounds) {
        ComputeBuilder operands = new ComputeBuilder(allocator, left.node());
        List<Aggregation> calls = new ArrayList<>();
        for (JoinBound bound : bounds) {
            ColumnReference value =
                    operands.add(Calls.convertNanToNull(bound.left().value()));
            Expression isUnbounded = Calls.coalesce(bound.left().unbounded(), Expression.FALSE);
            calls.add(new Aggregation(
                    allocator.allocate(value.type()),
                    bound.leftIsSmaller() ? AggregateNames.MIN : AggregateNames.MAX,
                    List.of(value)));
            calls.add(new Aggregation(
                    allocator.allocate(SimpleType.BOOLEAN), "bool_or", List.of(operands.add(isUnbounded))));
        }
        AggregateNode aggregate = new AggregateNode(operands.build(), left.columns(), calls);
        return copyColumns(aggregate, aggregate.getOutputs());
    }

    /**
     * Returns each row of {@code right} with the ID of each range that may have a match.
     *
     * @param extents the ID of each range, and for each bound its most permissive left operand and whether any is unbounded
     */
    private LogicalRelation repeatForRanges(LogicalNode right, LogicalRelation extents, List<JoinBound> bounds) {
        Iterator<ColumnReference> columns = extents.columns().iterator();
        ColumnReference rangeId = columns.next();
        List<Expression> conjuncts = Lists.newArrayList(JoinNode.ONE_MATCH_HINT);
        for (JoinBound bound : bounds) {
            Expression comparison = Calls.compare(
                    bound.leftIsSmaller() ? Operators.LESS_THAN_OR_EQUAL : Operators.GREATER_THAN_OR_EQUAL,
                    columns.next(),
                    bound.right().value());
            conjuncts.add(
                    Calls.or(Stream.of(comparison, columns.next(), bound.right().unbounded())
                            .filter(each -> !each.equals(Expression.FALSE))
                            .toList()));
        }
        return new LogicalRelation(new JoinNode(JoinKind.INNER, right, extents.node(), conjuncts), List.of(rangeId));
    }

    private LogicalRelation copyColumns(LogicalNode node, List<ColumnReference> columns) {
        return LogicalNodes.copy(ColumnPruner.prune(new LogicalRelation(node, columns)), allocator);
    }
}
