package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import dev.bobbin.core.type.CivilDates;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BooleanVectorBuilder;
import dev.bobbin.core.vector.BytesVectorBuilder;
import dev.bobbin.core.vector.DoubleVectorBuilder;
import dev.bobbin.core.vector.Int128VectorBuilder;
import dev.bobbin.core.vector.LongVectorBuilder;
import dev.bobbin.core.vector.VectorBuilder;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Parses the spellings that programs write, such as {@code -12.5} and {@code 2024-01-31 10:00:00}, without allocation. Whatever it
 * accepts, {@link TextColumn#parseValue} gives the same value, and that method decides on everything else.
 */
final class CanonicalParser {
    private static final long INVALID = Long.MIN_VALUE;
    private static final int MAX_DIGIT_COUNT = NumberText.MAX_SAFE_LONG_DIGIT_COUNT;
    private static final int DATE_LENGTH = "yyyy-mm-dd".length();
    private static final int TIMESTAMP_LENGTH = "yyyy-mm-dd hh:mm:ss".length();
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);
    private static final long[] POWERS_OF_TEN = IntStream.rangeClosed(0, MAX_DIGIT_COUNT)
            .mapToLong(exponent -> LongMath.pow(10, exponent))
            .toArray();

    private enum Kind {
        TEXT,
        BOOLEAN,
        INTEGER,
        SHORT_DECIMAL,
        LONG_DECIMAL,
        DOUBLE,
        DATE,
        TIMESTAMP,
        OTHER
    }

    private final Kind kind;
    private final int paddedScale;

    /** The fractional digits of a decimal or timestamp type. */
    private final int typeScale;

    /** The largest absolute unscaled value of an exact numeric type. */
    private final long maxMagnitude;

    CanonicalParser(TextColumn column) {
        paddedScale = column.paddedScale();
        kind = switch (column.type()) {
            case VarcharType _ -> Kind.TEXT;
            case SimpleType.BOOLEAN -> Kind.BOOLEAN;
            case SimpleType.DOUBLE -> Kind.DOUBLE;
            case SimpleType.DATE -> Kind.DATE;
            case DecimalType decimal -> decimal.isShort() ? Kind.SHORT_DECIMAL : Kind.LONG_DECIMAL;
            case TimestampType timestamp
            when timestamp.precision() <= TimestampType.MAX_SHORT_PRECISION && !timestamp.withZone() -> Kind.TIMESTAMP;
            default -> Types.isIntegral(column.type()) ? Kind.INTEGER : Kind.OTHER;
        };
        typeScale = switch (column.type()) {
            case DecimalType decimal -> decimal.scale();
            case TimestampType timestamp -> timestamp.precision();
            default -> 0;
        };
        if (column.type() instanceof DecimalType decimal) {
            maxMagnitude = POWERS_OF_TEN[Math.min(decimal.precision(), MAX_DIGIT_COUNT)] - 1;
        } else {
            maxMagnitude = kind == Kind.INTEGER ? Long.MAX_VALUE >> (Long.SIZE - Types.getBitCount(column.type())) : 0;
        }
    }

    /** Appends the value of the UTF-8 text {@code data[start..end)}, or returns false if its spelling is not canonical. */
    boolean appendValue(byte[] data, int start, int end, VectorBuilder builder) {
        return switch (kind) {
            case TEXT -> {
                ((BytesVectorBuilder) builder).appendBytes(data, start, end - start);
                yield true;
            }
            case BOOLEAN -> appendBoolean(data, start, end, builder);
            case INTEGER, SHORT_DECIMAL, LONG_DECIMAL, DOUBLE -> appendNumber(data, start, end, builder);
            case DATE -> end - start == DATE_LENGTH && appendLong(parseDate(data, start), builder);
            case TIMESTAMP -> end - start >= TIMESTAMP_LENGTH && appendLong(parseTimestamp(data, start, end), builder);
            case OTHER -> false;
        };
    }

    private static boolean appendLong(long value, VectorBuilder builder) {
        if (value != INVALID) {
            ((LongVectorBuilder) builder).appendLong(value);
        }
        return value != INVALID;
    }

    private static boolean appendBoolean(byte[] data, int start, int end, VectorBuilder builder) {
        boolean value = end - start == TRUE.length;
        byte[] expected = value ? TRUE : FALSE;
        if (!Arrays.equals(data, start, end, expected, 0, expected.length)) {
            return false;
        }
        ((BooleanVectorBuilder) builder).appendBoolean(value);
        return true;
    }

    private boolean appendNumber(byte[] data, int start, int end, VectorBuilder builder) {
        int firstDigit = start < end && data[start] == '-' ? start + 1 : start;
        int point = end;
        long magnitude = 0;
        for (int index = firstDigit; index < end; index++) {
            int digit = data[index] - '0';
            if (digit >= 0 && digit <= 9) {
                magnitude = 10 * magnitude + digit;
            } else if (data[index] == '.' && point == end && index < end - 1) {
                point = index;
            } else {
                return false;
            }
        }
        int integerDigitCount = point - firstDigit;
        int scale = Math.max(0, end - point - 1);
        boolean negative = firstDigit > start;
        return integerDigitCount > 0
                && (integerDigitCount == 1 || data[firstDigit] != '0')
                && !(negative && magnitude == 0)
                && (scale == 0 || NumberText.isPaddedTo(paddedScale, scale, data[end - 1] == '0'))
                && appendScaled(negative ? -magnitude : magnitude, integerDigitCount, scale, builder);
    }

    private boolean appendScaled(long digits, int integerDigitCount, int scale, VectorBuilder builder) {
        if (kind == Kind.DOUBLE) {
            if (integerDigitCount + scale > NumberText.DOUBLE_DIGIT_COUNT) {
                return false;
            }
            // Both operands are exact, so the quotient is correctly rounded.
            ((DoubleVectorBuilder) builder).appendDouble((double) digits / (double) POWERS_OF_TEN[scale]);
            return true;
        }
        if (scale > typeScale || integerDigitCount + typeScale > MAX_DIGIT_COUNT) {
            return false;
        }
        long value = digits * POWERS_OF_TEN[typeScale - scale];
        if (Math.abs(value) > maxMagnitude) {
            return false;
        }
        if (kind == Kind.LONG_DECIMAL) {
            ((Int128VectorBuilder) builder).appendInt128(value >> 63, value);
            return true;
        }
        return appendLong(value, builder);
    }

    /** Returns the epoch day, or {@link #INVALID}. */
    private static long parseDate(byte[] data, int start) {
        int century = parseTwoDigits(data, start);
        int yearOfCentury = parseTwoDigits(data, start + 2);
        int month = parseTwoDigits(data, start + 5);
        int day = parseTwoDigits(data, start + 8);
        int year = 100 * century + yearOfCentury;
        boolean valid = (century | yearOfCentury | (month - 1) | (12 - month) | (day - 1)) >= 0
                && data[start + 4] == '-'
                && data[start + 7] == '-'
                && (day <= 28 || day <= Month.of(month).length(Year.isLeap(year)));
        return valid ? CivilDates.toEpochDay(year, month, day) : INVALID;
    }

    /** Returns the epoch microseconds, or {@link #INVALID}. */
    private long parseTimestamp(byte[] data, int start, int end) {
        long epochDay = parseDate(data, start);
        int hour = parseTwoDigits(data, start + 11);
        int minute = parseTwoDigits(data, start + 14);
        int second = parseTwoDigits(data, start + 17);
        long micros = parseMicros(data, start + TIMESTAMP_LENGTH, end);
        boolean valid = epochDay != INVALID
                && (hour | (23 - hour) | minute | (59 - minute) | second | (59 - second) | micros) >= 0
                && (data[start + 10] == ' ' || data[start + 10] == 'T')
                && data[start + 13] == ':'
                && data[start + 16] == ':';
        return valid ? (((epochDay * 24 + hour) * 60 + minute) * 60 + second) * 1_000_000 + micros : INVALID;
    }

    /** Parses the optional fraction of a second, from its point on. */
    private long parseMicros(byte[] data, int start, int end) {
        if (start == end) {
            return 0;
        }
        int digitCount = end - start - 1;
        if (data[start] != '.' || digitCount == 0 || digitCount > typeScale) {
            return INVALID;
        }
        long fraction = 0;
        for (int index = start + 1; index < end; index++) {
            int digit = data[index] - '0';
            if (digit < 0 || digit > 9) {
                return INVALID;
            }
            fraction = 10 * fraction + digit;
        }
        return fraction * POWERS_OF_TEN[TimestampType.MAX_SHORT_PRECISION - digitCount];
    }

    /** Returns -1 unless both bytes are digits. */
    private static int parseTwoDigits(byte[] data, int start) {
        int tens = data[start] - '0';
        int ones = data[start + 1] - '0';
        return (10 * tens + ones) | ((tens | (9 - tens) | ones | (9 - ones)) >> 31);
    }
}
