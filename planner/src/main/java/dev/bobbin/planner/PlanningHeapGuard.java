package dev.bobbin.planner;

import dev.bobbin.core.config.Units;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The last protection against planning memory that no limit bounds. When live objects nearly fill the heap, it fails the jobs that
 * have allocated the most. It is thread-safe.
 */
final class PlanningHeapGuard {
    /** Above this fraction of the heap in tenured objects, a collection determines how much of it is live. */
    private static final double COLLECTION_FRACTION = 0.75;

    private static final double MAX_LIVE_FRACTION = 0.7;
    /** G1 frees the garbage that its concurrent marking has found in up to this many further collections. */
    private static final int RECLAIMING_COLLECTION_COUNT = 9;
    /** A job checks the heap each time it has allocated this fraction of it. A job that allocates less is never failed. */
    private static final double CHECK_INTERVAL_FRACTION = 1.0 / 64;
    /** Bounds the wait for an evicted job's end, since that job may be blocked in a catalog. */
    private static final long EVICTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The measurements of the process that the guard uses. */
    interface Heap {
        long getMaxBytes();

        /** Returns the size of the objects that have survived a collection, which includes garbage. */
        long getTenuredBytes();

        /** Returns all that the calling thread has ever allocated. */
        long getThreadAllocatedBytes();

        /** Blocks until the garbage is identified. Later collections may be needed to free it. */
        void collectGarbage();

        /** Blocks until one more collection of the young generation has run. */
        void runYoungCollection();
    }

    private final Heap heap;
    private final Set<Job> largeJobs = ConcurrentHashMap.newKeySet();
    /** Guarded by this object. */
    private long evictionDeadlineNanos;

    PlanningHeapGuard(Heap heap) {
        this.heap = heap;
    }

    /** Starts to meter the calling thread, which alone may use the result. */
    Job startJob() {
        return new Job();
    }

    private boolean exceedsFraction(double fraction) {
        return heap.getTenuredBytes() > fraction * heap.getMaxBytes();
    }

    /** An evicted job holds its memory until it ends, and that memory must not fail a further job. */
    private synchronized void awaitEvictedJobs(Job caller) {
        try {
            while (!caller.evicted
                    && largeJobs.stream().anyMatch(job -> job.evicted)
                    && evictionDeadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, evictionDeadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Planning was interrupted");
        }
    }

    private synchronized void notifyWaitingJobs() {
        notifyAll();
    }

    private synchronized void evictIfFull(Job caller) {
        awaitEvictedJobs(caller);
        if (caller.evicted || !exceedsFraction(COLLECTION_FRACTION)) {
            return;
        }
        heap.collectGarbage();
        for (int count = 0; count < RECLAIMING_COLLECTION_COUNT && exceedsFraction(MAX_LIVE_FRACTION); count++) {
            heap.runYoungCollection();
        }
        if (exceedsFraction(MAX_LIVE_FRACTION)) {
            List<Job> candidates =
                    largeJobs.stream().filter(job -> !job.evicted).toList();
            long largestBytes =
                    candidates.stream().mapToLong(job -> job.checkedBytes).max().orElse(0);
            candidates.stream()
                    .filter(job -> job.checkedBytes >= largestBytes / 2)
                    .forEach(this::evictJob);
        }
    }

    private synchronized void evictJob(Job job) {
        job.evicted = true;
        evictionDeadlineNanos = System.nanoTime() + EVICTION_TIMEOUT_NANOS;
        notifyWaitingJobs();
    }

    final class Job implements AutoCloseable {
        private final long startBytes = heap.getThreadAllocatedBytes();
        private volatile long checkedBytes;
        private volatile boolean evicted;

        /** @throws IllegalStateException caused by a {@link BobbinException}, if the job must end to free its memory */
        void checkHeap() {
            long allocatedBytes = heap.getThreadAllocatedBytes() - startBytes;
            if (!evicted && allocatedBytes - checkedBytes >= CHECK_INTERVAL_FRACTION * heap.getMaxBytes()) {
                checkedBytes = allocatedBytes;
                largeJobs.add(this);
                evictIfFull(this);
            }
            if (evicted) {
                // Not a BobbinException itself, which TRY and constant folding would catch.
                throw new IllegalStateException(new BobbinException(
                        StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                        "Planning was stopped after allocating %s, because the coordinator's heap of %s is nearly full"
                                .formatted(Units.formatSize(allocatedBytes), Units.formatSize(heap.getMaxBytes()))));
            }
        }

        @Override
        public void close() {
            largeJobs.remove(this);
            if (evicted) {
                notifyWaitingJobs();
            }
        }
    }
}
