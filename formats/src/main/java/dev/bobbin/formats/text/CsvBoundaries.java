package dev.bobbin.formats.text;

import static dev.bobbin.formats.text.ByteScanner.isLineBreak;

import dev.bobbin.core.thread.ThreadControl;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the exact start of a row in the middle of a CSV file. It follows every state of the tokenizer from an
 * earlier offset. States merge, or end in an error that an earlier split would report. If several remain, it starts earlier.
 */
final class CsvBoundaries {
    private static final int FIRST_LOOKBACK_BYTES = 4096;
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int MAX_SHORT_LOOKBACK_BYTES = 1 << 20;

    /** @param rowOffset the latest offset at which the current row can have started */
    private record Candidate(int state, long rowOffset) {}

    private final TextFile file;
    private final CsvTokenizer tokenizer;
    private final byte[] fullBlock = new byte[BLOCK_BYTES];

    CsvBoundaries(TextFile file, CsvTokenizer tokenizer) {
        this.file = file;
        this.tokenizer = tokenizer;
    }

    /** Returns the offset of a row that starts shortly before {@code offset}. A row starts at {@code knownOffset}, below it. */
    long findRowBefore(long offset, long knownOffset) {
        long end = offset - 1;
        for (long lookback = FIRST_LOOKBACK_BYTES; ; lookback = growLookback(lookback)) {
            long start = Math.max(knownOffset, end - lookback);
            List<Candidate> candidates = start == knownOffset
                    ? List.of(new Candidate(CsvTokenizer.ROW_START, start))
                    : IntStream.range(0, CsvTokenizer.INVALID)
                            .mapToObj(state -> new Candidate(state, start))
                            .toList();
            for (long position = start; position < end; ) {
                ThreadControl.yieldIfNeeded();
                // Most states merge within a short first block.
                int length = (int) Math.min(position == start ? FIRST_LOOKBACK_BYTES : BLOCK_BYTES, end - position);
                byte[] block = length == BLOCK_BYTES ? fullBlock : new byte[length];
                file.getInput().read(position, block, 0, block.length);
                long blockOffset = position;
                int lastRowStart = findLastLineBeforeQuote(block);
                candidates = candidates.stream()
                        .map(candidate -> advanceCandidate(candidate, block, blockOffset, lastRowStart))
                        .filter(candidate -> candidate.state() != CsvTokenizer.INVALID)
                        .distinct()
                        .toList();
                position += block.length;
            }
            if (candidates.size() == 1 && candidates.getFirst().rowOffset() > start) {
                return candidates.getFirst().rowOffset();
            }
            if (start == knownOffset) {
                return knownOffset;
            }
        }
    }

    /** In a file without quotes, only the limit on a row's size rules out an open quote. */
    private static long growLookback(long lookback) {
        if (lookback < MAX_SHORT_LOOKBACK_BYTES) {
            return 16 * lookback;
        }
        return Math.max(4 * lookback, TextFile.MAX_ROW_BYTES + 2L * MAX_SHORT_LOOKBACK_BYTES);
    }

    /** Returns the start of the last line of {@code block} that is not empty and has no quote before it, or 0. */
    private static int findLastLineBeforeQuote(byte[] block) {
        int index = Math.min(ByteScanner.findByte(block, 0, block.length, '"'), block.length - 1);
        while (index > 0 && (isLineBreak(block[index]) || !isLineBreak(block[index - 1]))) {
            index--;
        }
        return index;
    }

    /** @param lastRowStart from {@link #findLastLineBeforeQuote}; the state there is known without tokenizing */
    private Candidate advanceCandidate(Candidate candidate, byte[] block, long blockOffset, int lastRowStart) {
        int state = candidate.state();
        long rowOffset = candidate.rowOffset();
        int start = 0;
        if (lastRowStart > 0 && (state == CsvTokenizer.UNQUOTED || state >= CsvTokenizer.LEADING_SPACE)) {
            state = CsvTokenizer.ROW_START;
            start = lastRowStart;
        } else if (lastRowStart > 0 && state == CsvTokenizer.QUOTED) {
            start = lastRowStart;
        }
        for (int index = tokenizer.findTransition(state, block, start);
                index < block.length;
                index = tokenizer.findTransition(state, block, index + 1)) {
            // Line breaks do not leave ROW_START, so this is the first byte of a row that is not empty.
            if (state == CsvTokenizer.ROW_START) {
                rowOffset = blockOffset + index;
            }
            state = tokenizer.getNextState(state, block[index]);
        }
        boolean tooLong =
                state != CsvTokenizer.ROW_START && blockOffset + block.length - rowOffset > TextFile.MAX_ROW_BYTES;
        return new Candidate(tooLong ? CsvTokenizer.INVALID : state, rowOffset);
    }
}
