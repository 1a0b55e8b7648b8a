package dev.bobbin.connectors.iceberg.deletion;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.FutureTimes;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecord.Cause;
import dev.bobbin.connectors.iceberg.deletion.GarbageStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataDirectory;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.connectors.iceberg.metastore.Update;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.GarbageCollector;
import java.time.Duration;
import java.time.Instant;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that deletes files which a catalog has referred to. It deletes a file if an owner's record names it, this cluster has
 * claimed its directory, and no table or view of the cluster's catalogs refers to it, nor a dropped one within its retention, nor one of the
 * {@link UnknownVersions}. It never deletes {@link ProtectedFiles}.
 *
 * <p>For each batch it finds the files, begins a {@link DeletionPass}, lists the records, and lists the catalogs, in this order. Evidence
 * that is unreadable makes the garbage wait.
 */
public final class IcebergCollector implements GarbageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(IcebergCollector.class);

    /** A batch ends with the record that reaches this number of files. */
    private static final int BATCH_FILE_COUNT = 100_000;

    private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(10);

    private static final int MAX_CANCELED_ROUND_COUNT = 10;

    private static final String COMPARISON_ACTION = "compare its commits with their receipts";

    /** Replaces the cause of a deferral, whose text can have the name or the location of any table. */
    private static final String HIDDEN_REASON =
            "the collector could not delete it. A user who may write every table sees the reason in system.runtime.garbage";

    private record Deferral(String reason, long retryNanos) {}

    /**
     * @param warnings about the files that are in use, and so are no garbage
     * @param failures of the records that stay
     */
    private record Report(List<String> warnings, Map<Entry, RuntimeException> failures) {}

    /**
     * The records that a purge deletes. They are fixed when it begins, so that a late repetition affects no later garbage.
     *
     * @param omissionReason why the table may have further garbage; null if it has none
     * @param mayNameOtherTables whether the user may see the cause of a deferral
     */
    public record Purge(
            QualifiedName name,
            List<String> recordLocations,
            @Nullable String omissionReason,
            boolean mayNameOtherTables) {}

    private final CatalogCalls calls;
    private final Supplier<Metastore> metastore;
    private final GarbageRecorder recorder;
    private final FileStorage storage;
    private final GarbageStore store;
    private final StorageClaims claims;
    private final RetainedRecords records;
    private final EarlierRegistrations earlierRegistrations;
    private final GarbageHolds holds;
    private final OtherCatalogs otherCatalogs;
    private final Map<String, Deferral> deferrals = new ConcurrentHashMap<>();

    /** Keeps a purge from failing on files that this process is deleting. Safety does not depend on it. */
    private final Lock batchLock = new ReentrantLock(true);

    private volatile boolean hasLinkedOuterRecords;
    private volatile boolean hasLinkedAllRecords;

    public IcebergCollector(
            CatalogCalls calls, Supplier<Metastore> metastore, GarbageRecorder recorder, OtherCatalogs otherCatalogs) {
        this.calls = calls;
        this.metastore = metastore;
        this.recorder = recorder;
        storage = recorder.storage();
        store = recorder.store();
        claims = recorder.claims();
        records = new RetainedRecords(calls, metastore, recorder);
        earlierRegistrations = new EarlierRegistrations(calls, metastore, store);
        holds = new GarbageHolds(calls, metastore, recorder);
        this.otherCatalogs = otherCatalogs;
    }

    @Override
    public Duration getInterval() {
        return Duration.ofMillis(
                Math.clamp(store.getRetention().toMillis() / 2, MIN_INTERVAL.toMillis(), MAX_INTERVAL.toMillis()));
    }

    @Override
    public void observeClock() {
        var _ = store.getClock().readWallMillis();
    }

    @Override
    public List<PendingGarbage> listGarbage() {
        linkOuterRecords();
        long wallMillis = store.getClock().readWallMillis();
        long epochMillis = store.getClock().readEpochMillis();
        List<Entry> entries = store.listEntries();
        Optional<String> missingClaim = entries.isEmpty() ? Optional.empty() : findMissingClaim(tryReadDatabaseId());
        return entries.stream()
                .filter(entry -> entry.header().cause().isGarbage())
                .map(entry -> {
                    Deferral deferral = missingClaim.isEmpty() ? deferrals.get(entry.location()) : null;
                    String reason = missingClaim.orElse(
                            entry.isDue(wallMillis) && !entry.isDue(epochMillis)
                                    ? "the clock has jumped ahead by %d s, which counts only after one retention"
                                            .formatted((wallMillis - epochMillis) / 1000)
                                    : null);
                    return new PendingGarbage(
                            entry.header().name().schema(),
                            entry.header().name().name(),
                            entry.header().cause().name().toLowerCase(Locale.ROOT),
                            entry.header().epochMillis(),
                            entry.dueEpochMillis(),
                            entry.header().layout().location(),
                            deferral == null ? reason : deferral.reason(),
                            deferral == null ? reason : HIDDEN_REASON,
                            entry.location());
                })
                .toList();
    }

    @Override
    public void collectGarbage() {
        linkOuterRecords();
        GarbageStore.Listing listing = records.completeRecords();
        earlierRegistrations.markTables();
        deferrals.keySet().retainAll(listing.files().keySet());
        long epochMillis = store.getClock().readEpochMillis();
        List<Entry> due = records.selectDue(listing, epochMillis).stream()
                .filter(entry -> Optional.ofNullable(deferrals.get(entry.location()))
                        .filter(deferral -> deferral.retryNanos() - System.nanoTime() > 0)
                        .isEmpty())
                .toList();
        if (!due.isEmpty() && findMissingClaim(readDatabaseId()).isEmpty()) {
            var _ = deleteGarbage(due, false);
        }
        store.removeObsoleteFiles(listing);
        store.updateLinkMarkers(listing);
        holds.updateHolds(listing, epochMillis);
        if (due.isEmpty() && !listing.entries().isEmpty()) {
            findReceipts().ifPresent(receipts -> calls.run(COMPARISON_ACTION, receipts::compareWithLedger));
        }
    }

    /**
     * Selects the garbage of the table or view that has {@code name}, and of those that had it. Their UUIDs find the expired and orphan
     * files that were recorded under other names.
     *
     * @param isWritable tests the other names of a table that has left {@code name} by a rename
     */
    public Purge planPurge(QualifiedName name, Predicate<QualifiedName> isWritable, boolean mayNameOtherTables) {
        Optional<Entry> unlinked = findUnlinkedRecord(name);
        GarbageStore.Listing listing = records.completeRecords(name);
        List<Entry> entries = listing.entries().stream()
                .filter(entry -> entry.header().cause().isGarbage())
                .toList();
        Set<String> uuids = new HashSet<>();
        Set<String> lastUuids = new HashSet<>();
        calls.call("load table " + name, () -> metastore.get().findTable(name))
                .map(TableMetadata::uuid)
                .ifPresent(lastUuids::add);
        for (Entry entry : entries) {
            String uuid = entry.header().layout().uuid();
            if (uuid != null && entry.header().name().equals(name)) {
                (entry.header().metadataLocation() == null ? uuids : lastUuids).add(uuid);
            }
        }
        List<String> locations = new ArrayList<>();
        // Only a drop's intent shows that an invalid record is another table's.
        String omissionReason = listing.damagedLocations().stream()
                .filter(location -> listing.entries().stream()
                        .map(Entry::header)
                        .noneMatch(header -> header.key().equals(GarbageStore.getKey(location))
                                && header.cause() == Cause.DROP_INTENT
                                && !header.name().equals(name)))
                .findFirst()
                .map(IcebergCollector::describeInvalidRecord)
                .or(listing::findDenial)
                .or(() -> unlinked.map(entry ->
                        "its record %s is in an earlier location or that of a copy's original, which this cluster has not claimed"
                                .formatted(entry.location())))
                .orElse(null);
        for (Entry entry : entries) {
            GarbageRecord header = entry.header();
            String uuid = header.metadataLocation() == null ? header.layout().uuid() : null;
            if (header.name().equals(name)
                    || lastUuids.contains(uuid)
                    || (uuids.contains(uuid) && isWritable.test(header.name()))) {
                locations.add(entry.location());
            } else if (uuids.contains(uuid)) {
                omissionReason = "it was recorded under a name that the user may not write";
            }
        }
        return new Purge(name, locations, omissionReason, mayNameOtherTables);
    }

    private static String describeInvalidRecord(String location) {
        return "the record %s is invalid; repair it, or delete it and its table's files".formatted(location);
    }

    /**
     * Deletes garbage without waiting for its retention.
     *
     * @return warnings about the files that another table uses
     * @throws BobbinException with {@code PURGE_INCOMPLETE} if garbage stays
     */
    public List<String> purgeGarbage(Purge purge) {
        Optional<String> reason = findMissingClaim(tryReadDatabaseId());
        if (reason.isEmpty()) {
            Set<String> locations = Set.copyOf(purge.recordLocations());
            Report report = deleteGarbage(
                    store.listEntries().stream()
                            .filter(entry -> locations.contains(entry.location()))
                            .toList(),
                    true);
            store.updateLinkMarkers(store.listRecords());
            if (report.failures().isEmpty() && purge.omissionReason() == null) {
                return report.warnings();
            }
            reason = report.failures().values().stream()
                    .findFirst()
                    .map(failure -> purge.mayNameOtherTables() ? getReason(failure) : HIDDEN_REASON);
        }
        throw new BobbinException(
                ConnectorErrorCode.PURGE_INCOMPLETE,
                "Garbage of %s stays, because %s".formatted(purge.name(), reason.orElse(purge.omissionReason())));
    }

    /** Returns the times of the drops of tables in {@code purge}, by the location of the last metadata file. */
    public Map<String, Instant> listDrops(Purge purge) {
        return store.listEntries().stream()
                .filter(entry -> purge.recordLocations().contains(entry.location()))
                .map(Entry::header)
                .filter(header -> header.cause() == Cause.DROP_TABLE)
                .collect(Collectors.toMap(
                        header -> requireNonNull(header.metadataLocation()),
                        header -> Instant.ofEpochMilli(header.epochMillis()),
                        Comparators::max));
    }

    /** Returns the keys of the committed writes that the expiries in {@code purge}, or the earlier versions of {@code table}, show. */
    public Set<String> listExpiredWriteKeys(Purge purge, TableMetadata table) {
        Set<String> keys = new HashSet<>();
        purge.recordLocations().stream()
                .flatMap(location -> store.findRecord(location).stream())
                .filter(record -> record.cause() == Cause.EXPIRE_SNAPSHOTS)
                .forEach(record -> keys.addAll(IcebergLocations.getWriteKeys(Set.copyOf(record.files()))));
        keys.addAll(
                ImportedFiles.readWriteKeys(new StorageFileIo(storage), MetadataDirectory.getHistory(table).stream()));
        return keys;
    }

    /** Returns the keys of the writes that another catalog with {@code table} may have committed. */
    public Set<String> listLaterWriteKeys(TableMetadata table) {
        return new MetadataDirectory(
                        storage, Listings.listIfPermitted(storage, IcebergLocations.getMetadataDirectory(table)))
                .readLaterVersions(table).stream()
                        .flatMap(version -> ImportedFiles.getWriteKeys(version).stream())
                        .collect(Collectors.toSet());
    }

    /** Returns the table that was last dropped as {@code name}. */
    public DroppedTables.DroppedTable getLastDrop(QualifiedName name) {
        linkOuterRecords();
        return calls.call(
                "find the dropped table " + name,
                () -> new DroppedTables(recorder).getLastDrop(metastore.get(), records.completeRecords(name), name));
    }

    /** Precedes the commit of an undrop. It throws if the deletion of the table has begun. */
    public void protectDroppedTable(String key, DroppedTables.DroppedTable table) {
        new DroppedTables(recorder).protectFiles(key, table, listOtherStores());
    }

    /**
     * Keeps every collector from existing {@code files} until {@link #releaseImportedFiles}. It precedes the check that they exist, and
     * throws if their deletion has begun.
     *
     * @param directory that of the change
     */
    public void protectImportedFiles(String key, QualifiedName table, String directory, List<String> files) {
        ImportConflicts conflicts = new ImportConflicts(files);
        findRecordingCatalog(conflicts).ifPresent(catalog -> {
            catalog.recorder.recordImport(key, table, directory, files);
            conflicts.selectStores(catalog.store, catalog.listOtherStores()).forEach(selected -> {
                var _ = conflicts.excludeDeletions(selected);
            });
        });
    }

    /** Returns the catalog that takes the record of an import: this one, or without a location another, preferably the one with the files. */
    private Optional<IcebergCollector> findRecordingCatalog(ImportConflicts conflicts) {
        List<IcebergCollector> catalogs = listAllCatalogs().stream()
                .filter(catalog -> catalog.store.getWarehouse().root() != null)
                .toList();
        return catalogs.stream()
                .filter(catalog -> catalog == this || conflicts.hasFiles(catalog.store))
                .findFirst()
                .or(() -> catalogs.stream().findFirst());
    }

    /** Precedes the commit of a registration. It throws if any catalog has begun to delete the table's files. */
    public void protectRegisteredFiles(String key, Update.RegisterTable registration) {
        recorder.protectFiles(key, registration.metadataLocation());
        FileIO io = new StorageFileIo(storage);
        TableMetadata table = MetadataFiles.readMetadata(io, registration.metadataLocation());
        ImportConflicts conflicts =
                new ImportConflicts(List.copyOf(TableFiles.list(table, io, true).getNormalizedLocations()));
        List<GarbageStore> stores = conflicts.selectStores(store, listOtherStores());
        boolean hasGarbage = false;
        for (GarbageStore selected : stores) {
            hasGarbage |= conflicts.excludeDeletions(selected);
        }
        // A drop's deletion that has ended has removed the last metadata file, and an expiry's the manifest list. An
        // expiry that has ended
        // in part still has records.
        Snapshot snapshot = table.currentSnapshot();
        if (!store.hasFile(registration.originalLocation())
                || (snapshot != null
                        && snapshot.manifestListLocation() != null
                        && !store.hasFile(snapshot.manifestListLocation()))
                || (snapshot != null && hasGarbage && !DroppedTables.hasAllFiles(selectCurrentSnapshot(table), io))) {
            throw new BobbinException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "Files of %s were deleted during the statement".formatted(registration.originalLocation()));
        }
    }

    private static TableMetadata selectCurrentSnapshot(TableMetadata table) {
        return TableMetadata.buildFrom(FutureTimes.shiftToPresent(table))
                .removeSnapshots(table.snapshots().stream()
                        .map(Snapshot::snapshotId)
                        .filter(id -> id != table.currentSnapshot().snapshotId())
                        .toList())
                .build();
    }

    public void releaseImportedFiles(String key, List<String> files) {
        findRecordingCatalog(new ImportConflicts(files)).ifPresent(catalog -> catalog.store.removeRecords(key));
    }

    /** Follows a claim of {@code directories}. See {@link RecordLinks#linkDirectories}. */
    public Set<String> linkEarlierRecords(List<String> directories, Predicate<String> isOwned) {
        RecordLinks links = createLinks(isOwned);
        links.markDirectory();
        return links.linkDirectories(Stream.concat(directories.stream(), streamOuterDirectories()), directories);
    }

    private RecordLinks createLinks(Predicate<String> isOwned) {
        return new RecordLinks(
                store,
                calls.callOnce("identify its database", () -> metastore.get().findStableId()),
                listOtherStores(),
                isOwned);
    }

    /** Returns the directories outside the catalog's location in which it has or had tables. They show its earlier locations. */
    private Stream<String> streamOuterDirectories() {
        return Stream.concat(
                        listCatalog().stream()
                                .flatMap(relation -> relation.directories().stream())
                                // No table's own directory is a catalog's location.
                                .map(directory -> IcebergLocations.getParent(IcebergLocations.getParent(directory))),
                        calls
                                .callOnce(
                                        "list its earlier directories",
                                        () -> metastore.get().listSchemaDirectories())
                                .stream())
                .filter(directory ->
                        store.getWarehouse().findRelativePath(directory).isEmpty());
    }

    /** A location inside the earlier one needs no claim, so no command has linked the two. */
    private void linkOuterRecords() {
        try {
            if (!hasLinkedOuterRecords
                    && mayHaveEarlierLocation()
                    && isOwned(store.getWarehouse().getRoot())) {
                hasLinkedOuterRecords = createLinks(this::isOwned)
                        .linkDirectories(Stream.empty(), List.of())
                        .isEmpty();
            }
        } catch (BobbinException e) {
            // An outage must not fail a report, and the next call looks again.
            LOG.warn("Cannot look for earlier locations of catalog {}: {}", calls.catalog(), e.getMessage());
        }
    }

    /** Links the earlier locations that this cluster has claimed, and returns a record of {@code name} in any other. */
    private Optional<Entry> findUnlinkedRecord(QualifiedName name) {
        if (hasLinkedAllRecords
                || !mayHaveEarlierLocation()
                || !isOwned(store.getWarehouse().getRoot())) {
            return Optional.empty();
        }
        Set<String> unownedRoots = createLinks(this::isOwned).linkDirectories(streamOuterDirectories(), List.of());
        hasLinkedAllRecords = unownedRoots.isEmpty();
        return unownedRoots.stream()
                .flatMap(root -> store.withRoot(root).listEntries().stream())
                .filter(entry -> entry.header().cause().isGarbage()
                        && entry.header().name().equals(name))
                .findFirst();
    }

    private boolean mayHaveEarlierLocation() {
        return store.getWarehouse().root() != null && !store.getWarehouse().holdsAllTables();
    }

    private boolean isOwned(String directory) {
        return claims.findMissingClaim(directory, Map.of()).isEmpty();
    }

    private List<GarbageStore> listOtherStores() {
        return otherCatalogs.collectors().get().stream()
                .map(catalog -> catalog.store)
                .filter(other -> other.getWarehouse().root() != null)
                .toList();
    }

    private List<IcebergCollector> listAllCatalogs() {
        return Stream.concat(Stream.of(this), otherCatalogs.collectors().get().stream())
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

    /** A round is repeated if its pass was canceled, or in a purge if it has removed a dropped table, which may have retained the rest. */
    private Report deleteGarbage(List<Entry> entries, boolean isPurge) {
        Report report = new Report(new ArrayList<>(), new LinkedHashMap<>());
        Queue<Entry> remaining = new ArrayDeque<>(entries);
        int canceledRoundCount = 0;
        while (!remaining.isEmpty()) {
            List<Entry> round = List.copyOf(remaining);
            report.failures().clear();
            while (!remaining.isEmpty()) {
                batchLock.lock();
                try {
                    deleteBatch(planBatch(remaining, isPurge, report), isPurge, report);
                } finally {
                    batchLock.unlock();
                }
            }
            boolean hasRemovedDrop = round.stream()
                    .anyMatch(entry -> entry.header().metadataLocation() != null
                            && !report.failures().containsKey(entry));
            if ((isPurge && hasRemovedDrop)
                    || (Iterables.any(report.failures().values(), DeletionPass.CanceledPassException.class::isInstance)
                            && ++canceledRoundCount < MAX_CANCELED_ROUND_COUNT)) {
                report.failures().keySet().removeIf(entry -> !store.hasFile(entry.location()));
                remaining.addAll(report.failures().keySet());
            }
        }
        report.failures().forEach(this::deferDeletion);
        report.warnings().forEach(warning -> LOG.warn("Catalog {}: {}", calls.catalog(), warning));
        return report;
    }

    /** Takes records from {@code remaining}, and returns those whose files this cluster may delete. */
    private Map<Entry, DeletionPlan> planBatch(Queue<Entry> remaining, boolean isPurge, Report report) {
        Map<String, String> databaseId = readDatabaseId();
        Set<String> owners = claims.listAllOwners(store.getWarehouse().getRoot());
        Map<Entry, DeletionPlan> plans = new LinkedHashMap<>();
        long fileCount = 0;
        while (!remaining.isEmpty() && fileCount < BATCH_FILE_COUNT) {
            Entry entry = remaining.remove();
            GarbageRecord header = entry.header();
            try {
                // The ledger also vouches for a cluster that shares the catalog and has no claim.
                if (!isPurge
                        && !entry.isMarked()
                        && header.cause().isGarbage()
                        && !owners.contains(header.cluster())
                        && records.findOutcome(header.key()).isEmpty()) {
                    throw new DeferredDeletionException(
                            "a cluster without a claim has recorded them, which may use a copy of the catalog; call purge_garbage to delete them");
                }
                Optional<GarbageRecord> record = store.findRecord(entry.location());
                if (record.isEmpty() && header.cause().isGarbage() && store.hasFile(entry.location())) {
                    throw new DeferredDeletionException(describeInvalidRecord(entry.location()));
                }
                DeletionPlan plan = record.map(new DeletionPlanner(
                                storage, directory -> checkClaimed(entry, directory, databaseId))::planDeletion)
                        .orElse(DeletionPlan.EMPTY);
                checkClaimed(entry, plan, databaseId);
                List<String> outerDirectories = listOuterDirectories(entry, plan);
                if (!outerDirectories.isEmpty()) {
                    listOtherStores().forEach(other -> new DeletionNotices(other).addNotice(entry, outerDirectories));
                }
                plans.put(entry, plan);
                fileCount += 1 + plan.streamFiles().count();
            } catch (RuntimeException e) {
                report.failures().put(entry, e);
            }
        }
        return plans;
    }

    /** Returns directories that cover the files of {@code plan} outside the catalog's location. */
    private List<String> listOuterDirectories(Entry entry, DeletionPlan plan) {
        RealLocations realLocations = new RealLocations();
        List<String> files = plan.streamFiles()
                .filter(file ->
                        !realLocations.isBelow(file, store.getWarehouse().getRoot()))
                .toList();
        return files.isEmpty() ? List.of() : entry.header().layout().listClaimedDirectories(files.stream());
    }

    private void checkNoVersionIsUnknown(UnknownVersions versions, Entry entry, DeletionPlan plan) {
        Confirmations confirmations = new Confirmations(store, entry);
        if (!confirmations.isRecordConfirmed()) {
            calls.callOnce(
                            "compare versions",
                            () -> versions.findVersion(entry, plan, confirmations::checkListingIsOptional))
                    .ifPresent(location -> {
                        throw new DeferredDeletionException(
                                "another catalog may use the version %s, which this cluster's catalogs lack; if none does, create the empty file %s"
                                        .formatted(location, confirmations.getRecordFile()));
                    });
        }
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

    private Optional<CommitReceipts> findReceipts() {
        return calls.callOnce("identify its database", () -> CommitReceipts.findReceipts(store, metastore.get()));
    }

    /** Declares that the catalog is the only live one, although it may lack commits. */
    public void removeReceipts() {
        findReceipts().ifPresent(CommitReceipts::removeAll);
    }

    private List<RelationSummary> listCatalog() {
        return calls.callOnce("list its tables and views", () -> metastore.get().listRelations());
    }

    private void checkClaimed(Entry entry, DeletionPlan plan, Map<String, String> databaseIds) {
        if (!plan.equals(DeletionPlan.EMPTY)) {
            entry.header()
                    .layout()
                    .listClaimedDirectories(plan.streamFiles())
                    .forEach(directory -> checkClaimed(entry, directory, databaseIds));
        }
    }

    private void checkClaimed(Entry entry, String directory, Map<String, String> databaseIds) {
        claims.findMissingClaim(directory, databaseIds, new Confirmations(store, entry)::checkListingIsOptional)
                .ifPresent(reason -> {
                    throw new DeferredDeletionException(reason);
                });
    }

    private void deleteBatch(Map<Entry, DeletionPlan> plans, boolean isPurge, Report report) {
        if (plans.isEmpty()) {
            return;
        }
        try (DeletionPass pass = store.beginPass()) {
            long maxEpochMillis = pass.readMaxEpochMillis();
            CatalogReferences references =
                    new CatalogReferences(plans.values().stream().flatMap(DeletionPlan::streamFiles));
            List<Entry> retained = addReferences(references, maxEpochMillis);
            Map<String, String> databaseIds = new HashMap<>(readDatabaseId());
            List<IcebergCollector> others = otherCatalogs.collectors().get();
            for (IcebergCollector other : others) {
                var _ = other.addReferences(references, maxEpochMillis);
                databaseIds.putAll(other.readDatabaseId());
            }
            // A table that was unregistered before the listing of its catalog has protected its files by now.
            for (IcebergCollector catalog : Iterables.concat(List.of(this), others)) {
                catalog.store.listRoots().forEach(root -> references.addProtectedFiles(catalog.storage, root));
            }
            UnknownVersions versions = new UnknownVersions(
                    storage,
                    calls.callOnce("connect", metastore),
                    store.getWarehouse().holdsAllTables(),
                    Suppliers.memoize(this::listKnownVersions));
            FileDeleter deleter = new FileDeleter(
                    calls.catalog(),
                    isPurge,
                    pass,
                    references,
                    new DirectoryTables(
                            otherCatalogs.catalogs().get(),
                            plans.values().stream().flatMap(DeletionPlan::streamFiles)),
                    plans.keySet().stream().map(Entry::location).collect(Collectors.toSet()),
                    new HashMap<>());
            plans.forEach((entry, plan) -> {
                try {
                    if (!isPurge && !entry.isDue(maxEpochMillis)) {
                        throw new DeferredDeletionException("their retention has not ended by the storage's clock");
                    }
                    if (entry.header().cause().isGarbage()) {
                        checkNoUndropIsInProgress(entry.header(), retained);
                    }
                    if (!databaseIds.isEmpty()) {
                        checkClaimed(entry, plan, databaseIds);
                    }
                    if (!plan.equals(DeletionPlan.EMPTY)) {
                        references.addEarlierProtection(storage, entry.header(), plan);
                    }
                    report.warnings()
                            .addAll(deleter.deleteUnusedFiles(
                                    entry, plan, () -> checkNoVersionIsUnknown(versions, entry, plan)));
                    if (entry.header().cause() == Cause.DROP_TABLE) {
                        store.removeDropIntent(entry);
                    }
                    store.removeRecord(entry.location());
                    references.removeRecord(entry.location());
                    if (!listOuterDirectories(entry, plan).isEmpty()) {
                        listOtherStores().forEach(other -> new DeletionNotices(other).removeNotice(entry));
                    }
                } catch (RuntimeException e) {
                    report.failures().put(entry, e);
                }
            });
        } catch (RuntimeException e) {
            plans.keySet().forEach(entry -> report.failures().put(entry, e));
        }
    }

    private void checkNoUndropIsInProgress(GarbageRecord garbage, List<Entry> retained) {
        for (Entry entry : retained) {
            if (entry.header().isUndropOf(garbage)) {
                throw new DeferredDeletionException("undrop_table is in progress"
                        + records.findPendingRequest(entry.header().key())
                                .map(
                                        ". Its request has no response. Once neither the server nor a proxy can hold it, delete %s"
                                                ::formatted)
                                .orElse(""));
            }
        }
    }

    /** Adds what this catalog refers to, and returns its retained records. */
    private List<Entry> addReferences(CatalogReferences references, long maxEpochMillis) {
        GarbageStore.Listing listing = records.completeRecords();
        references.addRecords(store, listing);
        List<Entry> retained = selectRetained(listing, maxEpochMillis);
        retained.stream()
                .filter(entry -> entry.header().cause() == Cause.IMPORT_FILES)
                .forEach(entry -> store.findRecord(entry.location()).ifPresent(references::addImport));
        references.addRelations(listRelations(listing, retained, maxEpochMillis));
        return retained;
    }

    private List<Entry> selectRetained(GarbageStore.Listing listing, long maxEpochMillis) {
        listing.findDenial().ifPresent(reason -> {
            throw new DeferredDeletionException(reason);
        });
        return records.selectRetained(listing, Math.min(store.getClock().readEpochMillis(), maxEpochMillis));
    }

    /**
     * A table that is dropped during the catalog's listing is only in a later listing of the records. If it is also restored before that,
     * only a new tombstone shows it.
     *
     * @param retained of {@code earlier}, which has preceded this call
     */
    private List<ListedRelation> listRelations(
            GarbageStore.Listing earlier, List<Entry> retained, long maxEpochMillis) {
        Supplier<List<ListedRelation>> reload = () -> {
            GarbageStore.Listing listing = store.listRecords();
            return listRelations(listing, selectRetained(listing, maxEpochMillis), maxEpochMillis);
        };
        List<ListedRelation> relations = new ArrayList<>();
        findReceipts()
                .map(receipts -> calls.callOnce(COMPARISON_ACTION, () -> receipts.listIfCurrent(this::listCatalog))
                        .orElseThrow(() -> new DeferredDeletionException(
                                "catalog %s lacks a commit that was made at its address, so it may be a copy or have one. If it is the only live one, an operator can run 'bobbin warehouse claim' for it"
                                        .formatted(calls.catalog()))))
                .orElseGet(this::listCatalog)
                .forEach(summary -> relations.add(new ListedRelation(calls.catalog(), summary, null, reload, store)));
        GarbageStore.Listing later = store.listRecords();
        if (later.hasTombstoneAfter(earlier)) {
            throw new DeletionPass.CanceledPassException();
        }
        Stream.concat(retained.stream(), selectRetained(later, maxEpochMillis).stream())
                .distinct()
                .filter(entry -> entry.header().metadataLocation() != null)
                .forEach(entry -> relations.add(
                        new ListedRelation(calls.catalog(), entry.header().toSummary(), entry, reload, store)));
        return relations;
    }

    private void deferDeletion(Entry entry, RuntimeException cause) {
        if (MetadataFiles.isOutOfMemory(cause)) {
            throw cause;
        }
        String reason = getReason(cause);
        Duration delay = Comparators.min(store.getRetention(), MAX_RETRY_DELAY);
        Deferral previous = deferrals.put(entry.location(), new Deferral(reason, System.nanoTime() + delay.toNanos()));
        if (previous == null || !previous.reason().equals(reason)) {
            LOG.warn(
                    "The files of {}.{} stay for now, because {}",
                    calls.catalog(),
                    entry.header().name(),
                    reason);
        }
    }

    private static String getReason(RuntimeException cause) {
        return Objects.toString(cause.getMessage(), cause.toString());
    }
}
