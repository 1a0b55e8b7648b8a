package dev.bobbin.worker;

import com.google.common.base.Throwables;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The thread of a morsel or of an attempt's writer. It is never interrupted, since that would close channels that others share. */
final class StoppableThread {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private record Start(Thread thread, long cpuNanos, long allocatedBytes) {}

    private volatile @Nullable Start start;
    private volatile @Nullable Supplier<RuntimeException> stopCause;
    private volatile long finalCpuNanos;

    void enter() {
        start = new Start(
                Thread.currentThread(), THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
    }

    /** The thread returns to its pool, so its further use is not counted. */
    synchronized void exit() {
        finalCpuNanos = getCpuNanos();
        start = null;
    }

    synchronized long getCpuNanos() {
        Start current = start;
        return current == null
                ? finalCpuNanos
                : THREADS.getThreadCpuTime(current.thread().threadId()) - current.cpuNanos();
    }

    long getAllocatedBytes() {
        Start current = start;
        return current == null
                ? 0
                : THREADS.getThreadAllocatedBytes(current.thread().threadId()) - current.allocatedBytes();
    }

    /** Makes its next wait or {@link #throwIfStopped} throw. */
    void stop(Supplier<RuntimeException> cause) {
        stopCause = cause;
        Start current = start;
        if (current != null) {
            LockSupport.unpark(current.thread());
        }
    }

    void throwIfStopped() {
        Supplier<RuntimeException> cause = stopCause;
        if (cause != null) {
            throw cause.get();
        }
    }

    /** Waits until {@code future} completes or the thread is stopped. */
    <T> T waitFor(CompletableFuture<T> future) {
        if (!future.isDone()) {
            Thread thread = Thread.currentThread();
            CompletableFuture<T> _ = future.whenComplete((_, _) -> LockSupport.unpark(thread));
            while (!future.isDone()) {
                throwIfStopped();
                LockSupport.park(this);
            }
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Throwables.getCausalChain(e).get(1));
            throw e;
        }
    }
}
