package dev.bobbin.connectors.iceberg.metastore;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.function.Function;
import org.apache.iceberg.TableMetadata;

/** Creates caches whose entries each hold one version of a table's metadata, which grows with the table's history. */
public final class MetadataCaches {
    private static final int BYTES_PER_TABLE = 256 * 1024;
    private static final int BYTES_PER_SNAPSHOT = 2048;
    private static final int HEAP_DIVISOR = 32;

    /** Every commit supersedes a version, which is never requested again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private MetadataCaches() {}

    public static <K, V> Cache<K, V> create(Function<V, TableMetadata> getMetadata) {
        return Caffeine.newBuilder()
                .expireAfterAccess(IDLE_TIMEOUT)
                .scheduler(Scheduler.systemScheduler())
                .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
                .weigher((K _, V value) -> Ints.saturatedCast(BYTES_PER_TABLE
                        + (long) BYTES_PER_SNAPSHOT
                                * getMetadata.apply(value).snapshots().size()))
                .build();
    }
}
