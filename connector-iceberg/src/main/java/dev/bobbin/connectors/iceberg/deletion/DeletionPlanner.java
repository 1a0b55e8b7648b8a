package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataDirectory;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.connectors.iceberg.schema.IcebergViews;
import dev.bobbin.connectors.iceberg.schema.TableDefinitions;
import dev.bobbin.filesystem.FileStorage;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.LocationUtil;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of garbage records in the storage. It runs before the catalogs are listed, so it finds no file of a table that is
 * created after that listing.
 *
 * @param claimCheck throws for the location of a table whose manifests need not be read, since its files stay
 */
record DeletionPlanner(FileStorage storage, Consumer<String> claimCheck) {
    /** Another engine's file of less than this age may be of a table that it has not committed yet. */
    private static final Duration MAX_FOREIGN_WRITE_DURATION = Duration.ofDays(1);

    DeletionPlan planDeletion(GarbageRecord record) {
        return switch (record.cause()) {
            case DROP_TABLE ->
                MetadataFiles.findMetadata(getIo(), requireNonNull(record.metadataLocation()))
                        .map(table -> IcebergLocations.allowsDeletion(table)
                                ? planTable(table, record.epochMillis())
                                : DeletionPlan.EMPTY)
                        .orElseGet(() -> planMissingTable(record));
            case DROP_VIEW ->
                MetadataFiles.readIfValid(() -> ViewMetadataParser.read(getIo(), record.metadataLocation()))
                        .map(view -> planView(view, requireNonNull(record.metadataLocation())))
                        .orElseGet(() -> planMissingTable(record));
            case EXPIRE_SNAPSHOTS -> DeletionPlan.ofFiles(Set.copyOf(record.files()), Map.of());
            case REMOVE_ORPHAN_FILES -> planOrphans(record);
            case UNDROP_TABLE, DROP_INTENT, IMPORT_FILES -> DeletionPlan.EMPTY;
        };
    }

    /** Without its claim, the table's directory may be an empty mount point. */
    private DeletionPlan planMissingTable(GarbageRecord record) {
        claimCheck.accept(record.layout().location());
        if (getIo().newInputFile(requireNonNull(record.metadataLocation())).exists()) {
            throw new DeferredDeletionException(
                    "the table's metadata file %s is invalid; repair it, or delete the table's files yourself"
                            .formatted(record.metadataLocation()));
        }
        return DeletionPlan.EMPTY;
    }

    private DeletionPlan planTable(TableMetadata table, long dropEpochMillis) {
        claimCheck.accept(LocationUtil.stripTrailingSlash(table.location()));
        MetadataDirectory directory = new MetadataDirectory(
                storage, Listings.listIfPermitted(storage, IcebergLocations.getMetadataDirectory(table)));
        List<TableMetadata> versions = selectLastVersions(table, directory.readLaterVersions(table));
        if (!versions.stream().allMatch(IcebergLocations::allowsDeletion)) {
            return DeletionPlan.EMPTY;
        }
        // The limit precedes the listing of the data directory, which is as large.
        List<Set<String>> levels = new ArrayList<>();
        boolean isComplete = true;
        for (TableMetadata version : versions) {
            FileListLimit limit = new FileListLimit(Runtime.getRuntime().maxMemory() / 2);
            Optional<TableFiles> files =
                    MetadataFiles.readIfValid(() -> TableFiles.list(version, getIo(), true, limit::addFile));
            files.ifPresent(found -> addOwnFiles(levels, found));
            isComplete &= files.isPresent();
        }
        Map<String, Instant> listing = new HashMap<>(directory.files());
        if (IcebergLocations.isInside(IcebergLocations.getDataDirectory(table), table.location())) {
            listing.putAll(Listings.listIfPermitted(storage, IcebergLocations.getDataDirectory(table)));
        }
        Map<String, String> uuids = readUuids(directory, table);
        Set<String> otherVersions =
                Maps.filterValues(uuids, uuid -> uuid.equals(table.uuid())).keySet();
        levels.addFirst(selectFilesOfWrites(listing.keySet(), versions, otherVersions));
        levels.add(new HashSet<>(otherVersions));
        levels.add(UnknownVersions.selectTombstones(directory, levels.stream().flatMap(Set::stream)));
        String ownedDirectory = TableDefinitions.findOwnedDirectory(table).orElse(null);
        Set<String> unreferenced =
                ownedDirectory == null ? new HashSet<>() : selectSettledFiles(listing, table, dropEpochMillis);
        // A listing can spell a location differently, so these are compared by their real paths.
        RealLocations realLocations = new RealLocations();
        String lastFile = realLocations.resolveFile(table.metadataFileLocation());
        levels.forEach(
                level -> level.removeIf(file -> realLocations.resolveFile(file).equals(lastFile)));
        levels.add(Set.of(table.metadataFileLocation()));
        Set<String> referenced = levels.stream()
                .flatMap(Set::stream)
                .map(realLocations::resolveFile)
                .collect(Collectors.toSet());
        unreferenced.removeIf(file -> referenced.contains(realLocations.resolveFile(file)));
        return new DeletionPlan(levels, selectForeign(uuids, table.uuid()), ownedDirectory, unreferenced, isComplete);
    }

