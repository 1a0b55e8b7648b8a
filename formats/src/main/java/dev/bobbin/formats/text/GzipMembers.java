package dev.bobbin.formats.text;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Decompresses all members of a gzip file. Unlike {@code GZIPInputStream}, it fails if anything but zeros or line breaks follows a member. */
final class GzipMembers {
    private final InputStream compressed;
    private InputStream member;

    GzipMembers(InputStream input) throws IOException {
        // The library needs mark and reset to stop exactly at the end of a member.
        compressed = new BufferedInputStream(input);
        member = openMember(compressed);
    }

    /** Returns the number of bytes read, which is less than {@code length} only at the end of the file. */
    int readBytes(byte[] target, int start, int length) throws IOException {
        int count = member.readNBytes(target, start, length);
        while (count < length && skipPadding()) {
            member.close();
            member = openMember(compressed);
            count += member.readNBytes(target, start + count, length - count);
        }
        return count;
    }

    /** Returns false at the end of the file. */
    private boolean skipPadding() throws IOException {
        int next;
        do {
            compressed.mark(1);
            next = compressed.read();
        } while (next == 0 || next == '\n' || next == '\r');
        compressed.reset();
        return next > 0;
    }

    private static InputStream openMember(InputStream compressed) throws IOException {
        return new GzipCompressorInputStream(CloseShieldInputStream.wrap(compressed));
    }
}
