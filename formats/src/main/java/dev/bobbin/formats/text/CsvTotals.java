package dev.bobbin.formats.text;

import com.google.common.base.Ascii;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.formats.text.CsvTokenizer.Cells;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a CSV file that have both a label such as {@code Total} and the sum of a column. Every other row is data. */
final class CsvTotals {
    /** pandas labels the margins of a pivot table {@code All}. */
    private static final Pattern TOTAL_LABEL = Pattern.compile(
            "All|(?iu:((grand ?)?totals?|sum|summe|gesamt(summe|ergebnis)?|totaal|totale|total général):?)");

    private static final Pattern GRAND_TOTAL_LABEL =
            Pattern.compile("(?iu)(grand ?total|gesamtergebnis|total général):?");

    /** Two groups of two rows. Beside fewer values, a name such as Total has a fraction of their sum by chance. */
    private static final int MIN_PIVOT_VALUE_COUNT = 6;

    /** The most levels of groups in a pivot table that are recognized. */
    private static final int MAX_GROUP_LEVEL_COUNT = 4;

    private static final Pattern SUBTOTAL_WORD = Pattern.compile("\\bsub[- ]?totals?\\b", Pattern.CASE_INSENSITIVE);

    /** Finds the word in {@code North Total} and {@code Total for May}. */
    private static final Pattern TOTAL_WORD = Pattern.compile("\\b(totals?|sum)\\b", Pattern.CASE_INSENSITIVE);

    private static final String AMBIGUOUS_ROW =
            "this row may be data, or hold the totals or subtotals of those above it";
    private static final String FILTER_REMEDY =
            "remove such rows, or set totalsRow to false in %s and filter them in the query"
                    .formatted(TextOptions.DECLARATION_FILE_NAME);

    private final TextFile file;
    private final TextOptions options;
    private final int columnCount;
    private final List<ColumnSums> sumsByNotation;

    /** The {@link #findLabel labels} that a row without a sum has had, as a supplier named Total does. */
    private final Set<String> dataLabels = new HashSet<>();

    /** Such a label may be a name, and beside many signed fractions any small value is within the worst rounding error of their sum. */
    private boolean hasRepeatedLabel;

    /** The sums below the last row that {@link #mayMatchByChance}, until the next label decides. Empty if there is no such row. */
    private List<ColumnSums> groupSums = List.of();

    private int chanceMatchCount;

    CsvTotals(TextFile file, TextOptions options, int columnCount) {
        this.file = file;
        this.options = options;
        this.columnCount = columnCount;
        sumsByNotation = createSums();
    }

    private List<ColumnSums> createSums() {
        return List.of(new ColumnSums(columnCount, '.'), new ColumnSums(columnCount, ','));
    }

    /**
     * Returns the offset of the declared row of totals among {@code lastRows}, which end the file. Fails if the file may have other
     * totals. This may read the file again, whose data starts at {@code dataOffset}.
     */
    OptionalLong findTotalsRow(List<Cells> lastRows, char delimiter, long dataOffset) {
        List<Cells> rows = lastRows.stream()
                .filter(row -> !listValues(row).stream().allMatch(String::isEmpty))
                .toList();
        boolean isDeclared = options.totalsRow() != null;
        hasRepeatedLabel = !isDeclared
                && rows.stream().filter(row -> hasTotalLabel(listValues(row))).count() > 1;
        if (rows.stream().noneMatch(row -> isDeclared || findLabel(listValues(row)) != null)
                || !addRowsAboveLast(rows, delimiter, dataOffset)) {
            return OptionalLong.empty();
        }
        Cells lastRow = rows.getLast();
        List<String> values = listValues(lastRow);
        if (hasTotalLabel(values)
                && hasSum(values)
                && sumsByNotation.stream().anyMatch(sums -> sums.hasCertainSum(values))) {
            if (isDeclared) {
                return OptionalLong.of(lastRow.offset());
            }
            throw file.createError(
                    lastRow.offset(),
                    "the last row may hold the totals of the others; in %s, set totalsRow to true to skip such rows, or to false to read them"
                            .formatted(TextOptions.DECLARATION_FILE_NAME));
        }
        if (isDeclared && hasTotalLabel(values) != hasSum(values)) {
            throw createError(
                    lastRow,
                    "the last row may be data, since it has the sum of the others but no cell 'Total', or the reverse");
        }
        if ((isCandidate(values, true) && hasSum(values)) || isGrandTotalOfGroups(values)) {
            throw createError(lastRow, AMBIGUOUS_ROW);
        }
        return OptionalLong.empty();
    }

