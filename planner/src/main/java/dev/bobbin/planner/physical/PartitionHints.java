package dev.bobbin.planner.physical;

import com.google.common.collect.Sets;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.Join;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.Equality;
import dev.bobbin.planner.logical.ExpandNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.SingleInputNode;
import dev.bobbin.planner.logical.WindowNode;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the aggregates whose exchange can also serve the aggregate, window or join above them. Rows that are partitioned by
 * some of an aggregate's keys are grouped by all of them, so the lower exchange can use the keys that both operators have.
 * It also finds the joins whose exchange can serve the aggregate or window above them.
 */
final class PartitionHints {
    /** Exchanging fewer groups again costs too little to risk uneven partitions. */
    private static final double MIN_GROUP_COUNT = 500_000;

    private static final double MAX_TOP_FRACTION = 0.02;

    /** Rows with a null key form few groups, so their partition may be larger than others. */
    private static final double MAX_NULL_FRACTION = 0.03;

    private final Estimator estimator;
    private final IdentityHashMap<AggregateNode, Aggregate.PartitionHint> hints = new IdentityHashMap<>();
    private final BitSet joinedIds = new BitSet();
    private final Set<JoinNode> reusedJoins = Sets.newIdentityHashSet();
    private final Map<Aggregate, Aggregate> hintedAggregates = new HashMap<>();
    private final IdentityHashMap<JoinNode, Double> repartitionedRowCounts = new IdentityHashMap<>();
    private final Map<Join, Join> hintedJoins = new HashMap<>();

    PartitionHints(LogicalNode root, Estimator estimator) {
        this.estimator = estimator;
        visitNode(root, new BitSet());
    }

    /** Returns {@code translated} with the hint of {@code aggregate}. Equal subtrees get the first one's hint, so that they run once. */
    Aggregate addHint(AggregateNode aggregate, Aggregate translated) {
        return hints.isEmpty()
                ? translated
                : hintedAggregates.computeIfAbsent(translated, _ -> translated.withPartitionHint(hints.get(aggregate)));
    }

    /** Returns {@code translated} with the {@link Join#repartitionedRowCount} of {@code join}, or of the first equal subtree. */
    Join addHint(JoinNode join, Join translated) {
        return repartitionedRowCounts.isEmpty()
                ? translated
                : hintedJoins.computeIfAbsent(
                        translated,
                        _ -> translated.withRepartitionedRowCount(repartitionedRowCounts.getOrDefault(join, 0.0)));
    }

    /** Returns whether an operator above {@code join} needs no exchange if the join partitions its rows. */
    boolean isPartitioningReused(JoinNode join) {
        return reusedJoins.contains(join);
    }

    /** A partitioning of {@code node} by any of the columns {@code usefulIds} saves an exchange above it. */
    private void visitNode(LogicalNode node, BitSet usefulIds) {
        if (node instanceof JoinNode join) {
            BitSet conditionIds = Columns.getIds(join.conjuncts());
            joinedIds.or(conditionIds);
            if (usefulIds.intersects(conditionIds)) {
                reusedJoins.add(join);
            }
        }
        BitSet inputIds = switch (node) {
            case AggregateNode aggregate -> Columns.getIds(choosePartitionKeys(aggregate, usefulIds));
            case WindowNode window -> Columns.getIds(window.partitionKeys());
            case JoinNode join
            when estimator.isPartitioned(join) ->
                Columns.getIds(join.getEqualities().stream()
                        .flatMap(key -> Stream.of(key.left(), key.right()))
                        .filter(ColumnReference.class::isInstance)
                        .toList());
            case ExpandNode expand -> Columns.union(usefulIds, findCommonIds(expand, usefulIds));
            case FilterNode _, ComputeNode _, JoinNode _ -> usefulIds;
            default -> new BitSet();
        };
        if (node instanceof AggregateNode aggregate) {
            addJoinHint(aggregate.input(), aggregate, aggregate.keys());
        } else if (node instanceof WindowNode window) {
            addJoinHint(window.input(), window, window.partitionKeys());
        }
        node.getInputs().forEach(input -> visitNode(input, inputIds));
    }