    private DeletionPlan planView(ViewMetadata view, String metadataLocation) {
        MetadataDirectory directory = new MetadataDirectory(
                storage, Listings.listIfPermitted(storage, IcebergLocations.getParent(metadataLocation)));
        Set<String> otherVersions =
                Set.copyOf(Maps.filterValues(directory.readUuids(List.of(metadataLocation)), view.uuid()::equals)
                        .keySet());
        Set<String> tombstones = UnknownVersions.selectTombstones(
                directory, Stream.concat(otherVersions.stream(), Stream.of(metadataLocation)));
        return new DeletionPlan(
                List.of(otherVersions, tombstones, Set.of(metadataLocation)),
                Map.of(),
                IcebergViews.findOwnedDirectory(view).orElse(null),
                Set.of(),
                true);
    }

    /** A name can be used again, so a file that was written after the record is no orphan of it. */
    private DeletionPlan planOrphans(GarbageRecord record) {
        RelationLayout table = record.layout();
        Map<String, Instant> listing = new HashMap<>();
        table.directories().forEach(directory -> listing.putAll(storage.listAllFiles(directory)));
        Set<String> files = record.files().stream()
                .filter(file -> listing.containsKey(file) && listing.get(file).toEpochMilli() <= record.epochMillis())
                .collect(Collectors.toSet());
        MetadataDirectory directory = MetadataDirectory.list(storage, table.metadataDirectory());
        Map<String, String> uuids = directory.readUuids(List.of());
        // A table of format version 1 may have no UUID. Parsing tells its metadata from an incomplete file.
        directory.getMetadataFiles().stream()
                .filter(location -> files.contains(location) && !uuids.containsKey(location))
                .filter(location ->
                        MetadataFiles.findMetadata(getIo(), location).isPresent())
                .forEach(location -> uuids.put(location, ""));
        return DeletionPlan.ofFiles(files, selectForeign(uuids, table.uuid()));
    }

    private void addOwnFiles(List<Set<String>> levels, TableFiles files) {
        Set<String> imported = new ImportedFiles(files.table(), getIo())
                .selectImported(
                        files.getLevels().stream().flatMap(Collection::stream).toList());
        for (int index = 0; index < files.getLevels().size(); index++) {
            if (index == levels.size()) {
                levels.add(new HashSet<>());
            }
            levels.get(index)
                    .addAll(Sets.difference(Set.copyOf(files.getLevels().get(index)), imported));
        }
    }

