package dev.bobbin.connectors.text;

import com.google.common.primitives.Doubles;
import dev.bobbin.connectors.text.CsvTokenizer.Cells;
import dev.bobbin.core.thread.ThreadControl;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the row of sums that a spreadsheet has below its data. */
final class CsvTotals {
    private static final Pattern LABEL = Pattern.compile("((grand )?totals?|sum):?", Pattern.CASE_INSENSITIVE);

    private CsvTotals() {}

    /** Returns whether {@code row} has a label such as "Total", and no other text. */
    static boolean hasOnlyLabel(Cells row) {
        return hasLabel(row)
                && row.getTexts().stream()
                                .filter(text -> text.chars().anyMatch(Character::isLetter))
                                .count()
                        == 1;
    }

    static boolean hasLabel(Cells row) {
        return row.getTexts().stream().map(String::strip).anyMatch(LABEL.asMatchPredicate());
    }

    /** Returns whether {@code lastRow} has the sum of a column. This reads {@code file} again, whose data starts at {@code dataOffset}. */
    static boolean hasSum(Cells lastRow, TextFile file, char delimiter, long dataOffset) {
        double[] sums = new double[lastRow.getCount()];
        long[] nonzeroCounts = new long[sums.length];
        try (TextFile reopenedFile = file.reopen()) {
            CsvTokenizer tokenizer = new CsvTokenizer(reopenedFile, delimiter);
            for (Cells cells = tokenizer.readRow();
                    cells != null && cells.offset() < lastRow.offset();
                    cells = tokenizer.readRow()) {
                ThreadControl.yieldIfNeeded();
                if (cells.offset() >= dataOffset) {
                    addRow(cells, sums, nonzeroCounts);
                }
            }
        }
        int[] numberIndexes = IntStream.range(0, sums.length)
                .filter(index -> parseNumber(lastRow.getText(index)) != null)
                .toArray();
        IntPredicate isSum = index -> equalsSum(lastRow.getText(index).strip(), sums[index], nonzeroCounts[index]);
        // A zero or a repeated value matches by chance, so it counts only if no other number contradicts it.
        return IntStream.of(numberIndexes).anyMatch(isSum.and(index -> sums[index] != 0 && nonzeroCounts[index] > 1))
                || (numberIndexes.length > 0 && IntStream.of(numberIndexes).allMatch(isSum));
    }

    private static void addRow(Cells cells, double[] sums, long[] nonzeroCounts) {
        for (int index = 0; index < Math.min(sums.length, cells.getCount()); index++) {
            Double value = parseNumber(cells.getText(index));
            if (value != null) {
                sums[index] += value;
                nonzeroCounts[index] += value == 0 ? 0 : 1;
            }
        }
    }

    /** A spreadsheet adds fractions before it rounds them, so each of them may be off by half of the total's last digit. */
    private static boolean equalsSum(String text, double sum, long nonzeroCount) {
        Double total = parseNumber(text);
        int pointIndex = Math.max(text.indexOf('.'), text.indexOf(','));
        double roundingError = pointIndex < 0 ? 0 : (nonzeroCount + 1) * 5 * Math.pow(10, pointIndex - text.length());
        return total != null && Math.abs(total - sum) <= roundingError + Math.abs(sum) * 1e-9;
    }

    private static @Nullable Double parseNumber(String text) {
        return Doubles.tryParse(text.strip().replace(',', '.'));
    }
}
