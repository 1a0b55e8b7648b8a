package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.node.BloomFilterWords;
import dev.bobbin.plan.node.Recode;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the stage plans that only tables of a million rows get. The expected rows come from a query that rules the plan out. */
class LargeTablePlanningTest {
    private static final LocalQueryRunner RUNNER = new LocalQueryRunner(
            CatalogLoader.load(Configuration.of(Map.of())), new PlanningLimits(8, 4, 64 << 20, 128 << 20));
    private static final Map<String, String> SETTINGS =
            Map.of("max_task_input_size", "2MB", "join_distribution_type", "PARTITIONED");
    private static final Session LAKE_SESSION =
            Session.of("test", "lake", "s", 0).withProperties(Map.of("join_distribution_type", "PARTITIONED"));
    /** A union has no sample. */
    private static final String UNSAMPLED_INVOICES =
            "(SELECT * FROM invoices WHERE invoice_id % 2 = 0 UNION ALL SELECT * FROM invoices WHERE invoice_id % 2 = 1)";

    @AfterAll
    static void closeRunner() {
        RUNNER.close();
    }

    @Test
    void firstStageDividesHotPartitionsThatTheSampleShows() {
        List<StageProfile> stages = executeAndCompare("""
                SELECT sum(r * (invoice_id %% 97)), sum(total), count(previous) FROM (
                    SELECT invoice_id, rank() OVER (PARTITION BY k ORDER BY paid_date DESC) r,
                        sum(amount) OVER w total, lag(paid_date) OVER w previous
                    FROM (SELECT *, IF(invoice_id %% 3 > 0, invoice_id %% 1000) k FROM %s)
                    WINDOW w AS (PARTITION BY k ORDER BY amount, invoice_id))""");

        assertThat(stages.getFirst().stage().fragment().output()).isInstanceOf(StageOutput.WindowRanges.class);
        assertThat(stages).hasSize(6);
    }

    @Test
    void hotPartitionThatTheSampleMissesIsDividedLater() {
        List<StageProfile> stages = executeAndCompare("""
                SELECT sum(r * (invoice_id %% 97)) FROM (
                    SELECT invoice_id, rank() OVER (PARTITION BY IF(invoice_id %% 3 > 0, invoice_id %% 1000) ORDER BY amount, sin(n * invoice_id)) r
                    FROM %s CROSS JOIN UNNEST(sequence(1, IF(invoice_id %% 3000 = 7, 3000, 1))) t(n))""");

        assertThat(stages)
                .filteredOn(profile -> profile.stage().fragment().output() instanceof StageOutput.WindowRanges)
                .hasSize(2)
                .startsWith(stages.getFirst());
    }

    @Test
    void frequentNullKeyGetsRangesUnlessAFilterRemovesIt(@TempDir Path directory) {

        try (LocalQueryRunner runner = createTable(
                directory, "SELECT invoice_id id, IF(invoice_id % 3 > 0, invoice_id) k FROM freight.sf2.invoices")) {
            Function<String, StageOutput> firstOutput = filter -> runner.execute(
                            "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY k ORDER BY id) r FROM t %s)"
                                    .formatted(filter),
                            LAKE_SESSION.withProperties(SETTINGS))
                    .stages()
                    .getFirst()
                    .stage()
                    .fragment()
                    .output();

            assertThat(firstOutput.apply("")).isInstanceOf(StageOutput.WindowRanges.class);
            assertThat(firstOutput.apply("WHERE k IS NOT NULL")).isInstanceOf(StageOutput.Hash.class);
        }
    }

    @Test
    void selfJoinReadsOneStageThatIsPartitionedByItsDominantKey() {
        List<StageProfile> stages = executeAndCompare("""
                SELECT count(*), sum(a.amount - b.amount), max(b.paid_date), max(a.invoice_number || b.invoice_number)
                FROM %s a JOIN %1$s b ON a.status = b.status AND a.invoice_id / 2 = b.invoice_id / 2 AND a.customer_id < b.customer_id""");

        assertThat(stages)
                .extracting(profile -> profile.stage().fragment().output())
                .filteredOn(StageOutput.Hash.class::isInstance)
                .singleElement()
                .satisfies(
                        output -> assertThat(((StageOutput.Hash) output).keys()).hasSize(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"FULL", "RIGHT"})
    void outerJoinWithoutKeysRunsOnSeveralTasks(String joinType) {
        String sql = """
                SELECT low, count(*), sum(invoice_id + customer_id), max(invoice_number), max(status) FROM (TABLE invoices %s) %s JOIN (VALUES 100, 100, 105, -99999, NULL) t(low)
                ON amount BETWEEN low AND low + 10 GROUP BY 1 ORDER BY 1""";
        LocalQueryRunner.Result result = execute(sql.formatted("", joinType));

        assertThat(result.rows())
                .isEqualTo(execute(sql.formatted("LIMIT 9000000", joinType)).rows());
        assertThat(execute("EXPLAIN " + sql.formatted("", joinType)).rows().toString())
                .contains("Union");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN (SELECT shipment_id / 9 * 9 id, count(*) n FROM shipments WHERE origin_depot_id < 9 GROUP BY 1) ON k = id AND n < amount",
                "LEFT JOIN (SELECT shipment_id id, piece_count n FROM shipments WHERE shipment_id + piece_count < 0) ON k = id",
                "CROSS JOIN (VALUES 1) t(n) WHERE NOT EXISTS (SELECT * FROM shipments s WHERE s.shipment_id = k AND origin_depot_id < 9)"
            })
    void rowsWithoutAMatchBypassTheExchange(String join) {
        List<StageProfile> stages = executeAndCompare("""
                SELECT count(*), count(k), sum(coalesce(n, 7) * amount), max(invoice_number || status || CAST(n AS varchar))
                FROM (SELECT *, shipment_id k FROM %s)\s""" + join);

        assertThat(stages)
                .anyMatch(profile -> profile.stage().fragment().root() instanceof BloomFilterWords)
                .allMatch(profile -> profile.outputRowCount() < 600_000);
    }

