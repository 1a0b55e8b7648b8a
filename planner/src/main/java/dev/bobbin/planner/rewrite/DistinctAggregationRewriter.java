package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.Reproducibility;
import dev.bobbin.planner.logical.ScanNode;
import dev.bobbin.planner.logical.UnionNode;
import dev.bobbin.planner.logical.ValuesNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Replaces DISTINCT aggregations by grouping on the keys and the distinct values first. That step is partitioned by both,
 * so the values of a frequent key are spread over all morsels. An aggregation of few values stays, because
 * the operator keeps those as a set for each group, which needs no copy of the rows and no second exchange.
 */
public final class DistinctAggregationRewriter {
    private static final double MAX_SET_VALUE_COUNT = 1 << 15;
    private static final int MAX_BRANCH_COUNT = 6;
    private static final double MAX_BRANCHED_GROUP_COUNT = 100_000;
    private static final double MIN_VALUES_PER_ROLLUP_GROUP = 10;
    private static final double MIN_BRANCHED_VALUE_COUNT = 100_000;

    /** Building and probing a larger hash table again costs more than the wider rows of a single read. */
    private static final double MAX_REPEATED_BUILD_ROW_COUNT = 1_000_000;

    private static final Set<Type> SMALL_DOMAIN_TYPES =
            Set.of(SimpleType.BOOLEAN, SimpleType.TINYINT, SimpleType.SMALLINT, SimpleType.DATE);

    private final ColumnAllocator allocator;
    private final Estimator estimator;

    public DistinctAggregationRewriter(ColumnAllocator allocator, Estimator estimator) {
        this.allocator = allocator;
        this.estimator = estimator;
    }

    /** @param isKept selects the aggregations that a later pass replaces */
    public LogicalNode rewrite(LogicalNode root, Predicate<LogicalNode> isKept) {
        return LogicalNodes.rewriteBottomUp(
                root,
                node -> node instanceof AggregateNode aggregate && !isKept.test(aggregate)
                        ? rewriteAggregate(aggregate)
                        : node);
    }

    private LogicalNode rewriteAggregate(AggregateNode node) {
        ComputeBuilder input = new ComputeBuilder(allocator, node.input());
        List<Aggregation> distinct = new ArrayList<>();
        List<Aggregation> plain = new ArrayList<>();
        for (Aggregation original : node.aggregations()) {
            if (!original.distinct() || ignoresDuplicates(original)) {
                plain.add(original.withoutDistinct());
                continue;
            }
            Aggregation aggregation = DistinctFilters.extractCondition(original, node.input(), input);
            (hasFewValues(aggregation, node.input()) ? plain : distinct).add(aggregation);
        }
        if (distinct.isEmpty()) {
            AggregateNode aggregate = new AggregateNode(input.build(), node.keys(), plain);
            return DistinctRollup.find(aggregate)
                    .filter(this::shouldSeparatePlainCalls)
                    .map(rollup -> rollup.separatePlainCalls(allocator))
                    .orElse(aggregate);
        }
        DistinctSteps builder = new DistinctSteps(allocator, input.build(), node.keys(), distinct, plain);
        if (shouldReadForEachBranch(node, distinct, builder)) {
            return builder.buildBranches();
        }
        if (builder.needsExpansion()) {
            AggregateNode extracted = new AggregateNode(input.build(), node.keys(), Columns.concat(distinct, plain));
            Optional<AggregateNode> marked =
                    new DistinctMarker(allocator, estimator).markFirstRows(extracted, distinct);
            if (marked.isPresent()) {
                return rewriteAggregate(marked.get());
            }
        }
        DistinctSteps.Steps steps = builder.buildSteps();
        return steps.secondStep().apply(steps.firstStep(), node.keys());
    }

    /**
     * Reading the input again is faster if that read is cheap, and the distinct values exceed the cache. Many groups add an
     * exchange for the plain calls, which costs less only than an expansion.
     */
    private boolean shouldReadForEachBranch(AggregateNode node, List<Aggregation> distinct, DistinctSteps builder) {
        int branchCount = builder.getBranchCount();
        NodeEstimate input = estimator.estimate(node.input());
        return branchCount > 1
                && branchCount <= MAX_BRANCH_COUNT
                && isCheapToRepeat(node.input())
                && (builder.needsExpansion() || estimator.estimateRowCount(node) <= MAX_BRANCHED_GROUP_COUNT)
                && distinct.stream()
                        .anyMatch(
                                aggregation -> input.countDistinct(Columns.concat(node.keys(), aggregation.arguments()))
                                        >= MIN_BRANCHED_VALUE_COUNT);
    }

    private boolean shouldSeparatePlainCalls(DistinctRollup rollup) {
        LogicalNode input = rollup.finest().input();
        double valueCount = estimator.estimateRowCount(rollup.finest());
        return isCheapToRepeat(input)
                && estimator.estimate(input).countDistinct(rollup.getSetKeys()) * MIN_VALUES_PER_ROLLUP_GROUP
                        <= valueCount
                && valueCount >= MIN_BRANCHED_VALUE_COUNT;
    }

    private boolean isCheapToRepeat(LogicalNode input) {
        return Reproducibility.canCopy(input)
                && !LogicalNodes.anyMatch(input, node -> switch (node) {
                    case ScanNode _, ValuesNode _, FilterNode _, ComputeNode _, UnionNode _ -> false;
                    case JoinNode join ->
                        join.getEqualities().isEmpty()
                                || estimator.isPartitioned(join)
                                || Math.min(
                                                estimator.estimateRowCount(join.left()),
                                                estimator.estimateRowCount(join.right()))
                                        > MAX_REPEATED_BUILD_ROW_COUNT;
                    default -> true;
                });
    }

    private boolean hasFewValues(Aggregation aggregation, LogicalNode input) {
        if (aggregation.arguments().size() != 1 || !aggregation.orderBy().isEmpty()) {
            return false;
        }
        ColumnReference value = aggregation.arguments().getFirst();
        // The estimate for an expression is that of its widest column, so the columns are multiplied here.
        BitSet sourceIds = Expressions.getReferencedColumns(
                input instanceof ComputeNode compute ? compute.getDefinition(value) : value);
        double valueCount = Columns.retain(input.getOutputs(), sourceIds).stream()
                .mapToDouble(estimator.estimate(input)::countValues)
                .reduce(1, (left, right) -> left * right);
        if (sourceIds.cardinality() == 1) {
            valueCount = estimator.estimate(input).countValues(value);
        }
        return SMALL_DOMAIN_TYPES.contains(value.type()) || (!sourceIds.isEmpty() && valueCount <= MAX_SET_VALUE_COUNT);
    }

    private static boolean ignoresDuplicates(Aggregation aggregation) {
        return aggregation.arguments().size() == 1
                && (aggregation.name().equals(AggregateNames.MIN)
                        || aggregation.name().equals(AggregateNames.MAX));
    }
}
