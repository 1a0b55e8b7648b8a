package dev.bobbin.planner;

import dev.bobbin.core.config.Units;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last protection against planning memory that no limit bounds. When live objects nearly fill the heap, it fails the jobs that
 * have allocated the most. It is thread-safe.
 */
final class PlanningHeapGuard {
    /** Above this fraction of the heap in tenured objects, a collection determines how much of it is live. */
    private static final double MAX_LIVE_FRACTION = 0.7;
    /** G1 frees the garbage that its concurrent marking has found in up to this many further collections. */
    private static final int RECLAIMING_COLLECTION_COUNT = 9;
    /** From this fraction on, jobs fail without waiting for those collections, since G1 would soon need a full one. */
    private static final double CRITICAL_FRACTION = 0.8;
    /** A job checks the heap each time it has allocated this fraction of it. A job that allocates less is never failed. */
    private static final double CHECK_INTERVAL_FRACTION = 1.0 / 64;

    /** The measurements of the process that the guard uses. */
    interface Heap {
        long getMaxBytes();

        /** Returns the size of the objects that have survived a collection, which includes garbage. */
        long getTenuredBytes();

        /** Returns all that the calling thread has ever allocated. */
        long getThreadAllocatedBytes();

        /** Returns the number of collections that have included the young generation. */
        long getCollectionCount();

        /** Blocks until the garbage is identified. Later collections may be needed to free it. */
        void collectGarbage();
    }

    private final Heap heap;
    private final Set<Job> largeJobs = ConcurrentHashMap.newKeySet();
    /** The collection count at which the requested collection has freed its garbage; empty if none is requested. */
    private OptionalLong reclaimedCollectionCount = OptionalLong.empty();

    PlanningHeapGuard(Heap heap) {
        this.heap = heap;
    }

    /** Starts to meter the calling thread, which alone may use the result. */
    Job startJob() {
        return new Job();
    }

    private boolean isFull() {
        if (heap.getTenuredBytes() > MAX_LIVE_FRACTION * heap.getMaxBytes() && !hasRecentCollection()) {
            heap.collectGarbage();
            reclaimedCollectionCount = OptionalLong.of(heap.getCollectionCount() + RECLAIMING_COLLECTION_COUNT);
        }
        double tenuredFraction = (double) heap.getTenuredBytes() / heap.getMaxBytes();
        if (tenuredFraction <= MAX_LIVE_FRACTION) {
            reclaimedCollectionCount = OptionalLong.empty();
        }
        return reclaimedCollectionCount.isPresent()
                && (tenuredFraction >= CRITICAL_FRACTION
                        || heap.getCollectionCount() >= reclaimedCollectionCount.getAsLong());
    }

    /** While no job checks the heap, new garbage can accumulate. */
    private boolean hasRecentCollection() {
        return reclaimedCollectionCount.isPresent()
                && heap.getCollectionCount() < reclaimedCollectionCount.getAsLong() + RECLAIMING_COLLECTION_COUNT;
    }

    private synchronized void evictIfFull() {
        if (isFull()) {
            // The evicted jobs' objects are garbage that only another collection finds.
            reclaimedCollectionCount = OptionalLong.empty();
            List<Job> candidates =
                    largeJobs.stream().filter(job -> !job.evicted).toList();
            long largestBytes =
                    candidates.stream().mapToLong(job -> job.checkedBytes).max().orElse(0);
            candidates.stream()
                    .filter(job -> job.checkedBytes >= largestBytes / 2)
                    .forEach(job -> job.evicted = true);
        }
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
                evictIfFull();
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
        }
    }
}
