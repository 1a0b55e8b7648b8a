package dev.bobbin.connectors.iceberg.metastore;

import static java.util.Objects.requireNonNull;

import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.spi.io.ParallelLoader;
import java.time.Instant;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * A listing of the directory that holds a table's or view's metadata files. Other tables and views may have theirs there too.
 *
 * @param files the modification time of each file
 */
public record MetadataDirectory(FileStorage storage, Map<String, Instant> files) {
    public static MetadataDirectory list(FileStorage storage, String directory) {
        return new MetadataDirectory(storage, storage.listAllFiles(directory));
    }

    /** By convention, the name of a metadata file starts with the number of its version. */
    public static boolean isFirstVersion(String location) {
        return IcebergLocations.getFileName(location).matches("0+-.*");
    }

    public List<String> getMetadataFiles() {
        return files.keySet().stream()
                .filter(location -> location.endsWith(".metadata.json") || location.endsWith(".metadata.json.gz"))
                .toList();
    }

    /** Returns the UUID in each metadata file that has one, except for the files that have the name of one of {@code skipped}. */
    public Map<String, String> readUuids(Collection<String> skipped) {
        List<String> locations = getMetadataFilesExcept(skipped);
        Iterator<Optional<String>> uuids = ParallelLoader.loadAll(
                        locations, location -> MetadataFiles.findUuid(storage, location))
                .iterator();
        Map<String, String> found = new TreeMap<>();
        locations.forEach(location -> uuids.next().ifPresent(uuid -> found.put(location, uuid)));
        return found;
    }

    /** Returns the versions of {@code table} that were written after it, whether or not a catalog accepted them. */
    public List<TableMetadata> readLaterVersions(TableMetadata table) {
        String name = IcebergLocations.getFileName(table.metadataFileLocation());
        Instant modificationTime = files.entrySet().stream()
                .filter(file -> IcebergLocations.getFileName(file.getKey()).equals(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(Instant.MIN);
        FileIO io = new StorageFileIo(storage);
        return getMetadataFilesExcept(getHistory(table)).stream()
                .filter(location -> !requireNonNull(files.get(location)).isBefore(modificationTime))
                .flatMap(location -> MetadataFiles.findMetadata(io, location).stream())
                .filter(version -> Objects.equals(version.uuid(), table.uuid())
                        && (getHistory(version).contains(table.metadataFileLocation())
                                || (table.uuid() != null && version.lastUpdatedMillis() > table.lastUpdatedMillis())))
                .toList();
    }

    /** Returns the metadata files in the table's log, oldest first, and then its own. */
    public static List<String> getHistory(TableMetadata table) {
        return Stream.concat(
                        table.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file),
                        Stream.ofNullable(table.metadataFileLocation()))
                .toList();
    }

    private List<String> getMetadataFilesExcept(Collection<String> skipped) {
        Set<String> skippedNames =
                skipped.stream().map(IcebergLocations::getFileName).collect(Collectors.toSet());
        return getMetadataFiles().stream()
                .filter(location -> !skippedNames.contains(IcebergLocations.getFileName(location)))
                .toList();
    }
}
