package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataDirectory;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.NamedTable;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Kind;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.StorageErrors;
import dev.bobbin.spi.ConnectorErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of tables and views. A file is deleted only with proof that it is one table's alone: it was written for
 * that table, the catalog has no other table or view that refers to it, and neither has the table's metadata directory,
 * no table or view of a peer catalog refers to it, and the catalog is no copy of another one that may.
 * Every call can be repeated.
 */
public record DeletionGuard(Metastore metastore, FileStorage storage, PeerCatalogs peers) {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionGuard.class);

    /** Another engine's file of less than this age may be of a table that it has not committed yet. */
    private static final Duration MAX_FOREIGN_WRITE_DURATION = Duration.ofDays(1);

    private static final String COPY_REASON =
            "the catalog's database is a copy whose original may use them, or its user lacks the rights to bobbin_origins. If the original is retired, or only the catalog's location has changed, set the present address and location in this catalog's row of the table bobbin_origins";

    /**
     * Deletes the files of a dropped table. The file at {@code metadataLocation} goes last.
     *
     * @param metadataLocation the last version of the table or, in a metastore without a ledger, an earlier one
     * @param ownedDirectory the table's location if Bobbin chose a unique name for it
     */
    public void purgeTable(String metadataLocation, @Nullable String ownedDirectory) {
        FileIO io = new StorageFileIo(storage);
        TableMetadata table = MetadataFiles.findMetadata(io, metadataLocation).orElse(null);
        if (table == null || !IcebergLocations.allowsDeletion(table)) {
            return;
        }
        if (metastore.sharesFilesWithOriginal(IcebergLocations.getFileDirectories(table), table.properties())) {
            LOG.warn("Keeping the files in {}, because {}", table.location(), COPY_REASON);
            return;
        }
        // The listings precede the search of the catalog, so they have no file of a table that is created after it.
        MetadataDirectory directory =
                new MetadataDirectory(storage, listIfPermitted(IcebergLocations.getMetadataDirectory(table)));
        Map<String, Instant> listing = new HashMap<>(directory.files());
        if (IcebergLocations.isInside(IcebergLocations.getDataDirectory(table), table.location())) {
            listing.putAll(listIfPermitted(IcebergLocations.getDataDirectory(table)));
        }
        Map<String, String> uuids = readUuids(directory, table);
        List<TableMetadata> versions = selectLastVersions(table, directory.readLaterVersions(table));
        OtherRelations others = new OtherRelations(
                storage,
                table,
                Stream.concat(listOwnRelations().stream(), listPeerRelations(metadataLocation).stream())
                        .toList(),
                selectForeign(uuids, table));
        if (others.includesSameTable()
                || !versions.stream().allMatch(IcebergLocations::allowsDeletion)
                || (metastore.hasLedger() && versions.stream().anyMatch(version -> isContinuation(version, table)))) {
            LOG.warn(
                    "Keeping the files in {}, because a catalog still has that table or has committed later versions of it",
                    table.location());
            return;
        }
        boolean isExclusive = ownedDirectory != null && !others.sharesDirectories();
        List<Set<String>> levels = new ArrayList<>();
        for (TableMetadata version : versions) {
            Optional<TableFiles> files = MetadataFiles.readIfValid(() -> TableFiles.list(version, io, true));
            if (files.isEmpty() && !isExclusive) {
                LOG.warn("Keeping the files in {}, whose manifests cannot be read", table.location());
                return;
            }
            files.ifPresent(found -> addOwnFiles(levels, found, io));
        }
        for (TableMetadata start :
                new UnfinishedExpiries(table, io).findStartVersions().values()) {
            MetadataFiles.readIfValid(() -> TableFiles.list(start, io, true))
                    .ifPresent(found -> addOwnFiles(levels, found, io));
        }
        levels.add(selectUnreferenced(listing, versions, isExclusive));
        levels.add(Maps.filterValues(uuids, uuid -> uuid.equals(table.uuid())).keySet());
        levels.add(Set.of(metadataLocation));
        if (includesFileOfOriginal(levels.stream().flatMap(Set::stream), table)) {
            LOG.warn("Keeping the files of the relocated table in {}, because {}", table.location(), COPY_REASON);
            return;
        }
        deleteUnusedLevels(levels, others, metadataLocation);
        if (isExclusive && listIfPermitted(requireNonNull(ownedDirectory)).isEmpty()) {
            storage.deleteEmptyDirectories(ownedDirectory);
        }
    }

    /** Deletes the versions of a dropped view, the one at {@code metadataLocation} last. */
    public void purgeView(String metadataLocation, @Nullable String ownedDirectory) {
        ViewMetadata view = MetadataFiles.readIfValid(
                        () -> ViewMetadataParser.read(new StorageFileIo(storage), metadataLocation))
                .orElse(null);
        String directory = IcebergLocations.getParent(metadataLocation);
        if (view == null || metastore.sharesFilesWithOriginal(List.of(directory), view.properties())) {
            return;
        }
        String uuid = view.uuid();
        List<RelationSummary> relations = Stream.concat(
                        listOwnRelations().stream(), listPeerRelations(metadataLocation).stream())
                .map(ListedRelation::summary)
                .filter(other -> other.kind() == Kind.VIEW)
                .toList();
        if (relations.stream()
                .anyMatch(other -> uuid.equals(other.uuid()) || metadataLocation.equals(other.metadataLocation()))) {
            return;
        }
        for (RelationSummary other : relations) {
            if (other.isUnavailable()) {
                throw createKeptFilesError(
                        metadataLocation, new OtherRelations.UnreadableException(other.name(), null));
            }
        }
        Map<String, String> uuids =
                new MetadataDirectory(storage, listIfPermitted(directory)).readUuids(List.of(metadataLocation));
        deleteFiles(Maps.filterValues(uuids, uuid::equals).keySet());
        deleteFiles(List.of(metadataLocation));
        if (ownedDirectory != null && listIfPermitted(ownedDirectory).isEmpty()) {
            storage.deleteEmptyDirectories(ownedDirectory);
        }
    }

    /**
     * Deletes the files of the snapshots that {@code start} has and {@code current} lacks. Returns a warning for those that must stay.
     *
     * @throws BobbinException if it is unknown which of them another table uses
     */
    public List<String> deleteExpiredFiles(TableMetadata start, NamedTable current) {
        FileIO io = new StorageFileIo(storage);
        RealLocations realLocations = new RealLocations();
        Set<String> live = TableFiles.list(current.metadata(), io, false).getNormalizedLocations().stream()
                .map(realLocations::resolveFile)
                .collect(Collectors.toSet());
        TableFiles files = TableFiles.list(start, io, true);
        List<List<String>> levels = Stream.of(files.contentFiles(), files.manifests(), files.snapshotFiles())
                .map(level -> level.stream()
                        .filter(location -> !live.contains(realLocations.resolveFile(location)))
                        .toList())
                .toList();
        List<String> expired = levels.stream().flatMap(List::stream).toList();
        if (!IcebergLocations.allowsDeletion(current.metadata())) {
            return describeKeptFiles(expired, "the table's property gc.enabled is false");
        }
        if (metastore.sharesFilesWithOriginal(IcebergLocations.getFileDirectories(start), start.properties())) {
            return describeKeptFiles(expired, COPY_REASON);
        }
        Set<String> imported = new ImportedFiles(start, io).selectImported(expired);
        if (includesFileOfOriginal(expired.stream().filter(location -> !imported.contains(location)), start)) {
            return describeKeptFiles(expired, COPY_REASON);
        }
        Set<String> used;
        try {
            used = findOtherRelations(current, Map.of()).selectUsed(Sets.difference(Set.copyOf(expired), imported));
        } catch (OtherRelations.UnreadableException e) {
            throw new BobbinException(ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE, String.valueOf(e.getMessage()));
        }
        levels.forEach(level -> deleteFiles(Sets.difference(Set.copyOf(level), Sets.union(imported, used))));
        return Stream.concat(
                        describeKeptFiles(imported, "the table imported them").stream(),
                        describeKeptFiles(used, "another table refers to them").stream())
                .toList();
    }

    /**
     * Deletes those of {@code unreferenced} that are inside the table's location and of no other table or view.
     *
     * @param unreferenced files to which {@code table} does not refer, from a listing that preceded this call
     * @return a warning if they all stay
     */
    public List<String> deleteOrphanFiles(NamedTable table, Set<String> unreferenced) {
        TableMetadata metadata = table.metadata();
        Set<String> candidates = Set.copyOf(Sets.filter(unreferenced, createLocationTest(metadata)::test));
        if (candidates.isEmpty() || !IcebergLocations.allowsDeletion(metadata)) {
            return List.of();
        }
        if (metastore.sharesFilesWithOriginal(IcebergLocations.getFileDirectories(metadata), metadata.properties())) {
            return describeKeptFiles(candidates, COPY_REASON);
        }
        MetadataDirectory directory = MetadataDirectory.list(storage, IcebergLocations.getMetadataDirectory(metadata));
        Map<String, String> uuids = readUuids(directory, metadata);
        // A table of format version 1 may have no UUID. Its metadata is told from the remains of a killed writer by
        // parsing it.
        directory.getMetadataFiles().stream()
                .filter(location -> candidates.contains(location) && !uuids.containsKey(location))
                .filter(location -> MetadataFiles.findMetadata(new StorageFileIo(storage), location)
                        .isPresent())
                .forEach(location -> uuids.put(location, ""));
        try {
            deleteFiles(Sets.difference(
                    candidates,
                    findOtherRelations(table, selectForeign(uuids, metadata)).selectUsed(candidates)));
            return List.of();
        } catch (OtherRelations.UnreadableException e) {
            return describeKeptFiles(candidates, String.valueOf(e.getMessage()));
        }
    }

    /**
     * Deletes the files in a directory that is named after one change, except {@code keptLocations}.
     *
     * @param keptLocations the caller has proof that no other file there is committed, or ever will be
     */
    public void deleteUncommittedFiles(String directory, Set<String> keptLocations) {
        storage.cleanDirectory(directory, keptLocations);
    }

    /**
     * Deletes the metadata files of the commit attempts whose snapshots {@code table} lacks.
     *
     * @param table the caller has proof that no such attempt has been committed, or ever will be
     */
    public void deleteFilesOfLosers(AttemptRecords attempts, TableMetadata table) {
        List<String> locations = attempts.readLocationsOfLosers(table).stream()
                .filter(location -> IcebergLocations.getFileDirectories(table).stream()
                        .anyMatch(directory -> IcebergLocations.isInside(location, directory)))
                .toList();
        if (!locations.isEmpty()) {
            Set<String> live =
                    TableFiles.list(table, new StorageFileIo(storage), false).getNormalizedLocations();
            deleteFiles(locations.stream()
                    .filter(location -> !live.contains(IcebergLocations.normalize(location)))
                    .toList());
        }
    }

    /** A table also has files in its earlier directories, which may be outside a copy's location. */
    private boolean includesFileOfOriginal(Stream<String> locations, TableMetadata table) {
        return metastore.sharesFilesWithOriginal(
                locations.map(IcebergLocations::getParent).collect(Collectors.toSet()), table.properties());
    }

    private void deleteFiles(Collection<String> locations) {
        storage.deleteFiles(List.copyOf(locations));
    }

    /** Deletes each file before the one that refers to it, so that a repeated call finds what is left. */
    private void deleteUnusedLevels(List<Set<String>> levels, OtherRelations others, String metadataLocation) {
        Set<String> used;
        try {
            used = others.selectUsed(levels.stream().flatMap(Set::stream).collect(Collectors.toSet()));
        } catch (OtherRelations.UnreadableException e) {
            throw createKeptFilesError(metadataLocation, e);
        }
        String lastName = IcebergLocations.getFileName(metadataLocation);
        for (Set<String> level : levels.subList(0, levels.size() - 1)) {
            deleteFiles(Sets.filter(
                    level,
                    location -> !used.contains(location)
                            && !IcebergLocations.getFileName(location).equals(lastName)));
        }
        deleteFiles(Sets.difference(levels.getLast(), used));
    }

    private static BobbinException createKeptFilesError(
            String metadataLocation, OtherRelations.UnreadableException cause) {
        return new BobbinException(
                ConnectorErrorCode.ICEBERG_CATALOG_ERROR,
                "The files of %s are kept, because %s".formatted(metadataLocation, cause.getMessage()));
    }

    private OtherRelations findOtherRelations(NamedTable table, Map<String, String> foreignUuids) {
        List<ListedRelation> relations = new ArrayList<>(listOwnRelations());
        relations.removeIf(relation -> relation.summary().name().equals(table.name())
                && Objects.equals(relation.summary().uuid(), table.metadata().uuid()));
        try {
            relations.addAll(listPeerRelations(table.metadata().metadataFileLocation()));
        } catch (BobbinException e) {
            throw new OtherRelations.UnreadableException("another catalog", e);
        }
        return new OtherRelations(storage, table.metadata(), relations, foreignUuids);
    }

    private List<ListedRelation> listOwnRelations() {
        return ListedRelation.listAll(metastore::listRelations, new StorageFileIo(storage));
    }

    /** A readable table without a UUID would equal every other such table, so it counts only if it uses the same metadata directory. */
    private List<ListedRelation> listPeerRelations(String metadataLocation) {
        String directory = IcebergLocations.getParent(metadataLocation);
        return peers.listRelations().stream()
                .filter(relation -> relation.summary().uuid() != null
                        || !relation.summary().isReadable()
                        || relation.summary().directories().stream()
                                .anyMatch(other -> IcebergLocations.isInside(other, directory)))
                .toList();
    }

    private static void addOwnFiles(List<Set<String>> levels, TableFiles files, FileIO io) {
        Set<String> imported = new ImportedFiles(files.table(), io)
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

    /** Returns the listed files that are the table's even if its metadata does not refer to them. */
    private static Set<String> selectUnreferenced(
            Map<String, Instant> listing, List<TableMetadata> versions, boolean isExclusive) {
        TableMetadata table = versions.getFirst();
        Set<String> keys = versions.stream()
                .flatMap(version -> ImportedFiles.getWriteKeys(version).stream())
                .collect(Collectors.toSet());
        Predicate<String> isInLocation = createLocationTest(table);
        Instant cutoff = Instant.now().minus(MAX_FOREIGN_WRITE_DURATION);
        Set<String> selected = new HashSet<>();
        listing.forEach((location, modificationTime) -> {
            Optional<String> key = IcebergLocations.findWriteKey(location);
            boolean mayBeForeignWrite = key.isEmpty()
                    && !location.endsWith(".puffin")
                    && !IcebergLocations.isInside(location, IcebergLocations.getMetadataDirectory(table))
                    && modificationTime.isAfter(cutoff);
            if ((key.filter(keys::contains).isPresent()
                            && (location.endsWith(".parquet") || location.endsWith(AttemptRecords.SUFFIX)))
                    || (isExclusive && !mayBeForeignWrite && isInLocation.test(location))) {
                selected.add(location);
            }
        });
        return selected;
    }

    /** A link in the location can lead to a directory that holds anything. */
    private static Predicate<String> createLocationTest(TableMetadata table) {
        RealLocations realLocations = new RealLocations();
        String prefix = realLocations.resolveDirectory(table.location()) + "/";
        return location -> realLocations.resolveFile(location).startsWith(prefix);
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
     * One version after the last can be a commit that lost to the drop. A second one shows that another catalog has the table, unless
     * this catalog wrote them all before a restore of its log.
     */
    private boolean isContinuation(TableMetadata version, TableMetadata last) {
        List<String> history = MetadataDirectory.getHistory(version);
        int index = history.indexOf(last.metadataFileLocation());
        // A metadata log keeps only its latest entries.
        boolean isDescendant = index >= 0
                || version.previousFiles().stream()
                        .allMatch(entry -> entry.timestampMillis() > last.lastUpdatedMillis());
        List<String> laterLocations = history.subList(index + 1, history.size());
        return isDescendant
                && laterLocations.size() > 1
                && !laterLocations.stream().allMatch(metastore::isOwnVersion);
    }

    /**
     * Returns the UUID of the table or view to which each metadata file outside the log of {@code table} belongs. A failed attempt of
     * the table's creation can have a UUID of its own, from a REST server or an earlier release.
     */
    private Map<String, String> readUuids(MetadataDirectory directory, TableMetadata table) {
        Map<String, String> uuids = directory.readUuids(MetadataDirectory.getHistory(table));
        Set<String> keys = ImportedFiles.getWriteKeys(table);
        for (String location : selectForeign(uuids, table).keySet()) {
            if (table.uuid() != null && MetadataDirectory.isFirstVersion(location)) {
                MetadataFiles.findMetadata(new StorageFileIo(storage), location)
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

    private static Map<String, String> selectForeign(Map<String, String> uuids, TableMetadata table) {
        return new TreeMap<>(Maps.filterValues(uuids, uuid -> !uuid.equals(table.uuid())));
    }

    private static List<String> describeKeptFiles(Collection<String> locations, String reason) {
        return locations.isEmpty()
                ? List.of()
                : List.of("Kept %d of the files, such as %s, because %s"
                        .formatted(locations.size(), Collections.min(locations), reason));
    }

    private Map<String, Instant> listIfPermitted(String directory) {
        try {
            return storage.listAllFiles(directory);
        } catch (BobbinException e) {
            if (e.getFailure().retryable() && !StorageErrors.isAccessDenied(e)) {
                throw e;
            }
            LOG.warn("Deleting only the files in {} that its metadata refers to: {}", directory, e.getMessage());
            return Map.of();
        }
    }
}
