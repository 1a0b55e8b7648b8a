package dev.bobbin.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement whose planning allocates without a limit fails, and leaves a majority of the coordinators. Nothing restarts them meanwhile. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoordinatorHeapIT {
    private ProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = ProcessCluster.start(
                directory,
                "--workers=1",
                "--worker-memory=512MB",
                "--set=jvm.options.coordinator=-Xmx1g",
                "--set=catalog.defect.type=" + AllocatingConnector.TYPE);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"job_thread.\"2000000000\"", "other_thread.\"600000000\""})
    void largeArrayStopsNoCoordinator(String table) throws SQLException {
        assertFailsAlone(table);

        assertThat(listRunningCoordinators()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"job_thread.\"1000\"", "other_thread.\"1000\""})
    void exhaustedHeapStopsOnlyOneCoordinator(String table) throws SQLException, IOException {
        assertFailsAlone(table);
        ProcessCluster.waitUntil(
                "a coordinator has exited", () -> listRunningCoordinators().size() < 3);

        assertThat(cluster.query("SELECT count(*) FROM tpch.tiny.nation")).containsExactly(List.of(25L));
        assertThat(listRunningCoordinators()).hasSize(2);
        cluster.restartDeadNodes();
    }

    private void assertFailsAlone(String table) throws SQLException {
        assertThatThrownBy(() -> cluster.query("SELECT * FROM defect." + table))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getErrorCode())
                                .as(e.getMessage())
                                .isEqualTo(StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES.getNumber()));
        assertThat(cluster.query("SELECT count(*) FROM tpch.tiny.nation")).containsExactly(List.of(25L));
    }

    private List<LocalNode> listRunningCoordinators() {
        return cluster.getNodes(Role.COORDINATOR).stream()
                .filter(node -> node.getProcess().isAlive())
                .toList();
    }
}
