package dev.bobbin.core.vector;

import static dev.bobbin.core.type.TimeUnits.MICROS_PER_DAY;
import static dev.bobbin.core.type.TimeUnits.PICOS_PER_SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.math.LongMath;
import com.google.common.net.InetAddresses;
import dev.bobbin.core.type.CivilDates;
import dev.bobbin.core.type.Colors;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes the text of integers, decimals, dates, times, timestamps, intervals and UUIDs, as clients and casts to VARCHAR
 * see it. Each method writes ASCII at {@code offset} and returns the end offset.
 */
public final class ValueFormatter {
    /** The free space that a buffer needs for any value. */
    public static final int MAX_LENGTH = 96;

    private static final byte[] DIGIT_PAIRS = IntStream.range(0, 100)
            .mapToObj(pair -> (pair < 10 ? "0" : "") + pair)
            .collect(Collectors.joining())
            .getBytes(US_ASCII);

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

    private ValueFormatter() {}

    public static String format(Type type, Value value) {
        byte[] buffer = new byte[MAX_LENGTH];
        return new String(buffer, 0, write(type, Vector.of(type, List.of(value)), 0, buffer, 0), US_ASCII);
    }

    /** Returns the offset at which a cast's result starts in the text of a {@code type}. Only clients get the plus sign of a date after 9999. */
    public static int getCastOffset(Type type, int firstCharacter) {
        return firstCharacter == '+' && type == SimpleType.DATE ? 1 : 0;
    }

    /** Writes the value in {@code row}, which is not null. */
    public static int write(Type type, FlatVector vector, int row, byte[] buffer, int offset) {
        if (vector instanceof LongVector longs) {
            return writeLongValue(type, longs.values()[row], buffer, offset);
        }
        if (vector instanceof Int128Vector words) {
            return writeInt128Value(type, words.getHigh(row), words.low()[row], buffer, offset);
        }
        if (type == SimpleType.UUID && vector instanceof BytesVector bytes) {
            return writeUuid(bytes.data(), bytes.starts()[row], buffer, offset);
        }
        if (type == SimpleType.IPADDRESS && vector instanceof BytesVector bytes) {
            byte[] text = formatAddress(bytes.getBytes(row)).getBytes(US_ASCII);
            System.arraycopy(text, 0, buffer, offset, text.length);
            return offset + text.length;
        }
        throw new IllegalArgumentException("No text format for type " + type);
    }

    private static String formatAddress(byte[] address) {
        try {
            return InetAddresses.toAddrString(InetAddress.getByAddress(address));
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("An IPADDRESS has " + address.length + " bytes", e);
        }
    }

    /** Returns whether values of {@code type} are bytes that this class has a text format for. */
    public static boolean isFormattedBytes(Type type) {
        return type == SimpleType.UUID || type == SimpleType.IPADDRESS;
    }

    private static int writeLongValue(Type type, long value, byte[] buffer, int offset) {
        return switch (type) {
            case DecimalType decimal -> writeDecimal(value, decimal.scale(), buffer, offset);
            case TimestampType timestamp -> writeTimestamp(value, 0, timestamp.precision(), buffer, offset);
            case TimeType time -> writeTime(value, time.precision(), buffer, offset);
            // Enum constants among type patterns would be tested one by one, through method handles.
            case SimpleType simple ->
                switch (simple) {
                    case COLOR -> writeAscii(Colors.format(value), buffer, offset);
                    case DATE -> writeDate(value, buffer, offset);
                    case INTERVAL_YEAR_TO_MONTH -> writeMonths(value, buffer, offset);
                    case INTERVAL_DAY_TO_SECOND -> writeMillis(value, buffer, offset);
                    default -> writeLong(value, buffer, offset);
                };
            default -> writeLong(value, buffer, offset);
        };
    }

