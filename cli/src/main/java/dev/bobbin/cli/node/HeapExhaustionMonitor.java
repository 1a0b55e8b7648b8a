package dev.bobbin.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Replaces {@code -XX:+ExitOnOutOfMemoryError} in a coordinator that uses G1. An allocation that is too large for a heap with free space
 * fails only its query. A heap that is full after a full collection may have failed an allocation of any thread, so the process exits.
 */
final class HeapExhaustionMonitor {
    /** The status of the JVM's option. */
    private static final int EXIT_STATUS = 3;

    private static final byte[] EXIT_LINE =
            "Terminating due to java.lang.OutOfMemoryError: the heap was exhausted\n".getBytes(UTF_8);
    private static final double EXHAUSTED_FRACTION = 0.95;
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Lets a leader log the failure of the query whose allocation was refused. */
    private static final long EXIT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private HeapExhaustionMonitor() {}

    /** Does nothing under another collector, for which {@link JvmOptions} sets the JVM's option. */
    static void start() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
                if (collector.getName().equals("G1 Old Generation")
                        && pool.getName().equals("G1 Old Gen")) {
                    pool.setCollectionUsageThreshold(
                            (long) (EXHAUSTED_FRACTION * Runtime.getRuntime().maxMemory()));
                    Thread.ofPlatform().name("heap-monitor").daemon().start(() -> runChecks(collector, pool));
                }
            }
        }
    }

    static void exitProcess() {
        try {
            System.err.write(EXIT_LINE, 0, EXIT_LINE.length);
            System.err.flush();
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }

    /** The JVM counts the crossings of the threshold, so that none is missed. One without a full collection can be garbage. */
    private static void runChecks(GarbageCollectorMXBean fullCollector, MemoryPoolMXBean oldGeneration) {
        try {
            long crossingCount = 0;
            long previousCollectionCount = 0;
            while (true) {
                // A crossing is counted shortly after its collection, so that may belong to the previous interval.
                long collectionCount = fullCollector.getCollectionCount();
                LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
                long newCrossingCount = oldGeneration.getCollectionUsageThresholdCount();
                if (newCrossingCount > crossingCount && fullCollector.getCollectionCount() > previousCollectionCount) {
                    break;
                }
                crossingCount = newCrossingCount;
                previousCollectionCount = collectionCount;
            }
            LockSupport.parkNanos(EXIT_DELAY_NANOS);
        } finally {
            exitProcess();
        }
    }
}
