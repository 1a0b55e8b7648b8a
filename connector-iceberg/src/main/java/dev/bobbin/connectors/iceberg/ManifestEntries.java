package dev.bobbin.connectors.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.avro.AvroIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;

/** Reads the snapshot IDs of a manifest's entries, which the library does not expose. */
public final class ManifestEntries {
    private static final int DELETED_STATUS = 2;

    /** The field IDs are those of Iceberg's specification. */
    private static final Schema PROJECTION = new Schema(
            Types.NestedField.required(0, "status", Types.IntegerType.get()),
            Types.NestedField.optional(1, "snapshot_id", Types.LongType.get()),
            Types.NestedField.required(2, "data_file", Types.StructType.of(DataFile.FILE_PATH)));

    private ManifestEntries() {}

    /** Returns the ID of the snapshot that added each live file, by the file's location. A rewrite of the manifest keeps it. */
    public static Map<String, Long> readSnapshotIds(ManifestFile manifest, FileIO io) {
        Map<String, Long> snapshotIds = new HashMap<>();
        try (AvroIterable<GenericRecord> entries =
                Avro.read(io.newInputFile(manifest)).project(PROJECTION).build()) {
            for (GenericRecord entry : entries) {
                if ((Integer) entry.get("status") != DELETED_STATUS) {
                    snapshotIds.put(
                            ((GenericRecord) entry.get("data_file"))
                                    .get(DataFile.FILE_PATH.name())
                                    .toString(),
                            entry.get("snapshot_id") instanceof Long id ? id : manifest.snapshotId());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return snapshotIds;
    }
}