    private static int writeInt128Value(Type type, long high, long low, byte[] buffer, int offset) {
        if (type instanceof DecimalType decimal) {
            if (high == low >> 63 && low != Long.MIN_VALUE && decimal.scale() <= DecimalType.MAX_SHORT_PRECISION) {
                return writeDecimal(low, decimal.scale(), buffer, offset);
            }
            BigDecimal value = new BigDecimal(new Value.Int128Value(high, low).toBigInteger(), decimal.scale());
            return writeAscii(value.toPlainString(), buffer, offset);
        }
        int zoneKey = (int) low;
        if (type instanceof TimeType time) {
            long localPicos = Math.floorMod(high + zoneKey * 60L * PICOS_PER_SECOND, 86_400 * PICOS_PER_SECOND);
            return writeOffset(zoneKey, buffer, writeTime(localPicos, time.precision(), buffer, offset));
        }
        TimestampType timestamp = (TimestampType) type;
        long offsetMicros = 1_000_000L * TimeZones.getOffsetSeconds(zoneKey, Math.floorDiv(high, 1_000_000));
        int end = writeTimestamp(high + offsetMicros, (int) (low >>> 32), timestamp.precision(), buffer, offset);
        if (!timestamp.withZone()) {
            return end;
        }
        buffer[end] = ' ';
        return writeAscii(TimeZones.getName(zoneKey), buffer, end + 1);
    }

    public static int writeLong(long value, byte[] buffer, int offset) {
        if (value == Long.MIN_VALUE) {
            return writeAscii(Long.toString(value), buffer, offset);
        }
        long magnitude = Math.abs(value);
        return writeDigits(magnitude, countDigits(magnitude), buffer, writeSign(value, buffer, offset));
    }

    private static int writeDecimal(long unscaledValue, int scale, byte[] buffer, int offset) {
        if (scale == 0) {
            return writeLong(unscaledValue, buffer, offset);
        }
        long magnitude = Math.abs(unscaledValue);
        int end = writeDigits(
                magnitude,
                Math.max(scale + 1, countDigits(magnitude)),
                buffer,
                writeSign(unscaledValue, buffer, offset));
        for (int index = end; index > end - scale; index--) {
            buffer[index] = buffer[index - 1];
        }
        buffer[end - scale] = '.';
        return end + 1;
    }

    public static int writeDate(long epochDay, byte[] buffer, int offset) {
        long date = CivilDates.toCivilDate(epochDay);
        long year = CivilDates.getYear(date);
        if (year >= 0 && year <= 9999) {
            long digits = formatEightDigits(year * 10_000 + CivilDates.getMonth(date) * 100L + CivilDates.getDay(date));
            // The first eight characters are yyyy-MM-.
            ShortBytes.setWord(
                    buffer,
                    offset,
                    (digits & 0xFFFF_FFFFL) | (digits & 0xFFFFL << 32) << 8 | (long) '-' << 32 | (long) '-' << 56);
            buffer[offset + 8] = (byte) (digits >>> 48);
            buffer[offset + 9] = (byte) (digits >>> 56);
            return offset + 10;
        }
        buffer[offset] = (byte) (year < 0 ? '-' : '+');
        int end = writeDigits(Math.abs(year), Math.max(4, countDigits(Math.abs(year))), buffer, offset + 1);
        end = writeField('-', CivilDates.getMonth(date), buffer, end);
        return writeField('-', CivilDates.getDay(date), buffer, end);
    }

    public static int writeTimestamp(long epochMicros, int picosOfMicro, int precision, byte[] buffer, int offset) {
        int end = writeDate(Math.floorDiv(epochMicros, MICROS_PER_DAY), buffer, offset);
        buffer[end] = ' ';
        return writeTime(
                Math.floorMod(epochMicros, MICROS_PER_DAY) * 1_000_000 + picosOfMicro, precision, buffer, end + 1);
    }

    private static int writeTime(long picosOfDay, int precision, byte[] buffer, int offset) {
        int seconds = (int) (picosOfDay / PICOS_PER_SECOND);
        int end = writeDigits(seconds / 3600, 2, buffer, offset);
        end = writeField(':', seconds / 60 % 60, buffer, end);
        end = writeField(':', seconds % 60, buffer, end);
        if (precision == 0) {
            return end;
        }
        buffer[end] = '.';
        return writeDigits(
                picosOfDay % PICOS_PER_SECOND / LongMath.pow(10, 12 - precision), precision, buffer, end + 1);
    }

