package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.formats.text.CsvTokenizer.Cells;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file below its header. */
public final class CsvRecords extends AbstractIterator<TextRecord> implements TextRecords {
    /** The name of an unnamed first column, unless it only numbers the rows, as pandas and R write it. */
    public static final String UNNAMED_COLUMN = "_col0";

    private static final Pattern CODE_WITH_LETTER_E = Pattern.compile("\\d+[eE]\\d+");

    private final TextFile file;
    private final Set<String> nullValues;
    private final byte[][] encodedNullValues;
    private final CsvTokenizer tokenizer;
    private final Map<String, Integer> columnIndexes = new LinkedHashMap<>();
    private final List<String> header;
    private final CsvRowValidator validator;
    private final int minCellCount;
    private final List<Cells> firstRows;
    private final QuotedEmptyCell quotedEmptyCell;

    /** The columns without a sampled value in which the file has ordinary text, so that no later value changes their type. */
    private final Set<String> textColumns = new HashSet<>();

    /** The values that this range has had in the other columns without a sampled value. */
    private final Map<String, LocalNotations> lateNotations = new HashMap<>();

    /** By cell index, whether the first rows have a number whose point cannot group digits. */
    private final Map<Integer, Boolean> decimalPointsByIndex = new HashMap<>();

    /** The results of {@link #hasOrdinaryText}, which reads the whole file. */
    private final Map<Integer, Boolean> ordinaryTextByIndex = new HashMap<>();

    /** The rows that were read ahead, and are not yet returned. */
    private final Deque<Cells> bufferedRows = new ArrayDeque<>();

    /** The first row of only delimiters since the last record. It is refused if a record follows, and is padding otherwise. */
    private @Nullable Cells pendingEmptyRow;

    private final TextOptions options;
    private final char delimiter;
    private final long dataOffset;
    private final long endOffset;
    private boolean searchesTotals;
    private long rowCount;
    private String firstRowLabel = "";
    private boolean hasRowNumbers;
    private boolean hasDecimalComma;

    /** The offset of the last inspected row that has the label of a total, or -1. */
    private long labeledRowOffset = -1;

