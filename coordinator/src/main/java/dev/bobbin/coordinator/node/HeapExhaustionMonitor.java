package dev.bobbin.coordinator.node;

import dev.bobbin.coordinator.planning.OutOfMemoryHandler;
import dev.bobbin.core.process.ProcessRestarter;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Replaces {@code -XX:+ExitOnOutOfMemoryError} in a coordinator that uses G1. An allocation that is too large for a heap with free space
 * fails only its query. A heap that is full after a full collection may have failed an allocation of any thread, so the process restarts.
 */
final class HeapExhaustionMonitor implements OutOfMemoryHandler.Heap {
    private static final double EXHAUSTED_FRACTION = 0.95;
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The intervals without a full collection before the restart. They let a leader log the failure of the query that filled the heap. */
    private static final int IDLE_INTERVAL_COUNT = 4;

    private static final long MAX_RESTART_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final GarbageCollectorMXBean fullCollector;
    private final MemoryPoolMXBean oldGeneration;
    private final long thresholdBytes =
            (long) (EXHAUSTED_FRACTION * Runtime.getRuntime().maxMemory());
    /** The reserve is larger than a region of G1, the unit of free space. */
    private final ProcessRestarter restarter =
            new ProcessRestarter(Math.clamp(Runtime.getRuntime().maxMemory() / 512, 2 << 20, 64 << 20));

    private volatile long crossingCount;
    private volatile long previousCollectionCount;
    private volatile boolean exhausted;

    private HeapExhaustionMonitor(GarbageCollectorMXBean fullCollector, MemoryPoolMXBean oldGeneration) {
        this.fullCollector = fullCollector;
        this.oldGeneration = oldGeneration;
        oldGeneration.setCollectionUsageThreshold(thresholdBytes);
    }

    /** Returns empty under another collector, for which the JVM's option is set. */
    static Optional<HeapExhaustionMonitor> create() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("G1 Old Generation"))
                .findFirst()
                .flatMap(collector -> ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getName().equals("G1 Old Gen"))
                        .findFirst()
                        .map(pool -> new HeapExhaustionMonitor(collector, pool)));
    }

    /** @param state is passed to the next JVM */
    void start(Supplier<String> state) {
        Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((thread, e) -> {
            if (OutOfMemoryHandler.isOutOfMemory(e)) {
                exhausted = true;
            }
            if (previousHandler != null) {
                previousHandler.uncaughtException(thread, e);
            }
        });
        restarter.enableSigtermDetection();
        // The first calls link native methods and lambdas, which needs heap.
        var _ = isExhausted();
        var _ = state.get();
        Thread.ofPlatform().name("heap-monitor").daemon().start(() -> {
            try {
                awaitExhaustion(state);
                awaitIdleCollector();
            } finally {
                restarter.restartProcess(state);
            }
        });
    }

    void disableRestart() {
        restarter.disableRestart();
    }

    /** Does not return if an exhausted heap explains the fatal error {@code cause}. */
    void restartIfExhausted(Throwable cause) {
        if (OutOfMemoryHandler.isOutOfMemory(cause) || isExhausted()) {
            awaitRestart();
        }
    }

    /** Another thread counts the crossings, so just after an {@link OutOfMemoryError} only the last collection's result shows one. */
    @Override
    public boolean isExhausted() {
        try {
            if (hasNewCrossing(oldGeneration.getCollectionUsageThresholdCount())
                    || oldGeneration.getCollectionUsage().getUsed() >= thresholdBytes) {
                exhausted = true;
            }
        } catch (OutOfMemoryError _) {
            exhausted = true;
        }
        return exhausted;
    }

    @Override
    public boolean isRestartPending() {
        return exhausted;
    }

    @Override
    public void awaitRestart() {
        exhausted = true;
        while (true) {
            var _ = Thread.interrupted();
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        }
    }

    /** The JVM counts the crossings of the threshold, so that none is missed. One without a full collection can be garbage. */
    private boolean hasNewCrossing(long newCrossingCount) {
        return newCrossingCount > crossingCount && fullCollector.getCollectionCount() > previousCollectionCount;
    }

    private void awaitExhaustion(Supplier<String> state) {
        while (!exhausted) {
            // A thread that still allocates at the restart can take the reserve before the last state is created.
            restarter.writeState(state);
            // A crossing is counted shortly after its collection, so that may belong to the previous interval.
            long collectionCount = fullCollector.getCollectionCount();
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            long newCrossingCount = oldGeneration.getCollectionUsageThresholdCount();
            if (hasNewCrossing(newCrossingCount)) {
                exhausted = true;
            }
            crossingCount = newCrossingCount;
            previousCollectionCount = collectionCount;
        }
    }

    /** The full collections end once the thread that fills the heap has got its error. */
    private void awaitIdleCollector() {
        long startNanos = System.nanoTime();
        int idleCount = 0;
        while (idleCount < IDLE_INTERVAL_COUNT && System.nanoTime() - startNanos < MAX_RESTART_DELAY_NANOS) {
            long collectionCount = fullCollector.getCollectionCount();
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            idleCount = fullCollector.getCollectionCount() == collectionCount ? idleCount + 1 : 0;
        }
    }
}
