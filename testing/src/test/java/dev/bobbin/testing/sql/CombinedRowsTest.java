package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that combine rows of different field names. The rows of {@code source} have the target's fields in another order. */
class CombinedRowsTest {
    private static final String ORDERED = "ROW(10 AS lat, 20 AS lon)";
    private static final String REORDERED = "ROW(20 AS lon, 10 AS lat)";
    private static final String INSERT = "INSERT INTO target (point) ";
    private static final String MATCHING_IDS = "SELECT id FROM source WHERE coalesce(p, ROW(0, 0)) = ROW(20, 10)";

    @TempDir
    Path warehouse;

    private LocalEngine engine;

    @BeforeEach
    void createTables() {
        Configuration configuration =
                Configuration.of(Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", warehouse.toString()));
        engine = new LocalEngine(CatalogLoader.load(configuration), "lake", "geo");
        executeQuery("CREATE SCHEMA geo");
        executeQuery(
                "CREATE TABLE target (id bigint, point row(lat bigint, lon bigint), route array(row(lat bigint, lon bigint)))");
        executeQuery("CREATE TABLE source (id bigint, p row(lon bigint, lat bigint))");
        executeQuery("INSERT INTO source VALUES (1, ROW(20, 10)), (2, ROW(40, 30))");
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                MATCHING_IDS,
                "SELECT id FROM source WHERE p IN (SELECT p FROM source UNION ALL SELECT ROW(0, 0))",
                "SELECT id FROM (SELECT id, p FROM source EXCEPT SELECT 1, ROW(20, 10))",
                "SELECT lon FROM source CROSS JOIN UNNEST(ARRAY[p, ROW(0, 0)]) u(lon, lat)",
                "SELECT coalesce(p, ROW(0, 0))[1] FROM source"
            })
    void insertStoresTheRowsOfItsQuery(String query) {
        executeQuery("INSERT INTO target (id, point) SELECT *, %s FROM (%s)".formatted(REORDERED, query));

        assertThat(executeQuery("SELECT id FROM target")).containsExactlyInAnyOrderElementsOf(executeQuery(query));
    }

