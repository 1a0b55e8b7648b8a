package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * The expiries of a table that may have left files. The property {@code bobbin.expiry.KEY} names the metadata file from which an expiry
 * started. Manifest lists are deleted last, so the expiry is finished once those of its snapshots are gone.
 */
public record UnfinishedExpiries(TableMetadata table, FileIO io) {
    private static final String PREFIX = "bobbin.expiry.";

    /** Returns the version from which each unfinished expiry started, by its idempotency key. */
    public Map<String, TableMetadata> findStartVersions() {
        Map<String, TableMetadata> versions = new TreeMap<>();
        getProperties()
                .forEach((name, location) -> MetadataFiles.findMetadata(io, location)
                        // Other engines copy properties to new tables.
                        .filter(start -> Objects.equals(start.uuid(), table.uuid())
                                && start.location().equals(table.location()))
                        .filter(this::hasExpiredManifestList)
                        .ifPresent(start -> versions.put(name.substring(PREFIX.length()), start)));
        return versions;
    }

    /** Returns {@code expired}, the table's next version, with the property of its expiry and without those of finished ones. */
    public TableMetadata addExpiry(TableMetadata expired, String key, String startLocation) {
        Set<String> unfinishedKeys = findStartVersions().keySet();
        return TableMetadata.buildFrom(expired)
                .removeProperties(Set.copyOf(Sets.filter(
                        getProperties().keySet(), name -> !unfinishedKeys.contains(name.substring(PREFIX.length())))))
                .setProperties(Map.of(PREFIX + key, startLocation))
                .build();
    }

    private Map<String, String> getProperties() {
        return Maps.filterKeys(table.properties(), name -> name.startsWith(PREFIX));
    }

    private boolean hasExpiredManifestList(TableMetadata start) {
        List<String> locations = start.snapshots().stream()
                .filter(snapshot -> table.snapshot(snapshot.snapshotId()) == null)
                .map(Snapshot::manifestListLocation)
                .filter(Objects::nonNull)
                .toList();
        return ParallelLoader.loadAll(
                        locations, location -> io.newInputFile(location).exists())
                .contains(true);
    }
}
