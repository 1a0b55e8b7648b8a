package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Strings;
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
import java.util.List;
import java.util.function.Consumer;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes {@link ProtectedFiles} to the directory that another cluster has claimed, when a change registers or imports files below it. That
 * cluster's collector may lack this catalog. No failure of the storage stops the change, since this cluster may have only the right to read there.
 */
public record ForeignLists(GarbageRecorder recorder) {
    private static final Logger LOG = LoggerFactory.getLogger(ForeignLists.class);

    /** Like {@link #addFiles}, for the table at {@code metadataLocation}. */
    public void addTable(String key, String metadataLocation) {
        changeLists(List.of(metadataLocation), lists -> {
            FileIO io = new StorageFileIo(recorder.storage());
            TableMetadata table = MetadataFiles.readMetadata(io, metadataLocation);
            lists.addTable(key, table);
            finishLists(key, lists, List.copyOf(TableFiles.list(table, io, true).getNormalizedLocations()));
        });
    }

    /** Precedes the check that {@code files} exist. It throws if the owner has begun their deletion. */
    public void addFiles(String key, List<String> files) {
        changeLists(files, lists -> {
            lists.addFiles(key, files);
            finishLists(key, lists, files);
        });
    }

    /** @param files those of {@link #addFiles}, or the metadata file of {@link #addTable} */
    public void removeLists(String key, List<String> files) {
        changeLists(files, lists -> lists.removeLists(key));
    }

    private void finishLists(String key, ProtectedFiles lists, List<String> files) {
        if (recorder.isDiscarded(key)) {
            lists.removeLists(key);
            return;
        }
        ImportConflicts conflicts = new ImportConflicts(files);
        Warehouse warehouse = new Warehouse(recorder.store().getWarehouse().keyName(), lists.root(), false);
        for (String catalog : recorder.storage().listDirectories(lists.root() + "/" + GarbageStore.DIRECTORY_NAME)) {
            if (!catalog.startsWith(".")) {
                var _ = conflicts.excludeDeletions(
                        new GarbageStore(recorder.storage(), warehouse, catalog, Duration.ZERO));
            }
        }
    }

    private void changeLists(List<String> files, Consumer<ProtectedFiles> change) {
        files.stream()
                .reduce(Strings::commonPrefix)
                .map(IcebergLocations::getParent)
                .ifPresent(directory -> {
                    try {
                        String root = recorder.claims()
                                .findForeignDirectory(directory)
                                .orElse(null);
                        if (root != null) {
                            checkSameUser(root);
                            change.accept(new ProtectedFiles(recorder.storage(), root));
                        }
                    } catch (BobbinException | IOException e) {
                        if (e instanceof BobbinException known
                                && known.getFailure().hasCode(StandardErrorCode.TRANSACTION_CONFLICT)) {
                            throw known;
                        }
                        LOG.warn(
                                "Cannot change the lists that keep another cluster from deleting files in {}: {}",
                                directory,
                                e.getMessage());
                    }
                });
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
