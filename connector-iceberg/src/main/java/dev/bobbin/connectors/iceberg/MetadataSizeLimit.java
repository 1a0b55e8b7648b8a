package dev.bobbin.connectors.iceberg;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/**
 * Refuses a table's or view's metadata file that cannot be parsed within the heap. The factors are measured; see
 * journal/bugs/large-iceberg-metadata-restarts-coordinators.md.
 */
final class MetadataSizeLimit {
    private static final long HEAP_BYTES_PER_BYTE = 7;
    private static final long HEAP_BYTES_PER_OBJECT = 550;
    private static final int BUFFER_BYTES = 8192;

    private MetadataSizeLimit() {}

    /** Precedes the read of the file. */
    static void checkSize(String location, long sizeBytes) {
        if (isMetadataFile(location)) {
            checkEstimate(location, HEAP_BYTES_PER_BYTE * sizeBytes);
        }
    }

    static void checkContent(String location, byte[] file) {
        if (!isMetadataFile(location)) {
            return;
        }
        boolean isCompressed = file.length > 1 && file[0] == 0x1f && file[1] == (byte) 0x8b;
        try (InputStream json =
                isCompressed ? new GZIPInputStream(new ByteArrayInputStream(file)) : new ByteArrayInputStream(file)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            long heapBytes = 0;
            for (int length = json.read(buffer); length >= 0; length = json.read(buffer)) {
                for (int index = 0; index < length; index++) {
                    heapBytes += HEAP_BYTES_PER_BYTE + (buffer[index] == '{' ? HEAP_BYTES_PER_OBJECT : 0);
                }
                checkEstimate(location, heapBytes);
            }
        } catch (IOException _) {
            // The parser reports the damage.
        }
    }

    private static boolean isMetadataFile(String location) {
        return location.endsWith(".metadata.json") || location.endsWith(".metadata.json.gz");
    }

    private static void checkEstimate(String location, long heapBytes) {
        long maxBytes = Runtime.getRuntime().maxMemory();
        if (heapBytes > maxBytes) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "Metadata file %s is too large for a heap of %d MB. Raise the coordinators' heap"
                            .formatted(location, maxBytes >> 20));
        }
    }
}
