package dev.bobbin.spi;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.TableDescription.OriginalName;
import dev.bobbin.spi.split.SplitSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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
    public boolean isSnapshot() {
        return contents.isSnapshot();
    }

    @Override
    public Optional<String> findIdentity() {
        return contents.findIdentity();
    }

    @Override
    public boolean canRefuseValues(Column column) {
        return !DeferredColumns.isDeferred(column) && contents.canRefuseValues(column);
    }

    @Override
    public Optional<DeferredColumn> findDeferredColumn(Column column) {
        return canRefuseValues(column) ? Optional.of(DeferredColumns.deferColumn(column)) : Optional.empty();
    }

    @Override
    public boolean isPathColumn(Column column) {
        return !DeferredColumns.isDeferred(column) && contents.isPathColumn(column);
    }

    @Override
    public Optional<OriginalName> findOriginalName() {
        return contents.findOriginalName();
    }

    @Override
    public List<String> listBranches() {
        return contents.listBranches();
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
        return DeferredColumns.isFlag(column)
                ? new ColumnStatistics(1, 0, 1, Value.NULL, Value.NULL)
                : contents.getColumnStatistics(DeferredColumns.getStoredColumn(column));
    }

    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        return DeferredColumns.isDeferred(column) ? Optional.empty() : contents.findColumnBounds(column);
    }

    @Override
    public Map<List<Integer>, String> getOrderErrors(Column column) {
        return contents.getOrderErrors(column);
    }

    @Override
    public List<List<Integer>> listUnverifiedOrders(Column column) {
        return contents.listUnverifiedOrders(column);
    }

    @Override
    public Table verifyOrders(Set<ColumnPart> parts) {
        return new StoredTable(handle, contents.verifyOrders(parts), session);
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return columns.stream().anyMatch(DeferredColumns::isDeferred)
                ? TableDescription.createEmptySample(columns)
                : contents.getSample(columns);
    }

    @Override
    public Optional<FilterResult<Table>> applyFilter(Pushdown.Selection filter) {
        return contents.applyFilter(session, filter).map(result -> {
            TableHandle filtered = handle.withPushdown(
                    result.appliedFilter().equals(Expression.TRUE)
                            ? filter
                            : new Pushdown.Selection(filter.columns(), result.appliedFilter()));
            return new FilterResult<>(new StoredTable(filtered, result.table(), session), result.appliedFilter());
        });
    }

    @Override
    public Optional<Table> applyLimit(Pushdown.RowLimit limit) {
        return contents.applyLimit(limit).map(limited -> new StoredTable(handle.withPushdown(limit), limited, session));
    }

    @Override
    public SplitSource openSplitSource(List<Column> columns, Expression filter) {
        return openSplitSource(columns, filter, Set.of());
    }

    @Override
    public SplitSource openSplitSource(List<Column> columns, Expression filter, Set<Column> keyColumns) {
        return contents.openSplitSource(session, DeferredColumns.listStoredColumns(columns), filter, keyColumns);
    }
}
