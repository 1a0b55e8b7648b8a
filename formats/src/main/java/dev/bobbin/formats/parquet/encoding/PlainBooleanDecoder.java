package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.formats.parquet.page.ByteRange;
import org.jspecify.annotations.Nullable;

/** Decodes PLAIN booleans, one bit each. */
final class PlainBooleanDecoder implements ValueDecoder {
    private final ByteRange bits;
    private final ScratchArrays scratch;
    private int consumedCount;

    PlainBooleanDecoder(ByteRange bits, ScratchArrays scratch) {
        this.bits = bits;
        this.scratch = scratch;
    }

    @Override
    public void skip(int valueCount) {
        checkFormat(
                valueCount <= (long) bits.length() * Byte.SIZE - consumedCount, "a page ends before its last value");
        consumedCount += valueCount;
    }

    @Override
    public FlatVector read(int valueCount, int @Nullable [] rows, int count) {
        int first = consumedCount;
        skip(valueCount);
        boolean[] values = scratch.getBooleans(count);
        for (int i = 0; i < count; i++) {
            int bit = first + (rows == null ? i : rows[i]);
            values[i] = ((bits.data()[bits.start() + (bit >>> 3)] >>> (bit & 7)) & 1) != 0;
        }
        return new BooleanVector(count, values, null);
    }
}
