package dev.bobbin.connectors.hive;

import static dev.bobbin.connectors.hive.FakeMetastore.JSON;
import static dev.bobbin.connectors.hive.FakeMetastore.PARQUET;
import static dev.bobbin.connectors.hive.FakeMetastore.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.bobbin.connectors.hive.serde.HiveValues;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.text.NestedValueCounter;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.formats.text.TextFile;
import dev.bobbin.formats.text.TextLines;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.DirectoryCatalog;
import dev.bobbin.spi.HiddenColumns;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.View;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import io.airlift.compress.v3.lzo.LzoHadoopStreams;
import io.airlift.compress.v3.lzo.LzopHadoopStreams;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HiveCatalogTest {
    @TempDir
    Path root;

    private FakeMetastore metastore;

    private Path createTable(List<String> format, String columns) throws IOException {
        metastore = new FakeMetastore(root, format, columns);
        return metastore.addPartition(format, columns, Map.of()).resolve("000000_0");
    }

    private String readRows(String... columns) {
        return metastore.readRows(columns);
    }

    @Test
    void findsATableByItsOwnDirectoryAndByThatOfAPartition() {
        metastore = new FakeMetastore(root, FakeMetastore.PARQUET, "a int");
        metastore.addPartitionAt("s3://lake/orders/data");
        metastore.addPartitionAt("s3://other/day");
        DirectoryCatalog catalog = (DirectoryCatalog) metastore.createCatalog();

        assertThat(catalog.findTablesByDirectory(
                        directory -> directory.startsWith("s3://lake") || directory.contains(root.toString())))
                .hasSize(2)
                .containsEntry("s3://lake/orders/data", "s.t");
    }

    @ParameterizedTest
    @CsvSource({
        "transactional, TRUE, ACID",
        "projection.enabled, true, projection",
        "spark.sql.sources.provider, delta, delta",
        "storage_handler, HBase, HBase",
        "serialization.encoding, GBK, GBK",
        "timestamp.formats, millis, millis",
        "mapping.a, b, mapping.a"
    })
    void refusesUnsupportedFeaturesByName(String key, String value, String expected) throws IOException {
        createTable(TEXT, "a int");
        metastore.parameters.put(key, value);
        assertThatThrownBy(this::readRows).hasMessageContainingAll("s.t uses", expected, "not supported");
    }

    @Test
    void unsupportedPartitionFailsOnlyItsOwnQueries() throws IOException {
        Files.writeString(createTable(TEXT, "a int"), "7");
        metastore.addPartition(List.of("AvroContainerInputFormat", "AvroSerDe"), "a int", Map.of());
        assertThatThrownBy(this::readRows).hasMessageContaining("AvroSerDe");
        Catalog catalog = metastore.createCatalog();
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(Scans.readRows(
                        catalog,
                        table.applyFilter(new Pushdown.Selection(
                                        table.getColumns(),
                                        TestPredicates.compare(Operators.EQUAL, 1, SimpleType.INTEGER, Value.of(1))))
                                .orElseThrow()
                                .table()))
                .hasSize(1);
    }

    @Test
    void roundsTimestampsTruncatesTextAndMatchesByNameOrPosition() throws IOException {
        DuckDb.writeParquet(
                createTable(PARQUET, "time timestamp; name varchar(2); code char(4); renamed bigint"),
                "SELECT TIMESTAMP '1969-12-31 23:59:59.9985' AS time, 'ééé' AS name, 'a ' AS code, 7 AS id",
                "");
        assertThat(readRows()).isEqualTo("[[-1000, éé, a, NULL, 1]]");
        metastore.settings.putAll(
                Map.of("hive.parquet.use-column-names", "false", "hive.timestamp-precision", "MICROSECONDS"));
        assertThat(readRows()).isEqualTo("[[-1500, éé, a, 7, 1]]");
    }

    @Test
    void sessionOverridesTheOptionsOfItsCatalog() throws IOException {
        DuckDb.writeParquet(
                createTable(PARQUET, "time timestamp; renamed bigint"),
                "SELECT TIMESTAMP '1969-12-31 23:59:59.9985' AS time, 7 AS id",
                "");
        Catalog catalog = metastore.createCatalog();
        String name = Scans.getTable(catalog, "s", "t").getHandle().catalog();
        Session session = Session.of("user", null, null, 0)
                .withProperties(Map.of(
                        name + ".timestamp_precision", "MICROSECONDS", name + ".parquet_use_column_names", "False"));

        assertThat(Scans.readRows(catalog, catalog.findTable(session, "s", "t").orElseThrow(), "time", "renamed"))
                .containsExactly(List.of(Value.of(-1500L), Value.of(7L)));
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), "time", "renamed"))
                .containsExactly(List.of(Value.of(-1000L), Value.NULL));
    }

    @Test
    void matchesGeneratedParquetNamesByNameUnlessTheTableRequestsPositions() throws IOException {
        DuckDb.writeParquet(createTable(PARQUET, "_col1 int"), "SELECT 1 AS _col0, 2 AS _col1", "");
        assertThat(readRows("_col1")).isEqualTo("[[2]]");
        metastore.parameters.put("parquet.column.index.access", "true");
        assertThat(readRows("_col1")).isEqualTo("[[1]]");
    }

    @Test
    void refusesAMissingColumnThatHasADefaultInSpark() throws IOException {
        DuckDb.writeParquet(createTable(PARQUET, "a int; b int; c int"), "SELECT 1 AS a", "");
        metastore.parameters.put("spark.sql.sources.schema.part.0", """
                {"fields": [{"name": "a", "metadata": {"EXISTS_DEFAULT": "4"}}, {"name": "B", "metadata":""");
        metastore.parameters.put("spark.sql.sources.schema.part.1", """
                {"EXISTS_DEFAULT": "5"}}, {"name": "c", "metadata": {"EXISTS_DEFAULT": "NULL"}}]}""");
        assertThat(readRows("a", "c")).isEqualTo("[[1, NULL]]");
        assertThatThrownBy(() -> readRows("b")).hasMessageContaining("column b, whose DEFAULT");
    }

    @Test
    void refusesASparkTableWhosePartitionsAreNotRegistered() throws IOException {
        DuckDb.writeParquet(createTable(PARQUET, "a int"), "SELECT 7 AS a", "");
        metastore.parameters.put("spark.sql.sources.provider", "PARQUET");
        assertThatThrownBy(this::readRows).hasMessageContaining("MSCK REPAIR TABLE");
        metastore.parameters.put("spark.sql.partitionProvider", "catalog");
        assertThat(readRows("a")).isEqualTo("[[7]]");
    }

    @Test
    void refusesSparksCollations() throws IOException {
        DuckDb.writeParquet(createTable(PARQUET, "a string"), "SELECT 'x' AS a", "");
        String schema = """
                {"fields": [{"name": "a", "metadata": {"__COLLATIONS": {"a": "spark.%s"}}}]}""";
        metastore.parameters.put("spark.sql.sources.schema", schema.formatted("UTF8_BINARY"));
        assertThat(readRows("a")).isEqualTo("[[x]]");
        metastore.parameters.put("spark.sql.sources.schema", schema.formatted("UTF8_LCASE"));
        assertThatThrownBy(this::readRows).hasMessageContaining("collation spark.UTF8_LCASE");
    }

    @Test
    void overflowsDateFieldsInTextButNotInPartitionValues() throws IOException {
        Files.writeString(createTable(TEXT, "a date; b timestamp"), "1970-02-30,1970-01-01 24:00:00");
        assertThat(readRows("a", "b")).isEqualTo("[[60, 86400000000]]");
        assertThat(HiveValues.parsePartitionValue(SimpleType.DATE, "1970-02-30"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"s3a://bucket/one/two", "s3a://bucket//one///two"})
    void readsALocationWithRepeatedSlashes(String directory) throws IOException {
        metastore = new FakeMetastore(root, TEXT, "a int");
        metastore.addPartitionAt("s3a://bucket//one///two/");
        FileStorage local = new LocalStorage();
        FileEntry file = local.describeFile(
                Files.writeString(root.resolve("object"), "7").toString());
        metastore.settings.put("hive.recursive-directories", "true");
        Catalog catalog = metastore.createCatalog(Reflection.newProxy(
                FileStorage.class, (_, method, arguments) -> switch (method.getName()) {
                    case "listFiles" -> arguments[0].equals(directory) ? List.of(file) : List.of();
                    case "describeFile" ->
                        local.describeFile(root.resolve("absent").toString());
                    default -> method.invoke(local, arguments);
                }));
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), "a"))
                .containsExactly(List.of(Value.of(7)));
    }

    @Test
    void refusesSparksFileFilters() throws IOException {
        createTable(PARQUET, "a int");
        metastore.serdeParameters.put("pathGlobFilter", "*.parquet");
        assertThatThrownBy(this::readRows).hasMessageContaining("Spark's option pathGlobFilter");
    }

    @Test
    void refusesTheModificationTimeOfALocationThatIsAFile() throws IOException {
        metastore = new FakeMetastore(root, TEXT, "a int");
        metastore.addPartitionAt(Files.writeString(root.resolve("file"), "7").toString());
        assertThatThrownBy(() -> Scans.getTable(metastore.createCatalog(), "s", "t")
                        .listSplits(List.of(HiddenColumns.FILE_MODIFIED_TIME), Expression.TRUE))
                .hasMessageContaining("is not a directory");
    }

    @Test
    void readsALocationThatNamesOneObject() throws IOException {
        metastore = new FakeMetastore(root, TEXT, "a int");
        Files.writeString(root.resolve("object"), "7");
        List.of("s3://bucket/object", "s3://bucket/absent", "s3://bucket/").forEach(metastore::addPartitionAt);
        FileStorage local = new LocalStorage();
        Catalog catalog = metastore.createCatalog(Reflection.newProxy(
                FileStorage.class, (_, method, arguments) -> switch (method.getName()) {
                    case "listFiles" -> List.of();
                    case "describeFile" ->
                        local.describeFile(((String) arguments[0]).replace("s3://bucket", root.toString()));
                    default -> method.invoke(local, arguments);
                }));
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), "a"))
                .containsExactly(List.of(Value.of(7)));
    }

    @Test
    void readsAthenasNumericDatesAndTimestampsInCsv() throws IOException {
        Files.writeString(
                createTable(FakeMetastore.CSV, "a date; b timestamp"),
                "18276,1579059880123\n1970-01-02,1970-01-01 00:00:01\n" + Long.MAX_VALUE + "," + Long.MIN_VALUE);
        assertThat(readRows("a", "b")).isEqualTo("[[18276, 1579059880123000], [1, 1000000], [NULL, NULL]]");
    }

    @Test
    void readsTheNonFiniteNumbersThatHiveWritesInJson() throws IOException {
        Files.writeString(createTable(JSON, "a double; b double"), "{\"a\":NaN,\"b\":-Infinity}");
        assertThat(readRows("a", "b")).isEqualTo("[[NaN, -Infinity]]");
    }

    @ParameterizedTest
    @CsvSource({"lzo", "lzo_deflate"})
    void readsTextCompressedWithLzo(String extension) throws IOException {
        Path file = createTable(TEXT, "a int").resolveSibling("000000_0." + extension);
        try (OutputStream output = (extension.equals("lzo") ? new LzopHadoopStreams() : new LzoHadoopStreams())
                .createOutputStream(Files.newOutputStream(file))) {
            output.write("1\n2\n".getBytes(UTF_8));
        }
        assertThat(readRows("a")).isEqualTo("[[1], [2]]");
    }

    @Test
    void subdirectoriesAndMissingDirectoriesNeedASetting() throws IOException {
        Path file = Files.writeString(createTable(TEXT, "a int"), "1");
        Files.writeString(
                Files.createDirectory(file.resolveSibling("HIVE_UNION_SUBDIR_1"))
                        .resolve("000000_0"),
                "2");
        Files.writeString(file.resolveSibling("_SUCCESS"), "3");
        assertThatThrownBy(this::readRows).hasMessageContaining("hive.recursive-directories");
        metastore.settings.put("hive.recursive-directories", "true");
        assertThat(readRows("a")).isEqualTo("[[1], [2]]");
        metastore.settings.put("hive.recursive-directories", "false");
        Files.delete(metastore.addPartition(TEXT, "a int", Map.of()));
        assertThatThrownBy(this::readRows).hasMessageContaining("hive.ignore-absent-partitions");
        metastore.settings.put("hive.ignore-absent-partitions", "true");
        assertThat(readRows("a")).isEqualTo("[[1]]");
    }

    @Test
    void skipsHeadersAndFootersAndRefusesAnUnrelatedOlderType() throws IOException {
        Files.writeString(createTable(TEXT, "a int"), "title\r\na\r1\n2\r\ntotal");
        metastore.parameters.putAll(Map.of("skip.header.line.count", "2", "skip.footer.line.count", "1"));
        assertThat(readRows("a")).isEqualTo("[[1], [2]]");
        Files.writeString(metastore.addPartition(TEXT, "a date", Map.of()).resolve("000000_0"), "\n\n2020-01-01\n\n");
        assertThatThrownBy(this::readRows)
                .hasMessageContaining("Column a is integer in the table, but date in the partition");
    }

    @Test
    void rangesOfATextFileHaveEachLineOnce() throws IOException {
        FileStorage storage = new LocalStorage();
        FileEntry entry = storage.describeFile(Files.writeString(root.resolve("lines"), "\uFEFFé\r\n\r\nab\r\rc\n\néé")
                .toString());
        for (long boundary = 4; boundary < entry.sizeBytes(); boundary++) {
            List<String> lines = new ArrayList<>();
            for (RowRange range : List.of(new RowRange(0, boundary), new RowRange(boundary, RowRange.ALL.end()))) {
                try (TextFile file = new TextFile(storage, entry)) {
                    new TextLines(file, range)
                            .forEachRemaining(line ->
                                    lines.add(new String(line.data(), line.start(), line.end() - line.start(), UTF_8)));
                }
            }
            assertThat(lines).containsExactly("é", "", "ab", "", "c", "", "éé");
        }
    }

    @Test
    void readsJsonByNameAndNamesAMalformedLine() throws IOException {
        Files.writeString(
                createTable(JSON, "id int; price decimal(18,2); detail struct<a:map<int,array<date>>>; raw string"),
                """
                {"other": [{}], "PRICE": 1234567890123456.785, "id": "7", "detail": {"A": {"3": ["1970-01-02", null]}}, "raw": {"k": [1]}}
                {"price": "none"}
                """);
        assertThat(readRows("id", "raw", "detail"))
                .isEqualTo(
                        "[[7, {\"k\":[1]}, RowValue[fields=[MapValue[keys=[3], values=[ArrayValue[elements=[1, NULL]]]]]]], [NULL, NULL, NULL]]");
        assertThatThrownBy(this::readRows).hasMessageContaining("line 2: the value of price is not a decimal(18,2)");
        metastore.parameters.put("skip.footer.line.count", "1");
        assertThat(readRows("price")).isEqualTo("[[123456789012345679]]");
    }

    @Test
    void anInvalidJsonValueFailsOnlyItsOwnRow() throws IOException {
        Files.writeString(createTable(JSON, "id int; days array<struct<day:date>>"), """
                {"days": [{"day": "pending"}, {"day": "1970-01-02"}], "id": 1}
                {"days": [], "id": 2}
                """);
        Catalog catalog = metastore.createCatalog();
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(Scans.readSelectedRows(catalog, table, row -> row == 1)).hasSize(1);
        List<Column> columns = Scans.getColumns(table, "id", "days", "days");
        assertThat(Scans.readRows(
                        catalog,
                        table,
                        new ScanRequest(
                                columns, List.of(0, 2), List.of(), Expression.TRUE, _ -> {}, Map.of(2, 1), Map.of())))
                .containsExactly(List.of(Value.of(1), Value.of(true)), List.of(Value.of(2), Value.of(false)));
    }

    @ParameterizedTest
    @CsvSource({"false, ''", "false, \\N", "true, {}", "true, null"})
    void refusesARowWithMoreNestedValuesThanTheHeapAllows(boolean isJson, String element) throws IOException {
        String type = IntStream.range(0, 1000)
                .mapToObj(index -> "f" + index + ":int")
                .collect(Collectors.joining(",", "items array<struct<", ">>"));
        Path file = createTable(isJson ? JSON : TEXT, type);
        IntFunction<String> formatRow = elementCount -> isJson
                ? "{\"items\": [" + (element + ",").repeat(elementCount) + "{}]}"
                : (element + "\2").repeat(elementCount);
        Files.writeString(file, formatRow.apply(Math.toIntExact(NestedValueCounter.MAX_COUNT / 502 - 1)));
        Catalog catalog = metastore.createCatalog();
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t")).size())
                .isEqualTo(1);
        Files.writeString(file, formatRow.apply(Math.toIntExact(NestedValueCounter.MAX_COUNT / 500 + 1)));
        assertThatThrownBy(this::readRows).hasMessageContaining("nested values");
    }

    @Test
    void estimatesFromStoredStatisticsButNeverCountsWithThem() throws IOException {
        metastore = new FakeMetastore(root, TEXT, "a int");
        Files.writeString(
                metastore
                        .addPartition(TEXT, "a int", Map.of("numRows", "500", "totalSize", "2"))
                        .resolve("000000_0"),
                "1\n2\n");
        metastore.parameters.put("spark.sql.statistics.colStats.a.distinctCount", "77");
        Table table = Scans.getTable(metastore.createCatalog(), "s", "t");
        assertThat(table.getRowCount()).isEqualTo(1000);
        assertThat(table.hasExactRowCount()).isFalse();
        assertThat(table.getColumnStatistics(table.getColumns().getFirst()).distinctCount())
                .isEqualTo(77);
    }

    @Test
    void decodesATrinoView() throws IOException {
        createTable(TEXT, "dummy string");
        metastore.viewText =
                "/* Presto View: %s */".formatted(Base64.getEncoder().encodeToString("""
                {"originalSql": "TABLE u", "catalog": "c", "schema": "s", "owner": "creator", "runAsInvoker": false,
                 "columns": [{"name": "a", "type": "row(\\"b\\" timestamp(3) with time zone)", "comment": "text"}, {"name": "pair", "type": "row(integer,varchar(2))"}]}""".getBytes(UTF_8)));
        assertThat(metastore.createCatalog().findView("s", "t"))
                .contains(new View(
                        "TABLE u",
                        List.of(
                                new Column(
                                        "a", new RowType(List.of(new RowType.Field("b", new TimestampType(3, true))))),
                                new Column("pair", RowType.of(List.of(SimpleType.INTEGER, new VarcharType(2))))),
                        "c",
                        "s",
                        "owner",
                        null,
                        Map.of("a", "text")));
        assertThat(metastore.createCatalog().findTable(Scans.SESSION, "s", "t")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "date, 1-01-01, -719162",
        "date, -0001-01-01, -719893",
        "date, +10000-01-01, 2932897",
        "date, 999999999-01-01, NULL",
        "date, 1970-01-02 10:00:00+00, 1",
        "date, 1970-01-02 24:00:00, 1",
        "date, 1970-01-02T10:00:00Z, 1",
        "timestamp, 1-01-01 00:00:00, -62135596800000000",
        "timestamp, 999999-01-01 00:00:00, NULL"
    })
    void readsYearsOfAnyLengthAndIgnoresTheTextAfterADate(String type, String text, String expected)
            throws IOException {
        Files.writeString(createTable(TEXT, "a " + type), text);
        assertThat(readRows("a")).isEqualTo("[[" + expected + "]]");
    }

    @Test
    void bindsHivesInternalJsonKeysByPosition() throws IOException {
        Files.writeString(createTable(JSON, "_col3 int; b int; c struct<x:int,y:int>; d int"), """
                {"_col1": 2, "_col2": {"_col1": 4}, "_col3": 1, "_col99999999999": 5}""");
        assertThat(readRows("b", "c", "d")).isEqualTo("[[2, RowValue[fields=[NULL, 4]], NULL]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "row(integer, interval day to second)",
                "row(\"interval\" date, \"orderId\" integer, interval year to month)"
            })
    void decodesTheRowTypesOfATrinoView(String type) throws IOException {
        createTable(TEXT, "dummy string");
        String json = "{\"originalSql\": \"TABLE u\", \"columns\": [{\"name\": \"a\", \"type\": \"%s\"}]}"
                .formatted(type.replace("\"", "\\\""));
        metastore.viewText =
                "/* Presto View: %s */".formatted(Base64.getEncoder().encodeToString(json.getBytes(UTF_8)));
        Column column = metastore
                .createCatalog()
                .findView("s", "t")
                .orElseThrow()
                .columns()
                .getFirst();
        assertThat(TypeNames.getQuotedName(column.type())).isEqualTo(type);
    }
}
