package dev.bobbin.execution.sort;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.execution.hash.RowStore;
import org.jspecify.annotations.Nullable;

/** The best sort keys of a top-N's spilled rows, without the other columns. They give a threshold although the N rows exceed memory. */
final class SpilledKeys {
    private final int[] keyColumns;
    private final RowOrder keyOrder;
    private final RowSorter sorter;
    private final long limit;
    private RowStore keys;
    private long unsortedRowCount;

    SpilledKeys(RowOrder order, long limit, Runnable yieldHook) {
        this.limit = limit;
        keyColumns = order.getKeyColumns();
        keyOrder = order.selectKeys();
        sorter = new RowSorter(keyOrder, yieldHook);
        keys = new RowStore(keyOrder.types());
    }

    long getSizeBytes() {
        return VectorBuilder.estimateCapacityBytes(keys.getLogicalSizeBytes())
                + (long) RowSorter.BYTES_PER_ROW * keys.getRowCount();
    }

    /** Adds the keys of {@code rows}. Returns the N-th best key whenever it has computed that again, and otherwise null. */
    @Nullable
    Batch addRows(Batch rows) {
        keys.append(rows.selectColumns(keyColumns));
        unsortedRowCount += rows.rowCount();
        if (keys.getRowCount() < limit || unsortedRowCount < limit / 4) {
            return null;
        }
        Batch all = keys.build();
        int count = (int) limit;
        keys = keys.createSibling(count);
        keys.append(all.gather(sorter.sort(all), count));
        unsortedRowCount = 0;
        return keys.build().slice(count - 1, 1);
    }
}
