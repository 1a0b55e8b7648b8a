package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalFileVersions;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.filesystem.RoutingStorage;
import dev.bobbin.formats.parquet.FooterCache;
import dev.bobbin.formats.text.CsvRecords;
import dev.bobbin.formats.text.JsonRecords;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ReadLatency;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.io.MountChecks;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Exposes the directories {@code <root>/<schema>/<table>} as tables. Names from SQL are only compared with listed names
 * and never become part of a path, so a query cannot leave the root.
 */
public final class FilesCatalog implements Catalog {
    private static final int MAX_CACHED_FILE_COUNT = 500_000;

    /** The cache weight of a table's samples, where one file has weight 1. */
    private static final int TABLE_WEIGHT = 2000;

    /**
     * @param directory relative to the root
     * @param listingHostId see {@link TableDirectory}
     */
    record HandlePayload(
            String directory,
            FileKind kind,
            TextOptions options,
            boolean hasHiddenPath,
            @Nullable String listingHostId) {}

    private record ListedTable(List<FileEntry> files, TableHandle handle, TableContents contents) {}

    private final String name;
    private final FileStorage storage;
    private final String root;
    private final MountChecks mountChecks;
    private final @Nullable Boolean isShared;
    private final ContentHashes hashes;
    private final ParquetFormat parquet;
    private final Cache<String, ListedTable> tables = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_FILE_COUNT)
            .weigher((String _, ListedTable table) ->
                    TABLE_WEIGHT + table.files().size())
            .build();

    /**
     * @param root an absolute path or a URI, without a trailing slash
     * @param isShared whether all hosts see the same local files; null to decide by the type of their file system
     */
    public FilesCatalog(
            String name,
            FileStorage storage,
            String root,
            FooterCache footers,
            MountChecks mountChecks,
            @Nullable Boolean isShared) {
        this.isShared = isShared;
        this.mountChecks = mountChecks;
        this.name = name;
        this.storage = storage;
        this.root = root;
        hashes = new ContentHashes(storage);
        parquet = new ParquetFormat(storage, hashes, footers);
    }

    @Override
    public List<String> listSchemas() {
        return toSqlNames(listSchemaDirectories());
    }

    @Override
    public List<String> listTables(String schema) {
        return findSchemaDirectory(schema)
                .map(directory -> toSqlNames(storage.listDirectories(root + "/" + directory)))
                .orElse(List.of());
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String table) {
        return findSchemaDirectory(schema)
                .flatMap(
                        parent -> findTableDirectory(root + "/" + parent, table).map(child -> parent + "/" + child))
                .flatMap(directory -> loadTable(schema, table, directory))
                .map(listed -> new StoredTable(listed.handle(), listed.contents(), session));
    }

    @Override
    public Function<String, Optional<TableDefinition>> createDefinitionReader(Session session, String schema) {
        return findSchemaDirectory(schema)
                .<Function<String, Optional<TableDefinition>>>map(parent -> {
                    String location = root + "/" + parent;
                    ListMultimap<String, String> directoriesByName = Multimaps.index(
                            listTableDirectories(location), directory -> directory.toLowerCase(Locale.ROOT));
                    return table -> findDirectory(location, directoriesByName.get(table), table)
                            .flatMap(child -> loadTable(schema, table, parent + "/" + child))
                            .map(listed -> TableDefinition.ofColumns(
                                    new StoredTable(listed.handle(), listed.contents(), session).getColumns()));
                })
                .orElse(_ -> Optional.empty());
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        HandlePayload payload = RecordCodec.decode(table.payload(), HandlePayload.class);
        return getFormat(payload.kind())
                .openSplit(
                        new TableDirectory(
                                root + "/" + payload.directory(),
                                payload.options(),
                                payload.hasHiddenPath(),
                                payload.listingHostId()),
                        split,
                        request);
    }

    @Override
    public ReadLatency getReadLatency(TableHandle table) {
        return RoutingStorage.getReadLatency(root);
    }

    /** Lists the files anew, and keeps the schema, samples and statistics for as long as the listing stays the same. */
    private Optional<ListedTable> loadTable(String schema, String table, String directory) {
        String location = root + "/" + directory;
        List<FileEntry> files = storage.listFiles(
                location,
                fileName -> {
                    TransactionalFormats.rejectMarker(fileName, location);
                    return !FileStorage.isHidden(fileName)
                            || fileName.equals(TextOptions.DECLARATION_FILE_NAME)
                            || TransactionalFormats.isDatabricksMarker(fileName);
                },
                FileKind::isIgnoredName);
        ListedTable cached = tables.getIfPresent(directory);
        if (cached != null && cached.files().equals(files)) {
            return Optional.of(cached);
        }
        TransactionalFormats.rejectStaleFiles(storage, files);
        String declarationLocation = location + "/" + TextOptions.DECLARATION_FILE_NAME;
        TableDeclaration declaration = files.stream()
                .filter(file -> file.location().equals(declarationLocation))
                .findFirst()
                .map(file -> TableDeclaration.read(storage, file))
                .orElse(TableDeclaration.EMPTY);
        Map<FileKind, List<FileEntry>> filesByKind = files.stream()
                .filter(FileKind::isDataFile)
                .collect(Collectors.groupingBy(
                        file -> Objects.requireNonNullElse(declaration.format(), FileKind.of(file)),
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
                                    schema,
                                    table,
                                    filesByKind.values().stream()
                                            .map(group -> group.getFirst().location())
                                            .collect(Collectors.joining(" and ")),
                                    TextOptions.DECLARATION_FILE_NAME));
        }
        Map.Entry<FileKind, List<FileEntry>> data = Iterables.getOnlyElement(filesByKind.entrySet());
        UnreadableFiles unreadableFiles = new UnreadableFiles();
        String listingHostId = mayHaveCopies(location) ? LocalFileVersions.HOST_ID : null;
        TableContents contents = getFormat(data.getKey())
                .loadContents(
                        new TableDirectory(location, declaration.textOptions(), false, listingHostId),
                        declaration,
                        data.getValue(),
                        unreadableFiles);
        byte[] payload = RecordCodec.encode(new HandlePayload(
                directory,
                data.getKey(),
                declaration.textOptions(),
                !contents.getHiddenColumns().isEmpty(),
                listingHostId));
        ListedTable loaded = new ListedTable(files, new TableHandle(name, schema, table, payload), contents);
        if (!unreadableFiles.hasTransientFailure()) {
            tables.put(directory, loaded);
        }
        return Optional.of(loaded);
    }

    private boolean mayHaveCopies(String location) {
        return LocalStorage.findPath(location)
                .filter(path -> !(isShared == null ? LocalFileVersions.isOnNetworkFileSystem(path) : isShared))
                .isPresent();
    }

    private TableFormat getFormat(FileKind kind) {
        return switch (kind) {
            case PARQUET -> parquet;
            case CSV -> new TextFormat(storage, hashes, CsvRecords::new);
            case JSON_LINES -> new TextFormat(storage, hashes, (file, _, range) -> new JsonRecords(file, range));
        };
    }

    private List<String> listSchemaDirectories() {
        List<String> directories = storage.listDirectories(root);
        if (directories.stream().allMatch(FileStorage::isHidden)) {
            LocalStorage.findPath(root).ifPresent(mountChecks::checkEmpty);
        }
        return directories;
    }

    private static List<String> toSqlNames(List<String> directories) {
        return directories.stream()
                .filter(directory -> !FileStorage.isHidden(directory))
                .map(directory -> directory.toLowerCase(Locale.ROOT))
                .distinct()
                .sorted()
                .toList();
    }

    /** If the root is one level too deep, the schema is a table of a transactional format and the tables are its parts. */
    private List<String> listTableDirectories(String parent) {
        List<String> directories = storage.listDirectories(parent);
        directories.forEach(directory -> TransactionalFormats.rejectMarker(directory, parent));
        return directories;
    }

    private Optional<String> findTableDirectory(String parent, String sqlName) {
        return findDirectory(parent, listTableDirectories(parent), sqlName);
    }

    private Optional<String> findSchemaDirectory(String sqlName) {
        return findDirectory(root, listSchemaDirectories(), sqlName);
    }

    private static Optional<String> findDirectory(String parent, List<String> directories, String sqlName) {
        List<String> matches = directories.stream()
                .filter(directory -> !FileStorage.isHidden(directory))
                .filter(directory -> directory.toLowerCase(Locale.ROOT).equals(sqlName))
                .toList();
        if (matches.size() > 1) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The directories %s in %s differ only in letter case".formatted(matches, parent));
        }
        return matches.stream().findFirst();
    }
}
