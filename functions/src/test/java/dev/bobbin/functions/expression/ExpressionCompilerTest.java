package dev.bobbin.functions.expression;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static dev.bobbin.functions.TestExpressions.CONTEXT;
import static dev.bobbin.functions.TestExpressions.call;
import static dev.bobbin.functions.TestExpressions.cast;
import static dev.bobbin.functions.TestExpressions.createForm;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expression.Literal;
import dev.bobbin.plan.expression.Operators;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ExpressionCompilerTest {
    private static final Type PRICE = new DecimalType(20, 2);
    private static final List<Type> COLUMN_TYPES = List.of(BIGINT, BIGINT, VARCHAR, BOOLEAN, PRICE);
    private static final List<String> COMPARISONS = List.of(
            Operators.EQUAL,
            Operators.NOT_EQUAL,
            Operators.LESS_THAN,
            Operators.LESS_THAN_OR_EQUAL,
            Operators.GREATER_THAN,
            Operators.GREATER_THAN_OR_EQUAL);

    /** Compares random expressions on batches in every encoding with an interpreter that evaluates one row at a time, lazily. */
    @Property(seed = "1", tries = 1500)
    void batchesMatchRowByRowEvaluation(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Expression predicate = createExpression(BOOLEAN, 3, random);
        Expression value = createExpression(COLUMN_TYPES.get(random.nextInt(COLUMN_TYPES.size())), 3, random);
        List<Expression> expressions = List.of(
                predicate,
                value,
                createForm(Operators.CASE, value.type(), predicate, value, new Literal(value.type(), Value.NULL)));
        CompiledProjection projection = ExpressionCompiler.compileAll(expressions, CONTEXT);
        RowSelector selector = ExpressionCompiler.compileFilter(predicate, CONTEXT);
        List<FlatVector> dictionaries = COLUMN_TYPES.stream()
                .map(type -> Vector.of(
                        type,
                        Stream.generate(() -> createValue(type, random))
                                .limit(8)
                                .toList()))
                .toList();
        for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
            int size = random.nextInt(20);
            Batch all = new Batch(
                    size,
                    dictionaries.stream()
                            .map(dictionary -> createColumn(dictionary, size, random))
                            .toArray(Vector[]::new));
            int[] validRows = IntStream.range(0, size)
                    .filter(row -> succeeds(expressions, all, row))
                    .toArray();
            if (validRows.length < size) {
                assertThatThrownBy(() -> projection.evaluate(all))
                        .as("%s", expressions)
                        .isInstanceOf(BobbinException.class);
            }
            Batch input = all.gather(validRows, validRows.length);
            Batch results = projection.evaluate(input);
            for (int row = 0; row < input.rowCount(); row++) {
                for (int i = 0; i < expressions.size(); i++) {
                    assertThat(results.getColumn(i).getValue(row))
                            .as("%s", expressions.get(i))
                            .isEqualTo(interpret(expressions.get(i), input, row));
                }
            }
            int[] selected = new int[input.rowCount()];
            assertThat(Arrays.copyOf(selected, selector.select(input, selected)).length)
                    .as("%s", predicate)
                    .isEqualTo(findTrueRows(predicate, input).length);
            assertThat(Arrays.copyOf(selected, findTrueRows(predicate, input).length))
                    .as("%s", predicate)
                    .isEqualTo(findTrueRows(predicate, input));
        }
    }

    @Test
    void nullRowsRaiseNoErrors() {
        Batch input = new Batch(2, new LongVector(2, new long[] {Long.MAX_VALUE, 2}, new boolean[] {true, false}));
        Expression column = new ColumnReference(0, BIGINT);
        Vector squares = ExpressionCompiler.compile(call(Operators.MULTIPLY, column, column), CONTEXT)
                .evaluate(input);
        assertThat(List.of(squares.getValue(0), squares.getValue(1))).containsExactly(Value.NULL, Value.of(4));
    }

    @Test
    void randomValuesDependOnlyOnTheSeed() {
        List<Expression> calls = List.of(call("random"), call("random"));
        LongFunction<List<Value>> evaluate = seed -> Arrays.stream(
                        ExpressionCompiler.compileAll(calls, new EvaluationContext(CONTEXT.session(), seed))
                                .evaluate(new Batch(1))
                                .columns())
                .map(column -> column.getValue(0))
                .toList();
        assertThat(evaluate.apply(1))
                .doesNotHaveDuplicates()
                .isEqualTo(evaluate.apply(1))
                .isNotEqualTo(evaluate.apply(2));
    }

    private static int[] findTrueRows(Expression predicate, Batch input) {
        return IntStream.range(0, input.rowCount())
                .filter(row -> interpret(predicate, input, row).equals(Value.of(true)))
                .toArray();
    }

    private static boolean succeeds(List<Expression> expressions, Batch input, int row) {
        return expressions.stream()
                .allMatch(expression -> tryInterpret(expression, input, row).isPresent());
    }

    private static Optional<Value> tryInterpret(Expression expression, Batch input, int row) {
        try {
            return Optional.of(interpret(expression, input, row));
        } catch (BobbinException _) {
            return Optional.empty();
        }
    }

    private static Value interpret(Expression expression, Batch input, int row) {
        if (!(expression instanceof Call call)) {
            return expression instanceof ColumnReference column
                    ? input.getColumn(column.index()).getValue(row)
                    : ((Literal) expression).value();
        }
        List<Value> lazy = Lists.transform(call.arguments(), argument -> interpret(argument, input, row));
        return switch (call.name()) {
            case Operators.AND, Operators.OR -> combine(lazy, call.name().equals(Operators.OR));
            case Operators.CASE ->
                lazy.get(
                        lazy.get(0).equals(Value.of(true))
                                ? 1
                                : lazy.size() > 3 && lazy.get(2).equals(Value.of(true)) ? 3 : lazy.size() - 1);
            case Operators.COALESCE -> Iterables.find(lazy, value -> !Value.isNull(value), Value.NULL);
            case Operators.TRY ->
                tryInterpret(call.arguments().getFirst(), input, row).orElse(Value.NULL);
            case Operators.IS_NULL -> Value.of(Value.isNull(lazy.getFirst()));
            case Operators.IN ->
                combine(
                        call.arguments().stream()
                                .skip(1)
                                .map(candidate -> interpret(
                                        call(Operators.EQUAL, call.arguments().getFirst(), candidate), input, row))
                                .toList(),
                        true);
            case String name
            when FunctionRegistry.isNullPropagating(name) && lazy.stream().anyMatch(Value::isNull) -> Value.NULL;
            default ->
                ExpressionCompiler.evaluateConstant(
                        new Call(
                                call.name(),
                                IntStream.range(0, lazy.size())
                                        .<Expression>mapToObj(i -> new Literal(
                                                call.arguments().get(i).type(), lazy.get(i)))
                                        .toList(),
                                call.type()),
                        CONTEXT);
        };
    }

    private static Value combine(List<Value> operands, boolean decidingValue) {
        return operands.contains(Value.of(decidingValue))
                ? Value.of(decidingValue)
                : operands.contains(Value.NULL) ? Value.NULL : Value.of(!decidingValue);
    }

    private static Vector createColumn(FlatVector dictionary, int size, SplittableRandom random) {
        Vector encoded = new DictionaryVector(
                size, dictionary, random.ints(size, 0, dictionary.size()).toArray());
        return switch (random.nextInt(5)) {
            case 0 -> new ConstantVector(size, dictionary);
            case 1, 2 -> encoded;
            default -> encoded.flatten();
        };
    }

    private static Value createValue(Type type, SplittableRandom random) {
        long number = random.nextInt(10) == 0 ? random.nextLong() : random.nextInt(-2, 4);
        if (random.nextInt(8) == 0) {
            return Value.NULL;
        }
        if (type.equals(PRICE)) {
            return Value.of(BigInteger.valueOf(number).multiply(BigInteger.TEN));
        }
        return type == BIGINT
                ? Value.of(number)
                : type == BOOLEAN
                        ? Value.of(number > 0)
                        : Value.of(number == 0 ? "" : number == 1 ? "é1" : Long.toString(number));
    }

    private static Expression createExpression(Type type, int depth, SplittableRandom random) {
        Function<Type, Expression> child =
                childType -> createExpression(childType, depth - 1 - random.nextInt(2), random);
        if (depth <= 0) {
            return random.nextInt(3) == 0
                    ? new Literal(type, createValue(type, random))
                    : new ColumnReference(
                            random.nextBoolean() ? COLUMN_TYPES.indexOf(type) : COLUMN_TYPES.lastIndexOf(type), type);
        }
        return switch (random.nextInt(9)) {
            case 0 ->
                createForm(
                        Operators.CASE,
                        type,
                        child.apply(BOOLEAN),
                        child.apply(type),
                        child.apply(BOOLEAN),
                        child.apply(type),
                        child.apply(type));
            case 1 -> createForm(Operators.COALESCE, type, child.apply(type), child.apply(type), child.apply(type));
            case 2 -> createForm(Operators.TRY, type, child.apply(type));
            default -> type == BOOLEAN ? createPredicate(child, random) : createCall(type, child, random);
        };
    }

    private static Expression createPredicate(Function<Type, Expression> child, SplittableRandom random) {
        Type type = COLUMN_TYPES.get(random.nextInt(COLUMN_TYPES.size()));
        return switch (random.nextInt(8)) {
            case 0, 1 ->
                createForm(Operators.AND, BOOLEAN, child.apply(BOOLEAN), child.apply(BOOLEAN), child.apply(BOOLEAN));
            case 2 ->
                createForm(Operators.OR, BOOLEAN, child.apply(BOOLEAN), child.apply(BOOLEAN), child.apply(BOOLEAN));
            case 3 ->
                random.nextBoolean()
                        ? call(Operators.NOT, child.apply(BOOLEAN))
                        : createForm(Operators.IS_NULL, BOOLEAN, child.apply(type));
            case 4 ->
                createForm(
                        Operators.IN,
                        BOOLEAN,
                        child.apply(type),
                        new Literal(type, createValue(type, random)),
                        createExpression(type, 0, random));
            default -> call(COMPARISONS.get(random.nextInt(COMPARISONS.size())), child.apply(type), child.apply(type));
        };
    }

    private static Expression createCall(Type type, Function<Type, Expression> child, SplittableRandom random) {
        if (type.equals(VARCHAR)) {
            return random.nextBoolean()
                    ? call("concat", child.apply(type), child.apply(type))
                    : call("substr", child.apply(type), child.apply(BIGINT));
        }
        String operator = List.of(
                        Operators.ADD, Operators.SUBTRACT, Operators.MULTIPLY, Operators.DIVIDE, Operators.CAST)
                .get(random.nextInt(5));
        return cast(
                operator.equals(Operators.CAST)
                        ? child.apply(COLUMN_TYPES.get(random.nextInt(COLUMN_TYPES.size())))
                        : call(operator, child.apply(type), child.apply(type)),
                type);
    }
}
