package dev.bobbin.core.result;

import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compresses a result page for the spool: its length, then the page in zstd, or as it is if it is small. */
public final class PageCompression {
    /** Compressing a smaller page would only add to the latency of a short query. */
    private static final int MIN_COMPRESSED_BYTES = 16 << 10;

    private PageCompression() {}

    public static ByteBuffer compress(byte[] page) {
        if (page.length < MIN_COMPRESSED_BYTES) {
            return ByteBuffer.allocate(Integer.BYTES + page.length)
                    .putInt(page.length)
                    .put(page)
                    .flip();
        }
        // Not the native compressor: attempts are compared by checksum, and its output differs between platforms.
        ZstdJavaCompressor compressor = new ZstdJavaCompressor();
        byte[] stored = new byte[Integer.BYTES + compressor.maxCompressedLength(page.length)];
        int length = compressor.compress(page, 0, page.length, stored, Integer.BYTES, stored.length - Integer.BYTES);
        return ByteBuffer.wrap(stored, 0, Integer.BYTES + length).putInt(0, page.length);
    }

    /** Returns the size of the page that {@code stored} holds, without changing its position. */
    public static int getPageSize(ByteBuffer stored) {
        return stored.duplicate().order(ByteOrder.BIG_ENDIAN).getInt();
    }

    public static byte[] decompress(byte[] stored) {
        int length = getPageSize(ByteBuffer.wrap(stored));
        if (length < MIN_COMPRESSED_BYTES) {
            return Arrays.copyOfRange(stored, Integer.BYTES, stored.length);
        }
        byte[] page = new byte[length];
        ZstdDecompressor.create().decompress(stored, Integer.BYTES, stored.length - Integer.BYTES, page, 0, length);
        return page;
    }
}
