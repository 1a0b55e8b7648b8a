package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.connectors.iceberg.metastore.Warehouse;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes {@link ProtectedFiles} to each directory that another cluster has claimed, when a change registers or imports files below it. That
 * cluster's collector may lack this catalog. No failure of the storage stops the change, since this cluster may have only the right to read there.
 */
public record ForeignLists(GarbageRecorder recorder) {
    private static final Logger LOG = LoggerFactory.getLogger(ForeignLists.class);

    /** Like {@link #addFiles}, for the table at {@code metadataLocation}. The owner of that file gets the list of all its files. */
    public void addTable(String key, String metadataLocation) {
        Supplier<TableMetadata> table = Suppliers.memoize(() -> MetadataFiles.readMetadata(getIo(), metadataLocation));
        Supplier<List<String>> files =
                Suppliers.memoize(() -> TableFiles.list(table.get(), getIo(), true).getLevels().stream()
                        .flatMap(Collection::stream)
                        .toList());
        Set<String> commonRoots = findCommonRoot(List.of(metadataLocation));
        changeLists(commonRoots, lists -> {
            lists.addTable(key, table.get());
            finishLists(key, lists, files.get());
        });
        changeLists(
                Sets.difference(findTableRoots(metadataLocation), commonRoots),
                lists -> addList(key, lists, selectFiles(files.get(), lists.root())));
    }

    /**
     * Precedes the check that {@code files} exist. It throws if an owner has begun their deletion. The owner of their common directory gets
     * the list of all, since the location of its table may contain a nearer claim.
     */
    public void addFiles(String key, List<String> files) {
        Set<String> commonRoots = findCommonRoot(files);
        changeLists(commonRoots, lists -> addList(key, lists, files));
        changeLists(
                Sets.difference(findFileRoots(files), commonRoots),
                lists -> addList(key, lists, selectFiles(files, lists.root())));
    }

    /** Reverts {@link #addTable}. */
    public void removeTable(String key, String metadataLocation) {
        changeLists(
                Sets.union(findCommonRoot(List.of(metadataLocation)), findTableRoots(metadataLocation)),
                lists -> lists.removeLists(key));
    }

    /** Reverts {@link #addFiles}. */
    public void removeFiles(String key, List<String> files) {
        changeLists(Sets.union(findCommonRoot(files), findFileRoots(files)), lists -> lists.removeLists(key));
    }

    private void addList(String key, ProtectedFiles lists, List<String> files) {
        lists.addFiles(key, files);
        finishLists(key, lists, files);
    }

    private void finishLists(String key, ProtectedFiles lists, List<String> files) {
        if (recorder.isDiscarded(key)) {
            lists.removeLists(key);
            return;
        }
        ImportConflicts conflicts = new ImportConflicts(files);
        DeletionLists.checkNoneIsBeingDeleted(lists, conflicts);
        Warehouse warehouse = new Warehouse(recorder.store().getWarehouse().keyName(), lists.root(), false);
        for (String catalog : recorder.storage().listDirectories(lists.root() + "/" + GarbageStore.DIRECTORY_NAME)) {
            if (!catalog.startsWith(".")) {
                var _ = conflicts.excludeDeletions(
                        new GarbageStore(recorder.storage(), warehouse, catalog, Duration.ZERO));
            }
        }
    }

    private void changeLists(Set<String> roots, Consumer<ProtectedFiles> change) {
        for (String root : roots) {
            try {
                checkSameUser(root);
                change.accept(new ProtectedFiles(recorder.storage(), root));
            } catch (BobbinException | IOException e) {
                if (e instanceof BobbinException known
                        && known.getFailure().hasCode(StandardErrorCode.TRANSACTION_CONFLICT)) {
                    throw known;
                }
                logFailure(root, e);
            }
        }
    }

    /** Returns the foreign claimed directory that decides for the common directory of {@code files}, if there is one. */
    private Set<String> findCommonRoot(List<String> files) {
        return files.stream()
                .reduce(Strings::commonPrefix)
                .map(IcebergLocations::getParent)
                .map(directory -> findRoots(directory, () -> Set.of(directory)))
                .orElse(Set.of());
    }

    /** Returns no root for files of a single directory, which {@link #findCommonRoot} covers. */
    private Set<String> findFileRoots(List<String> files) {
        Set<String> directories =
                files.stream().map(IcebergLocations::getParent).collect(Collectors.toSet());
        return directories.size() < 2 ? Set.of() : findRoots(Collections.min(directories), () -> directories);
    }

    /** Each write has a subdirectory of the table's data directory, so only the claims in and above the latter are listed. */
    private Set<String> findTableRoots(String metadataLocation) {
        return findRoots(IcebergLocations.getParent(metadataLocation), () -> {
            TableMetadata table = MetadataFiles.readMetadata(getIo(), metadataLocation);
            Set<String> parents = ConcurrentHashMap.newKeySet();
            TableFiles withoutContent = TableFiles.list(table, getIo(), true, file -> {
                parents.add(IcebergLocations.getParent(file));
                return false;
            });
            withoutContent.getLevels().stream()
                    .flatMap(Collection::stream)
                    .forEach(file -> parents.add(IcebergLocations.getParent(file)));
            Set<String> tableDirectories = IcebergLocations.getFileDirectories(table);
            parents.removeIf(parent ->
                    tableDirectories.stream().anyMatch(directory -> IcebergLocations.isInside(parent, directory)));
            return Sets.union(tableDirectories, parents);
        });
    }

    /** @param loggedDirectory is named in the warning about a failure */
    private Set<String> findRoots(String loggedDirectory, Supplier<Set<String>> directories) {
        try {
            return recorder.claims().findForeignDirectories(directories.get());
        } catch (RuntimeException e) {
            if (MetadataFiles.isOutOfMemory(e)) {
                throw e;
            }
            logFailure(loggedDirectory, e);
            return Set.of();
        }
    }

    private static List<String> selectFiles(List<String> files, String root) {
        RealLocations realLocations = new RealLocations();
        return files.stream()
                .filter(file -> IcebergLocations.isInside(file, root) || realLocations.isBelow(file, root))
                .sorted()
                .toList();
    }

    private static void logFailure(String directory, Exception cause) {
        LOG.warn(
                "Cannot change the lists that keep another cluster from deleting files in {}: {}",
                directory,
                cause.getMessage());
    }

    private FileIO getIo() {
        return new StorageFileIo(recorder.storage());
    }

    /** The owner could not write to a directory that another user, such as root, has created. */
    private static void checkSameUser(String root) throws IOException {
        Path claims =
                LocalStorage.findPath(root + "/" + StorageClaims.DIRECTORY_NAME).orElse(null);
        if (claims != null && !Files.getOwner(claims).equals(Files.getOwner(Path.of("/proc/self")))) {
            throw new IOException(claims + " belongs to another user");
        }
    }
}
