package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RegisteredVersions;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;

/** One listing of the cluster's catalogs, which a batch of garbage records shares. It reads each table's manifests once. */
final class CatalogReferences {
    private final RealLocations realLocations = new RealLocations();
    private final List<ListedRelation> relations = new ArrayList<>();
    private final List<GarbageStore.Entry> drops = new ArrayList<>();
    private final List<String> damagedRecords = new ArrayList<>();
    private final Map<String, QualifiedName> tablesByImportedFile = new HashMap<>();
    private final Set<String> listRoots = new HashSet<>();
    private final Set<String> candidates;
    private final Map<String, List<String>> filesByMetadataLocation = new HashMap<>();
    private final Map<String, String> listDirectoriesByProtectedFile = new HashMap<>();

    /** @param candidates the files of the batch */
    CatalogReferences(Stream<String> candidates) {
        this.candidates = candidates.map(realLocations::resolveFile).collect(Collectors.toCollection(HashSet::new));
    }

    /** Precedes {@link #addProtectedFiles}, which also looks for the dropped tables' metadata files. */
    void addRelations(List<ListedRelation> listed) {
        relations.addAll(listed);
        listed.stream()
                .filter(ListedRelation::isDropped)
                .forEach(relation -> candidates.add(realLocations.resolveFile(
                        requireNonNull(relation.summary().metadataLocation()))));
    }

    void addRecords(GarbageStore store, GarbageStore.Listing listing) {
        damagedRecords.addAll(store.selectRetainedDamage(listing));
        listing.entries().stream()
                .filter(entry -> entry.header().cause() == GarbageRecord.Cause.DROP_TABLE)
                .forEach(drops::add);
    }

    void addImport(GarbageRecord record) {
        record.files().forEach(file -> tablesByImportedFile.put(realLocations.resolveFile(file), record.name()));
    }

    /** Follows the removal of the record at {@code location}, whose table retains nothing from then on. */
    void removeRecord(String location) {
        relations.removeIf(relation ->
                relation.entry() != null && relation.entry().location().equals(location));
        drops.removeIf(entry -> entry.location().equals(location));
    }

    void checkNoneIsBeingImported(Set<String> files) {
        if (tablesByImportedFile.isEmpty()) {
            return;
        }
        for (String file : files) {
            QualifiedName table = tablesByImportedFile.get(realLocations.resolveFile(file));
            if (table != null) {
                throw new DeferredDeletionException("a statement is adding them to the table " + table);
            }
        }
    }

    /** Returns the dropped tables, also those whose retention has ended. */
    List<GarbageRecord> getDrops() {
        return Lists.transform(drops, GarbageStore.Entry::header);
    }

    List<String> getDamagedRecords() {
        return damagedRecords;
    }

    /** Reads the lists in the location {@code root}, once. */
    void addProtectedFiles(FileStorage storage, String root) {
        if (!listRoots.contains(root)) {
            ProtectedFiles lists = new ProtectedFiles(storage, root);
            lists.forEachFile(this::addProtectedFile);
            listRoots.add(root);
        }
    }

    private void addProtectedFile(String file, String listDirectory) {
        String resolved = realLocations.resolveFile(file);
        if (candidates.contains(resolved)) {
            listDirectoriesByProtectedFile.put(resolved, listDirectory);
        }
    }

    /** Reads the lists that a catalog may have written for the table of {@code record} when it had another location, and those that another cluster of release 0.5.0 has written above the files of {@code plan}. */
    void addEarlierProtection(FileStorage storage, GarbageRecord record, DeletionPlan plan) {
        List<String> roots = record.layout().listClaimedDirectories(plan.streamFiles()).stream()
                .flatMap(directory -> LocalStorage.findPath(directory).isPresent()
                        ? Stream.of(directory, realLocations.resolveDirectory(directory))
                        : Stream.of(directory))
                .flatMap(directory -> IcebergLocations.listAncestors(directory).stream())
                .distinct()
                .toList();
        for (String root : roots) {
            if (!listRoots.contains(root)
                    && Listings.listIfPermitted(storage, new ProtectedFiles(storage, root).getDirectory())
                            .isEmpty()) {
                listRoots.add(root);
            }
            addProtectedFiles(storage, root);
        }
        if (record.cause() == GarbageRecord.Cause.DROP_VIEW) {
            return;
        }
        FileIO io = new StorageFileIo(storage);
        Stream.of(
                        Stream.ofNullable(record.metadataLocation()),
                        getDrops().stream().filter(record::hasSameTable).map(GarbageRecord::metadataLocation),
                        relations.stream()
                                .map(ListedRelation::summary)
                                .filter(relation -> relation.uuid() != null
                                        && relation.uuid()
                                                .equals(record.layout().uuid()))
                                .map(RelationSummary::metadataLocation))
                .flatMap(locations -> locations)
                .filter(Objects::nonNull)
                .distinct()
                .flatMap(location -> MetadataFiles.findMetadata(io, location).stream())
                .flatMap(table -> RegisteredVersions.findListRoot(table).stream())
                .forEach(root -> addProtectedFiles(storage, root));
    }

    /** Returns the directory of a list of {@link ProtectedFiles} that has the candidate {@code file}. */
    Optional<String> findProtection(String file) {
        return Optional.ofNullable(listDirectoriesByProtectedFile.get(realLocations.resolveFile(file)));
    }

    List<ListedRelation> getRelations() {
        return relations;
    }

    RealLocations getRealLocations() {
        return realLocations;
    }

    /** Returns the candidates that the table at {@code metadataLocation} refers to. It throws if one of its manifests is missing. */
    List<String> listUsedFiles(FileIO io, String metadataLocation) {
        return filesByMetadataLocation.computeIfAbsent(
                metadataLocation,
                _ -> TableFiles.list(MetadataFiles.readMetadata(io, metadataLocation), io, false, this::isCandidate)
                        .getLevels()
                        .stream()
                        .flatMap(Collection::stream)
                        .filter(this::isCandidate)
                        .toList());
    }

    /** The threads that read a table's manifests call it. */
    private synchronized boolean isCandidate(String location) {
        return candidates.contains(realLocations.resolveFile(location));
    }
}
