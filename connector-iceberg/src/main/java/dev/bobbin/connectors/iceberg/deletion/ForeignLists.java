package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Strings;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes {@link ProtectedFiles} to the directory that another cluster has claimed, when a change registers or imports files below it. That
 * cluster's collector may lack this catalog. No failure stops the change, since this cluster may have only the right to read there.
 */
public record ForeignLists(GarbageRecorder recorder) {
    private static final Logger LOG = LoggerFactory.getLogger(ForeignLists.class);

    public void addTable(String key, String metadataLocation) {
        addLists(
                key,
                List.of(metadataLocation),
                lists -> lists.addTable(
                        key, MetadataFiles.readMetadata(new StorageFileIo(recorder.storage()), metadataLocation)));
    }

    public void addFiles(String key, List<String> files) {
        addLists(key, files, lists -> lists.addFiles(key, files));
    }

    /** @param files those of {@link #addFiles}, or the metadata file of {@link #addTable} */
    public void removeLists(String key, List<String> files) {
        changeLists(files, lists -> lists.removeLists(key));
    }

    private void addLists(String key, List<String> files, Consumer<ProtectedFiles> writer) {
        changeLists(files, lists -> {
            writer.accept(lists);
            if (recorder.isDiscarded(key)) {
                lists.removeLists(key);
            }
        });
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
