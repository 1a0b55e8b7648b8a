package dev.bobbin.core.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Reads and copies byte ranges a word at a time. For the short text of keys this beats the intrinsics' call overhead. */
public final class ShortBytes {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** The length up to which {@link #copy} moves whole words. It may write this many bytes whatever the length. */
    public static final int COPY_BYTES = 32;

    /** {@link #getMask} by byte count. */
    private static final long[] MASKS =
            IntStream.rangeClosed(0, Long.BYTES).mapToLong(ShortBytes::getMask).toArray();

    private ShortBytes() {}

    /** Returns the first eight of {@code length} bytes, little-endian and padded with zeros. */
    public static long readWord(byte[] data, int start, int length) {
        int byteCount = Math.min(length, Long.BYTES);
        if (start <= data.length - Long.BYTES) {
            return (long) LONGS.get(data, start) & getMask(length);
        }
        return readTail(data, start, byteCount);
    }

    /** Returns the bits of a word's first {@code byteCount} bytes, which may be 0 or more than 8. */
    public static long getMask(int byteCount) {
        // Two shifts, because a shift by 64 would have no effect.
        int halfShift = 4 * Math.min(byteCount, Long.BYTES);
        return ~(-1L << halfShift << halfShift);
    }

    private static long readTail(byte[] data, int start, int byteCount) {
        long word = 0;
        for (int i = byteCount - 1; i >= 0; i--) {
            word = word << 8 | (data[start + i] & 0xFF);
        }
        return word;
    }

    /** Reads {@code byteCount} bytes, from 1 to 8, at {@code offset} from each of {@code starts[0..count)}, as {@link #readWord} does. */
    public static void readWords(byte[] data, int[] starts, int count, int offset, int byteCount, long[] words) {
        long mask = getMask(byteCount);
        int lastStart = data.length - Long.BYTES - offset;
        // Usually only the last value is too near the end of the array for a whole word.
        int safeCount = Math.max(0, count - 1);
        int signs = 0;
        for (int i = 0; i < safeCount; i++) {
            signs |= lastStart - starts[i];
        }
        safeCount = signs < 0 ? 0 : safeCount;
        for (int i = 0; i < safeCount; i++) {
            words[i] = (long) LONGS.get(data, starts[i] + offset) & mask;
        }
        for (int i = safeCount; i < count; i++) {
            words[i] = readWord(data, starts[i] + offset, byteCount);
        }
    }

    /** As {@link BytesVector#readPaddedWords}. */
    static void readPaddedWords(
            byte[] data, int[] starts, int[] lengths, int count, int offset, long padding, long[] words) {
        int lastStart = data.length - Long.BYTES - offset;
        for (int i = 0; i < count; i++) {
            int byteCount = Math.max(0, Math.min(lengths[i] - offset, Long.BYTES));
            int start = starts[i];
            long word = start <= lastStart ? getWord(data, start + offset) : readTail(data, start + offset, byteCount);
            words[i] = padding ^ ((padding ^ word) & MASKS[byteCount]);
        }
    }

    /** Returns the eight bytes from {@code start}, little-endian. */
    public static long getWord(byte[] data, int start) {
        return (long) LONGS.get(data, start);
    }

    static void setWord(byte[] data, int start, long word) {
        LONGS.set(data, start, word);
    }

    /** Writes {@code words[0..count)} to {@code target}, from {@code start} and {@code stride} bytes apart. */
    public static void writeWords(long[] words, int count, byte[] target, int start, int stride) {
        for (int i = 0; i < count; i++) {
            LONGS.set(target, start + i * stride, words[i]);
        }
    }

    public static boolean areEqual(byte[] left, int leftStart, byte[] right, int rightStart, int length) {
        if (length > 2 * Long.BYTES) {
            return Arrays.equals(left, leftStart, leftStart + length, right, rightStart, rightStart + length);
        }
        int tailOffset = Math.max(0, length - Long.BYTES);
        long difference = readWord(left, leftStart, length) ^ readWord(right, rightStart, length);
        return (difference
                        | (readWord(left, leftStart + tailOffset, length)
                                ^ readWord(right, rightStart + tailOffset, length)))
                == 0;
    }

    /** {@code target} has {@link #COPY_BYTES} unused bytes after the copy. */
    public static void copy(byte[] source, int sourceStart, byte[] target, int targetStart, int length) {
        if (length > COPY_BYTES || sourceStart > source.length - COPY_BYTES) {
            System.arraycopy(source, sourceStart, target, targetStart, length);
            return;
        }
        for (int offset = 0; offset < COPY_BYTES; offset += Long.BYTES) {
            LONGS.set(target, targetStart + offset, (long) LONGS.get(source, sourceStart + offset));
        }
    }
}
