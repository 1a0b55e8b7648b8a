package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.NamedTable;
import dev.bobbin.connectors.iceberg.schema.NameChanges;
import dev.bobbin.filesystem.FileStorage;
import java.util.List;
import org.apache.iceberg.ExpireSnapshots.CleanupLevel;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * Removes the snapshots from before {@code cutoffEpochMillis}, and records the files that only they refer to as garbage.
 *
 * @param metadataLocation the table's metadata file when the change began. Only its snapshots expire, since the garbage is found through it.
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
        TableMetadata expired = keepLaterSnapshots(base, staged.applyChanges(), attempt.newFiles());
        return expired.changes().isEmpty()
                ? CommitDecision.NO_EFFECT
                : CommitDecision.ofMetadata(
                        table.name(), base, NameChanges.recordReversals(base, expired, attempt.newFiles()));
    }

    /** A snapshot gets its time before its commit, so one from before the cutoff can be added after this change began. */
    private TableMetadata keepLaterSnapshots(TableMetadata base, TableMetadata expired, FileIO io) {
        if (expired.changes().isEmpty() || metadataLocation.equals(base.metadataFileLocation())) {
            return expired;
        }
        TableMetadata start = MetadataFiles.findMetadata(io, metadataLocation).orElse(null);
        List<Long> expiredIds = base.snapshots().stream()
                .map(Snapshot::snapshotId)
                .filter(id -> expired.snapshot(id) == null)
                .toList();
        if (start == null || expiredIds.stream().allMatch(id -> start.snapshot(id) != null)) {
            return expired;
        }
        TableMetadata.Builder builder = TableMetadata.buildFrom(base);
        Sets.difference(base.refs().keySet(), expired.refs().keySet()).forEach(builder::removeRef);
        List<Long> startIds =
                expiredIds.stream().filter(id -> start.snapshot(id) != null).toList();
        return (startIds.isEmpty() ? builder : builder.removeSnapshots(startIds)).build();
    }

    /** Follows the commit, and returns the statement's warnings. */
    public List<String> recordGarbage(String key, Metastore metastore, GarbageRecorder recorder) {
        FileIO io = new StorageFileIo(recorder.storage());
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
        return start.snapshots().stream()
                        .anyMatch(snapshot -> current.metadata().snapshot(snapshot.snapshotId()) == null)
                ? recorder.recordExpiry(key, start, current)
                : List.of();
    }

    /** See {@link RemovedReferences}. In a metastore without a ledger, this must precede {@link #recordGarbage}. */
    public void restoreReferences(Metastore metastore, FileStorage storage, String key) {
        FileIO io = new StorageFileIo(storage);
        TableMetadata start = MetadataFiles.findMetadata(io, metadataLocation).orElse(null);
        table.searchCatalog(metastore).forEach(new RemovedReferences(metastore, io, key, start)::restoreReferences);
    }
}
