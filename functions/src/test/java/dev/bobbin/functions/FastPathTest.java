package dev.bobbin.functions;

import static dev.bobbin.functions.TestExpressions.call;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.expression.CompiledExpression;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the fast paths of whole batches against {@link BigDecimal}. Each row is a batch of its own, because one extreme value
 * sends its whole batch to the general path.
 */
class FastPathTest {
    private static final List<DecimalType> TYPES = List.of(
            new DecimalType(3, 3),
            new DecimalType(9, 0),
            new DecimalType(15, 2),
            new DecimalType(18, 18),
            new DecimalType(24, 7),
            new DecimalType(37, 4),
            new DecimalType(38, 20));

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @FieldSource("TYPES")
    void roundingMatchesBigDecimal(DecimalType type) {
        Expression column = new ColumnReference(0, type);
        checkRows(call("abs", column), type, type, (x, _) -> x.abs());
        checkRows(call(Operators.NEGATE, column), type, type, (x, _) -> x.negate());
        checkRows(call("floor", column), type, type, (x, _) -> x.setScale(0, RoundingMode.FLOOR));
        checkRows(call("ceiling", column), type, type, (x, _) -> x.setScale(0, RoundingMode.CEILING));
        checkRows(call("round", column), type, type, (x, _) -> x.setScale(0, RoundingMode.HALF_UP));
        for (int scale : new int[] {-2, 0, 1, 5}) {
            Expression decimalPlaces = TestExpressions.createLiteral(SimpleType.INTEGER, scale);
            checkRows(
                    call("round", column, decimalPlaces),
                    type,
                    type,
                    (x, _) -> x.setScale(scale, RoundingMode.HALF_UP));
            checkRows(
                    call("truncate", column, decimalPlaces),
                    type,
                    type,
                    (x, _) -> x.setScale(scale, RoundingMode.DOWN));
        }
    }

    @ParameterizedTest
    @FieldSource("TYPES")
    void castsAndSumsMatchBigDecimal(DecimalType type) {
        Expression column = new ColumnReference(0, type);
        for (Type target : Iterables.concat(TYPES, Integers.TYPES, List.of(SimpleType.REAL))) {
            checkRows(TestExpressions.cast(column, target), type, type, (x, _) -> x);
        }
        checkRows(
                TestExpressions.cast(TestExpressions.cast(column, VarcharType.VARCHAR), SimpleType.REAL),
                type,
                type,
                (x, _) -> x);
        for (DecimalType other : TYPES) {
            checkRows(call(Operators.ADD, column, new ColumnReference(1, other)), type, other, BigDecimal::add);
            checkRows(
                    call(Operators.SUBTRACT, column, new ColumnReference(1, other)), type, other, BigDecimal::subtract);
        }
    }

    @ParameterizedTest
    @FieldSource("TYPES")
    void maximumOfTwoValuesMatchesBigDecimal(DecimalType type) {
        for (int i = 0; i < 5000; i++) {
            BigDecimal left = createValue(type);
            BigDecimal right = i % 2 == 0
                    ? createValue(type)
                    : left.round(new MathContext(random.nextInt(1, 38), RoundingMode.DOWN));
            Accumulator maximum =
                    FunctionRegistry.getAggregate("max", List.of(type)).createAccumulator();
            maximum.ensureGroupCount(1);
            maximum.addToGroup(0, new Batch(2, Vector.of(type, List.of(convert(left, type), convert(right, type)))));
            assertThat(maximum.getResults(0, 1).getValue(0)).isEqualTo(convert(left.max(right), type));
        }
    }

