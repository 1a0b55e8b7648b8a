package dev.bobbin.formats.parquet.write;

import com.google.common.primitives.Ints;
import dev.bobbin.core.vector.ShortBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array. Numbers are little-endian. */
final class OutputBuffer {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] array = new byte[0];
    private int size;

    byte[] getArray() {
        return array;
    }

    int getSize() {
        return size;
    }

    void setSize(int newSize) {
        size = newSize;
    }

    /** Reserves capacity for {@code byteCount} more bytes, and for the whole words that a write may store after them. */
    void reserve(long byteCount) {
        int required = Math.toIntExact(size + byteCount + ShortBytes.COPY_BYTES);
        if (required > array.length) {
            array = Arrays.copyOf(array, Math.max(required, Ints.saturatedCast(array.length * 3L / 2)));
        }
    }

    /** Appends the lowest {@code byteCount} bytes of {@code value}, for which capacity is reserved. */
    void putNumber(long value, int byteCount) {
        LONGS.set(array, size, value);
        size += byteCount;
    }

    /** Appends bytes for which capacity is reserved. */
    void putBytes(byte[] source, int start, int length) {
        ShortBytes.copy(source, start, array, size, length);
        size += length;
    }

    void writeNumber(long value, int byteCount) {
        reserve(byteCount);
        putNumber(value, byteCount);
    }

    void writeBytes(byte[] source, int start, int length) {
        reserve(length);
        putBytes(source, start, length);
    }

    void writeVariableLong(long value) {
        long remaining = value;
        for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
            writeNumber(remaining | 0x80, 1);
        }
        writeNumber(remaining, 1);
    }

    int getInt(int position) {
        return (int) INTS.get(array, position);
    }

    void setInt(int position, int value) {
        INTS.set(array, position, value);
    }
}
