package dev.bobbin.functions.aggregate;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.plan.expression.Expression.Literal;
import io.airlift.stats.TDigest;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that grouping, batching and merging do not change results. The input is large enough for states to be compacted. */
class AccumulatorTest {
    private static final int ROW_COUNT = 60_000;
    private static final int BATCH_SIZE = 1000;
    private static final Type MONEY = new DecimalType(30, 2);

    /** A call. Each argument is a type, for a random column, or a literal. */
    record Aggregation(String name, List<Object> arguments) {
        static Aggregation of(String name, Object... arguments) {
            return new Aggregation(name, List.of(arguments));
        }

        List<Type> getTypes() {
            return arguments.stream()
                    .map(argument -> argument instanceof Literal literal ? literal.type() : (Type) argument)
                    .toList();
        }
    }

    static Stream<Aggregation> listAggregations() {
        Literal three = new Literal(BIGINT, Value.of(3));
        return Stream.of(
                Aggregation.of("count"),
                Aggregation.of("count", VARCHAR),
                Aggregation.of("count_if", BOOLEAN),
                Aggregation.of("sum", BIGINT),
                Aggregation.of("sum", MONEY),
                Aggregation.of("sum", DOUBLE),
                Aggregation.of("avg", BIGINT),
                Aggregation.of("avg", MONEY),
                Aggregation.of("avg", DOUBLE),
                Aggregation.of("min", BIGINT),
                Aggregation.of("max", DOUBLE),
                Aggregation.of("max", VARCHAR),
                Aggregation.of("min", MONEY),
                Aggregation.of("max_by", VARCHAR, MONEY),
                Aggregation.of("any_value", VARCHAR),
                Aggregation.of("bool_and", BOOLEAN),
                Aggregation.of("array_agg", VARCHAR),
                Aggregation.of("histogram", BIGINT),
                Aggregation.of("map_agg", BIGINT, VARCHAR),
                Aggregation.of("max", VARCHAR, three),
                Aggregation.of("min_by", VARCHAR, BIGINT, three),
                Aggregation.of("checksum", VARCHAR),
                Aggregation.of("bitwise_xor_agg", BIGINT),
                Aggregation.of("approx_distinct", BIGINT));
    }

    @Test
    void partialIntegerSumsMayExceed64Bits() {
        AggregateFunction function = FunctionRegistry.getAggregate("sum", List.of(BIGINT));
        Accumulator total = function.createAccumulator();
        total.ensureGroupCount(1);
        for (long value : new long[] {Long.MAX_VALUE, -Long.MAX_VALUE}) {
            Accumulator partial = function.createAccumulator();
            partial.ensureGroupCount(1);
            partial.add(new int[2], new Batch(2, Vector.of(BIGINT, List.of(Value.of(value), Value.of(value)))));
            total.merge(new int[1], partial.getStates(0, 1));
        }
        assertThat(total.getResults(0, 1).getValue(0)).isEqualTo(Value.of(0));
    }

    @ParameterizedTest
    @MethodSource("listAggregations")
    void mergedGroupsMatchSingleGroups(Aggregation aggregation) {
        AggregateFunction function = FunctionRegistry.getAggregate(aggregation.name(), aggregation.getTypes());
        for (int groupCount : new int[] {3, 300}) {
            SplittableRandom random = new SplittableRandom(groupCount);
            Batch input = new Batch(
                    ROW_COUNT,
                    aggregation.arguments().stream()
                            .map(argument -> createColumn(argument, random))
                            .toArray(Vector[]::new));
            // The last group stays empty.
            int[] groupIds = random.ints(ROW_COUNT, 0, groupCount - 1).toArray();
            Accumulator merged = createAccumulator(function, groupCount);
            for (int half = 0; half < 2; half++) {
                Accumulator partial = createAccumulator(function, groupCount);
                for (int start = half * ROW_COUNT / 2; start < (half + 1) * ROW_COUNT / 2; start += BATCH_SIZE) {
                    partial.add(
                            Arrays.copyOfRange(groupIds, start, start + BATCH_SIZE), input.slice(start, BATCH_SIZE));
                }
                merged.merge(IntStream.range(0, groupCount).toArray(), partial.getStates(0, groupCount));
            }
            for (int groupId : new int[] {0, groupCount - 2, groupCount - 1}) {
                int[] rows = IntStream.range(0, ROW_COUNT)
                        .filter(row -> groupIds[row] == groupId)
                        .toArray();
                Accumulator single = createAccumulator(function, 1);
                single.addToGroup(0, input.gather(rows, rows.length));
                assertThat(merged.getResults(groupId, 1).getValue(0))
                        .isEqualTo(single.getResults(0, 1).getValue(0));
            }
        }
    }

