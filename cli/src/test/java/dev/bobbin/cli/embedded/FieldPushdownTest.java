package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares queries of the fields of a stored row column with the same queries of the expression that has computed it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FieldPushdownTest {
    private static final Session SESSION = Session.of("test", "lake", "s", 0);
    private static final String ROWS = """
            (SELECT i, CAST(if(i % 7 > 0, (
                    i,
                    if(i % 5 > 0, format('s%d', i % 3)),
                    if(i % 11 > 0, (if(i % 2 > 0, i / 1000), if(i % 3 > 0, ARRAY[i, NULL]))),
                    i % 13))
                AS row(id bigint, status varchar, origin row(depot bigint, stops array(bigint)), "a.b" bigint)) AS event
            FROM TABLE(sequence(0, 99999)) t(i))""";

    private LocalQueryRunner runner;

    @BeforeAll
    void createTables(@TempDir Path directory) {
        runner = new LocalQueryRunner(CatalogLoader.load(Configuration.of(
                Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", directory.toString()))));
        executeAll("CREATE SCHEMA s", "CREATE TABLE events AS " + ROWS);
    }

    @AfterAll
    void closeRunner() {
        runner.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(event.id), sum(event.id), checksum(event.status), sum(event.origin.depot) FROM %s",
                "SELECT checksum((i, event.origin.stops, event.origin, event.\"a.b\")) FROM %s",
                "SELECT event FROM %s WHERE event.id = 77778",
                "SELECT i, event.status FROM %s WHERE event.origin.depot = 42 AND event.status = 's1' ORDER BY i",
                "SELECT count(*) FROM %s WHERE event.id IS NULL",
                "SELECT count(*) FROM %s WHERE event.origin IS NOT NULL AND event.origin.depot IS NULL",
                "SELECT count(*) FROM %s WHERE event IS NULL OR event.id < 10",
                "SELECT event.status, count(*) FROM %s GROUP BY ROLLUP (event.status) ORDER BY 1, 2",
                "SELECT sum(stop) FROM %s, UNNEST(event.origin.stops) u(stop) WHERE any_match(ARRAY[1, 2], x -> x = event.origin.depot)",
                "SELECT k, e.event.status FROM (VALUES 1, 7, 8, -1) v(k) LEFT JOIN %s e ON e.event.id = k ORDER BY k",
            })
    void returnsTheSameRows(String query) {
        assertThat(runner.execute(query.formatted("events"), SESSION).rows())
                .isEqualTo(runner.execute(query.formatted(ROWS), SESSION).rows());
    }

    @Test
    void scansOnlyTheAccessedFields() {
        String plan = runner.execute(
                        "EXPLAIN SELECT max(e.event.origin.depot) FROM events e JOIN (VALUES 1, 2) v(k) ON e.event.id = k",
                        SESSION)
                .rows()
                .toString();

        assertThat(plan)
                .contains("FIELD event.id", "FIELD event.origin.depot")
                .doesNotContainPattern("[\\[ ]event[\\],]");
    }

    @Test
    void findsFieldsByTheirIdsAfterSchemaChanges() {
        executeAll(
                "CREATE TABLE evolved AS SELECT 1 AS k",
                "ALTER TABLE evolved ADD COLUMN r row(a integer, b integer)",
                "INSERT INTO evolved VALUES (2, (20, 21)), (3, NULL)",
                "ALTER TABLE evolved RENAME COLUMN r.a TO c",
                "ALTER TABLE evolved ALTER COLUMN r.c SET DATA TYPE bigint",
                "ALTER TABLE evolved ADD COLUMN r.a integer",
                "INSERT INTO evolved VALUES (4, (40, 41, 42)), (5, (50, 51, 52))",
                "DELETE FROM evolved WHERE r.a = 20 OR r.c = 50");

        assertThat(runner.execute("SELECT k, r.a, r.c FROM evolved ORDER BY k", SESSION)
                        .rows())
                .isEqualTo(
                        runner.execute("VALUES (1, NULL, NULL), (2, NULL, 20), (3, NULL, NULL), (4, 42, 40)", SESSION)
                                .rows());
    }

    private void executeAll(String... statements) {
        Stream.of(statements).forEach(sql -> runner.execute(sql, SESSION));
    }
}