    /** A compact pivot table has each group's sum above its rows, with no label, so each level adds the grand total once more. */
    private boolean isGrandTotalOfGroups(List<String> values) {
        int minValueCount = values.stream().anyMatch(GRAND_TOTAL_LABEL.asMatchPredicate()) ? 2 : MIN_PIVOT_VALUE_COUNT;
        return hasTotalLabel(values)
                && !hasRepeatedLabel
                && IntStream.rangeClosed(2, MAX_GROUP_LEVEL_COUNT + 1)
                        .anyMatch(divisor -> sumsByNotation.stream()
                                .anyMatch(sums -> sums.hasFractionOfSum(values, divisor, minValueCount)));
    }

    /** Fails if the first row with a label, up to {@code lastOffset}, has the sum of several rows above it. */
    void checkFirstTotals(char delimiter, long dataOffset, long lastOffset) {
        readRows(delimiter, dataOffset, lastOffset + 1, row -> {
            List<String> values = listValues(row);
            String label = findLabel(values);
            if (label != null && dataLabels.add(label) && hasLikelySum(values)) {
                throw createError(row, AMBIGUOUS_ROW);
            }
            sumsByNotation.forEach(sums -> sums.addRow(values));
            return true;
        });
    }

    /** Fails if {@code firstRow} has a label and the sum of several rows below it, up to the next such label. */
    void checkTotalAboveRows(Cells firstRow, char delimiter) {
        List<String> totals = listValues(firstRow);
        String label = findLabel(totals);
        if (label == null) {
            return;
        }
        readRows(delimiter, firstRow.offset() + 1, Long.MAX_VALUE, row -> {
            List<String> values = listValues(row);
            if (label.equals(findLabel(values))) {
                return false;
            }
            sumsByNotation.forEach(sums -> sums.addRow(values));
            return true;
        });
        if (hasLikelySum(totals) || isGrandTotalOfGroups(totals)) {
            throw createError(firstRow, "this row may be data, or hold the totals of those below it");
        }
    }

