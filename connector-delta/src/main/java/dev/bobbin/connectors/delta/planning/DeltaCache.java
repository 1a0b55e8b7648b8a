package dev.bobbin.connectors.delta.planning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.bobbin.spi.io.LoadLocks;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Keeps what a coordinator has derived from the logs of all Delta catalogs, within one limit. It is thread-safe. */
public final class DeltaCache {
    private static final int MAX_KILOBYTES =
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 8 / 1024);

    /** Bounds the heap that an entry takes beside its files, which is not weighed. */
    private static final int MAX_ENTRY_COUNT = 250;

    private record Entry(Object value, long sizeBytes) {}

    private final LoadLocks<Record> loadLocks = new LoadLocks<>();
    private final Cache<Record, Entry> entries = Caffeine.newBuilder()
            .maximumWeight(MAX_KILOBYTES)
            .expireAfterAccess(Duration.ofHours(1))
            .weigher((Record _, Entry entry) ->
                    Ints.saturatedCast(MAX_KILOBYTES / MAX_ENTRY_COUNT + entry.sizeBytes() / 1024))
            .build();

    /**
     * @param key its class determines {@code T}
     * @param sizer returns the heap bytes of a value, or empty if it must not be cached
     */
    <T> T loadValue(Record key, Supplier<T> loader, Function<T, OptionalLong> sizer) {
        return loadValue(key, loader, sizer, _ -> true);
    }

    /** Replaces a cached value for which {@code isValid} is false. */
    @SuppressWarnings("unchecked")
    <T> T loadValue(Record key, Supplier<T> loader, Function<T, OptionalLong> sizer, Predicate<T> isValid) {
        return loadLocks.callLocked(key, () -> {
            Entry cached = entries.getIfPresent(key);
            if (cached != null && isValid.test((T) cached.value())) {
                return (T) cached.value();
            }
            T value = loader.get();
            sizer.apply(value).ifPresent(sizeBytes -> entries.put(key, new Entry(value, sizeBytes)));
            return value;
        });
    }
}
