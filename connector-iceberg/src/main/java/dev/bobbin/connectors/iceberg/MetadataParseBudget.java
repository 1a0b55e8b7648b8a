package dev.bobbin.connectors.iceberg;

import dev.bobbin.spi.io.ParallelLoader;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.iceberg.io.InputFile;

/** Makes large metadata files take turns, so that the process parses them within half of its heap. Small ones never wait. */
public final class MetadataParseBudget {
    private static final int HEAP_BYTES_PER_BYTE = 16;
    private static final int COMPRESSION_RATIO = 10;
    private static final int BUDGET_KILOBYTES = (int) (Runtime.getRuntime().maxMemory() / 2 / 1024);
    private static final Semaphore FREE_KILOBYTES = new Semaphore(BUDGET_KILOBYTES, true);

    private MetadataParseBudget() {}

    /** @param parser reads {@code file}, and no other metadata file */
    public static <T> T parseFile(InputFile file, Supplier<T> parser) {
        boolean isCompressed =
                file.location().endsWith(".gz.metadata.json") || file.location().endsWith(".gz");
        long heapBytes = file.getLength() * HEAP_BYTES_PER_BYTE * (isCompressed ? COMPRESSION_RATIO : 1);
        int kilobytes = (int) Math.min(heapBytes / 1024, BUDGET_KILOBYTES);
        if (kilobytes <= BUDGET_KILOBYTES / ParallelLoader.MAX_CONCURRENT_READS) {
            return parser.get();
        }
        // Callers take any exception but the storage's for an invalid file.
        FREE_KILOBYTES.acquireUninterruptibly(kilobytes);
        try {
            return parser.get();
        } finally {
            FREE_KILOBYTES.release(kilobytes);
        }
    }
}
