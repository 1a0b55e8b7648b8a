package dev.bobbin.planner.deferral;

import com.google.common.collect.Lists;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.ExpressionProperties;
import dev.bobbin.planner.logical.JoinKind;
import dev.bobbin.planner.logical.LogicalNode;
import dev.bobbin.planner.logical.Speculation;
import dev.bobbin.planner.logical.UniqueKeys;
import dev.bobbin.planner.logical.WindowInvocation;
import dev.bobbin.planner.rewrite.SplitAggregation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * An aggregation of the right rows of a {@link PrefixJoin} by keys of its left rows. Running aggregates compute the first step for each left
 * row, and the second step merges the left rows of each group.
 */
final class RunningAggregation {
    /** These ignore nulls and have a linear running form, but no second step. They need groups of one left row. */
    private static final Set<String> UNSPLIT_AGGREGATES = Set.of(
            AggregateNames.APPROX_DISTINCT,
            AggregateNames.AVG,
            "stddev_pop",
            "stddev_samp",
            "var_pop",
            "var_samp",
            "stddev",
            "variance");

    private static final Map<String, String> EXTREMES_BY_CHOOSING_AGGREGATE =
            Map.of("min_by", AggregateNames.MIN, "max_by", AggregateNames.MAX);

    private final PrefixJoin prefix;
    private final AggregateNode aggregate;
    private final ColumnAllocator allocator;
    private final SplitAggregation split;
    private final List<Aggregation> firstStep = new ArrayList<>();
    private final List<Aggregation> otherMerges = new ArrayList<>();

    /** The computations between the join and the aggregation that read only one input, in their order. */
    private final List<List<Assignment>> leftComputations = new ArrayList<>();

    private final List<List<Assignment>> rightComputations = new ArrayList<>();
    private final BitSet leftIds;
    private final BitSet rightIds;

    /** The columns that are null in a left row without a match. */
    private final BitSet paddedIds;

    private RunningAggregation(PrefixJoin prefix, AggregateNode aggregate, ColumnAllocator allocator) {
        this.prefix = prefix;
        this.aggregate = aggregate;
        this.allocator = allocator;
        leftIds = prefix.join().left().getOutputIds();
        rightIds = prefix.join().right().getOutputIds();
        paddedIds = prefix.join().right().getOutputIds();
        split = new SplitAggregation(
                allocator,
                aggregate.input(),
                aggregate.aggregations().stream()
                        .filter(SplitAggregation::canSplit)
                        .toList());
    }

    static Optional<RunningAggregation> find(
            AggregateNode aggregate, BiPredicate<PrefixJoin, Integer> isCheaper, ColumnAllocator allocator) {
        LogicalNode input = aggregate.input();
        while (input instanceof ComputeNode compute) {
            input = compute.input();
        }
        return PrefixJoin.streamForms(input)
                .filter(prefix ->
                        isCheaper.test(prefix, aggregate.aggregations().size()))
                .map(prefix -> new RunningAggregation(prefix, aggregate, allocator))
                .filter(RunningAggregation::planSteps)
                .findFirst();
    }

    PrefixJoin getPrefix() {
        return prefix;
    }

    /** Returns whether the aggregation has this form. */
    private boolean planSteps() {
        AggregateNode splitStep = split.buildFirstStep(List.of());
        firstStep.addAll(splitStep.aggregations());
        return addComputations(splitStep.input())
                && Columns.containsAll(leftIds, Columns.getIds(aggregate.keys()))
                && aggregate.aggregations().stream()
                        .allMatch(call -> SplitAggregation.canSplit(call) || addOtherAggregation(call))
                && firstStep.stream().allMatch(this::readsOnlyMatches);
    }

    private boolean addComputations(LogicalNode node) {
        if (!(node instanceof ComputeNode compute)) {
            return true;
        }
        if (!addComputations(compute.input())) {
            return false;
        }
        leftComputations.add(selectAssignments(compute, leftIds));
        rightComputations.add(selectAssignments(compute, rightIds));
        compute.assignments().stream()
                .filter(each -> ExpressionProperties.getNullPropagatingIds(Speculation.removeMarks(each.expression()))
                        .intersects(paddedIds))
                .forEach(each -> paddedIds.set(each.output().index()));
        return compute.getExpressions().stream().allMatch(ExpressionProperties::isMovable);
    }

    /** Returns the assignments that read only {@code ids}, and adds their outputs to it. */
    private static List<Assignment> selectAssignments(ComputeNode compute, BitSet ids) {
        List<Assignment> selected = compute.assignments().stream()
                .filter(each -> Columns.readsOnly(each.expression(), ids))
                .toList();
        ids.or(Columns.getIds(Lists.transform(selected, Assignment::output)));
        return selected;
    }

