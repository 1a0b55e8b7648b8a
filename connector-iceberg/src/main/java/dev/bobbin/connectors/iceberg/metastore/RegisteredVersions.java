package dev.bobbin.connectors.iceberg.metastore;

import dev.bobbin.connectors.iceberg.FutureTimes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;

/**
 * The version that a catalog gets in place of the one that {@code register_table} names. It is in the catalog's location, so that the
 * table's directory stays unchanged, and differs in two properties. One keeps earlier releases and other engines, which read no list of
 * protected files, from deleting any file. The other leads to those lists, whatever the catalog's location is later.
 */
public final class RegisteredVersions {
    /** As the value of {@code gc.enabled}, it is false for all but the releases that honor the lists. */
    public static final String GC_ENABLED_VALUE = "registered";

    public static final String LIST_ROOT_PROPERTY = "bobbin.registered-in";
    private static final String DIRECTORY_NAME = ".bobbin-registered";

    private RegisteredVersions() {}

    /** Returns the location of the new version. Its file has the name of the original's, by which the collector identifies a version. */
    public static String writeVersion(TableMetadata original, String root, FileIO newFiles) {
        Map<String, String> properties = new HashMap<>(Map.of(LIST_ROOT_PROPERTY, root));
        if (IcebergLocations.allowsDeletion(original)) {
            properties.put(TableProperties.GC_ENABLED, GC_ENABLED_VALUE);
        }
        String location = String.join(
                "/",
                root,
                DIRECTORY_NAME,
                UUID.randomUUID().toString(),
                IcebergLocations.getFileName(original.metadataFileLocation()));
        TableMetadata shifted = FutureTimes.shiftToPresent(original);
        TableMetadata copy =
                TableMetadata.buildFrom(shifted).setProperties(properties).build();
        TableMetadataParser.write(FutureTimes.restoreTimes(copy, shifted, original), newFiles.newOutputFile(location));
        return location;
    }

    /** Returns the location that the catalog had when it registered {@code table}. */
    public static Optional<String> findListRoot(TableMetadata table) {
        return Optional.ofNullable(table.properties().get(LIST_ROOT_PROPERTY));
    }

    /** Returns {@code table} as the library must see it to expire snapshots. */
    public static TableMetadata enableExpiry(TableMetadata table) {
        return GC_ENABLED_VALUE.equals(table.properties().get(TableProperties.GC_ENABLED))
                ? TableMetadata.buildFrom(table)
                        .removeProperties(Set.of(TableProperties.GC_ENABLED))
                        .discardChanges()
                        .build()
                : table;
    }
}
