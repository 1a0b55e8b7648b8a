package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.deletion.IcebergCollector;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.filesystem.FileStorage;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.TableMetadata;

/** Runs the collector on the garbage of one name. It changes nothing in the catalog. */
public record PurgeGarbage(IcebergCollector.Purge purge) implements CatalogChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        return CommitDecision.NO_EFFECT;
    }

    @Override
    public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
        return Optional.empty();
    }

    /** Returns a warning about the data files of the table's writes that are neither committed nor cleaned up, which are no garbage yet. */
    public List<String> describeOpenWrites(Metastore metastore, FileStorage storage) {
        TableMetadata table = metastore.findTable(purge.name()).orElse(null);
        if (table == null) {
            return List.of();
        }
        // An older file is either an orphan or another table's.
        Instant cutoff = Instant.now().minus(RemoveOrphanFiles.MAX_WRITE_DURATION);
        Set<String> listing = Maps.filterValues(
                        storage.listAllFiles(IcebergLocations.getDataDirectory(table)), cutoff::isBefore)
                .keySet();
        Set<String> files = new TreeSet<>(Sets.filter(
                listing,
                file -> file.endsWith(".parquet")
                        && IcebergLocations.findWriteKey(file).isPresent()));
        Set<String> openKeys = IcebergLocations.getWriteKeys(files);
        // Without a ledger, these show the writes that have reached their commit.
        openKeys.removeAll(IcebergLocations.getWriteKeys(Sets.filter(listing, IcebergLocations::isCommitMarker)));
        openKeys.removeIf(key -> metastore.findOutcome(key).isPresent());
        if (!openKeys.isEmpty()) {
            openKeys.removeAll(IcebergLocations.getWriteKeys(
                    TableFiles.list(table, new StorageFileIo(storage), true).getNormalizedLocations()));
        }
        files.removeIf(
                file -> !openKeys.contains(IcebergLocations.findWriteKey(file).orElseThrow()));
        return GarbageRecorder.describeKeptFiles(
                files,
                "this catalog knows no outcome of their write. If that is running, or has failed and can be resumed, kill_query ends it");
    }
}
