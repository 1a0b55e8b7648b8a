package dev.bobbin.formats.parquet;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileEntry;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the heap of the large footers that this process is reading and parsing. */
public final class FooterMemory {
    /** The copies of a footer's bytes, and its parsed tree. */
    private static final int HEAP_BYTES_PER_FOOTER_BYTE = 12;

    private static final int MAX_UNRESERVED_BYTES = 32 * 1024;
    private static final long MAX_FOOTER_BYTES = Runtime.getRuntime().maxMemory() / (2 * HEAP_BYTES_PER_FOOTER_BYTE);
    private static final int CAPACITY_KILOBYTES = (int) (Runtime.getRuntime().maxMemory() / 8 / 1024);
    private static final Semaphore FREE_KILOBYTES = new Semaphore(CAPACITY_KILOBYTES, true);

    private FooterMemory() {}

    /** Runs {@code reader} once the heap has room for a footer of {@code sizeBytes}. One that exceeds the capacity is read alone. */
    public static <T> T callReserved(FileEntry file, long sizeBytes, Supplier<T> reader) {
        if (sizeBytes <= MAX_UNRESERVED_BYTES) {
            return reader.get();
        }
        if (sizeBytes > MAX_FOOTER_BYTES) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "The footer of %s has %d bytes, but this node's heap allows %d. Write fewer row groups in each file, or raise the heap"
                            .formatted(file.location(), sizeBytes, MAX_FOOTER_BYTES));
        }
        int kilobytes = (int) Math.min(CAPACITY_KILOBYTES, sizeBytes * HEAP_BYTES_PER_FOOTER_BYTE / 1024);
        try {
            FREE_KILOBYTES.acquire(kilobytes);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The wait for a footer's memory was interrupted");
        }
        try {
            return reader.get();
        } finally {
            FREE_KILOBYTES.release(kilobytes);
        }
    }
}
