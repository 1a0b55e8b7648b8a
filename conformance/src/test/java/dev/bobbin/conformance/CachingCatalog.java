package dev.bobbin.conformance;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.FilteringScan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the rows of each split of a generated catalog, since generating them takes longer than most queries. */
final class CachingCatalog implements Catalog {
    private record SplitKey(TableHandle table, ByteBuffer payload) {}

    private final Catalog source;
    private final Map<TableHandle, List<Column>> columnsByTable = new ConcurrentHashMap<>();
    private final Map<SplitKey, List<Batch>> batchesBySplit = new ConcurrentHashMap<>();

    CachingCatalog(Catalog source) {
        this.source = source;
    }

    @Override
    public List<String> listSchemas() {
        return source.listSchemas();
    }

    @Override
    public List<String> listTables(String schema) {
        return source.listTables(schema);
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String name) {
        Optional<Table> result = source.findTable(session, schema, name);
        result.ifPresent(table -> columnsByTable.put(table.getHandle(), table.getColumns()));
        return result;
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        List<Column> columns = columnsByTable.get(table);
        List<Batch> batches = batchesBySplit.computeIfAbsent(
                new SplitKey(table, ByteBuffer.wrap(split.payload())), _ -> readSplit(table, split, columns));
        return new FilteringScan(
                new ColumnSource() {
                    private int index = -1;

                    @Override
                    public int advance() {
                        return ++index < batches.size() ? batches.get(index).rowCount() : 0;
                    }

                    @Override
                    public Vector readColumn(int column, int[] rows, int count) {
                        Vector values = batches.get(index)
                                .getColumn(columns.indexOf(request.columns().get(column)));
                        return rows == null ? values : values.gather(rows, count);
                    }
                },
                request);
    }

    private List<Batch> readSplit(TableHandle table, Split split, List<Column> columns) {
        List<Batch> batches = new ArrayList<>();
        try (BatchSource rows = source.openSplit(table, split, ScanRequest.ofColumns(columns))) {
            for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
                batches.add(BatchBuilder.copy(columns.stream().map(Column::type).toList(), batch));
            }
        }
        return batches;
    }
}
