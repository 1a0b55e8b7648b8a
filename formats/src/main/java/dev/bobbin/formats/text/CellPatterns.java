package dev.bobbin.formats.text;

import java.util.regex.Pattern;

/** Reduces CSV cells to patterns, in order to tell column names from the values below them. */
final class CellPatterns {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern LETTERS = Pattern.compile("\\p{L}+");
    private static final Pattern UPPER_CASE = Pattern.compile("\\p{Lu}+");
    private static final Pattern OTHER_LETTERS = Pattern.compile("[\\p{L}&&\\P{Lu}]+");
    private static final Pattern HEXADECIMAL_ID = Pattern.compile("\\p{XDigit}{8}[-\\p{XDigit}]{8,}");
    private static final Pattern EMAIL_OR_URL = Pattern.compile("[^\\s@]++@[-\\w]++\\.\\S++|https?://\\S++");

    private CellPatterns() {}

    /** Returns whether {@code cell} has digits or is an address, so that its {@link #toValuePattern} is evidence. */
    static boolean hasValuePattern(String cell) {
        return DIGITS.matcher(cell).find() || EMAIL_OR_URL.matcher(cell).matches();
    }

    /** Returns the same text for values of one format. A cell that starts with a letter keeps its letters, as {@code col1} and {@code value1} differ. */
    static String toValuePattern(String cell) {
        if (HEXADECIMAL_ID.matcher(cell).matches()) {
            return "0x";
        }
        if (EMAIL_OR_URL.matcher(cell).matches()) {
            return "a@a.a";
        }
        String masked =
                DIGITS.matcher(cell.startsWith("-") ? cell.substring(1) : cell).replaceAll("9");
        return LETTERS.matcher(masked).lookingAt()
                ? masked
                : LETTERS.matcher(masked).replaceAll("a");
    }

    /** Replaces each run of digits, upper-case letters or other letters by one character. */
    static String toCharacterClasses(String cell) {
        String masked = DIGITS.matcher(cell).replaceAll("9");
        return OTHER_LETTERS.matcher(UPPER_CASE.matcher(masked).replaceAll("A")).replaceAll("a");
    }
}
