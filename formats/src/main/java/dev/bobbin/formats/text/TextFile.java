package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.spi.ConnectorErrorCode;
import io.airlift.compress.v3.MalformedInputException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An open text file in UTF-8, with or without a byte order mark, and compressed if its name has the extension of a {@link TextCodec}. Parsers
 * work on its buffer. Offsets count the bytes after decompression.
 */
public final class TextFile implements AutoCloseable {
    public static final String GZIP_SUFFIX = ".gz";

    /** Keeps an open quote, or a file without line breaks, from filling the heap. */
    static final int MAX_ROW_BYTES = 32 << 20;

    private static final int READ_BYTES = 128 * 1024;
    private static final int LARGE_ROW_BYTES = 512 * 1024;
    static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

    private final FileStorage storage;
    private final InputFile file;
    private @Nullable FileStream compressed;
    private TextCodec.@Nullable Decoder decompressed;

    /** Is replaced rather than overwritten, so rows can refer to it. */
    private byte[] buffer = new byte[0];

    private long bufferOffset;
    private int position;

    /** The bytes of the buffer from {@link #position} to this index are ASCII, and need no UTF-8 check. */
    private int asciiEnd;

    private boolean omitsLineNumbers;

    private final Runnable largeRowListener;

    public TextFile(FileStorage storage, FileEntry entry) {
        this(storage, entry, () -> {});
    }

    /** @param largeRowListener runs each time before the buffer grows for a row of over {@link #LARGE_ROW_BYTES} */
    public TextFile(FileStorage storage, FileEntry entry, Runnable largeRowListener) {
        this.largeRowListener = largeRowListener;
        this.storage = storage;
        file = storage.openFile(entry);
    }

    public static boolean isCompressed(FileEntry entry) {
        return TextCodec.findCodec(entry).isPresent();
    }

    /** Opens the same version of the file again, at its start. */
    TextFile reopen() {
        return new TextFile(storage, file.getEntry());
    }

    boolean hasTsvSuffix() {
        String name = file.getEntry().location().toLowerCase(Locale.ROOT);
        return name.endsWith(".tsv") || name.endsWith(".tsv" + GZIP_SUFFIX);
    }

    byte[] getBuffer() {
        return buffer;
    }

    /** Returns the index in the buffer of the next row. */
    int getPosition() {
        return position;
    }

    /** Returns the offset in the file of the next row. */
    public long getOffset() {
        return bufferOffset + position;
    }

    public FileEntry getEntry() {
        return file.getEntry();
    }

    InputFile getInput() {
        return file;
    }

    /** Checks the row that ends before the buffer index {@code end}, and moves past it. */
    void consumeRow(int end) {
        if (end > asciiEnd) {
            checkEncoding(end);
        }
        position = end;
    }

    private void checkEncoding(int end) {
        if (!Utf8.isWellFormed(buffer, position, end - position)) {
            throw createError(getOffset(), "the text is not UTF-8; save the file as UTF-8");
        }
        asciiEnd = ByteScanner.findNonAscii(buffer, end, buffer.length);
    }

    /** Replaces the buffer with one that has more of the next row. Returns false, and changes nothing, at the end of the file. */
    boolean extendBuffer() {
        int keptLength = buffer.length - position;
        if (keptLength >= MAX_ROW_BYTES) {
            throw createError(getOffset(), "the row has more than %d bytes; is a quote open?".formatted(MAX_ROW_BYTES));
        }
        if (keptLength > LARGE_ROW_BYTES) {
            largeRowListener.run();
        }
        long readOffset = bufferOffset + buffer.length;
        int length = Math.min(Math.max(READ_BYTES, keptLength), MAX_ROW_BYTES - keptLength);
        byte[] extended = Arrays.copyOfRange(buffer, position, buffer.length + length);
        int count = readBytes(readOffset, extended, keptLength, length);
        if (count == 0) {
            return false;
        }
        bufferOffset += position;
        buffer = count == length ? extended : Arrays.copyOf(extended, keptLength + count);
        boolean marked =
                bufferOffset == 0 && Arrays.equals(Arrays.copyOf(buffer, BYTE_ORDER_MARK.length), BYTE_ORDER_MARK);
        position = marked ? BYTE_ORDER_MARK.length : 0;
        asciiEnd = 0;
        return true;
    }

    private int readBytes(long offset, byte[] target, int start, int length) {
        TextCodec codec = TextCodec.findCodec(file.getEntry()).orElse(null);
        if (codec == null) {
            int count = (int) Math.min(length, file.getEntry().sizeBytes() - offset);
            file.read(offset, target, start, count);
            return count;
        }
        try {
            if (decompressed == null) {
                compressed = new FileStream(file);
                decompressed = codec.openDecoder(compressed);
            }
            return decompressed.readBytes(target, start, length);
        } catch (IOException
                | MalformedInputException
                | IllegalArgumentException
                | IllegalStateException
                | ArithmeticException
                | IndexOutOfBoundsException e) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CORRUPT,
                    "File %s is truncated or not in %s format: %s"
                            .formatted(
                                    file.getEntry().location(), codec == TextCodec.GZ ? "gzip" : codec, e.getMessage()),
                    e);
        }
    }

    /** Continues at {@code offset} of a file that is not compressed. */
    void seekTo(long offset) {
        buffer = new byte[0];
        bufferOffset = offset;
        position = 0;
    }

    /** Announces that the rows from here to the offset {@code end} will be read. */
    void prefetchRows(long end) {
        long start = bufferOffset + buffer.length;
        long length = Math.min(end + READ_BYTES, file.getEntry().sizeBytes()) - start;
        if (length > 0 && !isCompressed(file.getEntry())) {
            file.prefetch(List.of(new InputFile.Range(start, length)));
        }
    }

    /** Returns the approximate fraction of the stored bytes that were parsed. */
    public double getReadFraction() {
        return (double) getReadBytes() / file.getEntry().sizeBytes();
    }

    /** Returns the number of stored bytes that the parsed rows are from. */
    public long getReadBytes() {
        return compressed == null ? getOffset() : compressed.getPosition();
    }

    /** Names the line at {@code offset}. A split does not know the lines before it, so this reads the file again up to there. */
    BobbinException createError(long offset, String cause) {
        if (omitsLineNumbers) {
            return new BobbinException(
                    ConnectorErrorCode.FILE_CORRUPT,
                    "File %s, offset %d: %s".formatted(file.getEntry().location(), offset, cause));
        }
        long line = 1;
        try (TextFile reopenedFile = reopen()) {
            reopenedFile.prefetchRows(offset);
            byte previous = 0;
            while (reopenedFile.getOffset() < offset && reopenedFile.extendBuffer()) {
                ThreadControl.yieldIfNeeded();
                reopenedFile.position = (int) Math.min(reopenedFile.buffer.length, offset - reopenedFile.bufferOffset);
                for (int i = 0; i < reopenedFile.position; i++) {
                    byte current = reopenedFile.buffer[i];
                    line += current == '\r' || (current == '\n' && previous != '\r') ? 1 : 0;
                    previous = current;
                }
            }
        }
        return new BobbinException(
                ConnectorErrorCode.FILE_CORRUPT,
                "File %s, line %d: %s".formatted(file.getEntry().location(), line, cause));
    }

    /** For a reader that continues after errors, since finding a line number reads the file again. */
    public void omitLineNumbers() {
        omitsLineNumbers = true;
    }

    @Override
    public void close() {
        file.close();
    }
}
