package dev.bobbin.connectors.iceberg.adoption;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.scan.TypeChanges;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.scan.ColumnRange;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Types;

/** Verifies that {@code table} reads the same values from a file as its source does. Iceberg matches columns by field ID, and otherwise by name. */
record FileValidator(TableMetadata table, NameMapping mapping, List<Column> sourceColumns, ColumnarFile file) {
    ExternalFile validateFile() {
        ColumnarFile.checkDistinctOffsets(file.entry(), file.footer());
        checkFields(file.footer().schema(), table.schema().asStruct(), false);
        checkCondition(
                streamTableFields(file.footer().schema(), table.schema().asStruct())
                                .map(field -> field.header().id() == ParquetField.NO_ID)
                                .distinct()
                                .count()
                        <= 1,
                "only some of its fields have IDs, and other engines would read the others as NULL");
        Map<String, ColumnBinding> bindings = Maps.uniqueIndex(
                file.bindColumns(sourceColumns), binding -> binding.column().name());
        Map<Integer, Value> constants = new HashMap<>();
        for (Types.NestedField field : table.schema().columns()) {
            Column column = IcebergTypes.toColumn(field);
            ColumnBinding binding =
                    bindings.getOrDefault(column.name(), new ColumnBinding.Constant(column, Value.NULL));
            binding.findStored()
                    .map(stored -> stored.field().header().name())
                    .ifPresent(name -> checkCondition(
                            name.equals(column.name()),
                            "it has the column '%s' under the name '%s'",
                            column.name(),
                            name));
            binding.findStored()
                    .ifPresent(stored -> checkCondition(
                            !hasNanoseconds(stored.column().type())
                                    || hasNanoseconds(column.type())
                                    || stored.field().getLeaves().noneMatch(this::mayHaveNanoseconds),
                            "'%s' may have nanoseconds, which the table cannot hold. Read the source with microseconds, or copy its rows",
                            column.name()));
            binding.findConstant().ifPresent(value -> {
                checkConstant(field, value);
                constants.put(field.fieldId(), value);
            });
        }
        checkCondition(constants.size() < table.schema().columns().size(), "it has none of the table's columns");
        return new ExternalFile(
                file.entry(),
                table.spec().fields().stream()
                        .map(field -> getPartitionValue(field, constants))
                        .toList(),
                isParquet() && hasMilliseconds()
                        ? file.footer().rowGroups().stream()
                                .mapToLong(ParquetFooter.RowGroup::rowCount)
                                .sum()
                        : 0);
    }

    private static boolean hasNanoseconds(Type type) {
        return switch (type) {
            case TimestampType timestamp -> timestamp.precision() > TimestampType.MAX_SHORT_PRECISION;
            case ArrayType array -> hasNanoseconds(array.elementType());
            case MapType map -> hasNanoseconds(map.keyType()) || hasNanoseconds(map.valueType());
            case RowType row -> row.getFieldTypes().stream().anyMatch(FileValidator::hasNanoseconds);
            default -> false;
        };
    }

    private boolean mayHaveNanoseconds(ParquetField.Primitive leaf) {
        return leaf.getType() instanceof TimestampType
                && (!isParquet() || leaf.element().type == org.apache.parquet.format.Type.INT96);
    }

    /** Iceberg has no timestamps in milliseconds, and Spark reads them as microseconds. */
    private boolean hasMilliseconds() {
        return streamTableFields(file.footer().schema(), table.schema().asStruct())
                .flatMap(ParquetField::getLeaves)
                .anyMatch(leaf -> leaf.getType() instanceof TimestampType timestamp && timestamp.precision() < 6);
    }

    /** Returns the fields of {@code stored} that {@code type} has too, and those of nested rows. */
    private static Stream<ParquetField> streamTableFields(ParquetField.Struct stored, Types.StructType type) {
        return stored.fields().stream().flatMap(child -> {
            Types.NestedField field = type.caseInsensitiveField(child.header().name());
            if (field == null) {
                return Stream.empty();
            }
            return child instanceof ParquetField.Struct struct && field.type().isStructType()
                    ? Stream.concat(
                            Stream.of(child),
                            streamTableFields(struct, field.type().asStructType()))
                    : Stream.of(child);
        });
    }

    private Value getPartitionValue(PartitionField field, Map<Integer, Value> constants) {
        if (field.transform().isVoid()) {
            return Value.NULL;
        }
        checkCondition(
                field.transform().isIdentity() && constants.containsKey(field.sourceId()),
                "its source is not partitioned by '%s'",
                field.name());
        Value value = requireNonNull(constants.get(field.sourceId()));
        // The upper half of a long timestamp's low word has the picoseconds.
        checkCondition(
                !(table.schema().findType(field.sourceId()) instanceof Types.TimestampType
                        && value instanceof Value.Int128Value words
                        && words.low() >>> Integer.SIZE != 0),
                "its partition value of '%s' has more than 6 fraction digits",
                field.name());
        return value;
    }

