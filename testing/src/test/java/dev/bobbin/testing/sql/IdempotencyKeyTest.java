package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.registry.CatalogLoader;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdempotencyKeyTest {
    private static final String INSERT = "INSERT INTO lake.north.target SELECT id FROM orders";
    private static final String REUSED = "IDEMPOTENCY_KEY_REUSED";

    @TempDir
    Path warehouse;

    private LocalEngine engine;

    @BeforeEach
    void createTables() {
        Configuration configuration =
                Configuration.of(Map.of("catalog.lake.type", "iceberg", "catalog.lake.location", warehouse.toString()));
        engine = new LocalEngine(CatalogLoader.load(configuration), "lake", "north");
        for (String sql : List.of(
                "CREATE SCHEMA north",
                "CREATE SCHEMA south",
                "CREATE TABLE north.orders (id) AS VALUES 1",
                "CREATE TABLE south.orders (id) AS VALUES 2, 3",
                "CREATE TABLE north.target (id integer)")) {
            assertThat(engine.execute(sql).errorName()).isNull();
        }
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void statementThatResolvesDifferentlyIsRefused() {
        assertThat(executeWithKey(INSERT, "north", "UTC")).isNull();

        assertThat(executeWithKey(INSERT, "south", "UTC")).isEqualTo(REUSED);
        assertThat(executeWithKey(INSERT, "north", "Asia/Tokyo")).isEqualTo(REUSED);
    }

    @Test
    void repetitionMayDifferInLayoutAndInAnUnusedSchema() {
        assertThat(executeWithKey("INSERT INTO lake.north.target TABLE lake.north.orders", "north", "UTC"))
                .isNull();
        engine.execute("DROP TABLE orders");

        assertThat(executeWithKey(
                        "/* retry */ insert into lake.north.target\n table lake.north.orders", "south", "Etc/UTC"))
                .isNull();
        assertThat(engine.execute("TABLE target").rows()).hasSize(1);
    }

    @Test
    void repeatedExplainAnalyzeSucceedsWithoutWriting() {
        assertThat(executeWithKey("EXPLAIN ANALYZE " + INSERT, "north", "UTC")).isNull();

        assertThat(executeWithKey("EXPLAIN ANALYZE " + INSERT, "north", "UTC")).isNull();
        assertThat(executeWithKey(INSERT, "north", "UTC")).isNull();
        assertThat(engine.execute("TABLE target").rows()).hasSize(1);
    }

    @Test
    void mergeFromAnotherVersionIsRefused() {
        String merge = "MERGE INTO target USING orders %s ON false WHEN NOT MATCHED THEN INSERT VALUES (orders.id)";
        assertThat(executeWithKey(merge.formatted(""), "north", "UTC")).isNull();

        assertThat(executeWithKey(merge.formatted("FOR VERSION AS OF 'main'"), "north", "UTC"))
                .isEqualTo(REUSED);
    }

    /** Returns the name of the error, if any. */
    private @Nullable String executeWithKey(String sql, String schema, String timeZone) {
        Session session = new Session(
                LocalEngine.USER,
                null,
                "lake",
                schema,
                timeZone,
                "en-US",
                Map.of("idempotency_key", "load"),
                Map.of(),
                null,
                List.of(),
                List.of(),
                0,
                0);
        return engine.execute(sql, session).errorName();
    }
}
