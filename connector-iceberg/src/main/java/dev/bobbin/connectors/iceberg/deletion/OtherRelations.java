package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataDirectory;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Kind;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.Failure;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;

/** The other tables and views that may have files in a table's directories, or refer to its files. */
final class OtherRelations {
    private static final int MAX_RELOAD_COUNT = 3;

    private final RealLocations realLocations;
    private final CatalogReferences references;
    private final FileStorage storage;
    private final FileIO io;
    private final RelationLayout table;
    private final List<ListedRelation> neighbors = new ArrayList<>();
    private final Set<ListedRelation> importers = new LinkedHashSet<>();
    private final List<ListedRelation> unreadableRelations = new ArrayList<>();
    private final Map<String, String> foreignUuids;
    private final Confirmations confirmations;

    /**
     * @param foreignUuids by location, of the metadata files of other tables and views in the table's metadata directory
     */
    OtherRelations(
            FileStorage storage,
            GarbageRecord record,
            CatalogReferences references,
            Map<String, String> foreignUuids,
            Confirmations confirmations) {
        this.storage = storage;
        io = new StorageFileIo(storage);
        table = record.layout();
        this.confirmations = confirmations;
        this.references = references;
        realLocations = references.getRealLocations();
        this.foreignUuids = foreignUuids;
        Set<String> uuids = new HashSet<>(foreignUuids.values());
        for (ListedRelation listed : references.getRelations()) {
            RelationSummary relation = listed.summary();
            GarbageStore.Entry entry = listed.entry();
            if (entry != null && entry.header().key().equals(record.key())) {
                continue;
            }
            if (relation.isUnavailable()
                    || hasSameUuid(relation)
                    || uuids.contains(relation.uuid())
                    || overlaps(relation)) {
                neighbors.add(listed);
            } else if (relation.mayImportFiles()) {
                importers.add(listed);
            } else if (!relation.isReadable()
                    && relation.kind() == record.toSummary().kind()) {
                unreadableRelations.add(listed);
            }
        }
    }

    /**
     * Returns the names under which a catalog has or retains the table itself, and whose drops' records take over its files.
     *
     * @throws DeferredDeletionException if only a change of unknown outcome refers to the table
     */
    List<ListedRelation> listSameTables() {
        List<ListedRelation> tables = neighbors.stream()
                .filter(listed -> hasSameUuid(listed.summary()))
                .filter(listed -> !listed.isDropped()
                        || references
                                .findProtection(requireNonNull(listed.summary().metadataLocation()))
                                .isEmpty())
                .toList();
        if (!tables.isEmpty()
                && tables.stream()
                        .map(ListedRelation::entry)
                        .allMatch(entry ->
                                entry != null && !entry.header().cause().isGarbage())) {
            throw new DeferredDeletionException("a drop or an undrop of %s is in progress"
                    .formatted(tables.getFirst().getFullName()));
        }
        return tables;
    }

    /** Throws if a catalog has the table with {@code gc.enabled=false}, which may have been set after the garbage was recorded. */
    void checkAllowsDeletion() {
        for (ListedRelation listed : neighbors) {
            RelationSummary relation = listed.summary();
            if (hasSameUuid(relation)
                    && relation.mayImportFiles()
                    && !listed.isDropped()
                    && !IcebergLocations.allowsDeletion(
                            MetadataFiles.readMetadata(listed.getIo(), requireNonNull(relation.metadataLocation())))) {
                throw new DeferredDeletionException("the table %s has gc.enabled=false".formatted(relation.name()));
            }
        }
    }

    boolean sharesDirectories() {
        return !neighbors.isEmpty() || !foreignUuids.isEmpty();
    }

    /**
     * Returns those of {@code locations} that another table or view refers to.
     *
     * @param onRetainedFiles receives the dropped table that defers the deletion
     * @throws DeferredDeletionException if that is unknown, or if only a dropped table refers to one of them
     */
    Set<String> selectUsed(Collection<String> locations, Consumer<ListedRelation> onRetainedFiles) {
        Set<String> used = new HashSet<>();
        if (locations.isEmpty()) {
            return used;
        }
        unreadableRelations.forEach(relation -> checkIsUnrelated(relation, null));
        for (String location : references.getDamagedRecords()) {
            confirmations.checkConfirmed(
                    IcebergLocations.getFileName(location),
                    "the invalid record %s may be that of a dropped table which uses them".formatted(location));
        }
        if (!sharesDirectories() && importers.isEmpty()) {
            return used;
        }
        ListMultimap<String, String> candidates = Multimaps.index(locations, realLocations::resolveFile);
        Consumer<String> markUsed = location -> used.addAll(candidates.get(realLocations.resolveFile(location)));
        foreignUuids.keySet().forEach(markUsed);
        List<ListedRelation> relations = Stream.concat(neighbors.stream(), importers.stream())
                .sorted(Comparator.comparing(ListedRelation::isDropped))
                .toList();
        for (ListedRelation relation : relations) {
            int usedCount = used.size();
            if (importers.contains(relation)) {
                forEachFileOfImporter(relation, markUsed, MAX_RELOAD_COUNT);
            } else {
                forEachFile(relation, markUsed);
            }
            // The dropped table's own record may never delete these files.
            if (relation.isDropped() && used.size() > usedCount) {
                onRetainedFiles.accept(relation);
                throw new DeferredDeletionException(
                        "the dropped table %s uses them until its retention ends, or purge_garbage is called for it"
                                .formatted(relation.summary().name()));
            }
        }
        Set<String> unlisted = new TreeSet<>(foreignUuids.values());
        neighbors.stream()
                .map(neighbor -> neighbor.summary().uuid())
                .filter(Objects::nonNull)
                .forEach(unlisted::remove);
        unlisted.forEach(uuid -> forEachFileOfUnlisted(uuid, markUsed));
        return used;
    }

