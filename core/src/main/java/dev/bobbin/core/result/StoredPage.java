package dev.bobbin.core.result;

import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A result page as the spool holds it. A task's pages form groups, and each page lists the sizes of its group so far, so that reading
 * a group's last page describes all of them.
 *
 * @param groupRowOffset the number of rows before the group
 * @param groupSizes the sizes of the group's pages, of which this page is the last
 * @param payload a JSON array of rows, as one zstd frame if {@link Size#isCompressed}
 */
public record StoredPage(long groupRowOffset, List<Size> groupSizes, byte[] payload) {
    /** The Python client holds the decoded rows of two groups at once. */
    public static final int GROUP_PAGE_COUNT = 16;

    /** Compressing a smaller page would only add to the latency of a short query. */
    private static final int MIN_COMPRESSED_BYTES = 16 << 10;

    public record Size(int rowCount, int jsonBytes, int payloadBytes) {
        public boolean isCompressed() {
            return payloadBytes < jsonBytes;
        }
    }

    /** Creates the first page of a task. */
    public static StoredPage create(ResultEncoder.Page page) {
        byte[] payload = page.json().length < MIN_COMPRESSED_BYTES ? page.json() : compressJson(page.json());
        Size size = new Size(page.rowCount(), page.json().length, payload.length);
        return new StoredPage(0, List.of(size), payload);
    }

    /** Returns this page as the one that follows {@code previous} in a task. */
    public StoredPage placeAfter(@Nullable StoredPage previous) {
        Size size = getSize();
        if (previous == null) {
            return new StoredPage(0, List.of(size), payload);
        }
        if (previous.groupSizes.size() == GROUP_PAGE_COUNT) {
            return new StoredPage(previous.getRowOffset() + previous.getSize().rowCount(), List.of(size), payload);
        }
        return new StoredPage(
                previous.groupRowOffset,
                Stream.concat(previous.groupSizes.stream(), Stream.of(size)).toList(),
                payload);
    }

    /** Wraps a page that is never sent as a segment, and so needs no row count. */
    public static StoredPage ofJson(byte[] json) {
        return new StoredPage(0, List.of(new Size(0, json.length, json.length)), json);
    }

    public static StoredPage decode(byte[] encoded) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded).position(Integer.BYTES);
        long groupRowOffset = buffer.getLong();
        List<Size> sizes = new ArrayList<>();
        for (int count = buffer.getInt(); count > 0; count--) {
            sizes.add(new Size(buffer.getInt(), buffer.getInt(), buffer.getInt()));
        }
        return new StoredPage(groupRowOffset, sizes, Arrays.copyOfRange(encoded, buffer.position(), encoded.length));
    }

    /** Returns the size of the JSON that {@code encoded} holds, without changing its position. */
    public static int getJsonBytes(ByteBuffer encoded) {
        return encoded.duplicate().order(ByteOrder.BIG_ENDIAN).getInt();
    }

    public ByteBuffer encode() {
        ByteBuffer buffer = ByteBuffer.allocate(
                        Long.BYTES + Integer.BYTES * (2 + 3 * groupSizes.size()) + payload.length)
                .putInt(getSize().jsonBytes())
                .putLong(groupRowOffset)
                .putInt(groupSizes.size());
        groupSizes.forEach(
                size -> buffer.putInt(size.rowCount()).putInt(size.jsonBytes()).putInt(size.payloadBytes()));
        return buffer.put(payload).flip();
    }

    public Size getSize() {
        return groupSizes.getLast();
    }

    private long getRowOffset() {
        return groupRowOffset
                + groupSizes.stream().mapToLong(Size::rowCount).sum()
                - getSize().rowCount();
    }

    /** The spool has offsets within a task. This adds the rows of the earlier tasks. */
    public StoredPage addRowOffset(long rowCount) {
        return new StoredPage(groupRowOffset + rowCount, groupSizes, payload);
    }

    public byte[] toJson() {
        if (!getSize().isCompressed()) {
            return payload;
        }
        byte[] json = new byte[getSize().jsonBytes()];
        ZstdDecompressor.create().decompress(payload, 0, payload.length, json, 0, json.length);
        return json;
    }

    private static byte[] compressJson(byte[] json) {
        // Not the native compressor: attempts are compared by checksum, and its output differs between platforms.
        byte[] compressed = SegmentEncoding.compressBytes(new ZstdJavaCompressor(), json);
        return compressed.length < json.length ? compressed : json;
    }
}
