package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * A table or view of any of the cluster's catalogs.
 *
 * @param entry the record that retains it; null if its catalog lists it
 * @param catalog lists that catalog again
 * @param store that of its catalog
 */
record ListedRelation(
        String catalogName,
        RelationSummary summary,
        GarbageStore.@Nullable Entry entry,
        Supplier<List<ListedRelation>> catalog,
        GarbageStore store) {
    /** Reads files with the settings of the relation's catalog. */
    FileIO getIo() {
        return new StorageFileIo(store.getStorage());
    }

    boolean isDropped() {
        return entry != null;
    }

    String getFullName() {
        return catalogName + "." + summary.name();
    }
}
