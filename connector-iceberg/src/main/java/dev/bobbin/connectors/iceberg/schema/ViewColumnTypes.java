package dev.bobbin.connectors.iceberg.schema;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.formats.table.TypeParser;
import dev.bobbin.spi.View;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.view.ViewMetadata;

/**
 * The view property with the types of the view's query. A view returns their numbers, their precision and the letter case of their field names, which
 * its Iceberg schema lacks.
 */
final class ViewColumnTypes {
    private ViewColumnTypes() {}

    /** Returns an empty value if {@code schema} has the types that {@code view} returns. */
    static String formatProperty(View view, Schema schema) {
        RowType types = RowType.of(Lists.transform(view.columns(), Column::type));
        List<Column> stored = IcebergTypes.toColumns(schema.asStruct());
        return restoreColumns(stored, types).equals(stored)
                ? ""
                : ViewTextProperty.formatValue(view.sql(), TypeNames.getQuotedName(types));
    }

    static List<Column> listColumns(ViewMetadata view, String sql) {
        List<Column> stored = IcebergTypes.toColumns(view.schema().asStruct());
        try {
            return ViewTextProperty.COLUMN_TYPES
                    .findContent(view, sql)
                    .map(types -> restoreColumns(stored, TypeParser.parseType(types, true)))
                    .orElse(stored);
        } catch (IllegalArgumentException _) {
            // The view returns the same rows without the property.
            return stored;
        }
    }

    private static List<Column> restoreColumns(List<Column> stored, Type queryTypes) {
        return queryTypes instanceof RowType row && row.fields().size() == stored.size()
                ? Streams.zip(
                                stored.stream(),
                                row.getFieldTypes().stream(),
                                (column, type) -> new Column(column.name(), restoreType(column.type(), type)))
                        .toList()
                : stored;
    }

    private static Type restoreType(Type stored, Type exact) {
        return switch (stored) {
            case VarcharType _ when exact == SimpleType.NUMBER -> exact;
            case TimeType time when exact instanceof TimeType other && other.precision() > time.precision() -> other;
            case TimestampType timestamp
            when exact instanceof TimestampType other && other.precision() > timestamp.precision() -> other;
            case ArrayType array
            when exact instanceof ArrayType other ->
                new ArrayType(restoreType(array.elementType(), other.elementType()));
            case MapType map
            when exact instanceof MapType other ->
                new MapType(
                        restoreType(map.keyType(), other.keyType()), restoreType(map.valueType(), other.valueType()));
            case RowType row
            when exact instanceof RowType other
                    && other.fields().size() == row.fields().size() ->
                new RowType(Streams.zip(row.fields().stream(), other.fields().stream(), ViewColumnTypes::restoreField)
                        .toList());
            default -> stored;
        };
    }

    private static RowType.Field restoreField(RowType.Field stored, RowType.Field exact) {
        return exact.name() != null && exact.name().equalsIgnoreCase(stored.name())
                ? new RowType.Field(exact.name(), restoreType(stored.type(), exact.type()))
                : stored;
    }
}
