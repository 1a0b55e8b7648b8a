package dev.bobbin.connectors.delta.scan;

import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.spi.HiddenColumns;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A data file of one version of a table.
 *
 * @param partitionValues one for each of the table's partition columns
 */
public record DeltaFile(
        FileEntry entry,
        long modificationMillis,
        List<Value> partitionValues,
        @Nullable DeletionVector deletionVector) {
    public long countDeletedRows() {
        return deletionVector == null ? 0 : deletionVector.deletedRowCount();
    }

    public Optional<Value> findConstant(DeltaSchema schema, Column column) {
        if (column.equals(HiddenColumns.PATH) && !schema.columns().contains(column)) {
            return Optional.of(Value.of(entry.location()));
        }
        int index = schema.partitionColumns().indexOf(column);
        return index < 0 ? Optional.empty() : Optional.of(partitionValues.get(index));
    }
}
