package dev.bobbin.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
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
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
    private static final String SCALARS = """
            SELECT * FROM (VALUES
                (true, 1, BIGINT '-9', REAL '0.1', 1e300, 1.50, DATE '2024-02-29', TIMESTAMP '2024-01-02 03:04:05.678901', 'a,"b";' || chr(10) || 'é'),
                (false, 2, 0, nan(), -infinity(), -0.01, DATE '0001-01-01', NULL, ''),
                (NULL, 3, NULL, NULL, 0.1e0, NULL, NULL, NULL, ' Total '),
                (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)) t(a, b, c, d, e, f, g, h, "i, j")""";

    @TempDir
    Path root;

    @AutoClose
    StatementAssertions sql;

    @BeforeEach
    void createCatalogs() {
        sql = StatementAssertions.create(Map.of(
                "catalog.lake.type",
                "files",
                "catalog.lake.location",
                root.toString(),
                "catalog.lake.writable",
                "true",
                "catalog.files.type",
                "files",
                "catalog.files.location",
                root.toString()));
        sql.execute("CREATE SCHEMA s");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "format = 'PARQUET'",
                "compression_codec = 'none'",
                "format = 'CSV'",
                "format = 'csv', compression_codec = 'GZIP', csv_separator = ';', skip_header_line_count = 0"
            })
    void readsBackWhatItWrote(String properties) {
        List<String> queries = List.of(
                SCALARS,
                SCALARS + " WHERE false",
                "SELECT * FROM (VALUES NULL, '', 'NULL', '007', NULL) t(a)",
                "SELECT * FROM (VALUES 'a1', 'Status') t(status)",
                "SELECT 1 AS \"a\nb\", 2 AS c",
                "SELECT 1 AS \"sep=\", 2 AS c",
                "SELECT CAST(NULL AS integer) AS a");
        for (int index = 0; index < queries.size(); index++) {
            String query = queries.get(index);
            sql.assertRows(
                    "CREATE TABLE t%d WITH (%s) AS %s".formatted(index, properties, query),
                    "SELECT count(*) FROM (%s)".formatted(query));
            sql.assertRows("TABLE files.s.t" + index, query);
        }
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, SNAPPY, parquet", "CSV, NONE, csv", "CSV, GZIP, csv.gz"})
    void duckDbReadsTheFiles(String format, String codec, String suffix) throws SQLException {
        sql.execute("CREATE TABLE t WITH (format = '%s', compression_codec = '%s') AS TABLE tpch.tiny.orders"
                .formatted(format, codec));
        String summary = "SELECT CAST(sum(o_orderkey * length(o_comment) + day(o_orderdate)) AS varchar) FROM ";
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duckDb.createStatement();
                ResultSet result = statement.executeQuery(summary + "'%s/s/t/*.%s'".formatted(root, suffix))) {
            result.next();
            assertThat(result.getString(1))
                    .isEqualTo(sql.queryText(summary + "tpch.tiny.orders"))
                    .isEqualTo(sql.queryText(summary + "t"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 AS a WHERE false",
                "SELECT DATE '-0001-01-01' AS a",
                "SELECT 1 AS a, 2 AS \" a\"",
                "SELECT DATE '12000-02-29' AS a, TIMESTAMP '12000-02-29 01:02:03.5' AS b, TIMESTAMP '-0004-02-29 23:00:00' AS c"
            })
    void readsBackEveryCsvExport(String query) {
        sql.execute("CREATE TABLE t WITH (format = 'CSV', skip_header_line_count = 0) AS " + query);
        sql.assertRows("TABLE t", query);
    }

    @Test
    void aFailedOrRefusedExportLeavesNothing() {
        sql.assertFails(
                "CREATE TABLE t AS SELECT 1 / (59970 - o_orderkey) AS a FROM tpch.tiny.orders", "DIVISION_BY_ZERO", "");
        sql.assertFails("CREATE TABLE files.s.t AS SELECT 1 AS a", "NOT_SUPPORTED", "read-only");
        for (String name : List.of("\"../t\"", "\".t\"", "_t", "base_0000001")) {
            sql.assertFails("CREATE TABLE %s AS SELECT 1 AS a".formatted(name), "NOT_SUPPORTED", "must match");
            sql.assertFails("CREATE SCHEMA " + name, "NOT_SUPPORTED", "must match");
        }
        sql.assertFails("CREATE TABLE t WITH (format = 'CSV') AS SELECT ARRAY[1] AS a", "NOT_SUPPORTED", "json_format");
        sql.assertFails("CREATE TABLE t AS SELECT ARRAY[ROW(1, 2)] AS a", "NOT_SUPPORTED", "Parquet export");
        sql.assertFails("CREATE TABLE t WITH (csv_separator = ';') AS SELECT 1 AS a", "INVALID_TABLE_PROPERTY", "CSV");
        assertThat(root.resolve("s/t")).doesNotExist();
    }

    @Test
    void neverChangesAnExportAndNoticesAMissingFile() throws IOException {
        String query =
                "SELECT ARRAY[CAST(ROW(1, 'x') AS row(b tinyint, c char(1)))] AS a, map(ARRAY['k'], ARRAY[X'00ff']) AS d";
        sql.execute("CREATE TABLE t AS " + query);
        sql.assertFails("CREATE TABLE t AS " + query, "TABLE_ALREADY_EXISTS", "");
        for (String statement : List.of(
                "DROP TABLE t",
                "INSERT INTO t TABLE t",
                "DELETE FROM t",
                "CREATE OR REPLACE TABLE t AS TABLE t",
                "DROP SCHEMA s CASCADE")) {
            sql.assertFails(statement, "NOT_SUPPORTED", "");
        }
        sql.assertRows("TABLE t", query);
        Files.delete(Path.of(sql.queryText("SELECT \"$path\" FROM t")));
        sql.assertFails("TABLE t", "FILE_CHANGED", "exported files");
    }

    @Test
    void keepsTheNanosecondsOfATime() {
        String query =
                "SELECT a, ARRAY[a] AS b FROM (VALUES TIME '12:00:00.000000001', TIME '23:59:59.999999999') t(a)";
        sql.execute("CREATE TABLE t AS " + query);
        sql.assertRows("TABLE t", query);
        sql.assertRows("SELECT count(*) FROM t WHERE a > TIME '23:59:59.999999'", "VALUES BIGINT '1'");
        sql.assertFails(
                "CREATE TABLE u AS SELECT TIME '23:59:59.9999999999' AS a",
                "NOT_SUPPORTED",
                "fraction of a nanosecond");
    }

    @Test
    void neverRoundsATimestamp() {
        sql.execute("CREATE TABLE t AS SELECT TIMESTAMP '2024-01-01 00:00:00.000000001000' AS a");
        sql.assertRows("TABLE t", "VALUES TIMESTAMP '2024-01-01 00:00:00.000000001'");
        sql.assertFails(
                "CREATE TABLE u AS SELECT TIMESTAMP '2024-12-31 23:59:59.9999999999' AS a",
                "NOT_SUPPORTED",
                "fraction of a nanosecond");
    }
}
