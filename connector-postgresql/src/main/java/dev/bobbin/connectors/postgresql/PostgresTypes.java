package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Maps PostgreSQL's types to Bobbin's.
 *
 * @param wideNumericType the type of a {@code numeric} that no decimal holds
 */
record PostgresTypes(boolean ignoresUnsupportedTypes, Type wideNumericType) {
    /** The offset of the lengths and precisions in the modifier of a type of variable size. */
    private static final int MODIFIER_OFFSET = 4;

    /** The unsupported types, with their arrays, in which equal values have one text, or that have no equality but that of their text. */
    private static final Pattern CANONICAL_TEXT_TYPES = Pattern.compile(
            "_?(bit|varbit|char|name|money|timetz|inet|cidr|macaddr8?|oid|reg[a-z]+|[ctx]id8?|pg_lsn|(int[48]|date|ts|tstz)(multi)?range|tsvector|xml|point|hstore|ltree)");

    /** @param name that of an unsupported type, which may be an extension's */
    static boolean hasCanonicalText(String name) {
        return CANONICAL_TEXT_TYPES.matcher(name).matches();
    }

    /**
     * @param name that of a built-in type in {@code pg_type}, where an array's is its element's after an underscore
     * @param modifier the column's {@code atttypmod}, which is -1 if the type has no parameters
     */
    Optional<Type> findType(String name, int modifier) {
        if (name.startsWith("_")) {
            return findType(name.substring(1), modifier).map(ArrayType::new);
        }
        int precision = modifier < 0 ? 6 : modifier;
        return Optional.ofNullable(
                switch (name) {
                    case "bool" -> SimpleType.BOOLEAN;
                    case "int2" -> SimpleType.SMALLINT;
                    case "int4" -> SimpleType.INTEGER;
                    case "int8" -> SimpleType.BIGINT;
                    case "float4" -> SimpleType.REAL;
                    case "float8" -> SimpleType.DOUBLE;
                    case "numeric" -> modifier < 0 ? wideNumericType : getNumericType(modifier - MODIFIER_OFFSET);
                    case "bpchar" ->
                        modifier < 0 || modifier - MODIFIER_OFFSET > 1 << 16
                                ? null
                                : new CharType(modifier - MODIFIER_OFFSET);
                    case "varchar", "text" ->
                        modifier < 0 ? VarcharType.VARCHAR : new VarcharType(modifier - MODIFIER_OFFSET);
                    case "bytea" -> SimpleType.VARBINARY;
                    case "date" -> SimpleType.DATE;
                    case "time" -> new TimeType(precision, false);
                    case "timestamp" -> new TimestampType(precision, false);
                    case "timestamptz" -> new TimestampType(precision, true);
                    case "uuid" -> SimpleType.UUID;
                    case "json", "jsonb" -> SimpleType.JSON;
                    default -> null;
                });
    }

    /** The scale is a signed number of 11 bits, and may be negative or exceed the precision. */
    private Type getNumericType(int parameters) {
        int scale = parameters << 21 >> 21;
        int precision = Math.max(scale, (parameters >>> 16) - Math.min(scale, 0));
        return precision <= DecimalType.MAX_PRECISION
                ? new DecimalType(precision, Math.max(scale, 0))
                : wideNumericType;
    }
}
