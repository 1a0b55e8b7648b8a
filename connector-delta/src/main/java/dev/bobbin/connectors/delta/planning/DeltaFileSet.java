package dev.bobbin.connectors.delta.planning;

import dev.bobbin.connectors.delta.scan.DeltaFile;
import dev.bobbin.connectors.delta.scan.DeltaParquetFile;
import dev.bobbin.connectors.delta.scan.DeltaSplit;
import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.ColumnarFile;
import dev.bobbin.formats.text.RowRange;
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
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some files of one version. If they are few, their footers give the row count, bounds and a split for each row group. Otherwise only a sample
 * of them is opened, ranges come from the log, and splits are byte ranges. Samples and ranges include deleted rows.
 */
final class DeltaFileSet {
    static final int MAX_FOOTER_COUNT = 2000;
    private static final int SAMPLED_FILE_COUNT = 16;
    private static final long SPLIT_BYTES = 128 << 20;

    private final FileStorage storage;
    private final DeltaSchema schema;
    private final List<OpenedFile> versionedFiles;
    private final List<LoggedFile> files;
    private final List<DeltaParquetFile> openedFiles;
    private final boolean hasUnreadableFile;
    private final double rowsPerByte;
    private final long rowCount;
    private final TableSampler sampler;
    private final Map<Column, ColumnRangeSummary> summaries = new ConcurrentHashMap<>();
    private final Map<Column, ColumnStatistics> statistics = new ConcurrentHashMap<>();

    /** A {@link System#nanoTime} at or after which the storage had the versions of the opened files. */
    private volatile long checkNanos;

    private record OpenedFile(DeltaParquetFile file, String version) {}

    /** @param startNanos the {@link System#nanoTime} before which an overwritten file must be noticed */
    DeltaFileSet(
            FileStorage storage, FooterCache footers, DeltaSchema schema, List<LoggedFile> files, long startNanos) {
        this.storage = storage;
        checkNanos = startNanos;
        this.schema = schema;
        this.files = files;
        int count = files.size() <= MAX_FOOTER_COUNT ? files.size() : SAMPLED_FILE_COUNT;
        List<DeltaFile> selected = IntStream.range(0, count)
                .mapToObj(index ->
                        files.get((int) ((long) index * files.size() / count)).file())
                .toList();
        versionedFiles = ColumnarFile.loadReadableFiles(
                schema.location(),
                selected,
                file -> {
                    FooterCache.CurrentFile current =
                            footers.getCurrentFile(storage, file.entry(), file.modificationMillis(), startNanos);
                    return new OpenedFile(new DeltaParquetFile(schema, file, current.footer()), current.version());
                },
                opened -> FooterCache.estimateSizeBytes(opened.file().footer()));
        openedFiles = versionedFiles.stream().map(OpenedFile::file).toList();
        hasUnreadableFile = openedFiles.size() < count;
        long openedRowCount =
                openedFiles.stream().mapToLong(DeltaParquetFile::countLiveRows).sum();
        rowsPerByte = (double) openedRowCount
                / Math.max(
                        1,
                        openedFiles.stream()
                                .mapToLong(file -> file.entry().sizeBytes())
                                .sum());
        rowCount = hasAllFooters()
                ? openedRowCount
                : files.stream().mapToLong(this::estimateRowCount).sum();
        List<TableSampler.Part> parts = openedFiles.stream()
                .flatMap(file -> file.footer().rowGroups().stream().map(group -> file.createSamplePart(storage, group)))
                .toList();
        sampler = new TableSampler(parts.size(), parts::get);
    }

    /** Returns false if an opened file was overwritten or removed before {@code startNanos}. It costs one request for each. */
    boolean isCurrent(long startNanos) {
        if (checkNanos - startNanos < 0) {
            long nowNanos = System.nanoTime();
            List<Boolean> matches = ColumnarFile.loadReadableFiles(
                    schema.location(),
                    versionedFiles,
                    opened -> opened.version()
                            .equals(FooterCache.fetchVersion(
                                    storage, opened.file().entry())),
                    _ -> 0);
            if (matches.size() < versionedFiles.size() || matches.contains(false)) {
                return false;
            }
            checkNanos = nowNanos;
        }
        return true;
    }

