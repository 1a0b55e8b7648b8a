package dev.bobbin.connectors.hive.planning;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.bobbin.connectors.hive.scan.HiveColumnarFile;
import dev.bobbin.connectors.hive.scan.HiveFile;
import dev.bobbin.connectors.hive.scan.HiveTextReader;
import dev.bobbin.connectors.hive.schema.HiveSchema;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.metastore.StoredSize;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.scan.RangePruner;
import dev.bobbin.spi.split.ListedSplit;
import dev.bobbin.spi.split.SplitPacker;
import dev.bobbin.spi.statistics.ColumnRangeSummary;
import dev.bobbin.spi.statistics.ColumnSample;
import dev.bobbin.spi.statistics.TableSampler;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of some partitions. If they are few and columnar, their footers give exact counts, bounds and a split for each row group.
 * Otherwise only a sample of them is opened, row counts come from the metastore or from that sample, and splits are byte ranges.
 */
final class HiveFileSet {
    /** The heap of a file's entry. */
    static final int BYTES_PER_FILE = 400;

    private static final int MAX_FOOTER_COUNT = 10_000;
    private static final int SAMPLED_FILE_COUNT = 16;
    private static final long COLUMNAR_SPLIT_BYTES = 128 << 20;
    private static final long TEXT_SPLIT_BYTES = 16 << 20;

    private record InspectedFile(
            HiveFile file, @Nullable HiveColumnarFile columnar, List<TableSampler.Part> parts, long rowCount) {
        long estimateHeapBytes() {
            return columnar == null ? 0 : FooterCache.estimateSizeBytes(columnar.footer());
        }
    }

    private final HiveSchema schema;
    private final List<HiveFile> files;
    private final TableSampler sampler;
    private final long rowCount;
    private final long heapBytes;
    private final boolean hasUnreadableFile;
    private final Map<Column, ColumnStatistics> statistics = new ConcurrentHashMap<>();
    private final Map<Column, Optional<ColumnBounds>> bounds = new ConcurrentHashMap<>();

    /** Is null unless it has all files. */
    private final @Nullable List<HiveColumnarFile> columnarFiles;

    HiveFileSet(FileStorage storage, FooterCache footers, HiveSchema schema, List<ListedPartition> partitions) {
        this.schema = schema;
        List<HiveFile> allFiles = partitions.stream()
                .flatMap(partition -> partition.bindFiles(storage, schema).stream())
                .toList();
        files = allFiles;
        boolean readsAllFooters = files.size() <= MAX_FOOTER_COUNT
                && files.stream().allMatch(file -> file.format().format().isColumnar());
        int count = readsAllFooters ? files.size() : Math.min(files.size(), SAMPLED_FILE_COUNT);
        List<InspectedFile> inspected = ColumnarFile.loadReadableFiles(
                schema.location(),
                IntStream.range(0, count)
                        .mapToObj(index -> allFiles.get((int) ((long) index * allFiles.size() / count)))
                        .toList(),
                file -> inspectFile(storage, footers, file),
                InspectedFile::estimateHeapBytes);
        hasUnreadableFile = inspected.size() < count;
        columnarFiles = readsAllFooters && !hasUnreadableFile
                ? inspected.stream()
                        .map(file -> requireNonNull(file.columnar()))
                        .toList()
                : null;
        long inspectedRowCount =
                inspected.stream().mapToLong(InspectedFile::rowCount).sum();
        double rowsPerByte = (double) inspectedRowCount
                / Math.max(
                        1,
                        inspected.stream()
                                .mapToLong(file -> file.file().entry().sizeBytes())
                                .sum());
        rowCount = columnarFiles != null
                ? inspectedRowCount
                : partitions.stream()
                        .mapToLong(partition -> estimateRowCount(partition, rowsPerByte))
                        .sum();
        heapBytes = (long) BYTES_PER_FILE * (files.size() + partitions.size())
                + inspected.stream().mapToLong(InspectedFile::estimateHeapBytes).sum();
        List<TableSampler.Part> parts =
                inspected.stream().flatMap(file -> file.parts().stream()).toList();
        sampler = new TableSampler(parts.size(), parts::get);
    }

