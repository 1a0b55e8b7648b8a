package dev.bobbin.testing.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Iceberg tables adopt the files that DuckDB has written, and the tables of another catalog. */
class AdoptionTest {
    private static final String ROWS =
            "SELECT i AS id, repeat('x', 20) || i AS name, nullif(i % 3, 2) AS part, [i, NULL] AS items, {'a': i} AS detail, (i / 4)::decimal(9, 2) AS amount FROM range(5000) t(i)";

    @TempDir
    Path root;

    @AutoClose
    StatementAssertions sql;

    @BeforeEach
    void createCatalogs() throws IOException {
        Files.createDirectories(root.resolve("files/s"));
        sql = StatementAssertions.create(Map.of(
                "catalog.lake.type", "iceberg-jdbc",
                "catalog.lake.uri", "jdbc:sqlite:" + root.resolve("catalog.db"),
                "catalog.lake.location",
                        Files.createDirectory(root.resolve("lake")).toString(),
                "catalog.lake.iceberg.register-table-procedure.enabled", "true",
                "catalog.lake.iceberg.add-files-procedure.enabled", "true",
                "catalog.other.type", "iceberg",
                "catalog.other.location",
                        Files.createDirectory(root.resolve("other")).toString(),
                "catalog.hive.type", "files",
                "catalog.hive.location", root.resolve("files").toString()));
        sql.execute("CREATE SCHEMA s");
        sql.execute("CREATE SCHEMA other.s");
    }

    @Test
    void migratesAPartitionedTableWithoutCopyingIt() throws SQLException {
        writeFiles("t", ROWS, ", PARTITION_BY (part)");
        sql.execute("CALL system.migrate('s', 't')");
        for (String condition : List.of(
                "true",
                "part IS NULL",
                "part = 1 AND id > 4990",
                "name = 'xxxxxxxxxxxxxxxxxxxx999'",
                "amount = 1249.75")) {
            sql.assertRows(
                    "SELECT *, \"$path\" FROM t WHERE " + condition,
                    "SELECT *, \"$path\" FROM hive.s.t WHERE " + condition);
        }
        sql.assertFails("CALL system.migrate('s', 't')", "TABLE_ALREADY_EXISTS", "s.t");
        sql.execute("DELETE FROM t WHERE id % 2 = 0");
        sql.execute("ALTER TABLE t RENAME COLUMN name TO label");
        sql.assertRows("TABLE t", "SELECT * FROM hive.s.t WHERE id % 2 = 1");
    }

    @Test
    void addsSelectedPartitionsOnce() throws SQLException {
        writeFiles("t", ROWS, ", PARTITION_BY (part)");
        sql.execute(
                "CREATE TABLE u WITH (partitioning = ARRAY['part'], format_version = 3) AS TABLE hive.s.t WITH NO DATA");
        String template = "ALTER TABLE u EXECUTE add_files_from_table('s', 't', map(ARRAY['%s'], ARRAY[%s]))";
        sql.execute(template.formatted("part", "'1'"));
        sql.execute(template.formatted("part", "NULL"));
        sql.assertFails(template.formatted("part", "'1'"), "ALREADY_EXISTS", "part=1");
        sql.assertFails(template.formatted("id", "'1'"), "INVALID_PROCEDURE_ARGUMENT", "not a partition column");
        sql.assertRows("TABLE u", "SELECT * FROM hive.s.t WHERE part IS DISTINCT FROM 0");

        sql.execute("CREATE TABLE flat AS TABLE hive.s.t WITH NO DATA");
        sql.assertFails(
                "ALTER TABLE flat EXECUTE add_files_from_table('s', 't')",
                "FILE_SCHEMA_MISMATCH",
                "not partitioned by 'part'");
    }

