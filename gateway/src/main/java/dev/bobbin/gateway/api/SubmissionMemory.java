package dev.bobbin.gateway.api;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpStatusException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpStatus;

/** Bounds the bytes of the large statements whose POST is open. One user may take half. */
final class SubmissionMemory {
    /** A statement up to this size never waits. */
    private static final long MAX_UNCOUNTED_BYTES = 16 << 10;

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final long maxBytes;

    @GuardedBy("this")
    private final Map<String, Long> bytesByUser = new HashMap<>();

    @GuardedBy("this")
    private long totalBytes;

    @GuardedBy("this")
    private int waiterCount;

    SubmissionMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Returns false if the bytes for the body of {@code call} are not available by {@code deadline}.
     *
     * @throws HttpStatusException with status 503, which clients retry, if the wait blocks other requests
     */
    boolean reserveBytes(HttpCall call, String user, long sizeBytes, Deadline deadline) throws InterruptedException {
        while (!reserveBytes(user, sizeBytes, Deadline.after(CHECK_INTERVAL))) {
            if (deadline.hasPassed()) {
                return false;
            }
            if (call.isBlockingOtherRequests()) {
                call.discardBody();
                throw new HttpStatusException(
                        HttpStatus.SERVICE_UNAVAILABLE_503,
                        "The gateway has no memory for a statement of %d bytes and its headers".formatted(sizeBytes));
            }
        }
        return true;
    }

    /** Returns false if the bytes are not available by {@code deadline}. */
    synchronized boolean reserveBytes(String user, long sizeBytes, Deadline deadline) throws InterruptedException {
        long bytes = getCountedBytes(sizeBytes);
        waiterCount++;
        try {
            while (totalBytes + bytes > maxBytes || bytesByUser.getOrDefault(user, 0L) + bytes > maxBytes / 2) {
                if (deadline.hasPassed()) {
                    return false;
                }
                TimeUnit.NANOSECONDS.timedWait(this, deadline.getRemaining().toNanos());
            }
        } finally {
            waiterCount--;
        }
        addBytes(user, bytes);
        return true;
    }

    synchronized void releaseBytes(String user, long sizeBytes) {
        addBytes(user, -getCountedBytes(sizeBytes));
        notifyAll();
    }

    synchronized boolean hasWaiters() {
        return waiterCount > 0;
    }

    private synchronized void addBytes(String user, long bytes) {
        totalBytes += bytes;
        bytesByUser.merge(user, bytes, Long::sum);
        bytesByUser.remove(user, 0L);
    }

    private long getCountedBytes(long sizeBytes) {
        return sizeBytes <= MAX_UNCOUNTED_BYTES ? 0 : Math.min(sizeBytes, maxBytes / 2);
    }
}
