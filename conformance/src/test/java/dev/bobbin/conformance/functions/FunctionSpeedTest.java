package dev.bobbin.conformance.functions;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.common.primitives.Ints;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.conformance.TrinoOracle;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.PollingThread;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CompiledProjection;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.functions.kernel.Accumulator;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.AggregateCall;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.UnaryNode;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.memory.MemoryCatalog;
import dev.bobbin.spi.memory.MemoryTable;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.sql.QueryEngine;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Prints the CPU time per row of each line of {@code function-speed-queries.txt} on both engines. {@code -Dspeed=REGEX}
 * selects the lines. Bobbin runs the planned expression or accumulator on batches. Trino runs a query on its memory
 * connector, and the time of the same scan and grouping without the expression is subtracted.
 */
@EnabledIfSystemProperty(named = "speed", matches = ".*")
class FunctionSpeedTest {
    private static final int ROW_COUNT = 500_000;
    private static final int GROUP_COUNT = 1000;
    private static final String GROUP = "GROUP ";
    private static final int RUN_COUNT = 3;
    /** A cheap expression repeats until this time has passed, so that it is measured as compiled code. */
    private static final Duration MIN_MEASUREMENT_TIME = Duration.ofMillis(400);

    private static final int WARM_UP_COUNT = 20;
    private static final String ROWS = """
            SELECT *, json_parse(j) AS jv, json_format(CAST(a AS json)) AS ja, split(s, ' ') AS sa, MAP(ARRAY['a', 'b', 'c'], ARRAY[i, k, n]) AS mp,
              'https://example.com/orders?id=' || si || '&page=2' AS u FROM (
            SELECT i, i % 1000 AS k, nullif(i % 10, 3) AS n, i / 7e0 AS d, CAST(i / 7.00 AS decimal(15,2)) AS m,
              CAST(i AS decimal(38,4)) * 10000000000000 AS w, date_add('day', i % 3000, DATE '2015-01-01') AS dt, ts, with_timezone(ts, 'America/New_York') AS tz,
              'Order ' || CAST(i AS varchar) || ' shipped via depot-' || CAST(i % 97 AS varchar) AS s, CAST(i AS varchar) AS si, CAST(ts AS varchar) AS st,
              ARRAY[i % 5, i % 7, i % 11, i % 13] AS a, '{"id": ' || CAST(i AS varchar) || ', "tags": ["a", "b"], "city": "Oslo"}' AS j
            FROM (SELECT i, date_add('second', i * 97, TIMESTAMP '2020-01-01 00:00:00.000') AS ts
              FROM (SELECT (x * 1000 + y) * 7919 % 1000003 AS i FROM UNNEST(sequence(0, 499)) t(x), UNNEST(sequence(0, 999)) u(y))))""";

    @Test
    void printCpuTimes() throws IOException {
        // One split and one driver keep the fixed cost of a query, and so the noise of its subtraction, small.
        TrinoOracle.getServer()
                .createCatalog(
                        "single_split",
                        "memory",
                        Map.of("memory.max-data-per-node", "1GB", "memory.splits-per-node", "1"));
        QueryEngine trino = TrinoOracle.connect("single_split", "default");
        TrinoOracle.executeUpdate(trino, "CREATE TABLE speed AS " + ROWS);
        Session session = Session.of("test", "memory", "default", 0);
        LocalQueryRunner.Result table;
        try (LocalQueryRunner runner = new LocalQueryRunner(Catalogs.of(Map.of()))) {
            table = runner.execute(ROWS, session);
        }
        Planner planner = new Planner(Catalogs.of(Map.of(
                "memory",
                new MemoryCatalog(List.of(MemoryTable.ofRows(
                        "memory",
                        "default",
                        "speed",
                        table.columns(),
                        table.rows().subList(0, 10)))))));
        List<Batch> batches = Lists.partition(table.rows(), Batch.TARGET_ROW_COUNT).stream()
                .map(rows -> new Batch(
                        rows.size(),
                        IntStream.range(0, table.columns().size())
                                .mapToObj(i -> Vector.of(
                                        table.columns().get(i).type(), Lists.transform(rows, row -> row.get(i))))
                                .toArray(Vector[]::new)))
                .toList();

        for (int run = 0; run < WARM_UP_COUNT; run++) {
            measureNanosPerRow(trino, createTrinoQuery("i"));
        }
        for (String line : Resources.readLines(Resources.getResource("function-speed-queries.txt"), UTF_8)) {
            if (Pattern.compile(System.getProperty("speed")).matcher(line).find()) {
                PlannedStatement.Query query = (PlannedStatement.Query) planner.plan(createQuery(line), session);
                double scanNanos =
                        measureNanosPerRow(trino, createTrinoQuery(line.startsWith(GROUP) ? GROUP + "k" : "i"));
                double trinoNanos = measureNanosPerRow(trino, createTrinoQuery(line)) - scanNanos;
                // A worker's class of thread, whose stack is also as short, which matters where exceptions are caught.
                double bobbinNanos = CompletableFuture.supplyAsync(
                                () -> measureNanosPerRow(
                                        () -> createPipeline(
                                                query.plan().root(),
                                                table.columns(),
                                                new EvaluationContext(session, 0)),
                                        batches),
                                task -> PollingThread.createFactory("speed-", 0)
                                        .newThread(task)
                                        .start())
                        .join();
                System.out.printf(
                        "SPEED %5.2f | %7.1f | %7.1f | %5.1f | %s%n",
                        trinoNanos / bobbinNanos, trinoNanos, bobbinNanos, scanNanos, line);
            }
        }
    }

