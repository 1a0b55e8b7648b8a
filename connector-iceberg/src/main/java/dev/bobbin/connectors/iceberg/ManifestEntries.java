package dev.bobbin.connectors.iceberg;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.avro.AvroIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;

/** Reads the parts of a manifest that the library does not expose. */
public final class ManifestEntries {
    /** @param snapshotId the snapshot that added the file. A rewrite of the manifest keeps it. */
    public record Entry(String location, long sizeBytes, long snapshotId) {}

    private static final int DELETED_STATUS = 2;

    /** The field IDs are those of Iceberg's specification. */
    private static final Schema PROJECTION = new Schema(
            Types.NestedField.required(0, "status", Types.IntegerType.get()),
            Types.NestedField.optional(1, "snapshot_id", Types.LongType.get()),
            Types.NestedField.required(2, "data_file", Types.StructType.of(DataFile.FILE_PATH, DataFile.FILE_SIZE)));

    private ManifestEntries() {}

    /** Returns the ID of the snapshot that added each live file, by the file's location. */
    public static Map<String, Long> readSnapshotIds(ManifestFile manifest, FileIO io) {
        Map<String, Long> snapshotIds = new HashMap<>();
        readLiveEntries(manifest, io).forEach(entry -> snapshotIds.put(entry.location(), entry.snapshotId()));
        return snapshotIds;
    }

    /** Returns the schema that the manifest's writer has stored in its header. */
    public static Schema readHeaderSchema(ManifestFile manifest, FileIO io) {
        try (AvroIterable<?> reader =
                Avro.read(io.newInputFile(manifest)).project(new Schema()).build()) {
            return SchemaParser.fromJson(reader.getMetadata().get("schema"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static List<Entry> readLiveEntries(ManifestFile manifest, FileIO io) {
        List<Entry> liveEntries = new ArrayList<>();
        try (AvroIterable<GenericRecord> entries =
                Avro.read(io.newInputFile(manifest)).project(PROJECTION).build()) {
            for (GenericRecord entry : entries) {
                if ((Integer) entry.get("status") != DELETED_STATUS) {
                    GenericRecord file = (GenericRecord) entry.get("data_file");
                    liveEntries.add(new Entry(
                            file.get(DataFile.FILE_PATH.name()).toString(),
                            (Long) file.get(DataFile.FILE_SIZE.name()),
                            entry.get("snapshot_id") instanceof Long id ? id : manifest.snapshotId()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return liveEntries;
    }
}
