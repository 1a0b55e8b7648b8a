package dev.bobbin.coordinator.planning;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import com.sun.management.ThreadMXBean;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Decides which job an {@link OutOfMemoryError} fails, and keeps this coordinator from running that job again, also after its restart. A job
 * is one planning step, commit or clean-up of a query, or the garbage collection of a catalog. Without such an error or an exhausted heap, no job is ever failed.
 */
public final class OutOfMemoryHandler {
    private static final int MAX_JOB_ID_COUNT = 100;
    private static final int MAX_CAUSE_DEPTH = 100;

    /** A job is large if the process has allocated this fraction of the heap during it, on any thread. */
    private static final double LARGE_JOB_FRACTION = 0.25;

    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    /** The heap of the process. The defaults are those of a process that never restarts. */
    public interface Heap {
        /** Called after an error. Returns whether the heap was full, in which case the process will restart. */
        default boolean isExhausted() {
            return false;
        }

        /** Returns whether an exhausted heap has been detected already. */
        default boolean isRestartPending() {
            return false;
        }

        /** Called only for an exhausted heap. It never returns. */
        default void awaitRestart() {}

        default long getMaxBytes() {
            return Runtime.getRuntime().maxMemory();
        }

        /** Returns all that the process has ever allocated. */
        default long getAllocatedBytes() {
            return THREADS.getTotalThreadAllocatedBytes();
        }
    }

    /** The job has exhausted the heap, now or in an earlier call. */
    public static final class JobFailedException extends RuntimeException {
        JobFailedException() {
            super(new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "The coordinator ran out of heap while it planned or committed the query"));
        }
    }

    private record Job(String id, long startBytes) {}

    private final Heap heap;
    private final Set<Job> runningJobs = ConcurrentHashMap.newKeySet();
    private final Queue<String> failedJobIds = Queues.synchronizedQueue(EvictingQueue.create(MAX_JOB_ID_COUNT));
    /** The large jobs that were canceled, as by the loss of the leadership. Their other threads may still allocate. */
    private final Queue<String> canceledJobIds = Queues.synchronizedQueue(EvictingQueue.create(MAX_JOB_ID_COUNT));

    private volatile boolean hasFailedJob;

    /** @param inheritedJobIds from {@link #listSuspectJobIds} before the restart */
    public OutOfMemoryHandler(Heap heap, List<String> inheritedJobIds) {
        this.heap = heap;
        failedJobIds.addAll(inheritedJobIds);
    }

    /** Unlike {@code Throwables.getRootCause}, it needs no class to be loaded. */
    public static boolean isOutOfMemory(Throwable thrown) {
        Throwable cause = thrown;
        for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
            if (cause instanceof OutOfMemoryError) {
                return true;
            }
            cause = cause.getCause();
        }
        return false;
    }

    /**
     * Returns the jobs that must not run after the restart. If the error has reached no large job, those are all that may have caused it.
     * The next leader usually completes the unrelated ones among them before this coordinator leads again.
     */
    public List<String> listSuspectJobIds() {
        Queue<String> jobIds = EvictingQueue.create(MAX_JOB_ID_COUNT);
        jobIds.addAll(List.copyOf(failedJobIds));
        if (!hasFailedJob) {
            jobIds.addAll(List.copyOf(canceledJobIds));
            runningJobs.stream()
                    .sorted(Comparator.comparingLong(Job::startBytes).reversed())
                    .forEach(job -> jobIds.add(job.id()));
        }
        return List.copyOf(jobIds);
    }

    /** Called for an error outside a job. Does not return if a job may have exhausted the heap, so that the error fails no other query. */
    public void awaitRestartIfCausedByJob(Throwable thrown) {
        if (isOutOfMemory(thrown)
                && heap.isExhausted()
                && (hasFailedJob
                        || !canceledJobIds.isEmpty()
                        || runningJobs.stream().anyMatch(this::isLarge))) {
            heap.awaitRestart();
        }
    }

    /**
     * Runs {@code work}. Any other job that fails in an exhausted heap never returns, so that the next leader repeats it.
     *
     * @param jobId equal in every call of the same job, and without white space
     * @throws JobFailedException if the job was large and ran out of memory, in this call or an earlier one
     */
    public <T> T runJob(String jobId, Supplier<T> work) {
        if (failedJobIds.contains(jobId)) {
            throw new JobFailedException();
        }
        Job job = new Job(jobId, heap.getAllocatedBytes());
        runningJobs.add(job);
        try {
            T result = work.get();
            runningJobs.remove(job);
            return result;
        } catch (RuntimeException | Error e) {
            // If the heap is too full for this call, the job stays among the running ones.
            boolean failed = recordError(job, e);
            runningJobs.remove(job);
            if (failed) {
                throw new JobFailedException();
            }
            throw e;
        }
    }

    private boolean isLarge(Job job) {
        return heap.getAllocatedBytes() - job.startBytes() >= LARGE_JOB_FRACTION * heap.getMaxBytes();
    }

    /** Returns whether the job counts as the cause of an {@link OutOfMemoryError}. */
    private boolean recordError(Job job, Throwable thrown) {
        boolean outOfMemory = isOutOfMemory(thrown);
        if (outOfMemory && isLarge(job)) {
            failedJobIds.add(job.id());
            // An oversized allocation does not explain a later exhaustion.
            if (heap.isExhausted()) {
                hasFailedJob = true;
            }
            return true;
        }
        if (outOfMemory ? heap.isExhausted() : heap.isRestartPending()) {
            heap.awaitRestart();
        }
        if (Thread.currentThread().isInterrupted() && isLarge(job)) {
            canceledJobIds.add(job.id());
        }
        return false;
    }
}
