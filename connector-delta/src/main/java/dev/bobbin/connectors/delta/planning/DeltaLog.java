package dev.bobbin.connectors.delta.planning;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import dev.bobbin.connectors.delta.kernel.KernelEngine;
import dev.bobbin.connectors.delta.kernel.KernelFileSystem;
import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.table.FooterReservation;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.io.PlanningSlot;
import io.delta.kernel.Snapshot;
import io.delta.kernel.Table;
import io.delta.kernel.data.Row;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.ScanImpl;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One listing of a table's log. Equal listings have equal versions, since the file of a version is never rewritten. */
public record DeltaLog(FileStorage storage, String location, List<FileEntry> logFiles) {
    public static final String DIRECTORY_NAME = "_delta_log";
    private static final Pattern LOG_FILE_NAME =
            Pattern.compile("\\d{20}(\\..+)?\\.(json|parquet|crc)|" + LogVerifier.LAST_CHECKPOINT_NAME);

    private static final Pattern COMMIT_LOCATION = Pattern.compile(DIRECTORY_NAME + "/\\d{20}\\.json$");

    /** @param files ordered by location, so that a new checkpoint changes no plan; loaded at the first call */
    record Version(DeltaSchema schema, TableDefinition definition, Supplier<List<LoggedFile>> files) {}

    /** Returns empty if {@code tableLocation} has no log. */
    public static Optional<DeltaLog> findLog(FileStorage storage, String tableLocation) {
        String location = LocalStorage.findPath(tableLocation)
                .map(Path::toString)
                .orElse(CharMatcher.is('/').trimTrailingFrom(tableLocation));
        List<FileEntry> files = PlanningSlot.callBlocking(
                () -> storage.listFiles(location + "/" + DIRECTORY_NAME, LOG_FILE_NAME.asMatchPredicate()));
        return files.isEmpty() ? Optional.empty() : Optional.of(new DeltaLog(storage, location, files));
    }

    /** @param version null for the latest */
    Version readVersion(@Nullable TableVersion version) {
        Map<String, Instant> fileTimes =
                version instanceof TableVersion.AsOf ? storage.listAllFiles(location + "/" + DIRECTORY_NAME) : Map.of();
        KernelEngine engine = new KernelEngine(new KernelFileSystem(storage, location, logFiles, fileTimes), _ -> {});
        return KernelEngine.translateErrors(location, () -> {
            Snapshot snapshot = loadSnapshot(engine, version, fileTimes);
            DeltaSchema schema = DeltaSchema.create(location, snapshot, computeCommitStamp(snapshot.getVersion()));
            return new Version(
                    schema,
                    describeTable(snapshot, schema),
                    () -> KernelEngine.translateErrors(
                            location, () -> readFiles(engine.fileSystem(), snapshot, schema)));
        });
    }

    /** A checkpoint or a checksum that is added later counts only if the commit's own file is gone. */
    private String computeCommitStamp(long version) {
        String prefix = String.format(Locale.ROOT, "/%020d.", version);
        List<FileEntry> files = logFiles.stream()
                .filter(file -> file.location().contains(DIRECTORY_NAME + prefix))
                .toList();
        List<FileEntry> commits = files.stream()
                .filter(file -> file.location().endsWith(prefix + "json"))
                .toList();
        return (commits.isEmpty() ? files : commits)
                .stream()
                        .map(file -> file.sizeBytes() + " " + file.version())
                        .sorted()
                        .collect(Collectors.joining(","));
    }

    private Snapshot loadSnapshot(KernelEngine engine, @Nullable TableVersion version, Map<String, Instant> fileTimes) {
        Table table = Table.forPath(engine, KernelFileSystem.ROOT);
        Snapshot latest = table.getLatestSnapshot(engine);
        if (version == null
                || (version instanceof TableVersion.AsOf(long epochMillis)
                        && computeCommitMillis(engine, latest, fileTimes) <= epochMillis)) {
            new LogVerifier(this).checkLatestVersion(latest.getVersion());
            return latest;
        }
        return switch (version) {
            case TableVersion.SnapshotId(long id)
            when id >= 0 && id <= latest.getVersion() -> table.getSnapshotAsOfVersion(engine, id);
            case TableVersion.SnapshotId(long id) ->
                throw new BobbinException(
                        StandardErrorCode.INVALID_ARGUMENTS,
                        "The Delta table %s has no version %d; its latest is %d"
                                .formatted(location, id, latest.getVersion()));
            case TableVersion.Changes _ ->
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED, "table_changes is not supported for Delta Lake tables");
            case TableVersion.AsOf(long epochMillis) -> table.getSnapshotAsOfTimestamp(engine, epochMillis);
            case TableVersion.Reference _ ->
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "A Delta table has no branches or tags; its versions are numbers");
        };
    }

    /** Without in-commit timestamps, Delta Lake takes a commit as at least a millisecond later than its predecessor. */
    private long computeCommitMillis(KernelEngine engine, Snapshot latest, Map<String, Instant> fileTimes) {
        if (Boolean.parseBoolean(latest.getTableProperties().get("delta.enableInCommitTimestamps"))) {
            return latest.getTimestamp(engine);
        }
        long millis = Long.MIN_VALUE;
        for (FileEntry file : logFiles) {
            Instant time = fileTimes.get(file.location());
            if (time != null && COMMIT_LOCATION.matcher(file.location()).find()) {
                millis = Math.max(millis + 1, time.toEpochMilli());
            }
        }
        return Math.max(millis, latest.getTimestamp(engine));
    }

    private TableDefinition describeTable(Snapshot snapshot, DeltaSchema schema) {
        SortedMap<String, Value> properties = new TreeMap<>(Map.of("location", Value.of(location)));
        if (!schema.partitionColumns().isEmpty()) {
            properties.put(
                    "partitioned_by",
                    new Value.ArrayValue(snapshot.getPartitionColumnNames().stream()
                            .<Value>map(name -> Value.of(name.toLowerCase(Locale.ROOT)))
                            .toList()));
        }
        return new TableDefinition(
                Streams.zip(
                                schema.columns().stream(),
                                snapshot.getSchema().fields().stream(),
                                (column, field) -> new ColumnDefinition(
                                        column.name(),
                                        column.type(),
                                        field.isNullable(),
                                        field.getMetadata().getString("comment")))
                        .toList(),
                snapshot.getMetadata().getDescription().orElse(null),
                properties);
    }

    private List<LoggedFile> readFiles(KernelFileSystem fileSystem, Snapshot snapshot, DeltaSchema schema) {
        List<LoggedFile> files = new ArrayList<>();
        ScanImpl scan = (ScanImpl) snapshot.getScanBuilder().build();
        try (FooterReservation reservation = new FooterReservation();
                CloseableIterator<Row> rows = Utils.intoRows(scan.getScanFiles(
                        new KernelEngine(fileSystem, sizeBytes -> reservation.reserveBytes(sizeBytes, location)),
                        true))) {
            while (rows.hasNext()) {
                files.add(LoggedFile.create(
                        schema, new AddFile(rows.next().getStruct(InternalScanFileUtils.ADD_FILE_ORDINAL))));
                reservation.reserveBytes(files.getLast().estimateHeapBytes(), location);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        new LogVerifier(this).checkFiles(snapshot.getVersion(), files);
        files.sort(Comparator.comparing(logged -> logged.file().entry().location()));
        return files;
    }
}