    static Stream<Aggregation> listResettableAggregations() {
        return Stream.of(
                Aggregation.of("count", VARCHAR),
                Aggregation.of("sum", BIGINT),
                Aggregation.of("sum", MONEY),
                Aggregation.of("avg", MONEY),
                Aggregation.of("avg", DOUBLE),
                Aggregation.of("min", BIGINT),
                Aggregation.of("max", DOUBLE));
    }

    @ParameterizedTest
    @MethodSource("listResettableAggregations")
    void resetAccumulatorMatchesANewOne(Aggregation aggregation) {
        AggregateFunction function = FunctionRegistry.getAggregate(aggregation.name(), aggregation.getTypes());
        SplittableRandom random = new SplittableRandom(1);
        Accumulator reused = function.createAccumulator();
        for (int groupCount : new int[] {500, 3, 400, 2000, 1}) {
            Batch input =
                    new Batch(ROW_COUNT, createColumn(aggregation.arguments().getFirst(), random)).slice(0, BATCH_SIZE);
            int[] groupIds = random.ints(BATCH_SIZE, 0, groupCount).toArray();
            Accumulator expected = createAccumulator(function, groupCount);
            expected.add(groupIds, input);

            assertThat(reused.tryReset()).isTrue();
            reused.ensureGroupCount(groupCount);
            reused.add(groupIds, input);

            assertThat(reused.getSizeBytes()).isEqualTo(expected.getSizeBytes());
            assertThat(IntStream.range(0, groupCount)
                            .mapToObj(reused.getStates(0, groupCount)::getValue)
                            .toList())
                    .isEqualTo(IntStream.range(0, groupCount)
                            .mapToObj(expected.getStates(0, groupCount)::getValue)
                            .toList());
        }
    }

    @Test
    void sizeOfObjectStatesDoesNotDependOnTheBatchSize() {
        AggregateFunction function = FunctionRegistry.getAggregate("approx_percentile", List.of(DOUBLE, DOUBLE));
        SplittableRandom random = new SplittableRandom(1);
        Batch input = new Batch(
                ROW_COUNT, createColumn(DOUBLE, random), createColumn(new Literal(DOUBLE, Value.of(0.9)), random));
        int[] groupIds = random.ints(ROW_COUNT, 0, 20).toArray();
        Accumulator expected = createAccumulator(function, 20);
        for (int row = 0; row < ROW_COUNT; row++) {
            expected.addToGroup(groupIds[row], input.slice(row, 1));
        }

        Accumulator batched = createAccumulator(function, 20);
        batched.add(groupIds, input);

        List<TDigest> digests = Stream.generate(TDigest::new).limit(20).toList();
        for (int row = 0; row < ROW_COUNT; row++) {
            if (input.getColumn(0).getValue(row) instanceof Value.DoubleValue(double value)) {
                digests.get(groupIds[row]).add(value);
            }
        }
        long digestBytes = digests.stream()
                .mapToLong(TDigest::estimatedInMemorySizeInBytes)
                .sum();
        assertThat(batched.getSizeBytes())
                .isEqualTo(expected.getSizeBytes())
                .isBetween(digestBytes, digestBytes + 20 * 128);
        assertThat(batched.getStates(7, 1).getValue(0))
                .isEqualTo(expected.getStates(7, 1).getValue(0));
    }

