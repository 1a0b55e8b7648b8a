package dev.bobbin.spool;

import static dev.bobbin.spool.TestCluster.waitUntil;
import static dev.bobbin.spool.TestObject.QUERY_ID;
import static dev.bobbin.spool.TestObject.createAttemptId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.spool.SpoolControlMessage.DeleteObjects;
import dev.bobbin.spool.SpoolControlMessage.EndQuery;
import dev.bobbin.spool.SpoolControlMessage.SetDraining;
import dev.bobbin.spool.client.CandidateSource;
import dev.bobbin.spool.client.ObjectWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteFaultTest extends SpoolTestBase {
    @Test
    void replacesAReplicaThatStopsInMidObject() {
        try (ObjectWriter writer = startWrite(cluster.getEndpoints())) {
            cluster.stopNode(0);
            assertReplicated(finishWrite(writer), LARGE, "spool1", "spool2");
        }
    }

    @Test
    void reportsANodeThatFailedButNotOneThatItSkippedForThat() {
        List<SpoolEndpoint> candidates = cluster.getEndpoints();
        cluster.stopNode(0);
        List<List<String>> reports = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < 5; taskIndex++) {
            try (ObjectWriter writer = cluster.getClient().createWriter(createAttemptId(taskIndex), candidates)) {
                SMALL.appendRuns(writer, 0, 2);
                assertReplicated(writer.seal(4).join(), SMALL, "spool1", "spool2");
                reports.add(writer.listFaultyNodeIds());
            }
        }
        assertThat(reports).startsWith(List.of("spool0")).contains(List.of());
    }

    @Test
    void replacesBothReplicasOneAfterTheOther() {
        cluster.startNode(3, Map.of());
        try (ObjectWriter writer = startWrite(cluster.getEndpoints())) {
            cluster.stopNode(0);
            LARGE.appendRuns(writer, 6, 12);
            cluster.stopNode(1);
            assertReplicated(writer.seal(4).join(), LARGE, "spool2", "spool3");
        }
    }

    @Test
    void replacesASilentReplicaWhichThenDiscardsItsPart() throws IOException {
        try (TcpProxy proxy = new TcpProxy(cluster.getNode(0).getEndpoint());
                ObjectWriter writer = startWrite(replaceFirst(proxy))) {
            proxy.pause();
            assertReplicated(finishWrite(writer), LARGE, "spool1", "spool2");
            proxy.resume();
            waitUntil(() -> getUsedBytes(0) == 0);
        }
    }

    @Test
    void replacesAReplicaThatMakesProgressButStaysSlow() throws IOException {
        // The client learns the normal chunk time from the other two nodes.
        LARGE.write(cluster.getClient(), 1, cluster.getEndpoints().subList(1, 3));
        try (TcpProxy proxy = new TcpProxy(cluster.getNode(0).getEndpoint())) {
            proxy.setDelay(Duration.ofMillis(45));
            assertReplicated(LARGE.write(cluster.getClient(), 0, replaceFirst(proxy)), LARGE, "spool1", "spool2");
        }
    }

    @Test
    void keepsASlowReplicaIfTheOnlySpareSharesTheRackOfTheOtherReplica() throws IOException {
        cluster.stopNode(2);
        cluster.startNode(2, Map.of("node.rack", "r1"));
        LARGE.write(cluster.getClient(), 1, cluster.getEndpoints().subList(1, 3));
        try (TcpProxy proxy = new TcpProxy(cluster.getNode(0).getEndpoint())) {
            proxy.setDelay(Duration.ofMillis(15));
            try (ObjectWriter writer = startWrite(replaceFirst(proxy))) {
                assertThat(writer.seal(4).join().replicas())
                        .extracting(SpoolEndpoint::rack)
                        .containsExactlyInAnyOrder("r0", "r1");
            }
        }
    }

    @Test
    void hedgedWriteNeedsAnyTwoOfThreeNodes() throws IOException {
        try (TcpProxy first = new TcpProxy(cluster.getNode(0).getEndpoint());
                TcpProxy third = new TcpProxy(cluster.getNode(2).getEndpoint());
                ObjectWriter writer = cluster.getClient()
                        .createWriter(
                                TestObject.createAttemptId(0),
                                List.of(first.getEndpoint(), cluster.getNode(1).getEndpoint(), third.getEndpoint()))) {
            first.pause();
            third.pause();
            writer.enableHedging();
            SMALL.appendRuns(writer, 0, 2);
            CompletableFuture<SavedObject> sealed = writer.seal(4);
            waitUntil(() -> getUsedBytes(1) > 0);
            assertThat(sealed).failsWithin(Duration.ofMillis(100)).withThrowableOfType(TimeoutException.class);

            third.resume();

            assertReplicated(sealed.join(), SMALL, "spool1", "spool2");
            // A replacement, unlike a hedge, would have made the first node suspect.
            first.resume();
            try (ObjectWriter next =
                    cluster.getClient().createWriter(TestObject.createAttemptId(1), replaceFirst(first))) {
                SMALL.appendRuns(next, 0, 2);
                assertReplicated(next.seal(4).join(), SMALL, "spool0", "spool1");
            }
        }
    }

    @Test
    void returnsToANodeWhoseConnectionWasCutWhenThereIsNoOther() throws IOException {
        try (TcpProxy proxy = new TcpProxy(cluster.getNode(0).getEndpoint());
                ObjectWriter writer = startWrite(replaceFirst(proxy).subList(0, 2))) {
            proxy.closeConnections();
            assertReplicated(finishWrite(writer), LARGE, "spool0", "spool1");
        }
    }

    @Test
    void failsWhenOnlyOneNodeIsLeftInMidObject() {
        cluster.startNode(3, Map.of());
        try (ObjectWriter writer = startWrite(cluster.getEndpoints())) {
            cluster.stopNodes(2, 0, 1);
            assertFails(() -> finishWrite(writer), SpoolErrorCode.SPOOL_WRITE_FAILED);
        }
    }

    @Test
    void neverSavesOnOneNode() {
        List<SpoolEndpoint> candidates = cluster.getEndpoints();
        cluster.stopNodes(0, 2);
        assertFails(() -> SMALL.write(cluster.getClient(), 0, candidates), SpoolErrorCode.SPOOL_WRITE_FAILED);
        SpoolEndpoint survivor = candidates.get(1);
        SpoolEndpoint alias = new SpoolEndpoint("spool0", 1, "r0", survivor.address());
        assertFails(
                () -> SMALL.write(cluster.getClient(), 1, List.of(survivor, alias)), SpoolErrorCode.SPOOL_WRITE_FAILED);
    }

    @Test
    void prefersAReplacementOnAnotherRack() {
        cluster.stopNode(2);
        cluster.startNode(2, Map.of("node.rack", "r1"));
        cluster.startNode(3, Map.of());
        List<SpoolEndpoint> candidates = cluster.getEndpoints();
        cluster.stopNode(0);
        assertReplicated(SMALL.write(cluster.getClient(), 0, candidates), SMALL, "spool1", "spool3");
    }

    @Test
    void aRepeatedWriteKeepsTheSealedReplica() {
        SavedObject first = SMALL.write(cluster, 0);
        assertThat(SMALL.write(cluster, 0)).isEqualTo(first);
        assertFails(() -> LARGE.write(cluster, 0), SpoolErrorCode.SPOOL_WRITE_FAILED);
        assertReplicated(first, SMALL, "spool0", "spool1");
    }

    @Test
    void aClosedWriterLeavesNothing() {
        startWrite(cluster.getEndpoints()).close();
        waitUntil(() -> getUsedBytes(0) == 0 && getUsedBytes(1) == 0);
    }

    @Test
    void refusesLateWritersOfDeletedObjectsAndEndedQueries() throws InterruptedException {
        try (ObjectWriter writer = startWrite(cluster.getEndpoints())) {
            for (int node = 0; node < 3; node++) {
                cluster.sendCommand(node, new DeleteObjects(1, List.of(createAttemptId(0), createAttemptId(1))));
                assertThat(listInventory(node, 1)).isEmpty();
            }
            assertFails(() -> finishWrite(writer), SpoolErrorCode.SPOOL_WRITE_REFUSED);
        }
        assertFails(() -> SMALL.write(cluster, 1), SpoolErrorCode.SPOOL_WRITE_REFUSED);
        SMALL.write(cluster, 2);
        for (int node = 0; node < 3; node++) {
            cluster.sendCommand(node, new EndQuery(1, QUERY_ID, List.of()));
            assertThat(listInventory(node, 1)).isEmpty();
        }
        assertFails(() -> SMALL.write(cluster, 3), SpoolErrorCode.SPOOL_WRITE_REFUSED);
        waitUntil(() -> getUsedBytes(0) == 0 && getUsedBytes(1) == 0 && getUsedBytes(2) == 0);
    }

    @Test
    void aDrainingNodeFinishesOpenWritesAndRefusesNewOnes() throws InterruptedException {
        try (ObjectWriter writer = startWrite(cluster.getEndpoints())) {
            cluster.sendCommand(0, new SetDraining(1, true));
            listInventory(0, 1);
            assertReplicated(SMALL.write(cluster, 1), SMALL, "spool1", "spool2");
            assertReplicated(finishWrite(writer), LARGE, "spool0", "spool1");
        }
    }

    @Test
    void movesOffAFullNodeAndNamesTheBytesWhenAllAreFull() {
        cluster.stopNode(0);
        cluster.startNode(0, Map.of("spool.capacity", "15MB"));
        assertReplicated(LARGE.write(cluster, 0), LARGE, "spool1", "spool2");
        List<SpoolEndpoint> candidates = cluster.getEndpoints().subList(0, 2);
        assertFails(() -> LARGE.write(cluster.getClient(), 1, candidates), SpoolErrorCode.SPOOL_FULL);
        waitUntil(() -> getUsedBytes(0) == 0);
        assertReplicated(SMALL.write(cluster.getClient(), 2, candidates), SMALL, "spool0", "spool1");
    }

    @Test
    void aWriteThatFillsBothNodesWaitsAndContinuesOnNewOnes() throws InterruptedException {
        cluster.stopNodes(0, 1);
        List<SpoolEndpoint> smallNodes = Stream.of(0, 1)
                .map(index -> cluster.startNode(index, Map.of("spool.capacity", "15MB"))
                        .getEndpoint())
                .toList();
        CountDownLatch requested = new CountDownLatch(1);
        CompletableFuture<List<SpoolEndpoint>> newNodes = new CompletableFuture<>();
        try (ObjectWriter writer = cluster.getClient().createWriter(createAttemptId(0), smallNodes, _ -> {
            requested.countDown();
            return newNodes;
        })) {
            LARGE.appendRuns(writer, 0, 6);
            CompletableFuture<SavedObject> saved = CompletableFuture.supplyAsync(() -> finishWrite(writer));
            requested.await();
            waitUntil(() -> getUsedBytes(0) == 0 || getUsedBytes(1) == 0);
            assertThat(saved).isNotDone();
            cluster.startNode(3, Map.of());
            newNodes.complete(cluster.getEndpoints().subList(2, 4));

            assertReplicated(saved.join(), LARGE, "spool2", "spool3");
            waitUntil(() -> getUsedBytes(0) == 0 && getUsedBytes(1) == 0);
        }
    }

    @Test
    void aWriteWhoseNewCandidatesAreUnreachableNoLongerWaitsForSpace() {
        cluster.stopNode(0);
        cluster.startNode(0, Map.of("spool.capacity", "15MB"));
        List<SpoolEndpoint> nodes = cluster.getEndpoints();
        cluster.stopNode(2);
        AtomicInteger requestCount = new AtomicInteger();
        CandidateSource source = _ -> CompletableFuture.completedFuture(
                requestCount.incrementAndGet() == 1 ? nodes.subList(1, 3) : List.of());
        try (ObjectWriter writer = cluster.getClient().createWriter(createAttemptId(0), nodes.subList(0, 2), source)) {
            assertFails(
                    () -> {
                        LARGE.appendRuns(writer, 0, 6);
                        finishWrite(writer);
                    },
                    SpoolErrorCode.SPOOL_WRITE_FAILED);
        }
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void aNodeWhoseDiskKeepsFailingDrainsItself() throws IOException {
        Files.move(cluster.getDirectory(0), cluster.getDirectory(0).resolveSibling("detached"));
        List<SpoolEndpoint> candidates = cluster.getEndpoints().subList(0, 2);
        for (int index = 0; index < 2; index++) {
            assertThat(cluster.getNode(0).getStatus().draining()).isFalse();
            int taskIndex = index;
            assertFails(
                    () -> LARGE.write(cluster.getClient(), taskIndex, candidates), SpoolErrorCode.SPOOL_WRITE_FAILED);
        }
        assertThat(cluster.getNode(0).getStatus().draining()).isTrue();
        assertReplicated(LARGE.write(cluster, 2), LARGE, "spool1", "spool2");
    }

    @Test
    void aSmallQueryCanWriteToANodeThatALargeOneHasFilled() {
        cluster.stopNode(0);
        cluster.startNode(0, Map.of("spool.capacity", "40MB"));
        List<SpoolEndpoint> candidates = cluster.getEndpoints().subList(0, 2);
        TestObject content = TestObject.generate(3, 1, 1, 900_000);
        assertFails(
                () -> IntStream.range(0, 100).forEach(index -> content.write(cluster.getClient(), index, candidates)),
                SpoolErrorCode.SPOOL_FULL);
        AttemptId otherQuery = new AttemptId(new TaskId(new QueryId("q2_c1"), 0, 0), 0, 1, 0);
        try (ObjectWriter writer = cluster.getClient().createWriter(otherQuery, candidates)) {
            content.appendRuns(writer, 0, 1);
            assertReplicated(writer.seal(1).join(), content, "spool0", "spool1");
        }
    }

    /** Writes half of the large object, so that both replicas have a prefix that the writer no longer holds. */
    private ObjectWriter startWrite(List<SpoolEndpoint> candidates) {
        ObjectWriter writer = cluster.getClient().createWriter(createAttemptId(0), candidates);
        LARGE.appendRuns(writer, 0, 6);
        return writer;
    }

    private static SavedObject finishWrite(ObjectWriter writer) {
        LARGE.appendRuns(writer, 6, 12);
        return writer.seal(4).join();
    }

    private List<SpoolEndpoint> replaceFirst(TcpProxy proxy) {
        List<SpoolEndpoint> candidates = new ArrayList<>(cluster.getEndpoints());
        candidates.set(0, proxy.getEndpoint());
        return candidates;
    }
}
