package dev.bobbin.spi.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.CountedTable;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.FilteringScan;
import dev.bobbin.spi.scan.RowObjectSource;
import dev.bobbin.spi.statistics.ColumnSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A table whose rows come from a supplier on the coordinator. Its splits embed the rows, so any node can read them and
 * every attempt of a task sees the same ones.
 */
public final class MemoryTable extends CountedTable implements Table {
    private static final byte[] HANDLE_PAYLOAD = "memory".getBytes(UTF_8);
    private static final int ROWS_PER_SPLIT = 4096;
    /** A split ends with the first row that takes its text past this size. */
    private static final long TARGET_SPLIT_BYTES = 1 << 20;

    private static final int MAX_SAMPLE_ROW_COUNT = 4096;
    private static final long VOLATILE_ROW_COUNT_ESTIMATE = 1000;

    /** The rows of one split, with only the columns that the scan needs. */
    record SplitRows(List<Column> columns, List<List<Value>> rows) {}

    private final TableHandle handle;

    private final RowSupplier supplier;

    private final List<List<Value>> sampleRows;

    /** Creates a volatile table. Only {@link #listSplits} calls the supplier; statistics are fixed guesses. */
    public MemoryTable(String catalog, String schema, String table, List<Column> columns, RowSupplier supplier) {
        this(catalog, schema, table, columns, supplier, VOLATILE_ROW_COUNT_ESTIMATE, List.of());
    }

    private MemoryTable(
            String catalog,
            String schema,
            String table,
            List<Column> columns,
            RowSupplier supplier,
            long rowCount,
            List<List<Value>> sampleRows) {
        super(columns, rowCount);
        this.handle = new TableHandle(catalog, schema, table, HANDLE_PAYLOAD);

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
        return new MemoryTable(catalog, schema, table, columns, _ -> rows, rows.size(), sampleRows);
    }

    public static boolean isMemoryTable(TableHandle table) {
        return Arrays.equals(table.payload(), HANDLE_PAYLOAD);
    }

    public static BatchSource openSplit(Split split, ScanRequest request) {
        SplitRows content = RecordCodec.decode(split.payload(), SplitRows.class);
        ColumnSource source = new RowObjectSource<>(
                content.rows().iterator(),
                request.columns(),
                column -> {
                    int index = content.columns().indexOf(column);
                    return (row, builder) -> builder.appendValue(row.get(index));
                },
                () -> {});
        return new FilteringScan(source, request);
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
    public List<Split> listSplits(List<Column> scannedColumns, Expression filter) {
        Expression tableFilter = Expressions.mapColumns(filter, index -> columns.indexOf(scannedColumns.get(index)));
        List<List<Value>> rows = projectRows(supplier.getRows(tableFilter), columns, scannedColumns);
        return partitionRows(rows).stream()
                .map(splitRows -> {
                    ThreadControl.yieldIfNeeded();
                    byte[] payload = RecordCodec.encode(new SplitRows(scannedColumns, splitRows));
                    return new Split(payload.length, splitRows.size(), payload);
                })
                .toList();
    }

    private static List<List<List<Value>>> partitionRows(List<List<Value>> rows) {
        List<List<List<Value>>> parts = new ArrayList<>();
        int start = 0;
        long textBytes = 0;
        for (int end = 1; end <= rows.size(); end++) {
            for (Value value : rows.get(end - 1)) {
                textBytes += value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0;
            }
            if (end == rows.size() || end - start == ROWS_PER_SPLIT || textBytes >= TARGET_SPLIT_BYTES) {
                parts.add(rows.subList(start, end));
                start = end;
                textBytes = 0;
            }
        }
        return parts;
    }

    private static List<List<Value>> projectRows(List<List<Value>> rows, List<Column> source, List<Column> target) {
        List<Integer> indexes = target.stream().map(source::indexOf).toList();
        return rows.stream().map(row -> indexes.stream().map(row::get).toList()).toList();
    }
}
