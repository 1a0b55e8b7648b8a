package dev.bobbin.testing.objectstore;

import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts the requests of a {@link SlowObjectStore} and the object bytes that it has sent. */
public final class StoreStatistics {
    private final Map<StoreRequest.Kind, Long> requestCounts = new EnumMap<>(StoreRequest.Kind.class);
    private long bytesSent;
    private int concurrentRequests;
    private int peakConcurrentRequests;

    public synchronized long getRequestCount(StoreRequest.Kind kind) {
        return requestCounts.getOrDefault(kind, 0L);
    }

    public synchronized long getBytesSent() {
        return bytesSent;
    }

    public synchronized void reset() {
        requestCounts.clear();
        bytesSent = 0;
        peakConcurrentRequests = concurrentRequests;
    }

    synchronized void startRequest(StoreRequest.Kind kind) {
        requestCounts.merge(kind, 1L, Long::sum);
        peakConcurrentRequests = Math.max(peakConcurrentRequests, ++concurrentRequests);
    }

    synchronized void finishRequest() {
        concurrentRequests--;
    }

    synchronized void addBytesSent(long byteCount) {
        bytesSent += byteCount;
    }

    synchronized String toJson() {
        String counts = requestCounts.entrySet().stream()
                .map(entry -> "\"" + entry.getKey() + "\": " + entry.getValue())
                .collect(Collectors.joining(", "));
        return "{\"requestCounts\": {%s}, \"bytesSent\": %s, \"concurrentRequests\": %s, \"peakConcurrentRequests\": %s}\n"
                .formatted(counts, bytesSent, concurrentRequests, peakConcurrentRequests);
    }
}
