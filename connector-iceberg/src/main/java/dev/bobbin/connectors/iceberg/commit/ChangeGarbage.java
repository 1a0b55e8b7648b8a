package dev.bobbin.connectors.iceberg.commit;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.adoption.ExternalFile;
import dev.bobbin.connectors.iceberg.change.AddFiles;
import dev.bobbin.connectors.iceberg.change.CatalogChange;
import dev.bobbin.connectors.iceberg.change.CreateTable;
import dev.bobbin.connectors.iceberg.change.ExpireSnapshots;
import dev.bobbin.connectors.iceberg.change.MoveRelation;
import dev.bobbin.connectors.iceberg.change.PurgeGarbage;
import dev.bobbin.connectors.iceberg.change.RecentCommits;
import dev.bobbin.connectors.iceberg.change.RegisterTable;
import dev.bobbin.connectors.iceberg.change.RemoveOrphanFiles;
import dev.bobbin.connectors.iceberg.change.SnapshotChange;
import dev.bobbin.connectors.iceberg.change.TableIdentity;
import dev.bobbin.connectors.iceberg.change.UndropTable;
import dev.bobbin.connectors.iceberg.deletion.CommitReceipts;
import dev.bobbin.connectors.iceberg.deletion.DroppedTables;
import dev.bobbin.connectors.iceberg.deletion.ExpiryIntents;
import dev.bobbin.connectors.iceberg.deletion.ForeignClaims;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.deletion.IcebergCollector;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.Update;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the garbage records and the protected files follow a change's outcome. Protection precedes the swap. Garbage is recorded after
 * the commit, or in the clean-up if this process has not done so then. Only a final outcome releases protection, since a deposed
 * leader's rejection does not bind its successor in a metastore without a ledger.
 */
