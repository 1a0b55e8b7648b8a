package dev.bobbin.connectors.iceberg.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.change.CreateTable;
import dev.bobbin.connectors.iceberg.commit.ChangePayload;
import dev.bobbin.connectors.iceberg.schema.IcebergProperties;
import dev.bobbin.connectors.iceberg.schema.SchemaConverter;
import dev.bobbin.connectors.iceberg.schema.TableDefinitions;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableWriter;
import dev.bobbin.spi.write.WritePlan;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes random values, and checks the files with DuckDB, Bobbin's reader and the Iceberg library. */
class IcebergWriterTest {
    private static final List<Type> PRIMITIVE_TYPES = List.of(
            SimpleType.BOOLEAN,
            SimpleType.INTEGER,
            SimpleType.BIGINT,
            SimpleType.REAL,
            SimpleType.DOUBLE,
            SimpleType.DATE,
            SimpleType.UUID,
            SimpleType.VARBINARY,
            VarcharType.VARCHAR,
            new DecimalType(9, 2),
            new DecimalType(18, 0),
            new DecimalType(19, 3),
            new DecimalType(38, 10),
            new TimeType(6, false),
            new TimestampType(6, false),
            new TimestampType(6, true),
            new TimestampType(9, false));
    private static final List<Type> NESTED_TYPES = List.of(
            new ArrayType(new ArrayType(SimpleType.BIGINT)),
            new MapType(
                    VarcharType.VARCHAR,
                    new RowType(List.of(new RowType.Field("a", new ArrayType(SimpleType.BOOLEAN))))),
            new RowType(List.of(
                    new RowType.Field("a", SimpleType.DOUBLE),
                    new RowType.Field("b", new RowType(List.of(new RowType.Field("c", VarcharType.VARCHAR)))))));

    @TempDir
    Path warehouse;

    private Lakehouse lake;

    @BeforeEach
    void createSchema() {
        lake = Lakehouse.connect(Map.of("type", "iceberg", "location", warehouse.toString()));
        lake.createSchema("s");
    }

    /** With 300 distinct values and then only new ones, a chunk starts with a dictionary and ends without. */
    @ParameterizedTest
    @CsvSource({
        "zstd, true, 40000, 300, 7",
        "snappy, false, 5000, 3, 0",
        "gzip, false, 33, 1000000, 2",
        "lz4, true, 3000, 1, 500",
        "zstd, true, 600, 1000000, 0",
        "uncompressed, true, 100, 5, 1"
    })
    void writesEveryTypeSoThatDuckDbReadsTheSameRows(
            String codec, String delta, int rowCount, int distinctCount, int nullPeriod) throws Exception {
        List<Type> types =
                Stream.concat(PRIMITIVE_TYPES.stream(), NESTED_TYPES.stream()).toList();
        SplittableRandom random = new SplittableRandom(rowCount);
        List<List<Value>> rows = IntStream.range(0, rowCount)
                .mapToObj(row -> types.stream()
                        .map(type -> createValue(
                                type,
                                new SplittableRandom(row < 33_000 ? random.nextInt(distinctCount) : row),
                                nullPeriod))
                        .toList())
                .toList();
        WritePlan plan = beginTable(types);
        FileLayout layout = getLayout(
                plan,
                Map.of(TableProperties.PARQUET_COMPRESSION, codec, TableDefinitions.DELTA_ENCODING_PROPERTY, delta));
        List<byte[]> files = writeBatches(plan, layout, Long.MAX_VALUE, rows);
        WrittenFile file = RecordCodec.decode(Iterables.getOnlyElement(files), WrittenFile.class);
        lake.execute(new Write(plan.handle(), files));

        assertThat(lake.readRows("t").equals(rows)).isTrue();
        assertThat(DuckDb.readParquet(
                                Path.of(file.location()), lake.getTable("t").getColumns())
                        .equals(rows))
                .isTrue();
        assertMetrics(layout.getSchema(), file.toDataFile(layout.getSpec()), rows);
    }

