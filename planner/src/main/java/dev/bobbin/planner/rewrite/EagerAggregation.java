package dev.bobbin.planner.rewrite;

import com.google.common.collect.Lists;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.planner.cost.Costs;
import dev.bobbin.planner.cost.Estimator;
import dev.bobbin.planner.cost.NodeEstimate;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.FilterNode;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.JoinNode;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.LogicalNodes;
import dev.bobbin.planner.logical.Speculation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Aggregates an input of a join before the join too, where that costs less (Yan and Larson, "Eager Aggregation and Lazy
 * Aggregation"). The first step groups by all that is read above it. A join that repeats a group repeats each of its rows
 * alike, so the second step is right without any unique key.
 */
public final class EagerAggregation {
    /** Estimates of group counts are rough, so the rewrite must have a clearly lower estimated cost. */
    private static final double MAX_COST_RATIO = 0.75;

    /** The first step adds a stage boundary. */
    private static final double STAGE_COST = 2e6;

    /** An operator between the aggregation and the candidate, and the index of its input that leads to the candidate. */
    private record Step(LogicalNode node, int inputIndex) {}

    private record Candidate(List<Step> path, LogicalNode node, double savedCost) {}

    private final ColumnAllocator allocator;
    private final Estimator estimator;
    private final AggregateNode aggregate;
    private final ComputeNode compute;
    private final List<Expression> keys;
    private final List<Expression> arguments;

    private EagerAggregation(ColumnAllocator allocator, Estimator estimator, AggregateNode aggregate) {
        this.allocator = allocator;
        this.estimator = estimator;
        this.aggregate = aggregate;
        this.compute = mergeComputations(aggregate.input());
        this.keys = aggregate.keys().stream().map(compute::getDefinition).toList();
        this.arguments = aggregate.aggregations().stream()
                .flatMap(aggregation -> aggregation.getInputColumns().stream())
                .distinct()
                .map(compute::getDefinition)
                .toList();
    }

    public static LogicalNode rewrite(LogicalNode root, ColumnAllocator allocator, Estimator estimator) {
        return LogicalNodes.rewriteBottomUp(
                root,
                node -> node instanceof AggregateNode aggregate
                                && aggregate.aggregations().stream().allMatch(SplitAggregation::canSplit)
                        ? new EagerAggregation(allocator, estimator, aggregate).rewrite()
                        : node);
    }

    /** Returns the top one or two computations of {@code node} as one, which has no assignments if there are none. */
    private static ComputeNode mergeComputations(LogicalNode node) {
        if (!(node instanceof ComputeNode upper)) {
            return new ComputeNode(node, List.of());
        }
        if (!(upper.input() instanceof ComputeNode lower)
                || upper.getExpressions().stream()
                        .anyMatch(expression ->
                                ExpressionProperties.readsFailingColumnInTry(expression, lower::getDefinition))) {
            return upper;
        }
        return new ComputeNode(
                lower.input(),
                Columns.concat(
                        lower.assignments(),
                        Lists.transform(
                                upper.assignments(),
                                assignment -> new Assignment(
                                        assignment.output(),
                                        Expressions.replaceColumns(assignment.expression(), lower::getDefinition)))));
    }

    private LogicalNode rewrite() {
        List<Candidate> candidates = new ArrayList<>();
        if (compute.getExpressions().stream().allMatch(ExpressionProperties::isUnguarded)) {
            addCandidates(compute.input(), List.of(), candidates);
        }
        return candidates.stream()
                .max(Comparator.comparingDouble(Candidate::savedCost))
                .map(this::apply)
                .orElse(aggregate);
    }

    private void addCandidates(LogicalNode node, List<Step> path, List<Candidate> candidates) {
        if (!(node instanceof JoinNode || node instanceof FilterNode)
                || !node.getExpressions().stream().allMatch(CallProperties::isDeterministic)) {
            return;
        }
        for (int index = 0; index < node.getInputs().size(); index++) {
            LogicalNode input = node.getInputs().get(index);
            if (Columns.containsAll(input.getOutputIds(), Columns.getIds(arguments))
                    && canAggregateInput(node, index)) {
                List<Step> extended = Columns.concat(path, List.of(new Step(node, index)));
                if (node instanceof JoinNode) {
                    estimateSaving(extended, input).ifPresent(candidates::add);
                }
                addCandidates(input, extended, candidates);
            }
        }
    }

    /** The padding of an outer join must not count: each aggregation must skip a row whose columns are all null. */
    private boolean canAggregateInput(LogicalNode node, int index) {
        if (!(node instanceof JoinNode join) || join.kind() == JoinKind.INNER) {
            return true;
        }
        if (index == 0 || join.kind() != JoinKind.LEFT) {
            return index == 0 && join.kind() != JoinKind.FULL;
        }
        return aggregate.aggregations().stream()
                .allMatch(aggregation -> aggregation.arguments().stream()
                        .anyMatch(
                                argument -> !ExpressionProperties.getNullPropagatingIds(compute.getDefinition(argument))
                                        .isEmpty()));
    }

    private Optional<Candidate> estimateSaving(List<Step> path, LogicalNode node) {
        NodeEstimate estimate = estimator.estimate(node);
        List<Expression> firstKeys = getFirstKeys(path, node);
        if (firstKeys.isEmpty()) {
            return Optional.empty();
        }
        double groupCount = estimate.countDistinct(firstKeys);
        Costs.Size rows =
                new Costs.Size(estimate.getRowCount(), estimate.getRowSizeBytes(Columns.concat(firstKeys, arguments)));
        double before = estimateCostAbove(path, 1, rows.rowSizeBytes());
        double after = STAGE_COST
                + Costs.getAggregationCost(rows, groupCount)
                + estimateCostAbove(path, groupCount / rows.rowCount(), rows.rowSizeBytes());
        return after < before * MAX_COST_RATIO
                ? Optional.of(new Candidate(path, node, before - after))
                : Optional.empty();
    }

    /** Returns the cost of the joins on {@code path} and of the aggregation if {@code fraction} of the rows remain. */
    private double estimateCostAbove(List<Step> path, double fraction, double rowSizeBytes) {
        NodeEstimate input = estimator.estimate(compute.input());
        double cost = Costs.getAggregationCost(
                new Costs.Size(input.getRowCount() * fraction, input.getRowSizeBytes(Columns.concat(keys, arguments))),
                estimator.estimateRowCount(aggregate));
        for (Step step : path) {
            if (step.node() instanceof JoinNode join) {
                LogicalNode other = join.getInputs().get(1 - step.inputIndex());
                NodeEstimate otherEstimate = estimator.estimate(other);
                double rowCount = estimator.estimateRowCount(join.getInputs().get(step.inputIndex()));
                double outputRowCount = estimator.estimateRowCount(join);
                // A runtime filter drops the rows without a match before they reach the join.
                cost += Costs.getHashJoinCost(
                                new Costs.Size(Math.min(rowCount, outputRowCount) * fraction, rowSizeBytes),
                                new Costs.Size(
                                        otherEstimate.getRowCount(), otherEstimate.getRowSizeBytes(other.getOutputs())))
                        + Costs.getOutputCost(new Costs.Size(outputRowCount * fraction, rowSizeBytes));
            }
        }
        return cost;
    }

    /** Returns the grouping keys that {@code node} can compute, and its columns that anything else above it reads. */
    private List<Expression> getFirstKeys(List<Step> path, LogicalNode node) {
        BitSet ids = node.getOutputIds();
        Set<Expression> firstKeys = new LinkedHashSet<>();
        BitSet read = new BitSet();
        for (Expression key : keys) {
            // A key that is computed below an outer join is null in the padding, so it must propagate nulls.
            if (Columns.readsOnly(key, ids)
                    && !ExpressionProperties.getNullPropagatingIds(key).isEmpty()) {
                firstKeys.add(key);
            } else {
                read.or(Expressions.getReferencedColumns(key));
            }
        }
        path.forEach(step -> read.or(Columns.getIds(step.node().getExpressions())));
        List<ColumnReference> columns = Columns.retain(node.getOutputs(), read);
        firstKeys.addAll(columns);
        // Grouping keeps one of the values that are equal, such as 0 and -0, which other expressions can tell apart.
        return columns.stream().allMatch(column -> ExpressionProperties.hasExactEquality(column.type()))
                ? List.copyOf(firstKeys)
                : List.of();
    }

    private LogicalNode apply(Candidate candidate) {
        ComputeBuilder below = new ComputeBuilder(allocator, candidate.node());
        List<Expression> firstKeys = getFirstKeys(candidate.path(), candidate.node());
        List<ColumnReference> keyColumns = below.addAll(firstKeys);
        List<Aggregation> aggregations = aggregate.aggregations().stream()
                .map(aggregation -> aggregation.renameColumns(column ->
                        column.equals(aggregation.output()) ? column : below.add(compute.getDefinition(column))))
                .toList();
        SplitAggregation split =
                new SplitAggregation(allocator, Speculation.SPECULATIVE.markNode(below.build()), aggregations);
        LogicalNode node = split.buildFirstStep(keyColumns);
        for (Step step : candidate.path().reversed()) {
            List<LogicalNode> inputs = new ArrayList<>(step.node().getInputs());
            inputs.set(step.inputIndex(), node);
            node = step.node().withInputs(inputs);
        }
        List<Assignment> computedKeys = new ArrayList<>();
        for (ColumnReference key : aggregate.keys()) {
            Expression definition = compute.getDefinition(key);
            int index = firstKeys.indexOf(definition);
            if (!definition.equals(key)) {
                computedKeys.add(new Assignment(key, index < 0 ? definition : keyColumns.get(index)));
            }
        }
        return split.buildSecondStep(ComputeNode.create(node, computedKeys), aggregate.keys(), List.of());
    }
}