    /** Follows the larger inputs from {@code node} to a join on one of the {@code keys} by which {@code consumer} exchanges its rows. */
    private void addJoinHint(LogicalNode node, SingleInputNode consumer, List<ColumnReference> keys) {
        if (node instanceof FilterNode || node instanceof ComputeNode) {
            addJoinHint(node.getInputs().getFirst(), consumer, keys);
        } else if (node instanceof JoinNode join
                && join.kind() != JoinKind.FULL
                && estimator.estimateRowCount(consumer) >= MIN_GROUP_COUNT) {
            if (hasBalancedKey(join, keys)) {
                NodeEstimate input = estimator.estimate(consumer.input());
                boolean exchangesAllRows = consumer instanceof WindowNode || input.hasScatteredGroups(keys);
                repartitionedRowCounts.put(
                        join, exchangesAllRows ? input.getRowCount() : estimator.estimateRowCount(consumer));
            } else if (!estimator.isPartitioned(join)) {
                boolean probesRight = join.kind() == JoinKind.INNER
                        && estimator.estimateRowCount(join.right()) > estimator.estimateRowCount(join.left());
                addJoinHint(probesRight ? join.right() : join.left(), consumer, keys);
            }
        }
    }

    /** Returns whether the only key of {@code join} is one of {@code keys}, and has no value whose partition would have to be split. */
    private boolean hasBalancedKey(JoinNode join, List<ColumnReference> keys) {
        List<Equality> equalities = join.getEqualities();
        if (equalities.size() != 1) {
            return false;
        }
        Equality key = equalities.getFirst();
        NodeEstimate left = estimator.estimate(join.left());
        return (keys.contains(key.left()) || (join.kind() == JoinKind.INNER && keys.contains(key.right())))
                && !key.nullsEqual()
                && (join.kind().requiresMatch()
                        || (join.kind() == JoinKind.LEFT && left.getNullFraction(key.left()) == 0))
                && left.hasOnlyRareValues(key.left())
                && estimator.estimate(join.right()).hasOnlyRareValues(key.right());
    }

    private List<ColumnReference> choosePartitionKeys(AggregateNode aggregate, BitSet usefulIds) {
        List<ColumnReference> keys = aggregate.keys();
        List<ColumnReference> shared = Columns.retain(keys, usefulIds);
        double groupCount = estimator.estimateRowCount(aggregate);
        if (shared.size() == keys.size() || groupCount < MIN_GROUP_COUNT) {
            return keys;
        }
        NodeEstimate input = estimator.estimate(aggregate.input());
        if (shared.isEmpty()) {
            addSingleKeyHint(aggregate, input);
            return keys;
        }
        double topGroupCount = Math.min(
                input.estimateTopFraction(shared) * input.getRowCount(),
                input.countDistinct(
                        keys.stream().filter(key -> !shared.contains(key)).toList()));
        double topFraction = Math.max(topGroupCount / groupCount, 1 / input.countDistinct(shared));
        if (topFraction > MAX_TOP_FRACTION) {
            addSingleKeyHint(aggregate, input);
            return keys;
        }
        hints.put(
                aggregate,
                new Aggregate.PartitionHint(
                        shared.stream().map(keys::indexOf).toList(), topFraction, input.estimateTopFraction(shared)));
        return shared;
    }

    /** An exchange stores a single partition key in fewer bits than other columns. The other input of a join might choose differently. */
    private void addSingleKeyHint(AggregateNode aggregate, NodeEstimate input) {
        List<ColumnReference> keys = aggregate.keys();
        ColumnReference key = Collections.max(keys, Comparator.comparingDouble(input::countValues));
        double valueCount = input.countDistinct(List.of(key));
        if (keys.size() > 1
                && !joinedIds.get(key.index())
                && valueCount >= MIN_GROUP_COUNT
                && input.hasOnlyRareValues(key)
                && input.estimateTopFraction(List.of(key)) <= MAX_NULL_FRACTION) {
            hints.put(
                    aggregate,
                    new Aggregate.PartitionHint(
                            List.of(keys.indexOf(key)), 1 / valueCount, input.estimateTopFraction(List.of(key))));
        }
    }

    /** Returns the input columns that every projection copies into one of the columns {@code addedIds}. */
    private static BitSet findCommonIds(ExpandNode expand, BitSet addedIds) {
        BitSet ids = new BitSet();
        for (ColumnReference added : Columns.retain(expand.addedColumns(), addedIds)) {
            int index = expand.addedColumns().indexOf(added);
            if (expand.projections().getFirst().get(index) instanceof ColumnReference source
                    && expand.projections().stream()
                            .allMatch(projection -> projection.get(index).equals(source))) {
                ids.set(source.index());
            }
        }
        return ids;
    }
}