    private static void assertMetrics(Schema schema, DataFile file, List<List<Value>> rows) {
        for (int column = 0; column < PRIMITIVE_TYPES.size(); column++) {
            var field = schema.columns().get(column);
            int index = column;
            List<Object> values = rows.stream()
                    .map(row -> IcebergTypes.toObject(field.type(), row.get(index)))
                    .filter(Objects::nonNull)
                    .toList();
            List<Object> ordered = values.stream()
                    .filter(value -> !value.toString().equals("NaN"))
                    .toList();
            assertThat(file.valueCounts()).containsEntry(field.fieldId(), (long) rows.size());
            assertThat(file.nullValueCounts()).containsEntry(field.fieldId(), (long) rows.size() - values.size());
            assertThat(file.nanValueCounts().getOrDefault(field.fieldId(), 0L))
                    .isEqualTo(values.size() - ordered.size());
            assertThat(file.lowerBounds().containsKey(field.fieldId())).isEqualTo(!ordered.isEmpty());
            Object lower =
                    Conversions.fromByteBuffer(field.type(), file.lowerBounds().get(field.fieldId()));
            Object upper =
                    Conversions.fromByteBuffer(field.type(), file.upperBounds().get(field.fieldId()));
            // The specification orders UUIDs by unsigned bytes, which their text does too.
            Comparator<Object> order = lower instanceof UUID
                    ? Comparator.comparing(Object::toString)
                    : Comparators.forType(field.type().asPrimitiveType());
            assertThat(ordered)
                    .as(field.toString())
                    .allMatch(value -> order.compare(lower, value) <= 0 && order.compare(value, upper) <= 0);
        }
    }

    @Test
    void refusesATruncatedDecimalBeyondItsPrecisionLikeTheIcebergLibrary() throws IOException {
        WritePlan plan = beginTable(List.of(new DecimalType(4, 2)), "truncate(c0, 10)");
        assertThatThrownBy(() -> lake.writeRows(plan, List.of(List.of(Value.of(-9999L)))))
                .hasMessageContaining("-100.00 is out of range for decimal(4,2)");

        PartitionSpec spec = getLayout(plan, Map.of()).getSpec();
        DataFile file = DataFiles.builder(spec)
                .withPath("data.parquet")
                .withFileSizeInBytes(1)
                .withRecordCount(1)
                .withPartitionValues(List.of("-100.00"))
                .build();
        try (ManifestWriter<DataFile> manifest =
                ManifestFiles.write(2, spec, new InMemoryOutputFile("manifest.avro"), 1L)) {
            assertThatThrownBy(() -> manifest.add(file)).hasStackTraceContaining("too large: -100.00");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "%s",
                "year(%s)",
                "month(%s)",
                "day(%s)",
                "hour(%s)",
                "bucket(%s, 7)",
                "truncate(%s, 10)",
                "void(%s)"
            })
    void partitionsLikeTheIcebergLibrary(String pattern) {
        int testedTypeCount = 0;
        for (Type type : PRIMITIVE_TYPES) {
            var icebergType = new SchemaConverter(true)
                    .toSchema(List.of(new ColumnDefinition("c0", type, true, null)))
                    .findType("c0");
            String libraryName = pattern.equals("%s")
                    ? "identity"
                    : pattern.replace("(%s)", "").replaceFirst("\\(%s, (\\d+)\\)", "[$1]");
            @SuppressWarnings("unchecked")
            Transform<Object, ?> transform = (Transform<Object, ?>) Transforms.fromString(libraryName);
            if (!transform.canTransform(icebergType)) {
                assertThatThrownBy(() -> beginTable(List.of(type), pattern.formatted("c0")))
                        .hasMessageStartingWith("Invalid partitioning");
                continue;
            }
            testedTypeCount++;
            List<List<Value>> rows = IntStream.range(0, 12)
                    .mapToObj(seed -> List.of(createValue(type, new SplittableRandom(seed % 8), 5)))
                    .toList();
            WritePlan plan = beginTable(List.of(type), pattern.formatted("c0"));
            Write write = lake.writeRows(plan, rows);
            PartitionSpec spec = getLayout(plan, Map.of()).getSpec();
            assertThat(write.files().stream()
                            .map(file -> RecordCodec.decode(file, WrittenFile.class)
                                    .toDataFile(spec)
                                    .partition()
                                    .get(0, Object.class)))
                    .as(type.toString())
                    .containsExactlyInAnyOrderElementsOf(rows.stream()
                            .<Object>map(row -> transform
                                    .bind(icebergType)
                                    .apply(IcebergTypes.toObject(icebergType, row.getFirst())))
                            .distinct()
                            .toList());
            lake.execute(write);
            assertThat(lake.readRows("t")).containsExactlyInAnyOrderElementsOf(rows);
            assertThat(IcebergProperties.of(lake.catalog()
                                    .findTableDefinition(Scans.SESSION, "s", "t")
                                    .orElseThrow())
                            .partitioning())
                    .containsExactly(pattern.formatted("c0"));
            lake.execute(lake.prepareDrop("t"));
        }
        assertThat(testedTypeCount).isGreaterThanOrEqualTo(3);
    }

