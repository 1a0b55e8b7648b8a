package dev.bobbin.connectors.iceberg.metastore;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.function.Function;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;

/** Creates caches whose entries each hold one version of a table's metadata, which grows with the table's history. */
public final class MetadataCaches {
    private static final int BYTES_PER_TABLE = 256 * 1024;
    private static final int BYTES_PER_SNAPSHOT = 2048;

    /** A field's share includes its entries in the indexes of its schema. */
    private static final int BYTES_PER_FIELD = 256;

    private static final int BYTES_PER_PROPERTY = 128;
    private static final int HEAP_DIVISOR = 32;

    /** Every commit supersedes a version, which is never requested again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

    private MetadataCaches() {}

    public static <K, V> Cache<K, V> create(Function<V, TableMetadata> getMetadata) {
        return Caffeine.newBuilder()
                .expireAfterAccess(IDLE_TIMEOUT)
                .scheduler(Scheduler.systemScheduler())
                .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
                .weigher((K _, V value) -> Ints.saturatedCast(estimateBytes(getMetadata.apply(value))))
                .build();
    }

    private static long estimateBytes(TableMetadata table) {
        return BYTES_PER_TABLE
                + (long) BYTES_PER_SNAPSHOT * table.snapshots().size()
                + table.schemas().stream()
                        .mapToLong(schema -> estimateBytes(schema.asStruct()))
                        .sum()
                + table.specs().stream()
                        .mapToLong(
                                spec -> (long) BYTES_PER_FIELD * spec.fields().size())
                        .sum()
                + table.properties().entrySet().stream()
                        .mapToLong(entry -> BYTES_PER_PROPERTY
                                + entry.getKey().length()
                                + Strings.nullToEmpty(entry.getValue()).length())
                        .sum();
    }

    private static long estimateBytes(Type type) {
        return type.isNestedType()
                ? type.asNestedType().fields().stream()
                        .mapToLong(field -> BYTES_PER_FIELD
                                + field.name().length()
                                + Strings.nullToEmpty(field.doc()).length()
                                + estimateBytes(field.type()))
                        .sum()
                : 0;
    }
}
