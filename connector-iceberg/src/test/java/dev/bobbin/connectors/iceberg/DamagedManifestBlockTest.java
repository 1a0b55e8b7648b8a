package dev.bobbin.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import dev.bobbin.filesystem.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another engine's manifest has no checksum, and a flipped bit keeps the length that the manifest list records. */
class DamagedManifestBlockTest {
    private static final int SYNC_LENGTH = 16;

    @Test
    void aFlippedBitInTheCountOrSizeOfABlockOmitsNoEntry(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("m0.avro");
        PartitionSpec spec = PartitionSpec.unpartitioned();
        ManifestWriter<DataFile> writer =
                ManifestFiles.write(2, spec, org.apache.iceberg.Files.localOutput(file.toFile()), 1L);
        try (writer) {
            writer.add(DataFiles.builder(spec)
                    .withPath("/warehouse/sales/orders/data/00000-0-6f1c2a9e-41d7-4b38-a05c.parquet")
                    .withFileSizeInBytes(1000)
                    .withRecordCount(1)
                    .build());
        }
        ManifestFile manifest = writer.toManifestFile();
        byte[] original = Files.readAllBytes(file);
        int blockStart =
                Bytes.indexOf(original, Arrays.copyOfRange(original, original.length - SYNC_LENGTH, original.length))
                        + SYNC_LENGTH;
        assertThat(countEntries(manifest)).isEqualTo(1);

        for (int bitIndex = 0; bitIndex < 3 * Byte.SIZE; bitIndex++) {
            byte[] damaged = original.clone();
            damaged[blockStart + bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(file, damaged);

            assertThat(countEntries(manifest)).as("bit %d", bitIndex).isIn(1, -1);
        }
    }

    /** Returns -1 if the read fails. */
    private static int countEntries(ManifestFile manifest) throws IOException {
        try (ManifestReader<DataFile> reader = ManifestFiles.read(
                manifest, new StorageFileIo(new LocalStorage()), Map.of(0, PartitionSpec.unpartitioned()))) {
            return Iterables.size(reader);
        } catch (RuntimeException _) {
            return -1;
        }
    }
}
