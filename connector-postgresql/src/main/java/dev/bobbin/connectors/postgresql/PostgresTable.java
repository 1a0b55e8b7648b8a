package dev.bobbin.connectors.postgresql;

import com.google.common.base.Suppliers;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDescription;
import dev.bobbin.spi.combined.CombinedTable;
import dev.bobbin.spi.split.SplitSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A table or a view with the offers that it has accepted. Its estimates are PostgreSQL's own, so planning reads none of its rows. */
final class PostgresTable implements Table {
    /** Bounds the estimate of a view with cross joins. */
    private static final long MAX_ROW_COUNT = 1L << 40;

    private static final String ORDER_ERROR =
            "its type in PostgreSQL is unsupported, so its numbers, times or intervals are read as text, which has another order."
                    + " Convert the values with CAST, here or in a view of the database";

    private static final String KEY_ERROR =
            "its type in PostgreSQL is unsupported, so it is read as text, which can differ between equal values."
                    + " Convert the values in a view of the database, or compare their text with a CAST to varchar(n) or || ''";

    private final PostgresCatalog catalog;
    private final TableHandle handle;
    private final List<Ancestor> ancestors;
    private final PostgresMetadata.Description description;
    private final PostgresQuery query;
    private final Supplier<Long> rowCount;
    private final Supplier<Map<String, ColumnStatistics>> statistics;

    PostgresTable(
            PostgresCatalog catalog,
            TableHandle handle,
            List<Ancestor> ancestors,
            PostgresMetadata.Description description) {
        this.ancestors = ancestors;
        this.description = description;
        this.catalog = catalog;
        this.handle = handle;
        query = PostgresQuery.create(handle);
        rowCount = Suppliers.memoize(
                () -> catalog.queryMetadata(metadata -> metadata.estimateRowCount(query.formatSelect(List.of()))));
        statistics = Suppliers.memoize(() -> catalog.queryMetadata(
                metadata -> metadata.readStatistics(query.relation().sqlName())));
    }

    @Override
    public TableHandle getHandle() {
        return handle;
    }

    @Override
    public boolean isVolatile() {
        return true;
    }

    @Override
    public boolean canHaveUnreadableValues() {
        return true;
    }

    @Override
    public Optional<DeferredColumn> findDeferredColumn(Column column) {
        return PostgresValues.canBeUnreadable(column.type())
                ? Optional.of(new DeferredColumn(
                        new Column(PostgresQuery.READABLE_PREFIX + column.name(), column.type()),
                        new Column(PostgresQuery.UNREADABLE_PREFIX + column.name(), SimpleType.BOOLEAN),
                        PostgresValues.getErrorCode(column.type()),
                        PostgresValues.describeUnreadableValue(handle, column)))
                : Optional.empty();
    }

    @Override
    public List<Ancestor> listAncestors() {
        return ancestors;
    }

    @Override
    public List<Column> getColumns() {
        return query.columns().stream().map(PostgresColumn::column).toList();
    }

    @Override
    public Map<List<Integer>, String> getOrderErrors(Column column) {
        return description.misorderedColumnNames().contains(column.name()) ? Map.of(List.of(), ORDER_ERROR) : Map.of();
    }

    @Override
    public Optional<String> findKeyError(Column column) {
        return Optional.of(KEY_ERROR)
                .filter(_ -> description.inexactColumnNames().contains(column.name()));
    }

    @Override
    public long getRowCount() {
        return Math.clamp(rowCount.get(), 1, MAX_ROW_COUNT);
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        ColumnStatistics stored = statistics
                .get()
                .getOrDefault(column.name(), new ColumnStatistics(0, 0, Long.BYTES, Value.NULL, Value.NULL));
        double maxCount = (double) getRowCount();
        return new ColumnStatistics(
                stored.distinctCount() > 0 ? Math.min(stored.distinctCount(), maxCount) : maxCount,
                stored.nullFraction(),
                stored.averageSizeBytes(),
                Value.NULL,
                Value.NULL);
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return TableDescription.createEmptySample(columns);
    }

    @Override
    public Optional<FilterResult<Table>> applyFilter(Pushdown.Selection filter) {
        Expression applied = Expressions.combineConjuncts(
                List.copyOf(query.translateConjuncts(filter).keySet()));
        return applied.equals(Expression.TRUE)
                ? Optional.empty()
                : Optional.of(
                        new FilterResult<>(withPushdown(new Pushdown.Selection(filter.columns(), applied)), applied));
    }

    @Override
    public Optional<Table> applyGrouping(Pushdown.Grouping grouping) {
        return query.tryAddGrouping(grouping)
                .filter(_ -> !query.relation().readsForeignTable())
                .map(_ -> withPushdown(grouping));
    }

    @Override
    public Optional<Table> applyLimit(Pushdown.RowLimit limit) {
        return Optional.of(withPushdown(limit));
    }

    private Table withPushdown(Pushdown pushdown) {
        return new PostgresTable(catalog, handle.withPushdown(pushdown), ancestors, description);
    }

    @Override
    public SplitSource openSplitSource(List<Column> columns, Expression filter) {
        return CombinedTable.createSplitSource(getRowCount(), columns.size());
    }
}
