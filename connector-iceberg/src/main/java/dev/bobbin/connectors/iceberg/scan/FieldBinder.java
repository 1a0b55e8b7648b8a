package dev.bobbin.connectors.iceberg.scan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Finds a table's fields in a Parquet file by ID, so that renamed, dropped and re-added columns read correctly.
 *
 * @param nameMapping assigns IDs to the fields of a file that was written without them; null if the table has none
 */
record FieldBinder(
        ParquetField.Struct fileSchema,
        @Nullable MappedFields nameMapping,
        IntFunction<Optional<Value>> partitionValues,
        IcebergSplit.@Nullable Lineage lineage) {
    /** No SQL name equals this, because names are in lower case. */
    private static final String UNMATCHED_NAME = "UNMATCHED";

    ColumnBinding bind(Types.NestedField field) {
        Column column = IcebergTypes.toColumn(field);
        if (field.fieldId() == MetadataColumns.ROW_POSITION.fieldId()) {
            return new ColumnBinding.RowPosition(column);
        }
        ColumnBinding.Stored stored = findField(fileSchema, field, nameMapping)
                .map(found -> new ColumnBinding.Stored(column, renameField(found, field, nameMapping)))
                .orElse(null);
        if (lineage != null && field.fieldId() == MetadataColumns.ROW_ID.fieldId()) {
            return new ColumnBinding.Inherited(column, stored, lineage.firstRowId(), 1);
        }
        if (lineage != null && field.fieldId() == MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER.fieldId()) {
            return new ColumnBinding.Inherited(column, stored, lineage.sequenceNumber(), 0);
        }
        if (stored != null) {
            return stored;
        }
        return new ColumnBinding.Constant(
                column,
                partitionValues
                        .apply(field.fieldId())
                        .orElseGet(() -> IcebergTypes.toValue(column.type(), field.initialDefault())));
    }

    private static Optional<ParquetField> findField(
            ParquetField.Struct struct, Types.NestedField field, @Nullable MappedFields mapping) {
        List<ParquetField> matches = struct.fields().stream()
                .filter(stored -> getId(stored, mapping) == field.fieldId())
                .toList();
        if (matches.size() > 1) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "The columns %s of one data file all map to the field '%s'"
                            .formatted(
                                    matches.stream()
                                            .map(match -> match.header().name())
                                            .toList(),
                                    field.name()));
        }
        return matches.stream().findFirst();
    }

    /** Returns the fields of {@code fileSchema} at any depth, by their own IDs or those that {@code mapping} gives them. */
    static ListMultimap<Integer, ParquetField> indexColumns(ParquetField.Struct fileSchema, MappedFields mapping) {
        ListMultimap<Integer, ParquetField> columns = ArrayListMultimap.create();
        collectColumns(fileSchema, mapping, columns);
        return columns;
    }

    private static void collectColumns(
            ParquetField parent, MappedFields mapping, ListMultimap<Integer, ParquetField> columns) {
        List<ParquetField> children = switch (parent) {
            case ParquetField.Struct struct -> struct.fields();
            case ParquetField.ListField list -> List.of(withName(list.element(), "element"));
            case ParquetField.MapField map -> List.of(withName(map.key(), "key"), withName(map.value(), "value"));
            case ParquetField.Primitive _, ParquetField.Ambiguous _ -> List.of();
        };
        for (ParquetField child : children) {
            int id = getId(child, mapping);
            if (id != ParquetField.NO_ID) {
                MappedField mapped = mapping.field(id);
                columns.put(id, child);
                collectColumns(
                        child,
                        mapped == null || mapped.nestedMapping() == null ? MappedFields.of() : mapped.nestedMapping(),
                        columns);
            }
        }
    }

    private static ParquetField withName(ParquetField field, String name) {
        return field.withHeader(field.header().withName(name));
    }

    private static int getId(ParquetField field, @Nullable MappedFields mapping) {
        if (field.header().id() != ParquetField.NO_ID) {
            return field.header().id();
        }
        if (mapping == null) {
            throw IcebergTypes.createUnsupportedError("data files that have neither field IDs nor a name mapping");
        }
        Integer exactId = mapping.id(field.header().name());
        if (exactId != null) {
            return exactId;
        }
        String name = field.header().name().toLowerCase(Locale.ROOT);
        return mapping.fields().stream()
                .filter(mapped -> mapped.id() != null
                        && mapped.names().stream()
                                .anyMatch(
                                        alias -> alias.toLowerCase(Locale.ROOT).equals(name)))
                .mapToInt(MappedField::id)
                .findFirst()
                .orElse(ParquetField.NO_ID);
    }

    /** Gives {@code stored} and all that it contains their current names, by which the reader matches row fields. */
    private static ParquetField renameField(
            ParquetField stored, Types.NestedField field, @Nullable MappedFields siblings) {
        ParquetField.Header header = stored.header().withName(field.name().toLowerCase(Locale.ROOT));
        MappedField mapped = siblings == null ? null : siblings.field(field.fieldId());
        MappedFields mapping = mapped == null ? null : mapped.nestedMapping();
        return switch (stored) {
            case ParquetField.Struct struct
            when field.type().isStructType() ->
                new ParquetField.Struct(
                        header, renameFields(struct, field.type().asStructType(), mapping));
            case ParquetField.ListField list
            when field.type().isListType() ->
                new ParquetField.ListField(
                        header,
                        list.repetition(),
                        renameField(
                                list.element(),
                                field.type().asListType().fields().getFirst(),
                                mapping));
            case ParquetField.MapField map
            when field.type().isMapType() -> {
                List<Types.NestedField> entry = field.type().asMapType().fields();
                yield new ParquetField.MapField(
                        header,
                        map.repetition(),
                        renameField(map.key(), entry.getFirst(), mapping),
                        renameField(map.value(), entry.getLast(), mapping));
            }
            // Spark imports such files too, and reads them as the column's type.
            case ParquetField.Primitive primitive
            when field.type() instanceof Types.TimestampType ->
                primitive.dropNanoseconds().withHeader(header);
            default -> stored.withHeader(header);
        };
    }

    private static List<ParquetField> renameFields(
            ParquetField.Struct struct, Types.StructType type, @Nullable MappedFields mapping) {
        if (type.fields().stream()
                .anyMatch(field -> findField(struct, field, mapping).isEmpty() && field.initialDefault() != null)) {
            throw IcebergTypes.createUnsupportedError("default values of nested fields");
        }
        return struct.fields().stream()
                .map(stored -> {
                    Types.NestedField field = type.field(getId(stored, mapping));
                    return field == null
                            ? stored.withHeader(stored.header().withName(UNMATCHED_NAME))
                            : renameField(stored, field, mapping);
                })
                .toList();
    }
}
