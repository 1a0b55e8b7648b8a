package dev.bobbin.formats.parquet.page;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.lzo.LzoDecompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Decompresses pages. */
public final class PageCodecs {
    private PageCodecs() {}

    /** Opens a page, which must decompress to exactly {@code length} bytes. */
    public static PageContent decompress(
            CompressionCodec codec, Supplier<PageContent> input, int length, PageBuffer buffer) {
        return switch (codec) {
            case UNCOMPRESSED -> input.get();
            case SNAPPY -> new SnappyContent(input, length, buffer);
            default -> {
                byte[] output = buffer.reserve(length);
                int actualLength = decompressAll(codec, input.get().readRest(), output, length);
                checkFormat(actualLength == length, "a page's decompressed size differs from its header's");
                yield PageContent.of(new ByteRange(output, 0, length));
            }
        };
    }

    private static int decompressAll(CompressionCodec codec, ByteRange input, byte[] output, int length) {
        return switch (codec) {
            case ZSTD -> decompressBlock(ZstdDecompressor.create(), input, output, 0, length);
            case LZ4_RAW -> decompressBlock(Lz4Decompressor.create(), input, output, 0, length);
            // Writers have used this codec's number both for Hadoop's frames and for one raw block.
            case LZ4 ->
                hasHadoopFrames(input, length)
                        ? decompressHadoopFrames(Lz4Decompressor.create(), input, output, length)
                        : decompressBlock(Lz4Decompressor.create(), input, output, 0, length);
            case LZO -> decompressHadoopFrames(new LzoDecompressor(), input, output, length);
            case GZIP, BROTLI -> decompressStream(codec, input, output, length);
            default -> throw new ParquetErrors.UnsupportedFeatureException("the codec " + codec);
        };
    }

    private static int decompressBlock(Decompressor decompressor, ByteRange input, byte[] output, int offset, int end) {
        return decompressor.decompress(input.data(), input.start(), input.length(), output, offset, end - offset);
    }

    private static int decompressStream(CompressionCodec codec, ByteRange input, byte[] output, int outputLength) {
        InputStream bytes = new ByteArrayInputStream(input.data(), input.start(), input.length());
        try (InputStream stream =
                codec == CompressionCodec.GZIP ? new GZIPInputStream(bytes, 1 << 16) : new BrotliInputStream(bytes)) {
            // Asking for one more byte reaches the end of the stream, where its checksum is verified.
            return stream.readNBytes(output, 0, outputLength + 1);
        } catch (IOException e) {
            throw new ParquetErrors.FormatException("a " + codec + " page is invalid", e);
        }
    }

    private static boolean hasHadoopFrames(ByteRange input, int outputLength) {
        if (input.length() < 2 * Integer.BYTES) {
            return false;
        }
        ByteBuffer frames = input.toByteBuffer();
        int frameLength = frames.getInt();
        int blockLength = frames.getInt();
        return frameLength > 0 && frameLength <= outputLength && blockLength > 0 && blockLength <= frames.remaining();
    }

    /** A frame is its decompressed length, then blocks, each after its compressed length. */
    private static int decompressHadoopFrames(Decompressor decompressor, ByteRange input, byte[] output, int end) {
        ByteBuffer frames = input.toByteBuffer();
        int length = 0;
        while (frames.hasRemaining()) {
            int frameEnd = length + frames.getInt();
            while (length < frameEnd) {
                int blockLength = frames.getInt();
                ByteRange block = new ByteRange(input.data(), frames.position(), frames.position() + blockLength);
                frames.position(block.end());
                length += decompressBlock(decompressor, block, output, length, end);
            }
        }
        return length;
    }
}
