package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.bobbin.connectors.files.export.DirectoryClaim;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalFileVersions;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.TransactionalFormats;
import dev.bobbin.formats.text.CsvRecords;
import dev.bobbin.formats.text.JsonRecords;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.io.LoadLocks;
import dev.bobbin.spi.split.SplitListing;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns listings into tables, and keeps their schemas, samples and statistics for as long as a listing stays the same. It is thread-safe. */
final class TableLoader {
    /** The heap of a file's entry and partition values. */
    static final int BYTES_PER_FILE = 1024;

    private static final int MAX_RECENT_TABLE_COUNT = 10_000;
    private static final int MAX_CACHED_DECLARATION_BYTES = 4 << 20;

    private static final int MAX_CACHED_KILOBYTES =
            Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 4 / 1024);

    /** Bounds the heap that an entry takes beside its files, which is not weighed. */
    private static final int MAX_CACHED_TABLE_COUNT = 250;

    /**
     * @param directory relative to the root
     * @param listingHostId see {@link TableDirectory}; likewise {@code partitionColumns}
     */
    record HandlePayload(
            String directory,
            FileKind kind,
            TextOptions options,
            boolean hasHiddenPath,
            @Nullable String listingHostId,
            @Nullable List<String> partitionColumns) {}

    private record ListedTable(List<FileEntry> files, TableHandle handle, TableContents contents) {
        long estimateHeapBytes() {
            return switch (contents) {
                case ParquetTable table -> table.estimateHeapBytes();
                case LargeParquetTable _ -> TableLister.estimateHeapBytes(files);
                default -> (long) BYTES_PER_FILE * files.size();
            };
        }
    }

    private final String name;
    private final FileStorage storage;
    private final String root;
    private final LoadLocks<TablePath> loadLocks = new LoadLocks<>();
    private final boolean isShared;
    private final long maxSearchedBytes;
    private final ContentHashes hashes;
    private final TableLister lister;
    private final ParquetFormat parquet;
    private final Cache<TablePath, ListedTable> tables = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_KILOBYTES)
            .weigher((TablePath _, ListedTable table) -> Ints.saturatedCast(
                    MAX_CACHED_KILOBYTES / MAX_CACHED_TABLE_COUNT + table.estimateHeapBytes() / 1024))
            .build();

    private final Cache<FileEntry, TableDeclaration> declarations = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_DECLARATION_BYTES)
            .weigher((FileEntry file, TableDeclaration _) -> Ints.saturatedCast(BYTES_PER_FILE + file.sizeBytes()))
            .build();

    /** The tables that last needed a complete listing. It includes their declaration, which saves a request. */
    private final Cache<TablePath, Boolean> inferredTables =
            Caffeine.newBuilder().maximumSize(MAX_RECENT_TABLE_COUNT).build();

    TableLoader(
            String name,
            FileStorage storage,
            String root,
            FooterCache footers,
            boolean isShared,
            LargeTableSettings settings) {
        this.name = name;
        this.storage = storage;
        this.root = root;
        this.isShared = isShared;
        maxSearchedBytes = settings.maxSearchedBytes();
        hashes = new ContentHashes(storage);
        lister = new TableLister(storage, settings.maxFooterCount());
        parquet = new ParquetFormat(storage, hashes, footers, settings);
    }

    /** Returns the table's current version, or empty if it has neither a data file nor a declaration with partition columns. */
    Optional<Table> openTable(Session session, TablePath path) {
        if (inferredTables.getIfPresent(path) == null) {
            TableDeclaration declaration = fetchDeclaration(path);
            if (declaration.partitionColumns() != null) {
                return Optional.of(openDeclaredTable(session, path, declaration));
            }
        }
        List<FileEntry> files = lister.listFiles(getLocation(path), DirectoryFilter.INCLUDE_ALL);
        String declarationLocation = getDeclarationLocation(path);
        TableDeclaration declaration = files.stream()
                .filter(file -> file.location().equals(declarationLocation))
                .findFirst()
                .map(this::readDeclaration)
                .orElse(TableDeclaration.EMPTY);
        if (declaration.partitionColumns() != null) {
            inferredTables.invalidate(path);
            tables.invalidate(path);
            return Optional.of(openDeclaredTable(session, path, declaration));
        }
        inferredTables.put(path, true);
        return loadLocks
                .callLocked(path, () -> loadTable(path, declaration, files))
                .map(table -> new StoredTable(table.handle(), table.contents(), session));
    }

    BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        HandlePayload payload = RecordCodec.decode(table.payload(), HandlePayload.class);
        TableDirectory directory = new TableDirectory(
                root + "/" + payload.directory(),
                payload.options(),
                payload.hasHiddenPath(),
                payload.listingHostId(),
                payload.partitionColumns());
        return getFormat(payload.kind()).openSplit(directory, split, request);
    }

    private String getLocation(TablePath path) {
        return root + "/" + path.directory();
    }

    private String getDeclarationLocation(TablePath path) {
        return getLocation(path) + "/" + TextOptions.DECLARATION_FILE_NAME;
    }

    private TableDeclaration fetchDeclaration(TablePath path) {
        CompletableFuture<FileEntry> file = SplitListing.loadInBackground(
                () -> LocalFileVersions.describeListedFile(storage, getDeclarationLocation(path)));
        try {
            return readDeclaration(BackgroundIo.awaitCancellably(file));
        } catch (BobbinException _) {
            // Most tables have none. The complete listing finds one that exists, and its read reports the failure.
            return TableDeclaration.EMPTY;
        } finally {
            file.cancel(true);
        }
    }

    private TableDeclaration readDeclaration(FileEntry file) {
        TableDeclaration declaration = declarations.getIfPresent(file);
        if (declaration == null) {
            declaration = TableDeclaration.read(storage, file);
            declarations.put(file, declaration);
        }
        return declaration;
    }

    private Table openDeclaredTable(Session session, TablePath path, TableDeclaration declaration) {
        TableDirectory directory = describeDirectory(path, declaration);
        TableContents contents = parquet.openDeclaredTable(directory, declaration, (location, filter) -> {
            List<FileEntry> files = lister.listFiles(location, filter);
            TransactionalFormats.rejectStaleFiles(storage, files);
            return files.stream().filter(FileKind::isDataFile).toList();
        });
        return new StoredTable(createHandle(path, FileKind.PARQUET, directory, contents), contents, session);
    }

    private Optional<ListedTable> loadTable(TablePath path, TableDeclaration declaration, List<FileEntry> files) {
        ListedTable cached = tables.getIfPresent(path);
        if (cached != null && cached.files().equals(files)) {
            return Optional.of(cached);
        }
        UnreadableFiles unreadableFiles = new UnreadableFiles();
        Optional<ListedTable> loaded = readTable(path, declaration, files, unreadableFiles);
        if (loaded.isPresent() && !unreadableFiles.hasTransientFailure()) {
            tables.put(path, loaded.get());
        }
        return loaded;
    }

    private Optional<ListedTable> readTable(
            TablePath path, TableDeclaration declaration, List<FileEntry> files, UnreadableFiles unreadableFiles) {
        if (!DirectoryClaim.isCompleteListing(storage, getLocation(path), files)) {
            return Optional.empty();
        }
        TransactionalFormats.rejectStaleFiles(storage, files);
        // An export without rows and a header has only an empty file.
        boolean readsEmptyCsvFiles = !declaration.inferColumns()
                && Boolean.FALSE.equals(declaration.textOptions().header())
                && files.stream().noneMatch(FileKind::isDataFile);
        Map<FileKind, List<FileEntry>> filesByKind = files.stream()
                .filter(file -> FileKind.isDataFile(file)
                        || (readsEmptyCsvFiles && file.location().endsWith(".csv")))
                .collect(Collectors.groupingBy(
                        file -> Objects.requireNonNullElseGet(declaration.format(), () -> FileKind.of(file)),
                        TreeMap::new,
                        Collectors.toList()));
        if (filesByKind.isEmpty()) {
            return Optional.empty();
        }
        if (filesByKind.size() > 1) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "Table %s.%s has files in different formats: %s. Set format in %s, or start the name of a file that holds no data with an underscore"
                            .formatted(
                                    path.schema(),
                                    path.table(),
                                    filesByKind.values().stream()
                                            .map(group -> group.getFirst().location())
                                            .collect(Collectors.joining(" and ")),
                                    TextOptions.DECLARATION_FILE_NAME));
        }
        Map.Entry<FileKind, List<FileEntry>> data = Iterables.getOnlyElement(filesByKind.entrySet());
        TableDirectory directory = describeDirectory(path, declaration);
        TableContents contents =
                getFormat(data.getKey()).loadContents(directory, declaration, data.getValue(), unreadableFiles);
        return Optional.of(new ListedTable(files, createHandle(path, data.getKey(), directory, contents), contents));
    }

    private TableDirectory describeDirectory(TablePath path, TableDeclaration declaration) {
        String location = getLocation(path);
        return new TableDirectory(
                location,
                declaration.textOptions(),
                false,
                mayHaveCopies(location) ? LocalFileVersions.HOST_ID : null,
                declaration.partitionColumns());
    }

    private TableHandle createHandle(TablePath path, FileKind kind, TableDirectory directory, TableContents contents) {
        byte[] payload = RecordCodec.encode(new HandlePayload(
                path.directory(),
                kind,
                directory.options(),
                !contents.getHiddenColumns().isEmpty(),
                directory.listingHostId(),
                directory.partitionColumns()));
        return new TableHandle(name, path.schema(), path.table(), payload);
    }

    private boolean mayHaveCopies(String location) {
        return !isShared && LocalStorage.findPath(location).isPresent();
    }

    private TableFormat getFormat(FileKind kind) {
        return switch (kind) {
            case PARQUET -> parquet;
            case CSV -> new TextFormat(storage, hashes, maxSearchedBytes, CsvRecords::new);
            case JSON_LINES ->
                new TextFormat(storage, hashes, maxSearchedBytes, (file, _, range) -> new JsonRecords(file, range));
        };
    }
}
