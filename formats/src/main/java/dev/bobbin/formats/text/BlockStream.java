package dev.bobbin.formats.text;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.airlift.compress.v3.Decompressor;
import io.airlift.compress.v3.lzo.LzoDecompressor;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Decompresses chunks that follow their lengths. The library's streams allocate any length that a file states, and some end silently
 * inside a block.
 */
abstract class BlockStream extends InputStream {
    /** Hadoop and lzop write chunks of 256 KiB by default. */
    private static final int MAX_CHUNK_BYTES = 16 << 20;

    final DataInputStream input;
    private final Decompressor decompressor;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean hasEnded;

    /** @param input supports mark and reset */
    private BlockStream(InputStream input, Decompressor decompressor) {
        this.input = new DataInputStream(input);
        this.decompressor = decompressor;
    }

    /** Loads the next chunk. Returns false at the end of the stream. */
    abstract boolean advanceChunk() throws IOException;

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : single[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
        while (!hasEnded && !chunk.hasRemaining()) {
            hasEnded = !advanceChunk();
        }
        if (hasEnded) {
            return -1;
        }
        int count = Math.min(length, chunk.remaining());
        chunk.get(target, start, count);
        return count;
    }

    final int readLength(int maxLength) throws IOException {
        int length = ByteBuffer.wrap(readStoredBytes(Integer.BYTES)).getInt();
        if (length < 0 || length > maxLength) {
            throw new IOException(
                    "the block length %d is not between 0 and %d; only Hadoop's block format is supported, not the codec's frame format"
                            .formatted(length, maxLength));
        }
        return length;
    }

    final byte[] readStoredBytes(int length) throws IOException {
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw new EOFException("the file ends inside a block");
        }
        return bytes;
    }

    final void setChunk(byte[] bytes) {
        chunk = ByteBuffer.wrap(bytes);
    }

    /** Returns the decompressed length. */
    final int decompressChunk(byte[] stored, int maxLength) {
        byte[] output = chunk.capacity() < maxLength ? new byte[maxLength] : chunk.array();
        chunk = ByteBuffer.wrap(output, 0, decompressor.decompress(stored, 0, stored.length, output, 0, maxLength));
        return chunk.remaining();
    }

    /** Hadoop's format: a block is its decompressed length, then chunks, each after its compressed length. */
    static final class Hadoop extends BlockStream {
        private int remainingBlockBytes;

        Hadoop(InputStream input, Decompressor decompressor) {
            super(input, decompressor);
        }

        @Override
        boolean advanceChunk() throws IOException {
            while (remainingBlockBytes == 0) {
                input.mark(1);
                if (input.read() < 0) {
                    return false;
                }
                input.reset();
                remainingBlockBytes = readLength(Integer.MAX_VALUE);
            }
            remainingBlockBytes -= decompressChunk(
                    readStoredBytes(readLength(MAX_CHUNK_BYTES)), Math.min(remainingBlockBytes, MAX_CHUNK_BYTES));
            return true;
        }
    }

    /** One member of an lzop file: a header, then chunks, each after both of its lengths and its checksums, then a length of 0. */
    static final class Lzop extends BlockStream {
        private static final byte[] MAGIC = HexFormat.of().parseHex("894c5a4f000d0a1a0a");

        /** The header between the magic number and the file's name, from version 0.94 on. Its last byte is the name's length. */
        private static final int HEADER_BYTES = 25;

        private static final int METHOD_OFFSET = 6;
        private static final int FLAGS_OFFSET = 8;

        /** The methods from 1 to this are compressors of the one format LZO1X. */
        private static final int LAST_LZO1X_METHOD = 3;

        /** The flags of an extra field, of a file in several parts, and of a filter. */
        private static final int UNSUPPORTED_FLAGS = 0x40 | 0x400 | 0x800;

        private static final int HEADER_CRC_FLAG = 0x1000;

        /** The flags of the checksums of each decompressed chunk. The next higher bits are those of each compressed one. */
        private static final int ADLER_FLAG = 0x1;

        private static final int CRC_FLAG = 0x100;

        private final int flags;

        Lzop(InputStream member) throws IOException {
            super(member, new LzoDecompressor());
            if (!Arrays.equals(readStoredBytes(MAGIC.length), MAGIC)) {
                throw new IOException("a part lacks the magic number of lzop");
            }
            byte[] header = readStoredBytes(HEADER_BYTES);
            flags = ByteBuffer.wrap(header).getInt(FLAGS_OFFSET);
            int method = header[METHOD_OFFSET];
            if (method < 1 || method > LAST_LZO1X_METHOD || (flags & UNSUPPORTED_FLAGS) != 0) {
                throw new IOException("the method %d with the flags 0x%x is not supported".formatted(method, flags));
            }
            byte[] name = readStoredBytes(Byte.toUnsignedInt(header[HEADER_BYTES - 1]));
            int checksum = input.readInt();
            verifyChecksums(
                    ByteBuffer.wrap(Bytes.concat(header, name)),
                    (flags & HEADER_CRC_FLAG) == 0 ? ADLER_FLAG : CRC_FLAG,
                    checksum,
                    checksum);
        }

        @Override
        boolean advanceChunk() throws IOException {
            int length = readLength(MAX_CHUNK_BYTES);
            if (length == 0) {
                return false;
            }
            int storedLength = readLength(2 * MAX_CHUNK_BYTES);
            int contentAdler = (flags & ADLER_FLAG) == 0 ? 0 : input.readInt();
            int contentCrc = (flags & CRC_FLAG) == 0 ? 0 : input.readInt();
            boolean isCompressed = storedLength < length;
            int storedFlags = isCompressed ? flags >> 1 : 0;
            int storedAdler = (storedFlags & ADLER_FLAG) == 0 ? 0 : input.readInt();
            int storedCrc = (storedFlags & CRC_FLAG) == 0 ? 0 : input.readInt();
            byte[] stored = readStoredBytes(storedLength);
            verifyChecksums(ByteBuffer.wrap(stored), storedFlags, storedAdler, storedCrc);
            if (storedLength == length) {
                setChunk(stored);
            } else if (decompressChunk(stored, length) != length) {
                throw new IOException("a block has fewer than its %d bytes".formatted(length));
            }
            verifyChecksums(super.chunk, flags, contentAdler, contentCrc);
            return true;
        }

        private static void verifyChecksums(ByteBuffer bytes, int flags, int adler, int crc) throws IOException {
            if (((flags & ADLER_FLAG) != 0
                            && Hashing.adler32().hashBytes(bytes.duplicate()).asInt() != adler)
                    || ((flags & CRC_FLAG) != 0
                            && Hashing.crc32().hashBytes(bytes.duplicate()).asInt() != crc)) {
                throw new IOException("a block does not match its checksum");
            }
        }
    }
}
