package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.table.ColumnarTable;
import dev.bobbin.formats.table.TransactionalFormats;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.io.PlanningSlot;
import dev.bobbin.spi.split.SplitSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One query's view of a Parquet table whose declaration names all columns and the partition columns. No file can then affect the rows of
 * another, so a filter or a limit lists only the directories that it needs. Any other use lists all.
 */
final class DeclaredTable implements TableContents, ColumnarTable {
    /** A limit tries this many of the first directories, in turn. */
    private static final List<Integer> LIMIT_DIRECTORY_COUNTS = List.of(1, 16);

    private static final DirectoryFilter OWN_FILES =
            path -> path.isEmpty() ? DirectoryFilter.Match.SOME : DirectoryFilter.Match.NONE;

    /** @param includesDirectory whether {@code files} has those directly in a directory, by its relative path */
    private record Listing(Predicate<String> includesDirectory, List<FileEntry> files) {}

    /** All scans of the table in one query must see the same version of a directory. */
    private final List<Listing> earlierListings = new ArrayList<>();

    private @Nullable List<FileEntry> allFiles;

    private final FileStorage storage;
    private final FileSelections selections;
    private final ParquetSchema schema;
    private final TableDirectory directory;
    private final BiFunction<String, DirectoryFilter, List<FileEntry>> lister;
    private final Supplier<TableContents> wholeTable =
            Suppliers.memoize(() -> listTable(DirectoryFilter.INCLUDE_ALL).loadIfSmall());

    /** @param lister returns the current data files of the matching directories in a location */
    DeclaredTable(
            FileStorage storage,
            FileSelections selections,
            ParquetSchema schema,
            BiFunction<String, DirectoryFilter, List<FileEntry>> lister) {
        this.storage = storage;
        this.selections = selections;
        this.schema = schema;
        this.lister = lister;
        directory = schema.directory();
    }

    @Override
    public boolean canRefuseValues(Column column) {
        return !isPathColumn(column);
    }

    @Override
    public boolean isPathColumn(Column column) {
        return directory.isDeclaredPathColumn(column);
    }

    @Override
    public List<Column> getColumns() {
        return schema.columns();
    }

    @Override
    public List<Column> getHiddenColumns() {
        return directory.getHiddenColumns();
    }

    @Override
    public Optional<FilterResult<TableContents>> applyFilter(Session session, Pushdown.Selection filter) {
        PathFilter partitionFilter = new PathFilter(
                session,
                directory,
                filter.columns(),
                filter.predicate(),
                column -> directory.isDeclaredPathColumn(column)
                        && !getHiddenColumns().contains(column));
        return listTable(
                        partitionFilter.listReferencedColumns().isEmpty()
                                ? DirectoryFilter.INCLUDE_ALL
                                : partitionFilter::matchDirectory)
                .applyFilter(session, filter);
    }

    @Override
    public Optional<TableContents> applyLimit(Pushdown.RowLimit limit) {
        LoadingCache<String, List<String>> subdirectories =
                Caffeine.newBuilder().build(this::listSubdirectories);
        for (int directoryCount : LIMIT_DIRECTORY_COUNTS) {
            List<String> paths = Streams.stream(Iterables.limit(
                            Traverser.<String>forTree(subdirectories::get).depthFirstPostOrder(""), directoryCount))
                    .toList();
            List<FileEntry> files =
                    ParallelLoader.loadCancellably(
                                    paths, directoryCount, path -> lister.apply(getLocation(path), OWN_FILES))
                            .stream()
                            .flatMap(List::stream)
                            .toList();
            Optional<TableContents> limited =
                    createTable(addListing(paths::contains, files)).applyLimit(limit);
            if (limited.isPresent() || paths.size() < directoryCount) {
                return limited;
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

    private String getLocation(String path) {
        String location = directory.location() + "/" + path;
        return location.substring(0, location.length() - 1);
    }

    private List<String> listSubdirectories(String path) {
        List<String> names = PlanningSlot.callBlocking(() -> storage.listDirectories(getLocation(path)));
        for (String name : names) {
            TransactionalFormats.rejectMarker(name, directory.location());
            if (TransactionalFormats.isMarkerDirectory(name)) {
                // The listing fails if it finds a marker.
                var _ = PlanningSlot.callBlocking(() -> lister.apply(getLocation(path + name + "/"), OWN_FILES));
            }
        }
        return names.stream()
                .filter(name -> !FileStorage.isHidden(name))
                .map(name -> path + name + "/")
                .toList();
    }

    private synchronized LargeParquetTable listTable(DirectoryFilter filter) {
        Predicate<String> includesDirectory = path -> isListed(path, filter);
        if (allFiles != null) {
            return createTable(allFiles.stream()
                    .filter(createFileMatcher(includesDirectory))
                    .toList());
        }
        List<FileEntry> files = addListing(
                includesDirectory, PlanningSlot.callBlocking(() -> lister.apply(directory.location(), filter)));
        if (filter.equals(DirectoryFilter.INCLUDE_ALL)) {
            allFiles = files;
        }
        return createTable(files);
    }

    private LargeParquetTable createTable(List<FileEntry> files) {
        return new LargeParquetTable(
                selections, schema, directory::isDeclaredPathColumn, files, null, new UnreadableFiles());
    }

    /** Returns {@code currentFiles}, except that a directory that this query has listed before keeps the files that it had then. */
    private synchronized List<FileEntry> addListing(Predicate<String> includesDirectory, List<FileEntry> currentFiles) {
        List<FileEntry> files = currentFiles;
        for (Listing earlier : earlierListings) {
            files = Stream.concat(
                            files.stream()
                                    .filter(createFileMatcher(
                                            earlier.includesDirectory().negate())),
                            earlier.files().stream().filter(createFileMatcher(includesDirectory)))
                    .sorted(Comparator.comparing(FileEntry::location))
                    .toList();
        }
        earlierListings.add(new Listing(includesDirectory, files));
        return files;
    }

    private Predicate<FileEntry> createFileMatcher(Predicate<String> includesDirectory) {
        Map<String, Boolean> matches = new HashMap<>();
        int start = directory.location().length() + 1;
        return file -> matches.computeIfAbsent(
                file.location().substring(start, file.location().lastIndexOf('/') + 1), includesDirectory::test);
    }

    /** A listing reaches a directory unless {@code filter} excludes it or one of its parents. */
    private static boolean isListed(String path, DirectoryFilter filter) {
        return IntStream.rangeClosed(1, path.length())
                .filter(end -> path.charAt(end - 1) == '/')
                .noneMatch(end -> filter.matchDirectory(path.substring(0, end)) == DirectoryFilter.Match.NONE);
    }

    @Override
    public FileListing listColumnarFiles() {
        return listTable(DirectoryFilter.INCLUDE_ALL).listColumnarFiles();
    }
}
