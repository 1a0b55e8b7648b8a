package dev.bobbin.spool.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** @param number the block's position in its object, starting at 0 */
public record BlockEntry(int number, int partition, int sizeBytes, int rowCount, int checksum) {
    private static final int ENCODED_BYTES = 5 * Integer.BYTES;

    /** Returns whether the block, if it is at {@code offset}, has a byte in {@code [byteStart, byteEnd)}. An empty one counts as one byte. */
    public boolean overlaps(long offset, long byteStart, long byteEnd) {
        return offset < byteEnd && offset + Math.max(1, sizeBytes) > byteStart;
    }

    public static byte[] encodeAll(List<BlockEntry> entries) {
        ByteBuffer buffer = ByteBuffer.allocate(entries.size() * ENCODED_BYTES);
        for (BlockEntry entry : entries) {
            buffer.putInt(entry.number)
                    .putInt(entry.partition)
                    .putInt(entry.sizeBytes)
                    .putInt(entry.rowCount)
                    .putInt(entry.checksum);
        }
        return buffer.array();
    }

    /** Consumes {@code count} entries. */
    public static List<BlockEntry> decode(ByteBuffer buffer, int count) {
        List<BlockEntry> entries = new ArrayList<>(Math.min(count, buffer.remaining()));
        while (entries.size() < count) {
            entries.add(new BlockEntry(
                    buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getInt()));
        }
        return entries;
    }
}
