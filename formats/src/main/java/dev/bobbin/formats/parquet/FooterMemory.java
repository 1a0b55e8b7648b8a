package dev.bobbin.formats.parquet;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileEntry;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Bounds the heap of the large footers that this process is reading and parsing. One that exceeds a capacity runs alone. */
public final class FooterMemory {
    /** The copies of a footer's bytes, and its parsed tree. */
    private static final int HEAP_BYTES_PER_FOOTER_BYTE = 12;

    private static final int MAX_UNRESERVED_BYTES = 32 * 1024;
    private static final long MAX_FOOTER_BYTES = Runtime.getRuntime().maxMemory() / (2 * HEAP_BYTES_PER_FOOTER_BYTE);
    private static final int CAPACITY_KILOBYTES = (int) (Runtime.getRuntime().maxMemory() / 8 / 1024);
    private static final Semaphore FREE_KILOBYTES = new Semaphore(CAPACITY_KILOBYTES, true);

    /** The copies of a footer's bytes alone. */
    private static final int HEAP_BYTES_PER_READ_BYTE = 3;

    private static final int STORE_CAPACITY_KILOBYTES = CAPACITY_KILOBYTES / 4;
    private static final Pattern STORE_PREFIX = Pattern.compile("^\\w+://[^/]*");

    /** By bucket, or empty for local files. A read can last as long as an outage, which must not delay other stores. */
    private static final LoadingCache<String, Semaphore> FREE_KILOBYTES_BY_STORE =
            Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(STORE_CAPACITY_KILOBYTES, true));

    private FooterMemory() {}

    /** Runs {@code reader} within the capacity of the file's store, and then {@code parser}, which must send no request. */
    public static <B, T> T loadFooter(FileEntry file, long sizeBytes, Supplier<B> reader, Function<B, T> parser) {
        if (sizeBytes <= MAX_UNRESERVED_BYTES) {
            return parser.apply(reader.get());
        }
        if (sizeBytes > MAX_FOOTER_BYTES) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "The footer of %s has %d bytes, but this node's heap allows %d. Write fewer row groups in each file, or raise the heap"
                            .formatted(file.location(), sizeBytes, MAX_FOOTER_BYTES));
        }
        Matcher store = STORE_PREFIX.matcher(file.location());
        return callWithPermits(
                FREE_KILOBYTES_BY_STORE.get(store.find() ? store.group() : ""),
                Math.min(STORE_CAPACITY_KILOBYTES, sizeBytes * HEAP_BYTES_PER_READ_BYTE / 1024),
                () -> {
                    B bytes = reader.get();
                    return callWithPermits(
                            FREE_KILOBYTES,
                            Math.min(CAPACITY_KILOBYTES, sizeBytes * HEAP_BYTES_PER_FOOTER_BYTE / 1024),
                            () -> parser.apply(bytes));
                });
    }

    private static <T> T callWithPermits(Semaphore freeKilobytes, long kilobytes, Supplier<T> action) {
        try {
            freeKilobytes.acquire((int) kilobytes);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The wait for a footer's memory was interrupted");
        }
        try {
            return action.get();
        } finally {
            freeKilobytes.release((int) kilobytes);
        }
    }
}
