package dev.bobbin.gateway.queue;

import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Makes a new statement wait until this gateway has read the other gateways' changes of the queue. Concurrent statements share one
 * read. A store that fails or stalls only delays them briefly, because a statement that need not wait must not depend on it.
 */
final class QueueRefresher {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration OUTAGE_TIMEOUT = Duration.ofMillis(100);

    private final Runnable refresh;
    private final Semaphore refreshPermit = new Semaphore(1);

    /** The time at which the latest successful refresh began. */
    private volatile long refreshNanoTime = System.nanoTime();

    private volatile boolean failing;

    QueueRefresher(Runnable refresh) {
        this.refresh = refresh;
    }

    /** Returns when a refresh that began after {@code arrivalNanoTime} has succeeded, failed or timed out. */
    void awaitRefresh(long arrivalNanoTime, boolean storeOutage) throws InterruptedException {
        if (!isRefreshedSince(arrivalNanoTime)
                && !Deadline.after(failing || storeOutage ? OUTAGE_TIMEOUT : TIMEOUT)
                        .awaitResult(() -> tryRefresh(arrivalNanoTime))
                        .orElse(false)) {
            failing = true;
        }
    }

    boolean isFailing() {
        return failing;
    }

    private boolean isRefreshedSince(long nanoTime) {
        return refreshNanoTime - nanoTime > 0;
    }

    private boolean tryRefresh(long arrivalNanoTime) throws InterruptedException {
        Deadline deadline = Deadline.after(TIMEOUT);
        if (!refreshPermit.tryAcquire(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
            return false;
        }
        try {
            if (!isRefreshedSince(arrivalNanoTime)) {
                long startNanoTime = System.nanoTime();
                refresh.run();
                refreshNanoTime = startNanoTime;
                failing = deadline.hasPassed();
            }
            return true;
        } catch (StoreUnavailableException _) {
            // The dispatch pass logs the outage.
            return false;
        } finally {
            refreshPermit.release();
        }
    }
}
