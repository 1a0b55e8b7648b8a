package dev.bobbin.formats.text;

import com.google.common.base.Splitter;
import dev.bobbin.core.error.Texts;
import dev.bobbin.formats.text.CsvTokenizer.Cells;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks that a data row of a CSV file fits the header and the file's first data row. */
final class CsvRowValidator {
    private static final Splitter LINE_SPLITTER = Splitter.onPattern("[\r\n]+");

    private static final Pattern ROW_COUNT = Pattern.compile("\\(\\d+ rows?( affected)?\\)");
    private static final Pattern DASHES = Pattern.compile(":?-*+:?");

    private final List<String> header;
    private final List<Cells> firstRows;
    private final boolean hasHeaderRow;
    private final long underlineOffset;
    private final boolean refusesRowCounts;
    private final boolean mayBeUnquotedTsv;
    private final int minCellCount;
    private final int firstUnnamedIndex;

    /** Differs from the size of the header if only the header, or only the data rows, end in a delimiter. */
    private final int firstRowCellCount;

    /** In a file of one column, the {@link CellPatterns#toCharacterClasses} of the first values other than the header. */
    private final Set<String> valuePatterns;

    /**
     * @param minCellCount the number of cells up to the last named one
     * @param firstRows the first data rows of the file, without blank lines
     */
    CsvRowValidator(
            List<String> header, int minCellCount, List<Cells> firstRows, TextOptions options, String delimiter) {
        this.header = header;
        this.firstRows = firstRows;
        this.minCellCount = minCellCount;
        hasHeaderRow = !Boolean.FALSE.equals(options.header());
        underlineOffset = options.header() == null && !firstRows.isEmpty() && isUnderline(header, firstRows.getFirst())
                ? firstRows.getFirst().offset()
                : -1;
        refusesRowCounts = header.size() == 1 && !Boolean.FALSE.equals(options.totalsRow());
        mayBeUnquotedTsv = options.delimiter() == null && delimiter.equals("\t");
        firstUnnamedIndex = IntStream.range(1, header.size())
                .filter(index -> header.get(index).isBlank())
                .findFirst()
                .orElse(header.size());
        firstRowCellCount =
                firstRows.isEmpty() ? header.size() : firstRows.getFirst().getCount();
        valuePatterns = firstRows.stream()
                .filter(cells -> header.size() == 1 && !equalsHeader(header, cells))
                .map(cells -> CellPatterns.toCharacterClasses(cells.getText(0)))
                .collect(Collectors.toSet());
    }

    /** Returns whether each of {@code cells} has at least three dashes, or as many as its name has characters, and one has several. */
    private static boolean isUnderline(List<String> header, Cells cells) {
        List<String> texts = cells.getTexts().stream().map(String::strip).toList();
        return texts.size() == header.size()
                && texts.stream().anyMatch(text -> text.contains("--"))
                && IntStream.range(0, texts.size())
                        .allMatch(index -> DASHES.matcher(texts.get(index)).matches()
                                && texts.get(index).length()
                                        >= Math.min(3, header.get(index).strip().length()));
    }

    static String describeHeader(List<String> header) {
        return Texts.truncate(header.toString(), 300, "...");
    }

