package dev.bobbin.connectors.delta.planning;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.type.ValueConverter;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.HiddenColumns;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.scan.RangePruner;
import dev.bobbin.spi.split.SplitSource;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One query's view of a version of a table, or of some of its files. The log is replayed when the files are first needed. */
public final class DeltaTable implements TableContents {
    private static final int BYTES_PER_LOG_FILE = 500;
    private static final int LIMIT_FILE_COUNT = 16;

    private record VersionKey(
            FileStorage storage,
            HashCode listingHash,
            @Nullable TableVersion version) {}

    private record FilesKey(VersionKey version) {}

    private record SelectionKey(VersionKey version, BitSet fileIndexes) {}

    private record Source(
            DeltaCache cache,
            FooterCache footers,
            VersionKey key,
            DeltaLog.Version version,
            Supplier<List<LoggedFile>> files,
            long startNanos) {}

    private final Source source;
    private final Supplier<BitSet> fileIndexes;
    private final Supplier<DeltaFileSet> fileSet;

    private DeltaTable(Source source, Supplier<BitSet> fileIndexes) {
        this.source = source;
        this.fileIndexes = fileIndexes;
        fileSet = Suppliers.memoize(() -> source.cache()
                .loadValue(
                        new SelectionKey(source.key(), fileIndexes.get()),
                        () -> new DeltaFileSet(
                                source.key().storage(),
                                source.footers(),
                                source.version().schema(),
                                fileIndexes.get().stream()
                                        .mapToObj(source.files().get()::get)
                                        .toList(),
                                source.startNanos()),
                        DeltaFileSet::findCacheableBytes,
                        cached -> cached.isCurrent(source.startNanos())));
    }

    /** @param requested null for the latest version */
    public static DeltaTable load(
            DeltaCache cache, FooterCache footers, DeltaLog log, @Nullable TableVersion requested) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        log.logFiles().forEach(file -> hasher.putUnencodedChars(file.toString()));
        VersionKey key = new VersionKey(log.storage(), hasher.hash(), requested);
        DeltaLog.Version version = cache.loadValue(
                key,
                () -> log.readVersion(requested),
                _ -> OptionalLong.of((long) BYTES_PER_LOG_FILE * log.logFiles().size()));
        Supplier<List<LoggedFile>> files = Suppliers.memoize(() -> cache.loadValue(
                new FilesKey(key),
                version.files(),
                loaded -> OptionalLong.of(
                        loaded.stream().mapToLong(LoggedFile::estimateHeapBytes).sum())));
        return new DeltaTable(
                new Source(cache, footers, key, version, files, System.nanoTime()),
                () -> toBitSet(IntStream.range(0, files.get().size())));
    }

    private static BitSet toBitSet(IntStream indexes) {
        return indexes.collect(BitSet::new, BitSet::set, BitSet::or);
    }

    public DeltaSchema getSchema() {
        return source.version().schema();
    }

    public TableDefinition getDefinition() {
        return source.version().definition();
    }

    @Override
    public List<Column> getColumns() {
        return getSchema().columns();
    }

    @Override
    public List<Column> getHiddenColumns() {
        return getColumns().stream().anyMatch(column -> column.name().equals(HiddenColumns.PATH.name()))
                ? List.of()
                : List.of(HiddenColumns.PATH);
    }

    /** Prunes files by their partition values and statistics. The filter is applied only if the partition values decide all of it. */
    @Override
    public Optional<FilterResult<TableContents>> applyFilter(Session session, Pushdown.Selection filter) {
        List<LoggedFile> files = source.files().get();
        PartitionPruner partitionPruner = new PartitionPruner(filter.predicate(), session);
        RangePruner rangePruner = RangePruner.compile(filter.predicate());
        IntFunction<IntFunction<Optional<Value>>> constants = index -> column -> files.get(index)
                .file()
                .findConstant(getSchema(), filter.columns().get(column));
        BitSet candidates = fileIndexes.get();
        BitSet partitions =
                toBitSet(candidates.stream().filter(index -> partitionPruner.mayMatch(constants.apply(index))));
        if (!filter.predicate().equals(Expression.TRUE)
                && partitions.stream().allMatch(index -> partitionPruner.alwaysMatches(constants.apply(index)))) {
            return Optional.of(new FilterResult<>(new DeltaTable(source, () -> partitions), filter.predicate()));
        }
        // The footers of a few files prune as well, and all filters share them and their sample.
        BitSet selected = partitions.cardinality() <= DeltaFileSet.MAX_FOOTER_COUNT
                ? partitions
                : toBitSet(partitions.stream().filter(index -> {
                    ThreadControl.yieldIfNeeded();
                    return rangePruner.mayMatch(files.get(index).createRangeReader(getSchema(), filter.columns()));
                }));
        return selected.equals(candidates)
                ? Optional.empty()
                : Optional.of(new FilterResult<>(new DeltaTable(source, () -> selected), Expression.TRUE));
    }

    /** Takes the first files, if their footers prove that they have enough rows. */
    @Override
    public Optional<TableContents> applyLimit(Pushdown.RowLimit limit) {
        BitSet candidates = fileIndexes.get();
        if (candidates.cardinality() <= LIMIT_FILE_COUNT) {
            return Optional.empty();
        }
        DeltaTable first =
                new DeltaTable(source, () -> toBitSet(candidates.stream().limit(LIMIT_FILE_COUNT)));
        return first.hasExactRowCount() && first.getRowCount() >= limit.rowCount()
                ? Optional.of(first)
                : Optional.empty();
    }

    @Override
    public boolean canRefuseValues(Column column) {
        return !isPathColumn(column) && ValueConverter.canRefuseValues(column.type());
    }

    @Override
    public boolean isPathColumn(Column column) {
        return getSchema().partitionColumns().contains(column)
                || getHiddenColumns().contains(column);
    }

    @Override
    public boolean isSnapshot() {
        return true;
    }

    @Override
    public long getRowCount() {
        return fileSet.get().getRowCount();
    }

    @Override
    public boolean hasExactRowCount() {
        return fileSet.get().hasAllFooters();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        return fileSet.get().getColumnStatistics(column);
    }

    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        return fileSet.get().findColumnBounds(column);
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return fileSet.get().getSample(columns);
    }

    @Override
    public boolean canReadFields() {
        return true;
    }

    @Override
    public SplitSource openSplitSource(Session session, List<Column> columns, Expression filter) {
        return SplitSource.of(fileSet.get().streamSplits(session, columns, filter));
    }
}
