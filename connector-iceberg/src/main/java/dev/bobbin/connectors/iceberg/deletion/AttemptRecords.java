package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.filesystem.FileStorage;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files {@code SNAPSHOT_ID.attempt} in the directory of a change. Each lists the metadata files of one commit attempt, which have
 * random names in a shared directory, so that the clean-up finds them after a kill.
 */
public record AttemptRecords(FileStorage storage, String directory) {
    static final String SUFFIX = ".attempt";

    private static final JsonMapper MAPPER = new JsonMapper();
    private static final Pattern METADATA_FILE = Pattern.compile(".*\\.(avro|puffin|metadata\\.json)", Pattern.DOTALL);

    /** Returns whether {@code location} is of a kind that a commit attempt writes. */
    public static boolean isMetadataFile(String location) {
        return METADATA_FILE.matcher(location).matches();
    }

    public void writeRecord(long snapshotId, StorageFileIo newFiles) {
        List<String> locations = newFiles.getCreatedLocations().stream()
                .filter(AttemptRecords::isMetadataFile)
                .toList();
        MAPPER.writeValue(
                newFiles.newOutputFile(directory + "/" + snapshotId + SUFFIX).create(), locations);
    }

    public List<String> listRecords() {
        return storage.listAllFiles(directory).keySet().stream()
                .filter(location -> location.endsWith(SUFFIX))
                .toList();
    }

    /**
     * Deletes the metadata files of the attempts whose snapshots {@code table} lacks.
     *
     * @param table the caller has proof that no such attempt has been committed, or ever will be
     */
    public void deleteFilesOfLosers(TableMetadata table) {
        List<String> locations = readLocationsOfLosers(table).stream()
                .filter(location -> IcebergLocations.getFileDirectories(table).stream()
                        .anyMatch(parent -> IcebergLocations.isInside(location, parent)))
                .toList();
        if (!locations.isEmpty()) {
            Set<String> live =
                    TableFiles.list(table, new StorageFileIo(storage), false).getNormalizedLocations();
            storage.deleteFiles(locations.stream()
                    .filter(location -> !live.contains(IcebergLocations.normalize(location)))
                    .toList());
        }
    }

    /** Returns the files of the attempts whose snapshots {@code table} lacks. A kill can leave a record incomplete. */
    private List<String> readLocationsOfLosers(TableMetadata table) {
        Set<String> committedNames = table.snapshots().stream()
                .map(snapshot -> snapshot.snapshotId() + SUFFIX)
                .collect(Collectors.toSet());
        FileIO io = new StorageFileIo(storage);
        return listRecords().stream()
                .filter(location -> !committedNames.contains(IcebergLocations.getFileName(location)))
                .flatMap(location ->
                        MetadataFiles.readIfValid(
                                () -> MAPPER.readValue(io.newInputFile(location).newStream(), String[].class))
                                .stream())
                .flatMap(Arrays::stream)
                .toList();
    }
}
