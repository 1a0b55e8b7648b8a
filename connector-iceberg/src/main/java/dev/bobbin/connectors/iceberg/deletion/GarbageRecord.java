package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.PointerStore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What one change has made garbage. It is stored as JSON, and outlives the cluster.
 *
 * @param key the change's idempotency key
 * @param cluster the {@link dev.bobbin.spi.write.ClusterIdentity} of the writer; empty if it had none
 * @param metadataLocation the last version of a dropped table or view, through which its files are found
 * @param epochMillis when it was written. That of a drop intent also follows the earlier drops of its name, and so orders them.
 * @param files those of an expiry, a removal of orphan files or an import; for an undrop, the record of the drop that it reverses
 */
record GarbageRecord(
        String key,
        Cause cause,
        QualifiedName name,
        String cluster,
        long epochMillis,
        RelationLayout layout,
        @Nullable String metadataLocation,
        List<String> files) {
    enum Cause {
        DROP_TABLE,
        DROP_VIEW,
        EXPIRE_SNAPSHOTS,
        REMOVE_ORPHAN_FILES,
        /** No garbage. It protects a dropped table's files while the table is registered again. */
        UNDROP_TABLE,
        /** No garbage. It protects a table's files between the commit of its drop and the drop's record. */
        DROP_INTENT,
        /** No garbage. It protects existing files until the change that adds them to a table has ended. */
        IMPORT_FILES;

        boolean isGarbage() {
            return this != UNDROP_TABLE && this != DROP_INTENT && this != IMPORT_FILES;
        }
    }

    boolean isDropOf(TableMetadata table) {
        return cause == Cause.DROP_TABLE
                && Objects.equals(layout.uuid(), table.uuid())
                && IcebergLocations.isInside(layout.location(), table.location());
    }

    boolean isUndropOf(GarbageRecord garbage) {
        return cause == Cause.UNDROP_TABLE && layout.location().equals(garbage.layout.location());
    }

    boolean hasSameTable(GarbageRecord other) {
        return Objects.equals(layout.uuid(), other.layout.uuid())
                && (layout.uuid() != null || layout.location().equals(other.layout.location()));
    }

    GarbageRecord withoutFiles() {
        return new GarbageRecord(key, cause, name, cluster, epochMillis, layout, metadataLocation, List.of());
    }

    /** Describes a dropped table or view as its catalog did. */
    RelationSummary toSummary() {
        return new RelationSummary(
                name,
                cause == Cause.DROP_VIEW ? PointerStore.Kind.VIEW : PointerStore.Kind.TABLE,
                true,
                false,
                layout.uuid(),
                metadataLocation,
                Set.copyOf(layout.directories()),
                layout.mayImportFiles(),
                null,
                0);
    }
}
