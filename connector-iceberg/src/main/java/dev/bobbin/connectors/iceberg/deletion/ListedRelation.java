package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileIO;

/**
 * A table or view of any of the cluster's catalogs.
 *
 * @param isDropped whether it is listed only because its retention has not ended
 * @param catalog lists that catalog again
 * @param io reads files with that catalog's settings
 */
record ListedRelation(RelationSummary summary, boolean isDropped, Supplier<List<RelationSummary>> catalog, FileIO io) {}