    public CsvRecords(TextFile file, TextOptions options, RowRange range) {
        endOffset = range.end();
        this.file = file;
        nullValues = Set.copyOf(options.nullValues());
        encodedNullValues =
                nullValues.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
        CsvLayout layout;
        try {
            layout = CsvLayout.detect(file, options);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        delimiter = layout.delimiter().charAt(0);
        tokenizer = new CsvTokenizer(file, delimiter);
        this.options = options;
        searchesTotals = !Boolean.FALSE.equals(options.totalsRow());
        boolean hasHeaderRow = !Boolean.FALSE.equals(options.header());
        int skipRowCount = hasHeaderRow ? layout.headerIndex() : layout.skipRowCount();
        for (int index = 0; index < skipRowCount; index++) {
            tokenizer.readRow();
        }
        long headerOffset = file.getOffset();
        Cells headerCells = hasHeaderRow ? tokenizer.readRow() : null;
        header = hasHeaderRow
                ? Optional.ofNullable(headerCells).map(Cells::getTexts).orElse(List.of())
                : options.columnNames();
        if (!layout.hasCertainHeader()) {
            throw file.createError(
                    headerOffset,
                    "this row or the one above may be the header; set skipRows and delimiter in "
                            + TextOptions.DECLARATION_FILE_NAME);
        }
        if (options.header() == null && layout.mayHeaderBeData()) {
            throw file.createError(
                    headerOffset,
                    "expected a header with the column names, but found values: %s; set header or skipRows in %s"
                            .formatted(CsvRowValidator.describeHeader(header), TextOptions.DECLARATION_FILE_NAME));
        }
        hasRowNumbers = header.size() > 1 && header.getFirst().isBlank();
        for (int index = 0; index < header.size(); index++) {
            String name = index == 0 && hasRowNumbers
                    ? UNNAMED_COLUMN
                    : toKey(header.get(index)).toLowerCase(Locale.ROOT);
            if (!name.isEmpty() && columnIndexes.put(name, index) != null) {
                throw file.createError(
                        headerOffset,
                        "the header names column %s twice; set header to false, skipRows and columns in %s"
                                .formatted(Texts.truncate(name, 100, "..."), TextOptions.DECLARATION_FILE_NAME));
            }
        }
        minCellCount = columnIndexes.values().stream()
                .mapToInt(index -> index + 1)
                .max()
                .orElse(0);
        dataOffset = file.getOffset();
        bufferFirstRows();
        quotedEmptyCell = QuotedEmptyCell.detect(
                options,
                Stream.concat(
                                Stream.ofNullable(headerCells),
                                bufferedRows.stream()
                                        .filter(cells -> header.size() == 1 || hasText(cells) || cells.isQuoted(0)))
                        .toList(),
                minCellCount);
        firstRows = bufferedRows.stream().filter(this::hasValue).toList();
        validator = new CsvRowValidator(header, minCellCount, firstRows, options, layout.delimiter());
        if (!firstRows.isEmpty() && firstRows.getFirst().offset() < range.start()) {
            firstRowLabel = firstRows.getFirst().getText(0);
            hasRowNumbers = false;
        }
        skipToOffset(range.start());
        file.prefetchRows(endOffset);
    }

    /** The names of a header lose their padding. Declared ones that name the cells are exact. */
    private String toKey(String name) {
        return Boolean.FALSE.equals(options.header()) ? name : name.strip();
    }

    /** Returns whether any row of the file has ordinary text at {@code index}, so that the column would be text if all rows were inspected. */
    private boolean hasOrdinaryText(int index) {
        try (TextFile reopened = file.reopen()) {
            CsvRecords rows = new CsvRecords(reopened, options, RowRange.ALL);
            for (Cells cells = rows.readDataRow(); cells != null; cells = rows.readDataRow()) {
                ThreadControl.yieldIfNeeded();
                if (index < cells.getCount()
                        && isOrdinaryText(cells.getText(index).strip())) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Returns false if {@code text} would have given its column, which has no sampled value, another type or an order error. */
    private boolean acceptsLateValue(String name, int index, String text) {
        if (text.isEmpty() || nullValues.contains(text)) {
            return true;
        }
        if (!isOrdinaryText(text)) {
            LocalNotations notations = lateNotations.computeIfAbsent(name, _ -> new LocalNotations());
            notations.addValue(text, false);
            if (!notations.mayBeMisordered()
                    && (LocalNotations.isMarker(text)
                            || TypeInference.inferType(List.of(text)) instanceof VarcharType)) {
                return true;
            }
            if (!ordinaryTextByIndex.computeIfAbsent(index, this::hasOrdinaryText)) {
                return false;
            }
        }
        textColumns.add(name);
        return true;
    }

    private boolean isOrdinaryText(String text) {
        return !text.isEmpty()
                && !nullValues.contains(text)
                && (mayBeCode(text)
                        || (TypeInference.inferType(List.of(text)) instanceof VarcharType
                                && LocalNotations.isOrdinaryText(text)));
    }

    /** Every range of a file reads the same first rows, so all agree on what those show. */
    private void bufferFirstRows() {
        long end = file.getOffset() + CsvLayout.PREVIEW_BYTES;
        while (bufferedRows.size() < CsvLayout.PREVIEW_ROW_COUNT && file.getOffset() < end) {
            Cells cells = tokenizer.readRow();
            if (cells == null) {
                return;
            }
            bufferedRows.add(cells);
        }
    }

    /** Moves to the first row that starts at or after {@code offset}. */
    private void skipToOffset(long offset) {
        List<Cells> rows =
                bufferedRows.stream().filter(cells -> cells.offset() >= offset).toList();
        bufferedRows.clear();
        rows.forEach(this::bufferRow);
        if (file.getOffset() < offset) {
            file.seekTo(new CsvBoundaries(file, tokenizer).findRowBefore(offset, file.getOffset()));
        }
        while (file.getOffset() < offset) {
            requireNonNull(tokenizer.readRow(), "A range starts after the end of its file");
        }
    }

    /** Returns an inference for each column in the order of the header. {@code inferences} lacks the columns without values. */
    public Map<String, TypeInference> orderColumns(Map<String, TypeInference> inferences) {
        if (hasDecimalComma) {
            inferences.values().forEach(TypeInference::addDecimalComma);
        }
        return Maps.toMap(columnIndexes.keySet(), name -> inferences.getOrDefault(name, new TypeInference()));
    }

    /** Fails if the inspected rows have a total. Only a label among a file's last rows starts the search during a scan. */
    public void checkInspectedRows() {
        if (!Boolean.FALSE.equals(options.totalsRow()) && labeledRowOffset >= 0) {
            new CsvTotals(file, options, header.size()).checkFirstTotals(delimiter, dataOffset, labeledRowOffset);
        }
    }

    /** Returns whether the first column has no name, and so far is empty or counts the rows from 0 or 1. */
    public boolean hasRowNumbers() {
        return hasRowNumbers;
    }

    /** Returns the next row of the range, or null. */
    private @Nullable Cells readDataRow() {
        while (true) {
            if (searchesTotals && bufferLastRows()) {
                searchesTotals = false;
                if (!firstRows.isEmpty()) {
                    new CsvTotals(file, options, header.size()).checkTotalAboveRows(firstRows.getFirst(), delimiter);
                }
                new CsvTotals(file, options, header.size())
                        .findTotalsRow(List.copyOf(bufferedRows), delimiter, dataOffset)
                        .ifPresent(offset -> bufferedRows.removeIf(cells -> cells.offset() == offset));
            }
            if (!bufferedRows.isEmpty()) {
                return bufferedRows.getFirst().offset() < endOffset ? bufferedRows.poll() : null;
            }
            if ((file.getOffset() >= endOffset && pendingEmptyRow == null) || !bufferNextRow()) {
                return null;
            }
        }
    }

    /** Reads ahead, also beyond the range, and returns whether that reaches the end of the file. */
    private boolean bufferLastRows() {
        while (bufferedRows.size() < 2
                || (bufferedRows.size() <= CsvLayout.PREVIEW_ROW_COUNT
                        && file.getOffset() - bufferedRows.getFirst().offset() < CsvLayout.PREVIEW_BYTES)) {
            if (!bufferNextRow()) {
                return true;
            }
        }
        return false;
    }

    /** Returns false at the end of the file. */
    private boolean bufferNextRow() {
        Cells cells = tokenizer.readRow();
        if (cells != null) {
            bufferRow(cells);
        }
        return cells != null;
    }

    /** A row without values can be a record only if it has a cell for each column, as a blank line has in a file of one column. */
    private void bufferRow(Cells cells) {
        if (hasValue(cells)) {
            if (pendingEmptyRow != null) {
                bufferedRows.add(pendingEmptyRow);
                pendingEmptyRow = null;
            }
            bufferedRows.add(cells);
        } else if (!Boolean.TRUE.equals(options.skipEmptyRows())
                && (header.size() == 1 || cells.getCount() >= Math.max(2, minCellCount))) {
            if (!refusesEmptyRows()) {
                bufferedRows.add(cells);
            } else if (pendingEmptyRow == null) {
                pendingEmptyRow = cells;
            }
        }
    }

    private boolean refusesEmptyRows() {
        return header.size() > 1 && options.skipEmptyRows() == null;
    }

    private boolean hasValue(Cells cells) {
        return hasText(cells)
                || (quotedEmptyCell != QuotedEmptyCell.NULL
                        && cells.getCount() >= header.size()
                        && IntStream.range(0, cells.getCount()).anyMatch(cells::isQuoted));
    }

    private static boolean hasText(Cells cells) {
        for (int index = 0; index < cells.getCount(); index++) {
            if (cells.getFirstByte(index) > '"' || !cells.getText(index).isBlank()) {
                return true;
            }
        }
        return false;
    }

    @Override
    protected @Nullable TextRecord computeNext() {
        Cells cells = readDataRow();
        if (cells == null) {
            return endOfData();
        }
        Row row = new Row(cells);
        if (refusesEmptyRows() && !hasValue(cells)) {
            throw row.createError(
                    "the row has only delimiters, so it may be a row of NULLs or an empty row of a spreadsheet; in %s, set skipEmptyRows to true to skip such rows, or to false to read them"
                            .formatted(TextOptions.DECLARATION_FILE_NAME));
        }
        String defect = validator.findDefect(cells);
        if (defect != null) {
            throw row.createError(defect);
        }
        if (hasRowNumbers) {
            hasRowNumbers = isNextRowNumber(cells.getText(0));
        }
        rowCount++;
        return row;
    }

    @Override
    public BiPredicate<TextRecord, VectorBuilder> createCanonicalAppender(TextColumn column) {
        int index = columnIndexes.getOrDefault(toKey(column.name()), -1);
        if (index < 0) {
            return (_, _) -> false;
        }
        CanonicalParser parser = new CanonicalParser(column);
        boolean checksGrouping = mayGroupDigits(column, index);
        return (row, builder) -> appendCell(((Row) row).cells, index, parser, checksGrouping, builder);
    }

    private boolean appendCell(
            Cells cells, int index, CanonicalParser parser, boolean checksGrouping, VectorBuilder builder) {
        byte[] data = cells.data();
        int start = cells.findStart(index);
        int end = cells.findEnd(index, start);
        if (start < end && data[start] == '"') {
            start++;
            end--;
            if (start == end || ByteScanner.findByte(data, start, end, '"') < end) {
                return false;
            }
        }
        if (start == end) {
            builder.appendNull();
            return true;
        }
        for (byte[] nullValue : encodedNullValues) {
            if (nullValue.length == end - start && Arrays.equals(data, start, end, nullValue, 0, nullValue.length)) {
                return false;
            }
        }
        int groupStart = end - ".000".length();
        return !(checksGrouping && groupStart > start && data[groupStart] == '.')
                && parser.appendValue(data, start, end, builder);
    }

    private boolean isNextRowNumber(String label) {
        if (rowCount == 0) {
            firstRowLabel = label;
        }
        return label.equals(
                switch (firstRowLabel) {
                    case "0" -> String.valueOf(rowCount);
                    case "1" -> String.valueOf(rowCount + 1);
                    default -> "";
                });
    }

    /** Spreadsheets save with semicolons where {@code 1.234} means 1234. */
    private boolean mayGroupDigits(TextColumn column, int index) {
        return column.inferred()
                && Types.isNumeric(column.type())
                && (column.mayGroupDigits()
                        || (delimiter == ';' && !decimalPointsByIndex.computeIfAbsent(index, this::hasDecimalPoint)));
    }

    private boolean hasDecimalPoint(int index) {
        return firstRows.stream()
                .anyMatch(cells -> index < cells.getCount()
                        && DigitGrouping.hasDecimalPoint(cells.getText(index).strip()));
    }

    /** Returns whether {@code text} is a number like {@code 12E3}, which may be a code. */
    private static boolean mayBeCode(String text) {
        return (text.indexOf('e') > 0 || text.indexOf('E') > 0)
                && CODE_WITH_LETTER_E.matcher(text).matches();
    }

    private final class Row implements TextRecord {
        private final Cells cells;

        Row(Cells cells) {
            this.cells = cells;
        }

        @Override
        public void describeFields(Predicate<String> includesField, Function<String, TypeInference> inferences) {
            columnIndexes.forEach((name, index) -> {
                if (!includesField.test(name)) {
                    return;
                }
                String text = cells.getText(index).strip();
                labeledRowOffset = CsvTotals.hasLabelWord(text) ? cells.offset() : labeledRowOffset;
                hasDecimalComma = hasDecimalComma || DigitGrouping.mayHaveDecimalComma(text);
                if (mayBeCode(text)) {
                    inferences.apply(name).addCode();
                } else if (!text.isEmpty() && !nullValues.contains(text)) {
                    inferences.apply(name).addCell(text, rowCount == 1);
                }
            });
        }

        @Override
        public void requireKnownFields(Set<String> columnNames) {
            if (!header.getFirst().isBlank() || columnNames.contains(UNNAMED_COLUMN)) {
                return;
            }
            String label = cells.getText(0);
            if (!label.isEmpty() && (firstRowLabel.isEmpty() || Longs.tryParse(label) == null)) {
                throw createError(
                        "the unnamed first column has the value '%s', which is not a row number; declare the column %s in %s"
                                .formatted(
                                        Texts.truncate(label, 100, "..."),
                                        UNNAMED_COLUMN,
                                        TextOptions.DECLARATION_FILE_NAME));
            }
        }

        @Override
        public Optional<Value> findValue(TextColumn column) {
            Integer index = columnIndexes.get(toKey(column.name()));
            return index == null ? Optional.empty() : Optional.of(parseCell(column, index));
        }

        @Override
        public long getSizeBytes() {
            return cells.getSizeBytes();
        }

        @Override
        public BobbinException createError(String cause) {
            return file.createError(cells.offset(), cause);
        }

        private void requireUnambiguous(TextColumn column, int index, String text) {
            if (text.isEmpty() && quotedEmptyCell == QuotedEmptyCell.AMBIGUOUS) {
                throw createError(
                        "the value \"\" of column %s may be NULL, as pandas writes it, or the empty string; set quotedEmptyIsNull to true or false in %s"
                                .formatted(column.name(), TextOptions.DECLARATION_FILE_NAME));
            }
            if (mayGroupDigits(column, index) && DigitGrouping.mayGroupDigits(text)) {
                throw createError(
                        "the point in the value '%s' of column %s may be a decimal point or a thousands separator; in %s, declare the column as double to read fractions, or as varchar to convert it in the query"
                                .formatted(text, column.name(), TextOptions.DECLARATION_FILE_NAME));
            }
        }

        private Value parseCell(TextColumn column, int index) {
            String cell = cells.getText(index);
            boolean isText = column.type() instanceof VarcharType || column.type() == SimpleType.UNKNOWN;
            String text = isText ? cell : cell.strip();
            if (nullValues.contains(text)
                    || (text.isEmpty()
                            && (!isText || quotedEmptyCell == QuotedEmptyCell.NULL || !cells.isQuoted(index)))) {
                return Value.NULL;
            }
            requireUnambiguous(column, index, text);
            if (column.type() == SimpleType.UNKNOWN) {
                if (!textColumns.contains(column.name()) && !acceptsLateValue(column.name(), index, text.strip())) {
                    throw createError(column.describeMismatch(column.type(), cell));
                }
                return Value.of(text);
            }
            boolean ambiguous = column.inferred() && Types.isNumeric(column.type()) && mayBeCode(text);
            return column.parseValue(column.type(), text)
                    .filter(_ -> !ambiguous)
                    .orElseThrow(() -> createError(column.describeMismatch(column.type(), cell)));
        }
    }
}
