package dev.bobbin.connectors.files;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.table.ColumnarTable;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.split.SplitSource;
import dev.bobbin.spi.statistics.ColumnRangeSummary;
import dev.bobbin.spi.statistics.ColumnSample;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A fixed list of Parquet files whose footers the coordinator does not hold. Its estimates come from a sample of the files, and workers
 * prune its row groups. A filter or a limit that leaves few files gives a {@link ParquetTable}. It is thread-safe.
 */
final class LargeParquetTable implements TableContents, ColumnarTable {
    private static final int SAMPLED_FILE_COUNT = 64;
    private static final int LIMIT_FILE_COUNT_GROWTH = 16;

    /** The estimate if no sampled file has a row. */
    private static final double DEFAULT_ROWS_PER_BYTE = 0.01;

    /** It is not a share of the heap, so that all coordinators have the same estimates. */
    private static final long MAX_SELECTION_FOOTER_BYTES = 64 << 20;

    private static final double MAX_SELECTIVE_MATCH_FRACTION = 0.25;
    private static final int MAX_SELECTIVE_FILE_COUNT = 100_000;

    private final FileSelections selections;
    private final ParquetSchema schema;
    private final Predicate<Column> isPathColumn;
    private final List<FileEntry> files;
    private final long @Nullable [] rowCounts;
    private final UnreadableFiles unreadableFiles;
    private final long sizeBytes;
    private final long indexedRowCount;
    private final List<FileEntry> sampledFiles;
    private final Map<Column, ColumnRangeSummary> pathSummaries = new ConcurrentHashMap<>();

    /**
     * @param isPathColumn whether all values of a column come from paths
     * @param files excludes {@code unreadableFiles}
     * @param rowCounts that of each file, or null if they are unknown
     */
    LargeParquetTable(
            FileSelections selections,
            ParquetSchema schema,
            Predicate<Column> isPathColumn,
            List<FileEntry> files,
            long @Nullable [] rowCounts,
            UnreadableFiles unreadableFiles) {
        this.selections = selections;
        this.schema = schema;
        this.isPathColumn = isPathColumn;
        this.files = files;
        this.rowCounts = rowCounts;
        this.unreadableFiles = unreadableFiles;
        sizeBytes = sumSizes(files);
        sampledFiles = sampleFiles(files);
        indexedRowCount = rowCounts == null ? 0 : LongStream.of(rowCounts).sum();
    }

    /** Returns the same table with its footers, if they are few and small enough to hold, and otherwise this. */
    TableContents loadIfSmall() {
        boolean isSmall = files.size() <= selections.getMaxFileCount()
                && unreadableFiles.isEmpty()
                && (files.size() <= SAMPLED_FILE_COUNT || estimateFooterBytes(files) <= MAX_SELECTION_FOOTER_BYTES);
        return isSmall || schema.directory().requiresFooters() ? selections.loadTable(schema, files) : this;
    }

    @Override
    public boolean canRefuseValues(Column column) {
        return !isPathColumn(column);
    }

    @Override
    public boolean isPathColumn(Column column) {
        return isPathColumn.test(column);
    }

    @Override
    public List<Column> getColumns() {
        return schema.columns();
    }

    @Override
    public Map<List<Integer>, String> getOrderErrors(Column column) {
        return schema.getOrderErrors(column);
    }

    @Override
    public List<Column> getHiddenColumns() {
        return schema.directory().getHiddenColumns();
    }

    @Override
    public Optional<FilterResult<TableContents>> applyFilter(Session session, Pushdown.Selection filter) {
        PathFilter pathFilter =
                new PathFilter(session, schema.directory(), filter.columns(), filter.predicate(), isPathColumn);
        if (pathFilter.getPredicate().equals(Expression.TRUE)
                || unreadableFiles
                        .findUnprunedFailure(schema.directory(), pathFilter.getPruner(), filter.columns())
                        .isPresent()) {
            return Optional.empty();
        }
        filter.columns().forEach(schema::requireCommonType);
        return pathFilter
                .selectFiles(files)
                .map(selected -> new FilterResult<>(selectFiles(selected).loadIfSmall(), pathFilter.getPredicate()));
    }

    private LargeParquetTable selectFiles(BitSet indexes) {
        long[] counts = rowCounts;
        return new LargeParquetTable(
                selections,
                schema,
                isPathColumn,
                indexes.stream().mapToObj(files::get).toList(),
                counts == null
                        ? null
                        : indexes.stream().mapToLong(index -> counts[index]).toArray(),
                new UnreadableFiles());
    }

