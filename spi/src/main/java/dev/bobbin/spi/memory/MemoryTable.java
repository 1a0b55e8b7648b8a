package dev.bobbin.spi.memory;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.CountedTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.split.SplitSource;
import dev.bobbin.spi.statistics.ColumnSample;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A table whose rows come from a supplier on the coordinator, and reach the workers as {@link SavedRows}. */
public final class MemoryTable extends CountedTable implements Table {

    private static final int MAX_SAMPLE_ROW_COUNT = 4096;
    private static final long VOLATILE_ROW_COUNT_ESTIMATE = 1000;

    private final TableHandle handle;

    private final RowSupplier supplier;

    private final List<List<Value>> sampleRows;

    /** Creates a volatile table. Only {@link #openSplitSource} calls the supplier; statistics are fixed guesses. */
    public MemoryTable(String catalog, String schema, String table, List<Column> columns, RowSupplier supplier) {
        this(SavedRows.createHandle(catalog, schema, table), columns, supplier, VOLATILE_ROW_COUNT_ESTIMATE, List.of());
    }

    private MemoryTable(
            TableHandle handle,
            List<Column> columns,
            RowSupplier supplier,
            long rowCount,
            List<List<Value>> sampleRows) {
        super(columns, rowCount);
        this.handle = handle;

        this.supplier = supplier;

        this.sampleRows = sampleRows;
    }

    /** Creates a table with fixed rows, and with statistics that are computed from them. */
    public static MemoryTable ofRows(
            String catalog, String schema, String table, List<Column> columns, List<List<Value>> rows) {
        int sampleCount = Math.min(rows.size(), MAX_SAMPLE_ROW_COUNT);
        List<List<Value>> sampleRows = IntStream.range(0, sampleCount)
                .mapToObj(index -> rows.get((int) ((long) index * rows.size() / sampleCount)))
                .toList();
        return new MemoryTable(
                SavedRows.createHandle(catalog, schema, table), columns, _ -> rows, rows.size(), sampleRows);
    }

    @Override
    public TableHandle getHandle() {
        return handle;
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        if (sampleRows.isEmpty()) {
            return new ColumnStatistics((double) rowCount, 0, Long.BYTES, Value.NULL, Value.NULL);
        }
        FlatVector values = getSample(List.of(column)).getColumn(0).flatten();
        return new ColumnSample(column.type(), values, Collections.nCopies(values.size(), 1))
                .estimateStatistics(rowCount);
    }

    @Override
    public Batch getSample(List<Column> sampledColumns) {
        BatchBuilder builder =
                new BatchBuilder(sampledColumns.stream().map(Column::type).toList(), sampleRows.size());
        projectRows(sampleRows, columns, sampledColumns).forEach(builder::appendValues);
        return builder.build();
    }

    @Override
    public Optional<Table> applyLimit(Pushdown.RowLimit limit) {
        RowSupplier firstRows = _ -> supplier.getRows(Expression.TRUE).stream()
                .limit(limit.rowCount())
                .toList();
        return Optional.of(new MemoryTable(
                handle.withPushdown(limit),
                columns,
                firstRows,
                Math.min(rowCount, limit.rowCount()),
                sampleRows.stream().limit(limit.rowCount()).toList()));
    }

    @Override
    public SplitSource openSplitSource(List<Column> scannedColumns, Expression filter) {
        Expression tableFilter = Expressions.mapColumns(filter, index -> columns.indexOf(scannedColumns.get(index)));
        List<List<Value>> rows = projectRows(supplier.getRows(tableFilter), columns, scannedColumns);
        return SavedRows.saveRows(scannedColumns, rows.stream());
    }

    private static List<List<Value>> projectRows(List<List<Value>> rows, List<Column> source, List<Column> target) {
        List<Integer> indexes = target.stream().map(source::indexOf).toList();
        return rows.stream().map(row -> indexes.stream().map(row::get).toList()).toList();
    }
}
