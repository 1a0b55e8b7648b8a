package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import java.util.List;

/** The cluster's other catalogs in which another engine can register an existing table or view. */
@FunctionalInterface
public interface PeerCatalogs {
    /** @throws dev.bobbin.core.error.BobbinException if one of the catalogs is unavailable */
    List<RelationSummary> listRelations();
}
