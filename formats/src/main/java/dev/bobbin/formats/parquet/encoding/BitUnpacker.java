package dev.bobbin.formats.parquet.encoding;

import dev.bobbin.formats.parquet.page.LittleEndian;

/** Unpacks unsigned integers of 0 to 32 bits, least significant bit first. It may load 8 bytes past the last one. */
final class BitUnpacker {
    private static final int GROUP_SIZE = 8;

    private BitUnpacker() {}

    static int getValue(byte[] data, int start, int bitWidth, int index) {
        long bit = (long) index * bitWidth;
        return (int) (LittleEndian.getLong(data, start + (int) (bit >>> 3)) >>> (bit & 7) & ((1L << bitWidth) - 1));
    }

    /** Unpacks values {@code first} to {@code first + count} of the run that begins at byte {@code start}. */
    static void unpack(byte[] data, int start, int bitWidth, int first, int[] output, int offset, int count) {
        int done = 0;
        for (; done < count && (first + done) % GROUP_SIZE != 0; done++) {
            output[offset + done] = getValue(data, start, bitWidth, first + done);
        }
        if (bitWidth <= Short.SIZE) {
            int position = start + (first + done) / GROUP_SIZE * bitWidth;
            int groupedCount = (count - done) / GROUP_SIZE * GROUP_SIZE;
            unpackGroups(data, position, bitWidth, output, offset + done, groupedCount);
            done += groupedCount;
        }
        for (; done < count; done++) {
            output[offset + done] = getValue(data, start, bitWidth, first + done);
        }
    }

    /** Eight values take {@code bitWidth} bytes, and up to 16 bits wide, four of them fit in one load. */
    private static void unpackGroups(byte[] data, int start, int bitWidth, int[] output, int offset, int count) {
        int mask = (1 << bitWidth) - 1;
        int position = start;
        for (int i = offset; i < offset + count; i += GROUP_SIZE) {
            long low = LittleEndian.getLong(data, position);
            long high = LittleEndian.getLong(data, position + (bitWidth >> 1)) >>> ((bitWidth & 1) << 2);
            output[i] = (int) low & mask;
            output[i + 1] = (int) (low >>> bitWidth) & mask;
            output[i + 2] = (int) (low >>> (2 * bitWidth)) & mask;
            output[i + 3] = (int) (low >>> (3 * bitWidth)) & mask;
            output[i + 4] = (int) high & mask;
            output[i + 5] = (int) (high >>> bitWidth) & mask;
            output[i + 6] = (int) (high >>> (2 * bitWidth)) & mask;
            output[i + 7] = (int) (high >>> (3 * bitWidth)) & mask;
            position += bitWidth;
        }
    }
}
