package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.RangeWindow;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that windows whose partitions are divided into ranges return the rows of the same window in one task. */
class HotWindowTest {
    private static final Catalogs CATALOGS = CatalogLoader.load(Configuration.of(Map.of()));
    private static final LocalQueryRunner RUNNER =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(8, 4, 64 << 20, 128 << 20));
    private static final LocalQueryRunner SPILLING_RUNNER =
            new LocalQueryRunner(CATALOGS, new PlanningLimits(8, 4, 32 << 10, 128 << 20));
    private static final Map<String, String> DIVIDING_SETTINGS = Map.of("max_task_input_size", "4kB");
    private static final int CASE_COUNT = Integer.getInteger("window.case-count", 100);

    private static final String INPUT = """
            (SELECT invoice_id id, customer_id, invoice_type, status, amount, paid_date, invoice_number,
                CASE WHEN invoice_id % 3 > 0 THEN NULL ELSE invoice_id % 5 END mostly_null_key,
                CASE invoice_id % 7 WHEN 0 THEN nan() WHEN 1 THEN -0e0 WHEN 2 THEN 0e0 WHEN 3 THEN NULL
                    ELSE invoice_id % 50 - 20e0 END double_key,
                CASE WHEN invoice_id % 401 = 0 THEN invoice_id END rare_value,
                invoice_id % 300 variable_offset
            FROM invoices WHERE invoice_id <= 4000)""";

    private static final List<String> PARTITIONS = List.of(
            "",
            "PARTITION BY IF(id % 2 = 0, 1, customer_id)",
            "PARTITION BY invoice_type",
            "PARTITION BY mostly_null_key, invoice_type",
            "PARTITION BY IF(id % 9 = 0, double_key, -0e0)");
    private static final List<String> NUMERIC_KEYS =
            List.of("id", "amount", "mostly_null_key", "double_key", "id / 100");
    private static final List<String> OTHER_KEYS = List.of("status", "paid_date", "invoice_number");
    private static final List<String> OFFSETS = List.of("0", "1", "3", "40", "700", "variable_offset");
    private static final List<String> VALUES = List.of("id", "rare_value", "paid_date", "status");
    private static final List<String> AGGREGATES = List.of(
            "count(*)",
            "count(rare_value)",
            "sum(amount)",
            "avg(id)",
            "avg(amount)",
            "min(status)",
            "max(double_key + 1)",
            "max_by(invoice_number, id)",
            "bitwise_xor_agg(id)");

    @AfterAll
    static void closeRunners() {
        RUNNER.close();
        SPILLING_RUNNER.close();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, CASE_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void dividedWindowReturnsTheSameRows(int seed) {
        Random random = new Random(seed * 7919L);
        String sql = generateQuery(random);
        LocalQueryRunner.Result actual =
                execute(random.nextInt(4) == 0 ? SPILLING_RUNNER : RUNNER, sql, DIVIDING_SETTINGS);
        List<List<Value>> expected = execute(RUNNER, sql, Map.of()).rows();

        assertIsDivided(actual);
        assertThat(actual.rows()).hasSameSizeAs(expected);
        for (int row = 0; row < expected.size(); row++) {
            assertThat(actual.rows().get(row)).as(sql).isEqualTo(expected.get(row));
        }
    }

    /** The order of peers is not specified, but all tasks must agree on one. */
    @ParameterizedTest
    @ValueSource(strings = {"ORDER BY status", "PARTITION BY invoice_type ORDER BY mostly_null_key"})
    void rowsThatTieHaveOneOrderInAllTasks(String window) {
        String sql = """
                SELECT count(*), count(DISTINCT previous), count(DISTINCT next), sum(number), sum(neighbors),
                    sum(previous * id) - sum(next * id)
                FROM (SELECT id, lag(id, 50) OVER w previous, lead(id, 50) OVER w next, row_number() OVER w number,
                    count(*) OVER (w ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING) neighbors FROM %s WINDOW w AS (%s))""".formatted(INPUT, window);
        LocalQueryRunner.Result actual = execute(RUNNER, sql, DIVIDING_SETTINGS);

        assertIsDivided(actual);
        assertThat(actual.rows()).isEqualTo(execute(RUNNER, sql, Map.of()).rows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"row_number() OVER ()", "rank() OVER (ORDER BY invoice_id > 0)"})
    void partitionWhoseRowsAllTieRunsOnSeveralTasks(String call) {
        LocalQueryRunner.Result result = execute(
                RUNNER,
                "SELECT max_by(amount, n) FROM (SELECT amount, %s n FROM invoices)".formatted(call),
                DIVIDING_SETTINGS);

        assertThat(listDividedStages(result))
                .singleElement()
                .satisfies(profile -> assertThat(profile.stage().morsels()).hasSizeGreaterThan(1));
    }

    /** The hot partitions form more spans than a plan has reads, so the partitions between some of them are divided too. */
    @Test
    void manyHotPartitionsReturnTheSameRows() {
        String sql = """
                SELECT invoice_id, rank() OVER (PARTITION BY k ORDER BY amount), count(*) OVER (PARTITION BY k)
                FROM (SELECT *, IF(invoice_id % 5 = 0, invoice_id, nullif(invoice_id % 60, 1)) k FROM invoices) ORDER BY 1""";
        try (LocalQueryRunner runner =
                new LocalQueryRunner(CATALOGS, new PlanningLimits(256, 4, 64 << 20, 128 << 20))) {
            LocalQueryRunner.Result actual =
                    execute(runner, sql, Map.of("max_task_input_size", "256B", "hash_partition_count", "512"));
            assertThat(listDividedStages(actual)).hasSize(1);
            assertThat(actual.stages())
                    .anySatisfy(profile -> assertThat(
                                    profile.stage().fragment().root().getInputs())
                            .hasSize(16));
            assertThat(actual.rows()).isEqualTo(execute(RUNNER, sql, Map.of()).rows());
        }
    }

    private static String generateQuery(Random random) {
        boolean numeric = random.nextInt(4) > 0;
        boolean totalOrder = random.nextBoolean();
        String key =
                pick(random, numeric ? NUMERIC_KEYS : OTHER_KEYS) + pick(random, List.of("", " DESC", " NULLS FIRST"));
        String calls = Stream.generate(() -> totalOrder ? generateRowCall(random) : generatePeerCall(random, numeric))
                .limit(1 + random.nextInt(3))
                .collect(Collectors.joining(", "));
        // The ranking call keeps aggregates over whole partitions from becoming a join.
        return "SELECT id, %s, %s OVER w FROM %s WINDOW w AS (%s ORDER BY %s) ORDER BY id"
                .formatted(
                        calls,
                        totalOrder ? "row_number()" : "rank()",
                        INPUT,
                        pick(random, PARTITIONS),
                        totalOrder ? key + ", id" : key);
    }

    /** Returns a call whose result is defined only if no rows tie. */
    private static String generateRowCall(Random random) {
        String value = pick(random, VALUES);
        String offset = pick(random, OFFSETS);
        String nullTreatment = pick(random, List.of("", "IGNORE NULLS"));
        String frame = generateFrame(random, "ROWS");
        return switch (random.nextInt(7)) {
            case 0 -> "ntile(%s + 1) OVER w".formatted(offset);
            case 1 ->
                "%s(%s, %s, %2$s) %s OVER w"
                        .formatted(pick(random, List.of("lag", "lead")), value, offset, nullTreatment);
            case 2 ->
                "%s(%s) %s OVER %s"
                        .formatted(pick(random, List.of("first_value", "last_value")), value, nullTreatment, frame);
            case 3 -> "nth_value(%s, %s + 1) %s OVER %s".formatted(value, offset, nullTreatment, frame);
            case 4 -> "count(DISTINCT %s) OVER (w ROWS BETWEEN %s PRECEDING AND 2 FOLLOWING)".formatted(value, offset);
            default -> pick(random, AGGREGATES) + " OVER " + frame;
        };
    }

    private static String generatePeerCall(Random random, boolean hasNumericKey) {
        return random.nextInt(3) == 0
                ? pick(random, List.of("dense_rank", "percent_rank", "cume_dist")) + "() OVER w"
                : pick(random, AGGREGATES) + " OVER "
                        + generateFrame(random, hasNumericKey && random.nextBoolean() ? "RANGE" : "GROUPS");
    }

    private static String generateFrame(Random random, String unit) {
        int start = pick(random, List.of(0, 0, 1, 1, 2, 2, 3));
        int end = random.nextInt(Math.max(1, start), 5);
        return "(w %s BETWEEN %s AND %s)".formatted(unit, generateBound(random, start), generateBound(random, end));
    }

    private static String generateBound(Random random, int typeIndex) {
        String offset = pick(random, OFFSETS);
        return List.of(
                        "UNBOUNDED PRECEDING",
                        offset + " PRECEDING",
                        "CURRENT ROW",
                        offset + " FOLLOWING",
                        "UNBOUNDED FOLLOWING")
                .get(typeIndex);
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static void assertIsDivided(LocalQueryRunner.Result result) {
        assertThat(listDividedStages(result)).isNotEmpty();
    }

    private static List<StageProfile> listDividedStages(LocalQueryRunner.Result result) {
        return result.stages().stream()
                .filter(profile -> hasRangeWindow(profile.stage().fragment().root()))
                .toList();
    }

    private static boolean hasRangeWindow(PlanNode node) {
        return node instanceof RangeWindow || node.getInputs().stream().anyMatch(HotWindowTest::hasRangeWindow);
    }

    private static LocalQueryRunner.Result execute(
            LocalQueryRunner runner, String sql, Map<String, String> properties) {
        return runner.execute(sql, TestSessions.createFreightSession("tiny", properties));
    }
}
