package dev.bobbin.formats.orc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.FieldColumns;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrcReaderTest {
    private static final String SCHEMA =
            "struct<id:bigint,flag:boolean,tiny:tinyint,skewed:bigint,wide:bigint,falling:int,single:float,ratio:double,"
                    + "price:decimal(12,2),large:decimal(38,4),day:date,time:timestamp,label:string,code:char(4),text:string,bytes:binary,"
                    + "items:array<struct<a:int,b:array<string>>>,tags:map<string,double>,absent:string>";

    @TempDir
    Path root;

    private static List<List<Value>> createRows(int rowCount) {
        SplittableRandom random = new SplittableRandom(7);
        return IntStream.range(0, rowCount)
                .mapToObj(id -> {
                    // Some stripes and batches have no nulls.
                    UnaryOperator<Value> orNull =
                            value -> id % 20_000 < 8000 && random.nextInt(5) == 0 ? Value.NULL : value;
                    Supplier<Value> label = () -> orNull.apply(Value.of("é" + random.nextInt(20)));
                    Supplier<Value> item = () -> orNull.apply(new Value.RowValue(List.of(
                            orNull.apply(Value.of(id / 5)),
                            orNull.apply(new Value.ArrayValue(
                                    Stream.generate(label).limit(id % 3).toList())))));
                    return Stream.concat(
                                    Stream.of(Value.of(id)),
                                    Stream.of(
                                                    Value.of(random.nextBoolean()),
                                                    Value.of((byte) (id / 7)),
                                                    Value.of(
                                                            random.nextInt(id % 2000 < 1000 ? 40 : 400) == 0
                                                                    ? random.nextLong(1L << 50)
                                                                    : random.nextInt(-9, 90)),
                                                    Value.of(random.nextLong() >> (id / 600 % 64)),
                                                    Value.of(-10L * id - random.nextInt(10)),
                                                    Value.of(random.nextFloat()),
                                                    Value.of(random.nextGaussian()),
                                                    Value.of(random.nextInt(-9999, 9999)),
                                                    Value.of(BigInteger.valueOf(random.nextInt())
                                                            .shiftLeft(id / 100 % 90)),
                                                    Value.of(random.nextInt(-30_000, 30_000)),
                                                    Value.of(random.nextLong(-1L << 50, 1L << 50)),
                                                    label.get(),
                                                    Value.of("c" + id % 100),
                                                    Value.of("text " + random.nextLong()),
                                                    new Value.BytesValue(Longs.toByteArray(random.nextLong())),
                                                    new Value.ArrayValue(Stream.generate(item)
                                                            .limit(random.nextInt(3))
                                                            .toList()),
                                                    new Value.MapValue(
                                                            List.of(Value.of("k" + id % 3)),
                                                            List.of(orNull.apply(Value.of(0.5 * id)))),
                                                    Value.NULL)
                                            .map(orNull))
                            .toList();
                })
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"NONE, 0.12", "ZLIB, 0.11", "SNAPPY, 0.12", "ZSTD, 0.12", "LZ4, 0.12", "LZO, 0.12"})
    void readsAllSelectedAndIndexedRowsOfEachType(String codec, String version) throws IOException {
        List<List<Value>> rows = createRows(40_000);
        OrcFiles.writeFile(
                root.resolve("s/t/a.orc"),
                SCHEMA,
                Map.of(
                        "orc.compress",
                        codec,
                        "orc.write.format",
                        version,
                        "orc.compress.size",
                        "8192",
                        "orc.row.index.stride",
                        "1001",
                        "orc.stripe.row.count",
                        "30000"),
                rows);
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");

        assertThat(Scans.describeColumns(table))
                .contains(
                        "tiny tinyint",
                        "single real",
                        "large decimal(38,4)",
                        "time timestamp(6)",
                        "code varchar",
                        "tags map(varchar, double)");
        assertThat(table.listSplits(table.getColumns(), Expression.TRUE)).hasSize(2);
        assertSameRows(Scans.readRows(catalog, table), rows);
        IntPredicate isSelected = row -> row / 9000 % 2 == 1 && row % 3 == 0;
        assertSameRows(
                Scans.readSelectedRows(catalog, table, isSelected),
                IntStream.range(0, rows.size())
                        .filter(isSelected)
                        .mapToObj(rows::get)
                        .toList());
        for (int id : List.of(0, 13_013, 27_500, 39_999)) {
            List<List<Value>> unpruned = readUnprunedRows(catalog, table, 0, Value.of(id));
            assertThat(unpruned)
                    .hasSizeLessThanOrEqualTo(2 * Batch.TARGET_ROW_COUNT)
                    .contains(rows.get(id));
            int firstId = (int) ((Value.LongValue) unpruned.getFirst().getFirst()).value();
            assertSameRows(unpruned, rows.subList(firstId, firstId + unpruned.size()));
        }
    }

    @Test
    void statisticsOfEachTypeKeepTheExtremeValues() throws IOException {
        List<List<Value>> rows = createRows(2500);
        OrcFiles.writeFile(root.resolve("s/t/a.orc"), SCHEMA, Map.of("orc.row.index.stride", "1000"), rows);
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        for (int column : IntStream.range(0, 16).toArray()) {
            Type type = table.getColumns().get(column).type();
            List<List<Value>> sorted = rows.stream()
                    .filter(row -> !Value.isNull(row.get(column)))
                    .sorted((left, right) -> ValueOrder.compare(type, left.get(column), right.get(column)))
                    .toList();
            for (List<Value> row : List.of(sorted.getFirst(), sorted.getLast())) {
                assertThat(readUnprunedRows(catalog, table, column, row.get(column)))
                        .as("%s", type)
                        .contains(row);
            }
        }
        assertThat(Scans.getColumns(table, "tiny", "single", "ratio", "price", "large", "day", "time", "text"))
                .allMatch(column -> table.findColumnBounds(column).isPresent());
    }

    @Test
    void unionFailsOnlyItsOwnColumn() throws IOException {
        OrcFiles.writeFile(
                root.resolve("s/t/a.orc"),
                "struct<choice:uniontype<int,string>,id:int>",
                Map.of(),
                List.of(List.of(Value.NULL, Value.of(1))));
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(Scans.readRows(catalog, table, "id")).containsExactly(List.of(Value.of(1)));
        assertThatThrownBy(() -> Scans.readRows(catalog, table))
                .hasMessageContainingAll("ORC file", "UNION, which is not supported");
    }

    @Test
    void corruptBytesGiveRowsOrANamedError() throws IOException {
        Path original = root.resolve("original.orc");
        OrcFiles.writeFile(original, SCHEMA, Map.of("orc.compress", "NONE"), createRows(40));
        Catalog catalog = Scans.createFilesCatalog(root);
        SplittableRandom random = new SplittableRandom(11);
        int failureCount = 0;
        for (int index = 0; index < 500; index++) {
            byte[] bytes = Files.readAllBytes(original);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            Files.write(Files.createDirectories(root.resolve("s/t" + index)).resolve("a.orc"), bytes);
            try {
                assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t" + index)))
                        .hasSize(40);
            } catch (BobbinException e) {
                assertThat(e.getFailure().name()).isIn("FILE_CORRUPT", "FILE_SCHEMA_MISMATCH", "NOT_SUPPORTED");
                failureCount++;
            }
        }
        assertThat(failureCount).isPositive();
    }

    /** The writer collects statistics only for row indexes. Without them it stores a value count of 0. */
    @ParameterizedTest
    @CsvSource({"orc.create.index, false", "orc.row.index.stride, 0"})
    void ignoresTheStatisticsOfAFileWithoutRowIndexes(String key, String value) throws IOException {
        List<List<Value>> rows = List.of(List.of(Value.of(5)), List.of(Value.NULL));
        OrcFiles.writeFile(root.resolve("s/t/a.orc"), "struct<id:bigint>", Map.of(key, value), rows);
        Catalog catalog = Scans.createFilesCatalog(root);
        assertSameRows(readUnprunedRows(catalog, Scans.getTable(catalog, "s", "t"), 0, Value.of(5)), rows);
    }

    @Test
    void ignoresStringBoundsWithANulCharacter() throws IOException {
        Catalog catalog = createCatalogWithResource("pyarrow-nul-strings.orc");
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(readUnprunedRows(catalog, table, 1, Value.of("eu\0" + 1))).hasSize(3);
        assertThat(readUnprunedRows(catalog, table, 1, Value.of("eu\0" + 9))).hasSize(3);
        assertThat(readUnprunedRows(catalog, table, 0, Value.of(4))).isEmpty();
    }

    /** Spark wrote the file on Java 17, whose EST has a fixed offset. */
    @Test
    void readsTimestampsOfTheWriterZoneEst() throws IOException {
        Catalog catalog = createCatalogWithResource("spark-zone-est.orc");
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), "t")
                        .subList(0, 2))
                .isEqualTo(Stream.of("1900-06-01T12:00:00Z", "2020-06-01T12:00:00Z")
                        .map(text -> List.of(Value.of(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(text)))))
                        .toList());
    }

    @Test
    void readsTrinosTimestampsBefore1970() throws IOException {
        Catalog catalog = createCatalogWithResource("trino-early-timestamps.orc");
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t"), "created"))
                .isEqualTo(Stream.of(
                                "1969-12-31T23:59:58.000001Z",
                                "1955-05-05T10:00:00.000250Z",
                                "1955-05-05T10:00:00.25Z",
                                "1975-05-05T10:00:00.000250Z")
                        .map(text -> List.of(Value.of(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(text)))))
                        .toList());
    }

    @Test
    void aTimestampWithNanosecondsFailsOnlyItsOwnRow() throws IOException {
        List<List<Value>> rows = IntStream.range(0, 20_000)
                .mapToObj(id -> List.of(id == 15_000 ? new Value.Int128Value(id, 1000L << 32) : (Value) Value.of(id)))
                .toList();
        OrcFiles.writeFile(root.resolve("s/t/a.orc"), "struct<time:timestamp>", Map.of(), rows);
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        assertThat(Scans.readSelectedRows(catalog, table, row -> row == 15_001)).containsExactly(rows.get(15_001));

        Column time = table.getColumns().getFirst();
        List<List<Value>> flaggedRows = Scans.readRows(
                catalog,
                table,
                new ScanRequest(
                        List.of(time, time),
                        List.of(0, 1),
                        List.of(),
                        Expression.TRUE,
                        _ -> {},
                        Map.of(1, 0),
                        Map.of()));
        assertSameRows(
                flaggedRows,
                IntStream.range(0, rows.size())
                        .mapToObj(id -> List.<Value>of(Value.of(id == 15_000 ? 0 : id), Value.of(id == 15_000)))
                        .toList());
    }

    @Test
    void readsOneFieldOfANestedRow() throws IOException {
        IntFunction<Value> getLeaf = id -> id % 3 == 0 || id % 5 == 0 || id % 7 == 0 ? Value.NULL : Value.of(id);
        List<List<Value>> rows = IntStream.range(0, 5000)
                .mapToObj(id -> {
                    Value inner =
                            id % 5 == 0 ? Value.NULL : new Value.RowValue(List.of(Value.of("text"), getLeaf.apply(id)));
                    return List.of(id % 3 == 0 ? Value.NULL : new Value.RowValue(List.of(Value.of(-id), inner)));
                })
                .toList();
        OrcFiles.writeFile(
                root.resolve("s/t/a.orc"), "struct<r:struct<a:bigint,b:struct<c:string,d:bigint>>>", Map.of(), rows);
        Catalog catalog = Scans.createFilesCatalog(root);
        Table table = Scans.getTable(catalog, "s", "t");
        List<Column> fields = List.of(table.findFieldColumn(table.getColumns().getFirst(), 1)
                .flatMap(inner -> table.findFieldColumn(inner, 1))
                .orElseThrow());
        ScanRequest request = new ScanRequest(
                FieldColumns.listNarrowRows(fields),
                List.of(0),
                List.of(),
                Expression.TRUE,
                _ -> {},
                Map.of(),
                FieldColumns.indexFields(fields));

        assertSameRows(
                Scans.readRows(catalog.openSplit(
                        table.getHandle(),
                        table.listSplits(fields, Expression.TRUE).getFirst(),
                        request)),
                IntStream.range(0, 5000).mapToObj(getLeaf).map(List::of).toList());
    }

    /** The writer of hive-exec 3.1.3 wrote the file, with proleptic values and without a calendar. */
    @Test
    void readsTheFirstDayOfYear1AsHive3WroteIt() throws IOException {
        Catalog catalog = createCatalogWithResource("hive-3.1-year-1.orc");
        long day = LocalDate.of(1, 1, 1).toEpochDay();
        assertThat(readUnprunedRows(catalog, Scans.getTable(catalog, "s", "t"), 0, Value.of(day)))
                .contains(List.of(Value.of(day), Value.of(TimeUnit.DAYS.toMicros(day))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"d", "t"})
    void refusesOnlyTheEarlyValueOfAFileThatShowsNoCalendar(String column) throws IOException {
        Catalog catalog = createCatalogWithResource("hive-3.1-year-1200.orc");
        Table table = Scans.getTable(catalog, "s", "t");
        assertThatThrownBy(() -> Scans.readRows(catalog, table, column))
                .hasMessageContainingAll("before 1582-10-15", "calendar");
        assertThat(Scans.readSelectedRows(catalog, table, row -> row == 1)).hasSize(1);
    }

    /** The days are Julian 0001-01-01 and 1200-03-01. Hive 2.3 has the writer version 5, and Spark 2.4 has 6. */
    @ParameterizedTest
    @CsvSource({
        "date, -719164, 6, other, 0001-01-01",
        "timestamp, -719164, 7, other, 0001-01-01",
        "date, -281170, 5, other, 1200-03-01",
        "date, -281170, 6, org.apache.spark.version, 1200-03-01"
    })
    void convertsTheValuesOfAJulianWriterThatNamesNoCalendar(
            String type, long day, int writerVersion, String key, LocalDate expected) throws IOException {
        long unitsPerDay = type.equals("date") ? 1 : TimeUnit.DAYS.toMicros(1);
        Path file = root.resolve("s/t/a.orc");
        OrcFiles.writeFile(
                file,
                "struct<d:%s>".formatted(type),
                Map.of("orc.compress", "NONE"),
                List.of(List.of(Value.of(day * unitsPerDay))));
        OrcFiles.removeCalendar(file, writerVersion, key);
        Catalog catalog = Scans.createFilesCatalog(root);
        assertThat(Scans.readRows(catalog, Scans.getTable(catalog, "s", "t")))
                .containsExactly(List.of(Value.of(expected.toEpochDay() * unitsPerDay)));
    }

    private Catalog createCatalogWithResource(String name) throws IOException {
        Files.write(
                Files.createDirectories(root.resolve("s/t")).resolve(name),
                Resources.toByteArray(Resources.getResource("orc/" + name)));
        return Scans.createFilesCatalog(root);
    }

    private static List<List<Value>> readUnprunedRows(Catalog catalog, Table table, int column, Value value) {
        ScanRequest all = ScanRequest.ofColumns(table.getColumns());
        return Scans.readRows(
                catalog,
                table,
                new ScanRequest(
                        all.columns(),
                        all.outputColumns(),
                        List.of(),
                        TestPredicates.compare(
                                Operators.EQUAL,
                                column,
                                all.columns().get(column).type(),
                                value),
                        _ -> {}));
    }

    private static void assertSameRows(List<List<Value>> actual, List<List<Value>> expected) {
        Streams.forEachPair(
                actual.stream(),
                expected.stream(),
                (row, expectedRow) -> assertThat(row).isEqualTo(expectedRow));
        assertThat(actual.size()).isEqualTo(expected.size());
    }
}
