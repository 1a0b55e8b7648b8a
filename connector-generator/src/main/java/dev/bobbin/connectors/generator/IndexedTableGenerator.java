package dev.bobbin.connectors.generator;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.spi.scan.ColumnSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table of {@link GeneratedColumn}s. Only the requested columns are computed, and only for rows that pass. */
record IndexedTableGenerator(String name, long rowCount, List<GeneratedColumn> generatedColumns)
        implements TableGenerator {
    IndexedTableGenerator(String name, long rowCount, GeneratedColumn... generatedColumns) {
        this(name, rowCount, List.of(generatedColumns));
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public List<Column> getColumns() {
        return generatedColumns.stream().map(GeneratedColumn::column).toList();
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnSource openPart(List<Column> columns, int part, int partCount) {
        List<Column> tableColumns = getColumns();
        List<GeneratedColumn.Kernel> kernels = columns.stream()
                .map(column ->
                        generatedColumns.get(tableColumns.indexOf(column)).kernel())
                .toList();
        return new RangeSource(
                kernels,
                TableGenerator.getPartStart(rowCount, part, partCount),
                TableGenerator.getPartStart(rowCount, part + 1, partCount));
    }

    private static final class RangeSource implements ColumnSource {
        private final List<GeneratedColumn.Kernel> kernels;
        private final long end;
        private final long[] rowIndexes = new long[Batch.TARGET_ROW_COUNT];
        private long batchStart;
        private int batchSize;

        RangeSource(List<GeneratedColumn.Kernel> kernels, long start, long end) {
            this.kernels = kernels;
            this.batchStart = start;
            this.end = end;
        }

        @Override
        public int advance() {
            batchStart += batchSize;
            batchSize = (int) Math.min(rowIndexes.length, end - batchStart);
            return batchSize;
        }

        @Override
        public Vector readColumn(int column, int @Nullable [] rows, int count) {
            for (int i = 0; i < count; i++) {
                rowIndexes[i] = batchStart + (rows == null ? i : rows[i]);
            }
            return kernels.get(column).generate(rowIndexes, count);
        }
    }
}
