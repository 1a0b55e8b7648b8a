package dev.bobbin.connectors.iceberg.catalog;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.INTEGER;
import static dev.bobbin.core.type.VarcharType.VARCHAR;

import com.google.common.collect.Multimaps;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.catalog.MetadataTables.Attribute;
import dev.bobbin.connectors.iceberg.catalog.MetadataTables.Contents;
import dev.bobbin.connectors.iceberg.scan.FileBounds;
import dev.bobbin.connectors.iceberg.scan.ManifestScanner;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.vector.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Partitioning;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** The metadata tables {@code $files} and {@code $partitions} of the current snapshot. */
final class FileTables {
    private static final MapType COUNTS = new MapType(INTEGER, BIGINT);

    private final TableMetadata table;
    private final ManifestScanner manifests;
    private final Types.StructType partitionType;

    FileTables(TableMetadata table, SplitReader reader) {
        this.table = table;
        manifests = reader.createScanner(SnapshotDescriptor.ofCurrent(table));
        partitionType = Partitioning.partitionType(
                new BaseTable(new StaticTableOperations(table, new InMemoryFileIO()), "described"));
    }

    Contents<ContentFile<?>> describeFiles() {
        List<Types.NestedField> leaves = new TreeMap<>(
                        TypeUtil.indexById(table.schema().asStruct()))
                .values().stream()
                        .filter(field -> field.type().isPrimitiveType())
                        .toList();
        RowType boundsType = new RowType(leaves.stream()
                .map(field -> new RowType.Field(String.valueOf(field.fieldId()), IcebergTypes.toType(field.type())))
                .toList());
        List<Attribute<ContentFile<?>>> attributes = new ArrayList<>();
        attributes.add(new Attribute<>(
                "content", INTEGER, file -> Value.of(file.content().id())));
        attributes.add(new Attribute<>("file_path", VARCHAR, file -> Value.of(file.location())));
        attributes.add(new Attribute<>(
                "file_format", VARCHAR, file -> Value.of(file.format().name())));
        attributes.add(new Attribute<>("spec_id", INTEGER, file -> Value.of(file.specId())));
        if (!partitionType.fields().isEmpty()) {
            attributes.add(new Attribute<>("partition", getPartitionRowType(), this::getPartition));
        }
        attributes.add(new Attribute<>("record_count", BIGINT, file -> Value.of(file.recordCount())));
        attributes.add(new Attribute<>("file_size_in_bytes", BIGINT, file -> Value.of(file.fileSizeInBytes())));
        attributes.add(new Attribute<>("column_sizes", COUNTS, file -> MetadataTables.toMap(file.columnSizes())));
        attributes.add(new Attribute<>("value_counts", COUNTS, file -> MetadataTables.toMap(file.valueCounts())));
        attributes.add(
                new Attribute<>("null_value_counts", COUNTS, file -> MetadataTables.toMap(file.nullValueCounts())));
        attributes.add(
                new Attribute<>("nan_value_counts", COUNTS, file -> MetadataTables.toMap(file.nanValueCounts())));
        attributes.add(new Attribute<>("lower_bounds", boundsType, file -> toBounds(leaves, file.lowerBounds())));
        attributes.add(new Attribute<>("upper_bounds", boundsType, file -> toBounds(leaves, file.upperBounds())));
        attributes.add(new Attribute<>("split_offsets", new ArrayType(BIGINT), file -> toArray(file.splitOffsets())));
        attributes.add(
                new Attribute<>("equality_ids", new ArrayType(INTEGER), file -> toArray(file.equalityFieldIds())));
        attributes.add(
                new Attribute<>("sort_order_id", INTEGER, file -> IcebergTypes.toValue(INTEGER, file.sortOrderId())));
        return new Contents<>(attributes, () -> {
            List<ContentFile<?>> files = listDataFiles();
            manifests.forEachDeleteFile(table.specsById(), files::add);
            return files;
        });
    }

