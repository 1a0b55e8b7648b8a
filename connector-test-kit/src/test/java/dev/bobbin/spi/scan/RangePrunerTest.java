package dev.bobbin.spi.scan;

import static dev.bobbin.testkit.TestPredicates.call;
import static dev.bobbin.testkit.TestPredicates.compare;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.testkit.Scans;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RangePrunerTest {
    private static final List<Type> TYPES = List.of(SimpleType.BIGINT, SimpleType.DOUBLE, VarcharType.VARCHAR);
    private static final List<List<Value>> DOMAINS = List.of(
            List.of(Value.NULL, Value.of(-1), Value.of(0), Value.of(1), Value.of(Long.MAX_VALUE)),
            List.of(
                    Value.NULL,
                    Value.of(-1.0),
                    Value.of(-0.0),
                    Value.of(0.0),
                    Value.of(Double.POSITIVE_INFINITY),
                    Value.of(Double.NaN)),
            List.of(
                    Value.NULL,
                    Value.of(""),
                    Value.of("a"),
                    Value.of("ab"),
                    Value.of("a%"),
                    Value.of("_b"),
                    Value.of("é")));
    private static final List<String> COMPARISONS = List.of(
            Operators.EQUAL,
            Operators.NOT_EQUAL,
            Operators.LESS_THAN,
            Operators.LESS_THAN_OR_EQUAL,
            Operators.GREATER_THAN,
            Operators.GREATER_THAN_OR_EQUAL,
            Operators.NOT_DISTINCT);

    @Property(tries = 20_000, seed = "1")
    void neverPrunesAMatchingRow(@ForAll long seed) {
        Random random = new Random(seed);
        int rowCount = 1 + random.nextInt(3);
        Vector[] columns = new Vector[TYPES.size()];
        List<ColumnRange> ranges = new ArrayList<>();
        for (int column = 0; column < columns.length; column++) {
            List<Value> domain = DOMAINS.get(column);
            List<Value> values =
                    Stream.generate(() -> pick(domain, random)).limit(rowCount).toList();
            columns[column] = Vector.of(TYPES.get(column), values);
            ranges.add(computeRange(TYPES.get(column), values));
        }
        Expression predicate = createPredicate(random, 2);
        int matchCount = ExpressionCompiler.compileFilter(predicate, new EvaluationContext(Scans.SESSION, 0))
                .select(new Batch(rowCount, columns), new int[rowCount]);
        assertThat(matchCount == 0 || RangePruner.compile(predicate).mayMatch(ranges::get))
                .as("%s on %s", predicate, ranges)
                .isTrue();
    }

    @Test
    void prunesWhatTheRangeExcludes() {
        ColumnRange range = new ColumnRange(Value.of("b"), Value.of("d"), false, true);
        Expression column = new Expression.ColumnReference(0, VarcharType.VARCHAR);
        assertThat(List.of(
                        compare(Operators.LIKE, 0, VarcharType.VARCHAR, Value.of("a%")),
                        compare(Operators.IN, 0, VarcharType.VARCHAR, Value.of("e")),
                        call(
                                Operators.NOT,
                                compare(Operators.LESS_THAN_OR_EQUAL, 0, VarcharType.VARCHAR, Value.of("d"))),
                        call(Operators.IS_NULL, column)))
                .noneMatch(predicate -> RangePruner.compile(predicate).mayMatch(_ -> range));
    }

    /** Like a Parquet writer, it leaves NaN out of the bounds. */
    private static ColumnRange computeRange(Type type, List<Value> values) {
        List<Value> sorted = values.stream()
                .filter(value -> !Value.isNull(value) && !value.equals(Value.of(Double.NaN)))
                .sorted((left, right) -> ValueOrder.compare(type, left, right))
                .toList();
        return new ColumnRange(
                Iterables.getFirst(sorted, Value.NULL),
                Iterables.getLast(sorted, Value.NULL),
                values.contains(Value.NULL),
                !values.stream().allMatch(Value::isNull));
    }

    private static Expression createPredicate(Random random, int depth) {
        int index = random.nextInt(TYPES.size());
        Expression column = new Expression.ColumnReference(index, TYPES.get(index));
        Supplier<Expression> literal = () -> new Expression.Literal(TYPES.get(index), pick(DOMAINS.get(index), random));
        return switch (random.nextInt(depth == 0 ? 5 : 9)) {
            case 0 -> call(pick(COMPARISONS, random), column, literal.get());
            case 1 -> call(pick(COMPARISONS, random), literal.get(), column);
            case 2 -> call(Operators.IN, column, literal.get(), literal.get());
            case 3 -> call(Operators.IS_NULL, column);
            case 4 -> compare(Operators.LIKE, 2, VarcharType.VARCHAR, pick(DOMAINS.get(2), random));
            case 5, 6 -> call(Operators.NOT, createPredicate(random, depth - 1));
            default ->
                call(
                        random.nextBoolean() ? Operators.AND : Operators.OR,
                        createPredicate(random, depth - 1),
                        createPredicate(random, depth - 1));
        };
    }

    private static <T> T pick(List<T> choices, Random random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
