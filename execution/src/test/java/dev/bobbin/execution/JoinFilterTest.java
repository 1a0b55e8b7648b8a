package dev.bobbin.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinBound;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.PlanNode;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class JoinFilterTest {

    /** Without bounds, the join tests every pair. */
    @Property(tries = 500, seed = "1", shrinking = ShrinkingMode.OFF)
    void searchingGivesTheRowsOfTestingEveryPair(@ForAll Random random) {
        RandomValues operand = Stream.generate(() -> RandomValues.choose(random, 200))
                .filter(values -> !(values.type() instanceof ArrayType || values.type() instanceof RowType))
                .findFirst()
                .orElseThrow();
        List<RandomValues> columns = List.of(RandomValues.ofBigints(3, 0.05), operand, operand);
        TestStage stage = new TestStage();
        PlanNode left = stage.addExchange(TestRows.generate(random, columns, 60));
        TestRows buildRows = TestRows.generate(random, columns, 200);
        PlanNode right = random.nextBoolean() ? stage.addExchange(buildRows) : stage.addSharedInput(buildRows, 2);
        List<JoinBound> bounds = Stream.generate(() -> new JoinBound(
                        chooseBoundOperand(random, operand.type()),
                        chooseBoundOperand(random, operand.type()),
                        random.nextBoolean(),
                        random.nextBoolean()))
                .limit(1 + random.nextInt(3))
                .toList();
        Expression filter = Expressions.combineConjuncts(
                bounds.stream().map(JoinFilterTest::toPredicate).toList());
        JoinType type = RandomValues.pick(
                random, List.of(JoinType.INNER, JoinType.FULL, JoinType.LEFT_ANTI, JoinType.LEFT_SEMI));
        List<JoinKey> keys = random.nextBoolean() ? List.of() : List.of(new JoinKey(0, 0, false));
        List<Integer> outputColumns =
                IntStream.range(0, type.hasRightColumns() ? 6 : 3).boxed().toList();

        TestRows.assertSameRows(
                stage.run(
                        new Join(type, left, right, keys, filter, bounds, outputColumns, 0, 0, 0),
                        TestStage.AMPLE_MEMORY_BYTES),
                stage.run(new Join(type, left, right, keys, filter, outputColumns, 0), TestStage.AMPLE_MEMORY_BYTES));
    }

    /**
     * Behind a double negation the equalities are tested by nested loops: a batch at a time, or as gathered pairs if the
     * inputs have a constant key.
     */
    @Property(tries = 150, seed = "2", shrinking = ShrinkingMode.OFF)
    void alternativeKeysAndNestedLoopsGiveTheRowsOfTestingEveryPair(@ForAll JoinType type, @ForAll Random random) {
        Assume.that(type != JoinType.LEFT_NULL_AWARE_MARK);
        RandomValues operand = RandomValues.choose(random, 200);
        List<RandomValues> columns = List.of(RandomValues.ofBigints(1, 0), operand, operand);
        TestStage stage = new TestStage();
        PlanNode left =
                stage.addExchange(TestRows.generate(random, columns, RandomValues.pick(random, List.of(10, 200))));
        TestRows buildRows = TestRows.generate(random, columns, 200);
        PlanNode right = type.canReplicateRight() && random.nextBoolean()
                ? stage.addSharedInput(buildRows, 2)
                : stage.addExchange(buildRows);
        Expression filter = createPredicate(
                Operators.OR,
                Stream.generate(() -> chooseAlternative(random, operand.type()))
                        .limit(2 + random.nextInt(2))
                        .toArray(Expression[]::new));
        Expression hidden = createPredicate(Operators.NOT, createPredicate(Operators.NOT, filter));
        List<Integer> outputColumns = IntStream.range(0, 7)
                .filter(column ->
                        column < 3 ? type.hasLeftColumns() : column < 6 ? type.hasRightColumns() : type.hasMark())
                .boxed()
                .toList();
        long memoryBytes = random.nextBoolean() ? 4 << 10 : TestStage.AMPLE_MEMORY_BYTES;

        List<List<Value>> expected = stage.run(
                new Join(type, left, right, List.of(new JoinKey(0, 0, false)), hidden, outputColumns, 0),
                TestStage.AMPLE_MEMORY_BYTES);
        TestRows.assertSameRows(
                stage.run(new Join(type, left, right, List.of(), filter, outputColumns, 0), memoryBytes), expected);
        TestRows.assertSameRows(
                stage.run(new Join(type, left, right, List.of(), hidden, outputColumns, 0), memoryBytes), expected);
    }

    private static Expression chooseAlternative(Random random, Type type) {
        Expression probe = chooseOperand(random, 1, type);
        Expression equality = createPredicate(Operators.EQUAL, chooseOperand(random, 4, type), probe);
        return switch (random.nextInt(4)) {
            case 0 ->
                createPredicate(Operators.IN, probe, chooseOperand(random, 4, type), chooseOperand(random, 4, type));
            case 1 ->
                createPredicate(
                        Operators.AND,
                        equality,
                        createPredicate(Operators.NOT_EQUAL, chooseOperand(random, 1, type), probe));
            default -> equality;
        };
    }

    @Test
    void raisesOnlyTheErrorsThatTheFilterRaises() {
        TestStage stage = new TestStage();
        ExchangeRead numbers = stage.addExchange(TestRows.ofSequence(0, 1, 50));
        Expression divisor = new Expression.ColumnReference(1, SimpleType.BIGINT);
        Expression one = new Expression.Literal(SimpleType.BIGINT, Value.of(1));
        Expression inequality = createPredicate(
                Operators.GREATER_THAN,
                new Expression.Call(Operators.DIVIDE, List.of(one, divisor), SimpleType.BIGINT),
                new Expression.ColumnReference(0, SimpleType.BIGINT));
        Expression guarded = createPredicate(
                Operators.AND, createPredicate(Operators.GREATER_THAN_OR_EQUAL, divisor, one), inequality);

        assertThat(stage.run(new Join(JoinType.INNER, numbers, numbers, List.of(), guarded, List.of(0, 1), 0), 1 << 20))
                .containsExactly(List.of(Value.of(0), Value.of(1)));
        assertThatThrownBy(() -> stage.run(
                        new Join(JoinType.INNER, numbers, numbers, List.of(), inequality, List.of(0, 1), 0), 1 << 20))
                .hasMessageContaining("Division by zero");
    }

    private static JoinBound.Operand chooseBoundOperand(Random random, Type type) {
        // The tested value is the operand only some of the time.
        return new JoinBound.Operand(
                chooseOperand(random, 1, type),
                random.nextInt(5) == 0
                        ? createPredicate(Operators.IS_NULL, chooseOperand(random, 1, type))
                        : Expression.FALSE);
    }

    private static Expression toPredicate(JoinBound bound) {
        JoinBound.Operand right =
                bound.right().rewriteExpressions(each -> Expressions.mapColumns(each, column -> column + 3));
        return createPredicate(
                Operators.OR,
                bound.left().unbounded(),
                right.unbounded(),
                createPredicate(
                        bound.strict() ? Operators.LESS_THAN : Operators.LESS_THAN_OR_EQUAL,
                        (bound.leftIsSmaller() ? bound.left() : right).value(),
                        (bound.leftIsSmaller() ? right : bound.left()).value()));
    }

    private static Expression chooseOperand(Random random, int firstColumn, Type type) {
        List<Expression> columns = List.of(
                new Expression.ColumnReference(firstColumn, type),
                new Expression.ColumnReference(firstColumn + 1, type));
        return random.nextInt(4) == 0
                ? new Expression.Call(Operators.COALESCE, columns, type)
                : RandomValues.pick(random, columns);
    }

    private static Expression createPredicate(String name, Expression... arguments) {
        return new Expression.Call(name, List.of(arguments), SimpleType.BOOLEAN);
    }
}
