package dev.bobbin.connectors.generator;

import dev.bobbin.core.type.Column;
import dev.bobbin.spi.scan.ColumnSource;
import java.util.List;

/** Generates the rows of one table at one scale. Any part can be generated without the others. */
public interface TableGenerator {
    String getName();

    List<Column> getColumns();

    /** Returns the exact or expected number of rows. */
    long getRowCount();

    /** Returns the largest part count at which no part is empty. */
    default long getMaxPartCount() {
        return getRowCount();
    }

    /** Returns a lower bound of the rows in each of {@code partCount} parts. */
    default long getMinPartRowCount(int partCount) {
        return getMaxPartCount() / partCount;
    }

    /** Generates part {@code part}, from 0, of {@code partCount} consecutive parts. */
    ColumnSource openPart(List<Column> columns, int part, int partCount);

    /** Like {@link #openPart}, but the values only need to have the same distribution. */
    default ColumnSource openSamplePart(List<Column> columns, int part, int partCount) {
        return openPart(columns, part, partCount);
    }

    /** Returns the first of {@code count} items that belongs to {@code part}, or {@code count} after the last part. */
    static long getPartStart(long count, int part, int partCount) {
        return count / partCount * part + Math.min(part, count % partCount);
    }
}
