package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.DirectoryCatalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The cluster's tables of other formats, which use every file in their directories. It lists each catalog at most once. */
final class DirectoryTables {
    private final RealLocations realLocations = new RealLocations();
    private final Map<String, Catalog> catalogs;
    private final Set<String> candidateDirectories = new HashSet<>();
    private final Map<String, Map<String, String>> tablesByCatalog = new HashMap<>();
    private final Map<String, String> failuresByCatalog = new HashMap<>();

    /** @param candidates the files of the batch */
    DirectoryTables(Map<String, Catalog> catalogs, Stream<String> candidates) {
        this.catalogs = catalogs;
        candidates.forEach(file -> addAncestors(file, candidateDirectories));
    }

    /**
     * Throws if a table reads a directory with one of {@code files}. A directory above {@code tableLocation} also has Iceberg's metadata, so
     * no such table can be read.
     */
    void checkNoneUses(Set<String> files, String tableLocation, Confirmations confirmations) {
        Set<String> directories = new HashSet<>();
        files.forEach(file -> addAncestors(file, directories));
        Set<String> outerDirectories = new HashSet<>();
        addAncestors(realLocations.resolveDirectory(tableLocation), outerDirectories);
        directories.removeAll(outerDirectories);
        catalogs.forEach((name, catalog) -> {
            if (catalog instanceof DirectoryCatalog tables && !confirmations.isConfirmed(name)) {
                listTables(name, tables, confirmations).forEach((directory, table) -> {
                    if (directories.contains(realLocations.resolveDirectory(directory))) {
                        String fullName = name + "." + table;
                        confirmations.checkConfirmed(fullName, "the table %s reads %s".formatted(fullName, directory));
                    }
                });
            }
        });
    }

    private Map<String, String> listTables(String name, DirectoryCatalog catalog, Confirmations confirmations) {
        if (!tablesByCatalog.containsKey(name) && !failuresByCatalog.containsKey(name)) {
            try {
                // A shared RealLocations would keep the location of every partition.
                tablesByCatalog.put(
                        name,
                        catalog.findTablesByDirectory(directory ->
                                candidateDirectories.contains(new RealLocations().resolveDirectory(directory))));
            } catch (BobbinException e) {
                failuresByCatalog.put(name, String.valueOf(e.getMessage()));
            }
        }
        if (failuresByCatalog.containsKey(name)) {
            confirmations.checkConfirmed(
                    name, "catalog %s cannot list its tables: %s".formatted(name, failuresByCatalog.get(name)));
        }
        return tablesByCatalog.getOrDefault(name, Map.of());
    }

    private void addAncestors(String file, Set<String> directories) {
        String directory = IcebergLocations.getParent(realLocations.resolveFile(file));
        while (!directory.isEmpty() && directories.add(directory)) {
            directory = IcebergLocations.getParent(directory);
        }
    }
}
