package dev.bobbin.formats.text;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/**
 * The notation and the digit counts of a number's text.
 *
 * @param integerDigitCount the digits before the point
 * @param scale the digits after the point
 */
record NumberText(String text, Notation notation, int integerDigitCount, int scale) {
    /** A double distinguishes all decimal numbers of this many digits. */
    static final int DOUBLE_DIGIT_COUNT = 15;

    private static final int MAX_LENGTH = 400;
    static final int MAX_SAFE_LONG_DIGIT_COUNT = 18;
    private static final Pattern EXPONENT = Pattern.compile("[eE][+-]?\\d{1,3}");
    private static final ImmutableSet<String> NON_FINITE = ImmutableSet.of("NaN", "Infinity", "+Infinity", "-Infinity");

    private static final Pattern NON_FINITE_WORD = Pattern.compile("(?i)[+-]?(inf|infinity|nan)");

    enum Notation {
        INTEGER,
        FRACTION,
        SCIENTIFIC,
        NON_FINITE
    }

    /** Returns null if {@code text} is not a number. */
    static @Nullable NumberText parse(String text) {
        int start = getSignLength(text);
        int point = skipDigits(text, start);
        int end = text.startsWith(".", point) ? skipDigits(text, point + 1) : point;
        int scale = Math.max(0, end - point - 1);
        if (point - start + scale == 0 || text.length() > MAX_LENGTH) {
            return NON_FINITE.contains(text) ? new NumberText(text, Notation.NON_FINITE, 0, 0) : null;
        }
        if (end == text.length()) {
            return new NumberText(text, end == point ? Notation.INTEGER : Notation.FRACTION, point - start, scale);
        }
        return EXPONENT.matcher(text).region(end, text.length()).matches()
                ? new NumberText(text, Notation.SCIENTIFIC, point - start, scale)
                : null;
    }

    /** Returns whether {@code text} is an infinity or NaN in any writer's spelling, such as {@code inf} from pandas. */
    static boolean isNonFiniteWord(String text) {
        return text.length() <= "-infinity".length()
                && NON_FINITE_WORD.matcher(text).matches();
    }

    /** Returns whether a number would lose a part of the text: a leading zero, an integer's plus sign, or digits beyond a bigint. */
    boolean isCode() {
        if (hasLeadingZero()) {
            return true;
        }
        return notation == Notation.INTEGER
                && (text.charAt(0) == '+'
                        || text.equals("-0")
                        || (integerDigitCount > MAX_SAFE_LONG_DIGIT_COUNT && Longs.tryParse(text) == null));
    }

    boolean hasLeadingZero() {
        return integerDigitCount > 1 && text.charAt(getSignLength(text)) == '0';
    }

    /** Returns whether the nearest double keeps all digits. */
    boolean fitsDouble() {
        if (notation != Notation.SCIENTIFIC && integerDigitCount + scale <= DOUBLE_DIGIT_COUNT) {
            return true;
        }
        double value = NumberInput.parseDouble(text, /* useFastParser= */ true);
        if (Double.toString(value).equals(text)) {
            return true;
        }
        BigDecimal exact = new BigDecimal(text);
        // NumPy's savetxt prints each double with 19 digits in scientific notation.
        return Double.isFinite(value)
                && (BigDecimal.valueOf(value).compareTo(exact) == 0
                        || (notation == Notation.SCIENTIFIC
                                && new BigDecimal(value)
                                                .round(new MathContext(exact.precision(), RoundingMode.HALF_EVEN))
                                                .compareTo(exact)
                                        == 0));
    }

    /** Returns whether this is an integer, {@code 7.0} as pandas writes one in a column with a null, or {@code 1e+05} as R does. */
    boolean isPlainInteger() {
        return notation == Notation.INTEGER
                || (notation == Notation.FRACTION && text.endsWith(".0"))
                || (notation == Notation.SCIENTIFIC && text.contains("e+") && new BigDecimal(text).scale() <= 0);
    }

    /** Returns whether the fraction ends in a zero that is not its only digit. */
    boolean isPadded() {
        return notation == Notation.FRACTION && scale > 1 && text.endsWith("0");
    }

    /** Returns whether this is the only spelling of its value in a column whose fractions have at least {@code paddedScale} digits. */
    boolean isPaddedTo(int paddedScale) {
        return notation != Notation.FRACTION || isPaddedTo(paddedScale, scale, isPadded());
    }

    static boolean isPaddedTo(int paddedScale, int scale, boolean endsInZero) {
        return paddedScale == TextColumn.ANY_SCALE || scale == paddedScale || (scale > paddedScale && !endsInZero);
    }

    private static int getSignLength(String text) {
        return text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    }

    private static int skipDigits(String text, int start) {
        int end = start;
        while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
            end++;
        }
        return end;
    }
}
