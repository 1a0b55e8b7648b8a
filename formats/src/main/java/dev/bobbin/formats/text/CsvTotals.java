package dev.bobbin.formats.text;

import com.google.common.primitives.Doubles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.formats.text.CsvTokenizer.Cells;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the row of sums that a spreadsheet has below its data, and those below groups of its rows. */
final class CsvTotals {
    private static final Pattern LABEL = Pattern.compile("((grand )?totals?|sum):?", Pattern.CASE_INSENSITIVE);

    /** The default label of the margins of a pivot table in pandas. */
    private static final String MARGINS_LABEL = "All";

    private static final Pattern SCIENTIFIC_NUMBER = Pattern.compile("([^eE]+)[eE]([+-]?\\d{1,3})");

    /** The share of a total that rounding may explain in {@link #resemblesTotals}. */
    private static final double MAX_RELATIVE_ERROR = 0.02;

    private static final Pattern SUBTOTAL_WORD = Pattern.compile("\\bsub[- ]?totals?\\b", Pattern.CASE_INSENSITIVE);

    /** Finds the word in {@code Subtotal}, {@code North Total} and {@code Total for May}. */
    private static final Pattern TOTAL_WORD = Pattern.compile("\\b((sub)?totals?|sum)\\b", Pattern.CASE_INSENSITIVE);

    private final TextFile file;
    private final TextOptions options;
    private final double[] sums;
    private final double[] absoluteSums;
    private final long[] nonzeroCounts;
    private boolean hasRepeatedLabel;

    CsvTotals(TextFile file, TextOptions options, int columnCount) {
        this.file = file;
        this.options = options;
        sums = new double[columnCount];
        absoluteSums = new double[columnCount];
        nonzeroCounts = new long[columnCount];
    }

    /**
     * Returns the offset of the declared row of totals among {@code lastRows}, which end the file. Fails if the declaration and the rows
     * leave that open. This may read the file again, whose data starts at {@code dataOffset}.
     */
    OptionalLong findTotalsRow(List<Cells> lastRows, char delimiter, long dataOffset) {
        List<Cells> rows = lastRows.stream()
                .filter(row -> !listValues(row).stream().allMatch(String::isEmpty))
                .toList();
        if (rows.stream().anyMatch(row -> hasWord(row, TOTAL_WORD))) {
            rejectSubtotals(delimiter, dataOffset);
        }
        if (rows.isEmpty()
                || (!isDeclared() && rows.stream().noneMatch(this::hasLabel) && !endsWithUniqueLabel(rows))) {
            return OptionalLong.empty();
        }
        hasRepeatedLabel = rows.stream().filter(this::hasLabel).count() > 1;
        addRows(delimiter, dataOffset, rows.getFirst().offset());
        for (Cells row : rows.subList(0, rows.size() - 1)) {
            if (hasLabel(row)
                    && ((isDeclared() || endsSummedColumns(row, rows))
                            ? hasSum(row)
                            : hasSumOfSeveralValues(row) && hasOnlySums(row))) {
                throw createError(
                        row,
                        "this row may hold the totals of those above it, but other rows follow; remove those, or set totalsRow to false in %s to read every row");
            }
            addRow(row);
        }
        Cells lastRow = rows.getLast();
        boolean isTotalsRow = hasLabel(lastRow) && hasSum(lastRow);
        if (!isDeclared() && (isTotalsRow || resemblesTotals(rows))) {
            throw createError(
                    lastRow,
                    "the last row may hold the totals of the others; in %s, set totalsRow to true to skip such rows, or to false to read them");
        }
        if (isDeclared() && hasLabel(lastRow) != hasSum(lastRow)) {
            throw createError(
                    lastRow,
                    "the last row has the sum of the others but no cell 'Total', or the reverse; correct the row, or set totalsRow to false in %s and filter the totals in the query");
        }
        if (isTotalsRow && !hasCertainSum(lastRow)) {
            throw createError(
                    lastRow,
                    "the last row may be data whose number resembles a sum; set totalsRow to false in %s and filter the totals in the query");
        }
        return isTotalsRow ? OptionalLong.of(lastRow.offset()) : OptionalLong.empty();
    }

    /**
     * Returns whether the last of {@code rows} may hold totals with a unit, another label or fewer digits. That is weaker evidence, so each
     * of its numbers must be a sum or a constant of its column.
     */
    private boolean resemblesTotals(List<Cells> rows) {
        Cells row = rows.getLast();
        return endsWithUniqueLabel(rows)
                && listNumberIndexes(row).allMatch(index -> isRoundedSum(row, index) || isConstantColumn(rows, index))
                && listNumberIndexes(row)
                        .anyMatch(index -> isRoundedSum(row, index)
                                && sums[index] != 0
                                && nonzeroCounts[index] > 1
                                && !mayBeThirdRowNumber(row, index)
                                && !mayBeBitMask(row, index));
    }

