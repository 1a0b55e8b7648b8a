package dev.bobbin.core.serialization;

import java.io.IOException;
import java.io.OutputStream;

/** Discards its input, and fails once that exceeds a limit. */
final class LimitedSink extends OutputStream {
    private long remainingBytes;

    LimitedSink(long limitBytes) {
        remainingBytes = limitBytes;
    }

    boolean isOverLimit() {
        return remainingBytes < 0;
    }

    @Override
    public void write(int value) throws IOException {
        countBytes(1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        countBytes(length);
    }

    private void countBytes(int length) throws IOException {
        remainingBytes -= length;
        if (isOverLimit()) {
            throw new IOException("The encoding exceeds its size limit");
        }
    }
}