    @Test
    void fewSparseValuesAreSavedAsCodes(@TempDir Path directory) {

        // One row in 100 has a rare value, and some of those equal a code.
        String rows = """
                SELECT invoice_id id, CASE invoice_id % 100 WHEN 0 THEN NULL WHEN 1 THEN -9223372036854775808 + invoice_id / 100
                    ELSE (invoice_id % 97 - 40) * 1000000000000037 END k FROM freight.sf1.invoices""";
        String sql =
                "SELECT checksum((id, k, previous)) FROM (SELECT *, lag(k) OVER (PARTITION BY id / 3 ORDER BY id) previous FROM (%s))";
        try (LocalQueryRunner runner = createTable(directory, rows)) {
            LocalQueryRunner.Result result = runner.execute(sql.formatted("TABLE t"), LAKE_SESSION);

            assertThat(result.stages().getFirst().stage().fragment().root()).isInstanceOf(Recode.class);
            assertThat(result.rows()).isEqualTo(execute(sql.formatted(rows)).rows());
        }
    }

    /** A second predicate that keeps all rows makes the second use differ. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT event_id / 2 k, sum(dwell_minutes) a, max(depot_id) b, count(*) FILTER (WHERE depot_id < 9) c FROM %s GROUP BY 1",
                "SELECT * FROM (SELECT event_id / 2 k, dwell_minutes a, depot_id b, length(event_type) c, rank() OVER (PARTITION BY event_id / 2 ORDER BY event_id) r FROM %s) WHERE r = 1"
            })
    void usesOfAWithQueryThatReadDifferentColumnsRunOnce(String query) {
        String sql = "SELECT sum(a), sum(b) FROM (%s) UNION ALL SELECT sum(c * k), max(b) FROM (%s) ORDER BY 1";
        String use = query.formatted("scan_events");
        LocalQueryRunner.Result result = execute(sql.formatted(use, use));

        assertThat(result.stages())
                .filteredOn(profile -> profile.stage().inputStageIds().isEmpty())
                .hasSize(1);
        assertThat(result.rows())
                .isEqualTo(execute(sql.formatted(use, query.formatted("scan_events WHERE event_id + 1 > 0")))
                        .rows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"LEFT", "FULL"})
    void nullKeysOfAnOuterJoinAreNotExchanged(String joinType, @TempDir Path directory) {
        String rows =
                "SELECT invoice_id id, IF(invoice_id % 3 > 0, invoice_id) k, rpad(invoice_number, 60, '-') text FROM freight.sf1.invoices";
        String sql =
                "SELECT count(*), sum(a.id), sum(b.id), max(a.text), max(b.text) FROM (%s) a %s JOIN (%1$s) b ON a.k = b.id";
        try (LocalQueryRunner runner = createTable(directory, rows)) {
            LocalQueryRunner.Result result = runner.execute(sql.formatted("TABLE t", joinType), LAKE_SESSION);

            assertThat(result.stages()).extracting(StageProfile::outputRowCount).contains(800_000L);
            assertThat(result.rows())
                    .isEqualTo(execute(sql.formatted(rows, joinType)).rows());
        }
    }

    /** Returns a runner whose table {@code t} has the result of the query {@code rows}. */
    private static LocalQueryRunner createTable(Path directory, String rows) {
        LocalQueryRunner runner = new LocalQueryRunner(CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", directory.toString()))));
        runner.execute("CREATE SCHEMA s", LAKE_SESSION);
        runner.execute("CREATE TABLE t AS " + rows, LAKE_SESSION);
        return runner;
    }

    private static List<StageProfile> executeAndCompare(String sql) {
        LocalQueryRunner.Result result = execute(sql.formatted("invoices"));
        assertThat(result.rows())
                .isEqualTo(execute(sql.formatted(UNSAMPLED_INVOICES)).rows());
        return result.stages();
    }

    private static LocalQueryRunner.Result execute(String sql) {
        return RUNNER.execute(sql, TestSessions.createFreightSession("sf1", SETTINGS));
    }
}
