package dev.bobbin.spool;

import static dev.bobbin.spool.TestCluster.waitUntil;
import static dev.bobbin.spool.TestObject.QUERY_ID;
import static dev.bobbin.spool.TestObject.createAttemptId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.io.ChecksummedFile;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.spool.SpoolControlMessage.CopyFinished;
import dev.bobbin.spool.SpoolControlMessage.CopyObject;
import dev.bobbin.spool.SpoolControlMessage.DeleteObjects;
import dev.bobbin.spool.SpoolControlMessage.EndQuery;
import dev.bobbin.spool.SpoolControlMessage.RecordLogSequence;
import dev.bobbin.spool.SpoolControlMessage.ReplaceLog;
import dev.bobbin.spool.node.SpoolNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLifecycleTest extends SpoolTestBase {
    @Test
    void aRestartKeepsSealedObjectsAndDropsOpenOnes() throws Exception {
        SavedObject small = SMALL.write(cluster, 0);
        SavedObject large = LARGE.write(cluster, 1);
        long usedBytes = getUsedBytes(0);
        SpoolEndpoint endpoint = cluster.getNode(0).getEndpoint();
        cluster.stopNode(0);
        Path leftover = Files.copy(findLargestFile(0), cluster.getDirectory(0).resolve("99.open"));

        assertThat(cluster.startNode(0, Map.of()).getEndpoint()).isEqualTo(endpoint);
        assertThat(listInventory(0, 1)).containsExactlyInAnyOrder(small.attemptId(), large.attemptId());
        assertReadable(selectReplica(small, 0), SMALL);
        assertReadable(selectReplica(large, 0), LARGE);
        waitUntil(() -> getUsedBytes(0) == usedBytes && Files.notExists(leftover));
        assertThat(SpoolNode.measureUsedBytes(cluster.getDirectory(0))).isEqualTo(usedBytes);
    }

    /** With a timeout of zero, each pending write is a stall. */
    @Test
    void aHeartbeatReportsStalledWritesUntilTheyEnd() {
        cluster.stopNode(0);
        SpoolNode node = cluster.startNode(0, Map.of("spool.disk-stall-timeout", "0s"));
        AtomicInteger writeCount = new AtomicInteger();
        waitUntil(() -> {
            CompletableFuture<SavedObject> write = CompletableFuture.supplyAsync(
                    () -> LARGE.write(cluster, writeCount.getAndIncrement()), Thread::startVirtualThread);
            boolean stalled = false;
            while (!stalled && !write.isDone()) {
                stalled = node.getStatus().disk().health() == DiskStatus.Health.WRITES_STALLED;
            }
            write.join();
            return stalled;
        });

        waitUntil(() -> node.getStatus().disk().health() == DiskStatus.Health.HEALTHY);
    }

    @Test
    void anEmptyDiskIsANewIncarnationThatAWriterReports() throws Exception {
        List<SpoolEndpoint> before = cluster.getEndpoints();
        SMALL.write(cluster, 0);
        cluster.stopNode(0);
        MoreFiles.deleteDirectoryContents(cluster.getDirectory(0));
        SpoolEndpoint after = cluster.startNode(0, Map.of()).getEndpoint();
        assertThat(after.incarnation()).isNotEqualTo(before.getFirst().incarnation());
        assertThat(listInventory(0, 1)).isEmpty();
        assertThat(SMALL.write(cluster.getClient(), 1, before.subList(0, 2)).replicas())
                .contains(after);
    }

    @Test
    void anOldDiskListsOnlyWhatItHas(@TempDir Path backup) throws Exception {
        SavedObject first = SMALL.write(cluster, 0);
        copyFiles(cluster.getDirectory(0), backup);
        SavedObject second = SMALL.write(cluster, 1);
        cluster.stopNode(0);
        MoreFiles.deleteDirectoryContents(cluster.getDirectory(0));
        copyFiles(backup, cluster.getDirectory(0));
        cluster.startNode(0, Map.of());
        assertThat(listInventory(0, 1)).containsExactly(first.attemptId());
        assertReadable(second, SMALL);
    }

    @Test
    void aNodeRestartsOverItsCapacityAndServesReads() {
        SavedObject object = LARGE.write(cluster, 0);
        cluster.stopNode(0);
        cluster.startNode(0, Map.of("spool.capacity", "1MB"));
        assertReadable(selectReplica(object, 0), LARGE);
        assertReplicated(SMALL.write(cluster, 1), SMALL, "spool1", "spool2");
    }

    @Test
    void ignoresAnOlderTermAlsoAfterARestart() throws InterruptedException {
        SavedObject object = SMALL.write(cluster, 0);
        listInventory(0, 5);
        cluster.stopNode(0);
        cluster.startNode(0, Map.of());
        cluster.sendCommand(0, new DeleteObjects(4, List.of(object.attemptId())));
        cluster.sendCommand(0, new EndQuery(4, QUERY_ID, List.of()));
        assertThat(listInventory(0, 5)).containsExactly(object.attemptId());
        // Only commands are fenced: this attempt is from term 1.
        assertReplicated(SMALL.write(cluster, 1), SMALL, "spool0", "spool1");
    }

    @Test
    void anEndedQueryKeepsItsResultWhichCanStillBeRepaired() throws InterruptedException {
        SMALL.write(cluster, 0);
        SavedObject result = SMALL.write(cluster, 1);
        for (int node = 0; node < 3; node++) {
            cluster.sendCommand(node, new EndQuery(1, QUERY_ID, List.of(result.attemptId())));
        }
        assertThat(listInventory(0, 1)).containsExactly(result.attemptId());
        cluster.sendCommand(2, new CopyObject(1, result, false));
        assertThat(cluster.takeReport(CopyFinished.class).copied()).isTrue();
        assertReadable(selectReplica(result, 2), SMALL);

        cluster.sendCommand(2, new EndQuery(1, QUERY_ID, List.of()));
        cluster.sendCommand(2, new EndQuery(1, QUERY_ID, List.of(result.attemptId())));
        cluster.sendCommand(2, new CopyObject(1, result, false));
        assertThat(cluster.takeReport(CopyFinished.class).copied()).isFalse();
    }

    @Test
    void repairLeavesSpaceForCompaction() throws InterruptedException {
        SavedObject object = SMALL.write(cluster, 0);
        cluster.startNode(3, Map.of("spool.capacity", getUsedBytes(0) + "B"));

        cluster.sendCommand(3, new CopyObject(1, object, false));

        assertThat(cluster.takeReport(CopyFinished.class).copied()).isFalse();
    }

    /** The limiter lets one second's bytes and one more chunk pass at once, so 25 MB at 8 MB/s take over 1.5 s. */
    @Test
    void repairIsRateLimited() throws InterruptedException {
        SavedObject object = LARGE.write(cluster, 0);
        cluster.startNode(3, Map.of("spool.repair-rate", "8MB"));
        long startNanos = System.nanoTime();
        cluster.sendCommand(3, new CopyObject(1, object, false));
        assertThat(cluster.takeReport(CopyFinished.class).copied()).isTrue();
        assertThat(System.nanoTime() - startNanos).isGreaterThan(1_400_000_000L);
    }

    /** At the repair rate, the copy would take hours. */
    @Test
    void urgentCopyIgnoresTheRepairRate() throws InterruptedException {
        SavedObject object = LARGE.write(cluster, 0);
        cluster.startNode(3, Map.of("spool.repair-rate", "1kB"));

        cluster.sendCommand(3, new CopyObject(1, object, true));

        assertThat(cluster.takeReport(CopyFinished.class).copied()).isTrue();
    }

    @Test
    void compactionFreesASegmentThatFewObjectsPin() throws Exception {
        List<SavedObject> objects =
                IntStream.range(0, 100).mapToObj(i -> SMALL.write(cluster, i)).toList();
        long objectBytes = getUsedBytes(0) / 100;
        cluster.sendCommand(
                0,
                new DeleteObjects(
                        1, objects.stream().skip(3).map(SavedObject::attemptId).toList()));
        waitUntil(() -> {
            assertReadable(selectReplica(objects.get(1), 0), SMALL);
            return getUsedBytes(0) == 3 * objectBytes;
        });
        cluster.stopNode(0);
        cluster.startNode(0, Map.of());
        assertThat(listInventory(0, 1))
                .containsExactlyInAnyOrder(createAttemptId(0), createAttemptId(1), createAttemptId(2));
        assertReadable(selectReplica(objects.get(2), 0), SMALL);
    }

    @Test
    void nearlyFullNodeCompactsAPartlyDeletedSegment() throws Exception {
        List<SavedObject> objects =
                IntStream.range(0, 10).mapToObj(i -> SMALL.write(cluster, i)).toList();
        long objectBytes = getUsedBytes(0) / 10;
        var _ = TestObject.generate(1, 1, 64, 100_000).write(cluster, 10);
        long usedBytes = getUsedBytes(0);
        cluster.stopNode(0);
        cluster.startNode(0, Map.of("spool.capacity", usedBytes * 11 / 10 + "B"));

        cluster.sendCommand(
                0,
                new DeleteObjects(
                        1, objects.stream().limit(3).map(SavedObject::attemptId).toList()));

        waitUntil(() -> getUsedBytes(0) == usedBytes - 3 * objectBytes);
        assertReadable(selectReplica(objects.getLast(), 0), SMALL);
    }

    /** Whatever happens to a segment's bytes, the node starts, and every object that it lists is intact. */
    @Test
    void recoverySurvivesMutatedSegments() throws Exception {
        List<SavedObject> objects = IntStream.range(0, 6)
                .mapToObj(i -> TestObject.generate(i, 1, 3, 40).write(cluster, i))
                .toList();
        cluster.stopNode(0);
        Path segment = findLargestFile(0);
        byte[] original = Files.readAllBytes(segment);
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            Files.write(segment, original);
            if (round % 4 == 0) {
                truncate(segment, random.nextInt(original.length));
            } else {
                flipBit(segment, random.nextInt(original.length));
            }
            cluster.startNode(0, Map.of("spool.compaction-delay", "1h"));
            List<AttemptId> inventory = listInventory(0, 1);
            assertThat(inventory).hasSizeLessThan(objects.size());
            for (AttemptId attemptId : inventory) {
                int index = attemptId.taskId().taskIndex();
                assertReadable(selectReplica(objects.get(index), 0), TestObject.generate(index, 1, 3, 40));
            }
            cluster.stopNode(0);
        }
    }

    @Test
    void aDamagedTermOrIdentityIsReplaced() throws Exception {
        SavedObject object = SMALL.write(cluster, 0);
        SpoolEndpoint endpoint = cluster.getNode(0).getEndpoint();
        listInventory(0, 1);
        cluster.stopNode(0);
        flipBit(cluster.getDirectory(0).resolve("term"), 0);
        assertThat(cluster.startNode(0, Map.of()).getEndpoint()).isEqualTo(endpoint);
        assertThat(listInventory(0, 1)).containsExactly(object.attemptId());

        cluster.stopNode(0);
        flipBit(cluster.getDirectory(0).resolve("identity"), "format=".length());
        assertThat(cluster.startNode(0, Map.of()).getEndpoint().incarnation()).isNotEqualTo(endpoint.incarnation());
        assertReadable(selectReplica(object, 0), SMALL);
    }

    @Test
    void aDirectoryOfAnotherVersionIsRefused() throws IOException {
        cluster.stopNode(0);
        Path identity = cluster.getDirectory(0).resolve("identity");
        Files.writeString(identity, "format=1\nincarnation=7\n");
        assertThatThrownBy(() -> cluster.startNode(0, Map.of())).hasMessageContaining("spool-storage version 1,");
        new ChecksummedFile(identity).write("format=99\nincarnation=7");
        assertThatThrownBy(() -> cluster.startNode(0, Map.of())).hasMessageContaining("spool-storage version 99,");
    }

    @Test
    void aDirectoryOfAnotherClusterIsRefused() {
        cluster.stopNode(0);

        assertThatThrownBy(() -> cluster.startNode(0, Map.of("node.cluster", "c2")))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("belongs to cluster c1");
    }

    @Test
    void theLogSequenceSurvivesARestart() throws IOException {
        cluster.sendCommand(0, new RecordLogSequence(2, 100, 7));
        cluster.sendCommand(0, new RecordLogSequence(2, 100, 8));
        Path termFile = cluster.getDirectory(0).resolve("term");
        Polling.requireWithin(
                Duration.ofSeconds(30),
                "the sequence is saved",
                () -> Files.readString(termFile).contains("08\n"));

        cluster.stopNode(0);

        assertThat(cluster.startNode(0, Map.of()).getStatus().logPosition()).isEqualTo(new LogPosition(100, 2, 8));
    }

    @Test
    void onlyALaterLogReplacesTheTermAndTheReplicas() throws InterruptedException {
        SavedObject object = SMALL.write(cluster, 0);
        cluster.sendCommand(0, new RecordLogSequence(5, 100, 7));
        cluster.sendCommand(0, new RecordLogSequence(9, 99, 70));
        cluster.sendCommand(0, new ReplaceLog(9, 99));
        assertThat(listInventory(0, 5)).containsExactly(object.attemptId());

        cluster.sendCommand(0, new ReplaceLog(1, 101));
        assertThat(listInventory(0, 1)).isEmpty();
    }

    /** The timeout includes the default {@code spool.file-reuse-time}. */
    @Test
    void filesOfDeletedObjectsDoNotStay() throws IOException {
        SavedObject object = LARGE.write(cluster, 0);
        Path file = findLargestFile(0);
        cluster.sendCommand(0, new DeleteObjects(1, List.of(object.attemptId())));
        Polling.requireWithin(
                Duration.ofSeconds(50),
                "the file is deleted, and not only renamed",
                () -> getUsedBytes(0) == 0
                        && Files.notExists(file)
                        && Arrays.stream(Objects.requireNonNull(
                                        cluster.getDirectory(0).toFile().list()))
                                .noneMatch(name -> name.endsWith(".free")));
        assertThat(Files.size(findLargestFile(0))).isLessThan(100);
    }

    @Test
    void filesOfDeletedObjectsDoNotStayWithoutReuse() throws IOException {
        cluster.stopNode(0);
        cluster.startNode(0, Map.of("spool.file-reuse-time", "0s"));
        SavedObject object = LARGE.write(cluster, 0);
        Path file = findLargestFile(0);
        cluster.sendCommand(0, new DeleteObjects(1, List.of(object.attemptId())));
        waitUntil(() -> getUsedBytes(0) == 0 && Files.notExists(file));
        assertThat(Files.size(findLargestFile(0))).isLessThan(100);
    }

    @Test
    void twoNodesCannotShareADirectory() {
        Map<String, String> properties =
                Map.of("node.data-directory", cluster.getDirectory(0).toString());
        assertThatThrownBy(() -> cluster.startNode(3, properties))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("Another node");
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : MoreFiles.listFiles(source)) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }
}
