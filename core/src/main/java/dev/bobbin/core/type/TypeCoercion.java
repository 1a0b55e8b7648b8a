package dev.bobbin.core.type;

import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.REAL;
import static dev.bobbin.core.type.SimpleType.UNKNOWN;
import static java.lang.Math.max;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Trino's implicit conversions between types. */
public final class TypeCoercion {
    private TypeCoercion() {}

    /** Returns whether {@code from} converts to {@code to} without an explicit cast. Names of row fields do not matter. */
    public static boolean canCoerce(Type from, Type to) {
        if (from instanceof ArrayType source && to instanceof ArrayType target) {
            return canCoerce(source.elementType(), target.elementType());
        }
        if (from instanceof MapType source && to instanceof MapType target) {
            return canCoerce(source.keyType(), target.keyType()) && canCoerce(source.valueType(), target.valueType());
        }
        if (from instanceof RowType source && to instanceof RowType target) {
            boolean coercible = source.fields().size() == target.fields().size();
            for (int i = 0; coercible && i < source.fields().size(); i++) {
                coercible = canCoerce(
                        source.fields().get(i).type(), target.fields().get(i).type());
            }
            return coercible;
        }
        return to.equals(findSuperType(from, to));
    }

    /** Returns the narrowest type that both types coerce to. */
    public static Optional<Type> getCommonSuperType(Type first, Type second) {
        return Optional.ofNullable(findSuperType(first, second));
    }

    private static @Nullable Type findSuperType(Type first, Type second) {
        if (first.equals(second) || second == UNKNOWN) {
            return first;
        }
        if (first == UNKNOWN) {
            return second;
        }
        if (Types.isNumeric(first) && Types.isNumeric(second)) {
            return getNumericSuperType(first, second);
        }
        Type superType = findWiderType(first, second);
        return superType != null ? superType : findWiderType(second, first);
    }

    /** Returns the supertype if it is of the same family as {@code second}. */
    private static @Nullable Type findWiderType(Type first, Type second) {
        return switch (second) {
            case VarcharType right
            when first instanceof VarcharType left -> new VarcharType(max(left.length(), right.length()));
            case VarcharType right
            when first instanceof CharType left -> new VarcharType(max(left.length(), right.length()));
            case CharType right when first instanceof CharType left -> new CharType(max(left.length(), right.length()));
            case TimeType right
            when first instanceof TimeType left ->
                new TimeType(max(left.precision(), right.precision()), left.withZone() || right.withZone());
            case TimestampType right
            when first instanceof TimestampType left ->
                new TimestampType(max(left.precision(), right.precision()), left.withZone() || right.withZone());
            case TimestampType right when first == DATE -> right;
            case SimpleType.NUMBER -> Types.isIntegral(first) || first instanceof DecimalType ? second : null;
            case SimpleType.HYPERLOGLOG -> first == SimpleType.P4_HYPERLOGLOG ? second : null;
            case ArrayType right
            when first instanceof ArrayType left -> {
                Type element = findSuperType(left.elementType(), right.elementType());
                yield element == null ? null : new ArrayType(element);
            }
            case MapType right
            when first instanceof MapType left -> {
                Type key = findSuperType(left.keyType(), right.keyType());
                Type value = findSuperType(left.valueType(), right.valueType());
                yield key == null || value == null ? null : new MapType(key, value);
            }
            case RowType right when first instanceof RowType left -> findRowSuperType(left, right);
            default -> null;
        };
    }

    private static Type getNumericSuperType(Type first, Type second) {
        if (first == DOUBLE || second == DOUBLE) {
            return DOUBLE;
        }
        if (first == REAL || second == REAL) {
            return REAL;
        }
        if (Types.isIntegral(first) && Types.isIntegral(second)) {
            return Types.getBitCount(first) > Types.getBitCount(second) ? first : second;
        }
        DecimalType left = Types.toDecimal(first);
        DecimalType right = Types.toDecimal(second);
        int scale = max(left.scale(), right.scale());
        int integerDigits = max(left.precision() - left.scale(), right.precision() - right.scale());
        return new DecimalType(Math.min(DecimalType.MAX_PRECISION, integerDigits + scale), scale);
    }

    private static @Nullable Type findRowSuperType(RowType first, RowType second) {
        if (first.fields().size() != second.fields().size()) {
            return null;
        }
        List<RowType.Field> fields = new ArrayList<>();
        for (int i = 0; i < first.fields().size(); i++) {
            RowType.Field left = first.fields().get(i);
            RowType.Field right = second.fields().get(i);
            Type type = findSuperType(left.type(), right.type());
            if (type == null) {
                return null;
            }
            fields.add(new RowType.Field(Objects.equals(left.name(), right.name()) ? left.name() : null, type));
        }
        return new RowType(fields);
    }
}
