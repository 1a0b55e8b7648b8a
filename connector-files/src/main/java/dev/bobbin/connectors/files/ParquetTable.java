package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.type.PrimitiveTypes;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.formats.table.ColumnarTable;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.CountedTable;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.scan.RangePruner;
import dev.bobbin.spi.split.SplitSource;
import dev.bobbin.spi.statistics.ColumnSample;
import dev.bobbin.spi.statistics.TableSampler;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A fixed list of Parquet files with their footers. A split is one row group. */
final class ParquetTable extends CountedTable implements TableContents, ColumnarTable {
    private record FileRowGroup(ParquetFile file, ParquetFooter.RowGroup rowGroup) {}

    /** A smaller selection of partitions shares the table's sample, since its own would cost nearly as much as its scan. */
    private static final int MIN_RESAMPLED_ROW_GROUP_COUNT = 256;

    private static final int MAX_CACHED_SELECTION_COUNT = 4;

    private final FileStorage storage;
    private final TableDirectory directory;
    private final ParquetSchema schema;
    private final UnreadableFiles unreadableFiles;
    private final List<ParquetFile> files;

    private final TableSampler sampler;
    private final Cache<BitSet, ParquetTable> selections = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_SELECTION_COUNT)
            .softValues()
            .build();
    private final Map<Column, ColumnStatistics> statistics = new ConcurrentHashMap<>();
    private final Map<Column, Optional<ColumnBounds>> bounds = new ConcurrentHashMap<>();

    ParquetTable(FileStorage storage, ParquetSchema schema, List<ParquetFile> files, UnreadableFiles unreadableFiles) {
        this(storage, schema, files, unreadableFiles, null);
    }

    /** @param parent the table from which {@code files} were selected */
    private ParquetTable(
            FileStorage storage,
            ParquetSchema schema,
            List<ParquetFile> files,
            UnreadableFiles unreadableFiles,
            @Nullable ParquetTable parent) {
        List<FileRowGroup> rowGroups = files.stream()
                .flatMap(file -> file.footer().rowGroups().stream().map(group -> new FileRowGroup(file, group)))
                .toList();
        super(
                schema.columns(),
                rowGroups.stream()
                        .mapToLong(group -> group.rowGroup().rowCount())
                        .sum());
        directory = schema.directory();
        this.files = files;
        this.schema = schema;
        this.unreadableFiles = unreadableFiles;
        this.storage = storage;
        TableSampler ownSampler = new TableSampler(
                rowGroups.size(),
                index -> rowGroups
                        .get(index)
                        .file()
                        .createSamplePart(storage, rowGroups.get(index).rowGroup()));
        sampler = parent == null || rowGroups.size() >= MIN_RESAMPLED_ROW_GROUP_COUNT
                ? ownSampler
                : ownSampler.borrowSamples(parent.sampler, column -> !isPathColumn(column));
    }

    /** Applies the conjuncts that each file's path decides. */
    @Override
    public Optional<FilterResult<TableContents>> applyFilter(Session session, Pushdown.Selection filter) {
        PathFilter pathFilter =
                new PathFilter(session, directory, filter.columns(), filter.predicate(), this::isPathColumn);
        if (pathFilter.getPredicate().equals(Expression.TRUE) || !unreadableFiles.isEmpty()) {
            return Optional.empty();
        }
        filter.columns().forEach(schema::requireCommonType);
        return pathFilter
                .selectFiles(Lists.transform(files, ParquetFile::entry))
                .map(selected -> new FilterResult<>(
                        selected.cardinality() == files.size() ? this : selections.get(selected, this::selectFiles),
                        pathFilter.getPredicate()));
    }

    private ParquetTable selectFiles(BitSet indexes) {
        return new ParquetTable(
                storage, schema, indexes.stream().mapToObj(files::get).toList(), unreadableFiles, this);
    }

    long estimateHeapBytes() {
        return files.stream().mapToLong(ParquetFile::estimateHeapBytes).sum();
    }

    /** Returns the part of the files' bytes that a scan of {@code scannedColumns} reads. */
    double estimateReadFraction(List<Column> scannedColumns) {
        long readBytes = 0;
        long totalBytes = 0;
        for (ParquetFile file : files) {
            List<ColumnBinding> bindings = file.bindColumns(scannedColumns.stream()
                    .filter(column -> file.findField(column).isPresent())
                    .toList());
            for (ParquetFooter.RowGroup group : file.footer().rowGroups()) {
                readBytes += ColumnarFile.estimateReadBytes(group, bindings);
                totalBytes += group.getSizeBytes();
            }
        }
        return totalBytes == 0 ? 1 : (double) readBytes / totalBytes;
    }

    /** Returns the part of the row groups that the statistics of stored columns leave for {@code filter}. */
    double measureMatchFraction(List<Column> filterColumns, Expression filter) {
        RangePruner pruner = RangePruner.compile(filter);
        return files.stream()
                .flatMap(file -> file.footer().rowGroups().stream()
                        .map(group -> pruner.mayMatch(index -> file.findField(filterColumns.get(index))
                                .map(field -> new ColumnBinding.Stored(filterColumns.get(index), field).getRange(group))
                                .orElse(ColumnRange.UNKNOWN))))
                .mapToInt(mayMatch -> mayMatch ? 1 : 0)
                .average()
                .orElse(1);
    }

    ColumnSample getColumnSample(Column column) {
        return sampler.getSample(column);
    }

    /** Numbers and text are refused only if they are converted to another type, and dates also if their calendar is unknown. */
    @Override
    public boolean canRefuseValues(Column column) {
        boolean isPlain = Types.isNumeric(column.type())
                || Types.isText(column.type())
                || column.type() == SimpleType.BOOLEAN
                || column.type() == SimpleType.DATE;
        return files.stream()
                .anyMatch(file -> file.findField(column)
                        .filter(field -> !(isPlain
                                && field instanceof ParquetField.Primitive stored
                                && column.type().equals(PrimitiveTypes.getType(stored.element()))
                                && (column.type() != SimpleType.DATE || hasKnownCalendar(file, stored))))
                        .isPresent());
    }

    private static boolean hasKnownCalendar(ParquetFile file, ParquetField.Primitive field) {
        return file.footer().rowGroups().stream()
                .allMatch(group -> group.chunks().get(field.leafIndex()).calendar() != WriterCalendar.UNKNOWN);
    }

    @Override
    public boolean isPathColumn(Column column) {
        return files.stream().allMatch(file -> file.findField(column).isEmpty());
    }

    @Override
    public boolean hasExactRowCount() {
        return unreadableFiles.isEmpty();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        ColumnSample sample = sampler.getSample(column);
        return statistics.computeIfAbsent(
                column, _ -> ColumnarFile.summarizeFooters(files, column).estimateStatistics(sample));
    }

    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        return bounds.computeIfAbsent(
                column, _ -> ColumnarFile.summarizeFooters(files, column).findBounds());
    }

    @Override
    public Map<List<Integer>, String> getOrderErrors(Column column) {
        return schema.getOrderErrors(column);
    }

    @Override
    public List<Column> getHiddenColumns() {
        return directory.getHiddenColumns();
    }

    @Override
    public Batch getSample(List<Column> sampledColumns) {
        return sampler.getRows(sampledColumns);
    }

    @Override
    public boolean canReadFields() {
        return true;
    }

    @Override
    public SplitSource openSplitSource(Session session, List<Column> scannedColumns, Expression filter) {
        PartitionPruner partitionPruner = new PartitionPruner(filter, session);
        unreadableFiles.requirePruned(directory, partitionPruner, scannedColumns);
        scannedColumns.forEach(schema::requireCommonType);
        RangePruner pruner = RangePruner.compile(filter);
        return SplitSource.of(files.stream()
                .flatMap(file -> file
                        .listSplits(
                                scannedColumns,
                                partitionPruner,
                                pruner,
                                index -> RecordCodec.encode(new ParquetSplit.RowGroupSplit(
                                        directory.toDataFile(file.entry()),
                                        file.footer().contentHash(),
                                        index)))
                        .stream()));
    }

    @Override
    public FileListing listColumnarFiles() {
        unreadableFiles.requireEmpty();
        return directory.listColumnarFiles(
                getColumns(), this::isPathColumn, Lists.transform(files, ParquetFile::entry));
    }
}
