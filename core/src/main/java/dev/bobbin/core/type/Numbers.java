package dev.bobbin.core.type;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * The values of {@link SimpleType#NUMBER}. In Java, a finite one is a {@link BigDecimal}, and any other a {@link Double}.
 *
 * <p>Equal values have equal bytes, and the unsigned order of the bytes is the sort order, so operators treat them as binary strings. The
 * first byte is the class of the value. A finite value other than 0 continues with its exponent in 2 bytes, one byte for every two digits
 * and a terminator, all inverted if it is negative.
 */
public final class Numbers {
    public static final int MAX_PRECISION = 200;
    public static final int MIN_SCALE = -16_384;
    public static final int MAX_SCALE = 16_383;

    private static final MathContext ROUNDING = new MathContext(MAX_PRECISION, RoundingMode.HALF_UP);
    private static final byte NEGATIVE_INFINITY = 0;
    private static final byte NEGATIVE = 1;
    private static final byte ZERO = 2;
    private static final byte POSITIVE = 3;
    private static final byte POSITIVE_INFINITY = 4;
    private static final byte NAN = 5;
    private static final int EXPONENT_BIAS = 1 << 15;
    private static final int HEADER_LENGTH = 3;

    private Numbers() {}

    /** Rounds a finite value to {@link #MAX_PRECISION} digits, and strips its trailing zeros. */
    public static Number normalize(Number value) {
        return value instanceof BigDecimal finite ? finite.round(ROUNDING).stripTrailingZeros() : value;
    }

    /**
     * @param value may also be a finite double or float, which stands for its shortest text
     * @throws ArithmeticException if the normalized value has a scale out of range
     */
    public static byte[] encode(Number value) {
        if (normalize(value) instanceof BigDecimal finite) {
            return finite.signum() == 0 ? new byte[] {ZERO} : encodeNonZero(finite);
        }
        double number = value.doubleValue();
        if (Double.isFinite(number)) {
            return encode(new BigDecimal(value.toString()));
        }
        return new byte[] {Double.isNaN(number) ? NAN : number > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY};
    }

    private static byte[] encodeNonZero(BigDecimal value) {
        if (value.scale() < MIN_SCALE || value.scale() > MAX_SCALE) {
            throw new ArithmeticException("The exponent is out of range for number");
        }
        String digits = value.unscaledValue().abs().toString();
        int exponent = digits.length() - value.scale() + EXPONENT_BIAS;
        byte[] bytes = new byte[HEADER_LENGTH + Math.ceilDiv(digits.length(), 2) + 1];
        bytes[0] = value.signum() < 0 ? NEGATIVE : POSITIVE;
        bytes[1] = (byte) (exponent >> Byte.SIZE);
        bytes[2] = (byte) exponent;
        for (int index = 0; index < digits.length(); index += 2) {
            int secondDigit = index + 1 < digits.length() ? digits.charAt(index + 1) - '0' : 0;
            // The 1 keeps a pair of zeros above the terminator.
            bytes[HEADER_LENGTH + index / 2] = (byte) (1 + 10 * (digits.charAt(index) - '0') + secondDigit);
        }
        for (int index = 1; value.signum() < 0 && index < bytes.length; index++) {
            bytes[index] = (byte) ~bytes[index];
        }
        return bytes;
    }

    /** The result is {@linkplain #normalize normalized}. */
    public static Number decode(byte[] bytes) {
        return switch (bytes[0]) {
            case NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
            case ZERO -> BigDecimal.ZERO;
            case POSITIVE_INFINITY -> Double.POSITIVE_INFINITY;
            case NAN -> Double.NaN;
            case NEGATIVE -> decodeMagnitude(bytes, -1).negate();
            default -> decodeMagnitude(bytes, 0);
        };
    }

    private static BigDecimal decodeMagnitude(byte[] bytes, int inversionMask) {
        char[] digits = new char[2 * (bytes.length - HEADER_LENGTH - 1)];
        for (int index = 0; index < digits.length; index += 2) {
            int pair = (bytes[HEADER_LENGTH + index / 2] ^ inversionMask) - 1;
            digits[index] = (char) ('0' + pair / 10);
            digits[index + 1] = (char) ('0' + pair % 10);
        }
        int digitCount = digits.length - (digits[digits.length - 1] == '0' ? 1 : 0);
        int exponent = (((bytes[1] << Byte.SIZE | (bytes[2] & 0xFF)) ^ inversionMask) & 0xFFFF) - EXPONENT_BIAS;
        return new BigDecimal(digits, 0, digitCount).scaleByPowerOfTen(exponent - digitCount);
    }

    /** Returns whether the value at {@code data[start]} is NaN, for which {@code =} and {@code <} are false although it sorts last. */
    public static boolean isNan(byte[] data, int start) {
        return data[start] == NAN;
    }

    /** @throws NumberFormatException if {@code text} is not a number */
    public static Number parse(String text) {
        return switch (text) {
            case "NaN" -> Double.NaN;
            case "Infinity", "+Infinity" -> Double.POSITIVE_INFINITY;
            case "-Infinity" -> Double.NEGATIVE_INFINITY;
            default -> new BigDecimal(text);
        };
    }

    /** Returns Trino's text, in which 1200 is {@code 1.2E+3}. */
    public static String format(byte[] bytes) {
        return bytes[0] == POSITIVE_INFINITY ? "+Infinity" : decode(bytes).toString();
    }
}
