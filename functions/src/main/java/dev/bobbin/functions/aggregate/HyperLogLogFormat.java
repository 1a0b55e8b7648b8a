package dev.bobbin.functions.aggregate;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.airlift.stats.cardinality.HyperLogLog;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The serialized HyperLogLog sketches of Airlift, which start with a tag and the precision, and are little-endian.
 *
 * <p>A sparse sketch continues with a 16-bit count and its entries in unsigned order. An entry is the top 26 bits of a hash, followed
 * by the number of leading zeros in the other bits. A dense sketch continues with its least register, and 4 bits for each register's
 * distance from it. A 16-bit count, 16-bit indexes and 8-bit remainders follow for the distances above 15.
 */
final class HyperLogLogFormat {
    private static final int SPARSE_TAG = 2;
    private static final int DENSE_TAG = 3;
    private static final int SPARSE_HEADER_BYTES = 4;
    private static final int DENSE_HEADER_BYTES = 3;
    private static final int PREFIX_BIT_COUNT = 26;
    private static final int ZERO_COUNT_MASK = -1 >>> PREFIX_BIT_COUNT;
    private static final int MAX_DISTANCE = 15;
    private static final double MIN_LINEAR_COUNTING_EMPTY_FRACTION = 0.4;
    private static final long BYTE_ONES = 0x0101_0101_0101_0101L;

    private HyperLogLogFormat() {}

    /** The result is never -1, since at most 38 zeros follow the prefix. */
    static int createEntry(long hash) {
        int zeroCount = Math.min(Long.numberOfLeadingZeros(hash << PREFIX_BIT_COUNT), Long.SIZE - PREFIX_BIT_COUNT);
        return ((int) (hash >>> Integer.SIZE) & ~ZERO_COUNT_MASK) | zeroCount;
    }

    static int getPrefix(int entry) {
        return entry >>> (Integer.SIZE - PREFIX_BIT_COUNT);
    }

    /** Returns the entry count above which the library makes a sketch dense. Its array grows by 10 until it exceeds the registers' size. */
    static int getMaxEntryCount(int precision) {
        return ((1 << precision) / 8 + 3) / 10 * 10 + 1;
    }

    /** Returns whether a register has changed. */
    static boolean addEntry(byte[] registers, int entry) {
        int precision = Integer.numberOfTrailingZeros(registers.length);
        int index = entry >>> (Integer.SIZE - precision);
        int remainingBits = (entry & ~ZERO_COUNT_MASK) << precision;
        int zeroCount = remainingBits == 0
                ? PREFIX_BIT_COUNT - precision + (entry & ZERO_COUNT_MASK)
                : Integer.numberOfLeadingZeros(remainingBits);
        byte previous = registers[index];
        registers[index] = (byte) Math.max(previous, zeroCount + 1);
        return previous <= zeroCount;
    }

    static long estimateSparseCount(int entryCount) {
        return estimateByEmptySlots((1 << PREFIX_BIT_COUNT) - entryCount, 1 << PREFIX_BIT_COUNT);
    }

    static long estimateDenseCount(byte[] registers) {
        Slice registerWords = Slices.wrappedBuffer(registers);
        int emptyCount = 0;
        for (int index = 0; index < registers.length; index += Long.BYTES) {
            emptyCount += Long.bitCount(markAtLeast(0, registerWords.getLong(index)) & BYTE_ONES);
        }
        return emptyCount > MIN_LINEAR_COUNTING_EMPTY_FRACTION * registers.length
                ? estimateByEmptySlots(emptyCount, registers.length)
                : HyperLogLog.newInstance(writeRegisters(registers)).cardinality();
    }

    /** Linear counting, which needs no serialized sketch. */
    private static long estimateByEmptySlots(int emptyCount, int slotCount) {
        return Math.round(slotCount * StrictMath.log((double) slotCount / emptyCount));
    }

    /** Equals {@code addEntry(registers, createEntry(hash))}. With {@code precision}, the index need not wait for the array's length. */
    static void addHash(byte[] registers, int precision, long hash) {
        int index = (int) (hash >>> -precision);
        int rank = Long.numberOfLeadingZeros(hash << precision | 1L << (precision - 1)) + 1;
        registers[index] = (byte) Math.max(registers[index], rank);
    }

    static boolean isDense(Slice sketch) {
        return sketch.getByte(0) == DENSE_TAG;
    }

    static byte readPrecision(Slice sketch) {
        return sketch.getByte(1);
    }

    static void readEntries(Slice sparseSketch, IntConsumer consumer) {
        for (int offset = SPARSE_HEADER_BYTES; offset < sparseSketch.length(); offset += Integer.BYTES) {
            consumer.accept(sparseSketch.getInt(offset));
        }
    }