    private static int writeOffset(int minutes, byte[] buffer, int offset) {
        int end = writeField(minutes < 0 ? '-' : '+', Math.abs(minutes) / 60, buffer, offset);
        return writeField(':', Math.abs(minutes) % 60, buffer, end);
    }

    private static int writeMonths(long months, byte[] buffer, int offset) {
        int end = writeLong(Math.abs(months / 12), buffer, writeSign(months, buffer, offset));
        buffer[end] = '-';
        return writeLong(Math.abs(months % 12), buffer, end + 1);
    }

    private static int writeMillis(long millis, byte[] buffer, int offset) {
        int end = writeLong(Math.abs(millis / 86_400_000), buffer, writeSign(millis, buffer, offset));
        buffer[end] = ' ';
        return writeTime(Math.abs(millis % 86_400_000) * 1_000_000_000, 3, buffer, end + 1);
    }

    private static int writeUuid(byte[] data, int start, byte[] buffer, int offset) {
        int end = offset;
        for (int i = 0; i < 16; i++) {
            if (i == 4 || i == 6 || i == 8 || i == 10) {
                buffer[end++] = '-';
            }
            buffer[end++] = (byte) Character.forDigit(data[start + i] >> 4 & 15, 16);
            buffer[end++] = (byte) Character.forDigit(data[start + i] & 15, 16);
        }
        return end;
    }

    private static int writeSign(long value, byte[] buffer, int offset) {
        buffer[offset] = '-';
        return offset + (int) (value >>> 63);
    }

    private static int writeField(char separator, int value, byte[] buffer, int offset) {
        buffer[offset] = (byte) separator;
        buffer[offset + 1] = (byte) ('0' + value / 10);
        buffer[offset + 2] = (byte) ('0' + value % 10);
        return offset + 3;
    }

    private static int countDigits(long magnitude) {
        // 1233 / 4096 approximates log10(2), so the estimate is the digit count or one less.
        int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude | 1)) * 1233) >>> 12;
        return estimate + (int) ((POWERS_OF_TEN[estimate] - 1 - (magnitude | 1)) >>> 63);
    }

    private static int writeDigits(long magnitude, int digitCount, byte[] buffer, int offset) {
        long remaining = magnitude;
        int index = offset + digitCount;
        // The unsigned comparisons keep the JIT from splitting and unrolling loops that run only a few times.
        for (; Integer.compareUnsigned(index, offset + Long.BYTES) >= 0; index -= Long.BYTES) {
            long quotient = remaining / 100_000_000;
            ShortBytes.setWord(buffer, index - Long.BYTES, formatEightDigits(remaining - quotient * 100_000_000));
            remaining = quotient;
        }
        for (; Integer.compareUnsigned(index, offset + 1) > 0; index -= 2) {
            long quotient = remaining / 100;
            int pair = (int) (remaining - quotient * 100);
            buffer[index - 2] = DIGIT_PAIRS[2 * pair];
            buffer[index - 1] = DIGIT_PAIRS[2 * pair + 1];
            remaining = quotient;
        }
        if (index > offset) {
            buffer[offset] = (byte) ('0' + remaining % 10);
        }
        return offset + digitCount;
    }

    /** Returns the characters of {@code value}, which is below 10^8, little-endian. Each step divides all lanes by a multiplication. */
    private static long formatEightDigits(long value) {
        long upperHalf = (value * 109_951_163) >>> 40;
        long halves = upperHalf | (value - upperHalf * 10_000) << 32;
        long upperPairs = ((halves * 10_486) >>> 20) & 0x7F_0000_007FL;
        long pairs = upperPairs | (halves - upperPairs * 100) << 16;
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | (pairs - tens * 10) << 8 | 0x3030_3030_3030_3030L;
    }

    private static int writeAscii(String text, byte[] buffer, int offset) {
        for (int i = 0; i < text.length(); i++) {
            buffer[offset + i] = (byte) text.charAt(i);
        }
        return offset + text.length();
    }
}