    /** A missing manifest counts as unreadable, since a newer version of the table may have taken over its files. */
    private void forEachFile(ListedRelation listed, Consumer<String> consumer) {
        RelationSummary relation = listed.summary();
        FileIO io = listed.getIo();
        String location = relation.metadataLocation();
        if (!relation.isReadable() || location == null) {
            throw createUnreadableError(relation.name(), null);
        }
        consumer.accept(location);
        if (relation.kind() == Kind.TABLE) {
            try {
                references.listUsedFiles(io, location).forEach(consumer);
            } catch (RuntimeException e) {
                throw createUnreadableError(relation.name(), e);
            }
        }
    }

    /**
     * A file can be missing because the importer has expired it since the listing, so the catalog is read again. If the version is still
     * current then, it is damaged, and only an operator can declare that its readable part has all references.
     */
    private void forEachFileOfImporter(ListedRelation listed, Consumer<String> consumer, int remainingReloadCount) {
        try {
            forEachFile(listed, consumer);
        } catch (DeferredDeletionException e) {
            if (remainingReloadCount == 0 || Failure.from(e).hasCode(ConnectorErrorCode.STORAGE_ERROR)) {
                throw e;
            }
            RelationSummary importer = listed.summary();
            for (ListedRelation reloaded : listed.catalog().get()) {
                RelationSummary version = reloaded.summary();
                String location = version.metadataLocation();
                if (version.isUnavailable()) {
                    throw createUnreadableError(version.name(), null);
                } else if (!version.isReadable() && version.kind() == Kind.TABLE) {
                    checkIsUnrelated(reloaded, null);
                } else if (location != null && location.equals(importer.metadataLocation())) {
                    checkIsUnrelated(reloaded, e.getCause());
                    MetadataFiles.findMetadata(listed.getIo(), location)
                            .flatMap(metadata ->
                                    MetadataFiles.readIfValid(() -> TableFiles.list(metadata, listed.getIo(), true)))
                            .ifPresent(files -> files.getLevels().forEach(level -> level.forEach(consumer)));
                } else if (version.isReadable() && Objects.equals(version.uuid(), importer.uuid())) {
                    forEachFileOfImporter(reloaded, consumer, remainingReloadCount - 1);
                }
            }
        }
    }

    /** An unreadable table may have registered or imported any file. */
    private void checkIsUnrelated(ListedRelation relation, @Nullable Throwable cause) {
        confirmations.checkConfirmed(relation.getFullName(), describeUnreadable(relation.getFullName(), cause));
    }

    /** A table that this catalog does not list may be in another one, and any of its last versions may be current there. */
    private void forEachFileOfUnlisted(String uuid, Consumer<String> consumer) {
        Set<String> visitedNames = new HashSet<>();
        List<String> locations =
                List.copyOf(Maps.filterValues(foreignUuids, uuid::equals).keySet());
        boolean isComplete = true;
        for (String location : locations.reversed()) {
            if (!visitedNames.contains(IcebergLocations.getFileName(location))) {
                Optional<TableMetadata> metadata = MetadataFiles.findMetadata(io, location);
                Optional<TableFiles> allFiles = metadata.flatMap(
                        version -> MetadataFiles.readIfValid(() -> TableFiles.list(version, io, false)));
                isComplete &= allFiles.isPresent();
                metadata.ifPresent(version -> {
                    MetadataDirectory.getHistory(version)
                            .forEach(file -> visitedNames.add(IcebergLocations.getFileName(file)));
                    allFiles.or(() -> MetadataFiles.readIfValid(() -> TableFiles.list(version, io, true)))
                            .orElseThrow(() -> createUnreadableError("the table of " + location, null))
                            .getLevels()
                            .forEach(level -> level.forEach(consumer));
                });
            }
        }
        String last = locations.getLast();
        // A version that was written after the listing may have expired the missing manifests, and kept their data
        // files.
        if (!isComplete
                && MetadataDirectory.list(storage, table.metadataDirectory())
                        .readUuids(locations)
                        .containsValue(uuid)) {
            throw createUnreadableError("the table of " + last, null);
        }
        if (visitedNames.isEmpty()
                && MetadataFiles.readIfValid(() -> ViewMetadataParser.read(io, last))
                        .isEmpty()
                && io.newInputFile(last).exists()) {
            throw createUnreadableError("the table of " + last, null);
        }
    }

    /** A table without a UUID would equal every other such table, so it counts only if its directories overlap. */
    private boolean hasSameUuid(RelationSummary relation) {
        return relation.isReadable()
                && Objects.equals(relation.uuid(), table.uuid())
                && (table.uuid() != null || overlaps(relation));
    }

    /** A REST catalog does not reveal the location of a table that it cannot load, which may be its name, with or without a unique suffix. */
    private boolean overlaps(RelationSummary relation) {
        if (relation.directories().isEmpty()) {
            return IcebergLocations.getFileName(IcebergLocations.normalize(table.location()))
                    .matches(Pattern.quote(relation.name().name()) + "([-_][-0-9a-f]{32,36})?");
        }
        return relation.directories().stream()
                .anyMatch(other -> table.directories().stream().anyMatch(own -> realLocations.overlaps(own, other)));
    }

    private static DeferredDeletionException createUnreadableError(Object relation, @Nullable RuntimeException cause) {
        return new DeferredDeletionException(describeUnreadable(relation, cause), cause);
    }

    private static String describeUnreadable(Object relation, @Nullable Throwable cause) {
        return "%s may use them, and its metadata cannot be read%s"
                .formatted(relation, cause == null ? "" : ": " + cause.getMessage());
    }
}
