package dev.bobbin.planner;

import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Arrays;
import java.util.List;

/** The heap of this JVM. */
final class JvmHeap implements PlanningHeapGuard.Heap {
    private static final int FILLER_BYTES = 64 << 10;

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final List<MemoryPoolMXBean> tenuredPools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
            .toList();

    private final List<GarbageCollectorMXBean> youngCollectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> Arrays.stream(collector.getMemoryPoolNames()).anyMatch(name -> name.contains("Eden")))
            .toList();

    /** Volatile, so that the compiler keeps its allocations. */
    private volatile byte[] filler = new byte[0];

    @Override
    public long getMaxBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public long getTenuredBytes() {
        return tenuredPools.stream()
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }

    @Override
    public long getThreadAllocatedBytes() {
        return threads.getCurrentThreadAllocatedBytes();
    }

    @Override
    public void runYoungCollection() {
        // The JVM has no request for a young collection, so short-lived arrays fill its eden space.
        long startCount = getCollectionCount();
        for (long sizeBytes = 0;
                sizeBytes < getMaxBytes() && getCollectionCount() == startCount;
                sizeBytes += filler.length) {
            filler = new byte[FILLER_BYTES];
        }
    }

    private long getCollectionCount() {
        return youngCollectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    @Override
    public void collectGarbage() {
        System.gc();
    }
}
