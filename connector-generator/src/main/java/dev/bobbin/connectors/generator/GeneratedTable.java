package dev.bobbin.connectors.generator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchBuilder;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.FilteringScan;
import dev.bobbin.spi.split.ListedSplit;
import dev.bobbin.spi.split.SplitSource;
import dev.bobbin.spi.statistics.ColumnSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A table whose splits are the parts of a {@link TableGenerator}. */
final class GeneratedTable implements Table {
    private static final int ROWS_PER_SPLIT = 1 << 17;
    private static final int MAX_SPLIT_COUNT = 1 << 16;
    private static final int SAMPLE_BLOCK_COUNT = 128;
    private static final int SAMPLE_BLOCK_ROW_COUNT = 32;
    /** The stored size that a generated value stands for when splits are packed into tasks. */
    private static final int NOMINAL_VALUE_SIZE_BYTES = 8;

    record Part(int index, int count) {}

    private record SampledColumn(FlatVector values, ColumnStatistics statistics) {}

    private final TableHandle handle;
    private final TableGenerator generator;
    private final Supplier<Map<Column, SampledColumn>> sample = Suppliers.memoize(this::generateSample);

    GeneratedTable(TableHandle handle, TableGenerator generator) {
        this.handle = handle;
        this.generator = generator;
    }

    @Override
    public TableHandle getHandle() {
        return handle;
    }

    @Override
    public List<Column> getColumns() {
        return generator.getColumns();
    }

    @Override
    public long getRowCount() {
        return generator.getRowCount();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        return getSampledColumn(column).statistics();
    }

    /** Only a table that is no larger than one block of the sample is generated for its bounds. */
    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        if (getRowCount() > SAMPLE_BLOCK_ROW_COUNT) {
            return Optional.empty();
        }
        List<Column> columns = List.of(column);
        BatchBuilder rows = new BatchBuilder(List.of(column.type()), 0);
        try (BatchSource scan = new FilteringScan(generator.openPart(columns, 0, 1), ScanRequest.ofColumns(columns))) {
            for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
                rows.append(batch);
            }
        }
        FlatVector values = rows.build().getColumn(0).flatten();
        ColumnStatistics statistics =
                new ColumnSample(column.type(), values, List.of(values.size())).estimateStatistics(values.size());
        return Value.isNull(statistics.minimum())
                ? Optional.empty()
                : Optional.of(new ColumnBounds(statistics.minimum(), statistics.maximum()));
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return new Batch(
                getSampledColumn(getColumns().getFirst()).values().size(),
                columns.stream()
                        .map(column -> getSampledColumn(column).values())
                        .toArray(Vector[]::new));
    }

    @Override
    public SplitSource openSplitSource(List<Column> columns, Expression filter) {
        int partCount = getPartCount(ROWS_PER_SPLIT, MAX_SPLIT_COUNT);
        long rowCount = Math.ceilDiv(getRowCount(), partCount);
        long sizeBytes = rowCount * NOMINAL_VALUE_SIZE_BYTES * getColumns().size();
        return SplitSource.of(IntStream.range(0, partCount)
                .mapToObj(part -> new ListedSplit(
                        new Split(sizeBytes, rowCount, RecordCodec.encode(new Part(part, partCount))),
                        generator.getMinPartRowCount(partCount))));
    }

    BatchSource openSplit(Split split, ScanRequest request) {
        Part part = RecordCodec.decode(split.payload(), Part.class);
        return new FilteringScan(generator.openPart(request.columns(), part.index(), part.count()), request);
    }

    private int getPartCount(int rowsPerPart, int limit) {
        return Math.clamp(Math.min(Math.ceilDiv(getRowCount(), rowsPerPart), generator.getMaxPartCount()), 1, limit);
    }

    private SampledColumn getSampledColumn(Column column) {
        return requireNonNull(sample.get().get(column), column::name);
    }

    private Map<Column, SampledColumn> generateSample() {
        List<Column> columns = getColumns();
        int partCount = getPartCount(SAMPLE_BLOCK_ROW_COUNT, Integer.MAX_VALUE);
        int blockCount = Math.min(partCount, SAMPLE_BLOCK_COUNT);
        int maxBlockSize =
                Math.max(2 * SAMPLE_BLOCK_ROW_COUNT, SAMPLE_BLOCK_COUNT * SAMPLE_BLOCK_ROW_COUNT / blockCount);
        BatchBuilder rows = new BatchBuilder(columns.stream().map(Column::type).toList(), 0);
        List<Integer> blockSizes = new ArrayList<>();
        for (int block = 0; block < blockCount; block++) {
            // The first and the last part are included, because they hold the bounds of an ascending key.
            int part = (int) ((partCount - 1L) * block / Math.max(1, blockCount - 1));
            ColumnSource source = generator.openSamplePart(columns, part, partCount);
            try (BatchSource scan = new FilteringScan(source, ScanRequest.ofColumns(columns))) {
                Batch batch = scan.next();
                if (batch != null) {
                    blockSizes.add(Math.min(batch.rowCount(), maxBlockSize));
                    rows.append(batch.slice(0, blockSizes.getLast()));
                }
            }
        }
        Batch batch = rows.build();
        Map<Column, SampledColumn> result = new HashMap<>();
        for (int i = 0; i < columns.size(); i++) {
            FlatVector values = batch.getColumn(i).flatten();
            ColumnSample columnSample = new ColumnSample(columns.get(i).type(), values, blockSizes);
            result.put(columns.get(i), new SampledColumn(values, columnSample.estimateStatistics(getRowCount())));
        }
        return result;
    }
}
