package dev.bobbin.spi;

import dev.bobbin.core.vector.Value;

/**
 * Estimates for one column. A plan's correctness never depends on them.
 *
 * @param minimum null if unknown, like {@code maximum}
 */
public record ColumnStatistics(
        double distinctCount, double nullFraction, double averageSizeBytes, Value minimum, Value maximum) {}
