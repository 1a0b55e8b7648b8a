package dev.bobbin.formats.parquet.page;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The bytes {@code data[start..end)}. The array has {@link PageBuffer#PADDING_BYTES} more, of undefined value. */
public record ByteRange(byte[] data, int start, int end) {
    public int length() {
        return end - start;
    }

    public ByteRange getPrefix(int length) {
        checkFormat(length >= 0 && length <= length(), "a section exceeds its page");
        return new ByteRange(data, start, start + length);
    }

    public ByteRange skipPrefix(int length) {
        return new ByteRange(data, getPrefix(length).end(), end);
    }

    public ByteRange copy() {
        return new ByteRange(Arrays.copyOfRange(data, start, end + PageBuffer.PADDING_BYTES), 0, length());
    }

    public ByteBuffer toByteBuffer() {
        return ByteBuffer.wrap(data, start, length());
    }
}