    /** Returns whether only the last of {@code rows} has a label, and its other texts do not distinguish it from the rows above. */
    private boolean endsWithUniqueLabel(List<Cells> rows) {
        List<String> values = listValues(rows.getLast());
        return values.stream().anyMatch(CsvTotals::isAnyLabel)
                && rows.stream()
                                .filter(row -> listValues(row).stream().anyMatch(CsvTotals::isAnyLabel))
                                .count()
                        == 1
                && IntStream.range(0, values.size())
                        .filter(index -> isText(values.get(index)) && !isAnyLabel(values.get(index)))
                        .allMatch(index -> isConstantColumn(rows, index));
    }

    private static boolean isAnyLabel(String text) {
        return text.equals(MARGINS_LABEL) || LABEL.matcher(text).matches();
    }

    private static boolean isText(String value) {
        return value.chars().anyMatch(Character::isLetter) && parseNumber(value) == null;
    }

    private boolean isConstantColumn(List<Cells> rows, int index) {
        return rows.stream()
                        .map(row -> getValue(row, index))
                        .filter(text -> !text.isEmpty())
                        .distinct()
                        .count()
                == 1;
    }

    /** A table of the flags 1, 2 and 4 can end with {@code All,7}. */
    private boolean mayBeBitMask(Cells row, int index) {
        return listValues(row).contains(MARGINS_LABEL) && sums[index] == Math.pow(2, (double) nonzeroCounts[index]) - 1;
    }

    /** Unlike {@link #equalsSum}, it accepts a total that is rounded to an integer or to the digits of a mantissa. */
    private boolean isRoundedSum(Cells row, int index) {
        String text = getValue(row, index);
        Double total = parseNumber(text);
        if (total == null) {
            return false;
        }
        Matcher scientific = SCIENTIFIC_NUMBER.matcher(text);
        double unit = scientific.matches()
                ? getLastDigitValue(scientific.group(1)) * Math.pow(10, Integer.parseInt(scientific.group(2)))
                : getLastDigitValue(text);
        double error = Math.abs(total - sums[index]);
        return error <= Math.abs(total) * MAX_RELATIVE_ERROR && (error <= unit / 2 || equalsSum(row, index));
    }

    private static double getLastDigitValue(String number) {
        double unit = getRoundingUnit(number);
        return unit == 0 ? 1 : unit;
    }

    /** Returns whether no later one of {@code rows} has a number below a sum of {@code row}, as in a footer. */
    private boolean endsSummedColumns(Cells row, List<Cells> rows) {
        return rows.stream()
                .filter(other -> other.offset() > row.offset())
                .flatMapToInt(this::listNumberIndexes)
                .noneMatch(index -> equalsSum(row, index));
    }

    /**
     * Skipping a row needs more evidence than refusing it. A match is insufficient if it needs the worst case of many rounding errors, if
     * it may be the row number 3, or if it is a zero beside other values.
     */
    private boolean hasCertainSum(Cells row) {
        long valueCount =
                listValues(row).stream().filter(text -> !text.isEmpty()).count();
        boolean hasOtherText = valueCount > listNumberIndexes(row).count() + 1;
        return listNumberIndexes(row)
                .filter(index -> equalsSum(row, index) && isNearSum(row, index))
                .anyMatch(index -> hasOnlySums(row)
                        ? nonzeroCounts[index] > 0 || !hasOtherText
                        : nonzeroCounts[index] > 1 && !mayBeThirdRowNumber(row, index));
    }

    private boolean mayBeThirdRowNumber(Cells row, int index) {
        return nonzeroCounts[index] == 2
                && sums[index] == 3
                && listValues(row).subList(0, index).stream().noneMatch(LABEL.asMatchPredicate());
    }

    /** Independent rounding errors grow with the square root of their number. */
    private boolean isNearSum(Cells row, int index) {
        String text = getValue(row, index);
        Double total = parseNumber(text);
        double likelyError = getRoundingUnit(text) * Math.sqrt(nonzeroCounts[index] + 1.0);
        return total != null
                && Math.abs(total - sums[index])
                        <= Math.max(likelyError, Math.abs(total) / 10) + absoluteSums[index] * 1e-9;
    }

    /** Returns the value of the last digit of a fraction, or 0 for an integer. */
    private static double getRoundingUnit(String number) {
        int pointIndex = Math.max(number.indexOf('.'), number.indexOf(','));
        return pointIndex < 0 ? 0 : Math.pow(10, pointIndex + 1 - number.length());
    }

