package dev.bobbin.formats.parquet.type;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.formats.parquet.page.ParquetErrors.TypeMismatchException;
import java.util.Collections;
import org.apache.parquet.format.SchemaElement;

/** Converts non-null values from their physical type to the representation of a SQL type. */
@FunctionalInterface
public interface ValueConverter {
    ValueConverter IDENTITY = values -> values;

    FlatVector convert(FlatVector values);

    /** Returns whether a kernel converts {@code source} to {@code target}. Only such a conversion is known to keep the values' order. */
    static boolean hasKernel(Type source, Type target) {
        return source == SimpleType.UNKNOWN
                || StoredTypes.canRead(source, target)
                || (target == SimpleType.BIGINT && (Types.isFloatingPoint(source) || source instanceof TimeType))
                || (source == SimpleType.DATE && target instanceof TimestampType timestamp && !timestamp.withZone());
    }

    /** Returns whether a valid file can have a value of {@code type} that is refused although the table has the file's type. */
    static boolean canRefuseValues(Type type) {
        return switch (type) {
            case ArrayType array -> canRefuseValues(array.elementType());
            case MapType map -> canRefuseValues(map.keyType()) || canRefuseValues(map.valueType());
            case RowType row -> row.getFieldTypes().stream().anyMatch(ValueConverter::canRefuseValues);
            default -> Types.isDateTime(type);
        };
    }

    /** The converter throws {@link TypeMismatchException} for a value that {@code target} cannot hold. */
    static ValueConverter create(SchemaElement element, Type target, WriterCalendar calendar) {
        return create(element, target, calendar, false);
    }

    /** @param dropsNanoseconds whether those of an INT96 value are truncated instead of refused */
    static ValueConverter create(
            SchemaElement element, Type target, WriterCalendar calendar, boolean dropsNanoseconds) {
        PrimitiveTypes.checkSupported(element);
        Type source = PrimitiveTypes.getType(element);
        if (source == SimpleType.UNKNOWN) {
            return values -> Vector.of(target, Collections.nCopies(values.size(), Value.NULL));
        }
        if (!hasKernel(source, target)) {
            ValueConverter decoder = create(element, source, calendar);
            ValueConverter cast = LosslessCast.create(source, target);
            return values -> cast.convert(decoder.convert(values));
        }
        if (Types.isFloatingPoint(source) && target == SimpleType.BIGINT) {
            return values -> Conversions.toExactLongs(Conversions.toDoubles(values));
        }
        if (source instanceof TimeType && target == SimpleType.BIGINT) {
            return IDENTITY;
        }
        if (source == SimpleType.DATE && target instanceof TimestampType) {
            return values -> Conversions.toMidnights(calendar.convertDates(values), target.getRepresentation());
        }
        boolean unsigned = PrimitiveTypes.isUnsigned(element);
        boolean binary = PrimitiveTypes.getPhysicalType(element) == SimpleType.VARBINARY;
        ValueConverter conversion = switch (target) {
            case DecimalType decimal -> {
                int addedScale = decimal.scale() - (source instanceof DecimalType stored ? stored.scale() : 0);
                yield values -> Conversions.toDecimals(values, unsigned, addedScale, decimal.isShort());
            }
            case TimestampType timestamp -> {
                int precision = source instanceof TimestampType stored ? stored.precision() : 6;
                yield binary
                        ? values -> Conversions.decodeInt96(values, timestamp, calendar, dropsNanoseconds)
                        : values ->
                                Conversions.toTimestamps(values, precision, timestamp.getRepresentation(), calendar);
            }
            case SimpleType.DATE -> calendar::convertDates;
            case TimeType _ -> values -> Conversions.toTimes(values, ((TimeType) source).precision());
            case SimpleType.UUID -> Conversions::requireUuids;
            default -> target.getRepresentation() == Representation.DOUBLE ? Conversions::toDoubles : IDENTITY;
        };
        return unsigned && element.type == org.apache.parquet.format.Type.INT32
                ? values -> conversion.convert(Conversions.mapLongs(values, value -> value & 0xFFFF_FFFFL))
                : conversion;
    }
}