    @Test
    void rollsAHotPartitionAtTheTargetSizeAndKeepsOneFileForEachOtherUnderMemoryPressure() {
        long targetBytes = 400_000;
        SplittableRandom random = new SplittableRandom(1);
        List<List<Value>> rows = IntStream.range(0, 400_000)
                .mapToObj(_ -> List.<Value>of(
                        Value.of(random.nextBoolean() ? 0 : random.nextInt(50)), Value.of(random.nextLong())))
                .toList();
        WritePlan plan = beginTable(List.of(SimpleType.BIGINT, SimpleType.BIGINT), "c0");
        List<byte[]> encoded = writeBatches(
                plan,
                getLayout(plan, Map.of(TableProperties.WRITE_TARGET_FILE_SIZE_BYTES, "" + targetBytes)),
                1 << 20,
                rows);
        Map<Boolean, List<WrittenFile>> filesByIsHot = encoded.stream()
                .map(file -> RecordCodec.decode(file, WrittenFile.class))
                .collect(Collectors.partitioningBy(file -> file.partition().equals(List.of(Value.of(0)))));

        assertThat(filesByIsHot.get(false))
                .hasSize(49)
                .anyMatch(file -> file.splitOffsets().size() > 1);
        List<WrittenFile> hotFiles = filesByIsHot.get(true);
        assertThat(hotFiles.subList(0, hotFiles.size() - 1))
                .hasSizeGreaterThan(1)
                .allMatch(file -> file.sizeBytes() >= targetBytes && file.sizeBytes() < 2 * targetBytes);
        lake.execute(new Write(plan.handle(), encoded));
        assertThat(Set.copyOf(lake.readRows("t")).equals(Set.copyOf(rows))).isTrue();
    }

    @Test
    void abortRemovesFinishedAndStartedFiles() throws IOException {
        WritePlan plan = beginTable(List.of(SimpleType.BIGINT), "c0");
        TableWriter writer = lake.catalog().openWriter(plan.handle(), 20_000);
        writer.append(Lakehouse.toBatch(
                plan.columns(),
                IntStream.range(0, 50_000)
                        .mapToObj(row -> List.<Value>of(Value.of(row % 40)))
                        .toList()));
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isNotEmpty();
        writer.abort();
        assertThat(Lakehouse.listFiles(warehouse, ".parquet")).isEmpty();
    }

    @Test
    void reportsTheBytesThatAScanOfSomeColumnsReads() {
        SplittableRandom random = new SplittableRandom(1);
        List<List<Value>> rows = IntStream.range(0, 1000)
                .mapToObj(_ -> List.<Value>of(Value.of(0), new Value.ArrayValue(List.of(Value.of(random.nextLong())))))
                .toList();
        lake.execute(lake.writeRows(beginTable(List.of(SimpleType.BIGINT, new ArrayType(SimpleType.BIGINT))), rows));
        Table table = lake.getTable("t");
        Split narrow =
                table.listSplits(Scans.getColumns(table, "c0"), Expression.TRUE).getFirst();
        Split wide =
                table.listSplits(Scans.getColumns(table, "c1"), Expression.TRUE).getFirst();
        assertThat(narrow.readSizeBytes()).isLessThan(narrow.sizeBytes() / 10);
        assertThat(wide.readSizeBytes()).isGreaterThan(wide.sizeBytes() / 2);
    }

    @Test
    void refusesNullInARequiredColumn() {
        TableDefinition definition = Lakehouse.defineTable(
                List.of(new ColumnDefinition("id", SimpleType.BIGINT, false, null)),
                null,
                List.of(),
                List.of(),
                null,
                null);
        assertThatThrownBy(() -> lake.prepareCreate("t", definition, SaveMode.FAIL, List.of(List.of(Value.NULL))))
                .hasMessage("NULL value not allowed for NOT NULL column: id");
    }

    private WritePlan beginTable(List<Type> types, String... partitioning) {
        List<ColumnDefinition> columns = IntStream.range(0, types.size())
                .mapToObj(i -> new ColumnDefinition("c" + i, types.get(i), true, null))
                .toList();
        return lake.catalog()
                .beginCreateTable(
                        Lakehouse.createKey(),
                        "s",
                        "t",
                        Lakehouse.defineTable(columns, null, List.of(partitioning), List.of(), 3, null),
                        SaveMode.FAIL,
                        List.of());
    }