    /** As in Trino, the counts are those of the data files, and include deleted rows. */
    Contents<List<ContentFile<?>>> describePartitions() {
        List<Attribute<List<ContentFile<?>>>> attributes = new ArrayList<>();
        if (!partitionType.fields().isEmpty()) {
            attributes.add(
                    new Attribute<>("partition", getPartitionRowType(), files -> getPartition(files.getFirst())));
        }
        attributes.add(new Attribute<>(
                "record_count",
                BIGINT,
                files -> Value.of(
                        files.stream().mapToLong(ContentFile::recordCount).sum())));
        attributes.add(new Attribute<>("file_count", BIGINT, files -> Value.of(files.size())));
        attributes.add(new Attribute<>(
                "total_size",
                BIGINT,
                files -> Value.of(
                        files.stream().mapToLong(ContentFile::fileSizeInBytes).sum())));
        List<Types.NestedField> fields = table.schema().columns().stream()
                .filter(field -> field.type().isPrimitiveType()
                        && !table.spec().identitySourceIds().contains(field.fieldId()))
                .toList();
        if (!fields.isEmpty()) {
            RowType type = new RowType(fields.stream()
                    .map(IcebergTypes::toColumn)
                    .map(column -> new RowType.Field(
                            column.name(),
                            new RowType(List.of(
                                    new RowType.Field("min", column.type()),
                                    new RowType.Field("max", column.type()),
                                    new RowType.Field("null_count", BIGINT),
                                    new RowType.Field("nan_count", BIGINT)))))
                    .toList());
            attributes.add(new Attribute<>(
                    "data",
                    type,
                    files -> new Value.RowValue(fields.stream()
                            .map(field -> summarizeColumn(field, files))
                            .toList())));
        }
        return new Contents<>(
                attributes,
                () -> List.copyOf(Multimaps.asMap(Multimaps.index(listDataFiles(), this::getPartition))
                        .values()));
    }

    private List<ContentFile<?>> listDataFiles() {
        List<ContentFile<?>> files = new ArrayList<>();
        manifests.forEachFile(Expressions.alwaysTrue(), true, task -> files.add(task.file()));
        files.sort(Comparator.comparing(ContentFile::location));
        return files;
    }

    private RowType getPartitionRowType() {
        return new RowType(partitionType.fields().stream()
                .map(IcebergTypes::toColumn)
                .map(column -> new RowType.Field(column.name(), column.type()))
                .toList());
    }

    private Value getPartition(ContentFile<?> file) {
        List<Integer> ids = table.spec(file.specId()).fields().stream()
                .map(PartitionField::fieldId)
                .toList();
        return new Value.RowValue(partitionType.fields().stream()
                .map(field -> ids.contains(field.fieldId())
                        ? IcebergTypes.toValue(
                                IcebergTypes.toType(field.type()),
                                file.partition().get(ids.indexOf(field.fieldId()), Object.class))
                        : Value.NULL)
                .toList());
    }

    private static Value summarizeColumn(Types.NestedField field, List<ContentFile<?>> files) {
        List<ContentFile<?>> withValues = files.stream()
                .filter(file -> file.nullValueCounts() == null
                        || !Objects.equals(file.nullValueCounts().get(field.fieldId()), file.recordCount()))
                .toList();
        // The library compares UUIDs as signed numbers.
        Comparator<Object> order = field.type() instanceof Types.UUIDType
                ? Comparator.comparing(Object::toString)
                : Comparators.forType(field.type().asPrimitiveType());
        return new Value.RowValue(List.of(
                getMinimum(field, collectMetric(field, withValues, ContentFile::lowerBounds), order),
                        getMinimum(field, collectMetric(field, withValues, ContentFile::upperBounds), order.reversed()),
                getSum(collectMetric(field, files, ContentFile::nullValueCounts)),
                        getSum(collectMetric(field, files, ContentFile::nanValueCounts))));
    }

    /** Returns no values unless every file has the metric. */
    private static <T> List<T> collectMetric(
            Types.NestedField field, List<ContentFile<?>> files, Function<ContentFile<?>, Map<Integer, T>> metric) {
        List<T> values = files.stream()
                .map(metric)
                .filter(Objects::nonNull)
                .flatMap(byField -> Stream.ofNullable(byField.get(field.fieldId())))
                .toList();
        return values.size() == files.size() ? values : List.of();
    }

    private static Value getMinimum(Types.NestedField field, List<ByteBuffer> bounds, Comparator<Object> order) {
        List<Object> values = bounds.stream()
                .flatMap(bound -> Stream.ofNullable(FileBounds.decodeBound(field.type(), bound)))
                .toList();
        return values.size() < bounds.size()
                ? Value.NULL
                : IcebergTypes.toValue(
                        IcebergTypes.toType(field.type()),
                        values.stream().min(order).orElse(null));
    }

    private static Value getSum(List<Long> counts) {
        return IcebergTypes.toValue(BIGINT, counts.stream().reduce(Long::sum).orElse(null));
    }

    private static Value toBounds(List<Types.NestedField> leaves, @Nullable Map<Integer, ByteBuffer> bounds) {
        return bounds == null
                ? Value.NULL
                : new Value.RowValue(leaves.stream()
                        .map(field -> IcebergTypes.toValue(
                                IcebergTypes.toType(field.type()),
                                FileBounds.decodeBound(field.type(), bounds.get(field.fieldId()))))
                        .toList());
    }

    private static Value toArray(@Nullable List<? extends Number> numbers) {
        return numbers == null
                ? Value.NULL
                : new Value.ArrayValue(numbers.stream()
                        .<Value>map(number -> Value.of(number.longValue()))
                        .toList());
    }
}
