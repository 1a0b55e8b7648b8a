package dev.bobbin.connectors.text;

import com.google.common.primitives.Doubles;
import dev.bobbin.connectors.text.CsvTokenizer.Cells;
import dev.bobbin.core.thread.ThreadControl;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the row of sums that a spreadsheet has below its data. */
final class CsvTotals {
    private static final Pattern LABEL = Pattern.compile("((grand )?totals?|sum):?", Pattern.CASE_INSENSITIVE);

    private CsvTotals() {}

    /**
     * Returns whether {@code lastRow} has a label such as "Total" and otherwise only numbers, of which one is the sum of its column.
     * Only a row of this shape makes it read {@code file} again, from {@code dataOffset}.
     */
    static boolean mayBeTotalsRow(Cells lastRow, TextFile file, char delimiter, long dataOffset) {
        List<String> labels = lastRow.getTexts().stream()
                .map(String::strip)
                .filter(text -> text.chars().anyMatch(Character::isLetter))
                .toList();
        if (labels.size() != 1 || !LABEL.matcher(labels.getFirst()).matches()) {
            return false;
        }
        double[] sums = new double[lastRow.getCount()];
        long[] valueCounts = new long[sums.length];
        try (TextFile reopenedFile = file.reopen()) {
            CsvTokenizer tokenizer = new CsvTokenizer(reopenedFile, delimiter);
            for (Cells cells = tokenizer.readRow();
                    cells != null && cells.offset() < lastRow.offset();
                    cells = tokenizer.readRow()) {
                ThreadControl.yieldIfNeeded();
                if (cells.offset() >= dataOffset) {
                    addRow(cells, sums, valueCounts);
                }
            }
        }
        return IntStream.range(0, sums.length)
                .anyMatch(index -> equalsSum(lastRow.getText(index).strip(), sums[index], valueCounts[index]));
    }

    private static void addRow(Cells cells, double[] sums, long[] valueCounts) {
        for (int index = 0; index < Math.min(sums.length, cells.getCount()); index++) {
            Double value = parseNumber(cells.getText(index));
            if (value != null) {
                sums[index] += value;
                valueCounts[index]++;
            }
        }
    }

    /** A spreadsheet adds fractions before it rounds them, so each of them may be off by half of the total's last digit. */
    private static boolean equalsSum(String text, double sum, long valueCount) {
        Double total = parseNumber(text);
        int pointIndex = Math.max(text.indexOf('.'), text.indexOf(','));
        double roundingError = pointIndex < 0 ? 0 : (valueCount + 1) * 5 * Math.pow(10, pointIndex - text.length());
        return total != null && valueCount > 0 && Math.abs(total - sum) <= roundingError + Math.abs(sum) * 1e-9;
    }

    private static @Nullable Double parseNumber(String text) {
        return Doubles.tryParse(text.strip().replace(',', '.'));
    }
}
