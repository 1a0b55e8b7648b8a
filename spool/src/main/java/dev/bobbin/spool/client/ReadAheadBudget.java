package dev.bobbin.spool.client;

import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.atomic.AtomicInteger;

/** Divides a part of the direct memory between a pool of fetched blocks and, equally, the readers that stream. */
public final class ReadAheadBudget {
    /** A reader exceeds its share by half in its last round, and a response is freed only with its last block. */
    private static final double STREAMING_FRACTION = 0.3;

    private static final double POOL_FRACTION = 0.5;

    /** For both together. The rest is for writes, and for the allocator's rounding. */
    private static final double TOTAL_FRACTION = 0.6;

    /** A worker runs this many morsels for each thread while some wait for input, so the first reader leaves room for them. */
    private static final double READERS_PER_CORE = 1.5;

    private final long directMemoryBytes;
    private final double minReaderCount;
    private final AtomicInteger readerCount = new AtomicInteger();
    private volatile long pooledBytes;

    public ReadAheadBudget() {
        this(PlatformDependent.maxDirectMemory(), Runtime.getRuntime().availableProcessors());
    }

    ReadAheadBudget(long directMemoryBytes, int coreCount) {
        this.directMemoryBytes = directMemoryBytes;
        minReaderCount = READERS_PER_CORE * coreCount;
    }

    public long getPoolCapacityBytes() {
        return (long) (POOL_FRACTION * directMemoryBytes);
    }

    public void setPooledBytes(long sizeBytes) {
        pooledBytes = sizeBytes;
    }

    void addReader() {
        readerCount.incrementAndGet();
    }

    void removeReader() {
        readerCount.decrementAndGet();
    }

    long getBytesPerReader() {
        return (long)
                (Math.min(STREAMING_FRACTION * directMemoryBytes, TOTAL_FRACTION * directMemoryBytes - pooledBytes)
                        / Math.max(minReaderCount, readerCount.get()));
    }
}
