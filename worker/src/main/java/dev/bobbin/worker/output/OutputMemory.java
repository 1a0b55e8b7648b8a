package dev.bobbin.worker.output;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the output that the attempts of one worker hold in memory until they send it. It is thread-safe. */
public final class OutputMemory {
    private final AtomicLong freeBytes;

    public OutputMemory(long limitBytes) {
        freeBytes = new AtomicLong(limitBytes);
    }

    boolean tryReserve(long sizeBytes) {
        return freeBytes.getAndUpdate(free -> free < sizeBytes ? free : free - sizeBytes) >= sizeBytes;
    }

    void release(long sizeBytes) {
        freeBytes.addAndGet(sizeBytes);
    }
}
