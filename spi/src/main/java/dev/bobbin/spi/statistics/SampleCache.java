package dev.bobbin.spi.statistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.bobbin.core.type.Column;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The samples of all tables of this process, in an eighth of its heap. */
final class SampleCache {
    private static final long MAX_SIZE_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final int BYTES_PER_SAMPLE = 1024;

    /** It does not refer to the sampler, whose parts refer to a table's footers. */
    record Key(Object samplerId, Column column) {}

    private static final Cache<Key, ColumnSample> SAMPLES = Caffeine.newBuilder()
            .maximumWeight(MAX_SIZE_BYTES)
            .weigher((Key _, ColumnSample sample) -> estimateSizeBytes(sample))
            .expireAfterAccess(Duration.ofHours(1))
            .executor(Runnable::run)
            .build();

    private SampleCache() {}

    static @Nullable ColumnSample findSample(Key key) {
        return SAMPLES.getIfPresent(key);
    }

    /** Evicts the least recently used. Caffeine would keep the often used samples of a superseded version, and refuse the new one. */
    static synchronized void addSample(Key key, ColumnSample sample) {
        var eviction = SAMPLES.policy().eviction().orElseThrow();
        var accessOrder = SAMPLES.policy().expireAfterAccess().orElseThrow();
        while (SAMPLES.estimatedSize() > 0
                && eviction.weightedSize().orElseThrow() + estimateSizeBytes(sample) > MAX_SIZE_BYTES) {
            SAMPLES.invalidateAll(accessOrder.oldest(1).keySet());
            SAMPLES.cleanUp();
        }
        SAMPLES.put(key, sample);
    }

    private static int estimateSizeBytes(ColumnSample sample) {
        return Ints.saturatedCast(BYTES_PER_SAMPLE + sample.values().getLogicalSizeBytes());
    }
}
