package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.AttemptRecords;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.NamedTable;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileStorage;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * Records as garbage the files in a table's data and metadata directories that no metadata refers to and no running statement may commit.
 *
 * @param startEpochMillis the files' ages count up to this time, so that a late repetition records no later file
 */
public record RemoveOrphanFiles(TableIdentity table, long minimumAgeMillis, long startEpochMillis)
        implements TableChange {
    /** The default of {@code query_max_run_time}. The files of a write without an outcome stay this long. */
    static final Duration MAX_WRITE_DURATION = Duration.ofDays(100);

    /** Much longer than {@code query.commit-timeout}. The files that a commit attempt writes stay this long. */
    private static final Duration MAX_COMMIT_DURATION = Duration.ofDays(1);

    /** A directory outside the table's location may hold the files of other tables, whose metadata cannot be found. */
    public static void checkDirectories(QualifiedName name, TableMetadata table) {
        CatalogChecks.checkAllowsDeletion(name, table);
        if (!getDirectories(table)
                .allMatch(directory -> IcebergLocations.normalize(directory)
                        .startsWith(IcebergLocations.normalize(table.location()) + "/"))) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Table '%s' writes outside its location, so its orphan files cannot be told from other tables' files"
                            .formatted(name));
        }
    }

    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        checkDirectories(table.name(), table.getMetadata(attempt.metastore()));
        return CommitDecision.NO_EFFECT;
    }

    /** It reads the listing, the outcomes and the table in this order, so the table shows every write that counts as ended. */
    public List<String> recordGarbage(String key, Metastore metastore, GarbageRecorder recorder) {
        FileStorage storage = recorder.storage();
        Instant start = Instant.ofEpochMilli(startEpochMillis + 1);
        Map<String, Instant> files = new TreeMap<>();
        table.searchCatalog(metastore).stream()
                .limit(1)
                .flatMap(found -> getDirectories(found.metadata()))
                .forEach(directory -> files.putAll(storage.listAllFiles(directory)));
        Set<String> endedKeys = new HashSet<>(Sets.filter(
                IcebergLocations.getWriteKeys(files.keySet()),
                writeKey -> metastore.findOutcome(writeKey).isPresent()));
        NamedTable named = table.searchCatalog(metastore).stream().findFirst().orElse(null);
        if (named == null) {
            return List.of("Kept all files, because the catalog no longer has table " + table.name());
        }
        TableMetadata current = named.metadata();
        Set<String> referenced = new HashSet<>(
                TableFiles.list(current, new StorageFileIo(storage), false).getNormalizedLocations());
        endedKeys.addAll(IcebergLocations.getWriteKeys(referenced));
        endedKeys.addAll(Sets.filter(
                IcebergLocations.getWriteKeys(files.keySet()),
                writeKey -> new RecentCommits(current).findOutcome(writeKey).isPresent()));
        // A symbolic link can give a referenced file a second path, but not another name.
        Set<String> referencedNames =
                referenced.stream().map(IcebergLocations::getFileName).collect(Collectors.toSet());
        files.entrySet()
                .removeIf(file -> referencedNames.contains(IcebergLocations.getFileName(file.getKey()))
                        || file.getValue()
                                .plusMillis(Math.max(
                                        minimumAgeMillis,
                                        getProtectionPeriod(file.getKey(), endedKeys)
                                                .toMillis()))
                                .isAfter(start));
        return recorder.recordOrphans(key, named, files.keySet());
    }

    private static Duration getProtectionPeriod(String location, Set<String> endedKeys) {
        if (IcebergLocations.isCommitMarker(location)
                || IcebergLocations.findWriteKey(location)
                        .filter(key -> !endedKeys.contains(key))
                        .isPresent()) {
            return MAX_WRITE_DURATION;
        }
        return AttemptRecords.isMetadataFile(location) ? MAX_COMMIT_DURATION : Duration.ZERO;
    }

    private static Stream<String> getDirectories(TableMetadata table) {
        return Stream.of(IcebergLocations.getDataDirectory(table), IcebergLocations.getMetadataDirectory(table));
    }
}