    /**
     * Returns the listed files that the table's writes have left. The commit markers of a write stay if it has an attempt record, which
     * its clean-up removes, since its outcome may then be open.
     */
    private Set<String> selectFilesOfWrites(
            Set<String> listing, List<TableMetadata> versions, Set<String> otherVersions) {
        Set<String> keys = new HashSet<>();
        versions.forEach(version -> keys.addAll(ImportedFiles.getWriteKeys(version)));
        if (!keys.containsAll(IcebergLocations.getWriteKeys(Sets.filter(listing, IcebergLocations::isCommitMarker)))) {
            // Only earlier versions have the keys of expired snapshots.
            keys.addAll(ImportedFiles.readWriteKeys(
                    getIo(),
                    Stream.concat(MetadataDirectory.getHistory(versions.getFirst()).stream(), otherVersions.stream())));
        }
        Set<String> openKeys =
                IcebergLocations.getWriteKeys(Sets.filter(listing, file -> file.endsWith(AttemptRecords.SUFFIX)));
        return new HashSet<>(Sets.filter(
                listing,
                file -> IcebergLocations.findWriteKey(file)
                        .filter(keys::contains)
                        .filter(key -> file.endsWith(".parquet")
                                || file.endsWith(AttemptRecords.SUFFIX)
                                || (IcebergLocations.isCommitMarker(file) && !openKeys.contains(key)))
                        .isPresent()));
    }

    /** Returns the listed files in the table's location, except those of recent writes by another engine or after the drop. */
    private static Set<String> selectSettledFiles(
            Map<String, Instant> listing, TableMetadata table, long dropEpochMillis) {
        RealLocations realLocations = new RealLocations();
        Instant cutoff = Instant.now().minus(MAX_FOREIGN_WRITE_DURATION);
        // A running CREATE TABLE may have named the dropped table's location.
        Set<String> laterKeys = IcebergLocations.getWriteKeys(
                Maps.filterValues(listing, time -> time.isAfter(cutoff) && time.toEpochMilli() > dropEpochMillis)
                        .keySet());
        Set<String> selected = new HashSet<>();
        listing.forEach((location, modificationTime) -> {
            boolean mayBeForeignWrite = IcebergLocations.findWriteKey(location).isEmpty()
                    && !location.endsWith(".puffin")
                    && !IcebergLocations.isInside(location, IcebergLocations.getMetadataDirectory(table))
                    && modificationTime.isAfter(cutoff);
            boolean isOfLaterWrite = IcebergLocations.findWriteKey(location)
                    .map(laterKeys::contains)
                    .orElse(!laterKeys.isEmpty() && modificationTime.toEpochMilli() > dropEpochMillis);
            if (!mayBeForeignWrite && !isOfLaterWrite && realLocations.isBelow(location, table.location())) {
                selected.add(location);
            }
        });
        return selected;
    }

    /** Returns {@code table}, and those of {@code laterVersions} that none of the others succeeds. */
    private static List<TableMetadata> selectLastVersions(TableMetadata table, List<TableMetadata> laterVersions) {
        Set<String> succeeded = laterVersions.stream()
                .flatMap(version -> version.previousFiles().stream())
                .map(entry -> IcebergLocations.getFileName(entry.file()))
                .collect(Collectors.toSet());
        return Stream.concat(
                        Stream.of(table),
                        laterVersions.stream()
                                .filter(version -> !succeeded.contains(
                                        IcebergLocations.getFileName(version.metadataFileLocation()))))
                .toList();
    }

    /**
     * Returns the UUID of the table or view to which each metadata file outside the log of {@code table} belongs. A failed attempt of
     * the table's creation can have a UUID of its own, from a REST server or an earlier release.
     */
    private Map<String, String> readUuids(MetadataDirectory directory, TableMetadata table) {
        Map<String, String> uuids = directory.readUuids(MetadataDirectory.getHistory(table));
        Set<String> keys = ImportedFiles.getWriteKeys(table);
        for (String location : selectForeign(uuids, table.uuid()).keySet()) {
            if (table.uuid() != null && MetadataDirectory.isFirstVersion(location)) {
                MetadataFiles.findMetadata(getIo(), location)
                        .filter(version -> version.previousFiles().isEmpty()
                                && version.snapshots().size() == 1)
                        .filter(version -> ImportedFiles.getWriteKeys(version).stream()
                                .anyMatch(key ->
                                        keys.contains(key) || table.location().endsWith(key)))
                        .ifPresent(_ -> uuids.put(location, table.uuid()));
            }
        }
        return uuids;
    }

    private static Map<String, String> selectForeign(Map<String, String> uuids, @Nullable String ownUuid) {
        return new TreeMap<>(Maps.filterValues(uuids, uuid -> !uuid.equals(ownUuid)));
    }

    private FileIO getIo() {
        return new StorageFileIo(storage);
    }
}
