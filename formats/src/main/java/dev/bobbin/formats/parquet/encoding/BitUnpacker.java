package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.core.vector.Simd.INTS;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.bobbin.core.vector.Simd;
import dev.bobbin.formats.parquet.page.LittleEndian;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** Unpacks unsigned integers of 0 to 32 bits, least significant bit first. It may load a vector and 4 bytes past the last one. */
final class BitUnpacker {
    private static final int GROUP_SIZE = 8;
    private static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);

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
        int position = start + (first + done) / GROUP_SIZE * bitWidth;
        int vectorCount = Simd.getLoopBound(count - done);
        unpackVectors(data, position, bitWidth, output, offset + done, vectorCount);
        done += vectorCount;
        if (bitWidth <= Short.SIZE) {
            int groupedCount = (count - done) / GROUP_SIZE * GROUP_SIZE;
            unpackGroups(
                    data,
                    position + vectorCount / GROUP_SIZE * bitWidth,
                    bitWidth,
                    output,
                    offset + done,
                    groupedCount);
            done += groupedCount;
        }
        for (; done < count; done++) {
            output[offset + done] = getValue(data, start, bitWidth, first + done);
        }
    }

    /** Each lane combines the 32-bit word in which its value starts with the next word. */
    private static void unpackVectors(byte[] data, int start, int bitWidth, int[] output, int offset, int count) {
        if (count == 0) {
            return;
        }
        IntVector firstBits = Simd.LANE_INDEXES.mul(bitWidth);
        IntVector wordIndexes = firstBits.lanewise(LSHR, 5);
        IntVector shifts = firstBits.and(Integer.SIZE - 1);
        IntVector highShifts = shifts.lanewise(XOR, Integer.SIZE - 1);
        int mask = (int) ((1L << bitWidth) - 1);
        int position = start;
        for (int i = offset; i < offset + count; i += INTS.length()) {
            IntVector low = wordIndexes.selectFrom(
                    ByteVector.fromArray(BYTES, data, position).reinterpretAsInts());
            IntVector high = wordIndexes.selectFrom(
                    ByteVector.fromArray(BYTES, data, position + Integer.BYTES).reinterpretAsInts());
            low.lanewise(LSHR, shifts)
                    .or(high.add(high).lanewise(LSHL, highShifts))
                    .and(mask)
                    .intoArray(output, i);
            position += INTS.length() / GROUP_SIZE * bitWidth;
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