    /** A batch is skipped if its bound is below the score of the chosen value. */
    @ParameterizedTest
    @ValueSource(strings = {"min", "max"})
    void extremeOfTwoBatchesOfNarrowDecimalsIsThatOfTheirValues(String name) {
        for (int i = 0; i < 5000; i++) {
            long first = random.nextLong() >> random.nextInt(Long.SIZE);
            long second = i % 2 == 0 ? random.nextLong() >> random.nextInt(Long.SIZE) : first + random.nextInt(-1, 2);
            Accumulator extreme = FunctionRegistry.getAggregate(name, List.of(new DecimalType(30, 2)))
                    .createAccumulator();
            extreme.ensureGroupCount(1);
            for (long value : new long[] {first, second}) {
                long[] words = {random.nextLong(), value};
                extreme.addToGroup(0, new Batch(2, new Int128Vector(2, null, words, new boolean[] {true, false})));
            }
            long expected = name.equals("min") ? Math.min(first, second) : Math.max(first, second);
            assertThat(extreme.getResults(0, 1).getValue(0)).isEqualTo(Value.of(BigInteger.valueOf(expected)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {Operators.DIVIDE, Operators.MODULUS})
    void divisionOfABatchByOneValueMatchesJava(String operator) {
        Expression division =
                call(operator, new ColumnReference(0, SimpleType.BIGINT), new ColumnReference(1, SimpleType.BIGINT));
        CompiledExpression compiled = ExpressionCompiler.compile(
                TestExpressions.createForm(Operators.TRY, division.type(), division), TestExpressions.CONTEXT);
        for (int i = 0; i < 1000; i++) {
            long divisor = random.nextLong() >> random.nextInt(Long.SIZE);
            int shift = random.nextInt(i % 2 == 0 ? 5 : Long.SIZE);
            long[] dividends = random.longs(200)
                    .map(bits -> bits >> shift)
                    .map(value -> divisor == 0 || random.nextBoolean()
                            ? value
                            : value - value % divisor + random.nextInt(-1, 2))
                    .toArray();
            long[] divisors = new long[dividends.length];
            Arrays.fill(divisors, divisor);
            divisors[199] += i % 10 == 0 ? 1 : 0;

            Vector results = compiled.evaluate(
                    new Batch(200, new LongVector(200, dividends, null), new LongVector(200, divisors, null)));

            for (int row = 0; row < dividends.length; row++) {
                assertThat(results.getValue(row))
                        .isEqualTo(
                                divisors[row] == 0
                                        ? Value.NULL
                                        : Value.of(
                                                operator.equals(Operators.DIVIDE)
                                                        ? dividends[row] / divisors[row]
                                                        : dividends[row] % divisors[row]));
            }
        }
    }

    @Test
    void integerIsRoundedOnceToAReal() {
        // These values are beside a tie of two reals, and a double would round them to that tie.
        long[] values = random.longs(1000)
                .map(bits -> (bits >> 38 << 38) + random.nextInt(-1, 2))
                .toArray();
        Vector results = ExpressionCompiler.compile(
                        TestExpressions.cast(new ColumnReference(0, SimpleType.BIGINT), SimpleType.REAL),
                        TestExpressions.CONTEXT)
                .evaluate(new Batch(values.length, new LongVector(values.length, values, null)));
        for (int row = 0; row < values.length; row++) {
            assertThat(results.getValue(row)).isEqualTo(convert(BigDecimal.valueOf(values[row]), SimpleType.REAL));
        }
    }

    private void checkRows(
            Expression expression, DecimalType leftType, DecimalType rightType, BinaryOperator<BigDecimal> reference) {
        CompiledExpression compiled = ExpressionCompiler.compile(
                TestExpressions.createForm(Operators.TRY, expression.type(), expression), TestExpressions.CONTEXT);
        for (int i = 0; i < 400; i++) {
            BigDecimal left = createValue(leftType);
            BigDecimal right = createValue(rightType);
            Vector result = compiled.evaluate(new Batch(
                    1,
                    Vector.of(leftType, List.of(convert(left, leftType))),
                    Vector.of(rightType, List.of(convert(right, rightType)))));
            assertThat(result.getValue(0))
                    .as(() -> expression + " of " + left + " and " + right)
                    .isEqualTo(convert(reference.apply(left, right), expression.type()));
        }
    }

    /** Returns a random number, or one near a power of two, a power of ten or a tie. */
    private BigDecimal createValue(DecimalType type) {
        int digitCount = random.nextInt(type.precision() + 1);
        BigInteger center = switch (random.nextInt(3)) {
            case 0 -> BigInteger.TEN.pow(digitCount).multiply(BigInteger.valueOf(5L * random.nextInt(1, 4)));
            case 1 -> BigInteger.ONE.shiftLeft(random.nextInt(type.precision() * 10 / 3 + 1));
            default -> new BigInteger(digitCount * 10 / 3, Random.from(random));
        };
        BigInteger magnitude = center.add(BigInteger.valueOf(random.nextInt(-1, 2)))
                .min(BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE));
        return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), type.scale());
    }

    /** Returns null if {@code value} is out of the range of {@code type}. */
    private static Value convert(BigDecimal value, Type type) {
        if (type == SimpleType.REAL) {
            return Value.of((double) value.floatValue());
        }
        BigDecimal rounded = value.setScale(Decimals.getScale(type), RoundingMode.HALF_UP);
        BigInteger unscaled = rounded.unscaledValue();
        if (type instanceof DecimalType decimal
                ? rounded.precision() > decimal.precision()
                : unscaled.bitLength() >= Types.getBitCount(type)) {
            return Value.NULL;
        }
        return type.getRepresentation() == Representation.LONG ? Value.of(unscaled.longValue()) : Value.of(unscaled);
    }
}
