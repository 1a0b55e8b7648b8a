package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.CheckCompatibility;
import org.apache.iceberg.types.TypeUtil;

/** A change whose tasks write files. */
public sealed interface FileWrite extends SnapshotChange permits CreateTable, InsertRows, ChangeRows, RewriteFiles {
    FileLayout layout();

    /** Returns the start of the location of each file that the tasks write. */
    default String getFilePrefix() {
        return IcebergLocations.getFilePrefix(directory(), table().snapshotId());
    }

    /** Returns the spec of the new files in {@code current}, whose columns may have been added, renamed or widened since. */
    default PartitionSpec getCompatibleSpec(TableMetadata current) {
        Schema written = layout().getSchema();
        PartitionSpec spec = current.specsById().get(layout().getSpec().specId());
        if (spec == null
                || !spec.fields().equals(layout().getSpec().fields())
                || !TypeUtil.getProjectedIds(current.schema()).containsAll(TypeUtil.getProjectedIds(written))
                || !CheckCompatibility.writeCompatibilityErrors(current.schema(), written, false)
                        .isEmpty()) {
            throw CatalogChecks.createConflictError(table().name());
        }
        return spec;
    }
}
