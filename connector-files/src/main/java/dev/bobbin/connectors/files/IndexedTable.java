package dev.bobbin.connectors.files;

import com.google.common.base.Suppliers;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.io.PlanningSlot;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.split.SplitSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One query's view of a large Parquet table. Its columns come from a {@link SchemaIndex}. A filter or a limit lists only the directories
 * that it needs, and any other use lists all. A listing that contradicts the columns fails with {@code FILE_CHANGED}, after which
 * {@link CachedSchemas} plans the statement again.
 */
final class IndexedTable implements TableContents {
    private static final int LIMIT_FILE_COUNT_GROWTH = 16;

    private record Listing(DirectoryFilter filter, List<FileEntry> files) {}

    /** All scans of the table in one query must see the same version of a directory. */
    private final List<Listing> earlierListings = new ArrayList<>();

    private final TableLoader loader;
    private final TablePath path;
    private final SchemaIndex index;
    private final @Nullable List<FileEntry> listing;
    private final TableLoader.ListedTable definition;
    private final Supplier<ParquetTable> wholeTable;

    /** @param listing the table's files, if this query has already listed them all */
    IndexedTable(TableLoader loader, TablePath path, SchemaIndex index, @Nullable List<FileEntry> listing) {
        this.loader = loader;
        this.path = path;
        this.index = index;
        this.listing = listing;
        definition =
                loader.loadSubset(path, index.listDefiningFiles(), List.of()).orElseThrow();
        wholeTable =
                Suppliers.memoize(() -> checkColumns(loader.loadTable(path, listFiles(DirectoryFilter.INCLUDE_ALL))));
    }

    Table bindSession(Session session) {
        return new StoredTable(definition.handle(), this, session);
    }

    @Override
    public List<Column> getColumns() {
        return definition.contents().getColumns();
    }

    @Override
    public List<Column> getHiddenColumns() {
        return definition.contents().getHiddenColumns();
    }

    @Override
    public Optional<FilterResult<TableContents>> applyFilter(Session session, Pushdown.Selection filter) {
        List<Column> columns = filter.columns();
        ParquetTable sources = (ParquetTable) definition.contents();
        Expression partitionFilter =
                Expressions.combineConjuncts(Expressions.splitConjuncts(filter.predicate()).stream()
                        .filter(conjunct -> Expressions.getReferencedColumns(conjunct).stream()
                                .mapToObj(columns::get)
                                .allMatch(column -> sources.isPathColumn(column)
                                        && !getHiddenColumns().contains(column)))
                        .toList());
        List<Column> keys = Expressions.getReferencedColumns(partitionFilter).stream()
                .mapToObj(columns::get)
                .toList();
        if (keys.isEmpty()) {
            return wholeTable.get().applyFilter(session, filter);
        }
        PartitionPruner pruner = new PartitionPruner(partitionFilter, session);
        Set<Column> indexedTypes = index.sources().files().stream()
                .flatMap(file -> sources.getPartition(file).inferOwnTypes().stream())
                .collect(Collectors.toSet());
        List<FileEntry> files = listFiles(directory -> {
            FileEntry entry = new FileEntry(index.location() + "/" + directory, 0, "");
            PartitionPath partition = sources.getPartition(entry);
            // A value of another type may change the column's type, so it prunes nothing.
            Set<String> typedNames = partition.inferOwnTypes().stream()
                    .filter(indexedTypes::contains)
                    .map(Column::name)
                    .collect(Collectors.toSet());
            Predicate<Column> isKnown = column -> keys.contains(column) && typedNames.contains(column.name());
            if (!directory.isEmpty()
                    && !pruner.mayMatch(column -> Optional.of(columns.get(column))
                            .filter(isKnown)
                            .map(key -> partition.getValue(key, entry)))) {
                return DirectoryFilter.Match.NONE;
            }
            return keys.stream().allMatch(isKnown) ? DirectoryFilter.Match.ALL : DirectoryFilter.Match.SOME;
        });
        ParquetTable selection = loadSelection(files);
        if (!keys.stream().allMatch(selection::isPathColumn)) {
            throw createChangedError();
        }
        return selection.applyFilter(session, filter).or(() -> wholeTable.get().applyFilter(session, filter));
    }

