package dev.bobbin.core.type;

/** Classifies types. */
public final class Types {
    private Types() {}

    public static boolean isIntegral(Type type) {
        return type == SimpleType.BIGINT
                || type == SimpleType.INTEGER
                || type == SimpleType.SMALLINT
                || type == SimpleType.TINYINT;
    }

    public static boolean isFloatingPoint(Type type) {
        return type == SimpleType.DOUBLE || type == SimpleType.REAL;
    }

    /** Returns whether {@code type} has a value that does not equal itself. */
    public static boolean hasNan(Type type) {
        return isFloatingPoint(type) || type == SimpleType.NUMBER;
    }

    public static boolean isNumeric(Type type) {
        return isIntegral(type) || isFloatingPoint(type) || type instanceof DecimalType;
    }

    public static boolean isDateTime(Type type) {
        return type == SimpleType.DATE || type instanceof TimeType || type instanceof TimestampType;
    }

    /** Returns whether both types are integral or decimal, and a cast to {@code target} keeps every value of {@code source}. */
    public static boolean isExactWidening(Type source, Type target) {
        if (isIntegral(source) && isIntegral(target)) {
            return getBitCount(source) <= getBitCount(target);
        }
        if ((isIntegral(source) || source instanceof DecimalType) && target instanceof DecimalType wide) {
            DecimalType narrow = toDecimal(source);
            return narrow.scale() <= wide.scale()
                    && narrow.precision() - narrow.scale() <= wide.precision() - wide.scale();
        }
        return false;
    }

    public static boolean isText(Type type) {
        return type instanceof VarcharType || type instanceof CharType;
    }

    public static boolean isSketch(Type type) {
        return switch (type) {
            case SimpleType.HYPERLOGLOG,
                    SimpleType.P4_HYPERLOGLOG,
                    SimpleType.SET_DIGEST,
                    SimpleType.TDIGEST,
                    SimpleType.QDIGEST_BIGINT,
                    SimpleType.QDIGEST_DOUBLE,
                    SimpleType.QDIGEST_REAL -> true;
            default -> false;
        };
    }

    public static boolean isGeometric(Type type) {
        return type == SimpleType.GEOMETRY || type == SimpleType.SPHERICAL_GEOGRAPHY;
    }

    /** Returns whether values of {@code type} can be tested for equality, grouped and joined. */
    public static boolean isComparable(Type type) {
        return switch (type) {
            case ArrayType array -> isComparable(array.elementType());
            case MapType map -> isComparable(map.keyType()) && isComparable(map.valueType());
            case RowType row -> row.getFieldTypes().stream().allMatch(Types::isComparable);
            default -> !(type instanceof FunctionType) && !isSketch(type);
        };
    }

    /** Returns whether values of {@code type} can be sorted. */
    public static boolean isOrderable(Type type) {
        return switch (type) {
            case ArrayType array -> isOrderable(array.elementType());
            case RowType row -> row.getFieldTypes().stream().allMatch(Types::isOrderable);
            case MapType _ -> false;
            default ->
                isComparable(type) && type != SimpleType.JSON && type != SimpleType.BING_TILE && !isGeometric(type);
        };
    }

    /** Returns the width in bits of an integral type. */
    public static int getBitCount(Type integralType) {
        return switch ((SimpleType) integralType) {
            case TINYINT -> Byte.SIZE;
            case SMALLINT -> Short.SIZE;
            case INTEGER -> Integer.SIZE;
            case BIGINT -> Long.SIZE;
            default -> throw new IllegalArgumentException(integralType + " is not an integral type");
        };
    }

    /** Returns the smallest decimal type that holds every value of an integral or decimal type. */
    public static DecimalType toDecimal(Type exactType) {
        if (exactType instanceof DecimalType decimal) {
            return decimal;
        }
        long maximum = Long.MAX_VALUE >> (Long.SIZE - getBitCount(exactType));
        return new DecimalType(Long.toString(maximum).length(), 0);
    }
}
