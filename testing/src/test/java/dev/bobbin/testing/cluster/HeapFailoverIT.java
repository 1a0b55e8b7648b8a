package dev.bobbin.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A statement that exhausts the leader's heap costs one failover if the leader can log its failure. The election timeout exceeds the pauses of the full collections, whose
 * length depends on the machine's load. {@link CoordinatorHeapIT} has the default.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HeapFailoverIT {
    private ProcessCluster cluster;
    private Path markerFile;

    @BeforeEach
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        markerFile = directory.resolve("planning-has-begun");
        cluster = ProcessCluster.start(
                directory,
                "--workers=1",
                "--worker-memory=512MB",
                "--set=jvm.options.coordinator=-Xmx1g -D%s=%s"
                        .formatted(AllocatingConnector.MARKER_FILE_PROPERTY, markerFile),
                "--set=coordinator.election-timeout=20s",
                "--set=catalog.defect.type=" + AllocatingConnector.TYPE);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"last_array", "last_array_of_other_thread"})
    void planningThatExhaustsTheHeapRestartsOnlyOneCoordinator(String schema) throws SQLException {
        assertOneRestart(schema);
    }

    @Test
    @ExpectedFailure("one-statement-takes-the-majority")
    void unrelatedPlanningThatGetsTheErrorTooSucceedsOnTheNextLeader() throws SQLException {
        FutureTask<List<List<Object>>> tables = new FutureTask<>(() -> cluster.query("SHOW TABLES FROM defect.slow"));
        Thread.startVirtualThread(tables);
        ProcessCluster.waitUntil("the unrelated planning has begun", () -> Files.exists(markerFile));

        assertOneRestart("last_array");

        assertThat(tables).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(List.of(List.of("listed")));
    }

    private void assertOneRestart(String schema) throws SQLException {
        assertThatThrownBy(() -> cluster.query("SELECT * FROM defect.%s.\"0\"".formatted(schema)))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getErrorCode())
                                .as(e.getMessage())
                                .isEqualTo(StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES.getNumber()));
        ProcessCluster.waitUntil("a coordinator has restarted", () -> cluster.countHeapRestarts() > 0);

        assertThat(cluster.query("SELECT count(*) FROM tpch.tiny.nation")).containsExactly(List.of(25L));
        assertThat(cluster.countHeapRestarts()).isOne();
    }
}
