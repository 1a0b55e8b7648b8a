package dev.bobbin.formats.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;

/** Decompresses one zlib stream, and leaves the bytes after it in the input, which must support mark and reset. */
final class ZlibMember extends InflaterInputStream {
    private boolean hasEnded;

    ZlibMember(InputStream input) {
        super(input);
    }

    @Override
    protected void fill() throws IOException {
        in.mark(buf.length);
        super.fill();
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
        int count = super.read(target, start, length);
        if (count < 0 && !hasEnded) {
            if (!inf.finished()) {
                throw new ZipException("the stream needs a preset dictionary");
            }
            hasEnded = true;
            in.reset();
            in.skipNBytes(len - inf.getRemaining());
        }
        return count;
    }
}
