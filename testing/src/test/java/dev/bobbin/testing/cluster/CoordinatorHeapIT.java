package dev.bobbin.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.testing.ClusterObserver;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testing.HeldQuery;
import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement whose planning or commit allocates without a limit fails, and leaves all coordinators. No other process restarts them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoordinatorHeapIT {
    private static final String RUNNING_QUERY =
            "SELECT sum(n) FROM (SELECT o_custkey, count(*) AS n FROM tpch.sf1.orders GROUP BY 1)";

    private ProcessCluster cluster;
    private ClusterObserver observer;
    private Path markerFile;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        markerFile = directory.resolve("heap-is-held");
        cluster = ProcessCluster.start(
                directory,
                "--workers=1",
                "--worker-memory=512MB",
                "--set=jvm.options.coordinator=-Xmx1g -D%s=%s"
                        .formatted(AllocatingConnector.MARKER_FILE_PROPERTY, markerFile),
                "--set=catalog.defect.type=" + AllocatingConnector.TYPE,
                HeldQuery.createHoldOption(directory));
        observer = new ClusterObserver(cluster, ProcessCluster.FIRST_CLUSTER);
    }

    @AfterAll
    void stopCluster() {
        observer.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"job_thread.\"2000000000\"", "other_thread.\"600000000\""})
    void largeArrayStopsNoCoordinator(String table) throws SQLException {
        long restartCount = cluster.countHeapRestarts();

        assertFailsAlone("SELECT * FROM defect." + table, StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES);

        assertThat(listRunningCoordinators()).hasSize(3);
        assertThat(cluster.countHeapRestarts()).isEqualTo(restartCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"job_thread", "other_thread", "leak"})
    void planningThatExhaustsTheHeapLeavesAllCoordinators(String schema) throws SQLException, IOException {
        assertCoordinatorsReturn(
                "SELECT * FROM defect.%s.\"1000\"".formatted(schema), StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"permitted", "uncaught"})
    void permittedCommitThatExhaustsTheHeapLeavesAllCoordinators(String schema) throws SQLException, IOException {
        assertCoordinatorsReturn("CREATE SCHEMA defect." + schema, CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN);
    }

    /** {@link HeapFailoverIT} has the cases in which the leader can log the failure. */
    @Test
    @ExpectedFailure("one-statement-takes-the-majority")
    void commitThatNeverGetsTheErrorRestartsOnlyOneCoordinator() throws SQLException, IOException {
        long restartCount = cluster.countHeapRestarts();

        permittedCommitThatExhaustsTheHeapLeavesAllCoordinators("uncaught");

        assertThat(cluster.countHeapRestarts() - restartCount).isOne();
    }

    @Test
    void clusterThatLacksAStandbyRegainsItsLeader() throws SQLException, IOException {
        LocalNode leader = cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER);
        cluster.kill(cluster.getNodes(Role.COORDINATOR).stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow());
        long restartCount = cluster.countHeapRestarts();
        Map<LocalNode, Long> restartCounts = countRestartsByCoordinator();
        try {
            assertFailsAlone(
                    "SELECT * FROM defect.job_thread.\"1000\"", StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES);
            ProcessCluster.waitUntil("a coordinator has restarted", () -> cluster.countHeapRestarts() > restartCount);

            assertThat(cluster.query("SELECT count(*) FROM tpch.tiny.nation")).containsExactly(List.of(25L));
        } finally {
            cluster.restartDeadNodes();
            awaitAllCoordinators();
        }
        assertEachRestartedAtMostOnce(restartCounts);
    }

    @Test
    void planningSurvivesTheKillOfALeaderWhoseHeapIsNearlyFull() throws Exception {
        FutureTask<List<List<Object>>> tables = new FutureTask<>(() -> cluster.query("SHOW TABLES FROM defect.large"));
        Thread.startVirtualThread(tables);
        ProcessCluster.waitUntil("the heap is nearly full", () -> Files.exists(markerFile));

        cluster.kill(cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER));

        try {
            assertThat(tables.get()).containsExactly(List.of("listed"));
        } finally {
            cluster.restartDeadNodes();
        }
    }

    private void assertCoordinatorsReturn(String sql, ErrorCode expectedCode) throws SQLException, IOException {
        Map<LocalNode, Long> restartCounts = countRestartsByCoordinator();

        try (HeldQuery running = HeldQuery.start(cluster, observer, List.of(RUNNING_QUERY))) {
            assertFails(sql, expectedCode);
            ProcessCluster.waitUntil(
                    "a coordinator has restarted",
                    () -> !countRestartsByCoordinator().equals(restartCounts));
            awaitAllCoordinators();

            assertThat(running.release()).containsExactly(List.of(1_500_000L));
        }
        assertThat(cluster.query("SELECT count(*) FROM tpch.tiny.nation")).containsExactly(List.of(25L));
        assertEachRestartedAtMostOnce(restartCounts);
    }

    private Map<LocalNode, Long> countRestartsByCoordinator() {
        return Maps.toMap(cluster.getNodes(Role.COORDINATOR), ProcessCluster::countHeapRestarts);
    }

    private void assertEachRestartedAtMostOnce(Map<LocalNode, Long> earlierCounts) {
        earlierCounts.forEach((node, count) ->
                assertThat(ProcessCluster.countHeapRestarts(node)).as(node.id()).isLessThanOrEqualTo(count + 1));
    }

    private void assertFails(String sql, ErrorCode expectedCode) {
        assertThatThrownBy(() -> cluster.query(sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(expectedCode.getNumber()));
    }

    private void awaitAllCoordinators() {
        ProcessCluster.waitUntil(
                "all coordinators run and vote",
                () -> listRunningCoordinators().size() == 3
                        && cluster.getNodes(Role.COORDINATOR).stream().allMatch(CoordinatorHeapIT::isVoting));
    }

    /** A deposed leader can still fill its heap with small arrays after the query has failed. It votes again only after its restart. */
    private static boolean isVoting(LocalNode node) {
        String log = ProcessCluster.readLog(node);
        int restartIndex = log.lastIndexOf("Restarting due to");
        return restartIndex >= log.lastIndexOf(AllocatingConnector.DEFECT_MESSAGE_FORMAT.formatted(1000))
                && restartIndex < log.lastIndexOf("takes part in Raft");
    }

    private void assertFailsAlone(String sql, ErrorCode expectedCode) throws SQLException {
        assertFails(sql, expectedCode);
        assertThat(cluster.query("SELECT count(*) FROM tpch.tiny.nation")).containsExactly(List.of(25L));
    }

    private List<LocalNode> listRunningCoordinators() {
        return cluster.getNodes(Role.COORDINATOR).stream()
                .filter(node -> node.getProcess().isAlive())
                .toList();
    }
}
