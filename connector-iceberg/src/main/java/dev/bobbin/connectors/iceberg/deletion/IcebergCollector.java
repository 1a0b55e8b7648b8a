package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecord.Cause;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.GarbageCollector;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that deletes files which a catalog has referred to. It deletes a file if an owner's record names it, this cluster has
 * claimed its directory, and no table or view of the cluster's catalogs refers to it, nor a dropped one within its retention, nor one of the
 * {@link UnknownVersions}. It never deletes {@link ProtectedFiles}.
 *
 * <p>For each batch it finds the files, marks the records, lists the records, and lists the catalogs, in this order. An undrop adds its
 * record before it looks for the marker, so at least one of the two sees the other.
 */
public final class IcebergCollector implements GarbageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(IcebergCollector.class);

    /** A batch ends with the record that reaches this number of files. */
    private static final int BATCH_FILE_COUNT = 100_000;

    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

    private record Deferral(String reason, long retryEpochMillis) {}

    /**
     * @param warnings about the files that are in use, and so are no garbage
     * @param waitReasons of the records that stay
     */
    private record Report(List<String> warnings, List<String> waitReasons) {}

    private final CatalogCalls calls;
    private final Supplier<Metastore> metastore;
    private final GarbageRecorder recorder;
    private final FileStorage storage;
    private final GarbageStore store;
    private final StorageClaims claims;
    private final Supplier<List<IcebergCollector>> otherCatalogs;
    private final Map<String, Deferral> deferrals = new ConcurrentHashMap<>();

    /** Keeps a purge from failing on files that this process is deleting. Safety does not depend on it. */
    private final Lock batchLock = new ReentrantLock(true);

    /** @param otherCatalogs the collectors of the cluster's catalogs that may refer to the same files */
    public IcebergCollector(
            CatalogCalls calls,
            Supplier<Metastore> metastore,
            GarbageRecorder recorder,
            Supplier<List<IcebergCollector>> otherCatalogs) {
        this.calls = calls;
        this.metastore = metastore;
        this.recorder = recorder;
        storage = recorder.storage();
        store = recorder.store();
        claims = recorder.claims();
        this.otherCatalogs = otherCatalogs;
    }

    @Override
    public Duration getInterval() {
        return Duration.ofMillis(
                Math.clamp(store.getRetention().toMillis() / 2, MIN_INTERVAL.toMillis(), MAX_INTERVAL.toMillis()));
    }

    @Override
    public List<PendingGarbage> listGarbage() {
        List<Entry> entries = store.listEntries();
        Optional<String> missingClaim = entries.isEmpty() ? Optional.empty() : findMissingClaim(tryReadDatabaseId());
        return entries.stream()
                .filter(entry -> entry.header().cause().isGarbage())
                .map(entry -> new PendingGarbage(
                        entry.header().name().schema(),
                        entry.header().name().name(),
                        entry.header().cause().name().toLowerCase(Locale.ROOT),
                        entry.header().epochMillis(),
                        entry.dueEpochMillis(),
                        entry.header().layout().location(),
                        missingClaim
                                .or(() -> Optional.ofNullable(deferrals.get(entry.location()))
                                        .map(Deferral::reason))
                                .orElse(null),
                        entry.location()))
                .toList();
    }

    @Override
    public void collectGarbage() {
        List<Entry> entries = store.listEntries();
        deferrals.keySet().retainAll(entries.stream().map(Entry::location).collect(Collectors.toSet()));
        long now = System.currentTimeMillis();
        List<Entry> due = entries.stream()
                .filter(entry -> entry.isDue(now))
                .filter(entry -> Optional.ofNullable(deferrals.get(entry.location()))
                        .filter(deferral -> deferral.retryEpochMillis() > now)
                        .isEmpty())
                .toList();
        if (!due.isEmpty() && findMissingClaim(readDatabaseId()).isEmpty()) {
            var _ = deleteGarbage(due, false);
        }
    }

    /**
     * Deletes the garbage of the table or view that has {@code name}, and of those that had it, without waiting for the retention.
     *
     * @return warnings about the files that another table uses
     * @throws BobbinException with {@code PURGE_INCOMPLETE} if garbage stays
     */
    public List<String> purgeGarbage(QualifiedName name) {
        Report report = findMissingClaim(tryReadDatabaseId())
                .map(reason -> new Report(List.of(), List.of(reason)))
                .orElseGet(() -> deleteGarbage(selectEntries(name), true));
        if (!report.waitReasons().isEmpty()) {
            throw new BobbinException(
                    ConnectorErrorCode.PURGE_INCOMPLETE,
                    "Garbage of %s stays, because %s"
                            .formatted(name, report.waitReasons().getFirst()));
        }
        return report.warnings();
    }

    /**
     * Removes the records of the drops of an unregistered table, which were of its other names. They would also stand for the files that
     * its next owner writes.
     */
    public void discardDrops(TableMetadata table) {
        for (IcebergCollector catalog : listAllCatalogs()) {
            for (Entry entry : catalog.store.listEntries()) {
                GarbageRecord header = entry.header();
                if (header.isDropOf(table)) {
                    if (catalog.claims
                            .findMissingClaim(header.layout().location(), Map.of())
                            .isEmpty()) {
                        UnknownVersions.addTombstone(catalog.storage, requireNonNull(header.metadataLocation()));
                    }
                    catalog.store.removeDropIntent(header.key());
                    catalog.store.removeRecord(entry.location());
                }
            }
        }
    }

    private List<IcebergCollector> listAllCatalogs() {
        return Stream.concat(Stream.of(this), otherCatalogs.get().stream()).toList();
    }

    /** The UUID finds the expired and orphan files that were recorded before a rename. */
    private List<Entry> selectEntries(QualifiedName name) {
        List<Entry> entries = store.listEntries().stream()
                .filter(entry -> entry.header().cause().isGarbage())
                .toList();
        Set<String> uuids = Stream.concat(
                        calls
                                .call(
                                        "load table " + name,
                                        () -> metastore.get().findTable(name))
                                .map(TableMetadata::uuid)
                                .stream(),
                        entries.stream()
                                .map(Entry::header)
                                .filter(header -> header.name().equals(name))
                                .map(header -> header.layout().uuid()))
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashSet::new));
        return entries.stream()
                .filter(entry -> entry.header().name().equals(name)
                        || (entry.header().metadataLocation() == null
                                && uuids.contains(entry.header().layout().uuid())))
                .toList();
    }

    /** Returns a statement's warning if the cluster has a claim that is bound to another database. */
    public Optional<String> findDatabaseWarning() {
        return Optional.of(tryReadDatabaseId())
                .filter(ids -> !ids.isEmpty())
                .flatMap(this::findMissingClaim)
                .filter(_ -> findMissingClaim(Map.of()).isEmpty())
                .map(GarbageRecorder::describeMissingClaim);
    }

    /** Returns this catalog's database ID by its name, if it has one. */
    private Map<String, String> readDatabaseId() {
        return calls.callOnce("identify its database", () -> metastore.get().findDatabaseId())
                .map(id -> Map.of(calls.catalog(), id))
                .orElse(Map.of());
    }

    private Map<String, String> tryReadDatabaseId() {
        try {
            return readDatabaseId();
        } catch (BobbinException _) {
            // An outage must not fail a report. Each batch reads the ID again before it deletes.
            return Map.of();
        }
    }

    private Optional<String> findMissingClaim(Map<String, String> databaseIds) {
        String root = store.getWarehouse().root();
        return root == null
                ? Optional.of(store.getWarehouse().keyName() + " is not set")
                : claims.findMissingClaim(root, databaseIds);
    }

    private Report deleteGarbage(List<Entry> entries, boolean isPurge) {
        Report report = new Report(new ArrayList<>(), new ArrayList<>());
        Queue<Entry> remaining = new ArrayDeque<>(entries);
        while (!remaining.isEmpty()) {
            batchLock.lock();
            try {
                deleteBatch(planBatch(remaining, isPurge, report), report);
            } finally {
                batchLock.unlock();
            }
        }
        report.warnings().forEach(warning -> LOG.warn("Catalog {}: {}", calls.catalog(), warning));
        return report;
    }

    /** Takes records from {@code remaining}, and marks those whose files this cluster may delete. */
    private Map<Entry, DeletionPlan> planBatch(Queue<Entry> remaining, boolean isPurge, Report report) {
        Map<String, String> databaseId = readDatabaseId();
        DeletionPlanner planner = new DeletionPlanner(storage, directory -> checkClaimed(directory, databaseId));
        UnknownVersions unknownVersions = new UnknownVersions(
                storage,
                calls.callOnce("connect", metastore),
                store.getWarehouse().holdsAllTables(),
                Suppliers.memoize(this::listKnownVersions));
        Set<String> owners =
                claims.listAllOwners(requireNonNull(store.getWarehouse().root()));
        Map<Entry, DeletionPlan> plans = new LinkedHashMap<>();
        long fileCount = 0;
        while (!remaining.isEmpty() && fileCount < BATCH_FILE_COUNT) {
            Entry entry = remaining.remove();
            GarbageRecord header = entry.header();
            try {
                if (!isPurge
                        && !entry.isMarked()
                        && header.cause() != Cause.DROP_INTENT
                        && !isOfOwner(header, owners)) {
                    throw new DeferredDeletionException(
                            "a cluster without a claim has recorded them, which may use a copy of the catalog; call purge_garbage to delete them");
                }
                DeletionPlan plan = store.findRecord(entry.location())
                        .map(planner::planDeletion)
                        .orElse(DeletionPlan.EMPTY);
                if (!plan.equals(DeletionPlan.EMPTY)) {
                    checkClaimed(header, plan, databaseId);
                    if (!store.isConfirmed(entry)) {
                        calls.callOnce("compare versions", () -> unknownVersions.findVersion(entry, plan))
                                .ifPresent(location -> {
                                    throw new DeferredDeletionException(
                                            "another catalog may use the version %s, which this cluster's catalogs lack; if none does, create the empty file %s"
                                                    .formatted(
                                                            location,
                                                            entry.location() + GarbageStore.CONFIRMATION_SUFFIX));
                                });
                    }
                }
                store.markDeletion(entry);
                plans.put(entry, plan);
                fileCount += 1 + plan.streamFiles().count();
            } catch (RuntimeException e) {
                deferDeletion(entry, e, report);
            }
        }
        return plans;
    }

    private UnknownVersions.KnownVersions listKnownVersions() {
        List<IcebergCollector> catalogs = listAllCatalogs();
        return new UnknownVersions.KnownVersions(
                catalogs.stream()
                        .flatMap(catalog -> catalog.listCatalog().stream())
                        .toList(),
                catalogs.stream()
                        .flatMap(catalog -> catalog.store.listEntries().stream())
                        .map(entry -> entry.header().metadataLocation())
                        .filter(Objects::nonNull)
                        .toList());
    }

    private List<RelationSummary> listCatalog() {
        return calls.callOnce("list its tables and views", () -> metastore.get().listRelations());
    }

    private void checkClaimed(GarbageRecord record, DeletionPlan plan, Map<String, String> databaseIds) {
        record.layout()
                .listClaimedDirectories(plan.streamFiles())
                .forEach(directory -> checkClaimed(directory, databaseIds));
    }

    private void checkClaimed(String directory, Map<String, String> databaseIds) {
        claims.findMissingClaim(directory, databaseIds).ifPresent(reason -> {
            throw new DeferredDeletionException(reason);
        });
    }

    private void deleteBatch(Map<Entry, DeletionPlan> plans, Report report) {
        if (plans.isEmpty()) {
            return;
        }
        List<ListedRelation> relations = new ArrayList<>();
        Set<String> undroppedLocations = new HashSet<>();
        Map<String, String> databaseIds = new HashMap<>();
        CatalogReferences references;
        try {
            List<GarbageRecord> retained = listRetainedRelations();
            retained.stream()
                    .filter(record -> record.cause() == Cause.UNDROP_TABLE)
                    .forEach(record -> undroppedLocations.add(record.layout().location()));
            relations.addAll(listRelations(retained));
            databaseIds.putAll(readDatabaseId());
            List<IcebergCollector> others = otherCatalogs.get();
            for (IcebergCollector other : others) {
                relations.addAll(other.listRelations(other.listRetainedRelations()));
                databaseIds.putAll(other.readDatabaseId());
            }
            references =
                    new CatalogReferences(relations, plans.values().stream().flatMap(DeletionPlan::streamFiles));
            // A table that was unregistered before the listing of its catalog has protected its files by now.
            for (IcebergCollector catalog : Iterables.concat(List.of(this), others)) {
                catalog.recorder.findProtectedFiles().ifPresent(references::addProtectedFiles);
            }
        } catch (RuntimeException e) {
            plans.keySet().forEach(entry -> deferDeletion(entry, e, report));
            return;
        }
        plans.forEach((entry, plan) -> {
            try {
                if (undroppedLocations.contains(entry.header().layout().location())) {
                    throw new DeferredDeletionException("undrop_table is in progress");
                }
                if (!databaseIds.isEmpty() && !plan.equals(DeletionPlan.EMPTY)) {
                    checkClaimed(entry.header(), plan, databaseIds);
                }
                // discardDrops may have removed the record since the plan.
                if (entry.header().cause() != Cause.DROP_TABLE || store.hasFile(entry.location())) {
                    report.warnings().addAll(deleteUnusedFiles(entry.header(), plan, references));
                }
                if (entry.header().cause() == Cause.DROP_TABLE) {
                    store.removeDropIntent(entry.header().key());
                }
                store.removeRecord(entry.location());
            } catch (RuntimeException e) {
                deferDeletion(entry, e, report);
            }
        });
    }

    /** Returns the dropped tables and views whose retention has not ended. A copy of the catalog cannot retain the owner's files. */
    private List<GarbageRecord> listRetainedRelations() {
        long now = System.currentTimeMillis();
        Supplier<Set<String>> owners = Suppliers.memoize(
                () -> claims.listAllOwners(requireNonNull(store.getWarehouse().root())));
        List<Entry> entries = store.listEntries();
        Set<String> recordedKeys = entries.stream()
                .map(Entry::header)
                .filter(header -> header.cause().isGarbage())
                .map(GarbageRecord::key)
                .collect(Collectors.toSet());
        return entries.stream()
                .filter(entry -> !entry.isDue(now) && entry.header().metadataLocation() != null)
                .map(Entry::header)
                .filter(header -> header.cause() != Cause.DROP_INTENT || !recordedKeys.contains(header.key()))
                .filter(header -> header.cause() == Cause.UNDROP_TABLE || isOfOwner(header, owners.get()))
                .toList();
    }

    /** The ledger also vouches for a cluster that shares the catalog and has no claim. */
    private boolean isOfOwner(GarbageRecord record, Set<String> owners) {
        return owners.contains(record.cluster())
                || calls.callOnce("read its ledger", () -> metastore.get().findOutcome(record.key()))
                        .isPresent();
    }

    /** A table that is dropped during the catalog's listing is only in a later listing of the records. */
    private List<ListedRelation> listRelations(List<GarbageRecord> retained) {
        FileIO io = new StorageFileIo(storage);
        Supplier<List<RelationSummary>> reload =
                () -> Lists.transform(listRelations(retained), ListedRelation::summary);
        List<ListedRelation> relations = new ArrayList<>();
        listCatalog().forEach(summary -> relations.add(new ListedRelation(summary, false, reload, io)));
        Stream.concat(retained.stream(), listRetainedRelations().stream())
                .distinct()
                .forEach(record -> relations.add(new ListedRelation(record.toSummary(), true, reload, io)));
        return relations;
    }

    /** Returns a warning about the files that are in use. */
    private List<String> deleteUnusedFiles(GarbageRecord record, DeletionPlan plan, CatalogReferences references) {
        OtherRelations others = new OtherRelations(storage, record.layout(), references, plan.foreignUuids());
        if (record.metadataLocation() != null && others.includesSameTable()) {
            if (!plan.equals(DeletionPlan.EMPTY)) {
                UnknownVersions.addTombstone(storage, record.metadataLocation());
            }
            return GarbageRecorder.describeKeptFiles(
                    plan.streamFiles().collect(Collectors.toSet()),
                    "a catalog still has or retains that table or view");
        }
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
        Set<String> used = others.selectUsed(files);
        levels.forEach(
                level -> storage.deleteFiles(List.copyOf(Sets.intersection(level, Sets.difference(files, used)))));
        files.stream()
                .filter(file -> IcebergLocations.findWriteKey(file).isPresent())
                .map(IcebergLocations::getParent)
                .distinct()
                .forEach(storage::deleteEmptyDirectories);
        if (exclusiveDirectory != null
                && Listings.listIfPermitted(storage, exclusiveDirectory).isEmpty()) {
            storage.deleteEmptyDirectories(exclusiveDirectory);
        }
        LOG.info(
                "Deleted {} files of {}.{} after {}",
                files.size() - used.size(),
                calls.catalog(),
                record.name(),
                record.cause());
        List<String> warnings = new ArrayList<>();
        protectedFilesByListDirectory.forEach((directory, kept) -> warnings.addAll(GarbageRecorder.describeKeptFiles(
                kept, "register_table or unregister_table has listed them in " + directory)));
        // A file of another table was never an orphan.
        if (record.cause() != Cause.REMOVE_ORPHAN_FILES) {
            warnings.addAll(GarbageRecorder.describeKeptFiles(used, "another table refers to them"));
        }
        return warnings;
    }

    private void deferDeletion(Entry entry, RuntimeException cause, Report report) {
        String reason = Objects.toString(cause.getMessage(), cause.toString());
        long delayMillis = Math.min(store.getRetention().toMillis(), MAX_RETRY_DELAY.toMillis());
        Deferral previous =
                deferrals.put(entry.location(), new Deferral(reason, System.currentTimeMillis() + delayMillis));
        if (previous == null || !previous.reason().equals(reason)) {
            LOG.warn(
                    "The files of {}.{} stay for now, because {}",
                    calls.catalog(),
                    entry.header().name(),
                    reason);
        }
        report.waitReasons().add(reason);
    }
}