    private void checkConstant(Types.NestedField field, Value value) {
        Column column = IcebergTypes.toColumn(field);
        if (Value.isNull(value)) {
            checkCondition(
                    field.isOptional() && field.initialDefault() == null,
                    "it has no value for the column '%s'",
                    column.name());
        } else {
            checkCondition(
                    table.spec().identitySourceIds().contains(field.fieldId()),
                    "the table is not partitioned by '%s'",
                    column.name());
        }
        file.footer()
                .schema()
                .findField(column.name())
                .ifPresent(stored -> checkCondition(
                        file.footer().rowGroups().stream()
                                .map(new ColumnBinding.Stored(column, stored)::getRange)
                                .allMatch(ColumnRange.of(value)::equals),
                        "it stores a column '%s' that its source does not read",
                        column.name()));
    }

    /** @param isNested false for the table's columns, whose absence {@link #checkConstant} checks */
    private void checkFields(ParquetField.Struct stored, Types.StructType type, boolean isNested) {
        for (ParquetField child : stored.fields()) {
            Types.NestedField field = type.caseInsensitiveField(child.header().name());
            if (field == null) {
                checkCondition(
                        child.header().id() == ParquetField.NO_ID,
                        "its field '%s' has an ID, but is not in the table",
                        child.header().name());
                checkCondition(
                        type.fields().stream()
                                .flatMap(sibling -> mapping.find(sibling.fieldId()).names().stream())
                                .noneMatch(child.header().name()::equalsIgnoreCase),
                        "'%s' is an earlier name of another field",
                        child.header().name());
            } else {
                checkField(child, field, stored.header().definitionLevel());
            }
        }
        for (Types.NestedField field : type.fields()) {
            checkCondition(
                    !isNested
                            || field.isOptional()
                            || stored.findField(field.name().toLowerCase(Locale.ROOT))
                                    .isPresent(),
                    "it lacks the required field '%s'",
                    field.name());
        }
    }

    /** @param parentLevel the definition level at which {@code stored} has an entry */
    private void checkField(ParquetField stored, Types.NestedField field, int parentLevel) {
        String name = table.schema().findColumnName(field.fieldId());
        Column column = IcebergTypes.toColumn(field);
        int id = stored.header().id();
        checkCondition(
                id == ParquetField.NO_ID || id == field.fieldId(),
                "'%s' has the field ID %d, not %d",
                name,
                id,
                field.fieldId());
        checkCondition(
                field.isOptional()
                        || stored.header().definitionLevel() <= parentLevel
                        || file.footer().rowGroups().stream()
                                .allMatch(group -> new ColumnBinding.Stored(column, stored).getNullCount(group) == 0),
                "it may have a NULL in '%s'",
                name);
        switch (stored) {
            case ParquetField.Struct struct
            when field.type().isStructType() -> checkFields(struct, field.type().asStructType(), true);
            case ParquetField.ListField list
            when field.type().isListType() ->
                checkField(
                        list.element(),
                        field.type().asListType().fields().getFirst(),
                        list.repetition().definitionLevel());
            case ParquetField.MapField map
            when field.type().isMapType() -> {
                List<Types.NestedField> entry = field.type().asMapType().fields();
                // ORC declares every field as optional, but has no null keys.
                checkField(map.key(), entry.getFirst(), map.key().header().definitionLevel());
                checkField(map.value(), entry.getLast(), map.repetition().definitionLevel());
            }
            default -> {
                checkCondition(
                        stored instanceof ParquetField.Primitive primitive
                                && TypeChanges.hasSameEncoding(stored.getType(), column.type())
                                && (column.type() != SimpleType.UUID
                                        || stored.getType() != SimpleType.VARBINARY
                                        || mayHaveUuids(primitive)),
                        "'%s' has the type %s, not %s",
                        name,
                        stored.getType(),
                        column.type());
            }
        }
    }

    /** ORC has no binary type of a fixed length. */
    private boolean mayHaveUuids(ParquetField.Primitive stored) {
        return !isParquet() || stored.element().type_length == 2 * Long.BYTES;
    }

    private boolean isParquet() {
        return file.footer().rowGroups().getFirst().formatName().equalsIgnoreCase("PARQUET");
    }

    @FormatMethod
    private void checkCondition(boolean condition, String problem, Object... arguments) {
        if (!condition) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "File %s cannot be added, because %s"
                            .formatted(file.entry().location(), problem.formatted(arguments)));
        }
    }
}
