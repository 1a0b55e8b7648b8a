package dev.bobbin.formats.text;

import java.util.regex.Pattern;

/** The evidence in the cells of a CSV file on whether {@code 1.234} is a fraction or the integer 1234. */
final class DigitGrouping {
    private static final Pattern GROUPED_DIGITS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

    /** Matches {@code 12,5}, {@code 1.234,50 €} and {@code 1.234.567}, but not {@code 1,234}. */
    private static final Pattern DECIMAL_COMMA_NUMBER = Pattern.compile(
            "(?:\\p{Sc} ?)?[+-]?(?![1-9]\\d{0,2},\\d{3}(?!\\d))"
                    + "(?:(?:\\d{1,18}|\\d{1,3}(?:\\.\\d{3}){1,5}),\\d{1,18}|[1-9]\\d{0,2}(?:\\.\\d{3}){2})(?:\\h?[%\\p{Sc}])?");

    private DigitGrouping() {}

    static boolean mayGroupDigits(String text) {
        return GROUPED_DIGITS.matcher(text).matches();
    }

    /** Returns whether {@code text} is a number whose point cannot group digits. */
    static boolean hasDecimalPoint(String text) {
        return text.indexOf('.') >= 0 && NumberText.parse(text) != null && !mayGroupDigits(text);
    }

    static boolean mayHaveDecimalComma(String text) {
        return (text.indexOf(',') >= 0 || text.indexOf('.') != text.lastIndexOf('.'))
                && DECIMAL_COMMA_NUMBER.matcher(text).matches();
    }
}
