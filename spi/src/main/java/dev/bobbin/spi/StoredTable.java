package dev.bobbin.spi;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import java.util.List;

/** Cached {@code TableContents}, bound to the session of one query. */
public record StoredTable(TableHandle handle, TableContents contents, Session session) implements Table {
    @Override
    public TableHandle getHandle() {
        return handle;
    }

    @Override
    public List<Column> getColumns() {
        return contents.getColumns();
    }

    @Override
    public List<Column> getHiddenColumns() {
        return contents.getHiddenColumns();
    }

    @Override
    public long getRowCount() {
        return contents.getRowCount();
    }

    @Override
    public boolean hasExactRowCount() {
        return contents.hasExactRowCount();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        return contents.getColumnStatistics(column);
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return contents.getSample(columns);
    }

    @Override
    public List<Split> listSplits(List<Column> columns, Expression filter) {
        return contents.listSplits(session, columns, filter);
    }
}
