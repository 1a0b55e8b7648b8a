package dev.bobbin.spool.client;

import java.util.concurrent.atomic.AtomicInteger;

/** Divides a part of the direct memory equally among the active readers of one client. */
final class ReadAheadBudget {
    /** A reader exceeds its share by half in its last round, and a response is freed only with its last block. */
    private static final double DIRECT_MEMORY_FRACTION = 0.3;
    /** A worker runs this many attempts for each thread while some wait for input, so the first reader leaves room for them. */
    private static final double READERS_PER_CORE = 1.5;

    private final double totalBytes;
    private final double minReaderCount;
    private final AtomicInteger readerCount = new AtomicInteger();

    ReadAheadBudget(long directMemoryBytes, int coreCount) {
        totalBytes = DIRECT_MEMORY_FRACTION * directMemoryBytes;
        minReaderCount = READERS_PER_CORE * coreCount;
    }

    void addReader() {
        readerCount.incrementAndGet();
    }

    void removeReader() {
        readerCount.decrementAndGet();
    }

    long getBytesPerReader() {
        return (long) (totalBytes / Math.max(minReaderCount, readerCount.get()));
    }
}
