package dev.bobbin.cli.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.session.Session;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of commits and of views that hide rows. */
class CatalogStatementTest {
    private static final String RULES = """
            {"rules": [{"user": "owner", "access": "write"}, {"schema": "open", "access": "read"}]}""";

    @TempDir
    private Path directory;

    private Catalogs catalogs;
    private LocalQueryRunner runner;
    private Planner planner;

    @BeforeEach
    void createCatalog() throws IOException {
        Configuration configuration = Configuration.of(Map.of(
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                directory.toString(),
                "security.access-rules-file",
                Files.writeString(directory.resolve("rules.json"), RULES).toString()));
        catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        planner = new Planner(catalogs, AccessRules.watch(configuration));
        executeAsOwner("CREATE SCHEMA open");
    }

    @AfterEach
    void closeRunner() {
        runner.close();
    }

    /** The two names of partition fields are equal in Avro. The statement may succeed, or fail without a retry. */
    @Test
    void collidingPartitionNamesCauseNoRetry() {
        String sql = "CREATE TABLE t WITH (partitioning = ARRAY['\"a b\"', 'a_x20b']) AS SELECT 1 \"a b\", 2 a_x20b";
        assertThat(Optional.ofNullable(catchThrowable(() -> executeAsOwner(sql)))
                        .map(Failure::from)
                        .filter(Failure::retryable))
                .isEmpty();
    }

    /** After its permit, a leader repeats every commit that throws. */
    @Test
    void damagedManifestOfAnExpiredSnapshotHidesNoOutcome() throws IOException {
        executeAsOwner("CREATE TABLE t AS SELECT 1 id");
        Path manifest;
        try (Stream<Path> paths = Files.walk(directory)) {
            manifest = paths.filter(path -> path.toString().endsWith("-m0.avro"))
                    .findFirst()
                    .orElseThrow();
        }
        executeAsOwner("CREATE OR REPLACE TABLE t AS SELECT 2 id");
        byte[] content = Files.readAllBytes(manifest);
        Arrays.fill(content, content.length - 20, content.length, (byte) 0);
        Files.write(manifest, content);
        String sql = "ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')";
        ChangeHandle handle = ((PlannedStatement.Change) planner.plan(sql, createSession("owner")))
                .change()
                .handle();
        assertThatCode(() -> catalogs.getWritableCatalog("lake").commit(handle, List.of(), () -> {}))
                .doesNotThrowAnyException();
    }

    @Test
    void joinOrderInExplainDoesNotDependOnHiddenRows() {
        executeAsOwner("CREATE SCHEMA private");
        executeAsOwner("CREATE TABLE private.staff AS SELECT 1 id, 'Sales' dept");
        executeAsOwner("CREATE TABLE private.visible AS SELECT 'Sales' dept");
        executeAsOwner("CREATE TABLE numbers AS SELECT * FROM UNNEST(sequence(1, 100)) t(k)");
        executeAsOwner("CREATE VIEW v AS SELECT id FROM private.staff JOIN private.visible USING (dept)");
        String sql = "EXPLAIN SELECT k FROM v JOIN numbers ON id = k";
        String expected = planner.plan(sql, createSession("analyst")).toString();
        executeAsOwner("INSERT INTO private.staff SELECT id, 'Board' FROM UNNEST(sequence(2, 9000)) t(id)");
        assertThat(planner.plan(sql, createSession("analyst")).toString()).isEqualTo(expected);
    }

    /** The view's aggregate exceeds the size limit of a value only for the hidden group. */
    @Test
    @ExpectedFailure("explain-depends-on-hidden-rows")
    void resourceErrorDoesNotDependOnHiddenRows() {
        executeAsOwner("CREATE SCHEMA private");
        executeAsOwner("CREATE TABLE private.staff AS SELECT 'Sales' dept, 'note' note");
        executeAsOwner(
                "CREATE VIEW v AS SELECT dept, listagg(note) WITHIN GROUP (ORDER BY note) notes FROM private.staff GROUP BY dept HAVING count(*) = 1");
        String sql = "SELECT notes FROM v";
        runner.execute(sql, createSession("analyst"));
        executeAsOwner(
                "INSERT INTO private.staff SELECT 'Board', rpad('x', 1000000, 'x') FROM UNNEST(sequence(1, 20))");

        assertThatCode(() -> runner.execute(sql, createSession("analyst"))).doesNotThrowAnyException();
    }

    private void executeAsOwner(String sql) {
        runner.execute(sql, createSession("owner"));
    }

    private static Session createSession(String user) {
        return Session.of(user, "lake", "open", System.currentTimeMillis());
    }
}
