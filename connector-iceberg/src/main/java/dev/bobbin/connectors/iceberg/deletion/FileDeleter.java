package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecord.Cause;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes those files of garbage records that one listing of the catalogs shows to be unused.
 *
 * @param batchLocations the records that the pass handles
 * @param newTombstones by the name of their metadata file; the batch's plans precede them, and so lack them
 */
record FileDeleter(
        String catalog,
        boolean isPurge,
        DeletionPass pass,
        CatalogReferences references,
        DirectoryTables directoryTables,
        Set<String> batchLocations,
        Map<String, String> newTombstones) {
    private static final Logger LOG = LoggerFactory.getLogger(FileDeleter.class);
    private static final String PROBE_NAME = ".bobbin-deletion-probe";

    /**
     * Returns warnings about the files that are in use. The caller then removes the record.
     *
     * @param versionCheck throws if a catalog that the cluster lacks may use the files
     * @throws DeferredDeletionException if the record must stay
     */
    List<String> deleteUnusedFiles(Entry entry, DeletionPlan plan, Runnable versionCheck) {
        GarbageRecord record = entry.header();
        GarbageStore store = pass.store();
        FileStorage storage = store.getStorage();
        if (plan.equals(DeletionPlan.EMPTY)) {
            return record.cause() == Cause.DROP_TABLE ? discardEarlierGarbage(record) : List.of();
        }
        Confirmations confirmations = new Confirmations(store, entry);
        OtherRelations others = new OtherRelations(storage, record, references, plan.foreignUuids(), confirmations);
        String metadataLocation = record.metadataLocation();
        if (metadataLocation == null) {
            others.checkAllowsDeletion();
            checkNoDropForbidsDeletion(record);
        } else {
            // The record of a version that was registered or unregistered would also stand for the files of its other
            // owner.
            Optional<String> reason =
                    references.findProtection(metadataLocation).map(FileDeleter::describeProtection);
            List<ListedRelation> sameTables = reason.isPresent() ? List.of() : others.listSameTables();
            if (reason.isPresent() || !sameTables.isEmpty()) {
                if (reason.isEmpty()) {
                    versionCheck.run();
                }
                pass.checkNotCanceled();
                newTombstones.put(
                        IcebergLocations.getFileName(metadataLocation),
                        UnknownVersions.addTombstone(storage, metadataLocation));
                return reason.isEmpty() && sameTables.stream().allMatch(this::isInBatch)
                        ? List.of()
                        : GarbageRecorder.describeKeptFiles(
                                plan.streamFiles().collect(Collectors.toSet()),
                                reason.orElse("a catalog still has or retains that table or view"));
            }
        }
        versionCheck.run();
        return deleteFiles(entry, plan, others);
    }

    private boolean isInBatch(ListedRelation relation) {
        Entry entry = relation.entry();
        return entry != null && batchLocations.contains(entry.location());
    }

    /** A dropped table counts also after its retention, until its record has removed those of its earlier garbage. */
    private void checkNoDropForbidsDeletion(GarbageRecord record) {
        for (GarbageRecord drop : references.getDrops()) {
            if (drop.hasSameTable(record) && forbidsDeletion(drop)) {
                throw new DeferredDeletionException("the dropped table %s has gc.enabled=false".formatted(drop.name()));
            }
        }
    }

    private List<String> discardEarlierGarbage(GarbageRecord drop) {
        if (!forbidsDeletion(drop)) {
            return List.of();
        }
        for (Entry entry : pass.store().listEntries()) {
            if (entry.header().cause().isGarbage()
                    && entry.header().metadataLocation() == null
                    && entry.header().hasSameTable(drop)) {
                pass.checkNotCanceled();
                pass.store().removeRecord(entry.location());
            }
        }
        return List.of("Kept the files in %s, because the table's property gc.enabled is false"
                .formatted(drop.layout().location()));
    }

    private boolean forbidsDeletion(GarbageRecord drop) {
        return drop.layout().mayImportFiles()
                && MetadataFiles.findMetadata(
                                new StorageFileIo(pass.store().getStorage()), requireNonNull(drop.metadataLocation()))
                        .filter(table -> !IcebergLocations.allowsDeletion(table))
                        .isPresent();
    }

    private List<String> deleteFiles(Entry entry, DeletionPlan plan, OtherRelations others) {
        GarbageRecord record = entry.header();
        FileStorage storage = pass.store().getStorage();
        String exclusiveDirectory = others.sharesDirectories() ? null : plan.ownedDirectory();
        if (!plan.isComplete() && exclusiveDirectory == null) {
            throw new DeferredDeletionException("the table's manifests cannot be read");
        }
        List<Set<String>> levels = new ArrayList<>(plan.levels());
        if (exclusiveDirectory != null) {
            levels.addFirst(plan.unreferencedFiles());
        }
        Set<String> files = new HashSet<>();
        Map<String, Set<String>> protectedFilesByListDirectory = new TreeMap<>();
        for (String file : Iterables.concat(levels)) {
            references
                    .findProtection(file)
                    .map(directory -> protectedFilesByListDirectory.computeIfAbsent(directory, _ -> new HashSet<>()))
                    .orElse(files)
                    .add(file);
        }
        Set<String> used = others.selectUsed(files, user -> resolveMutualRetention(entry, user));
        Set<String> unused = Sets.difference(files, used);
        if (!unused.isEmpty()) {
            GarbageHolds.checkNotHeld(pass.store(), entry);
            references.checkNoneIsBeingImported(unused);
            directoryTables.checkNoneUses(unused, record.layout().location(), new Confirmations(pass.store(), entry));
            if (record.cause() == Cause.DROP_TABLE && !entry.isMarked()) {
                checkMayDelete(Collections.min(unused));
            }
            pass.beginDeletion(entry);
            levels.forEach(level -> storage.deleteFiles(List.copyOf(Sets.intersection(level, unused))));
            storage.deleteFiles(unused.stream()
                    .flatMap(file -> Stream.ofNullable(newTombstones.get(IcebergLocations.getFileName(file))))
                    .toList());
        }
        files.stream()
                .filter(file -> IcebergLocations.findWriteKey(file).isPresent())
                .map(IcebergLocations::getParent)
                .distinct()
                .forEach(storage::deleteEmptyDirectories);
        if (exclusiveDirectory != null
                && Listings.listIfPermitted(storage, exclusiveDirectory).isEmpty()) {
            storage.deleteEmptyDirectories(exclusiveDirectory);
        }
        LOG.info("Deleted {} files of {}.{} after {}", unused.size(), catalog, record.name(), record.cause());
        List<String> warnings = new ArrayList<>();
        protectedFilesByListDirectory.forEach((directory, kept) ->
                warnings.addAll(GarbageRecorder.describeKeptFiles(kept, describeProtection(directory))));
        // A file of another table was never an orphan.
        if (record.cause() != Cause.REMOVE_ORPHAN_FILES) {
            warnings.addAll(GarbageRecorder.describeKeptFiles(used, "another table refers to them"));
        }
        return warnings;
    }

    /** Dropped tables may use each other's files. If a purge of each has had to wait for another, the one of {@code user} takes effect. */
    private void resolveMutualRetention(Entry entry, ListedRelation user) {
        Entry userEntry = requireNonNull(user.entry());
        if (isPurge && entry.header().cause() == Cause.DROP_TABLE) {
            if (user.store().hasPurgeRequest(userEntry)) {
                user.store().markDeletion(userEntry);
                throw new DeletionPass.CanceledPassException();
            }
            pass.store().markPurgeRequest(entry);
        }
    }

    /** A storage that refuses every deletion must not end a retention. An object store checks the right also for a missing file. */
    private void checkMayDelete(String file) {
        String directory = IcebergLocations.getParent(file);
        if (LocalStorage.findPath(directory)
                .filter(path -> Files.exists(path) && !Files.isWritable(path))
                .isPresent()) {
            throw new DeferredDeletionException(directory + " is not writable");
        }
        pass.store().getStorage().deleteFiles(List.of(directory + "/" + PROBE_NAME));
    }

    private static String describeProtection(String listDirectory) {
        return "register_table, unregister_table or another cluster's import has listed them in " + listDirectory;
    }
}
