package dev.bobbin.formats.parquet.write;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.VarcharType;
import java.math.BigInteger;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Maps fields to the elements of a Parquet schema, as the Iceberg specification prescribes. */
final class SchemaElements {
    private static final int MAX_INT32_DIGITS = 9;
    private static final int UUID_BYTES = 16;

    private SchemaElements() {}

    static SchemaElement createElement(FieldDefinition field) {
        SchemaElement element = new SchemaElement(field.name())
                .setRepetition_type(field.required() ? FieldRepetitionType.REQUIRED : FieldRepetitionType.OPTIONAL);
        if (field.id() != FieldDefinition.NO_ID) {
            element.setField_id(field.id());
        }
        return switch (field.type()) {
            case SimpleType.BOOLEAN -> element.setType(Type.BOOLEAN);
            case SimpleType.INTEGER -> element.setType(Type.INT32);
            case SimpleType.BIGINT -> element.setType(Type.INT64);
            case SimpleType.REAL -> element.setType(Type.FLOAT);
            case SimpleType.DOUBLE -> element.setType(Type.DOUBLE);
            case SimpleType.DATE ->
                element.setType(Type.INT32)
                        .setConverted_type(ConvertedType.DATE)
                        .setLogicalType(LogicalType.DATE(new DateType()));
            case SimpleType.UUID ->
                setFixedLength(element, UUID_BYTES).setLogicalType(LogicalType.UUID(new UUIDType()));
            case SimpleType.VARBINARY ->
                field.fixedLength() > 0
                        ? setFixedLength(element, field.fixedLength())
                        : element.setType(Type.BYTE_ARRAY);
            case VarcharType _ ->
                element.setType(Type.BYTE_ARRAY)
                        .setConverted_type(ConvertedType.UTF8)
                        .setLogicalType(LogicalType.STRING(new StringType()));
            case DecimalType decimal -> setDecimalType(element, decimal);
            case TimeType time ->
                element.setType(Type.INT64)
                        .setLogicalType(LogicalType.TIME(
                                new org.apache.parquet.format.TimeType(false, getUnit(time.precision()))));
            case TimestampType timestamp -> setTimestampType(element, timestamp);
            case ArrayType _ ->
                element.setNum_children(1)
                        .setConverted_type(ConvertedType.LIST)
                        .setLogicalType(LogicalType.LIST(new ListType()));
            case MapType _ ->
                element.setNum_children(1)
                        .setConverted_type(ConvertedType.MAP)
                        .setLogicalType(LogicalType.MAP(new org.apache.parquet.format.MapType()));
            case RowType _ -> element.setNum_children(field.children().size());
            default ->
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Writing the column %s of type %s is not supported".formatted(field.name(), field.type()));
        };
    }

    /** Returns the group between an array or a map and its children. */
    static SchemaElement createRepeatedGroup(FieldDefinition field) {
        return new SchemaElement(field.type() instanceof MapType ? "key_value" : "list")
                .setRepetition_type(FieldRepetitionType.REPEATED)
                .setNum_children(field.children().size());
    }

    private static SchemaElement setFixedLength(SchemaElement element, int length) {
        return element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(length);
    }

    private static SchemaElement setDecimalType(SchemaElement element, DecimalType type) {
        if (type.isShort()) {
            element.setType(type.precision() <= MAX_INT32_DIGITS ? Type.INT32 : Type.INT64);
        } else {
            setFixedLength(element, BigInteger.TEN.pow(type.precision()).toByteArray().length);
        }
        return element.setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(type.precision())
                .setScale(type.scale())
                .setLogicalType(
                        LogicalType.DECIMAL(new org.apache.parquet.format.DecimalType(type.scale(), type.precision())));
    }

    private static SchemaElement setTimestampType(SchemaElement element, TimestampType type) {
        boolean nanos = type.precision() > TimestampType.MAX_SHORT_PRECISION;
        if (!nanos) {
            element.setConverted_type(ConvertedType.TIMESTAMP_MICROS);
        }
        return element.setType(Type.INT64)
                .setLogicalType(LogicalType.TIMESTAMP(
                        new org.apache.parquet.format.TimestampType(type.withZone(), getUnit(type.precision()))));
    }

    private static TimeUnit getUnit(int precision) {
        return precision > TimestampType.MAX_SHORT_PRECISION
                ? TimeUnit.NANOS(new NanoSeconds())
                : TimeUnit.MICROS(new MicroSeconds());
    }
}
