package dev.bobbin.spi.statistics;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.scan.ColumnRange;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Combines the metadata of one column over the parts of a table, to sharpen the estimates from a sample. */
public final class ColumnRangeSummary {
    private static final int MAX_TRACKED_BOUND_COUNT = 100_000;

    private final Type type;
    private final Set<Value> minimums = new HashSet<>();
    private Value minimum = Value.NULL;
    private Value maximum = Value.NULL;
    /** The range that all bounded parts share is from here to {@link #leastMaximum}. */
    private Value greatestMinimum = Value.NULL;

    private Value leastMaximum = Value.NULL;
    private boolean bounded = true;
    private boolean constantInEachPart = true;
    private boolean isClustered;
    private long rowCount;
    private long nullCount;

    public ColumnRangeSummary(Type type) {
        this.type = type;
    }

    /** @param partNullCount -1 if unknown */
    public void addPart(ColumnRange range, long partRowCount, long partNullCount) {
        rowCount += partRowCount;
        nullCount = nullCount < 0 || partNullCount < 0 ? -1 : nullCount + partNullCount;
        if (!range.mayHaveValue()) {
            return;
        }
        if (range.hasBounds() && !isClustered) {
            greatestMinimum =
                    Value.isNull(greatestMinimum) || ValueOrder.compare(type, range.minimum(), greatestMinimum) > 0
                            ? range.minimum()
                            : greatestMinimum;
            leastMaximum = ValueOrder.compare(type, range.maximum(), leastMaximum) < 0 ? range.maximum() : leastMaximum;
            isClustered = ValueOrder.compare(type, greatestMinimum, leastMaximum) > 0;
        }
        bounded &= range.hasBounds();
        if (!bounded) {
            return;
        }
        constantInEachPart &= range.minimum().equals(range.maximum()) && minimums.size() < MAX_TRACKED_BOUND_COUNT;
        if (constantInEachPart) {
            minimums.add(range.minimum());
        }
        if (Value.isNull(minimum) || ValueOrder.compare(type, range.minimum(), minimum) < 0) {
            minimum = range.minimum();
        }
        if (Value.isNull(maximum) || ValueOrder.compare(type, range.maximum(), maximum) > 0) {
            maximum = range.maximum();
        }
    }

    /** Returns whether the ranges of two parts are disjoint. */
    public boolean isClustered() {
        return isClustered;
    }

    public Optional<ColumnBounds> findBounds() {
        return bounded && !Value.isNull(minimum) ? Optional.of(new ColumnBounds(minimum, maximum)) : Optional.empty();
    }

    public ColumnStatistics estimateStatistics(ColumnSample sample) {
        ColumnStatistics sampled = sample.estimateStatistics(rowCount);
        double nullFraction = nullCount < 0 ? sampled.nullFraction() : (double) nullCount / Math.max(1, rowCount);
        if (bounded && constantInEachPart) {
            return new ColumnStatistics(minimums.size(), nullFraction, sampled.averageSizeBytes(), minimum, maximum);
        }
        return sample.estimateStatistics(
                rowCount, nullFraction, bounded ? minimum : sampled.minimum(), bounded ? maximum : sampled.maximum());
    }
}
