package dev.bobbin.connectors.iceberg.scan;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.functions.expression.RowSelector;
import org.roaringbitmap.longlong.ImmutableLongBitmapDataProvider;
import org.roaringbitmap.longlong.LongIterator;

/** Selects the rows of a data file whose positions are not deleted. It must see every row of a row group, in order. */
final class LiveRowSelector implements RowSelector {
    private final LongIterator deletedPositions;
    private long nextDeletedPosition = -1;
    private long batchStart;

    LiveRowSelector(ImmutableLongBitmapDataProvider deletedPositions) {
        this.deletedPositions = deletedPositions.getLongIterator();
    }

    /** Sets the position of the next batch's first row, which must not decrease. */
    void seekTo(long position) {
        batchStart = position;
        while (nextDeletedPosition < position) {
            advanceDeletedPosition();
        }
    }

    @Override
    public int select(Batch batch, int[] selectedRows) {
        int rowCount = batch.rowCount();
        int count = 0;
        for (int start = 0; start < rowCount; ) {
            int end = (int) Math.min(rowCount, nextDeletedPosition - batchStart);
            for (int row = start; row < end; row++) {
                selectedRows[count++] = row;
            }
            if (end < rowCount) {
                advanceDeletedPosition();
            }
            start = end + 1;
        }
        batchStart += rowCount;
        return count;
    }

    private void advanceDeletedPosition() {
        nextDeletedPosition = deletedPositions.hasNext() ? deletedPositions.next() : Long.MAX_VALUE;
    }
}