    @Test
    void addsADirectoryOrOneFile() throws Exception {
        Path directory =
                Files.createDirectories(root.resolve("files/s/t/nested")).getParent();
        writeFiles("t/a.parquet", "SELECT i::int AS id FROM range(5000) t(i)", ", ROW_GROUP_SIZE 2048");
        Path nested = writeFiles("t/nested/b.parquet", "SELECT -1 AS id, 'b' AS name", "");
        sql.execute("CREATE TABLE t (id bigint NOT NULL, name varchar)");
        String template = "ALTER TABLE t EXECUTE add_files(location => '%s', format => %s)";
        sql.assertFails(template.formatted(directory, "'PARQUET'"), "NOT_SUPPORTED", "recursive_directory");
        sql.assertFails(template.formatted(nested, "'ORC'"), "INVALID_PROCEDURE_ARGUMENT", "format ORC");
        sql.assertFails(template.formatted(directory + "x", "'PARQUET'"), "FILE_MISSING", "tx");
        sql.execute(template.formatted("file://" + directory + "/", "'parquet', recursive_directory => 'false'"));
        sql.execute(template.formatted(nested, "'PARQUET'"));
        sql.assertRows("SELECT * FROM t WHERE id < 1 OR id > 4998", "VALUES (-1, 'b'), (0, NULL), (4999, NULL)");
        sql.assertRows(
                "SELECT record_count, lower_bounds[1], upper_bounds[1] FROM \"t$files\"",
                "VALUES (1, -1, -1), (5000, 0, 4999)");

        sql.execute("INSERT INTO t VALUES (9000, 'own')");
        sql.assertFails(
                template.formatted(sql.queryText("SELECT \"$path\" FROM t WHERE id = 9000"), "'PARQUET'"),
                "INVALID_PROCEDURE_ARGUMENT",
                "own directory");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a integer | SELECT 1::bigint AS a | "" | has the type bigint
            a decimal(9, 3) | SELECT 1.5 AS a | "" | has the type decimal(2,1)
            a array(row(b date)) | SELECT [{'b': 1}] AS a | "" | has the type integer
            a uuid | SELECT 'text'::blob AS a | "" | has the type varbinary
            a integer NOT NULL | SELECT NULL::int AS a | "" | may have a NULL
            a integer, b integer NOT NULL | SELECT 1 AS a | "" | has no value
            a integer | SELECT 1 AS b | "" | none of the table's columns
            a integer, b integer | SELECT 1 AS a, 2 AS b | , FIELD_IDS {a: 2, b: 1} | has the field ID 2
            """)
    void refusesAFileThatWouldBeMisread(String columns, String rows, String options, String problem)
            throws SQLException {
        sql.execute("CREATE TABLE t (%s)".formatted(columns));
        sql.assertFails(
                "ALTER TABLE t EXECUTE add_files('%s', 'PARQUET')".formatted(writeFiles("a.parquet", rows, options)),
                "FILE_SCHEMA_MISMATCH",
                problem);
    }

    /** Spark would read the milliseconds of a file that the table refers to as microseconds. */
    @Test
    void copiesOnlyTheFilesWithTimestampsInMilliseconds() throws Exception {
        for (int part = 0; part < 3; part++) {
            Files.createDirectories(root.resolve("files/s/t/part=" + part));
            writeFiles(
                    "t/part=%d/a.parquet".formatted(part),
                    "SELECT i AS \"Id\", time, {'Times': [time]} AS nested FROM (SELECT i, (TIMESTAMP '2024-01-01' + INTERVAL (i) SECOND)::%s AS time FROM range(5000) t(i))"
                            .formatted(part == 0 ? "TIMESTAMP" : "TIMESTAMP_MS"),
                    ", ROW_GROUP_SIZE 2048");
        }
        sql.execute("CALL system.migrate('s', 't')");
        sql.assertRows("TABLE t", "TABLE hive.s.t");
        String referencedParts = "SELECT DISTINCT part FROM %s WHERE \"$path\" IN (SELECT \"$path\" FROM hive.s.t)";
        sql.assertRows(referencedParts.formatted("t"), "VALUES 0");

        sql.execute("CREATE TABLE u WITH (partitioning = ARRAY['part']) AS TABLE t WITH NO DATA");
        String template = "ALTER TABLE u EXECUTE add_files_from_table('s', 't', map(ARRAY['part'], ARRAY['%d']))";
        for (int part = 2; part >= 0; part--) {
            sql.execute(template.formatted(part));
            sql.assertFails(template.formatted(part), "ALREADY_EXISTS", "part=" + part);
        }
        sql.assertRows("TABLE u", "TABLE hive.s.t");
        sql.assertRows(referencedParts.formatted("u"), "VALUES 0");
    }

    @Test
    void addsACopyOfAFileOnce() throws SQLException {
        Path file = writeFiles("a.parquet", "SELECT TIMESTAMP_MS '2024-01-01 00:00:00.001' AS a", "");
        sql.execute("CREATE TABLE t (b varchar, a timestamp(6))");
        String addition = "ALTER TABLE t EXECUTE add_files('%s', 'PARQUET')".formatted(file);
        sql.execute(addition);
        sql.assertFails(addition, "ALREADY_EXISTS", file.toString());
        sql.assertRows("TABLE t", "VALUES (NULL, TIMESTAMP '2024-01-01 00:00:00.001000')");
        sql.execute("DELETE FROM t");
        sql.execute(addition);
        sql.assertRows("SELECT count(*) FROM t", "VALUES 1");
    }

    @Test
    void refusesAPartitionValueThatItWouldTruncate() throws Exception {
        Path directory = Files.createDirectories(root.resolve("files/s/t/at=2024-01-01 00%3A00%3A00.123456789"));
        Files.writeString(directory.resolveSibling("_schema.json"), "{\"columns\": {\"at\": \"timestamp(9)\"}}");
        Files.move(writeFiles("a.parquet", "SELECT 1 AS id", ""), directory.resolve("a.parquet"));

        sql.assertFails("CALL system.migrate('s', 't')", "FILE_SCHEMA_MISMATCH", "partition value");
        Files.move(directory, directory.resolveSibling("at=2024-01-01 00%3A00%3A00.123456"));
        sql.execute("CALL system.migrate('s', 't')");
        sql.assertRows("SELECT id FROM t WHERE at = TIMESTAMP '2024-01-01 00:00:00.123456'", "VALUES 1");
    }

    /** PyArrow wrote the files, the Parquet one with INT96 values. Neither footer shows the precision. */
    @ParameterizedTest
    @CsvSource({"nanoseconds.orc", "nanoseconds.parquet"})
    void readsNanosecondsAsMicrosecondsUnlessTheSourceShowsThem(String fileName) throws IOException {
        Path directory = Files.createDirectory(root.resolve("files/s/t"));
        Files.copy(Path.of("src/test/resources/adoption", fileName), directory.resolve(fileName));
        sql.execute("CALL system.migrate('s', 't')");
        sql.assertRows(
                "TABLE t",
                "SELECT at, ARRAY[at] FROM (VALUES TIMESTAMP '2024-01-01 00:00:00.123456', TIMESTAMP '2024-01-01 00:00:00.000001', NULL) v(at)");
        sql.assertRows("SELECT count(*) FROM t WHERE at = TIMESTAMP '2024-01-01 00:00:00.123456'", "VALUES 1");

        Path exact = Files.createDirectory(root.resolve("files/s/exact"));
        Files.copy(directory.resolve(fileName), exact.resolve(fileName));
        Files.writeString(exact.resolve("_schema.json"), "{\"columns\": {\"at\": \"timestamp(9)\"}}");
        sql.assertFails("CALL system.migrate('s', 'exact')", "FILE_SCHEMA_MISMATCH", "may have nanoseconds");
    }

    @Test
    void neverShowsAColumnThatTheSourceHides() throws Exception {
        Files.writeString(
                Files.createDirectory(root.resolve("files/s/t")).resolve("_schema.json"),
                "{\"columns\": {\"id\": \"integer\"}, \"inferColumns\": false}");
        writeFiles("t/a.parquet", "SELECT 1 AS id, 2 AS secret", "");
        sql.execute("CREATE TABLE wide (id integer, secret integer)");
        sql.assertFails(
                "ALTER TABLE wide EXECUTE add_files_from_table('s', 't')",
                "FILE_SCHEMA_MISMATCH",
                "source does not read");
        sql.execute("CALL system.migrate('s', 't')");
        sql.execute("ALTER TABLE t ADD COLUMN secret integer");
        sql.assertRows("TABLE t", "VALUES (1, NULL)");

        // The mapping keeps a column's earlier names.
        sql.execute("DELETE FROM t");
        sql.execute("ALTER TABLE t RENAME COLUMN secret TO other");
        sql.assertFails("ALTER TABLE t EXECUTE add_files_from_table('s', 't')", "FILE_SCHEMA_MISMATCH", "earlier name");
    }

    @Test
    void registersAnyVersionOfAnotherCatalogsTable() {
        sql.execute("CREATE TABLE other.s.t AS SELECT 1 AS a");
        sql.execute("INSERT INTO other.s.t VALUES 2");
        Path location = Path.of(sql.queryText("SELECT min(\"$path\") FROM other.s.t"))
                .resolve("../../..")
                .normalize();
        sql.execute("CALL system.register_table(schema_name => 's', table_name => 't', table_location => '%s')"
                .formatted(location));
        sql.assertRows("TABLE t", "VALUES 1, 2");
        sql.assertFails(
                "CALL system.register_table('s', 't', '%s')".formatted(location), "TABLE_ALREADY_EXISTS", "s.t");

        sql.execute("CALL system.unregister_table('s', 't')");
        String firstVersion = location.resolve("metadata").toFile().list((_, name) -> name.startsWith("00000-"))[0];
        sql.execute("CALL system.register_table('s', 't', '%s', '%s')".formatted(location, firstVersion));
        sql.execute("INSERT INTO t VALUES 3");
        sql.assertRows("TABLE t", "VALUES 1, 3");
        sql.assertFails(
                "CALL system.register_table('s', 'u', '%s')".formatted(location),
                "INVALID_PROCEDURE_ARGUMENT",
                "same version");
        sql.assertFails(
                "CALL system.register_table('s', 'u', '%s')".formatted(root),
                "INVALID_PROCEDURE_ARGUMENT",
                "no versioned");
        sql.assertFails("CALL system.register_table('s', 'u', 'relative')", "INVALID_PROCEDURE_ARGUMENT", "absolute");
        sql.assertFails(
                "CALL other.system.register_table('s', 'u', '%s')".formatted(location),
                "PERMISSION_DENIED",
                "catalog.other.iceberg.register-table-procedure.enabled");
        sql.assertFails(
                "ALTER TABLE other.s.t EXECUTE add_files('%s', 'ORC')".formatted(root),
                "PERMISSION_DENIED",
                "add-files-procedure");
    }

    private Path writeFiles(String path, String query, String options) throws SQLException {
        Path target = root.resolve("files/s").resolve(path);
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, target, options));
        }
        return target;
    }
}