    @Test
    void deleteMatchesTheRowsOfItsQuery() {
        executeQuery("INSERT INTO target (id) VALUES 1, 2");
        executeQuery("DELETE FROM target WHERE id NOT IN (" + MATCHING_IDS + ")");

        assertThat(executeQuery("SELECT id FROM target")).containsExactly("[1]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO target (id, point) VALUES (1, " + REORDERED + "), (2, ROW(10, 20))",
                INSERT + "SELECT p FROM source UNION ALL SELECT " + ORDERED,
                INSERT + "SELECT p FROM source EXCEPT SELECT ROW(0, 0)",
                INSERT + "SELECT max(coalesce(p, ROW(0, 0))) FROM source",
                INSERT + "SELECT coalesce(p, ROW(0, 0)) FROM source GROUP BY p, CAST(p AS row(bigint, bigint))",
                INSERT + "SELECT q FROM source, UNNEST(ARRAY[ROW(p), ROW(ROW(0, 0))]) u(q)",
                INSERT + "SELECT lag(" + ORDERED + ", 1, p) OVER (ORDER BY id) FROM source",
                INSERT + "SELECT p FROM source FULL JOIN (SELECT " + ORDERED + " p) USING (p)",
                INSERT + "SELECT reduce(ARRAY[1], " + ORDERED + ", (s, x) -> p, s -> s) FROM source",
                INSERT + "WITH RECURSIVE r(n, p) AS (SELECT 1, " + ORDERED + " UNION ALL SELECT n + 1, " + REORDERED
                        + " FROM r WHERE n < 2) SELECT p FROM r",
                INSERT + "WITH RECURSIVE r(n, p) AS (SELECT 1, " + REORDERED + " UNION ALL SELECT n + 1, " + ORDERED
                        + " FROM r WHERE n < 2) SELECT p FROM r",
                "UPDATE target SET route = route || " + REORDERED,
                "UPDATE target SET route = transform(route, x -> coalesce(x, " + REORDERED + "))",
                "UPDATE target SET point = (SELECT IF(id = 1, p, point) FROM source WHERE id = target.id)",
                "MERGE INTO target t USING (SELECT id, coalesce(p, ROW(0, 0)) p FROM source) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET point = p",
                "MERGE INTO target t USING (SELECT id, coalesce(p, ROW(0, 0)) p FROM source) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (point) VALUES (p)"
            })
    void displacedFieldOfAnAssignedValueFails(String statement) {
        StatementOutcome outcome = engine.execute(statement);

        assertThat(outcome.errorName()).isEqualTo("TYPE_MISMATCH");
        assertThat(outcome.errorMessage()).contains("CAST the rows to the column's type");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT " + ORDERED + " UNION ALL SELECT ROW(10, 20) UNION ALL SELECT ROW(10 AS x, 20 AS y)",
                "SELECT p FROM source WHERE p = ROW(20, 10) UNION ALL SELECT ROW(20 AS \"lon\", 10 AS \"lat\")",
                "SELECT IF(p = ROW(20, 10), p, ROW(20 AS \"lon\", 10 AS \"lat\")) FROM source",
                "SELECT CAST(min(ROW(p.lat AS lon, p.lon AS lat)) AS row(lat bigint, lon bigint)) FROM source",
                "SELECT CAST(q AS row(lat bigint, lon bigint)) FROM (SELECT ROW(10 AS lon, 20 AS lat) q) GROUP BY 1",
                "SELECT coalesce(ROW(p.lat AS lat, p.lon AS lon), ROW(0, 0)) FROM source WHERE id = 1",
                "SELECT CAST(coalesce(ROW(10 AS lon, 20 AS lat), ROW(0, 0)) AS row(lat bigint, lon bigint))",
                "SELECT coalesce(CAST(ROW(10 AS lon, 20 AS lat) AS row(lat bigint, lon bigint)), ROW(0, 0))"
            })
    void unambiguousValueIsStored(String query) {
        executeQuery(INSERT + query);

        assertThat(executeQuery("SELECT DISTINCT point.lat, point.lon FROM target"))
                .containsExactly("[10,20]");
    }

    @Test
    void nestedRowInTheColumnsOrderIsStored() {
        executeQuery("CREATE TABLE items (item row(id integer, owner row(name varchar, id integer)))");
        executeQuery("INSERT INTO items VALUES NULL");
        executeQuery("UPDATE items SET item = coalesce(item, ROW(3, ROW('y', 4)))");

        assertThat(executeQuery("SELECT item.id, item.owner.id FROM items")).containsExactly("[3,4]");
    }

    @Test
    void nestedRowIsComparedWithTheFieldThatStoresIt() {
        executeQuery(
                "CREATE TABLE trips (trip row(origin row(lat integer, lon integer), destination row(lon integer, lat integer)))");
        executeQuery("INSERT INTO trips VALUES NULL");
        executeQuery("UPDATE trips SET trip = coalesce(trip, ROW(ROW(1, 2), ROW(3, 4)))");

        assertThat(executeQuery("SELECT trip.origin.lon, trip.destination.lon FROM trips"))
                .containsExactly("[2,3]");
        assertThat(engine.execute("UPDATE trips SET trip = coalesce(ROW(trip.destination, trip.destination), trip)")
                        .errorName())
                .isEqualTo("TYPE_MISMATCH");
    }

    @Test
    void displacedFieldOfAnExtractedRowFails() {
        executeQuery("CREATE TABLE pairs (pair row(point row(lat bigint, lon bigint), size row(x bigint, y bigint)))");

        assertThat(engine.execute(
                                "INSERT INTO pairs SELECT ROW(c[2], c[1]) FROM (SELECT coalesce(ROW(ROW(1, 2), p), ROW(ROW(1, 2), ROW(0, 0))) c FROM source)")
                        .errorName())
                .isEqualTo("TYPE_MISMATCH");
    }

    @Test
    void castInAConditionDoesNotExcuseADisplacedField() {
        StatementOutcome outcome = engine.execute(INSERT
                + "SELECT coalesce(p, ROW(0, 0)) FROM source WHERE CAST(p AS row(bigint, bigint)) = ROW(20, 10)");

        assertThat(outcome.errorName()).isEqualTo("TYPE_MISMATCH");
    }

    private List<String> executeQuery(String sql) {
        StatementOutcome outcome = engine.execute(sql);
        assertThat(outcome.errorMessage()).as(sql).isNullOrEmpty();
        return outcome.toLines(true).stream().skip(1).toList();
    }
}
