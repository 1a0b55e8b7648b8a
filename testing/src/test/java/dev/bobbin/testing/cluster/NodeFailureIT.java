package dev.bobbin.testing.cluster;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static dev.bobbin.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.coordinator.api.AttemptState;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.testing.ClusterObserver.Attempt;
import dev.bobbin.testing.ClusterObserver.QueryReport;
import dev.bobbin.testing.HeldQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The stock JDBC driver gets the failure-free rows while real processes fail in mid-query. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NodeFailureIT extends ClusterTestBase {
    @Override
    List<String> getOptions() {
        return List.of("--set=query.result-retention=20s", "--set=spool.compaction-delay=1s");
    }

    @Test
    void aKilledWorkerCostsOnlyItsRunningAttempts() throws Exception {
        QueryReport report = startHeldQuery()
                .awaitReport(
                        "a worker has saved a task and runs another",
                        held -> findBusyWorker(held).isPresent());
        cluster.kill(cluster.getNode(findBusyWorker(report).orElseThrow()));

        finishQueryWithoutRecomputation();
        assertThat(countAttempts("state = 'FAILED' AND error_code = 'WORKER_LOST'"))
                .isPositive();
        assertThat(countAttempts("""
                        started > (SELECT min(saved.ended) FROM task_attempts saved
                                   WHERE saved.task_id = a.task_id AND saved.state = 'SAVED')"""))
                .as("attempts that started after their task was saved")
                .isZero();
    }

    @Test
    void terminationNoticesCostNoRetryAndNoRecomputation() throws Exception {
        startHeldQuery();

        for (LocalNode node : cluster.getNodes(Role.SPOOL)) {
            cluster.restartWithEmptyDisk(node);
        }
        cluster.restart(cluster.getNodes(Role.WORKER).getFirst());

        finishQueryWithoutRecomputation();
        assertThat(getStatistic("failed_attempt_count")).isZero();
    }

    @Test
    void aPausedSpoolNodeRecomputesNothing() throws Exception {
        LocalNode node = cluster.getNodes(Role.SPOOL).getFirst();
        startHeldQuery();
        cluster.pause(node);
        try {
            finishQueryWithoutRecomputation();
        } finally {
            cluster.resume(node);
        }
    }

    @Test
    void aSpoolNodeReturnsWithAnEmptyDisk() throws Exception {
        LocalNode node = cluster.getNodes(Role.SPOOL).getLast();
        startHeldQuery();
        cluster.kill(node);
        cluster.restartWithEmptyDisk(node);
        finishQueryWithoutRecomputation();
    }

    @Test
    void allSpoolNodesReturnWithTheirDisks() throws Exception {
        startHeldQuery();
        cluster.kill(cluster.getNodes(Role.SPOOL));
        cluster.restartDeadNodes();
        finishQueryWithoutRecomputation();
    }

    @Test
    void corruptReplicasAreReadAround() throws Exception {
        LocalNode node = cluster.getNodes(Role.SPOOL).getFirst();
        startHeldQuery();
        for (Path file : MoreFiles.listFiles(node.getDataDirectory())) {
            if (List.of("object", "shared").contains(MoreFiles.getFileExtension(file))) {
                corruptFile(file);
            }
        }
        finishQueryWithoutRecomputation();
        waitUntil("the node discards a corrupt replica", () -> readLog(node).contains("Discarding the replica"));
    }

    @Test
    void aKilledLeaderAndGatewayAreOnlyADelay() throws Exception {
        startHeldQuery();
        ClusterStatus before = cluster.awaitLeaderStatus(FIRST_CLUSTER);
        cluster.kill(List.of(
                cluster.getNode(before.nodeId()), cluster.getNodes(Role.GATEWAY).getFirst()));
        finishQueryWithoutRecomputation();
        assertThat(cluster.awaitLeaderStatus(FIRST_CLUSTER).term()).isGreaterThan(before.term());
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void theSpoolIsEmptyOnceTheResultsHaveExpired() throws Exception {
        startHeldQuery();
        finishQueryWithoutRecomputation();
        waitUntil("the spool is empty", () -> cluster.measureSpoolBytes() == 0);
    }

    private static Optional<String> findBusyWorker(QueryReport report) {
        return HeldQuery.findHeldAttempts(report).stream()
                .map(Attempt::workerId)
                .filter(workerId -> report.attempts().stream()
                        .anyMatch(attempt -> attempt.state() == AttemptState.SAVED
                                && attempt.workerId().equals(workerId)))
                .findFirst();
    }

    /** Overwrites four bytes every 64 KiB. */
    private static void corruptFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (long position = 1000; position + Integer.BYTES <= channel.size(); position += 64 << 10) {
                channel.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, 0x5a5a_a5a5), position);
            }
        } catch (NoSuchFileException deletedMeanwhile) {
            // The file held the objects of an earlier query.
        }
    }
}
