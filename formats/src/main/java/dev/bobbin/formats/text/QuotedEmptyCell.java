package dev.bobbin.formats.text;

import dev.bobbin.formats.text.CsvTokenizer.Cells;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The meaning of {@code ""} in a text column of a CSV file. */
enum QuotedEmptyCell {
    NULL,
    EMPTY_STRING,
    AMBIGUOUS;

    /**
     * Quotes mark the empty string only if the writer would not also quote a NULL. pandas does that in a file of one column, and
     * when it quotes all text.
     *
     * @param firstRows the header, if the file has one, and the first data rows
     */
    static QuotedEmptyCell detect(TextOptions options, List<Cells> firstRows, int columnCount) {
        if (options.quotedEmptyIsNull() != null) {
            return options.quotedEmptyIsNull() ? NULL : EMPTY_STRING;
        }
        if (firstRows.stream()
                .allMatch(row -> row.isBlankLine()
                        || listUnquotedCells(row, columnCount).findAny().isEmpty())) {
            // A writer that quotes every cell means NULL, but pyarrow writes a table of only text the same way.
            return AMBIGUOUS;
        }
        boolean hasUnquotedNull = firstRows.stream()
                .flatMap(row -> listUnquotedCells(row, columnCount))
                .anyMatch(text -> text.isEmpty() || options.nullValues().contains(text));
        boolean hasUnquotedText = firstRows.stream()
                .flatMap(row -> listUnquotedCells(row, columnCount))
                .anyMatch(text ->
                        TextValues.classifyText(text) == TypeInference.Kind.TEXT && !NumberText.isNonFiniteWord(text));
        return hasUnquotedNull || (columnCount > 1 && hasUnquotedText) ? EMPTY_STRING : AMBIGUOUS;
    }

    private static Stream<String> listUnquotedCells(Cells row, int columnCount) {
        return IntStream.range(0, Math.min(columnCount, row.getCount()))
                .filter(index -> !row.isQuoted(index))
                .mapToObj(row::getText);
    }
}
