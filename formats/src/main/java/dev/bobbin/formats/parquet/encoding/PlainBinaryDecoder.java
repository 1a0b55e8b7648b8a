package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.LittleEndian;
import dev.bobbin.formats.parquet.page.PageContent;
import dev.bobbin.spi.scan.ColumnSource;
import org.jspecify.annotations.Nullable;

/** Decodes PLAIN byte arrays, each after its length, as ranges of the page. */
final class PlainBinaryDecoder implements ValueDecoder {
    private static final int READ_AHEAD_BYTES = 16 * 1024;
    private static final int SKIP_STEP = 256;
    private static final int LARGE_PAGE_SKIP_STEP = 4;

    private final PageContent content;
    private final ScratchArrays scratch;

    PlainBinaryDecoder(PageContent content, ScratchArrays scratch) {
        this.content = content;
        this.scratch = scratch;
    }

    @Override
    public void skip(int valueCount) {
        // The values of one step are in memory together, and those of a large page may be long.
        int step = content.getRemainingLength() > ColumnSource.TARGET_BATCH_BYTES ? LARGE_PAGE_SKIP_STEP : SKIP_STEP;
        for (int done = 0; done < valueCount; done += step) {
            read(Math.min(step, valueCount - done), null, 0);
        }
    }

    @Override
    public FlatVector read(int valueCount, int @Nullable [] rows, int count) {
        checkFormat(valueCount <= content.getRemainingLength() / Integer.BYTES, "a page ends before its last value");
        int[] starts = scratch.getInts(valueCount);
        int[] lengths = scratch.getOtherInts(valueCount);
        ByteRange bytes = content.peek(0);
        int foundCount = findValues(bytes, 0, valueCount, starts, lengths);
        while (foundCount < valueCount) {
            checkFormat(bytes.length() < content.getRemainingLength(), "a value exceeds its page");
            bytes = content.peek(
                    (int) Math.min(content.getRemainingLength(), (long) bytes.length() + READ_AHEAD_BYTES));
            foundCount = findValues(bytes, foundCount, valueCount, starts, lengths);
        }
        content.consume(valueCount == 0 ? 0 : starts[valueCount - 1] + lengths[valueCount - 1]);
        int base = bytes.start();
        if (rows == null) {
            for (int i = 0; i < count; i++) {
                starts[i] += base;
            }
        } else {
            for (int i = 0; i < count; i++) {
                starts[i] = base + starts[rows[i]];
                lengths[i] = lengths[rows[i]];
            }
        }
        return new BytesVector(count, bytes.data(), starts, lengths, null);
    }

    /**
     * Continues after {@code foundCount} values and returns how many lie wholly in {@code bytes}. Starts are relative to
     * the range, which moves when it is extended.
     */
    private static int findValues(ByteRange bytes, int foundCount, int valueCount, int[] starts, int[] lengths) {
        byte[] data = bytes.data();
        int base = bytes.start();
        int limit = bytes.end() - Integer.BYTES;
        int position = base + (foundCount == 0 ? 0 : starts[foundCount - 1] + lengths[foundCount - 1]);
        int i = foundCount;
        // While the lengths are equal, as those of identifiers are, a position does not wait for the load of the length
        // before it.
        int firstLength = position <= limit ? LittleEndian.getInt(data, position) : -1;
        if (firstLength >= 0 && firstLength <= limit - position) {
            int stride = Integer.BYTES + firstLength;
            int end = Math.min(valueCount, i + (bytes.end() - position) / stride);
            for (; i < end && LittleEndian.getInt(data, position) == firstLength; i++, position += stride) {
                starts[i] = position + Integer.BYTES - base;
                lengths[i] = firstLength;
            }
        }
        for (; i < valueCount && position <= limit; i++) {
            int length = LittleEndian.getInt(data, position);
            if (length < 0 || length > limit - position) {
                break;
            }
            starts[i] = position + Integer.BYTES - base;
            lengths[i] = length;
            position += Integer.BYTES + length;
        }
        return i;
    }
}
