package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators on the bucket column of Iceberg tables need no exchange, and return the rows of tables without buckets. */
class TableBucketsTest {
    private static final String ORDERS =
            "SELECT IF(o_orderkey % 50 > 0, o_custkey) k, o_orderkey v FROM tpch.tiny.orders";
    private static final String CUSTOMERS =
            "SELECT IF(c_custkey % 99 > 0, c_custkey + 100) k, c_nationkey v FROM tpch.tiny.customer";

    private static LocalQueryRunner runner;

    @BeforeAll
    static void createTables(@TempDir Path warehouse) {
        runner = new LocalQueryRunner(CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", warehouse.toString()))));
        Map.of(
                        "plain",
                        "",
                        "eight",
                        "WITH (partitioning = ARRAY['bucket(k, 8)'])",
                        "nine",
                        "WITH (partitioning = ARRAY['bucket(k, 9)'])")
                .forEach((schema, properties) -> {
                    execute("CREATE SCHEMA lake." + schema);
                    execute("CREATE TABLE lake.%s.orders %s AS %s".formatted(schema, properties, ORDERS));
                    execute("INSERT INTO lake.%s.orders SELECT k, -v FROM (%s)".formatted(schema, ORDERS));
                    execute("CREATE TABLE lake.%s.customers %s AS %s".formatted(schema, properties, CUSTOMERS));
                });
    }

    @AfterAll
    static void closeRunner() {
        runner.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT o.v x, c.v y FROM %s o JOIN %s c ON o.k = c.k",
                "SELECT o.v x, c.v y FROM %s o JOIN %s c ON o.k IS NOT DISTINCT FROM c.k WHERE c.v < 9",
                "SELECT o.v x, c.v y FROM %s o FULL JOIN %s c ON o.k = c.k",
                "SELECT c.k x, count(o.v + c.v) y FROM %s o RIGHT JOIN %s c ON o.k = c.k GROUP BY 1",
                "SELECT v x, k y FROM %s o WHERE NOT EXISTS (SELECT 1 FROM %s c WHERE o.k = c.k)",
                "SELECT r x, c.v y FROM (SELECT k, rank() OVER (PARTITION BY k ORDER BY v) r FROM %s) o LEFT JOIN %s c ON o.k = c.k"
            })
    void onlyEqualBucketsReplaceTheExchange(String query) {
        String sql = "SELECT count(*), checksum((x, y)) FROM (" + query + ")";
        LocalQueryRunner.Result expected = execute(sql.formatted("lake.plain.orders", "lake.plain.customers"));
        LocalQueryRunner.Result equalBuckets = execute(sql.formatted("lake.eight.orders", "lake.eight.customers"));
        LocalQueryRunner.Result differentBuckets = execute(sql.formatted("lake.eight.orders", "lake.nine.customers"));

        assertThat(equalBuckets.rows()).isEqualTo(expected.rows());
        assertThat(equalBuckets.stages()).hasSize(2);
        assertThat(equalBuckets.stages().getFirst().stage().morsels()).hasSizeGreaterThan(3);
        assertThat(differentBuckets.rows()).isEqualTo(expected.rows());
        assertThat(differentBuckets.stages()).hasSizeGreaterThan(2);
    }

    private static LocalQueryRunner.Result execute(String sql) {
        return runner.execute(
                sql,
                TestSessions.createFreightSession(
                        "tiny", sql.startsWith("SELECT") ? Map.of("max_task_input_size", "4kB") : Map.of()));
    }
}
