package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.WritableCatalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeyTest {
    private static final String INSERT = "INSERT INTO lake.north.target SELECT id FROM orders";
    private static final String REUSED = "IDEMPOTENCY_KEY_REUSED";

    @TempDir
    Path warehouse;

    @TempDir
    Path files;

    private Catalogs catalogs;
    private LocalEngine engine;

    @BeforeEach
    void createTables() {
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                warehouse.toString(),
                "catalog.files.type",
                "files",
                "catalog.files.writable",
                "true",
                "catalog.files.location",
                files.toString()));
        catalogs = CatalogLoader.load(configuration);
        engine = new LocalEngine(catalogs, "lake", "north");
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedScriptWithAReplacementKeepsItsRows(boolean isView) {
        List<String> script = isView
                ? List.of(
                        "CREATE OR REPLACE MATERIALIZED VIEW loaded WHEN STALE FAIL AS TABLE orders",
                        "REFRESH MATERIALIZED VIEW loaded")
                : List.of("CREATE OR REPLACE TABLE loaded (id integer)", "INSERT INTO loaded TABLE orders");
        for (int run = 0; run < 2; run++) {
            script.forEach(
                    sql -> assertThat(executeWithKey(sql, "north", "UTC")).isNull());
            assertThat(engine.execute("TABLE loaded").rows()).hasSize(1);
        }
    }

    @Test
    void retryFailsAfterItsBranchOrColumnWasReset() {
        String reset = "CREATE OR REPLACE BRANCH audit IN TABLE orders";
        String insert = "INSERT INTO orders@audit VALUES 2";
        for (String sql : List.of(
                reset,
                insert,
                insert,
                reset,
                "ALTER TABLE target ADD COLUMN c integer",
                "INSERT INTO target VALUES (1, 2)",
                "ALTER TABLE target DROP COLUMN c",
                "ALTER TABLE target ADD COLUMN c integer")) {
            assertThat(executeWithKey(sql, "north", "UTC")).as(sql).isNull();
        }

        assertThat(executeWithKey(insert, "north", "UTC")).isEqualTo(REUSED);
        assertThat(executeWithKey("INSERT INTO target VALUES (1, 2)", "north", "UTC"))
                .isEqualTo(REUSED);
    }

    @Test
    void repeatedImportsAndRollbacksTakeEffectOnce() {
        assertThat(engine.execute("CREATE SCHEMA files.north").errorName()).isNull();
        assertThat(engine.execute("CREATE TABLE files.north.landed (id) AS VALUES 7")
                        .errorName())
                .isNull();
        Object snapshotId = engine.execute("SELECT snapshot_id FROM \"orders$snapshots\"")
                .rows()
                .getFirst()
                .get(0)
                .asString();
        List<String> script = List.of(
                "CALL system.migrate('north', 'landed', 'files')",
                "TRUNCATE TABLE target",
                "ALTER TABLE target EXECUTE add_files_from_table('north', 'landed', NULL, 'files')",
                "ALTER TABLE orders EXECUTE rollback_to_snapshot(%s)".formatted(snapshotId),
                "CALL system.rollback_to_snapshot('north', 'orders', %s)".formatted(snapshotId),
                "INSERT INTO orders VALUES 2");

        for (int run = 0; run < 2; run++) {
            script.forEach(sql ->
                    assertThat(executeWithKey(sql, "north", "UTC")).as(sql).isNull());
            assertThat(engine.execute("TABLE landed UNION ALL TABLE target UNION ALL TABLE orders")
                            .rows())
                    .hasSize(4);
        }
    }

    @Test
    void replacementOfATableThatHasTheKeyIsRefused() {
        assertThat(executeWithKey(INSERT, "north", "UTC")).isNull();
        assertThat(executeWithKey("CREATE OR REPLACE TABLE target (id integer)", "north", "UTC"))
                .isEqualTo(REUSED);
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE created (id) AS VALUES 1, 2",
                "CREATE TABLE IF NOT EXISTS created (id) AS VALUES 1, 2",
                "MERGE INTO target t USING (VALUES 1, 1) s(id) ON t.id = s.id WHEN MATCHED THEN DELETE"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (s.id)"
            })
    void runThatIsPlannedDuringAnotherRunsCommitReturnsItsRowCount(String sql) {
        Session session = createKeyedSession("north", "UTC");
        WritableCatalog lake = catalogs.getWritableCatalog("lake");
        AtomicBoolean hasCommitted = new AtomicBoolean();
        WritableCatalog racingCatalog = Reflection.newProxy(WritableCatalog.class, (_, method, arguments) -> {
            Object result = method.invoke(lake, arguments);
            if (method.getName().equals("findClientCommit") && !hasCommitted.getAndSet(true)) {
                assertThat(engine.execute(sql, session).errorName()).isNull();
            }
            return result;
        });

        try (LocalEngine racingEngine = new LocalEngine(Catalogs.of(Map.of("lake", racingCatalog)), "lake", "north")) {
            StatementOutcome outcome = racingEngine.execute(sql, session);

            assertThat(hasCommitted).isTrue();
            assertThat(outcome.errorName()).isNull();
            assertThat(outcome.rows())
                    .isEqualTo(engine.execute("VALUES BIGINT '2'").rows());
        }
    }

    /** Returns the name of the error, if any. */
    private @Nullable String executeWithKey(String sql, String schema, String timeZone) {
        return engine.execute(sql, createKeyedSession(schema, timeZone)).errorName();
    }

    private static Session createKeyedSession(String schema, String timeZone) {
        return new Session(
                LocalEngine.USER,
                List.of(),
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
    }
}