    /** Takes the first files, if few of them have enough rows. */
    @Override
    public Optional<TableContents> applyLimit(Pushdown.RowLimit limit) {
        int maxFileCount = unreadableFiles.isEmpty() ? Math.min(files.size(), selections.getMaxFileCount()) : 0;
        for (int fileCount = 1;
                fileCount < LIMIT_FILE_COUNT_GROWTH * maxFileCount;
                fileCount *= LIMIT_FILE_COUNT_GROWTH) {
            ParquetTable first = selections.loadTable(schema, files.subList(0, Math.min(fileCount, maxFileCount)));
            if (first.getRowCount() >= limit.rowCount()) {
                return Optional.of(first);
            }
            if (first.estimateHeapBytes() * LIMIT_FILE_COUNT_GROWTH > MAX_SELECTION_FOOTER_BYTES) {
                break;
            }
        }
        return Optional.empty();
    }

    @Override
    public long getRowCount() {
        return rowCounts != null ? indexedRowCount : (long) Math.ceil(estimateRowsPerByte() * sizeBytes);
    }

    @Override
    public boolean hasExactRowCount() {
        return rowCounts != null && unreadableFiles.isEmpty();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        ColumnSample values = loadSample().getColumnSample(column);
        return isPartitionColumn(column)
                ? summarizePaths(column).estimateStatistics(values)
                : values.estimateStatistics(getRowCount());
    }

    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        return isPartitionColumn(column) ? summarizePaths(column).findBounds() : Optional.empty();
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return loadSample().getSample(columns);
    }

    @Override
    public boolean canReadFields() {
        return true;
    }

    @Override
    public SplitSource openSplitSource(Session session, List<Column> columns, Expression filter) {
        TableDirectory directory = schema.directory();
        unreadableFiles.requirePruned(directory, new PartitionPruner(filter, session), columns);
        columns.forEach(schema::requireCommonType);
        PathFilter pathFilter = new PathFilter(session, directory, columns, filter, isPathColumn);
        List<FileEntry> matching = files.stream()
                .filter(file -> pathFilter.matchFile(file) != PathFilter.Outcome.NO_ROWS)
                .toList();
        if (isSelectiveScan(matching, columns, filter)) {
            return selections.loadTable(schema, matching).openSplitSource(session, columns, filter);
        }
        double readFraction = loadSample().estimateReadFraction(columns);
        return SplitSource.of(new FileSplits(directory, estimateRowsPerByte(), readFraction).planSplits(matching));
    }

    /** Returns whether a scan would read little besides footers, which the coordinator can cache for the next such scan. */
    private boolean isSelectiveScan(List<FileEntry> scannedFiles, List<Column> columns, Expression filter) {
        return scannedFiles.size() <= MAX_SELECTIVE_FILE_COUNT
                && estimateFooterBytes(scannedFiles) <= FileSelections.MAX_CACHED_BYTES / 2
                && loadSample().measureMatchFraction(columns, filter) <= MAX_SELECTIVE_MATCH_FRACTION;
    }

    private long estimateFooterBytes(List<FileEntry> selectedFiles) {
        return loadSample().estimateHeapBytes() * selectedFiles.size() / Math.max(1, sampledFiles.size());
    }

    private boolean isPartitionColumn(Column column) {
        return isPathColumn.test(column) && !getHiddenColumns().contains(column);
    }

    private ColumnRangeSummary summarizePaths(Column column) {
        double rowsPerByte = estimateRowsPerByte();
        return pathSummaries.computeIfAbsent(column, _ -> {
            ColumnRangeSummary summary = new ColumnRangeSummary(column.type());
            int start = 0;
            for (int end = 1; end <= files.size(); end++) {
                FileEntry first = files.get(start);
                if (end == files.size() || !TableDirectory.haveSameParent(first, files.get(end))) {
                    Value value = schema.directory().getPartition(first).getValue(column, first);
                    long rowCount = (long) Math.ceil(rowsPerByte * sumSizes(files.subList(start, end)));
                    summary.addPart(ColumnRange.of(value), rowCount, Value.isNull(value) ? rowCount : 0);
                    start = end;
                }
            }
            return summary;
        });
    }

    private double estimateRowsPerByte() {
        if (rowCounts != null) {
            return (double) indexedRowCount / Math.max(1, sizeBytes);
        }
        long sampledRowCount = loadSample().getRowCount();
        return sampledRowCount == 0 ? DEFAULT_ROWS_PER_BYTE : (double) sampledRowCount / sumSizes(sampledFiles);
    }

    private ParquetTable loadSample() {
        return selections.loadTable(schema, sampledFiles);
    }

    /** Returns evenly spaced files. */
    private static List<FileEntry> sampleFiles(List<FileEntry> files) {
        int count = Math.min(files.size(), SAMPLED_FILE_COUNT);
        return IntStream.range(0, count)
                .mapToObj(index -> files.get((int) ((2L * index + 1) * files.size() / (2L * count))))
                .toList();
    }

    private static long sumSizes(List<FileEntry> files) {
        return files.stream().mapToLong(FileEntry::sizeBytes).sum();
    }

    @Override
    public FileListing listColumnarFiles() {
        unreadableFiles.requireEmpty();
        return schema.directory().listColumnarFiles(getColumns(), isPathColumn, files);
    }
}
