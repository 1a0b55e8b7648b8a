package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.json.JsonMapper;

/** Each table has 5,000 rows of {@code ann} and one of {@code bob}, whose value of {@code signed} is unreadable. */
class UnreadableHiddenValueTest {
    static final List<String> TABLES = List.of(
            "files.hr.contracts_csv",
            "files.hr.contracts_json",
            "files.hr.contracts_parquet",
            "files.hr.contracts_dates",
            "delta.hr.contracts_delta",
            "lake.hr.contracts_imported");

    private static final String RULES = """
            {"rules": [
              {"user": "by_date", "table": "contracts.*", "access": "read",
               "filter": "(signed IS NULL) IN (SELECT u.name IS NULL FROM files.hr.user_regions u)"},
              {"user": "by_region", "table": "contracts.*", "access": "read", "filter": "region = 'EU'"},
              {"user": "viewer", "table": "contracts.*", "access": "none"},
              {"table": "contracts.*", "access": "read",
               "filter": "region IN (SELECT u.region FROM files.hr.user_regions u WHERE u.name = current_user)", "user": "ann|bob"},
              {"access": "write"}
            ]}""";

    private static final String ROWS = """
            SELECT *, [signed] AS renewals FROM (
              SELECT 'ann' AS name, 'EU' AS region, 5::bigint AS salary, %1$s '2020-01-01' AS signed FROM range(5000)
              UNION ALL SELECT 'bob', 'US', 70, %1$s '0001-01-01')""";

    private static LocalQueryRunner runner;
    private static Planner planner;

    @BeforeAll
    static void createTables(@TempDir Path directory) throws IOException {
        Path schema = Files.createDirectories(directory.resolve("files/hr"));
        String header = "name,region,salary,signed\n";
        String declaration = "{\"columns\": {\"signed\": \"date\"}}";
        writeText(schema.resolve("contracts_csv/_schema.json"), declaration);
        writeText(
                schema.resolve("contracts_csv/year=2020/a.csv"),
                header + "ann,EU,5,2020-01-01\n".repeat(4999) + "bob,US,70,pending\n");
        writeText(schema.resolve("contracts_csv/year=2021/a.csv"), header + "ann,EU,6,2020-01-01\n");
        writeText(schema.resolve("contracts_json/_schema.json"), declaration);
        String object = "{\"name\": \"%s\", \"region\": \"%s\", \"salary\": %d, \"signed\": \"%s\"}\n";
        writeText(
                schema.resolve("contracts_json/a.jsonl"),
                object.formatted("ann", "EU", 5, "2020-01-01").repeat(5000)
                        + object.formatted("bob", "US", 70, "pending"));
        writeText(
                schema.resolve("contracts_times/a.csv"),
                header + "ann,EU,5,10:30\n".repeat(50_000) + "bob,US,70,9:15\nann,EU,5,11:45\n");
        String times = header + "ann,EU,5,10:30\n".repeat(25_000);
        writeText(schema.resolve("contracts_forms/a.csv"), times + "ann,EU,5,2024-10-28T02:30:00Z\n");
        writeText(schema.resolve("contracts_forms/b.csv"), times + "bob,US,70,2024-10-28T02:30:00.5Z\n");
        writeText(schema.resolve("user_regions/a.csv"), "name,region\nann,EU\nbob,US\nviewer,EU\n");
        writeLegacyFile(schema.resolve("contracts_parquet/a.parquet"));
        DuckDb.writeParquet(
                schema.resolve("contracts_dates/a.parquet"),
                ROWS.formatted("DATE"),
                "KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '{}'}");
        writeDeltaTable(directory.resolve("delta/hr/contracts_delta"));
        Configuration configuration = Configuration.of(Map.of(
                "catalog.files.type",
                "files",
                "catalog.files.location",
                schema.getParent().toString(),
                "catalog.delta.type",
                "delta_lake",
                "catalog.delta.location",
                directory.resolve("delta").toString(),
                "catalog.lake.type",
                "iceberg",
                "catalog.lake.location",
                Files.createDirectory(directory.resolve("lake")).toString(),
                "catalog.lake.iceberg.add-files-procedure.enabled",
                "true",
                "security.access-rules-file",
                Files.writeString(directory.resolve("rules.json"), RULES).toString()));
        Catalogs catalogs = CatalogLoader.load(configuration);
        runner = new LocalQueryRunner(catalogs);
        planner = new Planner(catalogs, AccessRules.watch(configuration));
        for (String sql : List.of(
                "CREATE SCHEMA hr",
                "CREATE TABLE contracts_imported AS TABLE files.hr.contracts_parquet WITH NO DATA",
                "ALTER TABLE contracts_imported EXECUTE add_files('%s', 'PARQUET')"
                        .formatted(schema.resolve("contracts_parquet")),
                """
                CREATE VIEW own_rows AS SELECT c.signed FROM (
                  SELECT region, signed FROM contracts_imported UNION ALL SELECT region, signed FROM files.hr.contracts_parquet
                  UNION ALL VALUES ('EU', TIMESTAMP '2021-01-01 00:00:00.000000')) c
                JOIN files.hr.user_regions u ON c.region = u.region WHERE u.name = current_user""")) {
            var _ = runner.execute(sql, createSession("owner"));
        }
    }

    private static void writeText(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }

    /** A timestamp of Spark 2 before 1900 depends on its writer's zone. */
    private static void writeLegacyFile(Path file) throws IOException {
        DuckDb.writeParquet(file, ROWS.formatted("TIMESTAMP"), "KV_METADATA {'org.apache.spark.version': '2.4.8'}");
    }

