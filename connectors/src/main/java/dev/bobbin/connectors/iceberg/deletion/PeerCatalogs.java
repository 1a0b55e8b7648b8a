package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import java.util.List;

/** The cluster's other catalogs that may list the same table or view, because another engine registered it here or there. */
@FunctionalInterface
public interface PeerCatalogs {
    /** @throws dev.bobbin.core.error.BobbinException if one of the catalogs is unavailable */
    List<RelationSummary> listRelations();
}
