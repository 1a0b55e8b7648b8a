package dev.bobbin.core.type;

import static java.util.stream.Collectors.joining;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.List;
import java.util.Locale;

/** Looks up the types that are not containers by their SQL names. */
public final class TypeNames {
    public static final int MAX_CHAR_LENGTH = 65_536;
    public static final int MAX_TIME_PRECISION = 12;
    public static final int DEFAULT_TIME_PRECISION = 3;

    private TypeNames() {}

    /**
     * Returns the type with a base name such as {@code decimal} or {@code timestamp with time zone}. Omitted parameters
     * take their defaults.
     */
    public static Type getType(String baseName, List<Integer> parameters) {
        String name = baseName.toLowerCase(Locale.ROOT);
        Declaration declaration = new Declaration(name, parameters);
        if (parameters.size() > (name.equals("decimal") ? 2 : 1)) {
            throw declaration.createError("");
        }
        return switch (name) {
            case "decimal" -> {
                int precision = declaration.getParameter(0, DecimalType.MAX_PRECISION, 1, DecimalType.MAX_PRECISION);
                yield new DecimalType(precision, declaration.getParameter(1, 0, 0, precision));
            }
            case "varchar" -> new VarcharType(declaration.getParameter(0, Integer.MAX_VALUE, 0, Integer.MAX_VALUE));
            case "char" -> new CharType(declaration.getParameter(0, 1, 0, MAX_CHAR_LENGTH));
            case "time", "time without time zone" -> new TimeType(declaration.getTimePrecision(), false);
            case "time with time zone" -> new TimeType(declaration.getTimePrecision(), true);
            case "timestamp", "timestamp without time zone" -> new TimestampType(declaration.getTimePrecision(), false);
            case "timestamp with time zone" -> new TimestampType(declaration.getTimePrecision(), true);
            case "variant" ->
                throw new BobbinException(StandardErrorCode.NOT_SUPPORTED, "Type " + name + " is not supported");
            case "int" -> declaration.getSimpleType("integer");
            case "double precision" -> declaration.getSimpleType("double");
            default -> declaration.getSimpleType(name);
        };
    }

    /** Returns the name of a type as {@code typeof} and clients show it, with the names of row fields quoted. */
    public static String getQuotedName(Type type) {
        return switch (type) {
            case ArrayType array -> "array(" + getQuotedName(array.elementType()) + ")";
            case MapType map -> "map(" + getQuotedName(map.keyType()) + ", " + getQuotedName(map.valueType()) + ")";
            case RowType row ->
                row.fields().stream().map(TypeNames::getQuotedField).collect(joining(", ", "row(", ")"));
            default -> type.toString();
        };
    }

    private static String getQuotedField(RowType.Field field) {
        String name = field.name();
        return (name == null ? "" : "\"" + name.replace("\"", "\"\"") + "\" ") + getQuotedName(field.type());
    }

    private record Declaration(String name, List<Integer> parameters) {
        Type getSimpleType(String canonicalName) {
            for (SimpleType type : SimpleType.values()) {
                if (parameters.isEmpty() && type.toString().equalsIgnoreCase(canonicalName)) {
                    return type;
                }
            }
            throw createError("");
        }

        int getTimePrecision() {
            return getParameter(0, DEFAULT_TIME_PRECISION, 0, MAX_TIME_PRECISION);
        }

        int getParameter(int index, int defaultValue, int minimum, int maximum) {
            int value = index < parameters.size() ? parameters.get(index) : defaultValue;
            if (value < minimum || value > maximum) {
                throw createError(" (parameter %d must be in the range [%d, %d])".formatted(value, minimum, maximum));
            }
            return value;
        }

        BobbinException createError(String detail) {
            String suffix = parameters.isEmpty()
                    ? ""
                    : parameters.stream().map(String::valueOf).collect(joining(",", "(", ")"));
            return new BobbinException(StandardErrorCode.TYPE_NOT_FOUND, "Unknown type: " + name + suffix + detail);
        }
    }
}
