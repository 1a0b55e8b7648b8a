package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.adoption.ExternalFile;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.CheckCompatibility;
import org.apache.iceberg.types.TypeUtil;

/** A change whose tasks write files. */
public sealed interface FileWrite extends SnapshotChange
        permits AddFiles, CreateTable, InsertRows, ChangeRows, RewriteFiles {
    FileLayout layout();

    /** Returns the imported files whose rows the tasks write. */
    default List<ExternalFile> listCopiedFiles() {
        List<ExternalFile> files = switch (this) {
            case AddFiles addition -> addition.files();
            case CreateTable creation -> creation.externalFiles();
            case InsertRows _, ChangeRows _, RewriteFiles _ -> List.of();
        };
        return files.stream().filter(ExternalFile::isCopied).toList();
    }

    /** Returns the start of the location of each file that the tasks write. */
    default String getFilePrefix() {
        return IcebergLocations.getFilePrefix(directory(), table().snapshotId());
    }

    /** Returns the spec of the new files in {@code current}, whose columns may have been added, renamed or widened since. */
    default PartitionSpec getCompatibleSpec(TableMetadata current) {
        Schema written = layout().getSchema();
        PartitionSpec spec = current.specsById().get(layout().getSpec().specId());
        // After a restore, a new column can have a field ID that the write knew under another name.
        boolean hasHadNames = current.schemas().stream()
                .anyMatch(schema -> schema.idToName()
                        .entrySet()
                        .containsAll(written.idToName().entrySet()));
        if (spec == null
                || !hasHadNames
                || ((this instanceof ChangeRows || this instanceof RewriteFiles)
                        && lacksRestoredField(current, written))
                || !spec.fields().equals(layout().getSpec().fields())
                || !TypeUtil.getProjectedIds(current.schema()).containsAll(TypeUtil.getProjectedIds(written))
                || !CheckCompatibility.writeCompatibilityErrors(current.schema(), written, false)
                        .isEmpty()) {
            throw CatalogChecks.createConflictError(table().name());
        }
        return spec;
    }

    /** A field of the start snapshot that the write lacks had been dropped. If a restore has brought it back, a rewrite would erase its values. */
    private boolean lacksRestoredField(TableMetadata current, Schema written) {
        return Optional.ofNullable(table().snapshotId())
                .map(current::snapshot)
                .map(Snapshot::schemaId)
                .map(current.schemasById()::get)
                .stream()
                .flatMap(schema -> schema.idToName().keySet().stream())
                .anyMatch(
                        id -> written.findField(id) == null && current.schema().findField(id) != null);
    }
}
