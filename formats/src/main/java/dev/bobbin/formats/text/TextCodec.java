package dev.bobbin.formats.text;

import dev.bobbin.filesystem.FileEntry;
import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.lzo.LzoDecompressor;
import io.airlift.compress.v3.snappy.SnappyDecompressor;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** The compression of a text file. Each name is the extension that Hadoop gives to such files. */
enum TextCodec {
    GZ,
    BZ2,
    DEFLATE,
    ZST,
    SNAPPY,
    LZ4,
    LZO,
    LZO_DEFLATE;

    interface Decoder {
        /** Returns the number of bytes read, which is less than {@code length} only at the end of the file. */
        int readBytes(byte[] target, int start, int length) throws IOException;
    }

    static Optional<TextCodec> findCodec(FileEntry file) {
        String extension = file.location().substring(file.location().lastIndexOf('.') + 1);
        return Stream.of(values())
                .filter(codec -> codec.name().equalsIgnoreCase(extension))
                .findFirst();
    }

    /** The decoder fails unless the compressed data ends where {@code input} does. */
    Decoder openDecoder(InputStream input) throws IOException {
        return switch (this) {
            case GZ -> new CompressedMembers(input, GzipCompressorInputStream::new)::readBytes;
            case BZ2 -> new BZip2CompressorInputStream(new BufferedInputStream(input), true)::readNBytes;
            case DEFLATE -> new CompressedMembers(input, ZlibMember::new)::readBytes;
            case ZST -> openZstdDecoder(input);
            case SNAPPY -> openBlockDecoder(input, SnappyDecompressor.create());
            case LZ4 -> openBlockDecoder(input, Lz4Decompressor.create());
            case LZO -> new CompressedMembers(input, BlockStream.Lzop::new)::readBytes;
            case LZO_DEFLATE -> openBlockDecoder(input, new LzoDecompressor());
        };
    }

    private static Decoder openBlockDecoder(InputStream input, Decompressor decompressor) {
        return new BlockStream.Hadoop(new BufferedInputStream(input), decompressor)::readNBytes;
    }

    /** The library ignores a rest that is shorter than the magic number of a frame. Padded with zeros, such a rest is an invalid one.
     * No part of a magic number ends in a line break, which the other codecs accept too. */
    private static Decoder openZstdDecoder(InputStream input) {
        byte[] padding = new byte[Integer.BYTES - 1];
        AtomicBoolean endsInLineBreak = new AtomicBoolean();
        PushbackInputStream padded = new PushbackInputStream(input, padding.length) {
            @Override
            public int read(byte[] target, int start, int length) throws IOException {
                int count = super.read(target, start, length);
                if (count > 0) {
                    endsInLineBreak.set(ByteScanner.isLineBreak(target[start + count - 1]));
                }
                return count;
            }
        };
        InputStream frames = new ZstdInputStream(padded);
        AtomicBoolean hasEnded = new AtomicBoolean();
        return (target, start, length) -> {
            int count = frames.readNBytes(target, start, length);
            if (count < length && !hasEnded.getAndSet(true) && !endsInLineBreak.get()) {
                padded.unread(padding);
                var _ = frames.read();
            }
            return count;
        };
    }
}