    /**
     * Fails if the file is a report with subtotals. Since a name can have {@link #TOTAL_WORD} and match a sum by chance, the search ends at
     * the first such row whose numbers are not the sums of its group, and it needs two matches or the word "Subtotal".
     */
    private void rejectSubtotals(char delimiter, long dataOffset) {
        try (TextFile reopenedFile = file.reopen()) {
            CsvTokenizer tokenizer = new CsvTokenizer(reopenedFile, delimiter);
            CsvTotals group = new CsvTotals(file, options, sums.length);
            int matchCount = 0;
            for (Cells row = tokenizer.readRow(); row != null; row = tokenizer.readRow()) {
                ThreadControl.yieldIfNeeded();
                if (row.offset() < dataOffset) {
                    continue;
                }
                if (!hasWord(row, TOTAL_WORD)) {
                    group.addRow(row);
                    continue;
                }
                boolean isExplicit = hasWord(row, SUBTOTAL_WORD);
                group.hasRepeatedLabel = !isExplicit;
                if (!group.hasOnlySums(row)) {
                    return;
                }
                if (group.hasSumOfSeveralValues(row) && (++matchCount > 1 || isExplicit)) {
                    throw createError(
                            row,
                            "this row may hold the subtotals of those above it; remove such rows, or set totalsRow to false in %s and filter them in the query");
                }
                group = new CsvTotals(file, options, sums.length);
            }
        }
    }

    private boolean hasWord(Cells row, Pattern word) {
        return listValues(row).stream().anyMatch(word.asPredicate());
    }

    private BobbinException createError(Cells row, String format) {
        return file.createError(row.offset(), format.replace("%s", TextOptions.DECLARATION_FILE_NAME));
    }

    private boolean isDeclared() {
        return options.totalsRow() != null;
    }

    /** Returns the stripped cells of {@code row}, with the empty string for NULL. */
    private List<String> listValues(Cells row) {
        return IntStream.range(0, sums.length)
                .mapToObj(index -> getValue(row, index))
                .toList();
    }

    private String getValue(Cells row, int index) {
        String text = index < row.getCount() ? row.getText(index).strip() : "";
        return options.nullValues().contains(text) ? "" : text;
    }

    /** Returns whether {@code row} has a label such as "Total". Without a declaration, that must be its only text. */
    private boolean hasLabel(Cells row) {
        List<String> texts = listValues(row).stream().filter(CsvTotals::isText).toList();
        return (isDeclared() || texts.size() == 1) && texts.stream().anyMatch(LABEL.asMatchPredicate());
    }

    /** A zero or a repeated value matches by chance, so it counts only if no other number contradicts it. */
    private boolean hasSum(Cells row) {
        return hasSumOfSeveralValues(row) || hasOnlySums(row);
    }

    private boolean hasSumOfSeveralValues(Cells row) {
        return listNumberIndexes(row)
                .anyMatch(index -> equalsSum(row, index) && sums[index] != 0 && nonzeroCounts[index] > 1);
    }

    private boolean hasOnlySums(Cells row) {
        return listNumberIndexes(row).findAny().isPresent()
                && listNumberIndexes(row).allMatch(index -> equalsSum(row, index));
    }

    private IntStream listNumberIndexes(Cells row) {
        return IntStream.range(0, sums.length).filter(index -> parseNumber(getValue(row, index)) != null);
    }

    private void addRows(char delimiter, long startOffset, long endOffset) {
        try (TextFile reopenedFile = file.reopen()) {
            CsvTokenizer tokenizer = new CsvTokenizer(reopenedFile, delimiter);
            for (Cells row = tokenizer.readRow(); row != null && row.offset() < endOffset; row = tokenizer.readRow()) {
                ThreadControl.yieldIfNeeded();
                if (row.offset() >= startOffset) {
                    addRow(row);
                }
            }
        }
    }

    private void addRow(Cells row) {
        for (int index = 0; index < Math.min(sums.length, row.getCount()); index++) {
            Double value = parseNumber(getValue(row, index));
            if (value != null) {
                sums[index] += value;
                absoluteSums[index] += Math.abs(value);
                nonzeroCounts[index] += value == 0 ? 0 : 1;
            }
        }
    }

    /** A spreadsheet adds fractions before it rounds them, so each of them may be off by half of the total's last digit. */
    private boolean equalsSum(Cells row, int index) {
        String text = getValue(row, index);
        Double total = parseNumber(text);
        double roundingError = (nonzeroCounts[index] + 1) * getRoundingUnit(text) / 2;
        if (total == null) {
            return false;
        }
        // Beside many signed fractions, any value is within the rounding error of their sum.
        // A repeated label may be a name.
        double tolerance =
                isDeclared() || !hasRepeatedLabel ? roundingError : Math.min(roundingError, Math.abs(total) / 10);
        return Math.abs(total - sums[index]) <= tolerance + absoluteSums[index] * 1e-9;
    }

    private static @Nullable Double parseNumber(String text) {
        Double value = Doubles.tryParse(text.replace(',', '.'));
        return value != null && Double.isFinite(value) ? value : null;
    }
}