    private static InspectedFile inspectFile(FileStorage storage, FooterCache footers, HiveFile file) {
        if (!file.format().format().isColumnar()) {
            HiveTextReader.Head head = new HiveTextReader(storage, file).inspectHead();
            return new InspectedFile(file, null, List.of(head.rows()), head.estimatedRowCount());
        }
        HiveColumnarFile columnar = new HiveColumnarFile(file, footers.getRetainedFooter(storage, file.entry()));
        List<ParquetFooter.RowGroup> groups = columnar.footer().rowGroups();
        return new InspectedFile(
                file,
                columnar,
                Lists.transform(groups, group -> columnar.createSamplePart(storage, group)),
                groups.stream().mapToLong(ParquetFooter.RowGroup::rowCount).sum());
    }

    /** A stored count is scaled to the current size of the files, since it may be stale. */
    private static long estimateRowCount(ListedPartition partition, double sampledRowsPerByte) {
        StoredSize stored = partition.storedSize();
        double rowsPerByte =
                stored.rowCount() > 0 ? (double) stored.rowCount() / stored.sizeBytes() : sampledRowsPerByte;
        return Math.round(rowsPerByte
                * partition.files().stream().mapToDouble(FileEntry::sizeBytes).sum());
    }

    long getRowCount() {
        return rowCount;
    }

    boolean hasAllFooters() {
        return columnarFiles != null;
    }

    boolean hasUnreadableFile() {
        return hasUnreadableFile;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    Batch getSample(List<Column> columns) {
        return sampler.getRows(columns);
    }

    ColumnStatistics getColumnStatistics(Column column) {
        ColumnSample sample = sampler.getSample(column);
        return statistics.computeIfAbsent(
                column,
                _ -> summarizeRanges(column)
                        .map(summary -> summary.estimateStatistics(sample))
                        .orElseGet(() -> sample.estimateStatistics(rowCount)));
    }

    Optional<ColumnBounds> findColumnBounds(Column column) {
        return bounds.computeIfAbsent(column, _ -> summarizeRanges(column).flatMap(ColumnRangeSummary::findBounds));
    }

    private Optional<ColumnRangeSummary> summarizeRanges(Column column) {
        if (columnarFiles != null) {
            return Optional.of(ColumnarFile.summarizeFooters(columnarFiles, column));
        }
        if (!schema.partitionColumns().contains(column)) {
            return Optional.empty();
        }
        ColumnRangeSummary summary = new ColumnRangeSummary(column.type());
        long fileRowCount = Math.ceilDiv(rowCount, files.size());
        for (HiveFile file : files) {
            Value value = file.findConstant(column).orElseThrow();
            summary.addPart(ColumnRange.of(value), fileRowCount, Value.isNull(value) ? fileRowCount : 0);
        }
        return Optional.of(summary);
    }

    Stream<ListedSplit> streamSplits(Session session, List<Column> columns, Expression filter) {
        PartitionPruner partitionPruner = new PartitionPruner(filter, session);
        if (columnarFiles == null) {
            double rowsPerByte = rowCount
                    / files.stream()
                            .mapToDouble(file -> (double) file.entry().sizeBytes())
                            .sum();
            List<HiveFile> matching = files.stream()
                    .filter(file -> partitionPruner.mayMatch(column -> file.findConstant(columns.get(column))))
                    .toList();
            return SplitPacker.packIfMany(
                    matching.stream().flatMap(file -> divideFile(file, columns, rowsPerByte)),
                    matching.size(),
                    matching.stream()
                            .mapToLong(file -> file.entry().sizeBytes())
                            .sum());
        }
        RangePruner rangePruner = RangePruner.compile(filter);
        return columnarFiles.stream()
                .flatMap(file -> file
                        .listSplits(columns, partitionPruner, rangePruner, index -> {
                            long offset = file.footer().rowGroups().get(index).getOffset();
                            return file.file().encodeSplit(schema, columns, new RowRange(offset, offset + 1));
                        })
                        .stream());
    }

    private Stream<ListedSplit> divideFile(HiveFile file, List<Column> columns, double rowsPerByte) {
        long splitBytes = file.format().format().isColumnar() ? COLUMNAR_SPLIT_BYTES : TEXT_SPLIT_BYTES;
        return ColumnarFile.divideBytes(
                file.entry().sizeBytes(),
                file.isSplittable() ? splitBytes : Long.MAX_VALUE,
                rowsPerByte,
                range -> file.encodeSplit(schema, columns, range));
    }
}
