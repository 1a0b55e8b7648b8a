package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.DeletionGuard;
import dev.bobbin.connectors.iceberg.deletion.PeerCatalogs;
import dev.bobbin.connectors.iceberg.deletion.UnfinishedExpiries;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.NamedTable;
import dev.bobbin.connectors.iceberg.schema.NameChanges;
import dev.bobbin.filesystem.FileStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * Removes the snapshots from before {@code cutoffEpochMillis}, and then the files that only they refer to, and those that
 * earlier expiries had to keep.
 *
 * @param metadataLocation the table's metadata file when the change began, which has all those snapshots
 */
public record ExpireSnapshots(TableIdentity table, String metadataLocation, long cutoffEpochMillis, int retainedCount)
        implements TableChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        TableMetadata base = table.getMetadata(attempt.metastore());
        CatalogChecks.checkAllowsDeletion(table.name(), base);
        StagedTable staged = new StagedTable(table.name(), base, attempt.newFiles());
        staged.getTable()
                .expireSnapshots()
                .expireOlderThan(cutoffEpochMillis)
                .retainLast(retainedCount)
                .cleanupLevel(CleanupLevel.NONE)
                .commit();
        TableMetadata expired = staged.applyChanges();
        return expired.changes().isEmpty()
                ? CommitDecision.NO_EFFECT
                : CommitDecision.ofMetadata(
                        table.name(),
                        base,
                        new UnfinishedExpiries(base, attempt.newFiles())
                                .addExpiry(
                                        NameChanges.recordReversals(base, expired, attempt.newFiles()),
                                        attempt.key(),
                                        metadataLocation));
    }

    @Override
    public List<String> deleteFiles(Metastore metastore, FileStorage storage, PeerCatalogs peers) {
        FileIO io = new StorageFileIo(storage);
        TableMetadata start = MetadataFiles.findMetadata(io, metadataLocation).orElse(null);
        if (start == null) {
            return List.of("Kept the files of the expired snapshots, because %s is missing or invalid"
                    .formatted(metadataLocation));
        }
        NamedTable current = table.searchCatalog(metastore).stream().findFirst().orElse(null);
        if (current == null) {
            return List.of(
                    "Kept the files of the expired snapshots, because the catalog no longer has table " + table.name());
        }
        List<String> warnings = new ArrayList<>();
        if (start.snapshots().stream()
                .anyMatch(snapshot -> current.metadata().snapshot(snapshot.snapshotId()) == null)) {
            warnings.addAll(new DeletionGuard(metastore, storage, peers).deleteExpiredFiles(start, current));
        }
        warnings.addAll(finishExpiries(metastore, storage, peers));
        return warnings.stream().distinct().toList();
    }

    /** Deletes the files that the table's committed expiries have left, and returns warnings about those that must stay. */
    public List<String> finishExpiries(Metastore metastore, FileStorage storage, PeerCatalogs peers) {
        FileIO io = new StorageFileIo(storage);
        Map<String, TableMetadata> starts = table.searchCatalog(metastore).stream()
                .findFirst()
                .map(found -> new UnfinishedExpiries(found.metadata(), io).findStartVersions())
                .orElse(Map.of());
        if (starts.isEmpty()) {
            return List.of();
        }
        if (!metastore.hasLedger()) {
            starts.forEach((key, start) -> table.searchCatalog(metastore)
                    .forEach(new RemovedReferences(metastore, io, key, start)::restoreReferences));
        }
        DeletionGuard guard = new DeletionGuard(metastore, storage, peers);
        return table.searchCatalog(metastore).stream()
                .limit(1)
                .flatMap(current ->
                        starts.values().stream().flatMap(start -> guard.deleteExpiredFiles(start, current).stream()))
                .toList();
    }

    /** See {@link RemovedReferences}. In a metastore without a ledger, this must precede {@link #deleteFiles}. */
    public void restoreReferences(Metastore metastore, FileStorage storage, String key) {
        FileIO io = new StorageFileIo(storage);
        MetadataFiles.findMetadata(io, metadataLocation)
                .ifPresent(start -> table.searchCatalog(metastore)
                        .forEach(new RemovedReferences(metastore, io, key, start)::restoreReferences));
    }
}
