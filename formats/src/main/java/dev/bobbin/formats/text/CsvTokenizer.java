package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.error.BobbinException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides CSV text into rows and cells. One state machine serves parsing and the search for a row boundary. */
final class CsvTokenizer {
    /** In a cell that does not start with a quote. A quote in it is text. */
    static final int UNQUOTED = 0;

    static final int QUOTED = 1;

    /** After a quote in a quoted cell, which closes it unless another follows. */
    static final int AFTER_QUOTE = 2;

    /** In the spaces after a closing quote. */
    static final int CLOSED = 3;

    static final int LEADING_SPACE = 4;
    static final int CELL_START = 5;
    static final int ROW_START = 6;
    static final int INVALID = 7;

    private static final int BYTE_VALUE_COUNT = 256;

    private final TextFile file;
    private final char delimiter;
    private final byte[] transitions = new byte[(INVALID + 1) * BYTE_VALUE_COUNT];
    private int[] bounds = new int[16];

    CsvTokenizer(TextFile file, char delimiter) {
        this.file = file;
        this.delimiter = delimiter;
        for (int i = 0; i < transitions.length; i++) {
            transitions[i] = (byte) computeNextState(i / BYTE_VALUE_COUNT, i % BYTE_VALUE_COUNT, delimiter);
        }
    }

    private static int computeNextState(int state, int character, char delimiter) {
        if (state == INVALID) {
            return INVALID;
        }
        if (state == QUOTED) {
            return character == '"' ? AFTER_QUOTE : QUOTED;
        }
        if (ByteScanner.isLineBreak(character)) {
            return ROW_START;
        }
        if (character == delimiter) {
            return CELL_START;
        }
        if (state == UNQUOTED) {
            return UNQUOTED;
        }
        if (character == '"') {
            return state == CLOSED ? INVALID : QUOTED;
        }
        if (state == AFTER_QUOTE || state == CLOSED) {
            return isSpace(character) ? CLOSED : INVALID;
        }
        return isSpace(character) ? LEADING_SPACE : UNQUOTED;
    }

    private static boolean isSpace(int character) {
        return character == ' ' || character == '\t';
    }

    int getNextState(int state, byte character) {
        return transitions[state * BYTE_VALUE_COUNT + (character & 0xFF)];
    }

    /** Returns the index of the first byte from {@code start} on that leaves {@code state}, or the length of {@code data}. */
    int findTransition(int state, byte[] data, int start) {
        if (state == QUOTED) {
            return ByteScanner.findByte(data, start, data.length, '"');
        }
        if (state == UNQUOTED) {
            return ByteScanner.findLineBreakOr(data, start, data.length, delimiter);
        }
        int index = start;
        while (index < data.length && getNextState(state, data[index]) == state) {
            index++;
        }
        return index;
    }

    /** Returns null at the end of the file. */
    @Nullable
    Cells readRow() {
        Cells cells = parseRow(false);
        while (cells == null) {
            if (!file.extendBuffer()) {
                return file.getPosition() == file.getBuffer().length ? null : parseRow(true);
            }
            cells = parseRow(false);
        }
        return cells;
    }

    /** Returns null if the row may continue after the buffer. */
    private @Nullable Cells parseRow(boolean endOfFile) {
        byte[] data = file.getBuffer();
        int index = file.getPosition();
        bounds[0] = index - 1;
        int cellCount = 0;
        for (int state = CELL_START; state != ROW_START; index++) {
            if (state <= QUOTED) {
                index = findTransition(state, data, index);
            }
            // The last byte of the buffer may be the first half of CRLF.
            if (index >= data.length - 1 && !endOfFile) {
                return null;
            }
            if (index == data.length && state == QUOTED) {
                throw createQuoteError("a quote is still open at the end of the file", index);
            }
            state = index == data.length ? ROW_START : getNextState(state, data[index]);
            if (state == INVALID) {
                throw createQuoteError("cell %d has text after its closing quote".formatted(cellCount + 1), index);
            }
            if (state >= CELL_START) {
                if (++cellCount == bounds.length) {
                    bounds = Arrays.copyOf(bounds, 2 * cellCount);
                }
                bounds[cellCount] = index;
            }
        }
        boolean crlf = index < data.length && data[index - 1] == '\r' && data[index] == '\n';
        long offset = file.getOffset();
        file.consumeRow(Math.min(data.length, crlf ? index + 1 : index));
        return new Cells(data, Arrays.copyOf(bounds, cellCount + 1), offset);
    }

    /** @param end the index in the buffer up to which the row was parsed */
    private BobbinException createQuoteError(String cause, int end) {
        boolean hasBackslashEscape =
                new String(file.getBuffer(), file.getPosition(), end - file.getPosition(), UTF_8).contains("\\\"");
        return file.createError(
                file.getOffset(),
                hasBackslashEscape
                        ? cause
                                + "; a quote in a value must be doubled, not escaped with a backslash (in Spark, set the option escape to a quote)"
                        : cause);
    }

    /**
     * One row, whose cells are decoded on request.
     *
     * @param bounds the index in {@code data} before the first cell, and the index after each cell
     * @param offset that of the row in the file
     */
    record Cells(byte[] data, int[] bounds, long offset) {
        int getCount() {
            return bounds.length - 1;
        }

        int getSizeBytes() {
            return bounds[getCount()] - bounds[0];
        }

        /** Returns whether the line has only spaces, not even a pair of quotes. */
        boolean isBlankLine() {
            return getCount() == 1 && findStart(0) == bounds[1];
        }

        boolean isQuoted(int index) {
            int start = findStart(index);
            return start < bounds[index + 1] && data[start] == '"';
        }

        boolean startsWithByteOrderMark() {
            int start = bounds[0] + 1;
            int end = start + TextFile.BYTE_ORDER_MARK.length;
            return end <= bounds[1]
                    && data[start] == TextFile.BYTE_ORDER_MARK[0]
                    && Arrays.equals(data, start, end, TextFile.BYTE_ORDER_MARK, 0, end - start);
        }

        boolean hasLineBreak() {
            int end = bounds[getCount()];
            return ByteScanner.findLineBreakOr(data, bounds[0] + 1, end, '\n') < end;
        }

        /** Returns the row as the file has it, without the final line break. */
        String getSourceText() {
            return new String(data, bounds[0] + 1, getSizeBytes() - 1, UTF_8);
        }

        String getText(int index) {
            int start = findStart(index);
            int end = findEnd(index, start);
            return start < end && data[start] == '"'
                    ? new String(data, start + 1, end - start - 2, UTF_8).replace("\"\"", "\"")
                    : new String(data, start, end - start, UTF_8);
        }

        List<String> getTexts() {
            return IntStream.range(0, getCount()).mapToObj(this::getText).toList();
        }

        /** Returns the first byte of the cell's text. For an empty text, it returns 0 or a quote. */
        byte getFirstByte(int index) {
            int start = findStart(index);
            if (start == bounds[index + 1]) {
                return 0;
            }
            return data[start] == '"' ? data[start + 1] : data[start];
        }

        /** Returns the index in {@link #data} after the cell's last byte that is not a space, but at least {@code start}. */
        int findEnd(int index, int start) {
            int end = bounds[index + 1];
            while (end > start && isSpace(data[end - 1])) {
                end--;
            }
            return end;
        }

        /** Returns the index in {@link #data} after the cell's leading spaces. */
        int findStart(int index) {
            int start = bounds[index] + 1;
            while (start < bounds[index + 1] && isSpace(data[start])) {
                start++;
            }
            return start;
        }
    }
}
