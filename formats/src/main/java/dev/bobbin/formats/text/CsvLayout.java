package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The delimiter and the header position of a CSV file, detected from the start of the file.
 *
 * @param skipRowCount the number of rows that the declaration or a {@code sep=} line excludes
 * @param headerIndex the number of rows above the header, empty ones included
 * @param rows the first rows that are not empty from the header on, with stripped cells
 * @param titles the rows above the header that are not empty
 * @param emptyRowAboveHeader whether an empty row that cannot be a NULL of a single column separates the header from the titles
 * @param secondBlockIndex the index in {@code rows} of the first row after an empty one, or 0
 */
record CsvLayout(
        String delimiter,
        int skipRowCount,
        int headerIndex,
        List<List<String>> rows,
        List<List<String>> titles,
        boolean emptyRowAboveHeader,
        int secondBlockIndex) {
    private static final ImmutableList<String> DELIMITERS = ImmutableList.of(",", ";", "\t", "|");
    private static final Pattern DELIMITER_LINE = Pattern.compile("\"?sep=([\\p{ASCII}&&[^\"\r\n]])\"?[\r\n]");
    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");
    private static final Pattern COMMENT = Pattern.compile("^#.|:$|\\d{4}-\\d\\d-\\d\\d");
    private static final Pattern PLAIN_NAME = Pattern.compile("\\p{L}[\\p{L}_ ]+");
    private static final Pattern NULL_WORD = Pattern.compile("NULL|NaN|#?N/A|\\\\N");
    static final int PREVIEW_ROW_COUNT = 100;
    static final int PREVIEW_BYTES = 64 * 1024;

    private static CSVFormat.Builder createFormat(String delimiter) {
        return CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true);
    }

    /** Detects the layout from the start of {@code file}, without moving its position. Fails if the delimiter is ambiguous. */
    static CsvLayout detect(TextFile file, TextOptions options) throws IOException {
        for (int maxBytes = PREVIEW_BYTES; ; maxBytes *= 2) {
            boolean truncated = true;
            while (truncated && file.getBuffer().length - file.getPosition() <= maxBytes) {
                truncated = file.extendBuffer();
            }
            List<CsvLayout> layouts = findLayouts(getPreview(file, maxBytes), options, file.hasTsvSuffix());
            // The skipped rows may fill the preview.
            if (truncated
                    && options.skipRows() != null
                    && layouts.getFirst().rows.isEmpty()) {
                continue;
            }
            if (layouts.size() > 1) {
                throw file.createError(
                        file.getOffset(),
                        "the delimiter may be %s; set delimiter in %s"
                                .formatted(
                                        layouts.stream()
                                                .map(layout -> "'" + layout.delimiter.replace("\t", "\\t") + "'")
                                                .collect(Collectors.joining(" or ")),
                                        TextOptions.DECLARATION_FILE_NAME));
            }
            return layouts.getFirst();
        }
    }

    private static String getPreview(TextFile file, int maxBytes) {
        int length = Math.min(maxBytes, file.getBuffer().length - file.getPosition());
        String text = new String(file.getBuffer(), file.getPosition(), length, UTF_8);
        int lastLineEnd = Math.max(text.lastIndexOf('\n'), text.lastIndexOf('\r'));
        return length == maxBytes && lastLineEnd > 0 ? text.substring(0, lastLineEnd + 1) : text;
    }

    private static List<CsvLayout> findLayouts(String preview, TextOptions options, boolean hasTsvSuffix)
            throws IOException {
        Matcher delimiterLine = DELIMITER_LINE.matcher(preview);
        int firstIndex = delimiterLine.lookingAt() ? 1 : 0;
        List<String> delimiters = options.delimiter() != null
                ? List.of(options.delimiter())
                : firstIndex > 0 ? List.of(delimiterLine.group(1)) : DELIMITERS;
        int skipRowCount = Objects.requireNonNullElse(options.skipRows(), firstIndex);
        boolean skipsTitles = options.skipRows() == null && options.header() == null;
        List<CsvLayout> layouts = new ArrayList<>();
        for (String delimiter : delimiters) {
            CsvLayout layout = parsePreview(preview, delimiter, skipRowCount, skipsTitles);
            if (layout.getColumnCount() > 1
                    && (layout.titles.isEmpty()
                            || (layout.countConsistentRows() > layout.rows.size() / 2
                                    && (layout.hasCertainHeader() || layout.rows.size() > layout.titles.size())))) {
                layouts.add(delimiters.size() > 1 && layout.mayBeOneColumn() ? layout.withoutEmptyRow() : layout);
            }
        }
        return layouts.isEmpty()
                ? List.of(parsePreview(preview, delimiters.getFirst(), skipRowCount, false))
                : CsvDelimiters.selectLayouts(layouts, options, hasTsvSuffix);
    }

    /** Returns whether the title may be the name of a single column whose first value is NULL, and whose others contain the delimiter. */
    private boolean mayBeOneColumn() {
        return (delimiter.equals(";") || delimiter.equals("|"))
                && !hasEvidentName()
                && titles.size() == 1
                && titles.getFirst().size() == 1
                && (!titles.getFirst().getFirst().contains(" ") || secondBlockIndex > 0)
                && rows.stream()
                        .filter(cells -> cells.size() > 1)
                        .flatMap(List::stream)
                        .noneMatch(cell -> cell.contains(","));
    }

    private CsvLayout withoutEmptyRow() {
        return new CsvLayout(delimiter, skipRowCount, headerIndex, rows, titles, false, secondBlockIndex);
    }

    private static CsvLayout parsePreview(String preview, String delimiter, int skipRowCount, boolean skipsTitles)
            throws IOException {
        // These options accept a preview that ends inside quotes, and quotes around another delimiter's cells.
        CSVFormat format = createFormat(delimiter)
                .setLenientEof(true)
                .setTrailingData(true)
                .get();
        List<List<String>> rows = new ArrayList<>();
        List<List<String>> titles = new ArrayList<>();
        int headerIndex = skipRowCount;
        boolean emptyRowAboveHeader = false;
        int secondBlockIndex = 0;
        try (CSVParser parser = format.parse(new StringReader(preview))) {
            for (CSVRecord row : Iterables.skip(parser, skipRowCount)) {
                List<String> cells = row.stream().map(String::strip).toList();
                long filledCount =
                        cells.stream().filter(cell -> !cell.isEmpty()).count();
                // The row ",city" is a header with an unnamed first column, not a title.
                boolean title = skipsTitles
                        && filledCount == 1
                        && (cells.size() == 1 || cells.getLast().isEmpty());
                if (rows.isEmpty() && (filledCount == 0 || title)) {
                    headerIndex++;
                    emptyRowAboveHeader = !title;
                    if (title) {
                        titles.add(cells);
                    }
                } else if (filledCount > 0) {
                    rows.add(cells);
                } else if (secondBlockIndex == 0) {
                    secondBlockIndex = rows.size();
                }
                if (rows.size() + titles.size() == PREVIEW_ROW_COUNT) {
                    break;
                }
            }
        }
        return new CsvLayout(
                delimiter,
                skipRowCount,
                headerIndex,
                rows,
                titles,
                emptyRowAboveHeader,
                secondBlockIndex < rows.size() ? secondBlockIndex : 0);
    }

    /** Returns false if a title may be the header of a file whose values contain the delimiter, or whose last column has no name. */
    boolean hasCertainHeader() {
        if (titles.isEmpty()) {
            return true;
        }
        boolean paddedTitle = getColumnCount() > 2 && titles.getLast().size() == getColumnCount();
        return rows.size() > 1
                && (emptyRowAboveHeader
                        || paddedTitle
                        || IntStream.range(0, getColumnCount()).anyMatch(index -> isNameOverValues(0, index)));
    }

    /** Returns whether the header may be a row of data. Names may be the positions that pandas writes, or years and dates above rows of another shape. */
    boolean mayHeaderBeData() {
        List<String> header = rows.isEmpty() ? List.of() : rows.getFirst();
        if (IntStream.range(0, header.size())
                .allMatch(index -> header.get(index).equals(index == 0 ? "" : String.valueOf(index - 1)))) {
            return false;
        }
        // Rows such as "Exported by,Ann" can stand above the real header.
        if (secondBlockIndex > 0
                && IntStream.range(0, header.size()).anyMatch(index -> isNameOverValues(secondBlockIndex, index))) {
            return true;
        }
        if (header.stream().anyMatch(COMMENT.asPredicate())
                && rows.size() > 2
                && IntStream.range(0, header.size())
                        .anyMatch(index -> isNameOverValues(1, index)
                                && !LocalNotations.MISSING_VALUE
                                        .matcher(rows.get(1).get(index))
                                        .matches())) {
            return true;
        }
        boolean hasEvidentName = hasEvidentName();
        boolean hasWordOverValues = hasWordOverValues();
        for (int index = 0; index < header.size(); index++) {
            String name = header.get(index);
            if (YEAR.matcher(name).matches()) {
                if (!hasWordOverValues || index == 0 || getValues(index).allMatch(YEAR.asMatchPredicate())) {
                    return true;
                }
            } else if (TextValues.isTemporal(name)
                    ? rows.size() == 1
                            || secondBlockIndex > 0
                            || isNameOverValues(1, index)
                            || getValues(index).anyMatch(TextValues::isTemporal)
                    : !isText(name)
                            || (!hasEvidentName
                                    && (matchesValuePattern(name, index) || isValueOfColumn(name, index)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a word of the header stands over values that are not text, or in lower case over capitalized values. */
    private boolean hasEvidentName() {
        return hasWordOverValues()
                || listWordIndexes()
                        .anyMatch(index ->
                                Character.isLowerCase(rows.getFirst().get(index).charAt(0))
                                        && getValues(index).count() > 1
                                        && getValues(index).allMatch(value -> Character.isUpperCase(value.charAt(0))));
    }

    private boolean hasWordOverValues() {
        return listWordIndexes().anyMatch(index -> isNameOverValues(0, index));
    }

    private IntStream listWordIndexes() {
        return IntStream.range(0, getColumnCount()).filter(index -> {
            String name = rows.getFirst().get(index);
            return PLAIN_NAME.matcher(name).matches()
                    && !LocalNotations.MISSING_VALUE.matcher(name).matches();
        });
    }

    /** Returns whether {@code name} recurs in its column, other than in a repeated header, or is a NULL above values that are not text. */
    private boolean isValueOfColumn(String name, int index) {
        return (NULL_WORD.matcher(name).matches() && isNameOverValues(0, index))
                || (!name.isEmpty()
                        && rows.stream()
                                .skip(1)
                                .anyMatch(cells -> index < cells.size()
                                        && cells.get(index).equals(name)
                                        && !isRepeatedHeader(cells)));
    }

    /** {@link CsvRowValidator} names that cause. */
    private boolean isRepeatedHeader(List<String> cells) {
        return String.join(delimiter, cells)
                .replace("\uFEFF", "")
                .equalsIgnoreCase(String.join(delimiter, rows.getFirst()));
    }

    /** Returns whether most values of a column have the format of its {@code name}, such as that of a local date or an ID. */
    private boolean matchesValuePattern(String name, int index) {
        if (!CellPatterns.hasValuePattern(name)) {
            return false;
        }
        List<String> patterns =
                getValues(index).map(CellPatterns::toValuePattern).toList();
        return 2 * Collections.frequency(patterns, CellPatterns.toValuePattern(name)) > patterns.size();
    }

    private boolean isNameOverValues(int rowIndex, int index) {
        List<String> cells = rows.get(rowIndex);
        List<String> values = getValuesBelow(rowIndex, index).toList();
        return index < cells.size()
                && !cells.get(index).isEmpty()
                && isText(cells.get(index))
                && !values.isEmpty()
                && values.stream().noneMatch(CsvLayout::isText)
                && (rowIndex == 0 || cells.stream().allMatch(CsvLayout::isText));
    }

    private Stream<String> getValues(int index) {
        return getValuesBelow(0, index);
    }

    private Stream<String> getValuesBelow(int rowIndex, int index) {
        return rows.stream()
                .skip(rowIndex + 1L)
                .filter(cells -> index < cells.size())
                .map(cells -> cells.get(index))
                .filter(cell -> !cell.isEmpty());
    }

    int getColumnCount() {
        return rows.isEmpty() ? 0 : rows.getFirst().size();
    }

    long countConsistentRows() {
        return rows.stream().filter(cells -> cells.size() == getColumnCount()).count();
    }

    private static boolean isText(String cell) {
        return TextValues.classifyText(cell) == TypeInference.Kind.TEXT;
    }
}
