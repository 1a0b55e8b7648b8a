package dev.bobbin.functions.cast;

import static dev.bobbin.core.type.SimpleType.DATE;
import static dev.bobbin.core.type.TimeUnits.MICROS_PER_DAY;
import static dev.bobbin.core.type.TimeUnits.MICROS_PER_SECOND;

import dev.bobbin.core.type.CivilDates;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.datetime.Moment;
import dev.bobbin.functions.kernel.Decimals;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.Output;
import io.airlift.slice.Slice;
import java.time.YearMonth;

/** Parses the most common forms of numbers, dates and timestamps straight from bytes. Other text takes the general parsers. */
final class CommonTextForms {
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int TIMESTAMP_LENGTH = "2000-01-01 00:00:00".length();
    private static final int MAX_FRACTION_DIGITS = 6;

    /** A double holds an integer of this many digits exactly, so one division rounds it correctly. */
    private static final int MAX_EXACT_DOUBLE_DIGITS = 15;

    private CommonTextForms() {}

    /** Writes the value of {@code text} and returns true, or writes nothing and returns false. */
    static boolean tryWrite(Slice text, Output out) {
        Type type = out.getType();
        if (Types.isIntegral(type)) {
            int signLength = text.length() > 0 && text.getByte(0) == '-' ? 1 : 0;
            long magnitude = readDigits(text, signLength, text.length());
            if (magnitude < 0 || Integers.getMagnitudeBitCount(magnitude) >= Types.getBitCount(type)) {
                return false;
            }
            out.writeLong(signLength == 0 ? magnitude : -magnitude);
            return true;
        }
        if (Types.isFloatingPoint(type) || type instanceof DecimalType) {
            return tryWriteFraction(text, out);
        }
        boolean isDate = type == DATE && text.length() == DATE_LENGTH;
        if (!isDate
                && !(type instanceof TimestampType timestamp
                        && !timestamp.withZone()
                        && text.length() >= DATE_LENGTH)) {
            return false;
        }
        long year = readDigits(text, 0, 4);
        int month = (int) readField(text, 4, '-', 12);
        int day = (int) readField(text, 7, '-', 31);
        long microsOfDay = text.length() == DATE_LENGTH ? 0 : readMicrosOfDay(text);
        if (year < 0
                || month < 1
                || day < 1
                || microsOfDay < 0
                || (day > 28 && day > YearMonth.of((int) year, month).lengthOfMonth())) {
            return false;
        }
        long epochDay = CivilDates.toEpochDay(year, month, day);
        if (isDate) {
            out.writeLong(epochDay);
        } else {
            new Moment(epochDay * MICROS_PER_DAY + microsOfDay, 0, TimeZones.UTC_KEY).write(out);
        }
        return true;
    }

    /** Parses digits with an optional minus sign and decimal point. */
    private static boolean tryWriteFraction(Slice text, Output out) {
        int start = text.length() > 0 && text.getByte(0) == '-' ? 1 : 0;
        byte[] data = text.byteArray();
        int base = text.byteArrayOffset();
        int length = text.length();
        int point = length;
        long magnitude = 0;
        for (int index = start; index < length; index++) {
            int digit = data[base + index] - '0';
            if (digit >= 0 && digit <= 9) {
                magnitude = magnitude * 10 + digit;
            } else if (data[base + index] == '.' && point == length) {
                point = index;
            } else {
                return false;
            }
        }
        int scale = Math.max(0, length - point - 1);
        if (point == start || point == length - 1 || point - start + scale > MAX_EXACT_DOUBLE_DIGITS) {
            return false;
        }
        if (out.getType() instanceof DecimalType type) {
            if (scale > type.scale()
                    || point - start + type.scale() > Math.min(type.precision(), DecimalType.MAX_SHORT_PRECISION)) {
                return false;
            }
            out.writeUnscaled((start == 0 ? magnitude : -magnitude) * Decimals.getPowerOfTen(type.scale() - scale));
        } else {
            double value = (double) magnitude / (double) Decimals.getPowerOfTen(scale);
            if (out.getType() == SimpleType.REAL && NumericCasts.isHalfwayBetweenReals(value)) {
                return false;
            }
            out.writeDouble(start == 0 ? value : -value);
        }
        return true;
    }

    /** Returns true for most text that is no number, date or time, so that TRY avoids the cost of a library's stack trace. */
    static boolean isCertainlyInvalid(Slice text, Type type) {
        if (text.length() == 0 || type == SimpleType.BOOLEAN || type == SimpleType.UUID) {
            return text.length() == 0;
        }
        int testedLength = Types.isIntegral(type) || type == DATE ? text.length() : 1;
        for (int index = 0; index < testedLength; index++) {
            byte character = text.getByte(index);
            if (character > '9' && !(Types.hasNan(type) && (character == 'N' || character == 'I'))) {
                return true;
            }
        }
        return false;
    }

    private static long readMicrosOfDay(Slice text) {
        int fractionDigits = text.length() - TIMESTAMP_LENGTH - 1;
        if (text.length() < TIMESTAMP_LENGTH || fractionDigits > MAX_FRACTION_DIGITS) {
            return -1;
        }
        long hour = readField(text, 10, ' ', 23);
        long minute = readField(text, 13, ':', 59);
        long second = readField(text, 16, ':', 59);
        long micros = 0;
        if (fractionDigits >= 0) {
            micros = text.getByte(TIMESTAMP_LENGTH) == '.'
                    ? readDigits(text, TIMESTAMP_LENGTH + 1, text.length())
                            * Decimals.getPowerOfTen(MAX_FRACTION_DIGITS - fractionDigits)
                    : -1;
        }
        return (hour | minute | second | micros) < 0
                ? -1
                : (hour * 3600 + minute * 60 + second) * MICROS_PER_SECOND + micros;
    }

    /** Returns the two digits after a separator, or -1. */
    private static long readField(Slice text, int offset, char separator, int maximum) {
        long value = readDigits(text, offset + 1, offset + 3);
        return text.getByte(offset) == separator && value <= maximum ? value : -1;
    }

    /** Returns the value of 1 to 18 digits, or -1. */
    private static long readDigits(Slice text, int start, int end) {
        long value = 0;
        for (int index = start; index < end; index++) {
            int digit = text.getByte(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return start < end && end - start <= DecimalType.MAX_SHORT_PRECISION ? value : -1;
    }
}
