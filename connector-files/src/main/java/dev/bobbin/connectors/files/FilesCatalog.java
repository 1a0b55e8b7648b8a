package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.bobbin.connectors.files.export.Export;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.filesystem.RoutingStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.TransactionalFormats;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.DirectoryCatalog;
import dev.bobbin.spi.ReadLatency;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.io.PlanningSlot;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Exposes the directories {@code <root>/<schema>/<table>} as tables. Names from SQL are only compared with listed names
 * and never become part of a path, so a query cannot leave the root.
 */
public class FilesCatalog implements DirectoryCatalog {
    private static final int MAX_RECENT_DIRECTORY_COUNT = 10_000;

    final FileStorage storage;
    final String root;
    private final MountChecks mountChecks;
    private final TableLoader loader;

    /** The directories that table names had most recently. */
    private final Cache<List<String>, String> recentDirectories =
            Caffeine.newBuilder().maximumSize(MAX_RECENT_DIRECTORY_COUNT).build();

    /**
     * @param root an absolute path or a URI, without a trailing slash
     * @param isShared whether all hosts see the same local files
     */
    public FilesCatalog(
            String name,
            FileStorage storage,
            String root,
            FooterCache footers,
            MountChecks mountChecks,
            boolean isShared,
            LargeTableSettings settings) {
        this.mountChecks = mountChecks;
        this.storage = storage;
        this.root = root;
        loader = new TableLoader(name, storage, root, footers, isShared, settings);
    }

    @Override
    public List<String> listSchemas() {
        return toSqlNames(listSchemaDirectories());
    }

    @Override
    public List<String> listTables(String schema) {
        return findSchemaDirectory(schema)
                .map(directory -> toSqlNames(Export.listTableDirectories(storage, root + "/" + directory)))
                .orElse(List.of());
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String table) {
        return PlanningSlot.callBlocking(() -> resolveAndLoadTable(session, schema, table));
    }

    @Override
    public Optional<TableDefinition> findTableDefinition(Session session, String schema, String table) {
        return PlanningSlot.callBlocking(
                () -> createDefinitionReader(session, schema).apply(table));
    }

    @Override
    public Function<String, Optional<TableDefinition>> createDefinitionReader(Session session, String schema) {
        return findSchemaDirectory(schema)
                .<Function<String, Optional<TableDefinition>>>map(parent -> {
                    String location = root + "/" + parent;
                    ListMultimap<String, String> directoriesByName = Multimaps.index(
                            listTableDirectories(location), directory -> directory.toLowerCase(Locale.ROOT));
                    return table -> findDirectory(location, directoriesByName.get(table), table)
                            .flatMap(child ->
                                    loader.openTable(session, new TablePath(schema, table, parent + "/" + child)))
                            .map(found -> TableDefinition.ofColumns(found.getColumns()));
                })
                .orElse(_ -> Optional.empty());
    }

    /** It omits the directories of Iceberg tables, which this catalog refuses to read. */
    @Override
    public Map<String, String> findTablesByDirectory(Predicate<String> includesDirectory) {
        Map<String, String> tables = new TreeMap<>();
        for (String schema : Iterables.filter(listSchemaDirectories(), name -> !FileStorage.isHidden(name))) {
            for (String table : storage.listDirectories(root + "/" + schema)) {
                String directory = root + "/" + schema + "/" + table;
                if (FileStorage.isHidden(table) || hasMarkerFiles(root + "/" + schema, table)) {
                    continue;
                }
                for (String used : LinkedDirectories.listDirectories(directory)) {
                    if (includesDirectory.test(used)
                            && storage.listDirectories(directory).stream()
                                    .noneMatch(child -> hasMarkerFiles(directory, child))) {
                        tables.put(used, (schema + "." + table).toLowerCase(Locale.ROOT));
                    }
                }
            }
        }
        return tables;
    }

    /** No query reads a table that has such a directory, or is one. Its name alone proves nothing. */
    private boolean hasMarkerFiles(String parent, String name) {
        return TransactionalFormats.isMarkerDirectory(name)
                && storage.listAllFiles(parent + "/" + name).keySet().stream()
                        .anyMatch(file -> TransactionalFormats.isMarker(file.substring(file.lastIndexOf('/') + 1)));
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        return loader.openSplit(table, split, request);
    }

    @Override
    public ReadLatency getReadLatency(TableHandle table) {
        return RoutingStorage.getReadLatency(root);
    }

    private Optional<String> resolveDirectory(String schema, String table) {
        return findSchemaDirectory(schema)
                .flatMap(
                        parent -> findTableDirectory(root + "/" + parent, table).map(child -> parent + "/" + child));
    }

    /** On an object store, loads the directory that the name had before while two further requests confirm it. */
    private Optional<Table> resolveAndLoadTable(Session session, String schema, String table) {
        String recent = recentDirectories.getIfPresent(List.of(schema, table));
        Optional<String> directory;
        if (recent != null && RoutingStorage.getReadLatency(root) == ReadLatency.NETWORK) {
            CompletableFuture<Optional<String>> resolved = BackgroundIo.supply(() -> resolveDirectory(schema, table));
            CompletableFuture<Optional<Table>> loaded = CompletableFuture.supplyAsync(
                    () -> loader.openTable(session, new TablePath(schema, table, recent)), Runnable::run);
            directory = BackgroundIo.awaitCancellably(resolved);
            if (directory.equals(Optional.of(recent))) {
                return BackgroundIo.await(loaded);
            }
            recentDirectories.invalidate(List.of(schema, table));
        } else {
            directory = resolveDirectory(schema, table);
        }
        directory.ifPresent(found -> recentDirectories.put(List.of(schema, table), found));
        return directory.flatMap(found -> loader.openTable(session, new TablePath(schema, table, found)));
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

    Optional<String> findTableDirectory(String parent, String sqlName) {
        return findDirectory(parent, listTableDirectories(parent), sqlName);
    }

    Optional<String> findSchemaDirectory(String sqlName) {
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