    private static void writeDeltaTable(Path directory) throws IOException {
        writeLegacyFile(directory.resolve("a.parquet"));
        String field = "{\"name\": \"%s\", \"type\": \"%s\", \"nullable\": true, \"metadata\": {}}";
        String schema = "{\"type\": \"struct\", \"fields\": [%s, %s, %s, %s]}"
                .formatted(
                        field.formatted("name", "string"), field.formatted("region", "string"),
                        field.formatted("salary", "long"), field.formatted("signed", "timestamp"));
        writeText(directory.resolve("_delta_log/%020d.json".formatted(0)), """
                {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}
                {"metaData": {"id": "id", "format": {"provider": "parquet"}, "schemaString": %s, "partitionColumns": [], "configuration": {}}}
                {"add": {"path": "a.parquet", "size": %d, "partitionValues": {}, "modificationTime": 0, "dataChange": true}}
                """.formatted(
                        JsonMapper.shared().writeValueAsString(schema), Files.size(directory.resolve("a.parquet"))));
    }

    @AfterAll
    static void closeRunner() {
        runner.close();
    }

    @ParameterizedTest
    @FieldSource("TABLES")
    void outcomeDoesNotShowWhetherTheHiddenRowMatches(String table) {
        for (String user : List.of("ann", "by_date", "by_region")) {
            for (String condition : List.of(
                    "name = 'bob' AND salary >= %d",
                    "salary IN (SELECT k FROM UNNEST(ARRAY[%d]) t(k))",
                    "salary >= %d AND signed > DATE '2000-01-01'")) {
                String sql = "SELECT signed FROM %s WHERE %s".formatted(table, condition);
                assertThat(runQuery(user, sql.formatted(70)))
                        .as("%s runs %s", user, sql)
                        .isEqualTo(runQuery(user, sql.formatted(71)));
            }
        }
    }

    @ParameterizedTest
    @FieldSource("TABLES")
    void hiddenValueFailsNoQuery(String table) {
        for (String user : List.of("ann", "by_region")) {
            assertThat(runQuery(user, "SELECT format('%s %s', count(signed), min(year(signed))) FROM " + table))
                    .as(user)
                    .isEqualTo("[[5000 2020]]");
            assertThat(runQuery(
                            user,
                            "SELECT format('%s', count(*)) FROM " + table
                                    + " WHERE signed > DATE '2000-01-01' AND salary > 0"))
                    .as(user)
                    .isEqualTo("[[5000]]");
        }
    }

    @ParameterizedTest
    @FieldSource("TABLES")
    void visibleValueFailsTheQueriesOfItsColumn(String table) {
        for (String query : List.of(
                "SELECT signed FROM %s",
                "SELECT try(signed) FROM %s",
                "SELECT count(*) FROM %s WHERE signed > DATE '2000-01-01'",
                "SELECT count(*) FROM %s WHERE signed IS NULL")) {
            assertThat(runQuery("bob", query.formatted(table))).as(query).isEqualTo("INVALID_CAST_ARGUMENT");
        }
        assertThat(runQuery("bob", "SELECT name FROM " + table)).isEqualTo("[[bob]]");
    }

    @Test
    void valueThatWouldBeMisorderedFailsOnlyForItsUser() {
        String sql = "SELECT max(signed) FROM files.hr.contracts_times";
        assertThat(runQuery("ann", sql)).isEqualTo("[[11:45]]");
        assertThat(runQuery("by_region", sql)).isEqualTo("[[11:45]]");
        assertThat(runQuery("bob", sql)).isEqualTo("INVALID_CAST_ARGUMENT");
        assertThat(runQuery("owner", sql)).isEqualTo("TYPE_MISMATCH");
    }

    @Test
    void conflictBetweenSplitsDoesNotShowWhetherTheHiddenRowMatches() {
        String sql = "SELECT max(signed) FROM files.hr.contracts_forms WHERE salary < %d";
        for (int salary : List.of(70, 71)) {
            assertThat(runQuery("ann", sql.formatted(salary))).isEqualTo("TYPE_MISMATCH");
            assertThat(runQuery("by_region", sql.formatted(salary))).isEqualTo("[[2024-10-28T02:30:00Z]]");
        }
    }

    @Test
    void nestedValueFailsOnlyForItsUser() {
        String sql = "SELECT format('%s', min(year(renewals[1]))) FROM lake.hr.contracts_imported";
        assertThat(runQuery("ann", sql)).isEqualTo("[[2020]]");
        assertThat(runQuery("bob", sql)).isEqualTo("INVALID_CAST_ARGUMENT");
    }

    @Test
    void valueThatAJoinHidesAboveAUnionFailsNoQuery() {
        assertThat(runQuery("viewer", "SELECT format('%s %s', count(signed), max(year(signed))) FROM own_rows"))
                .isEqualTo("[[10001 2021]]");
    }

    @Test
    void partitionsArePruned() {
        assertThat(runQuery(
                        "by_date",
                        "SELECT CAST(signed AS varchar) FROM files.hr.contracts_csv WHERE year = 2021 AND salary > 0"))
                .isEqualTo("[[2020-01-01]]");
    }

    private static Session createSession(String user) {
        return Session.of(user, "lake", "hr", 0);
    }

    private static String runQuery(String user, String sql) {
        Session session = createSession(user);
        PlannedStatement.Query query = (PlannedStatement.Query) planner.plan(sql, session);
        try {
            return runner.execute(query, session).rows().toString();
        } catch (BobbinException e) {
            return e.getFailure().name();
        }
    }
}
