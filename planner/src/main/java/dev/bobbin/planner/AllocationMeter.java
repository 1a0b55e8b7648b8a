package dev.bobbin.planner;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Sums the allocations of a job of {@link PlanningThreads} and of those that it submits. Any thread may read it while they run. */
public final class AllocationMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final ScopedValue<AllocationMeter> CURRENT = ScopedValue.newInstance();

    private final Map<Long, Long> startBytesByThreadId = new ConcurrentHashMap<>();
    private final AtomicLong endedBytes = new AtomicLong();

    /** Returns the meter of the calling job, or a new one outside a job. */
    static AllocationMeter getCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : new AllocationMeter();
    }

    public long getAllocatedBytes() {
        return endedBytes.get()
                + startBytesByThreadId.entrySet().stream()
                        .mapToLong(entry -> THREADS.getThreadAllocatedBytes(entry.getKey()) - entry.getValue())
                        .sum();
    }

    <T> T measureJob(Supplier<T> job) {
        long threadId = Thread.currentThread().threadId();
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        startBytesByThreadId.put(threadId, startBytes);
        try {
            return ScopedValue.where(CURRENT, this).call(job::get);
        } finally {
            endedBytes.addAndGet(THREADS.getCurrentThreadAllocatedBytes() - startBytes);
            startBytesByThreadId.remove(threadId);
        }
    }
}
