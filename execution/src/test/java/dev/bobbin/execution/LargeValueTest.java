package dev.bobbin.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shows that large values travel in small batches, so that copying a batch takes little memory. */
class LargeValueTest {
    private static final int VALUE_LENGTH = 50_000;
    private static final int ROW_COUNT = 700;
    private static final long MAX_BATCH_BYTES = 3 << 20;

    private final TestStage stage = new TestStage();
    private final ExchangeRead numbers = stage.addExchange(
            List.of(SimpleType.BIGINT),
            List.of(TestRows.ofSequence(0, 1, ROW_COUNT).toBatch()));

    @Test
    void projectionThatBuildsLargeTextReturnsSmallBatches() {
        assertReturnsSmallBatches(createLargeText());
    }

    @Test
    void joinThatRepeatsALargeArrayReturnsSmallBatches() {
        Type type = new ArrayType(SimpleType.BIGINT);
        Value array = new Value.ArrayValue(Collections.nCopies(VALUE_LENGTH / Long.BYTES, Value.of(7)));
        PlanNode oneRow = stage.addExchange(new TestRows(List.of(type), List.of(List.of(array))));

        assertReturnsSmallBatches(
                new Join(JoinType.INNER, numbers, oneRow, List.of(), Expression.TRUE, List.of(0, 1), 0));
    }

    @Test
    void windowThatSpillsLargeRowsReturnsSmallBatches() {
        WindowFrame.Bound current = new WindowFrame.Bound(WindowFrame.BoundType.CURRENT_ROW, null);
        WindowCall call = new WindowCall(
                "row_number",
                List.of(),
                new WindowFrame(WindowFrame.Unit.ROWS, current, current),
                WindowModifiers.NONE,
                SimpleType.BIGINT);

        assertReturnsSmallBatches(
                new Window(createLargeText(), List.of(), List.of(new SortKey(0, true, false)), List.of(call), null));
    }

    private PlanNode createLargeText() {
        Expression number = new Expression.ColumnReference(0, SimpleType.BIGINT);
        Expression text = new Expression.Call(
                "lpad",
                List.of(
                        new Expression.Call(Operators.CAST, List.of(number), VarcharType.VARCHAR),
                        new Expression.Literal(SimpleType.BIGINT, Value.of(VALUE_LENGTH)),
                        new Expression.Literal(VarcharType.VARCHAR, Value.of("x"))),
                VarcharType.VARCHAR);
        return new Project(numbers, List.of(number, text));
    }

    /** The first column of {@code root} counts the rows from 0. */
    private void assertReturnsSmallBatches(PlanNode root) {
        List<Value> firstColumn = new ArrayList<>();
        try (StageExecution execution =
                        new StageExecution(stage.createFragment(root, new StageOutput.Single(), 8 << 20));
                TestStage.Environment environment = stage.createEnvironment(0, () -> {})) {
            Sources.drain(execution.openMorsel(stage.getInputs(), environment), batch -> {
                assertThat(batch.getLogicalSizeBytes())
                        .isBetween((long) VALUE_LENGTH * batch.rowCount(), MAX_BATCH_BYTES);
                IntStream.range(0, batch.rowCount())
                        .forEach(row -> firstColumn.add(batch.getColumn(0).getValue(row)));
            });
        }
        assertThat(firstColumn)
                .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(Value::of).toList());
    }
}
