package dev.bobbin.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.statistics.OperatorStatistics;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Expand;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Unnest;
import dev.bobbin.plan.node.Values;
import dev.bobbin.plan.stage.StageOutput;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PipelineTest {
    private static final Expression FIRST_COLUMN = new Expression.ColumnReference(0, SimpleType.BIGINT);

    private final TestStage stage = new TestStage();
    private final ExchangeRead numbers = stage.addExchange(TestRows.ofSequence(0, 1, 10_000));

    @Test
    void filtersProjectsAndLimitsInOrder() {
        Expression remainder =
                new Expression.Call(Operators.MODULUS, List.of(FIRST_COLUMN, createLiteral(7)), SimpleType.BIGINT);
        Filter filter = new Filter(
                numbers,
                new Expression.Call(Operators.EQUAL, List.of(remainder, createLiteral(0)), SimpleType.BOOLEAN));
        Project project = new Project(
                filter,
                List.of(new Expression.Call(
                        Operators.ADD, List.of(FIRST_COLUMN, createLiteral(1)), SimpleType.BIGINT)));

        TestRows.assertSameOrder(run(project), TestRows.ofSequence(1, 7, 1429).rows());
        TestRows.assertSameOrder(
                run(new Limit(project, 500, 600)),
                TestRows.ofSequence(3501, 7, 600).rows());
    }

    @Test
    void expandsEachRowOfAUnion() {
        Values values = new Values(
                List.of(SimpleType.BIGINT),
                List.of(List.of(new Expression.Call(Operators.NEGATE, List.of(createLiteral(1)), SimpleType.BIGINT))));
        Expand expand = new Expand(
                new Union(List.of(values, numbers)), List.of(List.of(FIRST_COLUMN), List.of(createLiteral(5))));

        TestRows.assertSameRows(
                run(expand),
                TestRows.concatenate(
                        TestRows.ofSequence(-1, 1, 10_001).rows(),
                        TestRows.ofSequence(5, 0, 10_001).rows()));
    }

    @Test
    void unnestsArraysAndMapsInStep() {
        List<Value> elements =
                IntStream.range(0, 5000).<Value>mapToObj(Value::of).toList();
        List<Type> types = List.of(
                SimpleType.BIGINT,
                new ArrayType(SimpleType.BIGINT),
                new MapType(VarcharType.VARCHAR, SimpleType.BIGINT));
        ExchangeRead input = stage.addExchange(new TestRows(
                types,
                List.of(
                        List.of(Value.of(1), new Value.ArrayValue(List.of()), Value.NULL),
                        List.of(
                                Value.of(2),
                                new Value.ArrayValue(elements),
                                new Value.MapValue(List.of(Value.of("a")), List.of(Value.of(9)))))));
        List<List<Value>> expected = IntStream.range(0, 5000)
                .mapToObj(i -> List.<Value>of(
                        Value.of(2),
                        Value.of(i),
                        i == 0 ? Value.of("a") : Value.NULL,
                        i == 0 ? Value.of(9) : Value.NULL,
                        Value.of(i + 1)))
                .toList();

        TestRows.assertSameOrder(run(new Unnest(input, List.of(0), List.of(1, 2), true, false)), expected);
        TestRows.assertSameOrder(
                run(new Unnest(input, List.of(0), List.of(1, 2), true, true)),
                TestRows.concatenate(
                        List.of(List.of(Value.of(1), Value.NULL, Value.NULL, Value.NULL, Value.NULL)), expected));
    }

    @Test
    void countsRowsByNodeInPreOrder() {
        Union root = new Union(List.of(new Limit(stage.addExchange(TestRows.ofSequence(0, 1, 1)), 1, 1), numbers));
        try (StageExecution execution =
                        new StageExecution(stage.createFragment(root, new StageOutput.Single(), 1 << 20));
                TestStage.Environment environment = stage.createEnvironment(0, () -> {})) {
            MorselOutput source = execution.openMorsel(stage.getInputs(), environment);
            TestRows.read(source);

            assertThat(source.getStatistics())
                    .extracting(OperatorStatistics::nodeIndex)
                    .containsExactly(0, 1, 2, 3);
            assertThat(source.getStatistics())
                    .extracting(OperatorStatistics::rowCount)
                    .containsExactly(10_000L, 0L, 1L, 10_000L);
        }
    }

    @Test
    void hashPartitionsNestAndSpreadNulls() {
        Batch keys = TestRows.ofSequence(0, 1, 1000).toBatch();
        Batch nulls = new Batch(8, ConstantVector.of(SimpleType.BIGINT, Value.NULL, 8));

        assertThat(Arrays.stream(partition(keys, 4, false))
                        .map(partition -> partition >> 2)
                        .toArray())
                .isEqualTo(partition(keys, 2, false))
                .containsOnly(0, 1, 2, 3);
        assertThat(partition(keys, 0, false)).containsOnly(0);
        assertThat(partition(nulls, 3, true)).doesNotHaveDuplicates();
        assertThat(Arrays.stream(partition(nulls, 3, false)).distinct()).hasSize(1);
    }

    private int[] partition(Batch batch, int partitionBits, boolean spreadNulls) {
        int[] partitions = new int[batch.rowCount()];
        try (StageExecution execution = new StageExecution(stage.createFragment(
                        numbers, new StageOutput.Hash(List.of(0), partitionBits, spreadNulls, 0), 0));
                TestStage.Environment environment = stage.createEnvironment(0, () -> {})) {
            execution.createPartitioner(environment).assignPartitions(batch, partitions);
        }
        return partitions;
    }

    private List<List<Value>> run(PlanNode root) {
        return stage.run(root, TestStage.AMPLE_MEMORY_BYTES);
    }

    private static Expression createLiteral(long value) {
        return new Expression.Literal(SimpleType.BIGINT, Value.of(value));
    }
}
