package dev.bobbin.spool.client;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.spool.SpoolEndpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Marks a node as suspect if it keeps taking several times as long for a chunk as the median node, as behind a slow link. */
final class SlowWriteDetector {
    private static final Duration MIN_SLOW_CHUNK_TIME = Duration.ofMillis(100);
    private static final int SLOW_FACTOR = 5;
    private static final int MIN_CONSECUTIVE_SLOW_COUNT = 3;
    private static final int SMOOTHING = 4;

    /** {@code PERSISTENT} is a slow chunk that follows other slow ones. */
    enum Slowness {
        NONE,
        TRANSIENT,
        PERSISTENT
    }

    /** @param lastSlowEndNanos when the last chunk in {@code consecutiveSlowCount} was acknowledged */
    private record Statistics(long meanNanos, int consecutiveSlowCount, long lastSlowEndNanos) {}

    private final SuspectNodes suspects;

    @GuardedBy("this")
    private final Map<NodeAddress, Statistics> statisticsByNode = new HashMap<>();

    SlowWriteDetector(SuspectNodes suspects) {
        this.suspects = suspects;
    }

    /**
     * Slow chunks that overlap in time count once, since one pause of the writer or of the node delays all of them.
     *
     * @param startNanos the node's previous acknowledgement for the object, or the sending of the chunk if that was later
     */
    synchronized Slowness recordChunk(SpoolEndpoint node, long startNanos, long endNanos) {
        long nanos = endNanos - startNanos;
        Statistics previous =
                statisticsByNode.computeIfAbsent(node.address(), _ -> new Statistics(nanos, 0, startNanos));
        boolean slow = nanos > MIN_SLOW_CHUNK_TIME.toNanos() && nanos > SLOW_FACTOR * getMedianNanos();
        boolean counts = slow && startNanos - previous.lastSlowEndNanos() >= 0;
        int slowCount = slow ? previous.consecutiveSlowCount() + (counts ? 1 : 0) : 0;
        statisticsByNode.put(
                node.address(),
                new Statistics(
                        previous.meanNanos() + (nanos - previous.meanNanos()) / SMOOTHING,
                        slowCount,
                        counts ? endNanos : previous.lastSlowEndNanos()));
        if (slowCount < MIN_CONSECUTIVE_SLOW_COUNT) {
            return slow ? Slowness.TRANSIENT : Slowness.NONE;
        }
        suspects.add(node);
        return Slowness.PERSISTENT;
    }

    /** Returns the mean chunk time of the median node, or 0 before the first chunk. */
    synchronized long getMedianNanos() {
        long[] means = statisticsByNode.values().stream()
                .mapToLong(Statistics::meanNanos)
                .sorted()
                .toArray();
        return means.length == 0 ? 0 : means[means.length / 2];
    }
}
