package dev.bobbin.spi.scan;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Batches of rows whose columns are produced on demand, so that filters can spare the work for other columns. */
public interface ColumnSource extends AutoCloseable {
    /** @param values has an arbitrary value in each row in which the boolean {@code unreadableFlags} is true */
    record FlaggedValues(Vector values, Vector unreadableFlags) {}

    /** A batch of long values has fewer rows, so that each column stays near this size. */
    int TARGET_COLUMN_BYTES = 2 << 20;

    /** Like {@link #TARGET_COLUMN_BYTES}, for all columns of variable width together. */
    int TARGET_BATCH_BYTES = 16 << 20;

    /** Returns the row count, at least 1, of a batch of {@code maxBytes} whose rows have {@code rowSizeBytes}. */
    static int getRowLimit(long maxBytes, long rowSizeBytes) {
        return Math.clamp(maxBytes / Math.max(1, rowSizeBytes), 1, Batch.TARGET_ROW_COUNT);
    }

    /** Moves to the next batch and returns its row count, or 0 at the end. */
    int advance();

    /**
     * Restricts the reads of the columns that follow the filters to a range of the batch in which they have a bounded size. Their
     * row numbers then count from {@code firstRow}, and each can be read once for each range.
     *
     * @param firstRow the start of the range in the batch: 0 in the first call, and then not before the end of the previous range
     * @param maxRowCount the number of the batch's rows from {@code firstRow} on
     * @return the row count of the range
     */
    default int selectRange(int firstRow, int maxRowCount) {
        return maxRowCount;
    }

    /**
     * Returns some rows of the current batch. Each column is read at most once for a batch, and the result is valid until
     * {@link #advance()}.
     *
     * @param column an index into the request's columns
     * @param rows {@code count} ascending row numbers, or null for all {@code count} rows of the batch
     */
    Vector readColumn(int column, int @Nullable [] rows, int count);

    /** Like {@link #readColumn}, but a value that the column's type cannot hold is flagged and fails nothing. A column is read in only one of both ways. */
    default FlaggedValues readFlaggedColumn(int column, int @Nullable [] rows, int count) {
        return new FlaggedValues(
                readColumn(column, rows, count), ConstantVector.of(SimpleType.BOOLEAN, Value.of(false), count));
    }

    @Override
    default void close() {}
}
