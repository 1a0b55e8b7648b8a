package dev.bobbin.formats.text;

import com.google.common.math.LongMath;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** Parses the unambiguous spellings of values in text files and directory names. */
public final class TextValues {
    static final TimestampType INFERRED_TIMESTAMP = new TimestampType(TimestampType.MAX_SHORT_PRECISION, false);

    private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern TIMESTAMP =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d(?:[T ]\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?)?");
    private static final Pattern EXTENDED_YEAR = Pattern.compile("[+-]?\\d{4,7}(?=-)");
    private static final int DAYS_PER_400_YEARS = 146_097;
    private static final int NANOSECOND_PRECISION = 9;

    private TextValues() {}

    /** Returns whether text files can have a column of this type. */
    public static boolean isSupported(Type type) {
        return switch (type) {
            case ArrayType array -> isSupported(array.elementType());
            case MapType map -> map.keyType().equals(VarcharType.VARCHAR) && isSupported(map.valueType());
            case RowType row -> row.getFieldTypes().stream().allMatch(TextValues::isSupported);
            case TimestampType timestamp -> !timestamp.withZone();
            default ->
                Types.isNumeric(type)
                        || type == SimpleType.BOOLEAN
                        || type == SimpleType.DATE
                        || type.equals(VarcharType.VARCHAR);
        };
    }

    /** Returns the value that {@code text} spells exactly, or empty if it spells none of this type. */
    public static Optional<Value> parse(Type type, String text) {
        try {
            return Optional.ofNullable(parseOrThrow(type, text));
        } catch (NumberFormatException | ArithmeticException | DateTimeException _) {
            return Optional.empty();
        }
    }

    /** Like {@link #parse} for a date or a timestamp whose year is negative or has over four digits. Such text alone may be a code. */
    static Optional<Value> parseExtendedYear(Type type, String text) {
        Matcher year = EXTENDED_YEAR.matcher(text);
        if (!year.lookingAt()) {
            return Optional.empty();
        }
        // The calendar repeats after 400 years.
        int number = Integer.parseInt(year.group());
        long shiftDays = (long) DAYS_PER_400_YEARS * (Math.floorDiv(number, 400) - 5);
        Optional<Value> shifted = parse(type, (2000 + Math.floorMod(number, 400)) + text.substring(year.end()));
        try {
            return shifted.map(value -> switch (value) {
                case Value.LongValue(long day)
                when type == SimpleType.DATE -> Value.of((long) Math.toIntExact(day + shiftDays));
                case Value.LongValue(long micros)
                when type instanceof TimestampType -> Value.of(addDays(micros, shiftDays));
                case Value.Int128Value(long micros, long fraction)
                when type instanceof TimestampType -> new Value.Int128Value(addDays(micros, shiftDays), fraction);
                default -> null;
            });
        } catch (ArithmeticException _) {
            return Optional.empty();
        }
    }

    private static long addDays(long micros, long dayCount) {
        return Math.addExact(micros, Math.multiplyExact(dayCount, TimeUnit.DAYS.toMicros(1)));
    }

    /** Returns what {@code text} looks like. A code of digits looks like a number. */
    static TypeInference.Kind classifyText(String text) {
        if (NumberText.parse(text) != null) {
            return TypeInference.Kind.NUMBER;
        }
        if (parse(SimpleType.BOOLEAN, text).isPresent()) {
            return TypeInference.Kind.BOOLEAN;
        }
        if (parse(SimpleType.DATE, text).isPresent()) {
            return TypeInference.Kind.DATE;
        }
        return isTemporal(text) ? TypeInference.Kind.TIMESTAMP : TypeInference.Kind.TEXT;
    }

    static boolean isTemporal(String text) {
        return parse(INFERRED_TIMESTAMP, text).isPresent();
    }

    private static @Nullable Value parseOrThrow(Type type, String text) {
        return switch (type) {
            case VarcharType(int length) ->
                text.length() <= length || text.codePointCount(0, text.length()) <= length ? Value.of(text) : null;
            case SimpleType.BOOLEAN ->
                text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
                        ? Value.of(Boolean.parseBoolean(text))
                        : null;
            case SimpleType.DOUBLE, SimpleType.REAL -> parseFloatingPoint(type, text);
            case SimpleType.DATE ->
                DATE.matcher(text).matches() ? Value.of(parseDate(text).toEpochDay()) : null;
            case DecimalType decimal -> NumberText.parse(text) != null ? parseDecimal(decimal, text) : null;
            case TimestampType timestamp
            when !timestamp.withZone() -> TIMESTAMP.matcher(text).matches() ? parseTimestamp(timestamp, text) : null;
            default -> Types.isIntegral(type) ? parseInteger(type, text) : null;
        };
    }

    private static @Nullable Value parseFloatingPoint(Type type, String text) {
        NumberText number = NumberText.parse(text);
        if (number == null) {
            return NumberText.isNonFiniteWord(text) ? Value.of(parseNonFiniteWord(text)) : null;
        }
        double value = type == SimpleType.REAL
                ? Float.parseFloat(text)
                : NumberInput.parseDouble(text, /* useFastParser= */ true);
        return Double.isFinite(value) || number.notation() == NumberText.Notation.NON_FINITE ? Value.of(value) : null;
    }

    private static double parseNonFiniteWord(String text) {
        if (text.toLowerCase(Locale.ROOT).endsWith("nan")) {
            return Double.NaN;
        }
        return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }

    /** Accepts {@code 3.0}, as pandas writes an integer column that has a null. */
    private static @Nullable Value parseInteger(Type type, String text) {
        NumberText number = NumberText.parse(text);
        if (number == null) {
            return null;
        }
        long value = number.notation() == NumberText.Notation.INTEGER
                ? Long.parseLong(text)
                : new BigDecimal(text).longValueExact();
        return value >> (Types.getBitCount(type) - 1) == value >> 63 ? Value.of(value) : null;
    }

    private static @Nullable Value parseDecimal(DecimalType type, String text) {
        BigDecimal value = new BigDecimal(text).setScale(type.scale(), RoundingMode.UNNECESSARY);
        if (value.precision() > type.precision()) {
            return null;
        }
        return type.isShort() ? Value.of(value.unscaledValue().longValueExact()) : Value.of(value.unscaledValue());
    }

    /** {@code text} matches {@link #DATE}, so no formatter is needed. */
    private static LocalDate parseDate(String text) {
        return LocalDate.of(
                Integer.parseInt(text, 0, 4, 10), Integer.parseInt(text, 5, 7, 10), Integer.parseInt(text, 8, 10, 10));
    }

    private static @Nullable Value parseTimestamp(TimestampType type, String text) {
        LocalDateTime time = text.contains(":")
                ? LocalDateTime.parse(text.replace(' ', 'T'))
                : LocalDate.parse(text).atStartOfDay();
        long nanos = time.getLong(ChronoField.NANO_OF_SECOND);
        if (nanos % LongMath.pow(10, Math.max(0, NANOSECOND_PRECISION - type.precision())) != 0) {
            return null;
        }
        long micros = time.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + nanos / 1000;
        return type.precision() <= TimestampType.MAX_SHORT_PRECISION
                ? Value.of(micros)
                : new Value.Int128Value(micros, (nanos % 1000 * 1000) << 32);
    }
}
