package dev.bobbin.benchmark.kernel;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.Value;
import dev.bobbin.execution.StageExecution;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.AggregateCall;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinKey;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Sort;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowFrame;
import dev.bobbin.plan.node.WindowFrame.Bound;
import dev.bobbin.plan.node.WindowFrame.BoundType;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.plan.stage.Fragment;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.worker.output.MorselRunner;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time of one operator for each input row, on one thread, with the input in memory. A join's time includes its build. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xms3g", "-Xmx3g", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages"})
public class OperatorBenchmark {
    private static final int ROW_COUNT = 1 << 22;
    private static final long TASK_MEMORY_BYTES = 1L << 30;
    private static final int PARTITION_BITS = 6;

    public enum Operator {
        AGGREGATE,
        JOIN,
        SORT,
        TOP_N,
        RUNNING_SUM,
        SLIDING_SUM,
        TOP_RANKS,
        PARTITION_AND_ENCODE
    }

    public enum KeyShape {
        DENSE,
        SPARSE,
        TWO_COLUMNS,
        TEXT
    }

    @Param
    public Operator operator;

    @Param
    public KeyShape keyShape;

    @Param({"1000", "1000000"})
    public int keyCount;

    private final InMemoryEnvironment environment = new InMemoryEnvironment();
    private final Random random = new Random(1);
    private PlanNode root;

    @Setup
    public void createPlan() {
        PlanNode input = addInput(random.ints(ROW_COUNT, 0, keyCount).toArray());
        int valueColumn = input.getOutputTypes().size() - 1;
        List<Integer> keys = IntStream.range(0, valueColumn).boxed().toList();
        List<SortKey> sortKeys =
                keys.stream().map(column -> new SortKey(column, true, false)).toList();
        List<SortKey> valueOrder = List.of(new SortKey(valueColumn, true, false));
        List<Type> argumentTypes = List.of(SimpleType.BIGINT);
        root = switch (operator) {
            case AGGREGATE ->
                new Aggregate(
                        input,
                        Aggregate.Step.SINGLE,
                        keys,
                        List.of(new AggregateCall(
                                "sum",
                                List.of(valueColumn),
                                argumentTypes,
                                null,
                                false,
                                List.of(),
                                FunctionRegistry.getAggregate("sum", argumentTypes)
                                        .getIntermediateType(),
                                SimpleType.BIGINT)),
                        keyCount);
            case JOIN ->
                new Join(
                        JoinType.INNER,
                        input,
                        addInput(IntStream.range(0, keyCount)
                                .map(key -> (int) (key * 7919L % keyCount))
                                .toArray()),
                        keys.stream()
                                .map(column -> new JoinKey(column, column, false))
                                .toList(),
                        Expression.TRUE,
                        List.of(valueColumn, 2 * valueColumn + 1),
                        ROW_COUNT);
            case PARTITION_AND_ENCODE -> input;
            case SORT -> new Sort(input, sortKeys, null);
            case TOP_N -> new Sort(input, sortKeys, 100L);
            case RUNNING_SUM ->
                new Window(
                        input,
                        keys,
                        valueOrder,
                        List.of(createCall(
                                "sum", List.of(valueColumn), new Bound(BoundType.UNBOUNDED_PRECEDING, null))),
                        null);
            case SLIDING_SUM ->
                new Window(
                        input,
                        keys,
                        valueOrder,
                        List.of(createCall("sum", List.of(valueColumn), new Bound(BoundType.PRECEDING, valueColumn))),
                        null);
            case TOP_RANKS ->
                new Window(
                        input,
                        keys,
                        valueOrder,
                        List.of(createCall("row_number", List.of(), new Bound(BoundType.UNBOUNDED_PRECEDING, null))),
                        1L);
        };
    }

    private static WindowCall createCall(String name, List<Integer> arguments, Bound start) {
        return new WindowCall(
                name,
                arguments,
                new WindowFrame(WindowFrame.Unit.ROWS, start, new Bound(BoundType.CURRENT_ROW, null)),
                WindowModifiers.NONE,
                SimpleType.BIGINT);
    }

    /** Adds an input with the key columns for {@code keyNumbers} and a value below 1000. */
    private PlanNode addInput(int[] keyNumbers) {
        List<Type> types = switch (keyShape) {
            case DENSE, SPARSE -> List.of(SimpleType.BIGINT, SimpleType.BIGINT);
            case TWO_COLUMNS -> List.of(SimpleType.BIGINT, SimpleType.BIGINT, SimpleType.BIGINT);
            case TEXT -> List.of(VarcharType.VARCHAR, SimpleType.BIGINT);
        };
        List<Batch> batches = Lists.partition(Ints.asList(keyNumbers), Batch.TARGET_ROW_COUNT).stream()
                .map(keys -> {
                    BatchBuilder builder = new BatchBuilder(types, keys.size());
                    keys.forEach(key -> builder.appendValues(
                            Stream.concat(createKey(key).stream(), Stream.of(Value.of(random.nextInt(1000))))
                                    .toList()));
                    return builder.build();
                })
                .toList();
        return environment.addInput(types, batches);
    }

    private List<Value> createKey(long number) {
        return switch (keyShape) {
            case DENSE -> List.of(Value.of(number));
            case SPARSE -> List.of(Value.of(number * 1009));
            case TWO_COLUMNS -> List.of(Value.of(number * 61), Value.of(number * 7919 % 100_000));
            case TEXT -> List.of(Value.of("BB" + (1_000_000_000 + number * 1009)));
        };
    }

    @Benchmark
    @OperationsPerInvocation(ROW_COUNT)
    public long runOperator() {
        List<Integer> keys =
                IntStream.range(0, root.getOutputTypes().size() - 1).boxed().toList();
        Fragment fragment =
                new Fragment(root, List.of(), new StageOutput.Hash(keys, PARTITION_BITS, false, 0), TASK_MEMORY_BYTES);
        long[] rowCount = {0};
        try (StageExecution execution = new StageExecution(fragment)) {
            if (operator == Operator.PARTITION_AND_ENCODE) {
                new MorselRunner(fragment, execution)
                        .run(
                                environment.getInputs(),
                                environment,
                                (_, blockRowCount, _) -> rowCount[0] += blockRowCount);
            } else {
                Sources.drain(
                        execution.openMorsel(environment.getInputs(), environment),
                        batch -> rowCount[0] += batch.rowCount());
            }
        }
        return rowCount[0];
    }
}
