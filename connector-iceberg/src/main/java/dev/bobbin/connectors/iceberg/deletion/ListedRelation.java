package dev.bobbin.connectors.iceberg.deletion;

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
 * @param io reads files with that catalog's settings
 */
record ListedRelation(
        String catalogName,
        RelationSummary summary,
        GarbageStore.@Nullable Entry entry,
        Supplier<List<ListedRelation>> catalog,
        FileIO io) {
    boolean isDropped() {
        return entry != null;
    }

    String getFullName() {
        return catalogName + "." + summary.name();
    }
}
