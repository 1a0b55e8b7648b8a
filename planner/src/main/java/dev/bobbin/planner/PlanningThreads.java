package dev.bobbin.planner;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.PollingThread;
import dev.bobbin.core.thread.ThreadControl;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Runs each planning job on a thread of its own, so that no job waits for another. A job stops at its next {@link
 * ThreadControl#yieldIfNeeded()} once it is interrupted. The jobs that have run for long share half of the cores.
 */
public final class PlanningThreads {
    /** Every pass recurses over the statement. This stack holds the deepest one that the limits admit. */
    private static final long STACK_SIZE_BYTES = 64L << 20;

    private static final long MAX_ARRAY_SIZE_BYTES = 64L << 20;
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A job is long after this many time slices. A wait for a catalog counts as one, whatever its duration. */
    private static final int LONG_JOB_SLICE_COUNT = 25;

    private static final int LONG_JOB_CORE_COUNT =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    private static final PlanningHeapGuard HEAP_GUARD = new PlanningHeapGuard(new JvmHeap());
    private static final AtomicInteger LONG_JOB_COUNT = new AtomicInteger();
    private static final ExecutorService EXECUTOR =
            Executors.newCachedThreadPool(PollingThread.createFactory("planner-", STACK_SIZE_BYTES));

    private PlanningThreads() {}

    /** Starts {@code job} at once. {@code Future.cancel(true)} stops it. */
    public static <T> Future<T> submit(Supplier<T> job) {
        return EXECUTOR.submit(() -> {
            try (Throttle throttle = new Throttle()) {
                return new ThreadControl(throttle::yieldIfNeeded, PlanningThreads::checkArraySize).call(job);
            }
        });
    }

    /** A constant that fails this check is not folded, and a worker evaluates it within a morsel's memory. */
    private static void checkArraySize(long sizeBytes) {
        if (sizeBytes > MAX_ARRAY_SIZE_BYTES) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "Planning needs a value of %d bytes; the limit is %d".formatted(sizeBytes, MAX_ARRAY_SIZE_BYTES));
        }
    }

    private static final class Throttle implements AutoCloseable {
        private final PlanningHeapGuard.Job memory = HEAP_GUARD.startJob();
        private long sliceStartNanos = System.nanoTime();
        private int sliceCount;

        void yieldIfNeeded() {
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException("Planning was interrupted");
            }
            if (System.nanoTime() - sliceStartNanos < TIME_SLICE_NANOS) {
                return;
            }
            memory.checkHeap();
            if (++sliceCount == LONG_JOB_SLICE_COUNT) {
                LONG_JOB_COUNT.incrementAndGet();
            }
            if (sliceCount >= LONG_JOB_SLICE_COUNT) {
                LockSupport.parkNanos(
                        TIME_SLICE_NANOS * (LONG_JOB_COUNT.get() - LONG_JOB_CORE_COUNT) / LONG_JOB_CORE_COUNT);
            }
            sliceStartNanos = System.nanoTime();
        }

        @Override
        public void close() {
            memory.close();
            if (sliceCount >= LONG_JOB_SLICE_COUNT) {
                LONG_JOB_COUNT.decrementAndGet();
            }
        }
    }
}
