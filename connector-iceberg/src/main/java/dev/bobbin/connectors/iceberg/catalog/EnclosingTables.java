package dev.bobbin.connectors.iceberg.catalog;

import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.DirectoryCatalog;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The tables of other formats that share an Iceberg catalog's location, and would read the files of a new table in their directories. */
record EnclosingTables(FileStorage storage, Supplier<Map<String, Catalog>> catalogs) {
    /** Throws if {@code location} is in such a table below {@code root}. The catalogs, which can be slow or down, are asked only if a directory may be one. */
    void checkNoneContains(String root, String location) {
        Set<String> candidates = IcebergLocations.listAncestors(location).stream()
                .filter(directory -> !IcebergLocations.isInside(root, directory) && hasFilesOrPartitions(directory))
                .map(IcebergLocations::normalize)
                .collect(Collectors.toSet());
        if (candidates.isEmpty()) {
            return;
        }
        for (Catalog catalog : catalogs.get().values()) {
            if (catalog instanceof DirectoryCatalog tables
                    && !tables.findTablesByDirectory(
                                    directory -> candidates.contains(IcebergLocations.normalize(directory)))
                            .isEmpty()) {
                throw TableLocations.createError(location, "is inside the directory of another catalog's table");
            }
        }
    }

    private boolean hasFilesOrPartitions(String directory) {
        try {
            return storage.listDirectories(directory).stream().anyMatch(name -> name.contains("="))
                    || !storage.listFiles(
                                    directory,
                                    name -> !FileStorage.isHidden(name),
                                    _ -> false,
                                    path -> path.isEmpty() ? DirectoryFilter.Match.SOME : DirectoryFilter.Match.NONE)
                            .isEmpty();
        } catch (BobbinException e) {
            if (!CatalogCalls.isPermanent(e)) {
                throw e;
            }
            // The credentials may cover only the new table's directory.
            return false;
        }
    }
}