    /** Takes the first files of the table's first directory, if they have enough rows. */
    @Override
    public Optional<TableContents> applyLimit(Pushdown.RowLimit limit) {
        String firstDirectory = getDirectory(index.sources().files().getFirst());
        Map<Boolean, List<FileEntry>> filesByIsData = listFiles(directory ->
                        firstDirectory.startsWith(directory) ? DirectoryFilter.Match.SOME : DirectoryFilter.Match.NONE)
                .stream()
                .collect(Collectors.partitioningBy(FileKind::isDataFile));
        List<FileEntry> dataFiles = Objects.requireNonNull(filesByIsData.get(true));
        for (long fileCount = 1;
                fileCount < (long) LIMIT_FILE_COUNT_GROWTH * dataFiles.size();
                fileCount *= LIMIT_FILE_COUNT_GROWTH) {
            ParquetTable selection = loadSelection(Stream.concat(
                            dataFiles.stream().limit(fileCount),
                            Objects.requireNonNull(filesByIsData.get(false)).stream())
                    .toList());
            if (selection.getRowCount() >= limit.rowCount()) {
                return Optional.of(selection);
            }
        }
        return Optional.empty();
    }

    @Override
    public long getRowCount() {
        return wholeTable.get().getRowCount();
    }

    @Override
    public boolean hasExactRowCount() {
        return wholeTable.get().hasExactRowCount();
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        return wholeTable.get().getColumnStatistics(column);
    }

    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        return wholeTable.get().findColumnBounds(column);
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return wholeTable.get().getSample(columns);
    }

    @Override
    public SplitSource openSplitSource(Session session, List<Column> columns, Expression filter) {
        return wholeTable.get().openSplitSource(session, columns, filter);
    }

    /** Returns the current files of the matching directories. A directory that this query has listed before keeps the files that it had then. */
    private synchronized List<FileEntry> listFiles(DirectoryFilter filter) {
        List<FileEntry> files = listing != null
                ? retainMatching(listing, filter)
                : PlanningSlot.callBlocking(() -> loader.listFiles(path, filter));
        for (Listing earlier : earlierListings) {
            Set<FileEntry> relisted = new HashSet<>(retainMatching(files, earlier.filter()));
            files = Stream.concat(
                            files.stream().filter(file -> !relisted.contains(file)),
                            retainMatching(earlier.files(), filter).stream())
                    .sorted(Comparator.comparing(FileEntry::location))
                    .toList();
        }
        if (listing == null) {
            earlierListings.add(new Listing(filter, files));
        }
        Set<FileEntry> expectedSources =
                Set.copyOf(retainMatching(index.sources().files(), filter));
        if (files.stream().filter(expectedSources::contains).count() < expectedSources.size()
                || !loader.findDeclaration(path, files).equals(Optional.ofNullable(index.declaration()))) {
            throw createChangedError();
        }
        return files;
    }

    private List<FileEntry> retainMatching(List<FileEntry> files, DirectoryFilter filter) {
        Map<String, DirectoryFilter.Match> matches = new HashMap<>();
        return files.stream()
                .filter(file -> matches.computeIfAbsent(getDirectory(file), filter::matchDirectory)
                        != DirectoryFilter.Match.NONE)
                .toList();
    }

    private String getDirectory(FileEntry file) {
        return file.location()
                .substring(index.location().length() + 1, file.location().lastIndexOf('/') + 1);
    }

    private ParquetTable loadSelection(List<FileEntry> files) {
        return checkColumns(loader.loadSubset(path, index.listDefiningFiles(), files))
                .retainFiles(Set.copyOf(files));
    }

    private ParquetTable checkColumns(Optional<TableLoader.ListedTable> loaded) {
        if (loaded.isPresent()
                && loaded.get().contents() instanceof ParquetTable table
                && table.getColumns().equals(getColumns())) {
            return table;
        }
        throw createChangedError();
    }

    private BobbinException createChangedError() {
        return new BobbinException(
                ConnectorErrorCode.FILE_CHANGED,
                "The schema of the files in %s changed while the query was planned".formatted(index.location()));
    }
}
