package dev.bobbin.formats.parquet.type;

import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.formats.parquet.page.ParquetErrors;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Maps Parquet's primitive types to SQL types. An annotation that has no SQL type leaves the physical type. */
public final class PrimitiveTypes {
    private static final DecimalType UNSIGNED_64 = new DecimalType(20, 0);

    private PrimitiveTypes() {}

    public static Type getType(SchemaElement element) {
        Type annotated = element.logicalType == null ? null : fromLogicalType(element.logicalType);
        if (annotated == null && element.converted_type != null) {
            annotated = fromConvertedType(element);
        }
        if (annotated != null) {
            return annotated;
        }
        return switch (element.type) {
            case BOOLEAN -> SimpleType.BOOLEAN;
            case INT32 -> SimpleType.INTEGER;
            case INT64 -> SimpleType.BIGINT;
            case INT96 -> new TimestampType(6, false);
            case FLOAT -> SimpleType.REAL;
            case DOUBLE -> SimpleType.DOUBLE;
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> SimpleType.VARBINARY;
        };
    }

    public static boolean isUnsigned(SchemaElement element) {
        if (element.logicalType != null && element.logicalType.isSetINTEGER()) {
            return !element.logicalType.getINTEGER().isSigned;
        }
        ConvertedType type = element.converted_type;
        return type == ConvertedType.UINT_8
                || type == ConvertedType.UINT_16
                || type == ConvertedType.UINT_32
                || type == ConvertedType.UINT_64;
    }

    /** Returns the size of a PLAIN value of a fixed-width type other than BOOLEAN. */
    public static int getValueSizeBytes(SchemaElement element) {
        return switch (element.type) {
            case INT32, FLOAT -> 4;
            case INT64, DOUBLE -> 8;
            case INT96 -> 12;
            case FIXED_LEN_BYTE_ARRAY -> element.type_length;
            case BOOLEAN, BYTE_ARRAY -> throw new IllegalArgumentException(element.type + " has no fixed size");
        };
    }

    /** Returns a type with the representation that decoders produce for the element's physical type. */
    public static Type getPhysicalType(SchemaElement element) {
        return switch (element.type) {
            case BOOLEAN -> SimpleType.BOOLEAN;
            case INT32, INT64 -> SimpleType.BIGINT;
            case FLOAT, DOUBLE -> SimpleType.DOUBLE;
            case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> SimpleType.VARBINARY;
        };
    }

    private static @Nullable Type fromLogicalType(LogicalType type) {

        return switch (type.getSetField()) {
            case STRING, ENUM, JSON -> VarcharType.VARCHAR;
            case DECIMAL -> createDecimal(type.getDECIMAL().precision, type.getDECIMAL().scale);
            case DATE -> SimpleType.DATE;
            case TIME -> new TimeType(getPrecision(type.getTIME().unit), false);
            case TIMESTAMP ->
                new TimestampType(getPrecision(type.getTIMESTAMP().unit), type.getTIMESTAMP().isAdjustedToUTC);
            case INTEGER -> fromInteger(type.getINTEGER());
            case UUID -> SimpleType.UUID;
            case FLOAT16 -> SimpleType.REAL;
            case UNKNOWN -> SimpleType.UNKNOWN;
            default -> null;
        };
    }

    private static @Nullable Type fromConvertedType(SchemaElement element) {
        return switch (element.converted_type) {
            case UTF8, ENUM, JSON -> VarcharType.VARCHAR;
            case DECIMAL -> createDecimal(element.precision, element.scale);
            case DATE -> SimpleType.DATE;
            case TIME_MILLIS -> new TimeType(3, false);
            case TIME_MICROS -> new TimeType(6, false);
            case TIMESTAMP_MILLIS -> new TimestampType(3, true);
            case TIMESTAMP_MICROS -> new TimestampType(6, true);
            case INT_8 -> SimpleType.TINYINT;
            case INT_16, UINT_8 -> SimpleType.SMALLINT;
            case INT_32, UINT_16 -> SimpleType.INTEGER;
            case INT_64, UINT_32 -> SimpleType.BIGINT;
            case UINT_64 -> UNSIGNED_64;
            case MAP, MAP_KEY_VALUE, LIST, BSON, INTERVAL -> null;
        };
    }

    private static Type fromInteger(IntType type) {
        return switch (type.isSigned ? type.bitWidth : 2 * type.bitWidth) {
            case 8 -> SimpleType.TINYINT;
            case 16 -> SimpleType.SMALLINT;
            case 32 -> SimpleType.INTEGER;
            case 64 -> SimpleType.BIGINT;
            case 128 -> UNSIGNED_64;
            default -> throw new ParquetErrors.FormatException("an integer has " + type.bitWidth + " bits");
        };
    }

    /** Fails for a decimal that SQL lacks. {@link #getType} returns the nearest type, so that other columns stay readable. */
    static void checkSupported(SchemaElement element) {
        if (getType(element) instanceof DecimalType nearest && !isUnsigned(element)) {
            boolean logical = element.logicalType != null && element.logicalType.isSetDECIMAL();
            int precision = logical ? element.logicalType.getDECIMAL().precision : element.precision;
            int scale = logical ? element.logicalType.getDECIMAL().scale : element.scale;
            if (precision != nearest.precision() || scale != nearest.scale()) {
                throw new ParquetErrors.UnsupportedFeatureException(
                        "the type decimal(%d,%d)".formatted(precision, scale));
            }
        }
    }

    private static Type createDecimal(int precision, int scale) {
        int nearestPrecision = Math.clamp(precision, 1, DecimalType.MAX_PRECISION);
        return new DecimalType(
                nearestPrecision, Math.clamp((long) scale - (precision - nearestPrecision), 0, nearestPrecision));
    }

    private static int getPrecision(TimeUnit unit) {
        return switch (unit.getSetField()) {
            case MILLIS -> 3;
            case MICROS -> 6;
            case NANOS -> 9;
        };
    }
}
