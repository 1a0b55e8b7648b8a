package dev.bobbin.worker;

import dev.bobbin.core.buffer.SlabPool;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Runs a {@link HeapGuard} over this JVM, on a thread of its own. */
final class HeapMonitor implements HeapGuard.Subject, AutoCloseable {
    /** In a fuller old generation, pooled slabs would make every collection a full one. */
    private static final double MAX_POOLING_OLD_FRACTION = 0.9;

    /** A worker without morsels frees its pooled slabs after this long. */
    private static final Duration SLAB_IDLE_TIMEOUT = Duration.ofSeconds(30);

    private static final List<MemoryPoolMXBean> HEAP_POOLS = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();

    private final Worker worker;
    private final Runnable onExhausted;
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final MemoryPoolMXBean oldGeneration = HEAP_POOLS.stream()
            .max(Comparator.comparingLong(pool -> pool.getUsage().getMax()))
            .orElseThrow();
    private final boolean heapPreTouched =
            ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:+AlwaysPreTouch");
    private final Thread thread;

    HeapMonitor(Worker worker, Runnable onExhausted) {
        this.onExhausted = onExhausted;
        this.worker = worker;
        thread = Thread.ofPlatform().name("heap-monitor").daemon().start(this::runChecks);
    }

    private void runChecks() {
        HeapGuard guard = new HeapGuard(this);
        long previousNanos = System.nanoTime();
        long idleNanos = 0;
        while (!Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(HeapGuard.CHECK_INTERVAL.toNanos());
            long intervalNanos = System.nanoTime() - previousNanos;
            previousNanos += intervalNanos;
            try {
                guard.check(TimeUnit.NANOSECONDS.toMillis(intervalNanos));
                worker.startAdmittedAttempts();
                List<MorselRun> morsels = worker.listRunningMorsels();
                morsels.forEach(MorselRun::sampleAllocation);
                if (morsels.isEmpty() && !heapPreTouched) {
                    guard.collectWhileIdle();
                }
                idleNanos = morsels.isEmpty() ? idleNanos + intervalNanos : 0;
                if (idleNanos > SLAB_IDLE_TIMEOUT.toNanos()
                        || getLiveBytes(oldGeneration)
                                > MAX_POOLING_OLD_FRACTION
                                        * oldGeneration.getUsage().getMax()) {
                    SlabPool.discardIdleSlabs();
                    idleNanos = 0;
                }
            } catch (OutOfMemoryError _) {
                // The attempt that filled the heap gets the same error and frees its memory; the next check follows.
                SlabPool.discardIdleSlabs();
            }
        }
    }

    @Override
    public double getLiveFraction() {
        return measureLiveFraction();
    }

    /** An attempt that started in a full heap would be evicted for the memory of others. */
    static boolean isHeapFull() {
        return measureLiveFraction() > HeapGuard.MAX_LIVE_FRACTION;
    }

    private static double measureLiveFraction() {
        try {
            return (double) HEAP_POOLS.stream()
                            .mapToLong(HeapMonitor::getLiveBytes)
                            .sum()
                    / Runtime.getRuntime().maxMemory();
        } catch (OutOfMemoryError _) {
            return 1;
        }
    }

    private static long getLiveBytes(MemoryPoolMXBean pool) {
        return Math.min(pool.getUsage().getUsed(), pool.getCollectionUsage().getUsed());
    }

    @Override
    public long getCollectionMillis() {
        long millis = 0;
        // An index instead of an iterator, so that this works when the heap is full.
        for (int index = 0; index < collectors.size(); index++) {
            millis += collectors.get(index).getCollectionTime();
        }
        return millis;
    }

    @Override
    public void reclaimMemory() {
        SlabPool.discardIdleSlabs();
        worker.unloadIdleStages();
        collectGarbage();
    }

    @Override
    public long getPromotedBytes() {
        return oldGeneration.getUsage().getUsed() - getLiveBytes(oldGeneration);
    }

    @Override
    public void collectGarbage() {
        System.gc();
    }

    @Override
    public void evictAttempt() {
        List<MorselRun> morsels = worker.listRunningMorsels();
        morsels.forEach(MorselRun::sampleAllocation);
        morsels.stream()
                .max(Comparator.comparingLong(MorselRun::getRecentAllocationBytes))
                .ifPresent(MorselRun::evict);
    }

    @Override
    public void evictAllAttempts() {
        worker.listRunningMorsels().forEach(MorselRun::evict);
    }

    @Override
    public boolean hasRunningAttempts() {
        return !worker.listRunningMorsels().isEmpty();
    }

    @Override
    public void restart() {
        onExhausted.run();
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