    /** Overwrites {@code entries}. */
    static Slice writeEntries(int precision, int[] entries) {
        for (int i = 0; i < entries.length; i++) {
            entries[i] ^= Integer.MIN_VALUE;
        }
        Arrays.sort(entries);
        Slice sketch = allocateSketch(SPARSE_TAG, precision, SPARSE_HEADER_BYTES + Integer.BYTES * entries.length);
        sketch.setShort(2, entries.length);
        for (int i = 0; i < entries.length; i++) {
            sketch.setInt(SPARSE_HEADER_BYTES + Integer.BYTES * i, entries[i] ^ Integer.MIN_VALUE);
        }
        return sketch;
    }

    /** Raises each of {@code registers} to at least that of {@code denseSketch}. */
    static void mergeRegisters(Slice denseSketch, byte[] registers) {
        int minimum = denseSketch.getByte(2);
        Slice registerWords = Slices.wrappedBuffer(registers);
        for (int index = 0; index < registers.length; index += Long.BYTES) {
            long distances = unpackNibbles(denseSketch.getUnsignedInt(DENSE_HEADER_BYTES + index / 2));
            long others = distances + minimum * BYTE_ONES;
            long word = registerWords.getLong(index);
            registerWords.setLong(index, word ^ ((word ^ others) & markAtLeast(others, word)));
        }
        int indexesOffset = getIndexesOffset(registers.length);
        int overflowCount = denseSketch.getUnsignedShort(indexesOffset - Short.BYTES);
        for (int i = 0; i < overflowCount; i++) {
            int index = denseSketch.getUnsignedShort(indexesOffset + Short.BYTES * i);
            int remainder = denseSketch.getByte(indexesOffset + Short.BYTES * overflowCount + i);
            registers[index] = (byte) Math.max(registers[index], minimum + MAX_DISTANCE + remainder);
        }
    }

    static Slice writeRegisters(byte[] registers) {
        Slice registerWords = Slices.wrappedBuffer(registers);
        int minimum = Byte.MAX_VALUE;
        for (int index = 0; minimum > 0 && index < registers.length; index++) {
            minimum = Math.min(minimum, registers[index]);
        }
        int limit = minimum + MAX_DISTANCE;
        long limits = limit * BYTE_ONES;
        int overflowCount = 0;
        for (int index = 0; index < registers.length; index += Long.BYTES) {
            overflowCount += Long.bitCount(~markAtLeast(limits, registerWords.getLong(index)) & BYTE_ONES);
        }
        int indexesOffset = getIndexesOffset(registers.length);
        int remaindersOffset = indexesOffset + Short.BYTES * overflowCount;
        Slice sketch = allocateSketch(
                DENSE_TAG, Integer.numberOfTrailingZeros(registers.length), remaindersOffset + overflowCount);
        sketch.setByte(2, minimum);
        for (int index = 0; index < registers.length; index += Long.BYTES) {
            long word = registerWords.getLong(index);
            long capped = word ^ ((word ^ limits) & markAtLeast(word, limits));
            sketch.setInt(DENSE_HEADER_BYTES + index / 2, packNibbles(capped - minimum * BYTE_ONES));
        }
        sketch.setShort(indexesOffset - Short.BYTES, overflowCount);
        for (int index = 0, count = 0; count < overflowCount; index++) {
            if (registers[index] > limit) {
                sketch.setShort(indexesOffset + Short.BYTES * count, index);
                sketch.setByte(remaindersOffset + count++, registers[index] - limit);
            }
        }
        return sketch;
    }

    /** Returns 0xFF in each byte in which {@code left} is at least {@code right}. All their bytes are below 128. */
    private static long markAtLeast(long left, long right) {
        return ((((left | BYTE_ONES << 7) - right) >>> 7) & BYTE_ONES) * 0xFF;
    }

    /** Joins each two bytes of {@code distances} into one, with the first in the high four bits. */
    private static int packNibbles(long distances) {
        long pairs = (distances << 4 | distances >>> 8) & 0x00FF_00FF_00FF_00FFL;
        long fours = (pairs | pairs >>> 8) & 0x0000_FFFF_0000_FFFFL;
        return (int) (fours | fours >>> 16);
    }

    private static long unpackNibbles(long packed) {
        long fours = (packed | packed << 16) & 0x0000_FFFF_0000_FFFFL;
        long pairs = (fours | fours << 8) & 0x00FF_00FF_00FF_00FFL;
        return (pairs >>> 4 | pairs << 8) & (MAX_DISTANCE * BYTE_ONES);
    }

    private static int getIndexesOffset(int registerCount) {
        return DENSE_HEADER_BYTES + registerCount / 2 + Short.BYTES;
    }

    private static Slice allocateSketch(int tag, int precision, int sizeBytes) {
        Slice sketch = Slices.allocate(sizeBytes);
        sketch.setByte(0, tag);
        sketch.setByte(1, precision);
        return sketch;
    }
}
