package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.util.DeleteFileSet;
import org.apache.iceberg.util.StructLikeMap;

/**
 * Replaces small files, and files with deleted rows, by files of their live rows.
 *
 * @param selectionDigest of the replaced files. The commit selects them again, so that the log need not list them.
 */
public record RewriteFiles(
        TableIdentity table,
        String directory,
        FileLayout layout,
        RowFilter filter,
        long thresholdBytes,
        String selectionDigest)
        implements FileWrite {
    /** A change, and the locations of the data files whose rows its tasks must write. */
    public record Plan(RewriteFiles change, Set<String> locations) {}

    public static Plan plan(
            String key,
            QualifiedName name,
            TableMetadata base,
            RowFilter filter,
            long thresholdBytes,
            SplitReader reader) {
        FileStates selected =
                selectFiles(SnapshotDescriptor.ofCurrent(base), base.defaultSpecId(), filter, thresholdBytes, reader);
        Set<String> locations = Set.copyOf(selected.tasks().keySet());
        return new Plan(
                new RewriteFiles(
                        TableIdentity.of(name, base),
                        IcebergLocations.getWriteDirectory(base, key),
                        FileLayout.ofReplacedRows(base),
                        filter,
                        thresholdBytes,
                        selected.computeDigest(locations)),
                locations);
    }

    private static FileStates selectFiles(
            SnapshotDescriptor snapshot, int specId, RowFilter filter, long thresholdBytes, SplitReader reader) {
        Map<Integer, StructLikeMap<List<FileScanTask>>> partitionsBySpec = new HashMap<>();
        new FileMatcher(snapshot, filter, reader, false).forEachCandidate(task -> {
            if (task.file().fileSizeInBytes() < thresholdBytes
                    || !task.deletes().isEmpty()) {
                partitionsBySpec
                        .computeIfAbsent(
                                task.spec().specId(),
                                _ -> StructLikeMap.create(task.spec().partitionType()))
                        .computeIfAbsent(task.partition(), _ -> new ArrayList<>())
                        .add(task);
            }
        });
        return new FileStates(partitionsBySpec.values().stream()
                .flatMap(partitions -> partitions.values().stream())
                .filter(tasks -> tasks.size() > 1
                        || !tasks.getFirst().deletes().isEmpty()
                        || tasks.getFirst().spec().specId() != specId)
                .flatMap(List::stream)
                .collect(Collectors.toMap(task -> task.file().location(), task -> task)));
    }

    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        TableMetadata base = table.getMetadata(attempt.metastore());
        PartitionSpec spec = getCompatibleSpec(base);
        FileStates original = selectFiles(
                SnapshotDescriptor.of(base, table.getStartSnapshot(base), layout.getSchema()),
                spec.specId(),
                filter,
                thresholdBytes,
                attempt.reader());
        Set<String> replaced = original.tasks().keySet();
        FileStates current = FileStates.read(attempt.reader(), base, base.currentSnapshot(), Expressions.alwaysTrue());
        if (!current.computeDigest(replaced).equals(selectionDigest) || !current.hasSameRowIds(original, replaced)) {
            throw CatalogChecks.createRowConflictError(table.name());
        }
        if (base.currentSnapshot() == null) {
            return CommitDecision.NO_EFFECT;
        }

        StagedTable staged = new StagedTable(table.name(), base, attempt.newFiles());
        DeleteFileSet unusedDeletes = DeleteFileSet.create();
        attempt.reader()
                .createScanner(SnapshotDescriptor.ofCurrent(base))
                .forEachDeleteFile(staged.current().specsById(), unusedDeletes::add);
        Sets.difference(current.tasks().keySet(), replaced)
                .forEach(location -> current.getTask(location).deletes().forEach(unusedDeletes::remove));
        CommitDecision decision = CommitDecision.NO_EFFECT;
        if (!replaced.isEmpty() || !unusedDeletes.isEmpty()) {
            var rewrite = staged.getTable()
                    .newRewrite()
                    .validateFromSnapshot(base.currentSnapshot().snapshotId());
            replaced.forEach(
                    location -> rewrite.deleteFile(current.getTask(location).file()));
            unusedDeletes.forEach(rewrite::deleteFile);
            attempt.files().forEach(file -> rewrite.addFile(file.toDataFile(spec)));
            decision = staged.addSnapshot(rewrite, base, attempt.key(), attempt.getOutcome());
        }
        Optional<RewriteManifests> manifests =
                new RemovedEntries(staged.current(), attempt.newFiles()).prepareRewrite(staged.getTable());
        return manifests.isPresent()
                ? staged.addSnapshot(manifests.get(), base, attempt.key(), attempt.getOutcome())
                : decision;
    }
}
