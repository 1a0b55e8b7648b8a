package dev.bobbin.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Values;
import dev.bobbin.plan.stage.StageOutput;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class JoinTest {
    @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
    void matchesTheReference(@ForAll JoinType type, @ForAll Random random) {
        boolean nullAware = type == JoinType.LEFT_NULL_AWARE_MARK;
        int keyCount = Math.max(nullAware ? 1 : 0, RandomValues.pick(random, List.of(0, 1, 1, 1, 2, 2, 3)));
        int rightCount = RandomValues.pick(random, List.of(0, 1, 20, 700, 700, 2500));
        List<RandomValues> keyColumns = Stream.generate(() -> RandomValues.choose(random, rightCount))
                .limit(keyCount)
                .toList();
        boolean multiplies = nullAware
                || keyColumns.stream()
                        .noneMatch(column -> column.domainSize() > 40
                                && column.nullFraction() < 0.1
                                && column.type() != SimpleType.BOOLEAN
                                && !(column.type() instanceof ArrayType));
        int leftCount = random.nextInt(multiplies ? 20_000 / (rightCount + 10) + 2 : 3000);
        List<RandomValues> columns = TestRows.concatenate(
                keyColumns, List.of(RandomValues.choose(random, rightCount), RandomValues.ofBigints(100, 0)));
        List<JoinKey> keys = IntStream.range(0, keyCount)
                .mapToObj(i -> new JoinKey(i, i, random.nextInt(4) == 0 && !(nullAware && i == keyCount - 1)))
                .toList();
        ReferenceJoin reference = new ReferenceJoin(
                type,
                TestRows.generate(random, columns, leftCount),
                TestRows.generate(random, columns, rightCount),
                keys,
                random.nextBoolean());

        check(
                reference,
                type.canReplicateRight() && random.nextInt(4) == 0,
                random.nextBoolean() ? TestStage.TINY_MEMORY_BYTES : TestStage.AMPLE_MEMORY_BYTES);
    }

    @Property
    void joinsOneKeyThatExceedsMemory(@ForAll JoinType type, @ForAll boolean filtered) {
        Random random = new Random(2);
        TestRows left =
                TestRows.generate(random, List.of(RandomValues.ofBigints(3, 0.2), RandomValues.ofBigints(120, 0)), 12);
        TestRows right = TestRows.generate(
                random, List.of(RandomValues.ofBigints(1, 0.001), RandomValues.ofBigints(100, 0)), 7000);

        assertThat(check(
                        new ReferenceJoin(type, left, right, List.of(new JoinKey(0, 0, false)), filtered),
                        false,
                        TestStage.TINY_MEMORY_BYTES))
                .isPositive();
    }

    /** At this size tables have several regions, and different keys share a 32-bit tag. */
    @Property
    void joinsLargeTables(@ForAll boolean textKey) {
        Random random = new Random(3);
        List<RandomValues> columns = List.of(
                new RandomValues(textKey ? VarcharType.VARCHAR : SimpleType.BIGINT, 400_000, 1_000_000_007, 0, false));
        ReferenceJoin reference = new ReferenceJoin(
                JoinType.INNER,
                TestRows.generate(random, columns, 150_000),
                TestRows.generate(random, columns, 150_000).withRowNumbers(),
                List.of(new JoinKey(0, 0, false)),
                false);

        check(reference, true, TestStage.AMPLE_MEMORY_BYTES);
    }

    /** At this size the filter and the output read packed rows. The keys repeat, and some are null. */
    @Property
    void joinsLargeTablesWithPayloadColumns(@ForAll boolean textKey) {
        Random random = new Random(4);
        Type keyType = textKey ? VarcharType.VARCHAR : SimpleType.BIGINT;
        RandomValues filterColumn = RandomValues.ofBigints(100, 0);
        TestRows left = TestRows.generate(
                random, List.of(new RandomValues(keyType, 200_000, 1_000_000_007, 0.05, true), filterColumn), 10_000);
        TestRows right = TestRows.generate(
                random,
                List.of(
                        new RandomValues(keyType, 200_000, 1_000_000_007, 0.05, false),
                        new RandomValues(VarcharType.VARCHAR, 20, 1, 0.2, false),
                        new RandomValues(VarcharType.VARCHAR, 5000, 1, 0.2, false),
                        RandomValues.ofBigints(1000, 0.2),
                        filterColumn),
                140_000);

        check(
                new ReferenceJoin(JoinType.LEFT, left, right, List.of(new JoinKey(0, 0, false)), true),
                true,
                TestStage.AMPLE_MEMORY_BYTES);
    }

    @Test
    void doesNotReadTheProbeSideOfAnEmptyBuildSide() {
        TestStage stage = new TestStage();
        Join join = new Join(
                JoinType.INNER,
                stage.addExchange(TestRows.ofSequence(0, 1, 10)),
                new Values(List.of(SimpleType.BIGINT), List.of()),
                List.of(new JoinKey(0, 0, false)),
                Expression.TRUE,
                List.of(0),
                0);
        try (StageExecution execution =
                        new StageExecution(stage.createFragment(join, new StageOutput.Single(), 1 << 20));
                TestStage.Environment environment = stage.createEnvironment(0, () -> {})) {
            assertThat(TestRows.read(execution.openMorsel(stage.getInputs(), environment)))
                    .isEmpty();
            assertThat(environment.hasOpenedExchange()).isFalse();
        }
    }

    /** Returns the spilled bytes. */
    private static long check(ReferenceJoin reference, boolean shared, long memoryBytes) {
        JoinType type = reference.type();
        int leftWidth = reference.left().types().size();
        int markColumn = leftWidth + reference.right().types().size();
        List<Integer> outputColumns = IntStream.rangeClosed(0, markColumn)
                .filter(column -> column < leftWidth
                        ? type.hasLeftColumns()
                        : column < markColumn ? type.hasRightColumns() : type.hasMark())
                .boxed()
                .toList()
                .reversed();
        Expression filter = reference.filtered()
                ? new Expression.Call(
                        Operators.LESS_THAN,
                        List.of(
                                new Expression.ColumnReference(leftWidth - 1, SimpleType.BIGINT),
                                new Expression.ColumnReference(markColumn - 1, SimpleType.BIGINT)),
                        SimpleType.BOOLEAN)
                : Expression.TRUE;
        TestStage stage = new TestStage();
        PlanNode right = shared ? stage.addSharedInput(reference.right(), 3) : stage.addExchange(reference.right());
        Join join =
                new Join(type, stage.addExchange(reference.left()), right, reference.keys(), filter, outputColumns, 0);

        TestRows.assertSameRows(
                stage.run(join, memoryBytes),
                reference.compute().stream()
                        .map(row -> TestRows.select(row, outputColumns))
                        .toList());
        return stage.getSpilledBytes();
    }
}