    /** Returns why {@code cells} is invalid, or null. */
    @Nullable
    String findDefect(Cells cells) {
        if (header.size() == 1 && cells.isBlankLine()) {
            return null;
        }
        if (cells.startsWithByteOrderMark()) {
            return "the row starts with a byte order mark, so the header is repeated or files were concatenated";
        }
        if (hasHeaderRow
                && equalsHeader(header, cells)
                && !valuePatterns.contains(CellPatterns.toCharacterClasses(cells.getText(0)))
                && !isRowOfCodes(cells)) {
            return "the header is repeated; if this row is data, set header to false, skipRows and columns in "
                    + TextOptions.DECLARATION_FILE_NAME;
        }
        if (cells.offset() == underlineOffset) {
            return "the row has only dashes, as sqlcmd writes them below the header; in %s, set header to false, skipRows and columns to skip it, or header to true if it is data"
                    .formatted(TextOptions.DECLARATION_FILE_NAME);
        }
        if (refusesRowCounts
                && cells.getFirstByte(0) == '('
                && ROW_COUNT.matcher(cells.getText(0)).matches()) {
            return "the row looks like the row count that psql or sqlcmd writes; remove it, or set totalsRow to false in %s if it is data"
                    .formatted(TextOptions.DECLARATION_FILE_NAME);
        }
        if (mayBeUnquotedTsv && mayBeSeveralRows(cells)) {
            return "a value starts with a quote and continues over lines that may be separate rows; quote that value, or if this is one row, set delimiter in "
                    + TextOptions.DECLARATION_FILE_NAME;
        }
        return findCellCountDefect(cells);
    }

    /** Returns whether {@code cells} differs from the header in case, and has the fixed-width format of all the other first rows. */
    private boolean isRowOfCodes(Cells cells) {
        return !cells.getTexts().equals(header)
                && firstRows.stream()
                        .filter(row -> !equalsHeader(header, row))
                        .map(CsvRowValidator::toFixedWidthFormat)
                        .collect(Collectors.toSet())
                        .equals(Set.of(toFixedWidthFormat(cells)));
    }

    private static List<String> toFixedWidthFormat(Cells cells) {
        return cells.getTexts().stream()
                .map(text -> CellPatterns.toCharacterClasses(text) + text.length())
                .toList();
    }

    private @Nullable String findCellCountDefect(Cells cells) {
        int count = cells.getCount();
        if (count < minCellCount) {
            return "expected %d cells like the header, but found %d".formatted(header.size(), count);
        }
        for (int index = firstUnnamedIndex; index < count; index++) {
            if ((index >= header.size() || header.get(index).isBlank())
                    && !cells.getText(index).isBlank()) {
                return "cell %d has a value, but the header %s has no name for it; name it, or set skipRows in %s if a later row is the header"
                        .formatted(index + 1, describeHeader(header), TextOptions.DECLARATION_FILE_NAME);
            }
        }
        if (count == firstRowCellCount) {
            return null;
        }
        // A row that lacks a value but has the trailing delimiters ends in as many blank cells as the header.
        boolean omitsTrailingDelimiter = firstRowCellCount == header.size()
                && count == minCellCount
                && IntStream.range(Math.max(0, count - (header.size() - count)), count)
                        .anyMatch(index -> !cells.getText(index).isBlank());
        return omitsTrailingDelimiter
                ? null
                : "the row has %d cells, but the first data row has %d and the header has %d; quote each value that contains the delimiter"
                        .formatted(count, firstRowCellCount, header.size());
    }

    /** TSV writers that never quote leave a leading quote in a value, which then extends to a quote in a later row. */
    private boolean mayBeSeveralRows(Cells cells) {
        return cells.hasLineBreak()
                && LINE_SPLITTER
                        .splitToStream(cells.getSourceText())
                        .allMatch(line -> line.chars()
                                                .filter(character -> character == '\t')
                                                .count()
                                        + 1
                                == firstRowCellCount);
    }

    private static boolean equalsHeader(List<String> header, Cells cells) {
        String name = header.getFirst();
        byte firstByte = cells.getFirstByte(0);
        // Comparing a visible ASCII character spares most rows the decoding.
        if (firstByte > '"'
                && (name.isEmpty()
                        || Character.toLowerCase(name.charAt(0)) != Character.toLowerCase((char) firstByte))) {
            return false;
        }
        for (int index = 0; index < Math.max(header.size(), cells.getCount()); index++) {
            String text = index < cells.getCount() ? cells.getText(index) : "";
            if (!text.equalsIgnoreCase(index < header.size() ? header.get(index) : "")) {
                return false;
            }
        }
        return true;
    }
}
