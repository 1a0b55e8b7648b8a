package dev.bobbin.worker;

import java.time.Duration;

/**
 * The last protection against memory that no operator accounts for. When live objects nearly fill the heap, it evicts one
 * attempt, and no other starts. If the heap stays full, or garbage collection takes {@link #THRASHING_TIME_FRACTION} of the time, it evicts all
 * attempts, and then restarts the process.
 */
final class HeapGuard {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    static final double MAX_LIVE_FRACTION = 0.8;

    private static final double THRASHING_TIME_FRACTION = 0.9;
    private static final long THRASHING_WINDOW_MILLIS = 30_000;

    /** Memory that outlasts every attempt by this long has leaked. The time lets the worker send its last results. */
    private static final long LEAK_TIMEOUT_MILLIS = 2000;

    /**
     * Longer intervals are capped at this duration, so that a process that was suspended during one collection does not
     * restart.
     */
    private static final long MAX_COUNTED_INTERVAL_MILLIS = 5_000;

    /** The garbage in the old generation from which a worker without attempts collects it. */
    static final long MAX_IDLE_GARBAGE_BYTES = 1L << 30;

    /** The measurements and actions of the process that the guard uses. */
    interface Subject {
        /** Returns how full the heap is, or was after its last collection if that is less. */
        double getLiveFraction();

        long getCollectionMillis();

        /** Drops the caches and collects all garbage. */
        void reclaimMemory();

        /** Returns the bytes that have entered the old generation since its last collection. */
        long getPromotedBytes();

        /** Collects all garbage, and keeps the caches. */
        void collectGarbage();

        void evictAttempt();

        void evictAllAttempts();

        boolean hasRunningAttempts();

        void restart();
    }

    private final Subject process;
    private long previousCollectionMillis;
    private long windowMillis;
    private long windowCollectionMillis;
    private long fullMillis;
    private long fullAndIdleMillis;

    HeapGuard(Subject process) {
        this.process = process;
    }

    /**
     * Called while no attempt runs, when a full collection is short. Later promotions then reuse resident pages, instead of faulting
     * new ones in while all threads are stopped (journal/time-on-one-machine.md).
     */
    void collectWhileIdle() {
        if (process.getPromotedBytes() > MAX_IDLE_GARBAGE_BYTES) {
            process.collectGarbage();
        }
    }

    /** {@code intervalMillis} is the time since the previous call. */
    void check(long intervalMillis) {
        long collectionMillis = process.getCollectionMillis();
        windowMillis += Math.min(intervalMillis, MAX_COUNTED_INTERVAL_MILLIS);
        windowCollectionMillis += Math.min(collectionMillis - previousCollectionMillis, MAX_COUNTED_INTERVAL_MILLIS);
        previousCollectionMillis = collectionMillis;
        if (windowMillis >= THRASHING_WINDOW_MILLIS) {
            if (windowCollectionMillis > THRASHING_TIME_FRACTION * windowMillis) {
                process.restart();
            }
            windowMillis = 0;
            windowCollectionMillis = 0;
        } else if (windowMillis >= THRASHING_WINDOW_MILLIS / 2
                && windowCollectionMillis > THRASHING_TIME_FRACTION * windowMillis
                && process.getLiveFraction() > MAX_LIVE_FRACTION) {
            // The attempt that holds the memory may never be the one that allocates fastest.
            process.evictAllAttempts();
        }
        if (process.getLiveFraction() > MAX_LIVE_FRACTION) {
            process.reclaimMemory();
            if (process.getLiveFraction() > MAX_LIVE_FRACTION) {
                handleFullHeap(Math.min(intervalMillis, MAX_COUNTED_INTERVAL_MILLIS));
                return;
            }
        }
        fullMillis = 0;
        fullAndIdleMillis = 0;
    }

    private void handleFullHeap(long intervalMillis) {
        if (fullMillis >= THRASHING_WINDOW_MILLIS || fullAndIdleMillis >= LEAK_TIMEOUT_MILLIS) {
            process.restart();
        }
        fullMillis += intervalMillis;
        fullAndIdleMillis = process.hasRunningAttempts() ? 0 : fullAndIdleMillis + intervalMillis;
        if (fullMillis >= THRASHING_WINDOW_MILLIS / 2) {
            process.evictAllAttempts();
        } else {
            process.evictAttempt();
        }
    }
}
