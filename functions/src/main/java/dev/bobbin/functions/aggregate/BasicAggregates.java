package dev.bobbin.functions.aggregate;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.INTERVAL_DAY_TO_SECOND;
import static dev.bobbin.core.type.SimpleType.INTERVAL_YEAR_TO_MONTH;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.functions.signature.FunctionProperty.IGNORES_ORDER;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.aggregate.ChosenRowAccumulator.Choice;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.functions.signature.Overload;
import java.util.List;

/** Counts, sums, averages, extremes and arbitrary values. */
public final class BasicAggregates {

    private BasicAggregates() {}

    public static void declareFunctions(Declarations functions) {
        Overload.AggregateFactory count = (_, _) -> new BoundAggregate(BIGINT, () -> new CountAccumulator(false));
        functions
                .define("count", "Number of rows, or of non-null values")
                .mark(IGNORES_ORDER)
                .addAggregate("() -> bigint", count)
                .addAggregate("(T) -> bigint", count);
        functions
                .define("count_if", "Number of true values")
                .mark(IGNORES_ORDER)
                .addAggregate(
                        "(boolean) -> bigint", (_, _) -> new BoundAggregate(BIGINT, () -> new CountAccumulator(true)));
        declareSums(functions);
        SumStates.declareFunctions(functions);
        functions
                .define("min", "Least value")
                .mark(IGNORES_ORDER)
                .addAggregate("(T:orderable) -> T", (_, type) -> createExtreme(type, Choice.MINIMUM));
        functions
                .define("max", "Greatest value")
                .mark(IGNORES_ORDER)
                .addAggregate("(T:orderable) -> T", (_, type) -> createExtreme(type, Choice.MAXIMUM));
        functions
                .define("bool_and|every", "Whether every value is true")
                .mark(IGNORES_ORDER)
                .addAggregate("(boolean) -> boolean", createChosenRowAggregate(Choice.MINIMUM));
        functions
                .define("bool_or", "Whether any value is true")
                .mark(IGNORES_ORDER)
                .addAggregate("(boolean) -> boolean", createChosenRowAggregate(Choice.MAXIMUM));
        functions
                .define("min_by", "Value in the row with the least key")
                .addAggregate("(V, K:orderable) -> V", createChosenRowAggregate(Choice.MINIMUM));
        functions
                .define("max_by", "Value in the row with the greatest key")
                .addAggregate("(V, K:orderable) -> V", createChosenRowAggregate(Choice.MAXIMUM));
        functions
                .define("any_value|arbitrary", "One of the non-null values")
                .addAggregate("(T) -> T", createChosenRowAggregate(Choice.FIRST));
    }

    private static void declareSums(Declarations functions) {
        Declarations.Builder sum = functions.define("sum", "Sum of the values").mark(IGNORES_ORDER);
        Declarations.Builder average =
                functions.define("avg", "Arithmetic mean of the values").mark(IGNORES_ORDER);
        Overload.AggregateFactory exactSum = (types, type) -> ExactSumAccumulator.createSum(types.getFirst(), type);
        Overload.AggregateFactory exactAverage = (_, type) -> ExactSumAccumulator.createAverage(type);
        sum.addAggregate("(bigint) -> bigint", exactSum);
        average.addAggregate("(bigint) -> double", exactAverage)
                .addAggregate("(decimal(p,s)) -> decimal(p,s)", exactAverage);
        for (Type type : List.of(DOUBLE, REAL, INTERVAL_DAY_TO_SECOND, INTERVAL_YEAR_TO_MONTH)) {
            String signature = "(" + type + ") -> " + type;
            sum.addAggregate(
                    signature,
                    Types.isFloatingPoint(type) ? (_, _) -> DoubleSumAccumulator.create(type, false) : exactSum);
            average.addAggregate(
                    signature,
                    Types.isFloatingPoint(type) ? (_, _) -> DoubleSumAccumulator.create(type, true) : exactAverage);
        }
        sum.addAggregate("(number) -> number", (_, _) -> NumberSum.create(false));
        average.addAggregate("(number) -> number", (_, _) -> NumberSum.create(true));
        sum.deriveReturnType(types -> new DecimalType(DecimalType.MAX_PRECISION, Decimals.getScale(types.getFirst())))
                .addAggregate("(decimal(p,s)) -> decimal(38,s)", exactSum);
    }

    private static Overload.AggregateFactory createChosenRowAggregate(Choice choice) {
        return (types, _) -> ChosenRowAccumulator.create(types, choice);
    }

    private static AggregateFunction createExtreme(Type type, Choice choice) {
        return type.getRepresentation() == Representation.LONG || Types.isFloatingPoint(type)
                ? new BoundAggregate(type, () -> new LongExtremeAccumulator(type, choice == Choice.MAXIMUM))
                : ChosenRowAccumulator.create(List.of(type), choice);
    }
}
