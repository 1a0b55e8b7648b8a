package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.spi.Catalog;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The cluster's catalogs whose tables may use the files of one catalog's garbage.
 *
 * @param collectors those of the other Iceberg catalogs
 * @param catalogs those of all types, by name
 */
public record OtherCatalogs(Supplier<List<IcebergCollector>> collectors, Supplier<Map<String, Catalog>> catalogs) {
    public static final OtherCatalogs NONE = new OtherCatalogs(List::of, Map::of);
}
