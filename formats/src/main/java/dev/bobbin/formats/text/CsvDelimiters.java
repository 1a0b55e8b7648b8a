package dev.bobbin.formats.text;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/** Chooses among the layouts that the possible delimiters give to the start of a CSV file. */
final class CsvDelimiters {
    /** A comma that is neither in a number nor before a space, as the commas in values are. */
    private static final Pattern SEPARATING_COMMA = Pattern.compile("(?<!\\d),(?! )|,(?![ \\d])");

    private CsvDelimiters() {}

    /** Returns the layouts that fit the file best. Several mean that the delimiter is ambiguous. */
    static List<CsvLayout> selectLayouts(List<CsvLayout> layouts, TextOptions options, boolean hasTsvSuffix) {
        List<CsvLayout> best = selectMaxima(layouts, CsvLayout::countConsistentRows);
        best = selectMaxima(best, layout -> isTabPadding(layout) ? 0 : 1);
        best = selectMaxima(best, layout -> hasTsvSuffix && layout.delimiter().equals("\t") ? 1 : 0);
        if (Boolean.FALSE.equals(options.header())) {
            best = selectMaxima(
                    best,
                    layout -> layout.getColumnCount() == options.columnNames().size() ? 1 : 0);
        }
        // A wrong delimiter leaves the quotes around the cells of the right one in the text.
        best = selectMaxima(best, layout -> -countQuotes(layout));
        List<CsvLayout> widest = selectMaxima(best, CsvLayout::getColumnCount);
        boolean maySplitValues = widest.getFirst().delimiter().equals(",")
                && best.stream().skip(1).anyMatch(layout -> !hasSeparatingComma(layout));
        return maySplitValues ? best : widest;
    }

    private static List<CsvLayout> selectMaxima(List<CsvLayout> layouts, ToLongFunction<CsvLayout> score) {
        if (layouts.size() == 1) {
            return layouts;
        }
        long maximum = layouts.stream().mapToLong(score).max().orElseThrow();
        return layouts.stream()
                .filter(layout -> score.applyAsLong(layout) == maximum)
                .toList();
    }

    /** Returns whether the tabs only align the cells after another delimiter. */
    private static boolean isTabPadding(CsvLayout layout) {
        List<String> header = layout.rows().getFirst();
        return layout.delimiter().equals("\t")
                && header.subList(0, header.size() - 1).stream()
                        .allMatch(cell -> cell.isEmpty() || ",;|".indexOf(cell.charAt(cell.length() - 1)) >= 0);
    }

    private static long countQuotes(CsvLayout layout) {
        return layout.rows().stream()
                .flatMap(List::stream)
                .mapToLong(CharMatcher.is('"')::countIn)
                .sum();
    }

    private static boolean hasSeparatingComma(CsvLayout layout) {
        return layout.rows().getFirst().stream().anyMatch(SEPARATING_COMMA.asPredicate());
    }
}
