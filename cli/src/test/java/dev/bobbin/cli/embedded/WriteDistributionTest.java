package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the stages and files of writes of 1.5 million rows. The last stage returns one row for each file. */
class WriteDistributionTest {
    private static final String ORDERS = "SELECT o_orderkey, o_custkey, o_totalprice, o_orderdate FROM tpch.sf1.orders";

    private LocalQueryRunner runner;

    @BeforeEach
    void createSchema(@TempDir Path warehouse) {
        runner = new LocalQueryRunner(CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", warehouse.toString()))));
        execute("CREATE SCHEMA s", "256MB");
    }

    @AfterEach
    void closeRunner() {
        runner.close();
    }

    @Test
    void unpartitionedCopyHasNoExchange() {
        List<StageProfile> stages = createTable("", ORDERS, "256MB");

        assertThat(stages).hasSize(1);
        assertThat(countFiles(stages)).isBetween(1L, 2L);
    }

    @Test
    void fewRowsOfALargeScanAreMergedIntoOneFile() {
        List<StageProfile> stages =
                createTable("", ORDERS + " WHERE o_custkey % 1000 = 1 AND o_orderkey % 3 = 0", "256MB");

        assertThat(stages.getFirst().stage().morsels()).hasSizeGreaterThan(1);
        assertThat(countFiles(stages)).isEqualTo(1);
    }

    @Test
    void wideRowsAreSavedOnlyOnce() {
        List<StageProfile> stages = createTable(
                "",
                "SELECT o_orderkey, to_hex(sha512(to_utf8(o_comment))) AS digest FROM tpch.sf1.orders WHERE o_custkey % 15 = 1",
                "256MB");

        assertThat(stages).hasSize(2);
    }

    @Test
    void writeToOnePartitionHasNoExchange() {
        List<StageProfile> stages = createTable(
                "'day(loaded)'", "SELECT *, DATE '2024-02-29' AS loaded FROM (%s)".formatted(ORDERS), "256MB");

        assertThat(stages).hasSize(1);
        assertThat(countFiles(stages)).isBetween(1L, 2L);
    }

    @Test
    void eachPartitionGetsOneFile() {
        List<StageProfile> stages = createTable("'month(o_orderdate)'", ORDERS, "256MB");

        assertThat(stages.getLast().stage().morsels()).hasSizeGreaterThanOrEqualTo(4);
        assertThat(countFiles(stages)).isEqualTo(80);
    }

    /** The hot partition has 60% of the rows, all in the first splits. */
    @Test
    void hotPartitionIsDividedEvenlyAndTheOthersAreNot() {
        List<StageProfile> stages = createTable(
                "'k'",
                "SELECT *, IF(o_orderkey <= 3600000, 0, 1 + o_custkey %% 20) AS k FROM (%s)".formatted(ORDERS),
                "2MB");

        long hotFileCount = countFiles(stages) - 20;
        List<Long> taskSizes = stages.getLast().stage().morsels().stream()
                .map(MorselInputs::estimatedSizeBytes)
                .toList();
        assertThat(hotFileCount).isBetween(2L, 5L);
        assertThat(taskSizes).allMatch(sizeBytes -> sizeBytes < 4 << 20);
        assertThat(taskSizes.subList(0, (int) hotFileCount)).allMatch(sizeBytes -> sizeBytes > 1 << 20);
    }

    @Test
    void thousandsOfPartitionsGetOneFileEach() {
        List<StageProfile> stages =
                createTable("'k'", "SELECT o_orderkey, o_custkey %% 5000 AS k FROM (%s)".formatted(ORDERS), "256MB");

        assertThat(countFiles(stages)).isEqualTo(5000);
    }

    /** Also checks that the table has the query's rows. */
    private List<StageProfile> createTable(String partitioning, String query, String maxTaskInputSize) {
        LocalQueryRunner.Result created = execute(
                "CREATE TABLE t WITH (partitioning = ARRAY[%s]) AS %s".formatted(partitioning, query),
                maxTaskInputSize);
        String summary = "SELECT count(*), sum(o_orderkey), count(DISTINCT o_orderkey) FROM (%s)";
        List<Value> expected = execute(summary.formatted(query), "256MB").rows().getFirst();
        assertThat(execute(summary.formatted("TABLE t"), "256MB").rows()).containsExactly(expected);
        assertThat(created.rows()).containsExactly(List.of(expected.getFirst()));
        return created.stages();
    }

    private static long countFiles(List<StageProfile> stages) {
        return stages.getLast().outputRowCount();
    }

    private LocalQueryRunner.Result execute(String sql, String maxTaskInputSize) {
        Session session = new Session(
                "test",
                List.of(),
                null,
                "lake",
                "s",
                "UTC",
                "en-US",
                Map.of("max_task_input_size", maxTaskInputSize),
                Map.of(),
                null,
                List.of(),
                List.of(),
                0,
                0);
        return runner.execute(sql, session);
    }
}
