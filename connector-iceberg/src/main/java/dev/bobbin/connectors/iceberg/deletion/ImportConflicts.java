package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.StorageErrors;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
     * Returns {@code own}, and those of {@code others} whose collector may delete the files. It follows the statement's record or lists, and
     * calls no storage of the others, whose outage must not delay the statement.
     *
     * @param own has the statement's record or lists
     */
    List<GarbageStore> selectStores(GarbageStore own, List<GarbageStore> others) {
        boolean hasNotice = !others.isEmpty() && new DeletionNotices(own).hasDirectory(this::overlaps);
        return Stream.concat(Stream.of(own), others.stream().filter(store -> hasNotice || hasFiles(store)))
                .toList();
    }

    boolean hasFiles(GarbageStore store) {
        return store.streamKnownRoots().anyMatch(this::overlaps);
    }

    private boolean overlaps(String other) {
        return directories.stream().anyMatch(directory -> realLocations.overlaps(other, directory));
    }

    /** Cancels the passes that may have missed the statement's record or lists, and throws if a deletion has begun. Returns whether the store has garbage in the directories of the files. */
    boolean excludeDeletions(GarbageStore store) {
        try {
            if (listCandidates(store).isEmpty()) {
                return false;
            }
        } catch (BobbinException e) {
            // A cluster that may not list the records deletes none of their files.
            if (StorageErrors.isAccessDenied(e)) {
                return false;
            }
            throw e;
        }
        store.cancelPasses();
        for (GarbageStore.Entry entry : listCandidates(store)) {
            if (entry.isMarked()
                    && store.findRecord(entry.location())
                            .filter(record -> record.metadataLocation() != null || includesAny(record.files()))
                            .isPresent()) {
                throw new BobbinException(
                        StandardErrorCode.TRANSACTION_CONFLICT,
                        "The source's files are garbage, whose deletion has begun");
            }
        }
        return true;
    }

    private boolean includesAny(List<String> locations) {
        return locations.stream().map(realLocations::resolveFile).anyMatch(files::contains);
    }

    private List<GarbageStore.Entry> listCandidates(GarbageStore store) {
        return store.listEntries().stream()
                .filter(entry -> entry.header().cause().isGarbage()
                        && entry.header().layout().directories().stream().anyMatch(this::overlaps))
                .toList();
    }
}
