package dev.bobbin.formats.parquet.type;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/** The rules for a column whose type differs between the files of a table. Only lossless widening is allowed. */
public final class StoredTypes {
    private StoredTypes() {}

    /** Returns the narrowest type that can read both, or empty if there is none. Row fields are matched by name. */
    public static Optional<Type> findCommonType(Type left, Type right) {
        if (left.equals(right) || right == SimpleType.UNKNOWN) {
            return Optional.of(left);
        }
        if (left == SimpleType.UNKNOWN) {
            return Optional.of(right);
        }
        if (left instanceof ArrayType(Type leftElement) && right instanceof ArrayType(Type rightElement)) {
            return findCommonType(leftElement, rightElement).map(ArrayType::new);
        }
        if (left instanceof MapType leftMap && right instanceof MapType rightMap) {
            return findCommonType(leftMap.keyType(), rightMap.keyType())
                    .flatMap(key -> findCommonType(leftMap.valueType(), rightMap.valueType())
                            .map(value -> new MapType(key, value)));
        }
        if (left instanceof RowType leftRow && right instanceof RowType rightRow) {
            return mergeRows(leftRow, rightRow, StoredTypes::findCommonType);
        }
        if (left instanceof TimestampType first && right instanceof TimestampType second) {
            return first.withZone() == second.withZone()
                    ? Optional.of(first.precision() > second.precision() ? first : second)
                    : Optional.empty();
        }
        if (canRead(right, left) || canRead(left, right)) {
            return Optional.of(canRead(right, left) ? left : right);
        }
        if (canRead(left, SimpleType.DOUBLE) && canRead(right, SimpleType.DOUBLE)) {
            return Optional.of(SimpleType.DOUBLE);
        }
        return toDecimal(left).flatMap(first -> toDecimal(right).flatMap(second -> mergeDecimals(first, second)));
    }

    /** Returns {@code type} with its unknown parts, and the row fields that it lacks, from {@code fallback}. */
    public static Type completeType(Type type, Type fallback) {
        if (type instanceof ArrayType(Type element) && fallback instanceof ArrayType(Type fallbackElement)) {
            return new ArrayType(completeType(element, fallbackElement));
        }
        if (type instanceof MapType map && fallback instanceof MapType fallbackMap) {
            return new MapType(
                    completeType(map.keyType(), fallbackMap.keyType()),
                    completeType(map.valueType(), fallbackMap.valueType()));
        }
        if (type instanceof RowType row && fallback instanceof RowType fallbackRow) {
            return mergeRows(row, fallbackRow, (first, second) -> Optional.of(completeType(first, second)))
                    .orElseThrow();
        }
        return type == SimpleType.UNKNOWN ? fallback : type;
    }

    /** Returns whether a primitive column that is stored as {@code source} can be read as {@code target}. */
    static boolean canRead(Type source, Type target) {
        return source.equals(target)
                || switch (target) {
                    case DecimalType decimal ->
                        toDecimal(source)
                                .flatMap(stored -> mergeDecimals(stored, decimal))
                                .equals(Optional.of(target));
                    // A table format's schema decides about the zone; the stored instant is the same.
                    case TimestampType timestamp ->
                        source instanceof TimestampType stored && stored.precision() <= timestamp.precision();
                    case TimeType time -> source instanceof TimeType stored && stored.precision() <= time.precision();
                    // Old writers store text without an annotation.
                    case VarcharType _ -> source == SimpleType.VARBINARY && target.equals(VarcharType.VARCHAR);
                    case SimpleType.UUID -> source == SimpleType.VARBINARY;
                    // pandas writes an integer column as doubles in any file in which it has a null.
                    case SimpleType.DOUBLE -> source == SimpleType.REAL || Types.isIntegral(source);
                    default ->
                        Types.isIntegral(source) && Types.isIntegral(target) && TypeCoercion.canCoerce(source, target);
                };
    }

    private static Optional<DecimalType> toDecimal(Type type) {
        return Types.isIntegral(type) || type instanceof DecimalType
                ? Optional.of(Types.toDecimal(type))
                : Optional.empty();
    }

    private static Optional<Type> mergeDecimals(DecimalType left, DecimalType right) {
        int scale = Math.max(left.scale(), right.scale());
        int precision = scale + Math.max(left.precision() - left.scale(), right.precision() - right.scale());
        return precision <= DecimalType.MAX_PRECISION
                ? Optional.of(new DecimalType(precision, scale))
                : Optional.empty();
    }

    private static Optional<Type> mergeRows(
            RowType left, RowType right, BiFunction<Type, Type, Optional<Type>> fieldMerger) {
        Map<String, Type> types = new LinkedHashMap<>();
        for (RowType.Field field : Iterables.concat(left.fields(), right.fields())) {
            String name = requireNonNull(field.name());
            Optional<Type> common = fieldMerger.apply(types.getOrDefault(name, SimpleType.UNKNOWN), field.type());
            if (common.isEmpty()) {
                return common;
            }
            types.put(name, common.get());
        }
        return Optional.of(new RowType(types.entrySet().stream()
                .map(entry -> new RowType.Field(entry.getKey(), entry.getValue()))
                .toList()));
    }
}