    private long estimateRowCount(LoggedFile logged) {
        return Math.max(1, Math.round(rowsPerByte * logged.file().entry().sizeBytes()));
    }

    /** Returns the estimated heap size, or empty if a file was unreadable, which a later query should try again. */
    OptionalLong findCacheableBytes() {
        return hasUnreadableFile
                ? OptionalLong.empty()
                : OptionalLong.of(
                        files.stream().mapToLong(LoggedFile::estimateHeapBytes).sum()
                                + openedFiles.stream()
                                        .mapToLong(file -> FooterCache.estimateSizeBytes(file.footer()))
                                        .sum());
    }

    long getRowCount() {
        return rowCount;
    }

    boolean hasAllFooters() {
        return openedFiles.size() == files.size();
    }

    Batch getSample(List<Column> columns) {
        return sampler.getRows(columns);
    }

    ColumnStatistics getColumnStatistics(Column column) {
        ColumnSample sample = sampler.getSample(column);
        return statistics.computeIfAbsent(column, _ -> getSummary(column).estimateStatistics(sample));
    }

    Optional<ColumnBounds> findColumnBounds(Column column) {
        return getSummary(column).findBounds();
    }

    private ColumnRangeSummary getSummary(Column column) {
        return summaries.computeIfAbsent(
                column,
                _ -> hasAllFooters()
                        ? ColumnarFile.summarizeFooters(openedFiles, column)
                        : summarizePartitionValues(column));
    }

    private ColumnRangeSummary summarizePartitionValues(Column column) {
        ColumnRangeSummary summary = new ColumnRangeSummary(column.type());
        files.forEach(logged -> summary.addPart(
                logged.file().findConstant(schema, column).map(ColumnRange::of).orElse(ColumnRange.UNKNOWN),
                estimateRowCount(logged),
                -1));
        return summary;
    }

    Stream<ListedSplit> streamSplits(Session session, List<Column> columns, Expression filter) {
        PartitionPruner partitionPruner = new PartitionPruner(filter, session);
        RangePruner rangePruner = RangePruner.compile(filter);
        if (!hasAllFooters()) {
            List<LoggedFile> matching = files.stream()
                    .filter(logged ->
                            partitionPruner.mayMatch(column -> logged.file().findConstant(schema, columns.get(column)))
                                    && rangePruner.mayMatch(logged.createRangeReader(schema, columns)))
                    .toList();
            return SplitPacker.packIfMany(
                    matching.stream().flatMap(this::divideFile),
                    matching.size(),
                    matching.stream()
                            .mapToLong(logged -> logged.file().entry().sizeBytes())
                            .sum());
        }
        return openedFiles.stream()
                .flatMap(file ->
                        file
                                .listSplits(columns, partitionPruner, rangePruner, index -> encodeRowGroup(file, index))
                                .stream()
                                .map(listed -> file.file().deletionVector() == null
                                        ? listed
                                        : new ListedSplit(listed.split(), 0)));
    }

    private static byte[] encodeRowGroup(DeltaParquetFile file, int index) {
        long offset = file.footer().rowGroups().get(index).getOffset();
        return RecordCodec.encode(new DeltaSplit(
                file.file(), new RowRange(offset, offset + 1), file.footer().contentHash()));
    }

    private Stream<ListedSplit> divideFile(LoggedFile logged) {
        return ColumnarFile.divideBytes(
                logged.file().entry().sizeBytes(),
                SPLIT_BYTES,
                rowsPerByte,
                range -> RecordCodec.encode(new DeltaSplit(logged.file(), range, null)));
    }
}
