package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.aggregate.SumStates;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.logical.AggregateNames;
import dev.bobbin.planner.logical.AggregateNode;
import dev.bobbin.planner.logical.Aggregation;
import dev.bobbin.planner.logical.Assignment;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.ColumnAllocator;
import dev.bobbin.planner.logical.Columns;
import dev.bobbin.planner.logical.ComputeBuilder;
import dev.bobbin.planner.logical.ComputeNode;
import dev.bobbin.planner.logical.DeferredSum;
import dev.bobbin.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.List;

/** Aggregations in two steps: over fine groups, then over those results. The second step ignores nulls. */
public final class SplitAggregation {
    private static final int BIGINT_PRECISION = 19;

    private final ColumnAllocator allocator;
    private final ComputeBuilder input;
    private final List<Aggregation> firstStep = new ArrayList<>();
    private final List<Aggregation> secondStep = new ArrayList<>();
    private final List<Assignment> results = new ArrayList<>();

    /** Splits {@code aggregations}, each of which satisfies {@link #canSplit}. */
    public SplitAggregation(ColumnAllocator allocator, LogicalNode input, List<Aggregation> aggregations) {
        this.allocator = allocator;
        this.input = new ComputeBuilder(allocator, input);
        aggregations.forEach(this::add);
    }

    public static boolean canSplit(Aggregation aggregation) {
        if (aggregation.distinct() || !aggregation.orderBy().isEmpty()) {
            return false;
        }
        Type type = aggregation.output().type();
        return switch (aggregation.name()) {
            case AggregateNames.COUNT, AggregateNames.COUNT_IF, AggregateNames.ANY_VALUE, "bool_and", "bool_or" -> true;
            case AggregateNames.MIN, AggregateNames.MAX ->
                aggregation.arguments().size() == 1;
            // These sums are accumulated with more digits, so rounding them between the steps would change them.
            case AggregateNames.SUM -> type != SimpleType.REAL && type != SimpleType.NUMBER;
            case SumStates.SUM_STATE -> true;
            // The sum of wider decimals may not fit a decimal, although their average does.
            case AggregateNames.AVG ->
                type == SimpleType.DOUBLE
                        || (type instanceof DecimalType decimal
                                && decimal.precision() <= DecimalType.MAX_PRECISION / 2);
            default -> false;
        };
    }

    /** Returns whether {@code aggregation} gives the same result over its own results, as sum and min do. */
    static boolean isOwnSecondStep(Aggregation aggregation) {
        return canSplit(aggregation)
                && aggregation.filter() == null
                && !List.of(AggregateNames.COUNT, AggregateNames.COUNT_IF, AggregateNames.AVG)
                        .contains(aggregation.name())
                && aggregation
                        .arguments()
                        .getFirst()
                        .type()
                        .equals(aggregation.output().type());
    }

    /** Returns the aggregation that combines the results of {@code partial}, a call of a first step. */
    static Aggregation createMerge(Aggregation partial, ColumnAllocator allocator) {
        return createMerge(partial, allocator.allocate(partial.output().type()));
    }

    private static Aggregation createMerge(Aggregation partial, ColumnReference output) {
        boolean addsNumbers = List.of(AggregateNames.COUNT, AggregateNames.COUNT_IF, SumStates.SUM_STATE)
                        .contains(partial.name())
                && Types.isNumeric(partial.output().type());
        return new Aggregation(output, addsNumbers ? AggregateNames.SUM : partial.name(), List.of(partial.output()));
    }

    /** Returns whether {@code call} combines the results of {@code partial}, so that any division of the rows gives the same result. */
    static boolean isMergeOf(Aggregation call, Aggregation partial) {
        return canSplit(partial)
                && !partial.name().equals(AggregateNames.AVG)
                && call.equals(createMerge(partial, call.output()));
    }

    public AggregateNode buildFirstStep(List<ColumnReference> keys) {
        return new AggregateNode(input.build(), keys, firstStep);
    }

    /** Returns the original outputs, and those of {@code others}, from rows that hold the first step's results. */
    public LogicalNode buildSecondStep(LogicalNode rows, List<ColumnReference> keys, List<Aggregation> others) {
        return ComputeNode.create(new AggregateNode(rows, keys, Columns.concat(secondStep, others)), results);
    }

    private void add(Aggregation aggregation) {
        ColumnReference output = aggregation.output();
        Expression result = switch (aggregation.name()) {
            case AggregateNames.COUNT, AggregateNames.COUNT_IF ->
                Calls.coalesce(addSteps(aggregation), Calls.bigint(0));
            case AggregateNames.AVG -> addAverage(aggregation);
            default ->
                DeferredSum.find(aggregation, allocator)
                        .map(sum -> sum.getResult(addSteps(sum.state())))
                        .orElseGet(() -> addSteps(aggregation));
        };
        results.add(new Assignment(output, result));
    }

    private Expression addAverage(Aggregation average) {
        Type type = average.output().type();
        ColumnReference argument = average.arguments().getFirst();
        // Integers are summed exactly, as in a single step.
        Type termType = Types.isIntegral(argument.type()) ? new DecimalType(BIGINT_PRECISION, 0) : type;
        Type sumType = termType instanceof DecimalType decimal
                ? new DecimalType(DecimalType.MAX_PRECISION, decimal.scale())
                : SimpleType.DOUBLE;
        Aggregation sum = new Aggregation(
                allocator.allocate(sumType), AggregateNames.SUM, List.of(input.add(Calls.cast(argument, termType))));
        Aggregation count =
                new Aggregation(allocator.allocate(SimpleType.BIGINT), AggregateNames.COUNT, List.of(argument));
        Expression dividend = addSteps(sum.withFilter(average.filter()));
        Expression divisor = Calls.cast(
                addSteps(count.withFilter(average.filter())),
                type instanceof DecimalType ? new DecimalType(DecimalType.MAX_SHORT_PRECISION, 0) : type);
        return new Call(
                Operators.DIVIDE,
                List.of(type == SimpleType.DOUBLE ? Calls.cast(dividend, type) : dividend, divisor),
                type);
    }

    private ColumnReference addSteps(Aggregation aggregation) {
        firstStep.add(
                aggregation.withOutput(allocator.allocate(aggregation.output().type())));
        secondStep.add(createMerge(firstStep.getLast(), allocator));
        return secondStep.getLast().output();
    }
}
