package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.formats.parquet.page.ByteRange;
import dev.bobbin.formats.parquet.page.LittleEndian;
import org.jspecify.annotations.Nullable;

/** Decodes DELTA_BINARY_PACKED integers: blocks of differences, each the block's minimum plus a bit-packed number. */
public final class DeltaDecoder implements ValueDecoder {
    /** A wider number may straddle two loads. */
    private static final int MAX_SINGLE_LOAD_BITS = 56;

    private final byte[] data;
    private final int end;
    private final boolean narrow;
    private final ScratchArrays scratch;
    private final int miniblockCount;
    private final int miniblockSize;
    private int position;
    private long unreadValueCount;
    private boolean started;
    private long value;
    private long minimumDelta;
    private int nextWidthPosition;
    private int unreadMiniblockCount;
    private int bitWidth;
    private long bitPosition;
    private int miniblockRemainder;

    /** @param narrow whether the values have 32 bits, so that sums wrap around there */
    public DeltaDecoder(ByteRange input, boolean narrow, ScratchArrays scratch) {
        data = input.data();
        position = input.start();
        end = input.end();
        this.narrow = narrow;
        this.scratch = scratch;
        // A page of nulls may lack even the header.
        boolean empty = input.length() == 0;
        long blockSize = empty ? Byte.SIZE : readVariableLong();
        long count = empty ? 1 : readVariableLong();
        checkFormat(
                count > 0
                        && count <= blockSize
                        && blockSize <= Integer.MAX_VALUE
                        && blockSize % (count * Byte.SIZE) == 0,
                "a delta page has an invalid block size");
        miniblockCount = (int) count;
        miniblockSize = (int) (blockSize / count);
        unreadValueCount = empty ? 0 : readVariableLong();
        value = empty ? 0 : readSignedLong();
    }

    @Override
    public void skip(int valueCount) {
        for (int done = 0; done < valueCount; done += Batch.TARGET_ROW_COUNT) {
            int step = Math.min(Batch.TARGET_ROW_COUNT, valueCount - done);
            decodeValues(scratch.getLongs(step), step);
        }
    }

    @Override
    public LongVector read(int valueCount, int @Nullable [] rows, int count) {
        long[] values = scratch.getLongs(valueCount);
        decodeValues(values, valueCount);
        if (rows != null) {
            for (int i = 0; i < count; i++) {
                values[i] = values[rows[i]];
            }
        }
        if (narrow) {
            for (int i = 0; i < count; i++) {
                values[i] = values[i] << Integer.SIZE >> Integer.SIZE;
            }
        }
        return new LongVector(count, values, null);
    }

    private void decodeValues(long[] output, int count) {
        checkFormat(count <= unreadValueCount, "a delta page has too few values");
        unreadValueCount -= count;
        int done = 0;
        if (!started && count > 0) {
            started = true;
            output[done++] = value;
        }
        while (done < count) {
            if (miniblockRemainder == 0) {
                startMiniblock();
            }
            int step = Math.min(count - done, miniblockRemainder);
            checkFormat(
                    bitPosition + (long) step * bitWidth <= (long) end * Byte.SIZE, "a delta page ends inside a block");
            if (bitWidth <= MAX_SINGLE_LOAD_BITS) {
                addDeltas(output, done, done + step);
            } else {
                addWideDeltas(output, done, done + step);
            }
            value = output[done + step - 1];
            bitPosition += (long) step * bitWidth;
            miniblockRemainder -= step;
            done += step;
        }
    }

    private void addDeltas(long[] output, int start, int stop) {
        long mask = (1L << bitWidth) - 1;
        long sum = value;
        long bit = bitPosition;
        for (int i = start; i < stop; i++, bit += bitWidth) {
            sum += minimumDelta + (LittleEndian.getLong(data, (int) (bit >>> 3)) >>> (bit & 7) & mask);
            output[i] = sum;
        }
    }

    private void addWideDeltas(long[] output, int start, int stop) {
        long mask = -1L >>> (Long.SIZE - bitWidth);
        long sum = value;
        long bit = bitPosition;
        for (int i = start; i < stop; i++, bit += bitWidth) {
            int offset = (int) (bit >>> 3);
            int shift = (int) (bit & 7);
            sum += minimumDelta
                    + ((LittleEndian.getLong(data, offset) >>> shift
                                    | LittleEndian.getLong(data, offset + 1)
                                            >>> (Long.SIZE - Byte.SIZE)
                                            << (Long.SIZE - 1 - shift)
                                            << 1)
                            & mask);
            output[i] = sum;
        }
    }

    private void startMiniblock() {
        if (unreadMiniblockCount == 0) {
            minimumDelta = readSignedLong();
            checkFormat(miniblockCount <= end - position, "a delta page ends inside a block");
            nextWidthPosition = position;
            position += miniblockCount;
            unreadMiniblockCount = miniblockCount;
        }
        unreadMiniblockCount--;
        bitWidth = data[nextWidthPosition++];
        checkFormat(bitWidth >= 0 && bitWidth <= Long.SIZE, "a bit width exceeds 64");
        bitPosition = (long) position * Byte.SIZE;
        position = (int) Math.min(end, position + (long) miniblockSize / Byte.SIZE * bitWidth);
        miniblockRemainder = miniblockSize;
    }

    private long readSignedLong() {
        long zigzag = readVariableLong();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }

    private long readVariableLong() {
        long result = 0;
        for (int shift = 0; ; shift += 7) {
            checkFormat(position < end && shift < Long.SIZE, "a delta page ends inside a number");
            byte next = data[position++];
            result |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return result;
            }
        }
    }
}
