package dev.bobbin.spool.client;

import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import dev.bobbin.spool.format.BlockEntry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive blocks that a reader needs from one object, and the state of their read. The reader's lock guards it. */
final class ReadRange {
    /** The heap that a loaded range takes, so that a window of empty ranges is bounded too. */
    private static final long OVERHEAD_BYTES = 384;

    final ObjectRange source;
    final SavedObject object;
    /** The offset of the first entry that the node lists. */
    final long offset;
    /** Null until a node has sent the object's entries, which also makes {@code sizeBytes} an estimate. */
    final @Nullable List<BlockEntry> entries;

    final List<String> failures = new ArrayList<>(0);
    long sizeBytes;

    /** The estimated bytes of the object that follow this range, until its entries have arrived. */
    long remainderBytes;

    /** What the range counts toward {@link RequestPlanner#MAX_IN_FLIGHT_BYTES}. */
    long inFlightBytes;

    long lastRequestNanos;

    /** The round of the last request that was sent. */
    @Nullable
    RequestRound round;

    /** The replicas in the order in which they are asked. Empty until the first request. */
    List<SpoolEndpoint> replicas = List.of();

    int requestCount;
    /** Non-null once the blocks have arrived. */
    @Nullable
    ByteBuf buffer;

    List<Block> blocks = List.of();

    @Nullable
    ReadRange next;

    ReadRange(ObjectRange source, long offset, @Nullable List<BlockEntry> entries, long sizeBytes) {
        this.source = source;
        this.object = source.object();
        this.offset = offset;
        this.entries = entries;
        this.sizeBytes = sizeBytes;
    }

    long getMemoryBytes() {
        return sizeBytes + OVERHEAD_BYTES;
    }

    boolean isLoaded() {
        return buffer != null;
    }

    boolean isInFlight() {
        return requestCount > failures.size();
    }

    boolean canHedge() {
        return !isLoaded() && isInFlight() && requestCount < replicas.size();
    }

    SpoolEndpoint getLastReplica() {
        return replicas.get((requestCount - 1) % replicas.size());
    }

    SpoolEndpoint selectNextReplica() {
        lastRequestNanos = System.nanoTime();
        return replicas.get(requestCount++ % replicas.size());
    }

    int getBlockStart() {
        return entries == null ? 0 : entries.getFirst().number();
    }

    int getBlockEnd() {
        return entries == null ? Integer.MAX_VALUE : entries.getLast().number() + 1;
    }

    /** Inserts ranges of at most {@code maxBytes}, or of one block, for the entries from {@code startOffset} on. */
    void insertAfter(List<BlockEntry> remaining, long startOffset, long maxBytes) {
        long nextOffset = startOffset;
        ReadRange previous = this;
        for (int start = 0; start < remaining.size(); ) {
            int end = start + 1;
            long rangeBytes = remaining.get(start).sizeBytes();
            while (end < remaining.size() && rangeBytes + remaining.get(end).sizeBytes() <= maxBytes) {
                rangeBytes += remaining.get(end++).sizeBytes();
            }
            ReadRange range = new ReadRange(source, nextOffset, remaining.subList(start, end), rangeBytes);
            nextOffset += rangeBytes;
            range.next = previous.next;
            previous.next = range;
            previous = range;
            start = end;
        }
    }
}
