package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.LocationUtil;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the directories of the table or view to which garbage belongs.
 *
 * @param uuid null only for a table of format version 1 that has none
 * @param directories in which its writers create files
 * @param mayImportFiles as in {@link RelationSummary}
 */
record RelationLayout(
        @Nullable String uuid,
        String location,
        String metadataDirectory,
        List<String> directories,
        boolean mayImportFiles) {
    static RelationLayout ofTable(TableMetadata table) {
        return new RelationLayout(
                table.uuid(),
                LocationUtil.stripTrailingSlash(table.location()),
                IcebergLocations.getMetadataDirectory(table),
                List.copyOf(IcebergLocations.getFileDirectories(table)),
                RelationSummary.mayImportFiles(table));
    }

    static RelationLayout ofView(ViewMetadata view, String metadataLocation) {
        String directory = IcebergLocations.getParent(metadataLocation);
        return new RelationLayout(
                view.uuid(), LocationUtil.stripTrailingSlash(view.location()), directory, List.of(directory), false);
    }

    /** Returns the directories whose claims the deletion of {@code files} needs: the location, and the parents of the files outside it. */
    List<String> listClaimedDirectories(Stream<String> files) {
        RealLocations realLocations = new RealLocations();
        return Stream.concat(
                        Stream.of(location),
                        files.filter(file -> !realLocations.isBelow(file, location))
                                .map(IcebergLocations::getParent)
                                .distinct()
                                .sorted())
                .toList();
    }
}
