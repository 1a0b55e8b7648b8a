package dev.bobbin.planner.join;

import com.google.common.collect.Lists;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.functions.expression.SpatialCondition;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.cost.Costs;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.WindowNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds, and estimates the cost of, the joins of two disjoint sets of a graph's vertices. */
final class JoinBuilder {

    /** Allows for the error of a distinct count. */
    private static final double MAX_ROWS_PER_UNIQUE_KEY = 2;

    /**
     * A join of some vertices.
     *
     * @param attachment set if this is one vertex that can only be the right input of that join
     * @param keyBytes the size of the columns that only the remaining joins read
     * @param partitionIds equal columns by which the rows are partitioned, or none
     */
    record Subplan(
            LogicalNode node,
            BitSet vertices,
            JoinGraph.@Nullable Vertex attachment,
            double rowCount,
            double payloadBytes,
            double keyBytes,
            BitSet partitionIds,
            double cost) {
        Costs.Size getSize() {
            return new Costs.Size(rowCount, payloadBytes + keyBytes);
        }
    }

    enum Connection {
        NONE,
        PREDICATE,
        KEY
    }

    private final JoinGraph graph;
    private final Estimator estimator;
    private final BitSet payloadIds;
    private final Map<Integer, Double> keySizes = new HashMap<>();

    /** @param payloadIds the columns that are needed after all joins */
    JoinBuilder(JoinGraph graph, Estimator estimator, BitSet payloadIds) {
        this.payloadIds = payloadIds;
        this.graph = graph;
        this.estimator = estimator;
    }

    Subplan createLeaf(int index, LogicalNode node) {
        JoinGraph.Vertex vertex = graph.getVertices().get(index);
        BitSet vertices = new BitSet();
        vertices.set(index);
        LogicalNode filtered =
                vertex.attachment() == null ? FilterNode.create(node, getLocalConjuncts(vertices)) : node;
        Columns.retain(node.getOutputs(), graph.getConditionIds())
                .forEach(column -> keySizes.put(
                        column.index(), estimator.estimate(filtered).getRowSizeBytes(List.of(column))));
        return new Subplan(
                filtered,
                vertices,
                vertex.attachment() == null ? null : vertex,
                estimator.estimateRowCount(filtered),
                estimator.estimate(filtered).estimateCopiedBytes(Columns.retain(node.getOutputs(), payloadIds)),
                getKeyBytes(vertices),
                findPartitionIds(node),
                0);
    }

    Connection findConnection(Subplan left, Subplan right) {
        ThreadControl.yieldIfNeeded();
        if (left.attachment() != null) {
            return Connection.NONE;
        }
        if (right.attachment() != null) {
            return Columns.containsAll(left.vertices(), right.attachment().required())
                    ? Connection.KEY
                    : Connection.NONE;
        }
        for (JoinGraph.EquivalenceClass equivalence : graph.getClasses()) {
            if (equivalence.vertices().intersects(left.vertices())
                    && equivalence.vertices().intersects(right.vertices())) {
                return Connection.KEY;
            }
        }
        Connection connection = Connection.NONE;
        for (JoinGraph.Edge edge : graph.getEdges()) {
            if (connectsInputs(edge, left.vertices(), right.vertices())) {
                if (!edge.sides().isEmpty()
                        && edge.sides().stream()
                                .noneMatch(side ->
                                        side.intersects(left.vertices()) && side.intersects(right.vertices()))) {
                    return Connection.KEY;
                }
                if (SpatialCondition.find(
                                List.of(edge.conjunct()),
                                id -> left.node().getOutputIds().get(id))
                        .isPresent()) {
                    return Connection.KEY;
                }
                connection = Connection.PREDICATE;
            }
        }
        return connection;
    }

    /** Returns the cost of both inputs and of matching them. The cost of the output is the same for all ways to make it. */
    double getInputCost(Subplan left, Subplan right, Connection connection) {
        return left.cost()
                + right.cost()
                + (connection == Connection.KEY
                        ? Costs.getHashJoinCost(left.getSize(), right.getSize()) - getSavedExchangeCost(left, right)
                        : Costs.getNestedLoopCost(left.getSize(), right.getSize()));
    }

    Subplan join(Subplan left, Subplan right, Connection connection) {
        BitSet vertices = Columns.union(left.vertices(), right.vertices());
        LogicalNode node;
        if (right.attachment() != null) {
            node = FilterNode.create(
                    Objects.requireNonNull(right.attachment().attachment()).withSides(left.node(), right.node()),
                    graph.getEdges().stream()
                            .filter(edge -> edge.vertices().intersects(right.vertices())
                                    && Columns.containsAll(vertices, edge.vertices()))
                            .map(JoinGraph.Edge::conjunct)
                            .toList());
        } else {
            node = new JoinNode(
                    JoinKind.INNER, left.node(), right.node(), getJoinConjuncts(left.vertices(), right.vertices()));
        }
        double rowCount = estimator.estimateRowCount(node);
        double payloadBytes = left.payloadBytes() + right.payloadBytes();
        double keyBytes = getKeyBytes(vertices);
        double outputCost = Costs.getOutputCost(new Costs.Size(rowCount, payloadBytes + keyBytes));
        return new Subplan(
                node,
                vertices,
                null,
                rowCount,
                payloadBytes,
                keyBytes,
                getPartitionIds(left, right),
                getInputCost(left, right, connection) + outputCost);
    }

