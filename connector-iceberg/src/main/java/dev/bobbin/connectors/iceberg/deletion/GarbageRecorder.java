package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecord.Cause;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.NamedTable;
import dev.bobbin.connectors.iceberg.metastore.PointerStore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the garbage of committed changes, and deletes nothing. Every call can be repeated, and returns the statement's warnings. */
public record GarbageRecorder(FileStorage storage, GarbageStore store, StorageClaims claims) {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageRecorder.class);
    private static final int MAX_FILES_PER_RECORD = 10_000;

    /** @param dropped has the last version of the table or view or, in a metastore without a ledger, an earlier one */
    public List<String> recordDrop(String key, Pointer dropped) {
        FileIO io = new StorageFileIo(storage);
        String location = dropped.metadataLocation();
        boolean isTable = dropped.kind() == PointerStore.Kind.TABLE;
        Optional<RelationLayout> layout = isTable
                ? MetadataFiles.findMetadata(io, location).map(RelationLayout::ofTable)
                : MetadataFiles.readIfValid(
                        () -> RelationLayout.ofView(ViewMetadataParser.read(io, location), location));
        List<String> warnings = layout.map(found -> addRecord(
                        key, isTable ? Cause.DROP_TABLE : Cause.DROP_VIEW, dropped.name(), found, location, List.of()))
                .orElse(List.of());
        if (isTable && store.getWarehouse().root() != null) {
            try {
                if (layout.isPresent()) {
                    store.completeDropIntent(key);
                } else {
                    store.removeDropIntent(key);
                }
            } catch (BobbinException e) {
                LOG.warn("The intent of the drop of {} stays pending: {}", dropped.name(), e.getMessage());
            }
        }
        return warnings;
    }

    /**
     * Keeps every collector from the files of the table at {@code metadataLocation}. It precedes the swap that registers or unregisters that
     * version, and refuses the commit if it cannot list them.
     */
    public void protectFiles(String key, String metadataLocation) {
        try {
            findProtectedFiles()
                    .orElseThrow(
                            () -> new IllegalStateException(store.getWarehouse().keyName() + " is not set"))
                    .addTable(key, MetadataFiles.readMetadata(new StorageFileIo(storage), metadataLocation));
            if (isDiscarded(key)) {
                discardChange(key);
            }
        } catch (RuntimeException e) {
            throw new BobbinException(
                    ConnectorErrorCode.ICEBERG_COMMIT_REFUSED,
                    "Cannot protect the files of %s: %s".formatted(metadataLocation, e.getMessage()));
        }
    }

    /** Removes the records and the lists of a change that is never committed, also those that one of its attempts writes later. */
    public void discardChange(String key) {
        findProtectedFiles().ifPresent(files -> {
            store.addTombstone(key);
            store.addTombstone(getListKey(key));
            files.removeLists(key);
        });
    }

    boolean isDiscarded(String key) {
        return store.getWarehouse().root() != null && store.hasTombstone(getListKey(key));
    }

    /** The lists have a tombstone of their own, since those of a committed undrop outlast its record. */
    private static String getListKey(String key) {
        return key + "-lists";
    }

    Optional<ProtectedFiles> findProtectedFiles() {
        return Optional.ofNullable(store.getWarehouse().root()).map(root -> new ProtectedFiles(storage, root));
    }

    /** Precedes a REST catalog's drop request. A failure to record garbage must not stop it, since {@link #recordDrop} follows its commit. */
    public void prepareDrop(String key, Pointer lastVersion, boolean keepsFiles) {
        if (keepsFiles) {
            protectFiles(key, lastVersion.metadataLocation());
            return;
        }
        try {
            var _ = recordDrop(key, lastVersion);
        } catch (BobbinException e) {
            LOG.warn("Cannot record the last version of {}: {}", lastVersion.name(), e.getMessage());
        }
    }

    /**
     * Precedes the swap that drops tables. If the storage fails, it refuses the commit, which would leave the files unprotected. Every
     * earlier drop of a name has written its intent by then, so the intents' order does not depend on the clock.
     */
    public void recordDropIntents(Map<String, Pointer> dropsByKey) {
        Supplier<Map<QualifiedName, Long>> lastEpochMillisByName = Suppliers.memoize(() -> store.listEntries().stream()
                .map(GarbageStore.Entry::header)
                .filter(header -> header.cause() == Cause.DROP_TABLE || header.cause() == Cause.DROP_INTENT)
                .collect(Collectors.toMap(GarbageRecord::name, GarbageRecord::epochMillis, Math::max)));
        dropsByKey.forEach((key, dropped) -> {
            if (dropped.kind() != PointerStore.Kind.TABLE
                    || store.getWarehouse().root() == null) {
                return;
            }
            try {
                MetadataFiles.findMetadata(new StorageFileIo(storage), dropped.metadataLocation())
                        .ifPresent(table -> store.addDropIntent(new GarbageRecord(
                                key,
                                Cause.DROP_INTENT,
                                dropped.name(),
                                claims.cluster().findName().orElse(""),
                                Math.max(
                                        store.getClock().readWallMillis(),
                                        lastEpochMillisByName.get().getOrDefault(dropped.name(), 0L) + 1),
                                RelationLayout.ofTable(table),
                                dropped.metadataLocation(),
                                List.of())));
            } catch (BobbinException e) {
                throw new BobbinException(
                        ConnectorErrorCode.ICEBERG_COMMIT_REFUSED,
                        "Cannot record the drop of %s: %s".formatted(dropped.name(), e.getMessage()));
            }
        });
    }

    /** Follows a drop whose outcome stays unknown, in a metastore without a ledger. Its record precedes its request. */
    public void removeUnusedDropIntent(String key) {
        if (store.listRecords().listWithoutRecordedIntents().stream()
                .anyMatch(entry -> entry.header().cause() == Cause.DROP_INTENT
                        && entry.header().key().equals(key))) {
            store.removeDropIntent(key);
        }
    }

    /** Keeps every collector from {@code files} while the record exists. */
    void recordImport(String key, QualifiedName table, String directory, List<String> files) {
        store.addRecord(new GarbageRecord(
                key,
                Cause.IMPORT_FILES,
                table,
                claims.cluster().findName().orElse(""),
                store.getClock().readWallMillis(),
                new RelationLayout(null, directory, directory, List.of(), true),
                null,
                files));
    }

    /** Records the files of the snapshots that {@code start} has and {@code current} lacks. */
    public List<String> recordExpiry(String key, TableMetadata start, NamedTable current) {
        FileIO io = new StorageFileIo(storage);
        RealLocations realLocations = new RealLocations();
        Set<String> live = TableFiles.list(current.metadata(), io, false).getNormalizedLocations().stream()
                .map(realLocations::resolveFile)
                .collect(Collectors.toSet());
        TableFiles files = TableFiles.list(start, io, true);
        Set<String> expired = Stream.of(files.contentFiles(), files.manifests(), files.snapshotFiles())
                .flatMap(Set::stream)
                .filter(location -> !live.contains(realLocations.resolveFile(location)))
                .collect(Collectors.toSet());
        if (!IcebergLocations.allowsDeletion(current.metadata())) {
            return describeKeptFiles(expired, "the table's property gc.enabled is false");
        }
        Set<String> imported = new ImportedFiles(start, io).selectImported(expired);
        return Stream.concat(
                        describeKeptFiles(imported, "the table imported them").stream(),
                        addRecords(key, Cause.EXPIRE_SNAPSHOTS, current, Sets.difference(expired, imported)).stream())
                .toList();
    }

    /** Records those of {@code unreferenced} that are inside the table's location. */
    public List<String> recordOrphans(String key, NamedTable table, Set<String> unreferenced) {
        RealLocations realLocations = new RealLocations();
        return IcebergLocations.allowsDeletion(table.metadata())
                ? addRecords(
                        key,
                        Cause.REMOVE_ORPHAN_FILES,
                        table,
                        Sets.filter(
                                unreferenced,
                                file -> realLocations.isBelow(
                                        file, table.metadata().location())))
                : List.of();
    }

    private List<String> addRecords(String key, Cause cause, NamedTable table, Set<String> files) {
        RelationLayout layout = RelationLayout.ofTable(table.metadata());
        Set<String> warnings = new LinkedHashSet<>();
        for (List<String> part : Iterables.partition(new TreeSet<>(files), MAX_FILES_PER_RECORD)) {
            warnings.addAll(addRecord(key, cause, table.name(), layout, null, part));
        }
        return List.copyOf(warnings);
    }

    private List<String> addRecord(
            String key,
            Cause cause,
            QualifiedName name,
            RelationLayout layout,
            @Nullable String metadataLocation,
            List<String> files) {
        String root = store.getWarehouse().root();
        if (root == null) {
            return List.of("The files of %s in %s stay, because garbage is recorded only if %s is set"
                    .formatted(name, layout.location(), store.getWarehouse().keyName()));
        }
        store.addRecord(new GarbageRecord(
                key,
                cause,
                name,
                claims.cluster().findName().orElse(""),
                store.getClock().readWallMillis(),
                layout,
                metadataLocation,
                files));
        return Stream.concat(Stream.of(root), layout.listClaimedDirectories(files.stream()).stream())
                .flatMap(directory -> claims.findMissingClaim(directory, Map.of()).stream())
                .findFirst()
                .map(GarbageRecorder::describeMissingClaim)
                .stream()
                .toList();
    }

    static String describeMissingClaim(String reason) {
        return "The files are recorded as garbage, but stay because " + reason;
    }

    public static List<String> describeKeptFiles(Collection<String> locations, String reason) {
        return locations.isEmpty()
                ? List.of()
                : List.of("Kept %d of the files, such as %s, because %s"
                        .formatted(locations.size(), Collections.min(locations), reason));
    }
}