public final class ChangeGarbage {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeGarbage.class);
    private static final int MAX_RECORDED_KEY_COUNT = 100_000;
    private static final int MAX_WARNING_COUNT = 10;

    private final CatalogCalls calls;
    private final Supplier<Metastore> metastore;
    private final GarbageRecorder recorder;
    private final IcebergCollector collector;

    /** A repetition is safe, but costs reads and can bring back a record that a purge has just removed. */
    private final Cache<String, Boolean> recordedKeys =
            Caffeine.newBuilder().maximumSize(MAX_RECORDED_KEY_COUNT).build();

    private final Cache<String, Boolean> receiptKeys =
            Caffeine.newBuilder().maximumSize(MAX_RECORDED_KEY_COUNT).build();

    public ChangeGarbage(
            CatalogCalls calls, Supplier<Metastore> metastore, GarbageRecorder recorder, IcebergCollector collector) {
        this.calls = calls;
        this.metastore = metastore;
        this.recorder = recorder;
        this.collector = collector;
    }

    GarbageRecorder getRecorder() {
        return recorder;
    }

    /** Precedes the decision of a commit attempt, which verifies that the imported files exist. */
    void protectImportedFiles(String key, CatalogChange change) {
        List<String> files = listImportedFiles(change);
        if (!files.isEmpty()) {
            SnapshotChange write = (SnapshotChange) change;
            new ForeignClaims(recorder.claims()).checkFiles(listUncopiedFiles(change));
            collector.protectImportedFiles(key, write.table().name(), write.directory(), files);
        }
    }

    private static List<String> listImportedFiles(CatalogChange change) {
        return Lists.transform(listExternalFiles(change), file -> file.entry().location());
    }

    /** Returns the imported files that the table refers to after the commit. */
    private static List<String> listUncopiedFiles(CatalogChange change) {
        return listExternalFiles(change).stream()
                .filter(file -> !file.isCopied())
                .map(file -> file.entry().location())
                .toList();
    }

    private static List<ExternalFile> listExternalFiles(CatalogChange change) {
        return switch (change) {
            case AddFiles addition -> addition.files();
            case CreateTable creation -> creation.externalFiles();
            default -> List.of();
        };
    }

    /** Follows the decision of a commit attempt. */
    void protectRegisteredFiles(String key, CatalogChange change, Update update) {
        if (change instanceof UndropTable undrop) {
            collector.protectDroppedTable(key, undrop.table());
        }
        if (update instanceof Update.RegisterTable registration
                && !(change instanceof UndropTable undrop && undrop.table().isDroppedVersion())) {
            new ForeignClaims(recorder.claims()).checkTable(registration.originalLocation());
            collector.protectRegisteredFiles(key, registration);
        }
    }

    /** With a ledger, a move is conditional on its base. A REST catalog passes the last version to its {@code DropListener}. */
    void prepareSwap(String key, CatalogChange change, Update update) {
        if (update instanceof Update.Move move && !metastore.get().hasLedger()) {
            calls.run(
                    "compare a table with its receipts",
                    () -> CommitReceipts.findReceipts(recorder.store(), metastore.get())
                            .ifPresent(receipts ->
                                    receipts.compareWithTable(move.base().name())));
        }
        if (change instanceof ExpireSnapshots expiry && update instanceof Update.PutTable) {
            getExpiryIntents()
                    .addIntent(new ExpiryIntents.Intent(
                            key, expiry.table().name(), expiry.table().uuid(), expiry.metadataLocation()));
        }
        Map<String, Pointer> dropsByKey = new LinkedHashMap<>();
        if (update instanceof Update.Move move && move.newName() == null) {
            if (!move.keepsFiles()) {
                dropsByKey.put(key, move.base());
            } else if (change instanceof MoveRelation && metastore.get().hasLedger()) {
                recorder.protectFiles(key, move.base().metadataLocation());
            }
        } else if (update instanceof Update.DropSchemaWithRelations cascade) {
            cascade.drops()
                    .forEach((dropKey, drop) -> drop.filter(move -> !move.keepsFiles())
                            .ifPresent(move -> dropsByKey.put(dropKey, move.base())));
        }
        recorder.recordDropIntents(dropsByKey);
        // An expiry's garbage is found through the table, and the drop's record covers only its last version.
        List<QualifiedName> tables = dropsByKey.values().stream()
                .filter(dropped -> dropped.kind() == PointerStore.Kind.TABLE)
                .map(Pointer::name)
                .toList();
        if (!tables.isEmpty()) {
            try {
                completeExpiries(tables);
            } catch (BobbinException e) {
                throw new BobbinException(
                        ConnectorErrorCode.ICEBERG_COMMIT_REFUSED,
                        "Cannot record the garbage of an earlier expiry before the drop: " + e.getMessage(),
                        e);
            }
        }
    }

    /**
     * Returns the statement's warnings.
     *
     * @throws BobbinException only for a change that has no effect on the catalog
     */
    public List<String> finishCommit(Map<String, CatalogChange> steps, Map<String, ChangeOutcome> outcomes) {
        Set<String> warnings = new LinkedHashSet<>();
        steps.forEach((key, step) -> warnings.addAll(finishStep(key, step, requireNonNull(outcomes.get(key)))));
        return warnings.stream().limit(MAX_WARNING_COUNT).toList();
    }

    private List<String> finishStep(String key, CatalogChange change, ChangeOutcome outcome) {
        if (outcome.rejection() != null
                || change instanceof UndropTable
                || !listImportedFiles(change).isEmpty()) {
            try {
                calls.run("release protected files", () -> {
                    if (outcome.rejection() == null) {
                        releaseProtection(key, change);
                    } else if (hasProtection(change)
                            && metastore.get().findOutcome(key).isPresent()) {
                        discardProtection(key, change);
                    }
                });
            } catch (BobbinException e) {
                LOG.warn("The clean-up will remove the garbage records of {}: {}", key, e.getMessage());
            }
            return List.of();
        }
        return switch (change) {
            case PurgeGarbage purge -> purge.deleteGarbage(collector, calls, metastore.get(), recorder);
            case RemoveOrphanFiles removal ->
                addClaimWarning(
                        calls.call("find orphan files", () -> removal.recordGarbage(key, metastore.get(), recorder)));
            case MoveRelation move when !move.leavesGarbage() -> List.of();
            case MoveRelation _, ExpireSnapshots _ -> {
                try {
                    yield addClaimWarning(recordGarbage(key, change, outcome));
                } catch (BobbinException e) {
                    yield List.of((change instanceof ExpireSnapshots
                                    ? "The snapshots are expired, but their files are not recorded as garbage: %s. The leader tries again for at least an hour; if that fails, run remove_orphan_files"
                                    : "The drop is committed, but its files are not recorded as garbage: %s. The leader tries again for at least an hour; if that fails, they stay")
                            .formatted(e.getMessage()));
                }
            }
            default -> List.of();
        };
    }

    /** Returns whether an attempt of {@code change} writes records or lists before its swap. */
    private static boolean hasProtection(CatalogChange change) {
        return (change instanceof MoveRelation move && move.newName() == null)
                || change instanceof UndropTable
                || change instanceof RegisterTable
                || !listImportedFiles(change).isEmpty();
    }

    /** Follows a commit. */
    private void releaseProtection(String key, CatalogChange change) {
        if (change instanceof UndropTable undrop) {
            new DroppedTables(recorder).finishUndrop(key, undrop.table());
        } else if (!listImportedFiles(change).isEmpty()) {
            collector.releaseImportedFiles(key, listImportedFiles(change));
        }
    }

    /** Follows the proof that {@code change} is never committed. */
    private void discardProtection(String key, CatalogChange change) {
        recorder.discardChange(key);
        if (!listImportedFiles(change).isEmpty()) {
            collector.releaseImportedFiles(key, listImportedFiles(change));
        }
    }

    /**
     * Precedes the clean-up of a statement that has failed with a known outcome. With a ledger, the clean-up needs no such knowledge.
     * Without one, the tables that a failed drop of a schema has dropped stay dropped.
     */
    public void discardChange(String key, CatalogChange change) {
        Metastore connected = metastore.get();
        if (!connected.hasLedger() && hasProtection(change)) {
            discardProtection(key, change);
        } else if (!connected.hasLedger() && change instanceof ExpireSnapshots) {
            getExpiryIntents().removeIntent(key);
        }
    }

    /** The catalog overrides a ledger from which an operator has deleted rows. */
    private boolean showsRegistration(String key, CatalogChange change) {
        return (change instanceof RegisterTable || change instanceof UndropTable)
                && change.findEffect(metastore.get(), key).isPresent();
    }

    private List<String> addClaimWarning(List<String> warnings) {
        return Stream.concat(warnings.stream(), collector.findDatabaseWarning().stream())
                .toList();
    }

    /** Makes a late swap of a statement that has ended fail, if the metastore has a ledger. It precedes {@link #finishCleanUp}. */
    public void abortChange(String key, CatalogChange change) {
        Metastore connected = metastore.get();
        // The clean-up of a snapshot's files aborts its change.
        if (connected.hasLedger()
                && !(change instanceof SnapshotChange)
                && connected.findOutcome(key).isEmpty()
                && !showsRegistration(key, change)) {
            var _ = new FileCleaner(connected, recorder.storage()).abortChange(key);
        }
    }

    /**
     * @param statementKey differs from {@code key} for a step of a statement
     * @param committed whether the caller has proof of the commit. Without a ledger, that does not extend to the earlier steps.
     */
    public void finishCleanUp(String statementKey, String key, CatalogChange change, boolean committed) {
        if (!(hasProtection(change) || change instanceof ExpireSnapshots) || recordedKeys.getIfPresent(key) != null) {
            return;
        }
        Metastore connected = metastore.get();
        if (change instanceof UndropTable && !connected.hasLedger() && new DroppedTables(recorder).hasEnded(key)) {
            return;
        }
        // A request leaves the pending ones only after its effect.
        boolean isPending = change instanceof UndropTable
                && connected.findPendingRequest(key).isPresent();
        ChangeOutcome outcome = (connected.hasLedger()
                        ? connected.findOutcome(key).or(() -> connected.findOutcome(statementKey))
                        : change.findEffect(connected, key))
                .or(() -> CatalogChange.toEffect(committed && key.equals(statementKey)))
                .orElse(null);
        if (outcome == null) {
            if (!connected.hasLedger() && !isPending) {
                finishUnknownChange(key, change);
            }
        } else if (outcome.rejection() != null) {
            if (hasProtection(change)) {
                discardProtection(key, change);
            } else {
                getExpiryIntents().removeIntent(key);
            }
        } else if ((change instanceof MoveRelation move && move.leavesGarbage()) || change instanceof ExpireSnapshots) {
            if (change instanceof ExpireSnapshots expiry && !connected.hasLedger()) {
                expiry.restoreReferences(connected, recorder.storage(), key);
            }
            var _ = recordGarbage(key, change, outcome);
        } else {
            releaseProtection(key, change);
        }
    }

    /** Ends the clean-up of a committed statement. A second call must not replace a later statement's receipt. */
    public void addReceipt(String key, CatalogChange change) {
        String root = recorder.store().getWarehouse().root();
        if (root == null || receiptKeys.getIfPresent(key) != null) {
            return;
        }
        Metastore connected = metastore.get();
        CommitReceipts.findReceipts(recorder.store(), connected)
                .filter(_ -> !recorder.claims().listOwners(root).isEmpty())
                .ifPresent(receipts -> {
                    if (connected.hasLedger()) {
                        receipts.addReceipt(key);
                    } else if (change instanceof SnapshotChange write) {
                        receipts.addReceipt(write.table().name());
                    } else if (change instanceof RegisterTable registration) {
                        receipts.removeReceipts(registration.name());
                    } else if (change instanceof UndropTable undrop) {
                        receipts.removeReceipts(undrop.table().name());
                    }
                });
        receiptKeys.put(key, true);
    }

    /** The clean-up has given a table its name back, so no request can drop it any more. A registration's lists stay. */
    private void finishUnknownChange(String key, CatalogChange change) {
        if (change instanceof UndropTable) {
            new DroppedTables(recorder).releaseFiles(key);
        } else if (change instanceof MoveRelation move) {
            if (move.isAtSource(metastore.get())) {
                discardProtection(key, change);
            } else {
                recorder.removeUnusedDropIntent(key);
            }
        }
    }

    private List<String> recordGarbage(String key, CatalogChange change, ChangeOutcome outcome) {
        List<String> warnings = calls.call(
                "record garbage",
                () -> change instanceof MoveRelation move
                        ? recordDrop(key, move, outcome)
                        : ((ExpireSnapshots) change).recordGarbage(key, metastore.get(), recorder));
        if (change instanceof ExpireSnapshots) {
            getExpiryIntents().removeIntent(key);
        }
        recordedKeys.put(key, true);
        return warnings;
    }

    /** Precedes a purge or a drop of {@code names}. It records the garbage of their committed expiries whose cluster has not done so. */
    public void completeExpiries(List<QualifiedName> names) {
        Supplier<List<String>> uuids = Suppliers.memoize(
                () -> names.stream().flatMap(name -> findUuid(name).stream()).toList());
        getExpiryIntents()
                .completeIntents(intent -> (names.contains(intent.name())
                                || (intent.uuid() != null && uuids.get().contains(intent.uuid())))
                        && tryCompleteExpiry(intent));
    }

    /** A table with damaged metadata can still be dropped. */
    private Optional<String> findUuid(QualifiedName name) {
        try {
            return calls.callOnce(
                    "load " + name, () -> metastore.get().findTable(name).map(TableMetadata::uuid));
        } catch (BobbinException e) {
            if (!CatalogCalls.isPermanent(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** A damaged manifest must not stop the purge of the table's other garbage. */
    private boolean tryCompleteExpiry(ExpiryIntents.Intent intent) {
        try {
            return calls.callOnce("record garbage", () -> completeExpiry(intent));
        } catch (BobbinException e) {
            if (!CatalogCalls.isPermanent(e)) {
                throw e;
            }
            LOG.warn("The files of an expiry of {} stay until remove_orphan_files: {}", intent.name(), e.getMessage());
            return false;
        }
    }

    /** Returns whether the expiry has an outcome. Without one, it may be running, or belong to a copy of the catalog. */
    private boolean completeExpiry(ExpiryIntents.Intent intent) {
        Metastore connected = metastore.get();
        // Only the table and the start version matter after the commit.
        ExpireSnapshots expiry = new ExpireSnapshots(
                new TableIdentity(intent.name(), intent.uuid(), null, 0, 0, null), intent.metadataLocation(), 0, 1);
        Optional<ChangeOutcome> outcome = connected.hasLedger()
                ? connected.findOutcome(intent.key())
                : expiry.table().searchCatalog(connected).stream()
                        .flatMap(table -> new RecentCommits(table.metadata()).findOutcome(intent.key()).stream())
                        .findFirst();
        if (outcome.isPresent() && outcome.get().rejection() == null) {
            if (!connected.hasLedger()) {
                expiry.restoreReferences(connected, recorder.storage(), intent.key());
            }
            var _ = expiry.recordGarbage(intent.key(), connected, recorder);
        }
        return outcome.isPresent();
    }

    private ExpiryIntents getExpiryIntents() {
        return new ExpiryIntents(recorder.store());
    }

    /** A ledger has no location if the table had left its schema before the drop. */
    private List<String> recordDrop(String key, MoveRelation move, ChangeOutcome outcome) {
        String location =
                outcome.droppedMetadataLocation() == null && !metastore.get().hasLedger()
                        ? move.metadataLocation()
                        : outcome.droppedMetadataLocation();
        return location == null ? List.of() : recorder.recordDrop(key, new Pointer(move.name(), move.kind(), location));
    }
}
