package dev.bobbin.planner.rewrite;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Value;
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
import dev.bobbin.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregations in two steps: over fine groups, then over those results. The second step ignores nulls. */
final class SplitAggregation {
    private static final int BIGINT_PRECISION = 19;

    private final ColumnAllocator allocator;
    private final ComputeBuilder input;
    private final List<Aggregation> firstStep = new ArrayList<>();
    private final List<Aggregation> secondStep = new ArrayList<>();
    private final List<Assignment> results = new ArrayList<>();

    /** Splits {@code aggregations}, each of which satisfies {@link #canSplit}. */
    SplitAggregation(ColumnAllocator allocator, LogicalNode input, List<Aggregation> aggregations) {
        this.allocator = allocator;
        this.input = new ComputeBuilder(allocator, input);
        aggregations.forEach(this::add);
    }

    static boolean canSplit(Aggregation aggregation) {
        if (aggregation.distinct() || !aggregation.orderBy().isEmpty()) {
            return false;
        }
        Type type = aggregation.output().type();
        return switch (aggregation.name()) {
            case AggregateNames.COUNT, AggregateNames.COUNT_IF, AggregateNames.ANY_VALUE, "bool_and", "bool_or" -> true;
            case AggregateNames.MIN, AggregateNames.MAX ->
                aggregation.arguments().size() == 1;
            // A REAL sum is accumulated as a DOUBLE, so rounding it between the steps would change it.
            // A first sum of months can overflow although the result fits, and no function converts it to a wider type.
            case AggregateNames.SUM -> type != SimpleType.REAL && type != SimpleType.INTERVAL_YEAR_TO_MONTH;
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
        boolean counts = List.of(AggregateNames.COUNT, AggregateNames.COUNT_IF).contains(partial.name());
        return new Aggregation(
                allocator.allocate(partial.output().type()),
                counts ? AggregateNames.SUM : partial.name(),
                List.of(partial.output()));
    }

    AggregateNode buildFirstStep(List<ColumnReference> keys) {
        return new AggregateNode(input.build(), keys, firstStep);
    }

    /** Returns the original outputs, and those of {@code others}, from rows that hold the first step's results. */
    LogicalNode buildSecondStep(LogicalNode rows, List<ColumnReference> keys, List<Aggregation> others) {
        return ComputeNode.create(new AggregateNode(rows, keys, Columns.concat(secondStep, others)), results);
    }

    private void add(Aggregation aggregation) {
        ColumnReference output = aggregation.output();
        Expression result = switch (aggregation.name()) {
            case AggregateNames.COUNT, AggregateNames.COUNT_IF ->
                Calls.coalesce(addSteps(aggregation, AggregateNames.SUM), Calls.bigint(0));
            case AggregateNames.AVG -> addAverage(aggregation);
            case AggregateNames.SUM -> addSum(aggregation);
            default -> addSteps(aggregation, aggregation.name());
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
        Expression dividend = addSteps(sum.withFilter(average.filter()), AggregateNames.SUM);
        Expression divisor = Calls.cast(
                addSteps(count.withFilter(average.filter()), AggregateNames.SUM),
                type instanceof DecimalType ? new DecimalType(DecimalType.MAX_SHORT_PRECISION, 0) : type);
        return new Call(
                Operators.DIVIDE,
                List.of(type == SimpleType.DOUBLE ? Calls.cast(dividend, type) : dividend, divisor),
                type);
    }

    private Expression addSum(Aggregation sum) {
        Type type = sum.output().type();
        ColumnReference term = sum.arguments().getFirst();
        if (type == SimpleType.INTERVAL_DAY_TO_SECOND) {
            Expression millis =
                    addIntegerSum(new Call("to_milliseconds", List.of(term), SimpleType.BIGINT), sum.filter());
            return new Call(Operators.MULTIPLY, List.of(new Expression.Literal(type, Value.of(1L)), millis), type);
        }
        return type == SimpleType.BIGINT ? addIntegerSum(term, sum.filter()) : addSteps(sum, AggregateNames.SUM);
    }

    /** Integers are summed as decimals, because the first step's sum may exceed 64 bits although the result does not. */
    private Expression addIntegerSum(Expression term, @Nullable ColumnReference filter) {
        Aggregation wideSum = new Aggregation(
                allocator.allocate(new DecimalType(DecimalType.MAX_PRECISION, 0)),
                AggregateNames.SUM,
                List.of(input.add(Calls.cast(term, new DecimalType(BIGINT_PRECISION, 0)))));
        return Calls.cast(addSteps(wideSum.withFilter(filter), AggregateNames.SUM), SimpleType.BIGINT);
    }

    private ColumnReference addSteps(Aggregation aggregation, String secondName) {
        ColumnReference partial = allocator.allocate(aggregation.output().type());
        ColumnReference total = allocator.allocate(partial.type());
        firstStep.add(aggregation.withOutput(partial));
        secondStep.add(new Aggregation(total, secondName, List.of(partial)));
        return total;
    }
}
