package dev.bobbin.connectors.iceberg.commit;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.change.CatalogChange;
import dev.bobbin.connectors.iceberg.change.ExpireSnapshots;
import dev.bobbin.connectors.iceberg.change.MoveRelation;
import dev.bobbin.connectors.iceberg.change.PurgeGarbage;
import dev.bobbin.connectors.iceberg.change.RegisterTable;
import dev.bobbin.connectors.iceberg.change.RemoveOrphanFiles;
import dev.bobbin.connectors.iceberg.change.UndropTable;
import dev.bobbin.connectors.iceberg.deletion.DroppedTables;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.deletion.IcebergCollector;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.core.error.BobbinException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Records the garbage of a change after its commit, or in its clean-up if this process has not done so then. */
public final class ChangeGarbage {
    private static final int MAX_RECORDED_KEY_COUNT = 100_000;
    private static final int MAX_WARNING_COUNT = 10;

    private final CatalogCalls calls;
    private final Supplier<Metastore> metastore;
    private final GarbageRecorder recorder;
    private final IcebergCollector collector;

    /** A repetition is safe, but costs reads and can bring back a record that a purge has just removed. */
    private final Cache<String, Boolean> recordedKeys =
            Caffeine.newBuilder().maximumSize(MAX_RECORDED_KEY_COUNT).build();

    public ChangeGarbage(
            CatalogCalls calls, Supplier<Metastore> metastore, GarbageRecorder recorder, IcebergCollector collector) {
        this.calls = calls;
        this.metastore = metastore;
        this.recorder = recorder;
        this.collector = collector;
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
        if (change instanceof UndropTable undrop) {
            try {
                new DroppedTables(recorder).releaseFiles(key, undrop.table(), outcome.rejection() == null);
            } catch (BobbinException e) {
                return List.of("The table's garbage records stay until their retention ends: " + e.getMessage());
            }
        }
        if (outcome.rejection() != null) {
            if (change instanceof RegisterTable
                    || change instanceof UndropTable
                    || (change instanceof MoveRelation move && move.keepsFiles())) {
                calls.run("remove a list of protected files", () -> recorder.releaseFiles(key));
            }
            return List.of();
        }
        return switch (change) {
            case PurgeGarbage purge -> collector.purgeGarbage(purge.name());
            case RemoveOrphanFiles removal ->
                addClaimWarning(
                        calls.call("find orphan files", () -> removal.recordGarbage(key, metastore.get(), recorder)));
            case MoveRelation move when move.keepsFiles() -> discardDrops(move);
            case MoveRelation move when !move.leavesGarbage() -> List.of();
            case MoveRelation _, ExpireSnapshots _ -> {
                try {
                    yield addClaimWarning(recordGarbage(key, change, outcome));
                } catch (BobbinException e) {
                    yield List.of((change instanceof ExpireSnapshots
                                    ? "The snapshots are expired, but their files are not recorded as garbage: %s. If that lasts over an hour, run remove_orphan_files"
                                    : "The drop is committed, but its files are not recorded as garbage: %s. If that lasts over an hour, they stay")
                            .formatted(e.getMessage()));
                }
            }
            default -> List.of();
        };
    }

    private List<String> discardDrops(MoveRelation unregistration) {
        try {
            calls.run(
                    "discard garbage records",
                    () -> MetadataFiles.findMetadata(
                                    new StorageFileIo(recorder.storage()),
                                    requireNonNull(unregistration.metadataLocation()))
                            .ifPresent(collector::discardDrops));
            return List.of();
        } catch (BobbinException e) {
            return List.of("The garbage records of the table's other names stay: " + e.getMessage());
        }
    }

    private List<String> addClaimWarning(List<String> warnings) {
        return Stream.concat(warnings.stream(), collector.findDatabaseWarning().stream())
                .toList();
    }

    /** @param committed whether the caller has proof of the commit */
    public void finishCleanUp(String key, CatalogChange change, boolean committed) {
        if (((change instanceof MoveRelation move && move.leavesGarbage()) || change instanceof ExpireSnapshots)
                && recordedKeys.getIfPresent(key) == null) {
            Metastore connected = metastore.get();
            Optional<ChangeOutcome> outcome = (connected.hasLedger()
                            ? connected.findOutcome(key)
                            : change.findEffect(connected, key))
                    .or(() -> CatalogChange.toEffect(committed))
                    .filter(found -> found.rejection() == null);
            if (outcome.isPresent()) {
                if (change instanceof ExpireSnapshots expiry && !connected.hasLedger()) {
                    expiry.restoreReferences(connected, recorder.storage(), key);
                }
                var _ = recordGarbage(key, change, outcome.get());
            } else if (change instanceof MoveRelation) {
                recorder.removeDropIntent(key);
            }
        }
    }

    private List<String> recordGarbage(String key, CatalogChange change, ChangeOutcome outcome) {
        List<String> warnings = calls.call(
                "record garbage",
                () -> change instanceof MoveRelation move
                        ? recordDrop(key, move, outcome)
                        : ((ExpireSnapshots) change).recordGarbage(key, metastore.get(), recorder));
        recordedKeys.put(key, true);
        return warnings;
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