    private double getKeyBytes(BitSet vertices) {
        return graph.findPendingIds(vertices).stream()
                .filter(id -> !payloadIds.get(id))
                .mapToDouble(id -> keySizes.getOrDefault(id, 1.0))
                .sum();
    }

    /** An input that is partitioned by one of the join's keys needs no exchange. */
    private double getSavedExchangeCost(Subplan left, Subplan right) {
        if (isBroadcast(left, right)
                || (left.partitionIds().isEmpty() && right.partitionIds().isEmpty())) {
            return 0;
        }
        BitSet keyIds = getKeyIds(left, right);
        return Stream.of(left, right)
                .filter(input -> input.partitionIds().intersects(keyIds))
                .mapToDouble(input -> Costs.getExchangeCost(input.getSize()))
                .sum();
    }

    private BitSet getPartitionIds(Subplan left, Subplan right) {
        if (isBroadcast(left, right)) {
            return (left.rowCount() < right.rowCount() ? right : left).partitionIds();
        }
        BitSet keyIds = getKeyIds(left, right);
        return keyIds.cardinality() == 2 ? graph.addEqualColumns(keyIds) : new BitSet();
    }

    private BitSet getKeyIds(Subplan left, Subplan right) {
        List<Expression> conjuncts = right.attachment() == null
                ? getJoinConjuncts(left.vertices(), right.vertices())
                : Objects.requireNonNull(right.attachment().attachment()).conjuncts();
        return Columns.getIds(conjuncts.stream()
                .filter(conjunct -> Equality.find(conjunct)
                        .filter(key -> key.left() instanceof ColumnReference && key.right() instanceof ColumnReference)
                        .isPresent())
                .toList());
    }

    private static boolean isBroadcast(Subplan left, Subplan right) {
        return Costs.isBroadcast(left.getSize(), right.getSize());
    }

    private static BitSet findPartitionIds(LogicalNode node) {
        return switch (node) {
            case AggregateNode aggregate when aggregate.keys().size() == 1 -> Columns.getIds(aggregate.keys());
            case WindowNode window when window.partitionKeys().size() == 1 -> Columns.getIds(window.partitionKeys());
            case FilterNode _, ComputeNode _ ->
                findPartitionIds(node.getInputs().getFirst());
            default -> new BitSet();
        };
    }

    /** Returns whether {@code joined} is an inner join in which the keys of both inputs are expected to repeat. */
    boolean isManyToMany(Subplan joined) {
        return joined.node() instanceof JoinNode join
                && join.kind() == JoinKind.INNER
                && hasRepeatedKeys(join.left(), Lists.transform(join.getEqualities(), Equality::left))
                && hasRepeatedKeys(join.right(), Lists.transform(join.getEqualities(), Equality::right));
    }

    private boolean hasRepeatedKeys(LogicalNode input, List<Expression> keys) {
        NodeEstimate estimate = estimator.estimate(input);
        return estimate.getRowCount() > MAX_ROWS_PER_UNIQUE_KEY * estimate.countDistinct(keys);
    }

    private List<Expression> getLocalConjuncts(BitSet vertex) {
        List<Expression> conjuncts = new ArrayList<>();
        for (JoinGraph.EquivalenceClass equivalence : graph.getClasses()) {
            List<ColumnReference> columns = getColumns(equivalence, vertex);
            columns.stream()
                    .skip(1)
                    .forEach(column -> conjuncts.add(Calls.compare(Operators.EQUAL, columns.getFirst(), column)));
        }
        graph.getEdges().stream()
                .filter(edge -> edge.vertices().equals(vertex))
                .forEach(edge -> conjuncts.add(edge.conjunct()));
        return conjuncts;
    }

    private List<Expression> getJoinConjuncts(BitSet left, BitSet right) {
        List<JoinGraph.EquivalenceClass> spanning = graph.getClasses().stream()
                .filter(equivalence -> equivalence.vertices().intersects(left)
                        && equivalence.vertices().intersects(right))
                .toList();
        // The estimator recognizes a composite key if its columns come from one vertex.
        Comparator<ColumnReference> byKeyCount = Comparator.comparingLong(column -> spanning.stream()
                .filter(equivalence -> equivalence.vertices().get(graph.getVertexIndex(column)))
                .count());
        List<Expression> conjuncts = new ArrayList<>();
        for (JoinGraph.EquivalenceClass equivalence : spanning) {
            conjuncts.add(Calls.compare(
                    Operators.EQUAL,
                    Collections.max(getColumns(equivalence, left), byKeyCount),
                    Collections.max(getColumns(equivalence, right), byKeyCount)));
        }
        graph.getEdges().stream()
                .filter(edge -> connectsInputs(edge, left, right))
                .forEach(edge -> conjuncts.add(edge.conjunct()));
        return conjuncts;
    }

    private List<ColumnReference> getColumns(JoinGraph.EquivalenceClass equivalence, BitSet vertices) {
        return equivalence.columns().stream()
                .filter(column -> vertices.get(graph.getVertexIndex(column)))
                .toList();
    }

    private static boolean connectsInputs(JoinGraph.Edge edge, BitSet left, BitSet right) {
        return edge.vertices().intersects(left)
                && edge.vertices().intersects(right)
                && edge.vertices().stream().allMatch(vertex -> left.get(vertex) || right.get(vertex));
    }
}
