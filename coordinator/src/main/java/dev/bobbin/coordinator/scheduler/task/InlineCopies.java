package dev.bobbin.coordinator.scheduler.task;

import dev.bobbin.spool.client.InlineCopy;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@link InlineCopy} of each task of one stage, up to {@link #MAX_STAGE_BYTES} in total. They are not logged, so a new
 * leader has none.
 */
final class InlineCopies {
    private static final long MAX_STAGE_BYTES = 64 << 10;
    /** Bounds the bytes that the leader sends to all workers of one consumer stage. */
    private static final long MAX_SENT_BYTES = 1 << 20;

    private final SortedMap<Integer, InlineCopy> copiesByTaskIndex = new TreeMap<>();
    private long addedBytes;

    void addCopy(int taskIndex, InlineCopy copy) {
        addedBytes += copy.bytes().length;
        if (copy.bytes().length == 0 || addedBytes > MAX_STAGE_BYTES) {
            copiesByTaskIndex.remove(taskIndex);
        } else {
            copiesByTaskIndex.put(taskIndex, copy);
        }
    }

    /** Returns the copies for a stage on {@code workerCount} workers, by the index of their task. */
    SortedMap<Integer, InlineCopy> getCopies(int workerCount) {
        return addedBytes <= Math.min(MAX_STAGE_BYTES, MAX_SENT_BYTES / workerCount)
                ? copiesByTaskIndex
                : new TreeMap<>();
    }

    void clear() {
        copiesByTaskIndex.clear();
    }
}