    @Test
    void leastLongIsAMaximumAndNoEmptyGroup() {
        Value least = Value.of(Long.MIN_VALUE);
        Vector keys = Vector.of(BIGINT, List.of(least, least, Value.of(5), Value.NULL));
        for (Batch input : List.of(new Batch(4, keys), new Batch(4, keys, keys))) {
            int argumentCount = input.columns().length;
            Accumulator maximum = createAccumulator(
                    FunctionRegistry.getAggregate(
                            argumentCount == 1 ? "max" : "max_by", Collections.nCopies(argumentCount, BIGINT)),
                    3);
            maximum.add(new int[] {0, 1, 1, 2}, input);

            assertThat(IntStream.range(0, 3).mapToObj(maximum.getResults(0, 3)::getValue))
                    .containsExactly(least, Value.of(5), Value.NULL);
        }
    }

    @Test
    void sumOverflowsOnlyIfItsResultDoes() {
        Accumulator sum = createAccumulator(FunctionRegistry.getAggregate("sum", List.of(BIGINT)), 1);
        sum.addToGroup(0, new Batch(2, new LongVector(2, new long[] {Long.MAX_VALUE, 5}, null)));
        assertThatThrownBy(() -> sum.getResults(0, 1)).hasMessageContaining("overflow");
        sum.addToGroup(0, new Batch(1, new LongVector(1, new long[] {-6}, null)));
        assertThat(sum.getResults(0, 1).getValue(0)).isEqualTo(Value.of(Long.MAX_VALUE - 1));
    }

    @Test
    void partialDecimalSumMayExceed128Bits() {
        Type type = new DecimalType(38, 0);
        BigInteger large = BigInteger.TEN.pow(38).subtract(BigInteger.ONE);
        AggregateFunction function = FunctionRegistry.getAggregate("sum", List.of(type));
        Accumulator partial = createAccumulator(function, 2);
        partial.addToGroup(0, new Batch(9, ConstantVector.of(type, Value.of(large), 9)));
        partial.addToGroup(1, new Batch(8, ConstantVector.of(type, Value.of(large.negate()), 8)));
        assertThatThrownBy(() -> partial.getResults(0, 1)).hasMessageContaining("overflow");
        Accumulator merged = createAccumulator(function, 1);
        merged.merge(new int[2], partial.getStates(0, 2));
        assertThat(merged.getResults(0, 1).getValue(0)).isEqualTo(Value.of(large));
    }

    private static Accumulator createAccumulator(AggregateFunction function, int groupCount) {
        Accumulator accumulator = function.createAccumulator();
        accumulator.ensureGroupCount(groupCount);
        return accumulator;
    }

    private static Vector createColumn(Object argument, SplittableRandom random) {
        if (argument instanceof Literal literal) {
            return ConstantVector.of(literal.type(), literal.value(), ROW_COUNT);
        }
        Type type = (Type) argument;
        return Vector.of(
                type,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(row -> row < ROW_COUNT / 4 && random.nextInt(9) == 0
                                ? Value.NULL
                                : createValue(type, row, random))
                        .toList());
    }

    /** Doubles are integers, so that their sums are exact in any order. Text ascends, so that a maximum is replaced often. */
    private static Value createValue(Type type, int row, SplittableRandom random) {
        return switch (type) {
            case BOOLEAN -> Value.of(random.nextInt(500) > 0);
            case BIGINT -> Value.of(random.nextInt(-100, 100));
            case DOUBLE -> Value.of((double) random.nextInt());
            case DecimalType _ ->
                Value.of(BigInteger.valueOf(random.nextLong() >> random.nextInt(64))
                        .shiftLeft(row > ROW_COUNT - 100 ? 20 : 0));
            default -> Value.of("%08d".formatted(row));
        };
    }
}
