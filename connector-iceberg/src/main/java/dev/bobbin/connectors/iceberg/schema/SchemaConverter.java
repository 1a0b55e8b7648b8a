package dev.bobbin.connectors.iceberg.schema;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.spi.ColumnDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** Maps SQL columns to an Iceberg schema. A type that Iceberg lacks becomes the nearest one that it has. */
public final class SchemaConverter {
    private final boolean allowsNanoseconds;
    private final boolean isView;
    private int lastFieldId;

    public SchemaConverter(boolean allowsNanoseconds) {
        this(allowsNanoseconds, false);
    }

    private SchemaConverter(boolean allowsNanoseconds, boolean isView) {
        this.allowsNanoseconds = allowsNanoseconds;
        this.isView = isView;
    }

    /** A view stores no values, and {@link ViewColumnTypes} has its exact types. */
    static SchemaConverter createForView() {
        return new SchemaConverter(true, true);
    }

    public Schema toSchema(List<ColumnDefinition> columns) {
        try {
            return new Schema(toFields(columns));
        } catch (org.apache.iceberg.exceptions.ValidationException e) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED, "Iceberg cannot store these columns: " + e.getMessage(), e);
        }
    }

    private List<Types.NestedField> toFields(List<ColumnDefinition> columns) {
        List<Types.NestedField> fields = new ArrayList<>();
        for (ColumnDefinition column : columns) {
            fields.add(Types.NestedField.builder()
                    .withId(++lastFieldId)
                    .withName(column.name().toLowerCase(Locale.ROOT))
                    .isOptional(column.nullable())
                    .withDoc(column.comment())
                    .ofType(toType(column.type()))
                    .build());
        }
        return fields;
    }

    public org.apache.iceberg.types.Type toType(Type type) {
        return switch (type) {
            case SimpleType.BOOLEAN -> Types.BooleanType.get();
            case SimpleType.TINYINT, SimpleType.SMALLINT, SimpleType.INTEGER -> Types.IntegerType.get();
            case SimpleType.BIGINT -> Types.LongType.get();
            case SimpleType.REAL -> Types.FloatType.get();
            case SimpleType.DOUBLE -> Types.DoubleType.get();
            case SimpleType.DATE -> Types.DateType.get();
            case SimpleType.VARBINARY -> Types.BinaryType.get();
            case SimpleType.UUID -> Types.UUIDType.get();
            case VarcharType _, CharType _ -> Types.StringType.get();
            case SimpleType.NUMBER -> {
                if (!isView) {
                    throw new BobbinException(
                            StandardErrorCode.NOT_SUPPORTED,
                            "Type not supported for Iceberg: number. Cast it to a decimal");
                }
                yield Types.StringType.get();
            }
            case DecimalType decimal -> Types.DecimalType.of(decimal.precision(), decimal.scale());
            case TimeType time when !time.withZone() -> Types.TimeType.get();
            case TimestampType timestamp
            when allowsNanoseconds && timestamp.precision() > TimestampType.MAX_SHORT_PRECISION ->
                timestamp.withZone() ? Types.TimestampNanoType.withZone() : Types.TimestampNanoType.withoutZone();
            case TimestampType timestamp ->
                timestamp.withZone() ? Types.TimestampType.withZone() : Types.TimestampType.withoutZone();
            case ArrayType array -> Types.ListType.ofOptional(++lastFieldId, toType(array.elementType()));
            case MapType map -> {
                int keyId = ++lastFieldId;
                yield Types.MapType.ofOptional(keyId, ++lastFieldId, toType(map.keyType()), toType(map.valueType()));
            }
            case RowType row
            when row.fields().stream().allMatch(field -> field.name() != null) ->
                Types.StructType.of(toFields(row.fields().stream()
                        .map(field -> new ColumnDefinition(requireNonNull(field.name()), field.type(), true, null))
                        .toList()));
            default ->
                throw new BobbinException(StandardErrorCode.NOT_SUPPORTED, "Type not supported for Iceberg: " + type);
        };
    }
}
