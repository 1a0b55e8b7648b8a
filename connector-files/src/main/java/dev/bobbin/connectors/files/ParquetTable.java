package dev.bobbin.connectors.files;

import dev.bobbin.connectors.files.ParquetFormat.ParquetFile;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.RowGroupSource;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.CountedTable;
import dev.bobbin.spi.SplitListing;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.scan.RangePruner;
import dev.bobbin.spi.statistics.ColumnRangeSummary;
import dev.bobbin.spi.statistics.ColumnSample;
import dev.bobbin.spi.statistics.TableSampler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A fixed list of Parquet files. */
final class ParquetTable extends CountedTable implements TableContents {
    /** A lower bound for the size estimate, since decoding a row costs CPU time however well it compresses. */
    private static final int MIN_BYTES_PER_ROW = 2;

    private record FileRowGroup(ParquetFile file, ParquetFooter.RowGroup rowGroup) {}

    private final TableDirectory directory;
    private final SchemaUnion schema;
    private final UnreadableFiles unreadableFiles;
    private final List<ParquetFile> files;

    private final TableSampler sampler;
    private final Map<Column, ColumnStatistics> statistics = new ConcurrentHashMap<>();

    ParquetTable(
            FileStorage storage,
            TableDirectory directory,
            List<Column> columns,
            SchemaUnion schema,
            List<ParquetFile> files,
            UnreadableFiles unreadableFiles) {

        List<FileRowGroup> rowGroups = files.stream()
                .flatMap(file -> file.footer().rowGroups().stream().map(group -> new FileRowGroup(file, group)))
                .toList();
        super(
                columns,
                rowGroups.stream()
                        .mapToLong(group -> group.rowGroup().rowCount())
                        .sum());
        this.directory = directory;
        this.files = files;
        this.schema = schema;
        this.unreadableFiles = unreadableFiles;
        sampler = new TableSampler(rowGroups.size(), index -> toSamplePart(storage, rowGroups.get(index)));
    }

    private static TableSampler.Part toSamplePart(FileStorage storage, FileRowGroup group) {
        return new TableSampler.Part(group.rowGroup().rowCount(), column -> {
            List<ColumnBinding> bindings = group.file().bindColumns(List.of(column));
            return new RowGroupSource(storage.openFile(group.file().entry()), group.rowGroup(), bindings);
        });
    }

    @Override
    public boolean hasExactRowCount() {
        return unreadableFiles.isEmpty();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        ColumnSample sample = sampler.getSample(column);
        return statistics.computeIfAbsent(column, _ -> summarizeFooters(column).estimateStatistics(sample));
    }

    private ColumnRangeSummary summarizeFooters(Column column) {
        ColumnRangeSummary summary = new ColumnRangeSummary(column.type());
        for (ParquetFile file : files) {
            ColumnBinding binding = file.bindColumns(List.of(column)).getFirst();
            for (ParquetFooter.RowGroup group : file.footer().rowGroups()) {
                summary.addPart(binding.getRange(group), group.rowCount(), binding.getNullCount(group));
            }
        }
        return summary;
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
    public List<Split> listSplits(Session session, List<Column> scannedColumns, Expression filter) {
        PartitionPruner partitionPruner = new PartitionPruner(filter, session);
        unreadableFiles.requirePruned(directory, partitionPruner, scannedColumns);
        scannedColumns.forEach(schema::requireCommonType);
        RangePruner pruner = RangePruner.compile(filter);
        List<Split> splits = new ArrayList<>();
        for (ParquetFile file : files) {
            List<ColumnBinding> bindings = file.bindColumns(scannedColumns);
            if (!partitionPruner.mayMatch(column -> bindings.get(column).findConstant())) {
                continue;
            }
            List<ParquetFooter.RowGroup> groups = file.footer().rowGroups();
            for (int index = 0; index < groups.size(); index++) {
                ParquetFooter.RowGroup group = groups.get(index);
                if (pruner.mayMatch(column -> bindings.get(column).getRange(group))) {
                    ParquetFormat.RowGroupSplit target =
                            new ParquetFormat.RowGroupSplit(directory.toDataFile(file.entry()), index);
                    SplitListing.reportSplits(1);
                    splits.add(new Split(
                            group.getSizeBytes(),
                            estimateReadSizeBytes(group, bindings),
                            group.rowCount(),
                            RecordCodec.encode(target)));
                }
            }
        }
        return splits;
    }

    private static long estimateReadSizeBytes(ParquetFooter.RowGroup group, List<ColumnBinding> bindings) {
        long columnBytes = bindings.stream()
                .mapToLong(binding -> binding.getMaxSizeBytes(group))
                .sum();
        return Math.min(group.getSizeBytes(), columnBytes + MIN_BYTES_PER_ROW * group.rowCount());
    }
}
