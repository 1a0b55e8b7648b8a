package dev.bobbin.formats.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches {@code data[start..end)} eight bytes at a time. Each search returns the first matching index, or {@code end}. */
final class ByteScanner {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private ByteScanner() {}

    static boolean isLineBreak(int character) {
        return character == '\n' || character == '\r';
    }

    static int findByte(byte[] data, int start, int end, char value) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long matches = matchBytes((long) LONGS.get(data, index), value);
            if (matches != 0) {
                return index + getFirstMatch(matches);
            }
        }
        while (index < end && data[index] != (byte) value) {
            index++;
        }
        return index;
    }

    /** Finds CR, LF or {@code delimiter}. */
    static int findLineBreakOr(byte[] data, int start, int end, char delimiter) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long word = (long) LONGS.get(data, index);
            long matches = matchBytes(word, '\n') | matchBytes(word, '\r') | matchBytes(word, delimiter);
            if (matches != 0) {
                return index + getFirstMatch(matches);
            }
        }
        while (index < end && !isLineBreak(data[index]) && data[index] != (byte) delimiter) {
            index++;
        }
        return index;
    }

    static int findNonAscii(byte[] data, int start, int end) {
        int index = start;
        while (index <= end - Long.BYTES && ((long) LONGS.get(data, index) & HIGH_BITS) == 0) {
            index += Long.BYTES;
        }
        while (index < end && data[index] >= 0) {
            index++;
        }
        return index;
    }

    /** Sets the high bit of the first byte of {@code word} that equals {@code value}. The later bits are undefined. */
    private static long matchBytes(long word, char value) {
        long differences = word ^ (value * LOW_BITS);
        return (differences - LOW_BITS) & ~differences & HIGH_BITS;
    }

    private static int getFirstMatch(long matches) {
        return Long.numberOfTrailingZeros(matches) >>> 3;
    }
}