    private boolean addOtherAggregation(Aggregation call) {
        Aggregation partial = call.withOutput(allocator.allocate(call.output().type()));
        firstStep.add(partial);
        String extremeName = EXTREMES_BY_CHOOSING_AGGREGATE.get(call.name());
        if (extremeName != null && call.arguments().size() == 2) {
            ColumnReference key = call.arguments().getLast();
            firstStep.add(new Aggregation(allocator.allocate(key.type()), extremeName, List.of(key))
                    .withFilter(call.filter()));
            otherMerges.add(new Aggregation(
                    call.output(),
                    call.name(),
                    List.of(partial.output(), firstStep.getLast().output())));
            return ExpressionProperties.hasExactEquality(key.type())
                    && !call.distinct()
                    && call.orderBy().isEmpty();
        }
        otherMerges.add(new Aggregation(call.output(), AggregateNames.ANY_VALUE, List.of(partial.output())));
        return (call.distinct() ? call.name().equals(AggregateNames.COUNT) : UNSPLIT_AGGREGATES.contains(call.name()))
                && prefix.start() == null
                && call.arguments().size() == 1
                && call.orderBy().isEmpty()
                && !aggregate.keys().isEmpty()
                && UniqueKeys.isUnique(prefix.join().left(), Columns.getIds(aggregate.keys()));
    }

    /** Each supported aggregate skips the rows in which its last argument is null. */
    private boolean readsOnlyMatches(Aggregation call) {
        return Columns.containsAll(rightIds, Columns.getIds(call.getInputColumns()))
                && (prefix.join().kind() == JoinKind.INNER
                        || (!call.arguments().isEmpty()
                                && paddedIds.get(call.arguments().getLast().index())));
    }

    /** Returns the rows of the first step. */
    PendingRows joinInputs(PendingRows left, PendingRows right) {
        ColumnReference marker = allocator.allocate(SimpleType.BOOLEAN);
        PendingRows matches = computeAll(right, rightComputations);
        List<Assignment> values = new ArrayList<>();
        List<WindowInvocation> calls = new ArrayList<>();
        for (Aggregation call : firstStep) {
            List<ColumnReference> arguments = new ArrayList<>();
            for (Expression argument : call.arguments().isEmpty() ? List.of(Expression.TRUE) : call.arguments()) {
                Expression value = call.filter() == null
                        ? argument
                        : Calls.choose(call.filter(), argument, Calls.nullOf(argument.type()));
                arguments.add(value.equals(Expression.TRUE) ? marker : addValue(value, values));
            }
            calls.add(PrefixJoin.createCall(
                    call.output(),
                    call.name(),
                    arguments,
                    call.distinct() ? WindowModifiers.DISTINCT : WindowModifiers.NONE,
                    false));
        }
        ColumnReference matchCount = allocator.allocate(SimpleType.BIGINT);
        calls.add(
                PrefixJoin.createCall(matchCount, AggregateNames.COUNT, List.of(marker), WindowModifiers.NONE, false));
        Expression isMatched = Calls.compare(Operators.GREATER_THAN, matchCount, Calls.bigint(0));
        PendingRows rows = prefix.searchMatches(
                left,
                matches.withNode(ComputeNode.create(matches.node(), values)),
                new PrefixJoin.Search(marker, false, List.of(), List.of(), calls, isMatched),
                Columns.getIds(Lists.transform(firstStep, Aggregation::output)),
                allocator);

        return computeAll(rows, leftComputations);
    }

    private ColumnReference addValue(Expression value, List<Assignment> values) {
        if (values.stream().noneMatch(each -> each.expression().equals(value))) {
            values.add(new Assignment(allocator.allocate(value.type()), value));
        }
        return values.get(Lists.transform(values, Assignment::expression).indexOf(value))
                .output();
    }

    private PendingRows computeAll(PendingRows input, List<List<Assignment>> computations) {
        PendingRows rows = input;
        for (List<Assignment> assignments : computations) {
            rows = rows.computeColumns(assignments, _ -> true, allocator);
        }
        return rows;
    }

    /** Returns the outputs of the aggregation and of {@code addedCalls}, from the rows of the first step. */
    LogicalNode buildSecondStep(LogicalNode rows, List<Aggregation> addedCalls) {
        return split.buildSecondStep(rows, aggregate.keys(), Columns.concat(otherMerges, addedCalls));
    }
}
