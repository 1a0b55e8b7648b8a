package dev.bobbin.planner.cost;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.FunctionType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.FieldColumns;
import dev.bobbin.spi.TableDescription;
import dev.bobbin.spi.statistics.ColumnSample;
import java.util.Collections;
import java.util.List;

/**
 * The cost of operators, in probes of a hash table that fits in the cache. Only ratios matter. The optimizer and the stage
 * planner both use it. Sizes are those of decoded rows.
 */
public final class Costs {
    private static final double BUILD_COST_PER_ROW = 4;
    private static final double FILTER_COST_PER_KEY = 0.5;
    private static final double COPY_COST_PER_BYTE = 1.0 / 16;

    /** The cost of partitioning, encoding, sending to two spool nodes and syncing. */
    private static final double SAVE_COST_PER_BYTE = 1.0 / 3;

    /** The cost of receiving from a spool node and decoding. */
    private static final double READ_COST_PER_BYTE = 1.0 / 6;

    private static final double EXCHANGE_COST_PER_BYTE = SAVE_COST_PER_BYTE + READ_COST_PER_BYTE;
    private static final double SCAN_COST_PER_BYTE = 1.0 / 6;
    private static final double GROUPING_COST_PER_BYTE = 1.0 / 8;
    private static final double COST_PER_PAIR = 0.5;

    /** An access to a larger table misses the level 2 cache. */
    private static final double CACHED_ROW_COUNT = 50_000;

    private static final double UNCACHED_ACCESS_COST = 3;

    /** A larger build side is likely to be repartitioned with its probe side, instead of being sent to every worker. */
    private static final double BROADCAST_SIZE_BYTES = 64 << 20;

    /** The memory that a hash table takes for a row, beside its values. */
    private static final int HASH_ENTRY_BYTES = 24;

    private static final double TEXT_OVERHEAD_BYTES = 8;
    private static final double DEFAULT_TEXT_SIZE_BYTES = 24;
    private static final double DEFAULT_NESTED_SIZE_BYTES = 64;

    /** An input of an operator. */
    public record Size(double rowCount, double rowSizeBytes) {
        public double getSizeBytes() {
            return rowCount * rowSizeBytes;
        }

        public double getTableSizeBytes() {
            return rowCount * (rowSizeBytes + HASH_ENTRY_BYTES);
        }
    }

    private Costs() {}

    /** Returns the size of a value of {@code type} for which there are no statistics. */
    public static double getValueSizeBytes(Type type) {
        if (type instanceof FunctionType) {
            return 0;
        }
        return switch (type.getRepresentation()) {
            case BOOLEAN -> 1;
            case LONG, DOUBLE -> Long.BYTES;
            case INT128 -> 2 * Long.BYTES;
            case BYTES -> DEFAULT_TEXT_SIZE_BYTES;
            case ARRAY, MAP, ROW -> DEFAULT_NESTED_SIZE_BYTES;
        };
    }

    /** Returns the average size of a value of {@code column}. For text and collections it may read a sample of {@code table}. */
    public static double getValueSizeBytes(TableDescription table, Column column) {
        return switch (column.type().getRepresentation()) {
            case BYTES -> getStatistics(table, column).averageSizeBytes() + TEXT_OVERHEAD_BYTES;
            case ARRAY, MAP, ROW ->
                Math.max(DEFAULT_NESTED_SIZE_BYTES, getStatistics(table, column).averageSizeBytes());
            case BOOLEAN, LONG, DOUBLE, INT128 -> getValueSizeBytes(column.type());
        };
    }

    /** Returns whether {@code first} is the better build side of a join with {@code second}. */
    public static boolean isSmallerTable(Size first, Size second) {
        return first.getTableSizeBytes() < second.getTableSizeBytes();
    }

    /** Returns the cost for one worker of reading the saved rows {@code build} and building their hash table. */
    static double getReplicaCost(Size build) {
        return build.getSizeBytes() * READ_COST_PER_BYTE + build.rowCount() * BUILD_COST_PER_ROW;
    }

    /** Returns the cost of reading the saved {@code keys} and adding them to a filter. */
    public static double getKeyFilterCost(Size keys) {
        return keys.getSizeBytes() * READ_COST_PER_BYTE + keys.rowCount() * FILTER_COST_PER_KEY;
    }

    /** Returns whether a typical cluster broadcasts the smaller input of a join. */
    public static boolean isBroadcast(Size first, Size second) {
        boolean firstIsSmaller = isSmallerTable(first, second);
        return ClusterCosts.TYPICAL.getBroadcastCost(firstIsSmaller ? first : second)
                <= getExchangeCost(firstIsSmaller ? second : first);
    }

    /** Returns whether {@code build} is small enough to broadcast, whatever the other input. */
    public static boolean canBroadcast(Size build) {
        return build.getSizeBytes() <= BROADCAST_SIZE_BYTES;
    }

    public static double getScanCost(Size output) {
        return output.getSizeBytes() * SCAN_COST_PER_BYTE;
    }

    public static double getExchangeCost(Size input) {
        return input.getSizeBytes() * EXCHANGE_COST_PER_BYTE;
    }

    /** Returns whether one exchange of {@code sharedBytes}, read twice, costs less than two of {@code separateBytes} in all. */
    public static boolean isSharedExchangeCheaper(double sharedBytes, double separateBytes) {
        return sharedBytes * (EXCHANGE_COST_PER_BYTE + READ_COST_PER_BYTE) < separateBytes * EXCHANGE_COST_PER_BYTE;
    }

    /** Returns the cost of matching two inputs by a hash table of the smaller one, without that of the output. */
    public static double getHashJoinCost(Size first, Size second) {
        boolean firstIsSmaller = isSmallerTable(first, second);
        Size build = firstIsSmaller ? first : second;
        Size probe = firstIsSmaller ? second : first;
        double probeCost = Math.min(getExchangeCost(probe), ClusterCosts.TYPICAL.getBroadcastCost(build));
        return probe.rowCount() * getAccessCost(build.rowCount())
                + build.rowCount() * BUILD_COST_PER_ROW
                + getExchangeCost(build)
                + probeCost;
    }

    public static double getNestedLoopCost(Size first, Size second) {
        return first.rowCount() * second.rowCount() * COST_PER_PAIR;
    }

    public static double getOutputCost(Size output) {
        return output.getSizeBytes() * COPY_COST_PER_BYTE;
    }

    /** With many groups, the step before the exchange hardly reduces the rows, so all of them are exchanged. */
    public static double getAggregationCost(Size input, double groupCount) {
        double cost = input.rowCount() * getAccessCost(groupCount) + input.getSizeBytes() * GROUPING_COST_PER_BYTE;
        return groupCount > CACHED_ROW_COUNT ? cost + input.getSizeBytes() * EXCHANGE_COST_PER_BYTE : cost;
    }

    private static double getAccessCost(double tableRowCount) {
        return tableRowCount > CACHED_ROW_COUNT ? UNCACHED_ACCESS_COST : 1;
    }

    /** Those of a field come from the sample of its row column. */
    static ColumnStatistics getStatistics(TableDescription table, Column column) {
        if (!FieldColumns.isField(column)) {
            return table.getColumnStatistics(column);
        }
        FlatVector values = table.getSample(List.of(column)).getColumn(0).flatten();
        return new ColumnSample(column.type(), values, Collections.nCopies(values.size(), 1))
                .estimateStatistics(table.getRowCount());
    }
}
