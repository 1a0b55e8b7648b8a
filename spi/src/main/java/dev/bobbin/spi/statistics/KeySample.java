package dev.bobbin.spi.statistics;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.ValueHasher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The frequencies of one in {@link #HASH_SAMPLING_FACTOR} of a column's values, in far more rows than a
 * {@link ColumnSample} has. A key with millions of values rarely repeats in a {@link ColumnSample}, which therefore cannot
 * estimate its distinct count.
 *
 * @param onceCount the values that occur in one block of rows
 * @param twiceCount the values that occur in two blocks
 */
public record KeySample(long rowCount, int valueCount, int onceCount, int twiceCount) {
    private static final int HASH_SAMPLING_FACTOR = 16;

    /** Collects the values of consecutive rows. A value counts once for each block, so clustering is not mistaken for a small domain. */
    static final class Collector {
        private static final int BLOCK_ROW_COUNT = 8192;

        /** The last rows of a block are ignored, so that a short run of equal values is not in two blocks. */
        private static final int GAP_ROW_COUNT = 256;

        private final Set<Long> blockHashes = new HashSet<>();
        private final List<Long> hashes = new ArrayList<>();
        private long position;
        private long rowCount;

        void add(Type type, FlatVector values) {
            for (int row = 0; row < values.size(); row++) {
                long offset = position++ % BLOCK_ROW_COUNT;
                if (offset == 0) {
                    blockHashes.clear();
                }
                if (offset < BLOCK_ROW_COUNT - GAP_ROW_COUNT) {
                    rowCount++;
                    long hash = ValueHasher.hashLong(ValueHasher.hashValue(type, values, row));
                    if (hash % HASH_SAMPLING_FACTOR == 0 && !values.isNull(row) && blockHashes.add(hash)) {
                        hashes.add(hash);
                    }
                }
            }
        }
    }

    static KeySample combine(List<Collector> parts) {
        Map<Long, Integer> blockCounts = new HashMap<>();
        parts.forEach(part -> part.hashes.forEach(hash -> blockCounts.merge(hash, 1, Integer::sum)));
        return new KeySample(
                parts.stream().mapToLong(part -> part.rowCount).sum(),
                blockCounts.size(),
                Collections.frequency(blockCounts.values(), 1),
                Collections.frequency(blockCounts.values(), 2));
    }

    double estimateDistinctCount(long tableRowCount) {
        return HASH_SAMPLING_FACTOR
                * extrapolateValueCount(valueCount, onceCount, twiceCount, (double) rowCount / tableRowCount);
    }

    /** Applies the Chao2 estimator for a finite population, of which the sample is {@code sampledFraction}. */
    static double extrapolateValueCount(double seenCount, double onceCount, double twiceCount, double sampledFraction) {
        return onceCount == 0 || sampledFraction >= 1
                ? seenCount
                : seenCount
                        + onceCount
                                * onceCount
                                / (2 * twiceCount + onceCount * sampledFraction / (1 - sampledFraction));
    }
}
