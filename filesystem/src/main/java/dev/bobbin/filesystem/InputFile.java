package dev.bobbin.filesystem;

import dev.bobbin.core.error.BobbinException;
import java.util.List;

/** An open file that one thread reads. Every failure is a {@link BobbinException} that names the file. */
public interface InputFile extends AutoCloseable {
    record Range(long offset, long length) {
        public long getEnd() {
            return offset + length;
        }
    }

    /** An object that was opened without a version has that of its first read from then on. */
    FileEntry getEntry();

    /** Reads exactly {@code length} bytes. */
    void read(long position, byte[] buffer, int offset, int length);

    /** Announces the ranges that will be read, each from its start to its end. */
    default void prefetch(List<Range> ranges) {
        prefetch(ranges, List.of());
    }

    /** Also announces {@code deferredRanges}, which are read only if a row passes the scan's filters. It replaces earlier announcements. */
    default void prefetch(List<Range> ranges, List<Range> deferredRanges) {}

    /** Reports that the bytes could not be decoded, so that no cache keeps them after the file is repaired. */
    default void invalidateCache() {}

    /** Fails if the bytes that were read may not be those of the version that {@link #getEntry()} describes. */
    @Override
    void close();
}
