package dev.bobbin.testing.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.registry.CatalogLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Bobbin and Spark share a JDBC catalog. Spark exports what it reads as plain Parquet files, which are compared with what
 * Bobbin reads.
 */
@EnabledIfSystemProperty(named = SparkProcesses.CLASS_PATH_PROPERTY, matches = ".+")
class SparkInteroperabilityIT {
    /** The column {@code drift} has few values at first, so its chunks start with a dictionary and end without. */
    private static final String BOBBIN_ROWS = """
            SELECT l_orderkey AS id, nullif(l_linenumber, 3) AS line, l_partkey * 4000000000000000 AS wide,
                if(l_orderkey < 40000, l_linenumber, l_orderkey * 7 + l_linenumber) AS drift,
                l_linenumber % 2 = 0 AS flag, CAST(l_tax AS real) AS tax, if(l_orderkey % 97 = 0, nan(), l_discount * -1e0) AS ratio,
                CAST(l_quantity AS decimal(9, 2)) AS quantity, l_extendedprice AS price,
                CAST(l_extendedprice AS decimal(20, 2)) * DECIMAL '-1000000000000.5' AS large, l_shipdate AS day,
                CAST(l_shipdate AS timestamp(6)) + l_orderkey * INTERVAL '1.001' SECOND AS local_time,
                with_timezone(CAST(l_commitdate AS timestamp(6)), 'UTC') AS instant,
                CAST(l_shipmode AS varchar) AS mode, 'é' || l_comment AS text, to_utf8(l_comment) AS bytes,
                if(l_linenumber > 1, ARRAY[l_partkey, NULL]) AS parts, map(ARRAY['k'], ARRAY[ARRAY[l_suppkey]]) AS tags,
                CAST(ROW(l_suppkey, nullif(l_returnflag, 'N')) AS row(supplier bigint, flag varchar)) AS detail
            FROM tpch.tiny.lineitem""";

    private static final String SPARK_ROWS =
            "SELECT id, concat('n', id % 10) AS name, CAST(id / 7 AS decimal(25, 3)) AS amount,"
                    + " DATE '2020-01-01' + CAST(id % 90 AS int) AS day, timestamp_micros(id * 1000003) AS instant,"
                    + " array(id, NULL) AS items, map('k', id) AS tags, named_struct('a', id) AS detail FROM range(30000)";

    @TempDir
    Path root;

    private LocalQueryRunner bobbin;

    @BeforeEach
    void createSchema() throws IOException {
        bobbin = new LocalQueryRunner(CatalogLoader.load(Configuration.of(Map.of(
                "catalog.lake.type",
                "iceberg-jdbc",
                "catalog.lake.uri",
                getCatalogUri(),
                "catalog.lake.location",
                Files.createDirectory(root.resolve("warehouse")).toString(),
                "catalog.files.type",
                "files",
                "catalog.files.writable",
                "true",
                "catalog.files.location",
                root.toString()))));
        query("CREATE SCHEMA lake.s");
    }

    @AfterEach
    void closeRunner() {
        bobbin.close();
    }

    @Test
    void sparkReadsWhatBobbinWrote() throws Exception {
        query("CREATE TABLE plain AS " + BOBBIN_ROWS);
        query(
                "CREATE TABLE parted WITH (format_version = 3, partitioning = ARRAY['year(day)', 'bucket(id, 4)', 'truncate(mode, 1)']) AS "
                        + BOBBIN_ROWS);
        query("INSERT INTO parted " + BOBBIN_ROWS);
        query("DELETE FROM parted WHERE day < DATE '1994-01-01'");
        query("CREATE SCHEMA files.landing");
        query("CREATE TABLE files.landing.adopted AS " + BOBBIN_ROWS);
        query("CREATE TABLE adopted AS TABLE files.landing.adopted WITH NO DATA");
        query("ALTER TABLE adopted EXECUTE add_files_from_table('landing', 'adopted', NULL, 'files')");
        query("CREATE BRANCH audit IN TABLE adopted");
        query("DELETE FROM adopted@audit WHERE id = 1");
        // Spark prunes with the partition values and the metrics that Bobbin computed.
        List<String> conditions = List.of(
                "true",
                "id = 7",
                "mode = 'RAIL' AND day >= DATE '1997-06-01'",
                "text > 'éz'",
                "line IS NULL",
                "large > -1000000000000000",
                "quantity = 7 AND wide > 7000000000000000000",
                "detail.supplier = 7");
        List<String> exports = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            exports.add(formatExport(
                    "adopted" + i,
                    "SELECT * FROM lake.s.adopted VERSION AS OF 'audit' WHERE id < 9000 AND " + conditions.get(i)));
            exports.add(formatExport("plain" + i, "SELECT * FROM lake.s.plain WHERE " + conditions.get(i)));
            exports.add(formatExport("parted" + i, "SELECT * FROM lake.s.parted WHERE " + conditions.get(i)));
        }
        runSpark(exports);

