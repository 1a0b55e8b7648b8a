package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lists of the files whose deletion has begun, in claimed directories where another cluster cannot find the garbage record. The collector
 * writes them and then reads the {@link ProtectedFiles} again. {@link ForeignLists} writes those and then reads these lists. So at least one
 * of the two sees the other, and neither needs access to the other's location.
 *
 * @param recordName the file name of the garbage record, whose removal these lists precede
 * @param roots the claimed directories that get the lists
 */
record DeletionLists(FileStorage storage, String recordName, Set<String> roots) {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionLists.class);

    /** For a repeated deletion, {@code plan} may lack files of the earlier attempt, so every directory of the table counts. */
    static DeletionLists findDirectories(
            GarbageStore store, StorageClaims claims, GarbageStore.Entry entry, DeletionPlan plan) {
        RelationLayout layout = entry.header().layout();
        List<String> directories = new ArrayList<>();
        if (!plan.equals(DeletionPlan.EMPTY)) {
            directories.addAll(layout.listClaimedDirectories(plan.streamFiles()));
        }
        if (entry.isMarked()) {
            directories.addAll(layout.directories());
        }
        Set<String> roots = new TreeSet<>(claims.findClaimedDirectories(directories));
        RealLocations realLocations = new RealLocations();
        // In the catalog's location, ImportConflicts finds the record itself by the directories of its layout.
        if (!entry.isMarked()
                && plan.streamFiles()
                        .map(IcebergLocations::getParent)
                        .distinct()
                        .allMatch(parent -> layout.directories().stream()
                                .anyMatch(directory -> realLocations.overlaps(directory, parent)))) {
            String location =
                    realLocations.resolveDirectory(store.getWarehouse().getRoot());
            roots.removeIf(root -> realLocations.resolveDirectory(root).equals(location));
        }
        return new DeletionLists(store.getStorage(), IcebergLocations.getFileName(entry.location()), roots);
    }

    /**
     * Precedes the deletion of {@code files}, and throws if another cluster has listed one of them during the pass. A failed write does not
     * stop the deletion, since a full volume or a policy may allow only deletions.
     */
    void addFiles(Set<String> files, CatalogReferences references) {
        for (String root : roots) {
            try {
                new ProtectedFiles(storage, root).writeLists(getRecordDirectory(root), new TreeSet<>(files));
            } catch (BobbinException e) {
                LOG.warn("Cannot list the files that are being deleted in {}: {}", root, e.getMessage());
            }
            references.refreshProtectedFiles(storage, root);
        }
        if (!roots.isEmpty()
                && files.stream()
                        .anyMatch(file -> references.findProtection(file).isPresent())) {
            throw new DeletionPass.CanceledPassException();
        }
    }

    void removeLists() {
        for (String root : roots) {
            try {
                new ProtectedFiles(storage, root).deleteLists(getRecordDirectory(root));
            } catch (BobbinException e) {
                LOG.warn("Cannot remove the lists in {}: {}", getRecordDirectory(root), e.getMessage());
            }
        }
    }

    /**
     * Follows the write of {@code protectedFiles}. A list that is incomplete has not allowed a deletion yet, and one that is missing belongs to
     * a deletion that has ended.
     */
    static void checkNoneIsBeingDeleted(ProtectedFiles protectedFiles, ImportConflicts conflicts) {
        for (String list : Listings.listIfPermitted(protectedFiles.storage(), getDirectory(protectedFiles.root()))
                .keySet()) {
            if (MetadataFiles.readIfValid(() -> protectedFiles.readList(list))
                    .filter(conflicts::includesAny)
                    .isPresent()) {
                throw new BobbinException(
                        StandardErrorCode.TRANSACTION_CONFLICT,
                        "The source's files are garbage, whose deletion has begun according to "
                                + IcebergLocations.getParent(list));
            }
        }
    }

    private String getRecordDirectory(String root) {
        return getDirectory(root) + "/" + recordName;
    }

    private static String getDirectory(String root) {
        return "%s/%s/.deleting".formatted(root, GarbageStore.DIRECTORY_NAME);
    }
}
