package dev.bobbin.connectors.files;

import static dev.bobbin.testkit.TestPredicates.call;
import static dev.bobbin.testkit.TestPredicates.compare;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FilesCatalogTest {
    @TempDir
    Path root;

    private Catalog catalog;

    @BeforeEach
    void createCatalog() {
        catalog = Scans.createFilesCatalog(root);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"a.parquet|", "a.csv|id;1", "a.jsonl|{\"id\": 1}"})
    void hiddenColumnGivesThePathOfEachRow(String name, String lines) throws IOException {
        Path file = writeFile(name, "SELECT 1 AS id");
        if (lines != null) {
            Files.writeString(file, lines.replace(';', '\n'));
        }

        assertThat(getTable().getColumns()).hasSize(1);
        assertThat(Scans.readRows(
                        catalog, getTable(), ScanRequest.ofColumns(getTable().getAllColumns())))
                .containsExactly(List.of(Value.of(1), Value.of(file.toString())));
    }

    @Test
    void storedColumnNamedLikeTheHiddenOneIsNullWhereItIsAbsent() throws IOException {
        writeFile("a.parquet", "SELECT 'stored' AS \"$path\"");
        writeFile("b.parquet", "SELECT 1 AS id");

        assertThat(getTable().getHiddenColumns()).isEmpty();
        assertThat(readColumn("$path")).containsExactly(Value.of("stored"), Value.NULL);
    }

    @Test
    void mergesColumnsThatWereAddedReorderedOrWidened() throws IOException {
        writeFile("a.parquet", "SELECT 1::INTEGER AS id, 1.5::DECIMAL(3, 1) AS price, {'x': 1} AS size");
        writeFile(
                "b.parquet", "SELECT {'Y': 'y'} AS size, 'n' AS note, 0.25::DECIMAL(20, 2) AS PRICE, 2::BIGINT AS Id");
        assertThat(Scans.describeColumns(getTable()))
                .isEqualTo("id bigint, price decimal(20,2), size row(x integer, y varchar), note varchar");
        assertThat(Scans.readRows(catalog, getTable()))
                .containsExactly(
                        List.of(
                                Value.of(1),
                                Value.of(BigInteger.valueOf(150)),
                                new Value.RowValue(List.of(Value.of(1), Value.NULL)),
                                Value.NULL),
                        List.of(
                                Value.of(2),
                                Value.of(BigInteger.valueOf(25)),
                                new Value.RowValue(List.of(Value.NULL, Value.of("y"))),
                                Value.of("n")));
    }

    @ParameterizedTest
    @CsvSource({
        "t/_delta_log/0.json, Delta Lake",
        "_delta_log/0.json, Delta Lake",
        "t/p=1/.hoodie_partition_metadata, Hudi",
        "t/p=1/base_0000002/bucket_00000, Hive ACID",
        "t/delta_0000001_0000001_0000/000000_0, Hive ACID",
        "t/delete_delta_3_3/000000_0, Hive ACID",
        "t/metadata/v1.metadata.json, Iceberg"
    })
    void refusesATableThatHasATransactionLog(String marker, String format) throws IOException {
        writeFile("a.parquet", "SELECT 1 AS id");
        writeFile("../" + marker, "SELECT 1 AS id");
        assertThatThrownBy(this::getTable).hasMessageContaining("a table of " + format);
    }

    @Test
    void refusesFilesThatDatabricksHasNotCommittedOrHasReplaced() throws IOException {
        Path file = writeFile("part-00000-tid-7-a.parquet", "SELECT 1 AS id");
        Files.createFile(file.resolveSibling("_started_7"));
        assertThatThrownBy(this::getTable).hasMessageContainingAll("Databricks", file.toString());

        Files.writeString(file.resolveSibling("_committed_7"), "{\"removed\": [\"gone.parquet\"]}");
        assertThat(readColumn("id")).containsExactly(Value.of(1));

        Files.writeString(file.resolveSibling("_committed_8"), "{\"removed\": [\"%s\"]}".formatted(file.getFileName()));
        assertThatThrownBy(this::getTable).hasMessageContainingAll("Databricks", file.toString());
    }

    @Test
    void typeConflictNamesBothFilesAndFailsOnlyItsColumn() throws IOException {
        Path first = writeFile("a.parquet", "SELECT 1 AS id, 2 AS other");
        Path second = writeFile("b.parquet", "SELECT 'x' AS id, 2 AS other");
        assertThatThrownBy(() -> readColumn("id")).hasMessageContainingAll(first.toString(), second.toString());
        assertThat(readColumn("other")).containsExactly(Value.of(2), Value.of(2));
    }

    @Test
    void widensAnIntegerAndARealToADouble() throws IOException {
        writeFile("a.parquet", "SELECT 1::INTEGER AS amount");
        writeFile("b.parquet", "SELECT 0.5::FLOAT AS amount");
        writeFile("c.parquet", "SELECT 0.1::DOUBLE AS amount");
        assertThat(readColumn("amount")).containsExactly(Value.of(1.0), Value.of(0.5), Value.of(0.1));
    }

    @Test
    void nullDirectoryIsNullInAColumnThatIsDeclaredAsANumber() throws IOException {
        writeFile("k=NULL/a.parquet", "SELECT 1 AS id");
        Files.writeString(root.resolve("s/t/_schema.json"), "{\"columns\": {\"k\": \"bigint\"}}");
        assertThat(readColumn("k")).containsExactly(Value.NULL);
    }

    @Test
    void neverRoundsABigintThatIsADoubleInAnotherFile() throws IOException {
        Path file = writeFile("a.parquet", "SELECT 9007199254740993 AS id, 1::BIGINT AS small");
        writeFile("b.parquet", "SELECT 2::DOUBLE AS id, 0.5::DOUBLE AS small");
        assertThat(readColumn("small")).containsExactly(Value.of(1.0), Value.of(0.5));
        assertFails(() -> readColumn("id"), ConnectorErrorCode.FILE_SCHEMA_MISMATCH, file);
        Files.writeString(file.resolveSibling("_schema.json"), "{\"columns\": {\"id\": \"bigint\"}}");
        assertThat(readColumn("id")).containsExactly(Value.of(9007199254740993L), Value.of(2));
    }

    @Test
    void truncatedFileFailsOnlyQueriesOfItsPartition() throws IOException {
        writeFile("p=1/a.parquet", "SELECT 1 AS id");
        Path file = writeFile("p=2/a.parquet", "SELECT 2 AS id");
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 50));
        Table table = getTable();
        assertThat(table.hasExactRowCount()).isFalse();
        assertThat(table.listSplits(table.getColumns(), compare(Operators.EQUAL, 1, SimpleType.BIGINT, Value.of(1))))
                .hasSize(1);
        assertFails(
                () -> table.listSplits(table.getColumns(), compare(Operators.EQUAL, 1, SimpleType.BIGINT, Value.of(2))),
                ConnectorErrorCode.FILE_CORRUPT,
                file);
        assertFails(() -> table.listSplits(List.of(), Expression.TRUE), ConnectorErrorCode.FILE_CORRUPT, file);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"repeat('x', 100000) || i", "repeat('x', 100000) || (i % 2)", "[repeat('x', 100000) || (i % 2)]"
            })
    void boundsBatchesAndSamplesOfLongValues(String expression) throws IOException {
        writeFile("a.parquet", "SELECT %s AS payload FROM range(200) r(i)".formatted(expression));
        Table table = getTable();
        assertThat(table.getSample(table.getColumns()).getLogicalSizeBytes()).isLessThan(1 << 20);
        assertThat(table.getColumnStatistics(table.getColumns().getFirst()).averageSizeBytes())
                .isCloseTo(100_000, withinPercentage(1));
        Split split = table.listSplits(table.getColumns(), Expression.TRUE).getFirst();
        int rowCount = 0;
        try (BatchSource scan =
                catalog.openSplit(table.getHandle(), split, ScanRequest.ofColumns(table.getColumns()))) {
            for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
                assertThat(batch.getLogicalSizeBytes()).isLessThan(3 << 20);
                rowCount += batch.rowCount();
            }
        }
        assertThat(rowCount).isEqualTo(200);
    }

    @Test
    void doesNotOpenATextColumnOfWhichNoRowIsSelected() throws IOException {
        Path file = writeFile("a.parquet", "SELECT 'value ' || i AS payload FROM range(200) r(i)");
        byte[] bytes = Files.readAllBytes(file);
        // The first page header follows the four magic bytes.
        bytes[4] = 0;
        Files.write(file, bytes);

        assertThat(Scans.readSelectedRows(catalog, getTable(), _ -> false)).isEmpty();
        assertFails(
                () -> Scans.readSelectedRows(catalog, getTable(), _ -> true), ConnectorErrorCode.FILE_CORRUPT, file);
    }

    @Test
    void readsPartitionValuesAndSkipsMarkerFiles() throws IOException {
        writeFile("Day=2024-01-01/city=S%C3%A3o%2FPaulo+1%/n=7/000000_0", "SELECT 1 AS id");
        writeFile("Day=2024-01-02/city=__HIVE_DEFAULT_PARTITION__/n=-8/a.parquet", "SELECT 2 AS id");
        writeFile("Day=2024-01-02/city=x/n=1/empty.parquet", "SELECT 3 AS id WHERE false");
        writeFile("_temporary/a.parquet", "SELECT 4 AS id");
        for (String marker : List.of("_SUCCESS", ".a.parquet.crc", "README.md")) {
            Files.writeString(root.resolve("s/t").resolve(marker), "marker");
        }
        Files.createFile(root.resolve("s/t/zero.parquet"));
        Table table = getTable();
        assertThat(Scans.describeColumns(table)).isEqualTo("id integer, day date, city varchar, n bigint");
        assertThat(Scans.readRows(catalog, table))
                .containsExactly(
                        List.of(Value.of(1), Value.of(19723), Value.of("São/Paulo+1%"), Value.of(7)),
                        List.of(Value.of(2), Value.of(19724), Value.NULL, Value.of(-8)));
        assertThat(table.listSplits(table.getColumns(), compare(Operators.EQUAL, 1, SimpleType.DATE, Value.of(19724))))
                .hasSize(1);
        Expression month = new Expression.Call(
                "day", List.of(new Expression.ColumnReference(1, SimpleType.DATE)), SimpleType.BIGINT);
        assertThat(table.listSplits(
                        table.getColumns(),
                        call(Operators.EQUAL, month, new Expression.Literal(SimpleType.BIGINT, Value.of(1)))))
                .hasSize(1);
    }

    @Test
    void readSizeOfASplitCountsOnlyTheScannedColumns() throws IOException {
        writeFile("a.parquet", "SELECT i % 2 AS flag, md5(i::VARCHAR) AS digest FROM range(10000) r(i)");
        Table table = getTable();
        Split whole = table.listSplits(table.getColumns(), Expression.TRUE).getFirst();
        Split narrow = table.listSplits(table.getColumns().subList(0, 1), Expression.TRUE)
                .getFirst();
        assertThat(whole.readSizeBytes()).isEqualTo(whole.sizeBytes()).isEqualTo(narrow.sizeBytes());
        assertThat(narrow.readSizeBytes()).isBetween(1L, narrow.sizeBytes() / 10);
    }

    @Test
    void prunesRowGroupsAndEstimatesAClusteredKey() throws IOException {
        DuckDb.writeParquet(
                root.resolve("s/t/a.parquet"),
                "SELECT i // 4 * 10 AS key FROM range(204800) r(i)",
                "ROW_GROUP_SIZE 2048");
        Table table = getTable();
        assertThat(table.listSplits(
                        table.getColumns(), compare(Operators.LESS_THAN, 0, SimpleType.BIGINT, Value.of(5121))))
                .hasSize(2);
        ColumnStatistics statistics =
                table.getColumnStatistics(table.getColumns().getFirst());
        assertThat(statistics.distinctCount()).isCloseTo(51_200, withinPercentage(15));
        assertThat(statistics.maximum()).isEqualTo(Value.of(511_990));
    }

    @Test
    void seesANewFileAtOnce() throws IOException {
        writeFile("a.parquet", "SELECT 1 AS id");
        assertThat(getTable().getRowCount()).isEqualTo(1);
        writeFile("b.parquet", "SELECT 2 AS id");
        assertThat(getTable().getRowCount()).isEqualTo(2);
    }

    @Test
    void failsWithoutRetryIfAFileChangesOrDisappears() throws IOException {
        Path file = writeFile("a.parquet", "SELECT 1 AS id");
        Table table = getTable();
        Files.setLastModifiedTime(file, FileTime.fromMillis(1));
        assertFails(() -> Scans.readRows(catalog, table), ConnectorErrorCode.FILE_CHANGED, file);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 50));
        assertFails(this::getTable, ConnectorErrorCode.FILE_CORRUPT, file);
        Files.delete(file);
        assertFails(() -> Scans.readRows(catalog, table), ConnectorErrorCode.FILE_MISSING, file);
    }

    @Test
    void failsIfAFileChangesDuringTheScan() throws IOException {
        Path file = writeFile("a.parquet", "SELECT 1 AS id");
        Table table = getTable();
        Split split = table.listSplits(table.getColumns(), Expression.TRUE).getFirst();
        BatchSource scan = catalog.openSplit(table.getHandle(), split, ScanRequest.ofColumns(table.getColumns()));
        Files.setLastModifiedTime(file, FileTime.fromMillis(1));
        assertFails(() -> Scans.readRows(scan), ConnectorErrorCode.FILE_CHANGED, file);
    }

    @Test
    void reachesNothingOutsideItsRoot() throws IOException {
        Path file = writeFile("a.parquet", "SELECT 1 AS id");
        Catalog inner = Scans.createFilesCatalog(
                Files.createDirectories(root.resolve("inner/own")).getParent());
        for (List<String> name : List.of(
                List.of("..", "s"),
                List.of("../s", "t"),
                List.of("own", "../../s/t"),
                List.of("own", file.getParent().toString()))) {
            assertThat(inner.findTable(Scans.SESSION, name.getFirst(), name.getLast()))
                    .isEmpty();
        }
        assertThat(inner.listTables("..")).isEmpty();
    }

    @Test
    void aPartitionValueMustFitItsDeclaredLength() throws IOException {
        Path file = writeFile("country=GBR/a.parquet", "SELECT 1 AS id");
        Files.writeString(root.resolve("s/t/_schema.json"), "{\"columns\": {\"country\": \"varchar(2)\"}}");
        assertFails(() -> Scans.readRows(catalog, getTable()), ConnectorErrorCode.FILE_SCHEMA_MISMATCH, file);
    }

    private static void assertFails(ThrowingCallable action, ConnectorErrorCode code, Path file) {
        assertThatThrownBy(action)
                .hasMessageContaining(file.toString())
                .isInstanceOfSatisfying(BobbinException.class, e -> {
                    assertThat(e.getFailure().name()).isEqualTo(code.name());
                    assertThat(e.getFailure().retryable()).isFalse();
                });
    }

    private Path writeFile(String name, String query) throws IOException {
        Path file = root.resolve("s/t").resolve(name);
        DuckDb.writeParquet(file, query, "");
        return file;
    }

    private List<Value> readColumn(String name) {
        Table table = getTable();
        table.getColumns()
                .forEach(column -> assertThat(table.getColumnStatistics(column)).isNotNull());
        return Scans.readRows(catalog, table, name).stream().map(List::getFirst).toList();
    }

    private Table getTable() {
        return Scans.getTable(catalog, "s", "t");
    }
}
