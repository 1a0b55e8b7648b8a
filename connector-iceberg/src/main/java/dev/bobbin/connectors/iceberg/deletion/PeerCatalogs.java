package dev.bobbin.connectors.iceberg.deletion;

import java.util.List;

/** The cluster's other catalogs, in which another engine may have registered the same table or view, or imported its files. */
@FunctionalInterface
public interface PeerCatalogs {
    /** @throws dev.bobbin.core.error.BobbinException if one of the catalogs is unavailable */
    List<ListedRelation> listRelations();
}
