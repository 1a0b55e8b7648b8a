package dev.bobbin.formats.parquet.page;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.config.Units;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A growable byte array from a bounded pool that the process shares. Pages are megabytes long, and allocating them anew
 * would clear each byte once more and fill the young generation.
 */
public final class PageBuffer implements AutoCloseable {
    /** Every array is this much longer than requested, so decoders may load whole words past the end of their data. */
    public static final int PADDING_BYTES = 128;

    private static final int MIN_SIZE_BYTES = 64 * 1024;
    /** Allows for the array's header, so that a size class does not extend into another heap region. */
    private static final int ARRAY_HEADER_BYTES = 32;

    private static final int MAX_SIZE_BYTES = 1 << 30;
    private static final long MAX_POOLED_BYTES = Runtime.getRuntime().maxMemory() / 16;
    private static final byte[] EMPTY = new byte[0];

    @GuardedBy("PageBuffer.class")
    private static final Map<Integer, Deque<byte[]>> POOL = new HashMap<>();

    @GuardedBy("PageBuffer.class")
    private static long pooledBytes;

    private byte[] array = EMPTY;

    /** Returns an array of at least {@code sizeBytes}, with undefined contents. It replaces the previous one. */
    byte[] reserve(int sizeBytes) {
        return grow(sizeBytes, 0);
    }

    /** Like {@link #reserve}, but keeps the first {@code keptBytes} bytes. */
    public byte[] grow(int sizeBytes, int keptBytes) {
        if (sizeBytes > MAX_SIZE_BYTES - PADDING_BYTES - ARRAY_HEADER_BYTES
                || sizeBytes > Runtime.getRuntime().maxMemory() / 4) {
            throw new ParquetErrors.UnsupportedFeatureException(
                    "a page of %s, too large for this node's memory".formatted(Units.formatSize(sizeBytes)));
        }
        if (array.length < sizeBytes + PADDING_BYTES) {
            int requiredBytes = Math.max(MIN_SIZE_BYTES, sizeBytes + PADDING_BYTES + ARRAY_HEADER_BYTES);
            int length = (Integer.highestOneBit(requiredBytes - 1) << 1) - ARRAY_HEADER_BYTES;
            byte[] pooled = takePooled(length);
            byte[] grown = pooled == null ? new byte[length] : pooled;
            System.arraycopy(array, 0, grown, 0, keptBytes);
            close();
            array = grown;
        }
        return array;
    }

    @Override
    public void close() {
        if (array.length > 0) {
            addPooled(array);
            array = EMPTY;
        }
    }

    private static synchronized byte @Nullable [] takePooled(int length) {
        Deque<byte[]> arrays = POOL.get(length);
        if (arrays == null || arrays.isEmpty()) {
            return null;
        }
        pooledBytes -= length;
        return arrays.pop();
    }

    private static synchronized void addPooled(byte[] array) {
        if (pooledBytes + array.length > MAX_POOLED_BYTES) {
            // Clearing the pool evicts the size classes of an earlier workload.
            POOL.clear();
            pooledBytes = 0;
        }
        if (array.length <= MAX_POOLED_BYTES) {
            POOL.computeIfAbsent(array.length, _ -> new ArrayDeque<>()).push(array);
            pooledBytes += array.length;
        }
    }
}
