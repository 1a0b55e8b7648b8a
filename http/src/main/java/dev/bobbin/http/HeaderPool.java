package dev.bobbin.http;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.io.EndPoint;

/**
 * Grants memory for request headers to connections, in the order of their requests. A waiter closes the connections that hold
 * memory while they wait for their clients. It is thread-safe.
 */
final class HeaderPool {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** How long a holder is safe from eviction. The waiter's own wait shortens it, which bounds the delay of a long queue. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(2);

    private static final Duration MIN_GRACE_PERIOD = Duration.ofMillis(250);

    private final long limitBytes;
    private final long stepBytes;
    private final Semaphore queueCapacity;
    private final Semaphore queueHead = new Semaphore(1, true);

    /** The least recently renewed is first. */
    private final SequencedSet<Lease> holders = new LinkedHashSet<>();

    private long usedBytes;
    private int waiterCount;

    /** @param stepBytes the unit of a reservation. It covers the rest of a header, so that partial headers cannot deadlock */
    HeaderPool(long limitBytes, long stepBytes, int maxQueueLength) {
        this.limitBytes = limitBytes;
        this.stepBytes = stepBytes;
        queueCapacity = new Semaphore(maxQueueLength);
    }

    /** Returns a lease of no bytes. */
    Lease openLease(EndPoint endPoint, BooleanSupplier isWaitingForClient) {
        return new Lease(endPoint, isWaitingForClient);
    }

    /** Returns the holders whose eviction is needed to free {@code requiredBytes}, or all that can be evicted. */
    private synchronized List<Lease> selectVictims(long requiredBytes, long waitedNanos) {
        long missingBytes = usedBytes + requiredBytes - limitBytes;
        for (Lease holder : holders) {
            missingBytes -= holder.endPoint.isOpen() ? 0 : holder.sizeBytes;
        }
        long graceNanos = Math.max(MIN_GRACE_PERIOD.toNanos(), GRACE_PERIOD.toNanos() - waitedNanos);
        long nowNanos = System.nanoTime();
        List<Lease> victims = new ArrayList<>();
        for (Lease holder : holders) {
            if (missingBytes > 0
                    && nowNanos - holder.graceStartNanos >= graceNanos
                    && holder.endPoint.isOpen()
                    && holder.isWaitingForClient.getAsBoolean()) {
                victims.add(holder);
                missingBytes -= holder.sizeBytes;
            }
        }
        return victims;
    }

    /** The memory of one connection. */
    final class Lease {
        private final EndPoint endPoint;
        private final BooleanSupplier isWaitingForClient;

        /** Volatile, so that connections with small headers never take the pool's lock. */
        private volatile long sizeBytes;

        private long graceStartNanos;

        private Lease(EndPoint endPoint, BooleanSupplier isWaitingForClient) {
            this.endPoint = endPoint;
            this.isWaitingForClient = isWaitingForClient;
        }

        /** Waits until the lease has at least {@code minBytes}. Returns false if the queue is full or the wait times out. */
        boolean tryGrow(long minBytes) throws InterruptedException {
            if (minBytes <= sizeBytes) {
                return true;
            }
            if (minBytes > limitBytes) {
                return false;
            }
            long startNanos = System.nanoTime();
            long targetBytes = Math.min(limitBytes, Math.ceilDiv(minBytes, stepBytes) * stepBytes);
            if (sizeBytes > 0) {
                // The queue may wait for this holder's memory.
                return awaitSize(targetBytes, startNanos);
            }
            if (!queueCapacity.tryAcquire()) {
                return false;
            }
            try {
                if (!queueHead.tryAcquire(WAIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
                    return false;
                }
                try {
                    return awaitSize(targetBytes, startNanos);
                } finally {
                    queueHead.release();
                }
            } finally {
                queueCapacity.release();
            }
        }

        private boolean awaitSize(long targetBytes, long startNanos) throws InterruptedException {
            // Holders that need more than one step can wait for each other.
            Duration timeout = sizeBytes > 0 && targetBytes > stepBytes ? MIN_GRACE_PERIOD : WAIT_TIMEOUT;
            while (endPoint.isOpen()) {
                long waitedNanos = System.nanoTime() - startNanos;
                List<Lease> victims;
                synchronized (HeaderPool.this) {
                    // Any other waiter is a holder, which precedes the head of the queue.
                    if (usedBytes - sizeBytes + targetBytes <= limitBytes && (sizeBytes > 0 || waiterCount == 0)) {
                        if (holders.add(this)) {
                            graceStartNanos = System.nanoTime();
                        }
                        setSize(targetBytes);
                        return true;
                    }
                    if (waitedNanos >= timeout.toNanos()) {
                        return false;
                    }
                    victims = selectVictims(targetBytes - sizeBytes, waitedNanos);
                    if (victims.isEmpty()) {
                        waiterCount++;
                        try {
                            HeaderPool.this.wait(CHECK_INTERVAL.toMillis());
                        } finally {
                            waiterCount--;
                        }
                    }
                }
                victims.forEach(victim -> victim.endPoint.close());
            }
            return false;
        }

        /** Returns the bytes above {@code maxBytes} to the pool. */
        void shrinkTo(long maxBytes) {
            if (sizeBytes > maxBytes) {
                synchronized (HeaderPool.this) {
                    setSize(Math.min(sizeBytes, maxBytes));
                    if (sizeBytes == 0) {
                        holders.remove(this);
                    }
                    HeaderPool.this.notifyAll();
                }
            }
        }

        private void setSize(long newBytes) {
            usedBytes += newBytes - sizeBytes;
            sizeBytes = newBytes;
        }

        /** Starts a new grace period, which is longer by {@code extension}. */
        void renewGracePeriod(Duration extension) {
            if (sizeBytes > 0) {
                synchronized (HeaderPool.this) {
                    graceStartNanos = System.nanoTime() + extension.toNanos();
                    if (holders.remove(this)) {
                        holders.add(this);
                    }
                }
            }
        }

        /** Returns whether the lease holds bytes while over half of the pool is used. */
        boolean isUnderPressure() {
            if (sizeBytes == 0) {
                return false;
            }
            synchronized (HeaderPool.this) {
                return usedBytes > limitBytes / 2;
            }
        }

        /** Returns whether the lease holds bytes beyond its grace period while another one waits. */
        boolean isOverdue() {
            synchronized (HeaderPool.this) {
                return sizeBytes > 0
                        && waiterCount > 0
                        && System.nanoTime() - graceStartNanos >= MIN_GRACE_PERIOD.toNanos();
            }
        }
    }
}
