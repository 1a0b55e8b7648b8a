package dev.bobbin.formats.parquet.write;

import java.util.Arrays;

/** Encodes integers as DELTA_BINARY_PACKED. */
final class DeltaEncoder {
    private static final int MINIBLOCK_COUNT = 4;

    /** At any bit width, this many values fill whole words. */
    private static final int MINIBLOCK_SIZE = Long.SIZE;

    private static final int BLOCK_SIZE = MINIBLOCK_COUNT * MINIBLOCK_SIZE;

    private DeltaEncoder() {}

    /** @param valueBits 32 or 64; differences wrap around at this width */
    static void encode(long[] values, int count, int valueBits, OutputBuffer output) {
        output.writeVariableLong(BLOCK_SIZE);
        output.writeVariableLong(MINIBLOCK_COUNT);
        output.writeVariableLong(count);
        writeSignedLong(count == 0 ? 0 : values[0], output);
        int unusedBits = Long.SIZE - valueBits;
        long[] deltas = new long[BLOCK_SIZE];
        for (int start = 1; start < count; start += BLOCK_SIZE) {
            int size = Math.min(BLOCK_SIZE, count - start);
            long minimum = Long.MAX_VALUE;
            for (int i = 0; i < size; i++) {
                deltas[i] = (values[start + i] - values[start + i - 1]) << unusedBits >> unusedBits;
                minimum = Math.min(minimum, deltas[i]);
            }
            Arrays.fill(deltas, size, BLOCK_SIZE, minimum);
            writeBlock(deltas, minimum, output);
        }
    }

    /** A miniblock that holds only padding has width 0, and so no bytes. */
    private static void writeBlock(long[] deltas, long minimum, OutputBuffer output) {
        writeSignedLong(minimum, output);
        output.reserve(MINIBLOCK_COUNT + (long) BLOCK_SIZE * Long.BYTES);
        int widthsPosition = output.getSize();
        output.setSize(widthsPosition + MINIBLOCK_COUNT);
        for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
            int start = miniblock * MINIBLOCK_SIZE;
            long allBits = 0;
            for (int i = start; i < start + MINIBLOCK_SIZE; i++) {
                deltas[i] -= minimum;
                allBits |= deltas[i];
            }
            int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(allBits);
            output.getArray()[widthsPosition + miniblock] = (byte) bitWidth;
            packMiniblock(deltas, start, bitWidth, output);
        }
    }

    private static void packMiniblock(long[] values, int start, int bitWidth, OutputBuffer output) {
        long pending = 0;
        int pendingBits = 0;
        for (int i = start; i < start + MINIBLOCK_SIZE; i++) {
            pending |= values[i] << pendingBits;
            if (pendingBits + bitWidth >= Long.SIZE) {
                output.putNumber(pending, Long.BYTES);
                // Two shifts, because a shift by 64 would have no effect.
                pending = values[i] >>> (Long.SIZE - 1 - pendingBits) >>> 1;
            }
            pendingBits = (pendingBits + bitWidth) % Long.SIZE;
        }
    }

    private static void writeSignedLong(long value, OutputBuffer output) {
        output.writeVariableLong(value << 1 ^ value >> (Long.SIZE - 1));
    }
}
