package dev.bobbin.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a table differ from those of an earlier version.
 *
 * @param appendedRows tables with the same columns that together have the added rows; null if rows may also have been removed
 * @param partitions for some partition keys, the values of all added and removed rows
 */
public record TableChanges(@Nullable List<Table> appendedRows, List<PartitionValues> partitions) {
    public boolean isEmpty() {
        return appendedRows != null && appendedRows.isEmpty();
    }
}
