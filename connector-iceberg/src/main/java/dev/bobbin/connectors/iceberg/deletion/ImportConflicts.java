package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.StorageErrors;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the garbage that includes files which a statement is about to add to a table, or to register. */
final class ImportConflicts {
    private final RealLocations realLocations = new RealLocations();
    private final Set<String> files;
    private final Set<String> directories;

    ImportConflicts(List<String> files) {
        this.files = files.stream().map(realLocations::resolveFile).collect(Collectors.toSet());
        directories = this.files.stream().map(IcebergLocations::getParent).collect(Collectors.toSet());
    }

    /**
     * Follows the statement's record or lists. It cancels the passes that may have missed those, and throws if a deletion has begun. The
     * failure of a catalog's storage stops only the statements whose files are in its location.
     */
    void excludeDeletions(GarbageStore store) {
        try {
            if (listCandidates(store).isEmpty()) {
                return;
            }
        } catch (BobbinException e) {
            String root = store.getWarehouse().getRoot();
            // A cluster that may not list the records deletes none of their files.
            if (StorageErrors.isAccessDenied(e)
                    || directories.stream().noneMatch(directory -> realLocations.overlaps(root, directory))) {
                return;
            }
            throw e;
        }
        store.cancelPasses();
        for (GarbageStore.Entry entry : listCandidates(store)) {
            if (entry.isMarked()
                    && store.findRecord(entry.location())
                            .filter(record -> record.metadataLocation() != null
                                    || record.files().stream()
                                            .map(realLocations::resolveFile)
                                            .anyMatch(files::contains))
                            .isPresent()) {
                throw new BobbinException(
                        StandardErrorCode.TRANSACTION_CONFLICT,
                        "The source's files are garbage, whose deletion has begun");
            }
        }
    }

    private List<GarbageStore.Entry> listCandidates(GarbageStore store) {
        return store.listEntries().stream()
                .filter(entry -> entry.header().cause().isGarbage()
                        && entry.header().layout().directories().stream()
                                .anyMatch(own -> directories.stream()
                                        .anyMatch(directory -> realLocations.overlaps(own, directory))))
                .toList();
    }
}
