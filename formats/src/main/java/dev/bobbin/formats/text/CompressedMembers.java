package dev.bobbin.formats.text;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Decompresses all members of a concatenated file. It fails if anything but zeros or line breaks follows a member. */
final class CompressedMembers {
    interface Opener {
        /** At its end, the result must have consumed exactly one member of {@code input}, which supports mark and reset. */
        InputStream openMember(InputStream input) throws IOException;
    }

    private final Opener opener;
    private final InputStream compressed;
    private InputStream member;

    CompressedMembers(InputStream input, Opener opener) throws IOException {
        this.opener = opener;
        compressed = new BufferedInputStream(input);
        member = opener.openMember(CloseShieldInputStream.wrap(compressed));
    }

    /** Returns the number of bytes read, which is less than {@code length} only at the end of the file. */
    int readBytes(byte[] target, int start, int length) throws IOException {
        int count = member.readNBytes(target, start, length);
        while (count < length && skipPadding()) {
            member.close();
            member = opener.openMember(CloseShieldInputStream.wrap(compressed));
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
}
