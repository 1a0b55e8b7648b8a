package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.schema.References;
import dev.bobbin.connectors.iceberg.schema.SnapshotSchemas;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.util.SnapshotUtil;

/** Makes an earlier snapshot the current one. The table keeps its schema. */
public record RollBackTable(TableIdentity table, long snapshotId) implements TableChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        TableMetadata base = table.getMetadata(attempt.metastore());
        Snapshot snapshot = base.snapshot(snapshotId);
        if (snapshot == null) {
            throw new BobbinException(
                    StandardErrorCode.NOT_FOUND, "Table %s has no snapshot %d".formatted(table.name(), snapshotId));
        }
        boolean isAncestor = base.currentSnapshot() != null
                && SnapshotUtil.isAncestorOf(base.currentSnapshot().snapshotId(), snapshotId, base::snapshot);
        Schema written = SnapshotSchemas.getWriteSchema(base, snapshot);
        Optional<String> difference =
                !isAncestor && !TypeUtil.getProjectedIds(base.schema()).containsAll(TypeUtil.getProjectedIds(written))
                        ? Optional.of("it was replaced with other columns")
                        : SnapshotSchemas.findRetypedField(written, base.schema())
                                .or(() -> SnapshotSchemas.findNullableField(written, base.schema()))
                                .or(() -> SnapshotSchemas.findReplacementConflict(base, snapshot));
        if (difference.isPresent()) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Snapshot %d does not fit table %s: %s. Restore it with CREATE OR REPLACE TABLE and FOR VERSION AS OF"
                            .formatted(snapshotId, table.name(), difference.get()));
        }
        return CommitDecision.ofMetadata(table.name(), base, new References(base).rollBack(snapshotId));
    }
}
