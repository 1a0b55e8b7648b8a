package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.functions.expression.SpatialCondition;
import dev.bobbin.functions.geospatial.SpatialJoinFunctions;
import dev.bobbin.geospatial.measure.DistanceMetric;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.LogicalRelation;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.SharedNode;
import java.util.List;

/**
 * Gives a spatial join whose inputs are too large to broadcast a key to partition by. A sample of the right input divides the
 * plane into cells. Each left row belongs to exactly one cell, and a right row is repeated for each cell whose left rows it may
 * meet. No pair is found twice, and all matches of a left row are in one morsel. See journal/spatial-join.md.
 *
 * <p>It runs after error deferral, and catches the errors of the operands, which the join itself then raises.
 */
public final class SpatialJoinPartitioner {
    /** The rewrite reads each input twice, so nested ones must stop. */
    private static final int MAX_COPIED_NODE_COUNT = 100;

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final boolean forced;

    /** Rows with a column of their search boxes. */
    private record BoxedRows(LogicalNode node, ColumnReference box) {}

    /** @param forced whether inputs of any size are partitioned */
    public SpatialJoinPartitioner(ColumnAllocator allocator, Estimator estimator, boolean forced) {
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
        return join.kind() != JoinKind.FULL
                && join.findSpatialCondition().isPresent()
                && join.getEqualities().isEmpty()
                && LogicalNodes.countNodes(join) <= MAX_COPIED_NODE_COUNT
                && (forced
                        || !(estimator.canBroadcast(join.right())
                                || (join.kind() == JoinKind.INNER && estimator.canBroadcast(join.left()))));
    }

    /** The input with fewer rows is the one to repeat. */
    private JoinNode orderSides(JoinNode join) {
        return join.kind() == JoinKind.INNER
                        && estimator.estimateRowCount(join.left()) < estimator.estimateRowCount(join.right())
                ? join.withInputs(join.getInputs().reversed())
                : join;
    }

    private LogicalNode partitionJoin(JoinNode join) {
        SpatialCondition condition = join.findSpatialCondition().orElseThrow();
        BoxedRows left =
                addBoxes(join.left(), condition.left(), condition.test().metric());
        BoxedRows right =
                addBoxes(join.right(), condition.right(), condition.test().metric());

        SharedNode tree = SharedNode.create(
                aggregateCopy(right, List.of(), SpatialJoinFunctions.BUILD_PARTITIONING, SimpleType.VARBINARY));
        ComputeBuilder cells = new ComputeBuilder(allocator, new JoinNode(JoinKind.LEFT, left.node(), tree, List.of()));
        ColumnReference cell = cells.add(new Call(
                SpatialJoinFunctions.FIND_CELL, List.of(tree.outputs().getFirst(), left.box()), SimpleType.BIGINT));
        LogicalNode leftInput = cells.build();

        LogicalRelation extents = aggregateCopy(
                new BoxedRows(leftInput, left.box()),
                List.of(cell),
                SpatialJoinFunctions.UNITE_BOXES,
                SimpleType.GEOMETRY);
        Expression meetsExtent = new Call(
                SpatialJoinFunctions.BOXES_MEET,
                List.of(right.box(), extents.columns().getLast()),
                SimpleType.BOOLEAN);
        return join.withSides(
                        leftInput, new JoinNode(JoinKind.INNER, right.node(), extents.node(), List.of(meetsExtent)))
                .withConjuncts(Columns.concat(
                        List.of(Calls.compare(
                                Operators.EQUAL, cell, extents.columns().getFirst())),
                        join.conjuncts()));
    }

    private BoxedRows addBoxes(LogicalNode input, SpatialCondition.Operand operand, DistanceMetric metric) {
        SpatialCondition.Operand caught = operand.catchErrors();
        ComputeBuilder compute =
                new ComputeBuilder(allocator, Reproducibility.canCopy(input) ? input : SharedNode.create(input));
        ColumnReference box = compute.add(Calls.coalesce(
                new Call(
                        SpatialJoinFunctions.getSearchBoxName(metric),
                        List.of(caught.geometry(), caught.radius()),
                        SimpleType.GEOMETRY),
                Calls.choose(
                        operand.createFailureTest(),
                        new Expression.Literal(SimpleType.GEOMETRY, SpatialJoinFunctions.createInfiniteBox()),
                        Calls.nullOf(SimpleType.GEOMETRY))));
        return new BoxedRows(compute.build(), box);
    }

    /** Returns {@code keys} and the aggregate {@code name} of the boxes, computed from a copy of {@code rows}. */
    private LogicalRelation aggregateCopy(BoxedRows rows, List<ColumnReference> keys, String name, Type resultType) {
        AggregateNode aggregate = new AggregateNode(
                rows.node(), keys, List.of(new Aggregation(allocator.allocate(resultType), name, List.of(rows.box()))));
        return LogicalNodes.copy(ColumnPruner.prune(new LogicalRelation(aggregate, aggregate.getOutputs())), allocator);
    }
}
