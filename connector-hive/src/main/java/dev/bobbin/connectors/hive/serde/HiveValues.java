package dev.bobbin.connectors.hive.serde;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.math.LongMath;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.Representation;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.text.TextValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Parses primitive values as Hive does. Unlike the parser of a files catalog, it rounds numbers and timestamps, and truncates text. */
public final class HiveValues {
    private static final Pattern FRACTION = Pattern.compile("^([-+]?)(?=\\.?\\d)(\\d*)\\.\\d*$");
    private static final Pattern DATE_TIME = Pattern.compile(
            "([-+]?\\d{1,9})-(\\d\\d?)-(\\d\\d?)(?:[ T](\\d\\d?):(\\d\\d?)(?::(\\d\\d?)(?:\\.(\\d{0,9}))?)?Z?)?");
    private static final int MAX_DECIMAL_LENGTH = 1000;

    private HiveValues() {}

    /** Returns empty if {@code text} is no value of {@code type}. Date and time fields overflow: 2020-02-30 is 2020-03-01. */
    public static Optional<Value> parseValue(Type type, String text) {
        return parseValue(type, text, true);
    }

    /** Like {@link #parseValue(Type, String)}, but returns empty if a date or time field is out of range. */
    public static Optional<Value> parsePartitionValue(Type type, String text) {
        return parseValue(type, text, false);
    }

    private static Optional<Value> parseValue(Type type, String text, boolean isLenient) {
        try {
            return switch (type) {
                case VarcharType(int length) -> Optional.of(Value.of(truncateText(text, length)));
                case CharType(int length) ->
                    Optional.of(Value.of(CharMatcher.is(' ').trimTrailingFrom(truncateText(text, length))));
                case SimpleType.VARBINARY -> Optional.of(Value.of(text));
                case SimpleType.BOOLEAN -> TextValues.parse(type, text);
                case SimpleType.REAL -> Optional.of(Value.of(Float.parseFloat(text)));
                case SimpleType.DOUBLE -> Optional.of(Value.of(Double.parseDouble(text)));
                case SimpleType.DATE ->
                    parseDateTime(text.strip().split(" ", 2)[0], isLenient)
                            .map(time -> time.toLocalDate().toEpochDay())
                            .filter(day -> day == day.intValue())
                            .map(Value::of);
                case TimestampType timestamp ->
                    parseDateTime(text, isLenient).map(time -> toTimestamp(timestamp, time));
                case DecimalType decimal -> parseDecimal(decimal, text);
                default -> Types.isIntegral(type) ? parseInteger(type, text) : Optional.empty();
            };
        } catch (NumberFormatException | DateTimeException | ArithmeticException _) {
            return Optional.empty();
        }
    }

    private static String truncateText(String text, int codePointCount) {
        return text.length() > codePointCount && text.codePointCount(0, text.length()) > codePointCount
                ? text.substring(0, text.offsetByCodePoints(0, codePointCount))
                : text;
    }

    private static Optional<Value> parseInteger(Type type, String text) {
        if (text.isEmpty() || !CharMatcher.ascii().matchesAllOf(text)) {
            return Optional.empty();
        }
        long value = Long.parseLong(
                text.indexOf('.') < 0 ? text : FRACTION.matcher(text).replaceFirst("$1\\0$2"));
        return value >> (Types.getBitCount(type) - 1) == value >> 63 ? Optional.of(Value.of(value)) : Optional.empty();
    }

    private static Optional<Value> parseDecimal(DecimalType type, String text) {
        return Optional.of(text)
                .filter(digits -> digits.length() <= MAX_DECIMAL_LENGTH)
                .map(BigDecimal::new)
                .filter(value -> Math.abs((long) value.scale()) <= MAX_DECIMAL_LENGTH)
                .map(value -> value.setScale(type.scale(), RoundingMode.HALF_UP))
                .filter(value -> value.precision() <= type.precision())
                .map(BigDecimal::unscaledValue)
                .map(unscaled -> type.isShort() ? Value.of(unscaled.longValue()) : Value.of(unscaled));
    }

    private static Optional<LocalDateTime> parseDateTime(String text, boolean isLenient) {
        Matcher matcher = DATE_TIME.matcher(text.strip());
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int[] fields = IntStream.rangeClosed(1, 6)
                .map(group -> matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group)))
                .toArray();
        LocalDateTime time = isLenient
                ? LocalDateTime.of(fields[0], 1, 1, 0, 0)
                        .plusMonths(fields[1] - 1L)
                        .plusDays(fields[2] - 1L)
                        .plusHours(fields[3])
                        .plusMinutes(fields[4])
                        .plusSeconds(fields[5])
                : LocalDateTime.of(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]);
        return Optional.of(
                time.withNano(Integer.parseInt(Strings.padEnd(Strings.nullToEmpty(matcher.group(7)), 9, '0'))));
    }

    private static Value toTimestamp(TimestampType type, LocalDateTime time) {
        long unitNanos = LongMath.pow(10, 9 - type.precision());
        long nanos = (time.getLong(ChronoField.NANO_OF_SECOND) + unitNanos / 2) / unitNanos * unitNanos;
        long micros = Math.addExact(Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), 1_000_000), nanos / 1000);
        return type.getRepresentation() == Representation.LONG
                ? Value.of(micros)
                : new Value.Int128Value(micros, (nanos % 1000 * 1000) << 32);
    }
}
