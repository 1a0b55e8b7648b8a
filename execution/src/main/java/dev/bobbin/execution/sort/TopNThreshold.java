package dev.bobbin.execution.sort;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.functions.expression.RowSelector;

/**
 * Selects the rows that precede the last of the best N rows so far. Rows that tie with it are dropped, because the sort is
 * stable.
 */
final class TopNThreshold implements RowSelector {
    private final RowOrder order;
    private final int[] keyColumns;
    private final Batch threshold;
    private final long thresholdPrefix;
    private long[] prefixes = new long[1];

    /** {@code thresholdKeys} has one row of the key columns of {@code rowOrder}. */
    TopNThreshold(RowOrder rowOrder, Batch thresholdKeys) {
        order = rowOrder.selectKeys();
        keyColumns = rowOrder.getKeyColumns();
        threshold = BatchBuilder.copy(order.types(), thresholdKeys);
        order.encodePrefixes(threshold, prefixes);
        thresholdPrefix = prefixes[0];
    }

    @Override
    public int select(Batch rows, int[] selectedRows) {
        Batch input = rows.selectColumns(keyColumns);
        prefixes = Buffers.ensureLength(prefixes, input.rowCount());
        order.encodePrefixes(input, prefixes);
        int count = 0;
        for (int row = 0; row < input.rowCount(); row++) {
            long prefix = prefixes[row];
            if (prefix < thresholdPrefix
                    || (prefix == thresholdPrefix && order.compare(input, row, threshold, 0) < 0)) {
                selectedRows[count++] = row;
            }
        }
        return count;
    }
}
