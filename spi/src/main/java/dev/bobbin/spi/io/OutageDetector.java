package dev.bobbin.spi.io;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Detects that a remote service is unavailable: calls to it are pending and none has ended for a while, or a pending call has had to back off. It is thread-safe. */
public final class OutageDetector {
    private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final Set<OutageDetector> BUSY_DETECTORS = ConcurrentHashMap.newKeySet();

    /** A store throttles one prefix or bucket at a time, while the calls for others end. */
    private static final Set<Object> DELAYED_CALLS = ConcurrentHashMap.newKeySet();

    private static final ScopedValue<Object> CURRENT_CALL = ScopedValue.newInstance();

    private int pendingCallCount;
    private volatile long lastProgressNanos;

    /** Returns whether any service of this process is unavailable. */
    static boolean hasOutage() {
        return !DELAYED_CALLS.isEmpty()
                || BUSY_DETECTORS.stream()
                        .anyMatch(detector -> System.nanoTime() - detector.lastProgressNanos >= MIN_OUTAGE_NANOS);
    }

    /** Counts the rest of the current thread's observed call, if it has one, as an outage. */
    public static void reportBackoff() {
        if (CURRENT_CALL.isBound()) {
            DELAYED_CALLS.add(CURRENT_CALL.get());
        }
    }

    /** Runs {@code call}, which includes its retries, on the current thread. */
    public <T> T observeCall(Supplier<T> call) {
        Object callId = new Object();
        beginCall();
        try {
            return ScopedValue.where(CURRENT_CALL, callId).call(call::get);
        } finally {
            DELAYED_CALLS.remove(callId);
            endCall();
        }
    }

    private synchronized void beginCall() {
        if (pendingCallCount++ == 0) {
            lastProgressNanos = System.nanoTime();
            BUSY_DETECTORS.add(this);
        }
    }

    private synchronized void endCall() {
        if (!Thread.currentThread().isInterrupted()) {
            lastProgressNanos = System.nanoTime();
        }
        if (--pendingCallCount == 0) {
            BUSY_DETECTORS.remove(this);
        }
    }
}
