package dev.bobbin.spi;

import dev.bobbin.core.type.Column;
import java.util.List;

/** A table whose columns and row count are known when it is created. */
public abstract class CountedTable implements TableDescription {
    protected final List<Column> columns;
    protected final long rowCount;

    protected CountedTable(List<Column> columns, long rowCount) {
        this.columns = List.copyOf(columns);
        this.rowCount = rowCount;
    }

    @Override
    public final List<Column> getColumns() {
        return columns;
    }

    @Override
    public final long getRowCount() {
        return rowCount;
    }
}
