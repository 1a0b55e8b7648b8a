package dev.bobbin.connectors.iceberg.scan;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.deletes.PositionDeleteIndex;

/** Parses deletion vectors, which consist of a length, a magic number with the bitmaps, and the CRC-32 of the latter two. */
public final class DeletionVectors {
    private DeletionVectors() {}

    /** The library parses before it compares the checksum, and allocates memory for each bitmap key below the one that it reads. */
    public static PositionDeleteIndex parseVector(byte[] bytes, DeleteFile vector) {
        try {
            verifyChecksum(bytes);
            return PositionDeleteIndex.deserialize(bytes, vector);
        } catch (RuntimeException e) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CORRUPT,
                    "The deletion vector in %s is corrupt: %s"
                            .formatted(vector.location(), e.getMessage() == null ? e : e.getMessage()),
                    e);
        }
    }

    private static void verifyChecksum(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int dataLength = bytes.length - 2 * Integer.BYTES;
        if (dataLength < 0 || buffer.getInt(0) != dataLength) {
            throw new IllegalArgumentException(
                    "its length does not match the %d bytes that its manifest records".formatted(bytes.length));
        }
        CRC32 checksum = new CRC32();
        checksum.update(bytes, Integer.BYTES, dataLength);
        if (buffer.getInt(Integer.BYTES + dataLength) != (int) checksum.getValue()) {
            throw new IllegalArgumentException("its checksum does not match");
        }
    }
}
