package dev.bobbin.connectors.iceberg.scan;

import com.google.common.base.Suppliers;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.RowGroupSource;
import dev.bobbin.spi.ScanFilter;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.scan.EmptySource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Reads the row groups of one split. Deleted rows are removed before the query's own filters see them. */
final class IcebergScan implements BatchSource {
    private final Supplier<InputFile> fileOpener;
    private final ScanRequest request;
    private final Iterator<ParquetFooter.RowGroup> rowGroups;
    /** The request's columns, then those that equality deletes compare. */
    private final List<ColumnBinding> bindings = new ArrayList<>();

    private final LiveRowSelector liveRows;
    private final List<ScanFilter> filters = new ArrayList<>();
    private BatchSource current = new EmptySource();

    IcebergScan(
            Supplier<InputFile> fileOpener,
            List<ParquetFooter.RowGroup> splitRowGroups,
            Function<Types.NestedField, ColumnBinding> binder,
            DeleteLoader.DeletedRows deletedRows,
            SnapshotDescriptor snapshot,
            ScanRequest request) {
        this.request = request;
        this.fileOpener = fileOpener;
        rowGroups = splitRowGroups.iterator();
        request.columns().forEach(column -> bindings.add(binder.apply(snapshot.getField(column))));
        liveRows = new LiveRowSelector(deletedRows.positions());
        deletedRows
                .keys()
                .forEach((fields, keys) -> addEqualityFilter(binder, fields, Suppliers.memoize(() -> loadKeys(keys))));
        if (!deletedRows.positions().isEmpty()) {
            filters.addFirst(new ScanFilter(List.of(), liveRows));
        }
        filters.addAll(request.filters());
        if (rowGroups.hasNext()) {
            openNextRowGroup();
        }
    }

    /** Tasks can wait for one load, so it must not need a task's CPU slot. */
    private static DeletedKeys loadKeys(List<Supplier<Set<List<Value>>>> loaders) {
        return BackgroundIo.awaitCancellably(BackgroundIo.supplyOnPlatformThread(
                () -> new DeletedKeys(loaders.stream().map(Supplier::get).toList())));
    }

    private void addEqualityFilter(
            Function<Types.NestedField, ColumnBinding> binder,
            List<Types.NestedField> fields,
            Supplier<DeletedKeys> keys) {
        List<Integer> columns = new ArrayList<>();
        for (Types.NestedField field : fields) {
            ColumnBinding binding = binder.apply(field);
            if (!bindings.contains(binding) || request.isDeferred(bindings.lastIndexOf(binding))) {
                bindings.add(binding);
            }
            columns.add(bindings.lastIndexOf(binding));
        }
        filters.add(new ScanFilter(
                columns,
                (batch, selectedRows) ->
                        selectRows(batch, selectedRows, row -> !keys.get().contains(IcebergTypes.getRow(batch, row)))));
    }

    private static int selectRows(Batch batch, int[] selectedRows, IntPredicate isLive) {
        int count = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            if (isLive.test(row)) {
                selectedRows[count++] = row;
            }
        }
        return count;
    }

    @Override
    public @Nullable Batch next() {
        Batch batch = current.next();
        while (batch == null && rowGroups.hasNext()) {
            close();
            openNextRowGroup();
            batch = current.next();
        }
        return batch;
    }

    private void openNextRowGroup() {
        ParquetFooter.RowGroup rowGroup = rowGroups.next();
        liveRows.seekTo(rowGroup.firstRow());
        List<Column> columns = bindings.stream().map(ColumnBinding::column).toList();
        current = RowGroupSource.openScan(fileOpener, rowGroup, bindings, request.withFilters(columns, filters));
    }

    @Override
    public void close() {
        BatchSource open = current;
        current = new EmptySource();
        open.close();
    }
}
