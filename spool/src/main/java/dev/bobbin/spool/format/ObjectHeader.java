package dev.bobbin.spool.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.serialization.Format;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Describes a stored object, which is this header, then {@code sizeBytes} of blocks, then the index. */
public record ObjectHeader(
        AttemptId attemptId, long sizeBytes, long rowCount, int partitionCount, int blockCount, long checksum) {
    public static final int ENCODED_BYTES = 192;
    public static final int FORMAT_VERSION = Format.SPOOL_STORAGE.getVersion();

    private static final int MAGIC = 0x424f_424a;
    private static final int CRC_OFFSET = ENCODED_BYTES - Integer.BYTES;

    public int getIndexBytes() {
        return blockCount * ObjectIndex.ENTRY_BYTES;
    }

    /** Returns the size of the header, the blocks and the index together. */
    public long getStoredBytes() {
        return ENCODED_BYTES + sizeBytes + getIndexBytes();
    }

    public SavedObject toSavedObject(List<SpoolEndpoint> replicas) {
        return new SavedObject(attemptId, replicas, sizeBytes, rowCount, partitionCount, checksum);
    }

    public ByteBuffer encode() {
        TaskId taskId = attemptId.taskId();
        byte[] queryId = taskId.queryId().value().getBytes(US_ASCII);
        ByteBuffer buffer = ByteBuffer.allocate(ENCODED_BYTES)
                .putInt(MAGIC)
                .putInt(FORMAT_VERSION)
                .put((byte) queryId.length)
                .put(queryId)
                .putInt(taskId.stageId())
                .putInt(taskId.taskIndex())
                .putInt(attemptId.generation())
                .putLong(attemptId.term())
                .putInt(attemptId.number())
                .putLong(sizeBytes)
                .putLong(rowCount)
                .putInt(partitionCount)
                .putInt(blockCount)
                .putLong(checksum);
        return buffer.putInt(CRC_OFFSET, computeCrc(buffer)).clear();
    }

    /** Returns the header, or empty if the bytes are not an intact header of this format version. */
    public static Optional<ObjectHeader> decode(ByteBuffer buffer) {
        if (buffer.getInt() != MAGIC
                || buffer.getInt(CRC_OFFSET) != computeCrc(buffer)
                || buffer.getInt() != FORMAT_VERSION) {
            return Optional.empty();
        }
        byte[] queryId = new byte[Math.min(Byte.toUnsignedInt(buffer.get()), Byte.MAX_VALUE)];
        buffer.get(queryId);
        String queryIdText = new String(queryId, US_ASCII);
        if (!QueryId.isValid(queryIdText)) {
            return Optional.empty();
        }
        TaskId taskId = new TaskId(new QueryId(queryIdText), buffer.getInt(), buffer.getInt());
        AttemptId attemptId = new AttemptId(taskId, buffer.getInt(), buffer.getLong(), buffer.getInt());
        return Optional.of(new ObjectHeader(
                        attemptId,
                        buffer.getLong(),
                        buffer.getLong(),
                        buffer.getInt(),
                        buffer.getInt(),
                        buffer.getLong()))
                .filter(ObjectHeader::hasValidSizes);
    }

    public boolean hasValidSizes() {
        return blockCount >= 0
                && blockCount <= ObjectIndex.MAX_BLOCK_COUNT
                && sizeBytes >= 0
                && sizeBytes <= (long) blockCount * ObjectIndex.MAX_BLOCK_BYTES
                && partitionCount >= 0;
    }

    private static int computeCrc(ByteBuffer buffer) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.slice(0, CRC_OFFSET));
        return (int) crc.getValue();
    }
}
