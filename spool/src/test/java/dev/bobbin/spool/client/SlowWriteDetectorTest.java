package dev.bobbin.spool.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.spool.SpoolEndpoint;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowWriteDetectorTest {
    private static final List<SpoolEndpoint> NODES = IntStream.range(0, 5)
            .mapToObj(index -> new SpoolEndpoint("spool" + index, 1, "rack", new NodeAddress("localhost", index)))
            .toList();

    private final SuspectNodes suspects = new SuspectNodes();
    private final SlowWriteDetector detector = new SlowWriteDetector(suspects);
    private long nowNanos;

    @Test
    void onlyANodeThatStaysSlowerThanTheOthersIsSuspect() {
        recordChunks(10, 10, 10, 900, 900);
        recordChunks(10, 10, 10, 10, 900);
        recordChunks(10, 10, 10, 900, 900);
        assertThat(NODES).filteredOn(suspects::contains).containsExactly(NODES.getLast());
    }

    @Test
    void aSaturatedNetworkMakesNoNodeSuspect() {
        for (int round = 0; round < 10; round++) {
            recordChunks(5, 700, 900, 800, 1500);
        }
        assertThat(NODES).noneMatch(suspects::contains);
    }

    @Test
    void onePauseThatDelaysManyConcurrentChunksMakesNoNodeSuspect() {
        recordChunks(10, 10, 10, 10, 10);
        for (int chunk = 0; chunk < 8; chunk++) {
            detector.recordChunk(
                    NODES.getFirst(),
                    nowNanos + chunk,
                    nowNanos + chunk + Duration.ofMillis(400).toNanos());
        }
        assertThat(NODES).noneMatch(suspects::contains);
    }

    private void recordChunks(int... millis) {
        for (int index = 0; index < millis.length; index++) {
            detector.recordChunk(
                    NODES.get(index),
                    nowNanos,
                    nowNanos + Duration.ofMillis(millis[index]).toNanos());
        }
        nowNanos += Duration.ofMillis(Ints.max(millis)).toNanos();
    }
}