    private static String createQuery(String template) {
        String line = template.replace(
                "$TUPLES",
                IntStream.range(0, 1000)
                        .mapToObj(i -> "(%d, '%d')".formatted(i, 1001 * i))
                        .collect(Collectors.joining(", ")));
        return line.startsWith(GROUP)
                ? "SELECT " + line.substring(GROUP.length()) + " AS v FROM speed GROUP BY k"
                : "SELECT " + line + " AS v FROM speed";
    }

    private static String createTrinoQuery(String line) {
        return "WITH SESSION task_concurrency = 1 SELECT count(v) FROM (" + createQuery(line) + ")";
    }

    /** Returns a function that applies a chain of operators to a batch of the table. The grouping key {@code k} is the group ID. */
    private static UnaryOperator<Batch> createPipeline(PlanNode node, List<Column> columns, EvaluationContext context) {
        if (node instanceof TableScan scan) {
            int[] indexes = scan.outputColumns().stream()
                    .mapToInt(index -> columns.indexOf(scan.columns().get(index)))
                    .toArray();
            return batch -> batch.selectColumns(indexes);
        }
        UnaryOperator<Batch> input = createPipeline(((UnaryNode) node).input(), columns, context);
        if (node instanceof Project project) {
            CompiledProjection projection = ExpressionCompiler.compileAll(project.expressions(), context);
            return batch -> projection.evaluate(input.apply(batch));
        }
        Aggregate aggregate = (Aggregate) node;
        if (aggregate.step() == Aggregate.Step.FINAL) {
            return input;
        }
        AggregateCall call = aggregate.calls().getFirst();
        Accumulator accumulator =
                FunctionRegistry.getAggregate(call.name(), call.argumentTypes()).createAccumulator();
        accumulator.ensureGroupCount(GROUP_COUNT);
        return batch -> {
            Batch rows = input.apply(batch);
            long[] keys = ((LongVector) rows.getColumn(aggregate.keys().getFirst())).values();
            int[] groupIds = new int[rows.rowCount()];
            for (int row = 0; row < groupIds.length; row++) {
                groupIds[row] = (int) keys[row];
            }
            accumulator.add(groupIds, rows.selectColumns(Ints.toArray(call.arguments())));
            return batch.rowCount() == Batch.TARGET_ROW_COUNT
                    ? new Batch(0)
                    : new Batch(
                            GROUP_COUNT,
                            ConstantVector.of(BIGINT, Value.NULL, GROUP_COUNT),
                            accumulator.getResults(0, GROUP_COUNT));
        };
    }

    private static double measureNanosPerRow(Supplier<UnaryOperator<Batch>> pipelines, List<Batch> batches) {
        long bestNanos = Long.MAX_VALUE;
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int run = 0; needsAnotherRun(run, stopwatch); run++) {
            UnaryOperator<Batch> pipeline = pipelines.get();
            long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            batches.forEach(batch -> assertThat(pipeline.apply(batch)).isNotNull());
            bestNanos = Math.min(bestNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
        }
        return (double) bestNanos / ROW_COUNT;
    }

    private static double measureNanosPerRow(QueryEngine engine, String sql) {
        long bestNanos = Long.MAX_VALUE;
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int run = 0; needsAnotherRun(run, stopwatch); run++) {
            Map<Long, Long> before = readTaskCpuNanos();
            assertThat(engine.execute(sql).errorMessage()).isEmpty();
            bestNanos = Math.min(
                    bestNanos,
                    readTaskCpuNanos().entrySet().stream()
                            .mapToLong(entry -> Math.max(0, entry.getValue() - before.getOrDefault(entry.getKey(), 0L)))
                            .sum());
        }
        return (double) bestNanos / ROW_COUNT;
    }

    /** Reads the threads that process rows in Trino, which leaves out planning, compilation and garbage collection. */
    private static Map<Long, Long> readTaskCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("SplitRunner"))
                .collect(Collectors.toMap(Thread::threadId, thread -> threads.getThreadCpuTime(thread.threadId())));
    }

    private static boolean needsAnotherRun(int finishedCount, Stopwatch stopwatch) {
        return finishedCount < RUN_COUNT || stopwatch.elapsed().compareTo(MIN_MEASUREMENT_TIME) < 0;
    }
}
