package dev.bobbin.spi.statistics;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.ArrayVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.MapVector;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.spi.ColumnStatistics;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Values of one column, taken as blocks of consecutive rows from across a table.
 *
 * @param blockSizes the number of values in each block
 * @param sizeBytes the size of the values before long ones were shortened
 * @param keys present if {@code values} repeat too rarely to estimate the distinct count
 */
public record ColumnSample(
        Type type,
        FlatVector values,
        List<Integer> blockSizes,
        long sizeBytes,
        @Nullable KeySample keys) {
    /** A range of integers is taken to be dense if the estimate reaches this fraction of it. */
    private static final double DENSE_RANGE_FRACTION = 1.0 / 3;

    public ColumnSample(Type type, FlatVector values, List<Integer> blockSizes) {
        this(type, values, blockSizes, values.getLogicalSizeBytes(), null);
    }

    /** Returns whether most of the distinct values occur once. */
    boolean hasRareValues() {
        Multiset<Value> counts = HashMultiset.create();
        IntStream.range(0, values.size()).forEach(row -> counts.add(values.getValue(row)));
        return 2
                        * counts.entrySet().stream()
                                .filter(entry -> entry.getCount() == 1)
                                .count()
                > counts.elementSet().size();
    }

    /** Estimates the statistics of a column with {@code rowCount} rows from this sample alone. */
    public ColumnStatistics estimateStatistics(long rowCount) {
        int minimumRow = -1;
        int maximumRow = -1;
        int nullCount = 0;
        boolean ordered =
                !(values instanceof ArrayVector || values instanceof MapVector || values instanceof RowVector);
        for (int row = 0; row < values.size(); row++) {
            if (values.isNull(row)) {
                nullCount++;
            } else if (ordered) {
                if (minimumRow < 0 || ValueOrder.compare(type, values, row, values, minimumRow) < 0) {
                    minimumRow = row;
                }
                if (maximumRow < 0 || ValueOrder.compare(type, values, row, values, maximumRow) > 0) {
                    maximumRow = row;
                }
            }
        }
        return estimateStatistics(
                rowCount,
                (double) nullCount / Math.max(1, values.size()),
                minimumRow < 0 ? Value.NULL : values.getValue(minimumRow),
                maximumRow < 0 ? Value.NULL : values.getValue(maximumRow));
    }

    /** Estimates the statistics of a column whose null fraction and bounds are known. */
    public ColumnStatistics estimateStatistics(long rowCount, double nullFraction, Value minimum, Value maximum) {
        double rangeSize = minimum instanceof Value.LongValue(long low) && maximum instanceof Value.LongValue(long high)
                ? (double) high - low + 1
                : Double.POSITIVE_INFINITY;
        double averageSizeBytes = (double) sizeBytes / Math.max(1, values.size());
        double distinctCount = estimateDistinctCount(rowCount, rowCount * (1 - nullFraction), rangeSize);
        return new ColumnStatistics(distinctCount, nullFraction, averageSizeBytes, minimum, maximum);
    }

    /**
     * Applies the Chao2 estimator for a finite population. A value counts once for each block that has it, and the
     * population shrinks by the rate of repeats inside blocks, so a clustered key is not mistaken for a small domain.
     */
    private double estimateDistinctCount(long rowCount, double nonNullRowCount, double rangeSize) {
        Map<Value, Integer> blockCounts = new HashMap<>();
        int stepCount = 0;
        int newValueStepCount = 0;
        int incidenceCount = 0;
        int start = 0;
        for (int blockSize : blockSizes) {
            List<Value> block = IntStream.range(start, start + blockSize)
                    .filter(row -> !values.isNull(row))
                    .mapToObj(values::getValue)
                    .toList();
            Set<Value> distinctValues = new HashSet<>(block);
            distinctValues.forEach(value -> blockCounts.merge(value, 1, Integer::sum));
            stepCount += Math.max(0, block.size() - 1);
            newValueStepCount += Math.max(0, distinctValues.size() - 1);
            incidenceCount += distinctValues.size();
            start += blockSize;
        }
        int seenCount = blockCounts.size();
        double population = nonNullRowCount * (newValueStepCount + 0.5) / (stepCount + 0.5);
        if (seenCount == 0 || population <= incidenceCount) {
            return Math.min(Math.max(seenCount, 1), nonNullRowCount);
        }
        double onceCount = Collections.frequency(blockCounts.values(), 1);
        double twiceCount = Collections.frequency(blockCounts.values(), 2);
        if (onceCount < seenCount / 2.0) {
            twiceCount = Math.max(twiceCount, 1);
        }
        double estimate = keys != null
                ? keys.estimateDistinctCount(rowCount)
                : KeySample.extrapolateValueCount(seenCount, onceCount, twiceCount, incidenceCount / population);
        boolean dense = onceCount > seenCount / 2.0 && estimate >= rangeSize * DENSE_RANGE_FRACTION;
        return Math.max(seenCount, Math.min(Math.min(dense ? rangeSize : estimate, rangeSize), population));
    }
}
