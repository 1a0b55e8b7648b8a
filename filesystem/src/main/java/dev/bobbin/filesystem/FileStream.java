package dev.bobbin.filesystem;

import com.google.common.primitives.Ints;
import java.io.InputStream;
import java.util.List;

/** Reads an {@link InputFile} in order. It has no buffer of its own, and closes the file with itself. */
public final class FileStream extends InputStream {
    private final InputFile file;
    private long position;

    public FileStream(InputFile file) {
        this.file = file;
        file.prefetch(List.of(new InputFile.Range(0, file.getEntry().sizeBytes())));
    }

    public long getPosition() {
        return position;
    }

    @Override
    public int available() {
        return Ints.saturatedCast(file.getEntry().sizeBytes() - position);
    }

    @Override
    public int read() {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
        int count = Math.min(length, available());
        if (count == 0) {
            return length == 0 ? 0 : -1;
        }
        file.read(position, buffer, offset, count);
        position += count;
        return count;
    }

    @Override
    public void close() {
        file.close();
    }
}