        for (int i = 0; i < conditions.size(); i++) {
            String source = "SELECT * FROM (%s) WHERE %s".formatted(BOBBIN_ROWS, conditions.get(i));
            assertExported("plain" + i, source);
            assertExported("adopted" + i, source + " AND id BETWEEN 2 AND 8999");
            assertExported(
                    "parted" + i,
                    "SELECT * FROM (%1$s UNION ALL %1$s) WHERE day >= DATE '1994-01-01'".formatted(source));
        }
    }

    /** Spark's own Parquet reader uses page indexes, which Iceberg's does not. */
    @Test
    void bothEnginesSkipRowsByTheIndexesOfTheOther() throws Exception {
        query(
                "CREATE TABLE sorted WITH (sorted_by = ARRAY['id']) AS SELECT id, line, mode, text, parts, large FROM (%s)"
                        .formatted(BOBBIN_ROWS));
        Value.BytesValue path =
                (Value.BytesValue) query("SELECT \"$path\" FROM sorted GROUP BY 1 HAVING count(*) > 60000")
                        .getFirst()
                        .getFirst();
        String file = "parquet.`%s`".formatted(new String(path.value(), UTF_8));
        String range = " WHERE id BETWEEN 50000 AND 50100";
        runSpark(List.of(
                formatExport("pages", "SELECT * FROM " + file + range),
                formatExport(
                        "indexed",
                        "OPTIONS ('parquet.bloom.filter.enabled' = 'true', 'parquet.page.row.count.limit' = '3000') SELECT * FROM "
                                + file)));

        assertExported("pages", "SELECT id, line, mode, text, parts, large FROM (%s)%s".formatted(BOBBIN_ROWS, range));
        for (String condition : List.of(range, " WHERE id IN (7, 59970)", " WHERE text = 'éegular courts above the'")) {
            assertThat(query("SELECT id, mode, text, parts FROM files.exports.indexed" + condition))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(
                            query("SELECT id, mode, text, parts FROM (%s)%s".formatted(BOBBIN_ROWS, condition)));
        }
    }

    @Test
    void sparkReadsRowChangesAndCompactions() throws Exception {
        List<String> tables = List.of("changed2", "changed3", "optimized2", "optimized3");
        for (String table : tables) {
            query(
                    "CREATE TABLE %s WITH (partitioning = ARRAY['year(day)'], sorted_by = ARRAY['id']) AS SELECT o_orderkey AS id, o_orderdate AS day, o_shippriority AS total FROM tpch.tiny.orders"
                            .formatted(table));
            query("DELETE FROM %s WHERE id %% 7 = 0".formatted(table));
            query("ALTER TABLE %s SET PROPERTIES format_version = %s, partitioning = ARRAY['bucket(id, 3)']"
                    .formatted(table, table.charAt(table.length() - 1)));
            query("ALTER TABLE %s ALTER COLUMN total SET DATA TYPE bigint".formatted(table));
            query("UPDATE %s SET total = id WHERE id %% 3 = 0".formatted(table));
            query(
                    "MERGE INTO %s t USING UNNEST(sequence(1, 5000)) s(id) ON t.id = s.id WHEN MATCHED THEN UPDATE SET total = total + 1 WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"
                            .formatted(table));
            if (table.startsWith("optimized")) {
                query("ALTER TABLE %s EXECUTE optimize".formatted(table));
            }
        }
        runSpark(tables.stream()
                .map(table -> formatExport(table, "SELECT * FROM lake.s." + table))
                .toList());
        tables.forEach(table -> assertExported(table, "TABLE optimized2"));
    }

    @Test
    void bobbinReadsOrcFilesOfSparkAndIceberg() throws Exception {
        List<String> times = List.of(
                "0001-01-01 00:00:00",
                "1000-02-28 23:59:59.999999",
                "1582-10-04 12:00:00",
                "1582-10-15 00:00:00.5",
                "1850-06-01 01:02:03.004",
                "1910-01-01 00:00:00.000001",
                "1969-12-31 15:59:58.25",
                "2021-03-14 03:30:00",
                "2021-11-07 01:30:00",
                "2100-07-01 00:00:00.123456");
        String timeRows = times.stream()
                .map(time ->
                        "(DATE '%s', TIMESTAMP '%s', TIMESTAMP_NTZ '%s')".formatted(time.substring(0, 10), time, time))
                .collect(Collectors.joining(", ", "SELECT * FROM (VALUES ", ") t(day, instant, local_time)"));
        List<String> statements = new ArrayList<>(List.of(
                "TIME_ZONE America/Los_Angeles",
                formatExport("orc_times", timeRows).replace("USING parquet", "USING orc"),
                "CREATE TABLE lake.s.times TBLPROPERTIES ('write.format.default' = 'orc') AS " + timeRows,
                formatExport("times", timeRows)));
        for (int version : List.of(2, 3)) {
            statements.addAll("""
            CREATE TABLE lake.s.v%1$d TBLPROPERTIES ('format-version' = '%1$d', 'write.format.default' = 'orc', 'write.delete.mode' = 'merge-on-read') AS %2$s
            DELETE FROM lake.s.v%1$d WHERE id %% 7 = 0
            EQUALITY_DELETE lake.s.v%1$d name n3
            REFRESH TABLE lake.s.v%1$d
            ALTER TABLE lake.s.v%1$d RENAME COLUMN name TO label
            ALTER TABLE lake.s.v%1$d RENAME COLUMN detail.a TO b
            ALTER TABLE lake.s.v%1$d ADD COLUMNS (name string, detail.a bigint)
            """.formatted(version, SPARK_ROWS).lines().toList());
            statements.add(formatExport("v" + version, "SELECT * FROM lake.s.v" + version));
        }
        runSpark(statements);

        assertExported("orc_times", timeRows.replace("_NTZ", ""));
        assertExported("times", "TABLE times");
        for (String table : List.of("v2", "v3")) {
            assertExported(table, "TABLE " + table);
            String selection = table + " WHERE id BETWEEN 27000 AND 27100 ORDER BY id";
            assertThat(query("SELECT * FROM " + selection))
                    .isNotEmpty()
                    .isEqualTo(query("SELECT * FROM files.exports." + selection));
            query("UPDATE %s SET id = id WHERE id > 28000".formatted(table));
            assertExported(table, "TABLE " + table);
            query("ALTER TABLE %s EXECUTE optimize".formatted(table));
            assertExported(table, "TABLE " + table);
        }
    }

    @Test
    void bobbinReadsWhatSparkWrote() throws Exception {
        List<String> statements = new ArrayList<>();
        for (int version : List.of(2, 3)) {
            String table = "lake.s.v" + version;
            statements.addAll(List.of(
                    "CREATE TABLE %s TBLPROPERTIES ('format-version' = '%d', 'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read') AS %s"
                            .formatted(table, version, SPARK_ROWS),
                    "DELETE FROM %s WHERE id %% 7 = 0".formatted(table),
                    "EQUALITY_DELETE %s name n3".formatted(table),
                    "REFRESH TABLE " + table,
                    "ALTER TABLE %s ADD PARTITION FIELD months(day)".formatted(table),
                    "INSERT INTO %s %s".formatted(table, SPARK_ROWS),
                    "ALTER TABLE %s RENAME COLUMN name TO label".formatted(table),
                    "ALTER TABLE %s ADD COLUMN extra bigint".formatted(table),
                    "UPDATE %s SET extra = id WHERE id %% 11 = 0".formatted(table),
                    formatExport("v" + version, "SELECT * FROM " + table),
                    formatExport(
                            "deletes" + version,
                            "SELECT DISTINCT content, file_format FROM %s.delete_files".formatted(table))));
        }
        runSpark(statements);

        assertExported("deletes2", "VALUES (1, 'PARQUET'), (2, 'PARQUET')");
        assertExported("deletes3", "VALUES (1, 'PUFFIN'), (2, 'PARQUET')");
        assertExported("v2", "SELECT * FROM v2");
        assertExported("v3", "SELECT * FROM v3");

        for (String table : List.of("v2", "v3")) {
            query("INSERT INTO %1$s SELECT * FROM %1$s WHERE id < 100".formatted(table));
        }
        runSpark(List.of(
                formatExport("appended2", "SELECT * FROM lake.s.v2"),
                formatExport("appended3", "SELECT * FROM lake.s.v3")));
        for (int version : List.of(2, 3)) {
            assertExported(
                    "appended" + version,
                    "SELECT * FROM files.exports.v%1$d UNION ALL SELECT * FROM files.exports.v%1$d WHERE id < 100"
                            .formatted(version));
        }
    }

    /** In the table {@code unrecorded}, only the metrics in the manifest show that the name {@code a} had another column. */
    @Test
    void refusesImportedColumnsWhoseMetricsShowAReusedName() throws Exception {
        List<String> statements = new ArrayList<>(List.of(formatExport("source", "SELECT 1 AS id, 'imported' AS a")));
        for (String table : List.of("recorded", "unrecorded")) {
            statements.addAll("""
                    CREATE TABLE lake.s.%1$s (id int, a string) TBLPROPERTIES ('write.metadata.previous-versions-max' = '%3$d')
                    CALL lake.system.add_files('s.%1$s', '`parquet`.`%2$s`')
                    ALTER TABLE lake.s.%1$s RENAME COLUMN a TO d
                    ALTER TABLE lake.s.%1$s ADD COLUMN a string
                    INSERT INTO lake.s.%1$s VALUES (2, 'd', 'a')
                    CALL lake.system.rewrite_manifests('s.%1$s')
                    CALL lake.system.expire_snapshots(table => 's.%1$s', older_than => TIMESTAMP '9999-01-01', clean_expired_metadata => true)
                    ALTER TABLE lake.s.%1$s SET TBLPROPERTIES ('comment' = 'expired')
                    """.formatted(table, root.resolve("exports/source"), table.equals("recorded") ? 100 : 1)
                    .lines()
                    .toList());
        }
        runSpark(statements);

        for (String column : List.of("a", "d")) {
            assertThatThrownBy(() -> query("SELECT %s FROM unrecorded".formatted(column)))
                    .hasMessageContaining("is ambiguous");
        }
        assertThat(query("SELECT id FROM unrecorded ORDER BY id")).isEqualTo(query("VALUES 1, 2"));
        assertThat(query("TABLE recorded"))
                .containsExactlyInAnyOrderElementsOf(query("VALUES (1, 'imported', NULL), (2, 'd', 'a')"));
    }

    private String formatExport(String name, String query) {
        return "INSERT OVERWRITE DIRECTORY '%s' USING parquet %s"
                .formatted(root.resolve("exports").resolve(name), query);
    }

    private void assertExported(String name, String expectedQuery) {
        Multiset<List<Value>> expected = HashMultiset.create(query(expectedQuery));
        Multiset<List<Value>> actual = HashMultiset.create(query("SELECT * FROM files.exports." + name));
        assertThat(expected).as(name).isNotEmpty();
        assertThat(Iterables.limit(Multisets.difference(expected, actual), 1))
                .as("rows that %s lacks", name)
                .isEmpty();
        assertThat(actual.size()).as(name).isEqualTo(expected.size());
    }

    private List<List<Value>> query(String sql) {
        return bobbin.execute(sql, Session.of("test", "lake", "s", 0)).rows();
    }

    private String getCatalogUri() {
        return "jdbc:sqlite:" + root.resolve("catalog.db");
    }

    private void runSpark(List<String> statements) throws IOException, InterruptedException {
        SparkProcesses.runStatements(
                root,
                Map.of("spark.sql.catalog.lake.type", "jdbc", "spark.sql.catalog.lake.uri", getCatalogUri()),
                statements);
    }
}
