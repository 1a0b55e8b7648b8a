package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that the deletion of one table takes, which has each location in several sets and spellings. */
public final class FileListLimit {
    private static final int COPY_COUNT = 4;
    private static final int BYTES_PER_COPY = 150;

    private final AtomicLong remainingBytes;

    public FileListLimit(long maxBytes) {
        remainingBytes = new AtomicLong(maxBytes);
    }

    /** Returns true, or throws once the files exceed {@code maxBytes}. It is thread-safe. */
    public boolean addFile(String location) {
        if (remainingBytes.addAndGet(-(long) COPY_COUNT * (BYTES_PER_COPY + location.length())) < 0) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "the list of the table's files needs over half of the coordinator's heap; raise the heap, or delete the files and the record yourself");
        }
        return true;
    }
}
