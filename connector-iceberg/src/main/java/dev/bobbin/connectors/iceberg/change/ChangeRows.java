package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.RowChange;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE, an UPDATE or a MERGE, which adds data files and position deletes. It conflicts with any concurrent change of the
 * files that may match {@code filter}, other than their compaction and, except for a MERGE, the deletion of other rows.
 * Under snapshot isolation, only the files that it deletes from count.
 */
public record ChangeRows(
        TableIdentity table, String directory, FileLayout layout, RowChange.Kind kind, RowFilter filter)
        implements FileWrite {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        return table.decideOnBranch(attempt.metastore(), base -> addSnapshot(attempt, base));
    }

    private CommitDecision addSnapshot(CommitAttempt attempt, TableMetadata base) {
        if (attempt.files().isEmpty()) {
            return CommitDecision.NO_EFFECT;
        }
        PartitionSpec spec = getCompatibleSpec(base);
        StagedTable staged = new StagedTable(table.name(), base, attempt.newFiles());
        RowDelta delta = staged.getTable().newRowDelta();
        if (base.currentSnapshot() != null) {
            // This leaves the library no history to validate. Its checks bind filters by name.
            delta.validateFromSnapshot(base.currentSnapshot().snapshotId());
        }
        ListMultimap<String, WrittenFile> deleteFiles = ArrayListMultimap.create();
        for (WrittenFile file : attempt.files()) {
            if (file.deletion() == null) {
                delta.addRows(file.toDataFile(spec));
            } else {
                deleteFiles.put(file.deletion().dataFile(), file);
            }
        }
        PositionDeletes deletes = new PositionDeletes(
                attempt, staged.current(), readFiles(attempt.reader(), base, base.currentSnapshot()), deleteFiles);
        checkConflicts(attempt.reader(), base, deletes);
        deletes.addTo(delta, directory);
        return staged.addSnapshot(delta, base, attempt.key(), attempt.getOutcome());
    }

    private FileStates readFiles(SplitReader reader, TableMetadata base, @Nullable Snapshot snapshot) {
        return FileStates.read(
                reader,
                base,
                snapshot,
                filter.createTranslator(layout.getSchema()).translateFilter(filter.predicate()));
    }

    private void checkConflicts(SplitReader reader, TableMetadata base, PositionDeletes deletes) {
        Snapshot start = table.getStartSnapshot(base);
        if (Objects.equals(start, base.currentSnapshot())) {
            return;
        }
        FileStates original = readFiles(reader, base, start);
        FileStates current = deletes.dataFiles();
        Set<String> compared = isSerializable(base) && !wasOnlyCompacted(base)
                ? Sets.union(original.tasks().keySet(), current.tasks().keySet())
                : deletes.written().keySet();
        for (String location : compared) {
            if (!original.computeDigest(Set.of(location)).equals(current.computeDigest(Set.of(location)))
                    && (mayDependOnUnchangedRows() || !deletes.hasLostOnlyOtherRows(original, location))) {
                throw CatalogChecks.createRowConflictError(table.name());
            }
        }
        if (kind != RowChange.Kind.DELETE
                && !current.hasSameRowIds(
                        original,
                        Sets.intersection(
                                deletes.written().keySet(),
                                Sets.intersection(
                                        original.tasks().keySet(),
                                        current.tasks().keySet())))) {
            throw CatalogChecks.createRowConflictError(table.name());
        }
    }

    /** A matched row keeps a MERGE from inserting one, and a statement that reads its target a second time has no filter. */
    private boolean mayDependOnUnchangedRows() {
        return kind == RowChange.Kind.MERGE || filter.predicate().equals(Expression.TRUE);
    }

    private boolean isSerializable(TableMetadata base) {
        return !"snapshot"
                .equalsIgnoreCase(base.properties()
                        .get("write.%s.isolation-level".formatted(kind.name().toLowerCase(Locale.ROOT))));
    }

    private boolean wasOnlyCompacted(TableMetadata base) {
        Snapshot snapshot = base.currentSnapshot();
        while (snapshot != null && DataOperations.REPLACE.equals(snapshot.operation()) && snapshot.parentId() != null) {
            if (snapshot.parentId().equals(table.snapshotId())) {
                return true;
            }
            snapshot = base.snapshot(snapshot.parentId());
        }
        return false;
    }
}
