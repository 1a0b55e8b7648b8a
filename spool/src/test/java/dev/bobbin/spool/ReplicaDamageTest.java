package dev.bobbin.spool;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.spool.SpoolControlMessage.DeleteObjects;
import dev.bobbin.spool.SpoolControlMessage.ReplicaLost;
import dev.bobbin.spool.SpoolControlMessage.ScrubObjects;
import dev.bobbin.spool.format.ObjectHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node reports a damaged replica although no client reads it. */
class ReplicaDamageTest extends SpoolTestBase {
    enum Damage {
        FLIP_BLOCK_BIT,
        TRUNCATE,
        FLIP_HEADER_BIT,
        DELETE
    }

    @ParameterizedTest
    @EnumSource
    void scrubReportsTheDamagedReplicaOnly(Damage damage) throws Exception {
        SavedObject damaged = SMALL.write(cluster, 0);
        Path segment = findLargestFile(0);
        SavedObject intact = TestObject.generate(3, 1, 4, 900_000).write(cluster, 1);
        damageFirstObject(segment, damage);

        cluster.sendCommand(0, new ScrubObjects(1, List.of(intact.attemptId(), damaged.attemptId())));

        assertThat(cluster.takeReport(ReplicaLost.class).attemptId()).isEqualTo(damaged.attemptId());
        assertThat(listInventory(0, 1)).containsExactly(intact.attemptId());
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIP_BLOCK_BIT", "TRUNCATE"})
    void compactionReportsADamagedReplicaAndFreesItsSegment(Damage damage) throws Exception {
        List<SavedObject> objects = IntStream.range(0, 10)
                .mapToObj(index -> SMALL.write(cluster, index))
                .toList();
        damageFirstObject(findLargestFile(0), damage);

        cluster.sendCommand(
                0,
                new DeleteObjects(
                        1, objects.stream().skip(1).map(SavedObject::attemptId).toList()));

        assertThat(cluster.takeReport(ReplicaLost.class).attemptId())
                .isEqualTo(objects.getFirst().attemptId());
        TestCluster.waitUntil(() -> getUsedBytes(0) == 0);
    }

    /** The size of the first object sets the distance over which the next header is searched. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 20_000})
    void restartRecoversTheReplicasBehindADamagedHeader(int firstObjectSize) throws Exception {
        var _ = TestObject.generate(3, 1, 4, firstObjectSize).write(cluster, 0);
        SavedObject second = SMALL.write(cluster, 1);
        SavedObject third = SMALL.write(cluster, 2);
        cluster.stopNode(0);
        damageFirstObject(findLargestFile(0), Damage.FLIP_HEADER_BIT);

        cluster.startNode(0, Map.of());

        assertThat(listInventory(0, 1)).containsExactlyInAnyOrder(second.attemptId(), third.attemptId());
        assertReadable(selectReplica(second, 0), SMALL);
    }

    private static void damageFirstObject(Path segment, Damage damage) throws IOException {
        switch (damage) {
            case FLIP_BLOCK_BIT -> flipBit(segment, ObjectHeader.ENCODED_BYTES);
            case TRUNCATE -> truncate(segment, 100);
            case FLIP_HEADER_BIT -> flipBit(segment, 20);
            case DELETE -> Files.delete(segment);
        }
    }
}
