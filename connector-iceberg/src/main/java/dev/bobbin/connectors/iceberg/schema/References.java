package dev.bobbin.connectors.iceberg.schema;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import dev.bobbin.connectors.iceberg.FutureTimes;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/** The branches and tags of a table. */
public record References(TableMetadata table) {
    private static final String ROLLED_BACK_PREFIX = "bobbin.rolled-back.";

    /** Returns metadata that is never committed, whose current snapshot is that of {@code branch}; or the table's own for null. */
    public TableMetadata selectBranch(@Nullable String branch) {
        return branch == null
                ? table
                : TableMetadata.buildFrom(FutureTimes.shiftToPresent(table))
                        .setBranchSnapshot(getBranchHead(branch).snapshotId(), SnapshotRef.MAIN_BRANCH)
                        .discardChanges()
                        .build();
    }

    /** Throws if the table's columns, which all branches share, do not fit the rows of {@code branch}. */
    public Snapshot getBranchHead(String branch) {
        Snapshot head = table.snapshot(getSnapshotId(branch, true));
        SnapshotSchemas.findReplacementConflict(table, head).ifPresent(conflict -> {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "Branch '%s' is from before the table was replaced: %s. Read a snapshot of it from before the replacement with FOR VERSION AS OF"
                            .formatted(branch, conflict));
        });
        return head;
    }

    /** Returns {@code replacement} of the table with a record of this check. It throws if a branch other than the main one would lose values. */
    TableMetadata checkBranchesFit(TableMetadata replacement) {
        String branch = table.refs().entrySet().stream()
                .filter(entry -> entry.getValue().isBranch() && !entry.getKey().equals(SnapshotRef.MAIN_BRANCH))
                .map(Map.Entry::getKey)
                .sorted()
                .findFirst()
                .orElse(null);
        if (branch == null) {
            return replacement;
        }
        SnapshotSchemas.findReplacedField(table.schema(), replacement.schema()).ifPresent(conflict -> {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The rows of branch '%s' would not fit the replaced table: %s. Drop the branch first; create_tag keeps its snapshot readable"
                            .formatted(branch, conflict));
        });
        // A branch that an earlier, unchecked replacement has broken must stay refused.
        boolean hasBrokenBranch = table.refs().values().stream()
                .filter(SnapshotRef::isBranch)
                .anyMatch(reference -> SnapshotSchemas.findReplacementConflict(
                                table, table.snapshot(reference.snapshotId()))
                        .isPresent());
        return hasBrokenBranch
                ? replacement
                : TableMetadata.buildFrom(replacement)
                        .setProperties(Map.of(
                                SnapshotSchemas.CHECKED_SCHEMA_PROPERTY, String.valueOf(replacement.currentSchemaId())))
                        .build();
    }

    /**
     * Returns the table with {@code snapshotId} as the head of its main branch. A property names the oldest snapshot that the branch loses,
     * since an expiry can clear the snapshot log.
     */
    public TableMetadata rollBack(long snapshotId) {
        Set<Long> keptIds = listAncestorIds(snapshotId);
        Set<String> obsolete = table.properties().keySet().stream()
                .filter(name -> name.startsWith(ROLLED_BACK_PREFIX))
                .filter(name -> {
                    long id = Long.parseLong(name.substring(ROLLED_BACK_PREFIX.length()));
                    return table.snapshot(id) == null || keptIds.contains(id);
                })
                .collect(Collectors.toSet());
        TableMetadata.Builder builder = TableMetadata.buildFrom(table).removeProperties(obsolete);
        if (table.currentSnapshot() != null) {
            Streams.findLast(listAncestorIds(table.currentSnapshot().snapshotId()).stream()
                            .filter(id -> !keptIds.contains(id)))
                    .ifPresent(id -> builder.setProperties(Map.of(ROLLED_BACK_PREFIX + id, "true")));
        }
        return builder.setBranchSnapshot(snapshotId, SnapshotRef.MAIN_BRANCH).build();
    }

    /** Returns {@code snapshotId} and its ancestors, newest first. */
    private Set<Long> listAncestorIds(long snapshotId) {
        return ImmutableSet.copyOf(SnapshotUtil.ancestorIds(table.snapshot(snapshotId), table::snapshot));
    }

    void createReference(TableAlteration.CreateReference create, TableMetadata.Builder builder) {
        SnapshotRef existing = table.ref(create.name());
        if (existing != null && (create.mode() == SaveMode.FAIL || existing.isBranch() != create.isBranch())) {
            throw new BobbinException(
                    StandardErrorCode.ALREADY_EXISTS,
                    "%s '%s' already exists".formatted(formatKind(existing.isBranch()), create.name()));
        }
        if (existing != null && create.mode() == SaveMode.IGNORE) {
            return;
        }
        checkNotMain(create.name());
        String source = Objects.requireNonNullElse(create.source(), SnapshotRef.MAIN_BRANCH);
        long id = Objects.requireNonNullElseGet(
                create.snapshotId(),
                () -> getSnapshotId(
                        source, table.ref(source) == null || table.ref(source).isBranch()));
        if (table.snapshot(id) == null) {
            throw new BobbinException(StandardErrorCode.NOT_FOUND, "Snapshot %d does not exist".formatted(id));
        }
        if (create.isBranch()) {
            checkCanStartBranch(table.snapshot(id));
        }
        SnapshotRef.Builder reference = create.isBranch() ? SnapshotRef.branchBuilder(id) : SnapshotRef.tagBuilder(id);
        builder.setRef(create.name(), (existing == null ? reference : SnapshotRef.builderFrom(existing, id)).build());
    }

    /** A snapshot that is neither a branch nor in the history of the main one may precede a replacement that has expired. */
    private void checkCanStartBranch(Snapshot start) {
        boolean isLive = table.refs().values().stream()
                .anyMatch(reference -> reference.isBranch()
                        && SnapshotUtil.isAncestorOf(reference.snapshotId(), start.snapshotId(), table::snapshot));
        Optional<String> conflict = isLive
                ? SnapshotSchemas.findReplacementConflict(table, start)
                : SnapshotSchemas.findReplacedField(SnapshotSchemas.getWriteSchema(table, start), table.schema());
        if (conflict.isPresent()) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Snapshot %d does not fit the table's columns, which all branches share: %s"
                            .formatted(start.snapshotId(), conflict.get()));
        }
    }

    void dropReference(TableAlteration.DropReference drop, TableMetadata.Builder builder) {
        if (!drop.ifExists() || table.ref(drop.name()) != null) {
            var _ = getSnapshotId(drop.name(), drop.isBranch());
            checkNotMain(drop.name());
            builder.removeRef(drop.name());
        }
    }

    void fastForward(String branch, String target, TableMetadata.Builder builder) {
        long targetId = getSnapshotId(target, true);
        long id = getSnapshotId(branch, true);
        if (!SnapshotUtil.isAncestorOf(targetId, id, table::snapshot)) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    "Branch '%s' is not an ancestor of '%s', or the snapshots between them have expired"
                            .formatted(branch, target));
        }
        if (branch.equals(SnapshotRef.MAIN_BRANCH)) {
            checkNotRolledBack(id, targetId, target);
        }
        builder.setBranchSnapshot(targetId, branch);
    }

    /** Only a rollback takes the main branch from a snapshot to one of its ancestors. */
    private void checkNotRolledBack(long mainId, long targetId, String target) {
        Set<Long> newIds = ImmutableSet.copyOf(SnapshotUtil.ancestorIdsBetween(targetId, mainId, table::snapshot));
        // Another engine's rollback shows only in the log. A former head of the branch had all its ancestors.
        Set<Long> formerIds = new HashSet<>();
        for (HistoryEntry entry : table.snapshotLog()) {
            Snapshot snapshot = table.snapshot(entry.snapshotId());
            while (snapshot != null && formerIds.add(snapshot.snapshotId())) {
                snapshot = snapshot.parentId() == null ? null : table.snapshot(snapshot.parentId());
            }
        }
        if (newIds.stream()
                .anyMatch(id -> formerIds.contains(id) || table.properties().containsKey(ROLLED_BACK_PREFIX + id))) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    "Branch '%s' has snapshots that a rollback has removed from 'main'. To restore them, call rollback_to_snapshot(%d)"
                            .formatted(target, targetId));
        }
    }

    private long getSnapshotId(String name, boolean isBranch) {
        SnapshotRef reference = table.ref(name);
        if (reference == null || reference.isBranch() != isBranch) {
            throw new BobbinException(
                    StandardErrorCode.NOT_FOUND, "%s '%s' does not exist".formatted(formatKind(isBranch), name));
        }
        return reference.snapshotId();
    }

    private static void checkNotMain(String name) {
        if (name.equals(SnapshotRef.MAIN_BRANCH)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED, "The branch 'main' cannot be created, replaced or dropped");
        }
    }

    private static String formatKind(boolean isBranch) {
        return isBranch ? "Branch" : "Tag";
    }
}
