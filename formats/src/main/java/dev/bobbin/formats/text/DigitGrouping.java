package dev.bobbin.formats.text;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Collects the evidence in the cells of a CSV file that the point in {@code 1.234} groups digits. */
final class DigitGrouping {
    static final Pattern GROUPED_DIGITS = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

    /** Matches {@code 12,5}, {@code 1.234,50 €} and {@code 1.234.567}, but not {@code 1,234}. */
    private static final Pattern DECIMAL_COMMA_NUMBER = Pattern.compile(
            "(?:\\p{Sc} ?)?[+-]?(?![1-9]\\d{0,2},\\d{3}(?!\\d))"
                    + "(?:(?:\\d{1,18}|\\d{1,3}(?:\\.\\d{3}){1,5}),\\d{1,18}|[1-9]\\d{0,2}(?:\\.\\d{3}){2})(?:\\h?[%\\p{Sc}])?");

    /** Matches {@code 3,7}, which may be a number or a list of two IDs. */
    private static final Pattern INTEGER_PAIR = Pattern.compile("[1-9]\\d*,[1-9]\\d*");

    /** Matches {@code 3,7,12}. */
    private static final Pattern INTEGER_LIST = Pattern.compile("\\d+,\\d+,[,\\d]+");

    private final Set<String> pairColumns = new HashSet<>();
    private final Set<String> listColumns = new HashSet<>();
    private final Set<String> integerColumns = new HashSet<>();
    private final Set<String> trailingZeroColumns = new HashSet<>();
    private final Set<String> groupedColumns = new HashSet<>();
    private final Set<String> fractionColumns = new HashSet<>();
    private boolean hasDecimalComma;

    void addCell(String column, String text) {
        if (fractionColumns.contains(column)) {
            return;
        }
        if (text.indexOf('.') < 0 && text.indexOf(',') < 0) {
            if (NumberText.parse(text) != null) {
                integerColumns.add(column);
            }
        } else if (NumberText.parse(text) != null) {
            (GROUPED_DIGITS.matcher(text).matches() ? groupedColumns : fractionColumns).add(column);
            if (text.endsWith("0")) {
                trailingZeroColumns.add(column);
            }
        } else if (INTEGER_LIST.matcher(text).matches()) {
            listColumns.add(column);
        } else if (!hasDecimalComma && DECIMAL_COMMA_NUMBER.matcher(text).matches()) {
            pairColumns.add(column);
            hasDecimalComma = !INTEGER_PAIR.matcher(text).matches();
        }
    }

    /** Returns the columns in which every point may group digits, if the file has a number with a decimal comma. */
    Set<String> getAmbiguousColumns() {
        Set<String> candidates = Sets.difference(groupedColumns, fractionColumns);
        Set<String> commaColumns = Sets.difference(pairColumns, listColumns);
        if (hasDecimalComma || !integerColumns.containsAll(commaColumns)) {
            return candidates;
        }
        // Pairs among integers may be lists, so a candidate needs evidence of its own, such as 950 or 5.000.
        return commaColumns.isEmpty()
                ? Set.of()
                : Sets.intersection(candidates, Sets.union(integerColumns, trailingZeroColumns));
    }
}