    /** Reads the file again, and passes on the rows that start in the range until {@code consumer} returns false. Returns whether it never did. */
    private boolean readRows(char delimiter, long startOffset, long endOffset, Predicate<Cells> consumer) {
        try (TextFile reopenedFile = file.reopen()) {
            CsvTokenizer tokenizer = new CsvTokenizer(reopenedFile, delimiter);
            for (Cells row = tokenizer.readRow(); row != null && row.offset() < endOffset; row = tokenizer.readRow()) {
                ThreadControl.yieldIfNeeded();
                if (row.offset() >= startOffset && !consumer.test(row)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean hasLikelySum(List<String> values) {
        return listSums().anyMatch(sums -> sums.hasSumOfSeveralValues(values) && sums.hasSum(values, true));
    }

    /** Returns false, possibly early, if none of {@code lastRows} can hold totals. */
    private boolean addRowsAboveLast(List<Cells> lastRows, char delimiter, long dataOffset) {
        return readRows(delimiter, dataOffset, lastRows.getLast().offset(), row -> {
            List<String> values = listValues(row);
            String label = findLabel(values);
            if (label != null
                    && isCandidate(values, row.offset() >= lastRows.getFirst().offset())) {
                if (hasSum(values)) {
                    if (!mayMatchByChance(row, values, lastRows)) {
                        throw createError(row, AMBIGUOUS_ROW);
                    }
                    groupSums = createSums();
                    sumsByNotation.forEach(sums -> sums.addRow(values));
                    return true;
                }
                groupSums = List.of();
                if (dataLabels.add(label)
                        && options.totalsRow() == null
                        && lastRows.stream().noneMatch(other -> isCandidate(listValues(other), true))) {
                    return false;
                }
            }
            listSums().forEach(sums -> sums.addRow(values));
            return true;
        });
    }

    /** Above further data, a zero is no evidence of a total. Nor is the first repeated value or row number, unless it is labeled a subtotal. */
    private boolean mayMatchByChance(Cells row, List<String> values, List<Cells> lastRows) {
        boolean isZero = listSums().noneMatch(sums -> sums.hasNonzeroSum(values));
        boolean precedesData = lastRows.stream()
                .filter(other -> other.offset() > row.offset())
                .map(this::listValues)
                .anyMatch(other -> (isZero || findLabel(other) == null)
                        && sumsByNotation.getFirst().hasNumber(other));
        if (options.totalsRow() != null
                || !precedesData
                || listSums().anyMatch(sums -> sums.hasSumOfSeveralValues(values))) {
            return false;
        }
        if (isZero) {
            return true;
        }
        chanceMatchCount++;
        return chanceMatchCount == 1 && !"subtotal".equals(findLabel(values));
    }

    private Stream<ColumnSums> listSums() {
        return Stream.concat(sumsByNotation.stream(), groupSums.stream());
    }

    /**
     * The sum of all rows above is in a report's first subtotal, and in its total near the end. Comparing no other rows keeps a frequent
     * name from matching by chance.
     */
    private boolean isCandidate(List<String> values, boolean isNearEnd) {
        String label = findLabel(values);
        return label != null
                && (!dataLabels.contains(label) || (isNearEnd && hasTotalLabel(values) && !isCategory(label, values)));
    }

    /** A repeated {@code All}, or {@code Total} beside other text, is a value of its column. Comparing it would read the whole file again. */
    private boolean isCategory(String label, List<String> values) {
        return hasRepeatedLabel
                && (label.equals("all")
                        || values.stream()
                                        .filter(text -> text.chars().anyMatch(Character::isLetter)
                                                && NumberText.parse(text) == null)
                                        .count()
                                > 1);
    }

    private boolean hasSum(List<String> values) {
        return listSums().anyMatch(sums -> sums.hasSum(values, hasRepeatedLabel));
    }

    private static boolean hasTotalLabel(List<String> values) {
        return values.stream().anyMatch(TOTAL_LABEL.asMatchPredicate());
    }

    /** Is true for every cell with a label, and faster than {@link #findLabel}. */
    static boolean hasLabelWord(String text) {
        String lowerCase = Ascii.toLowerCase(text);
        return lowerCase.contains("tota")
                || lowerCase.contains("sum")
                || lowerCase.startsWith("gesamt")
                || text.equals("All");
    }

    /** Returns the row's label without the name of a group, so that a file has only a few distinct ones. */
    private static @Nullable String findLabel(List<String> values) {
        String label = null;
        for (String value : values) {
            if (!hasLabelWord(value)) {
                continue;
            }
            if (SUBTOTAL_WORD.matcher(value).find()) {
                return "subtotal";
            }
            if (TOTAL_LABEL.matcher(value).matches()) {
                label = value.toLowerCase(Locale.ROOT);
            } else if (label == null && TOTAL_WORD.matcher(value).find()) {
                label = "group total";
            }
        }
        return label;
    }

    /** Returns the stripped cells of {@code row}, with the empty string for NULL. */
    private List<String> listValues(Cells row) {
        return IntStream.range(0, columnCount)
                .mapToObj(index -> index < row.getCount() ? row.getText(index).strip() : "")
                .map(text -> options.nullValues().contains(text) ? "" : text)
                .toList();
    }

    private BobbinException createError(Cells row, String cause) {
        return file.createError(row.offset(), cause + "; " + FILTER_REMEDY);
    }
}
