package dev.bobbin.spi.io;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Lets concurrent queries share the load of a cache entry. Each load runs on its query's thread, so it ends if that query is canceled, and
 * a waiting query then takes over. The locks are not reentrant.
 */
public final class LoadLocks<K> {
    private final Map<K, CompletableFuture<Boolean>> runningLoads = new ConcurrentHashMap<>();

    /** Runs {@code load}, which checks its cache first, once no other load of {@code key} is running. The wait is cancellable. */
    public <T> T callLocked(K key, Supplier<T> load) {
        return PlanningSlot.callBlocking(() -> {
            CompletableFuture<Boolean> completion = new CompletableFuture<>();
            for (var other = runningLoads.putIfAbsent(key, completion);
                    other != null;
                    other = runningLoads.putIfAbsent(key, completion)) {
                var _ = BackgroundIo.awaitCancellably(other);
            }
            try {
                return load.get();
            } finally {
                runningLoads.remove(key, completion);
                completion.complete(true);
            }
        });
    }
}