    private static CreateTable getChange(WritePlan plan) {
        return (CreateTable) RecordCodec.decodePlan(plan.handle().payload(), ChangePayload.class)
                .change();
    }

    private static FileLayout getLayout(WritePlan plan, Map<String, String> properties) {
        FileLayout layout = getChange(plan).layout();
        return new FileLayout(layout.schemaJson(), layout.specJson(), properties, false);
    }

    /** Every second batch is dictionary-encoded, over values in reverse order. */
    private static List<byte[]> writeBatches(
            WritePlan plan, FileLayout layout, long memoryLimitBytes, List<List<Value>> rows) {
        TableWriter writer =
                new IcebergWriter(new LocalStorage(), getChange(plan).getFilePrefix(), layout, memoryLimitBytes);
        boolean encoded = false;
        for (List<List<Value>> part : Lists.partition(rows, 1000)) {
            Batch batch = Lakehouse.toBatch(plan.columns(), encoded ? part.reversed() : part);
            int[] ids = IntStream.range(0, part.size())
                    .map(row -> part.size() - 1 - row)
                    .toArray();
            writer.append(
                    encoded
                            ? new Batch(
                                    ids.length,
                                    Stream.of(batch.columns())
                                            .map(column -> new DictionaryVector(ids.length, column.flatten(), ids))
                                            .toArray(Vector[]::new))
                            : batch);
            encoded = !encoded;
        }
        return writer.finish();
    }

    private static Value createValue(Type type, SplittableRandom random, int nullPeriod) {
        if (nullPeriod > 0 && random.nextInt(nullPeriod) == 0) {
            return Value.NULL;
        }
        long number = random.nextLong() >> random.nextInt(Long.SIZE);
        long micros = number % 4_000_000_000_000_000L;
        return switch (type) {
            case SimpleType.BOOLEAN -> Value.of(random.nextBoolean());
            case SimpleType.INTEGER -> Value.of(number % Integer.MAX_VALUE);
            case SimpleType.DATE -> Value.of(number % 1_000_000);
            case SimpleType.REAL, SimpleType.DOUBLE ->
                Value.of(number % 11 == 5 ? Double.NaN : (double) (float) (number / 8.0));
            case SimpleType.UUID ->
                new Value.BytesValue(ByteBuffer.allocate(16)
                        .putLong(random.nextLong())
                        .putLong(number)
                        .array());
            case SimpleType.VARBINARY ->
                new Value.BytesValue(BigInteger.valueOf(number).pow(3).toByteArray());
            case VarcharType _ ->
                Value.of(List.of("", "é", "z", "😀").get(random.nextInt(4)).repeat(random.nextInt(20))
                        + (number % 3 == 0 ? "" : number));
            case DecimalType decimal -> {
                BigInteger unscaled =
                        BigInteger.valueOf(number).pow(3).remainder(BigInteger.TEN.pow(decimal.precision() - 1));
                yield decimal.isShort() ? Value.of(unscaled.longValueExact()) : Value.of(unscaled);
            }
            case TimeType _ -> Value.of(Math.floorMod(number, TimeUnit.DAYS.toMicros(1)) * 1_000_000);
            case TimestampType timestamp
            when timestamp.getRepresentation() == Representation.INT128 ->
                new Value.Int128Value(micros, timestamp.precision() == 9 ? (random.nextLong(1000) * 1000) << 32 : 0);
            case TimestampType _ -> Value.of(micros);
            case ArrayType array ->
                new Value.ArrayValue(IntStream.range(0, random.nextInt(4))
                        .mapToObj(_ -> createValue(array.elementType(), random, nullPeriod))
                        .toList());
            case MapType map -> {
                List<Value> keys = IntStream.range(0, random.nextInt(3))
                        .<Value>mapToObj(i -> Value.of("k" + i))
                        .toList();
                yield new Value.MapValue(
                        keys,
                        keys.stream()
                                .map(_ -> createValue(map.valueType(), random, nullPeriod))
                                .toList());
            }
            case RowType row ->
                new Value.RowValue(row.getFieldTypes().stream()
                        .map(field -> createValue(field, random, nullPeriod))
                        .toList());
            default -> Value.of(number);
        };
    }
}
