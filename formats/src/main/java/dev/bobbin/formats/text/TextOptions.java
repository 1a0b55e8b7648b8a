package dev.bobbin.formats.text;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The declared options of a table's text files.
 *
 * @param delimiter null to detect it; likewise {@code header} and {@code skipRows}
 * @param header whether the first row of a CSV file names the columns
 * @param skipRows the number of rows above the header, empty ones included
 * @param totalsRow whether a last row that holds totals is skipped; null to refuse it
 * @param skipEmptyRows whether a row of only delimiters is skipped, or is a row of NULLs; null to refuse it
 * @param quotedEmptyIsNull whether {@code ""} in a text column is NULL, or the empty string; null if the file's quoting must show that
 * @param columnNames the declared columns, which name the cells of a file without a header
 * @param nullValues the cells that are NULL besides the empty one
 */
public record TextOptions(
        @Nullable String delimiter,
        @Nullable Boolean header,
        @Nullable Integer skipRows,
        @Nullable Boolean totalsRow,
        @Nullable Boolean skipEmptyRows,
        @Nullable Boolean quotedEmptyIsNull,
        List<String> columnNames,
        List<String> nullValues) {
    /** The file in a table's directory that declares these options and the types of columns. */
    public static final String DECLARATION_FILE_NAME = "_schema.json";

    public static final TextOptions UNDECLARED =
            new TextOptions(null, null, null, null, null, null, List.of(), List.of());

    public TextOptions withColumnNames(List<String> names) {
        return new TextOptions(
                delimiter, header, skipRows, totalsRow, skipEmptyRows, quotedEmptyIsNull, names, nullValues);
    }
}
