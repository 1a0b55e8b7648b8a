package dev.bobbin.spool.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.spool.format.ObjectHeader;
import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Appends small objects to one segment, so that they share a file and a sync, and compacts the older segments. */
final class SharedSegments {
    /** Larger objects get a file of their own, whose space is freed as soon as they are deleted. */
    static final int MAX_OBJECT_BYTES = 1 << 20;

    private static final long MAX_SEGMENT_BYTES = 64 << 20;
    /** A segment is also limited to this share of the capacity, since its deleted objects occupy space. */
    private static final int MIN_SEGMENTS_PER_CAPACITY = 64;

    private final SegmentDirectory directory;
    private final Duration compactionDelay;

    @GuardedBy("this")
    private @Nullable Segment active;

    SharedSegments(SegmentDirectory directory, Duration compactionDelay) {
        this.directory = directory;
        this.compactionDelay = compactionDelay;
    }

    /**
     * Appends and syncs an object.
     *
     * @param body the blocks and the index
     * @return the object's position, which the caller closes
     */
    Extent store(ObjectHeader header, ByteBuffer body, DiskSpace.Purpose purpose) throws IOException {
        try (Extent extent = appendObject(header, body, purpose)) {
            syncSegment(extent.segment());
            extent.segment().retain();
            return extent;
        }
    }

    /**
     * Moves the replicas out of idle segments that are mostly deleted, which deletes those segments. On a nearly full node, an
     * eighth suffices.
     *
     * @param bodyReader returns a replica's verified blocks and index in a buffer that this method releases, or empty if it is gone
     */
    void compact(Function<StoredReplica, Optional<ByteBuf>> bodyReader) throws IOException {
        DiskSpace space = directory.getSpace();
        boolean spaceShort = space.getUsedBytes() > space.getCapacityBytes() / 2;
        boolean nearlyFull = space.getUsedBytes() > 0.8 * space.getCapacityBytes();
        for (Segment segment : directory.getSegments(SegmentDirectory.Kind.SHARED)) {
            List<StoredReplica> replicas = segment.getReplicas();
            long liveBytes = replicas.stream()
                    .mapToLong(replica -> replica.getHeader().getStoredBytes())
                    .sum();
            boolean idle = segment.getIdleNanos() > compactionDelay.toNanos();
            long deletedBytes = segment.getSizeBytes() - liveBytes;
            if ((deletedBytes > liveBytes && (idle || spaceShort))
                    || (deletedBytes > segment.getSizeBytes() / 8 && idle && nearlyFull)) {
                retireSegment(segment);
                moveReplicas(replicas, bodyReader);
            }
        }
        prepareSegment();
    }

    /** Returns the active segment. It is normally created ahead of need, because that takes a directory sync. */
    synchronized Segment prepareSegment() throws IOException {
        if (active == null) {
            Segment created = directory.createSegment(SegmentDirectory.Kind.SHARED);
            try {
                directory.sync();
                created.retain();
                active = created;
            } finally {
                created.release();
            }
        }
        return active;
    }

    private synchronized Extent appendObject(ObjectHeader header, ByteBuffer body, DiskSpace.Purpose purpose)
            throws IOException {
        Segment segment = prepareSegment();
        Extent extent = new Extent(segment, segment.getSizeBytes());
        try {
            // The body reserves the header's space too, so a refusal leaves the segment as it was.
            segment.write(extent.toPosition(0), body, purpose);
            segment.write(extent.position(), header.encode(), purpose);
        } catch (IOException e) {
            // A failed write leaves a gap, so no further object is appended to the segment.
            retireSegment(segment);
            throw e;
        }
        segment.retain();
        long maxBytes =
                Math.min(MAX_SEGMENT_BYTES, directory.getSpace().getCapacityBytes() / MIN_SEGMENTS_PER_CAPACITY);
        if (segment.getSizeBytes() >= maxBytes) {
            retireSegment(segment);
        }
        return extent;
    }

    private void syncSegment(Segment segment) throws IOException {
        try {
            segment.sync();
        } catch (IOException e) {
            retireSegment(segment);
            throw e;
        }
    }

    synchronized void retireSegment(Segment segment) {
        if (segment.equals(active)) {
            active = null;
            segment.release();
        }
    }

    /**
     * Copies the replicas to the active segment, and releases their old positions once the copies are synced. That includes the copies
     * before a failure, which each retry would otherwise append again.
     */
    private void moveReplicas(List<StoredReplica> replicas, Function<StoredReplica, Optional<ByteBuf>> bodyReader)
            throws IOException {
        Map<StoredReplica, Extent> copies = new LinkedHashMap<>();
        try (Closeable _ = () -> publishCopies(copies)) {
            for (StoredReplica replica : replicas) {
                Optional<ByteBuf> body = bodyReader.apply(replica);
                if (body.isPresent()) {
                    try {
                        copies.put(
                                replica,
                                appendObject(
                                        replica.getHeader(), body.get().nioBuffer(), DiskSpace.Purpose.MAINTENANCE));
                    } finally {
                        body.get().release();
                    }
                }
            }
        }
    }

    private void publishCopies(Map<StoredReplica, Extent> copies) throws IOException {
        try {
            for (Map.Entry<StoredReplica, Extent> copy : copies.entrySet()) {
                syncSegment(copy.getValue().segment());
                copy.getKey().moveTo(copy.getValue());
            }
        } finally {
            copies.values().forEach(Extent::close);
        }
    }
}
