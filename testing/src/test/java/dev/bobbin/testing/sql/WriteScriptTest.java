package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the records of all files in order on one Iceberg catalog, which has the name of Trino's memory catalog. */
class WriteScriptTest {
    private static final Path DIRECTORY = Path.of("src/test/resources/sql/writes");

    @TempDir
    Path warehouse;

    @Test
    void recordsHaveExpectedOutcome() throws IOException {
        SoftAssertions assertions = new SoftAssertions();
        try (LocalEngine engine = createEngine()) {
            for (Path file : ScriptRecord.listFiles(DIRECTORY)) {
                for (ScriptRecord record : ScriptRecord.readAll(file)) {
                    StatementOutcome outcome = engine.execute(record.sql());
                    assertions
                            .assertThat(outcome.toLines(record.isOrdered()))
                            .as("%s %s", record.sql(), outcome.errorMessage())
                            .isEqualTo(record.expectedLines());
                }
            }
        }
        assertions.assertAll();
    }

    @Test
    void showCreateTablePrintsTheWholeDefinition() {
        try (LocalEngine engine = createEngine()) {
            engine.execute("CREATE SCHEMA writes");
            engine.execute("""
                    CREATE TABLE t (id bigint NOT NULL, "order" date COMMENT 'it''s') COMMENT 'Items'
                    WITH (partitioning = ARRAY['bucket(id, 4)', 'id'])""");
            String text = engine.execute("SHOW CREATE TABLE t")
                    .rows()
                    .getFirst()
                    .get(0)
                    .asString();

            assertThat(text.replaceAll("location = '.*'", "location = ''")).isEqualTo("""
                    CREATE TABLE memory.writes.t (
                       id bigint NOT NULL,
                       "order" date COMMENT 'it''s'
                    )
                    COMMENT 'Items'
                    WITH (
                       format = 'PARQUET',
                       format_version = 2,
                       location = '',
                       partitioning = ARRAY['bucket(id, 4)','id']
                    )""");
        }
    }

    @Test
    void explainShowsTheWriteWithoutRunningIt() {
        try (LocalEngine engine = createEngine()) {
            engine.execute("CREATE SCHEMA writes");
            StatementOutcome plan = engine.execute(
                    "EXPLAIN CREATE TABLE t WITH (partitioning = ARRAY['n_regionkey']) AS TABLE tpch.tiny.nation");

            assertThat(plan.rows().getFirst().get(0).asString())
                    .startsWith(
                            "Commit CREATE TABLE memory.writes.t\n  TableWrite memory.writes.t partitioned by n_regionkey");
            assertThat(engine.execute("TABLE t").errorName()).isEqualTo("TABLE_NOT_FOUND");
        }
    }

    private LocalEngine createEngine() {
        Configuration configuration = Configuration.of(
                Map.of("catalog.memory.type", "iceberg", "catalog.memory.location", warehouse.toString()));
        return new LocalEngine(CatalogLoader.load(configuration), "memory", "writes");
    }
}
