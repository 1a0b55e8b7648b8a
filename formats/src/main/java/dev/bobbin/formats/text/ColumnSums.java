package dev.bobbin.formats.text;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The running sums of the columns of a CSV file, with one character as the decimal separator. A row is a list of stripped cells. */
final class ColumnSums {
    /** The share of a total that its own rounding may explain. */
    private static final double MAX_RELATIVE_ERROR = 0.02;

    private static final CharMatcher FORMAT_CHARACTERS = CharMatcher.anyOf("%'.,\t")
            .or(CharMatcher.forPredicate(character -> Character.getType(character) == Character.CURRENCY_SYMBOL
                    || Character.getType(character) == Character.SPACE_SEPARATOR))
            .precomputed();

    private final char decimalSeparator;
    private final CharMatcher formatCharacters;
    private final double[] sums;
    private final double[] absoluteSums;
    private final long[] nonzeroCounts;

    ColumnSums(int columnCount, char decimalSeparator) {
        this.decimalSeparator = decimalSeparator;
        formatCharacters = FORMAT_CHARACTERS.and(CharMatcher.isNot(decimalSeparator));
        sums = new double[columnCount];
        absoluteSums = new double[columnCount];
        nonzeroCounts = new long[columnCount];
    }

    void addRow(List<String> row) {
        for (int index = 0; index < sums.length; index++) {
            Double value = parseNumber(row.get(index));
            if (value != null) {
                sums[index] += value;
                absoluteSums[index] += Math.abs(value);
                nonzeroCounts[index] += value == 0 ? 0 : 1;
            }
        }
    }

    /**
     * Returns whether {@code row} may hold a sum. A zero or a repeated value matches by chance, so it counts only if no other number
     * contradicts it.
     *
     * @param excludesUnlikelyRounding whether to ignore a match that needs the worst case of many rounding errors
     */
    boolean hasSum(List<String> row, boolean excludesUnlikelyRounding) {
        return listSumIndexes(row)
                .filter(index -> !excludesUnlikelyRounding || isWithin(row, index, Math.abs(sums[index]) / 10))
                .anyMatch(index -> hasOnlySums(row) || (sums[index] != 0 && isSumOfSeveralValues(row, index)));
    }

    /** Returns whether {@code row} has a sum that is no zero, repeated value or row number. */
    boolean hasSumOfSeveralValues(List<String> row) {
        return listSumIndexes(row).anyMatch(index -> sums[index] != 0 && isSumOfSeveralValues(row, index));
    }

    /** Returns whether {@code row} has the sum of a column divided by {@code divisor}, within the rounding of all its values. */
    boolean hasFractionOfSum(List<String> row, int divisor, int minValueCount) {
        return listNumberIndexes(row).anyMatch(index -> {
            double halfUnit = getLastDigitValue(row.get(index)) / 2;
            double roundingError = (halfUnit < 0.5 ? nonzeroCounts[index] + divisor : divisor) * halfUnit;
            double error = Math.abs(requireNonNull(parseNumber(row.get(index))) * divisor - sums[index]);
            return sums[index] != 0
                    && nonzeroCounts[index] >= minValueCount
                    && error
                            <= Math.min(roundingError, Math.abs(sums[index]) * MAX_RELATIVE_ERROR)
                                    + absoluteSums[index] * 1e-9;
        });
    }

    boolean hasNonzeroSum(List<String> row) {
        return listSumIndexes(row).anyMatch(index -> sums[index] != 0);
    }

    boolean hasNumber(List<String> row) {
        return listNumberIndexes(row).findAny().isPresent();
    }

    /** Skipping a row needs more evidence than refusing it: a likely rounding error, and no text beside a sum of only zeros. */
    boolean hasCertainSum(List<String> row) {
        boolean hasOnlyLabel = row.stream()
                        .filter(text -> !text.isEmpty() && NumberText.parse(text.replace(',', '.')) == null)
                        .count()
                == 1;
        return listSumIndexes(row)
                .filter(index -> hasLikelyError(row, index))
                .anyMatch(index ->
                        hasOnlySums(row) ? nonzeroCounts[index] > 0 || hasOnlyLabel : isSumOfSeveralValues(row, index));
    }

    /** The row number 3, which precedes the row's text, is not the sum of the row numbers 1 and 2. */
    private boolean isSumOfSeveralValues(List<String> row, int index) {
        boolean isRowNumber = nonzeroCounts[index] == 2
                && sums[index] == 3
                && row.subList(0, index).stream().allMatch(text -> parseNumber(text) != null);
        return nonzeroCounts[index] > 1 && !isRowNumber;
    }

    private boolean hasOnlySums(List<String> row) {
        return listNumberIndexes(row).allMatch(index -> equalsSum(row, index));
    }

    private IntStream listSumIndexes(List<String> row) {
        return listNumberIndexes(row).filter(index -> equalsSum(row, index));
    }

    private IntStream listNumberIndexes(List<String> row) {
        return IntStream.range(0, sums.length).filter(index -> parseNumber(row.get(index)) != null);
    }

    /** A spreadsheet adds before it rounds, so the total and each fraction may be off by half of the total's last digit. */
    private boolean equalsSum(List<String> row, int index) {
        double halfUnit = getLastDigitValue(row.get(index)) / 2;
        return isWithin(
                row,
                index,
                halfUnit < 0.5
                        ? (nonzeroCounts[index] + 1) * halfUnit
                        : Math.min(halfUnit, Math.abs(sums[index]) * MAX_RELATIVE_ERROR));
    }

    /** Independent rounding errors grow with the square root of their number. */
    private boolean hasLikelyError(List<String> row, int index) {
        double likelyError = getLastDigitValue(row.get(index)) * Math.sqrt(nonzeroCounts[index] + 1.0);
        return isWithin(row, index, Math.max(likelyError, Math.abs(sums[index]) / 10));
    }

    private boolean isWithin(List<String> row, int index, double tolerance) {
        Double total = parseNumber(row.get(index));
        return total != null && Math.abs(total - sums[index]) <= tolerance + absoluteSums[index] * 1e-9;
    }

    private double getLastDigitValue(String number) {
        return Math.pow(10, -new BigDecimal(removeFormat(number)).scale());
    }

    private @Nullable Double parseNumber(String text) {
        String digits = removeFormat(text);
        Double value = NumberText.parse(digits) == null ? null : Double.valueOf(digits);
        return value != null && Double.isFinite(value) ? value : null;
    }

    private String removeFormat(String text) {
        return formatCharacters.removeFrom(text).replace(decimalSeparator, '.');
    }
}
