package dev.bobbin.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Memory that no operator counts and no eviction frees fails no other query, even on the only worker. No other process restarts that. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerHeapIT {
    private ProcessCluster cluster;
    private Path markerPrefix;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        markerPrefix = directory.resolve("filled-by-");
        cluster = ProcessCluster.start(
                directory,
                "--workers=1",
                "--worker-memory=1GB",
                "--set=jvm.options.worker=-D%s=%s".formatted(AllocatingConnector.MARKER_FILE_PROPERTY, markerPrefix),
                "--set=catalog.defect.type=" + AllocatingConnector.TYPE);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"leak", "stuck"})
    void querySurvivesAHeapThatAnotherQueryHasFilled(String table) throws Exception {
        long restartCount = cluster.countHeapRestarts();
        FutureTask<List<List<Object>>> defective =
                new FutureTask<>(() -> cluster.query("SELECT x FROM defect.worker." + table));
        Thread.startVirtualThread(defective);
        ProcessCluster.waitUntil("the heap is full", () -> Files.exists(Path.of(markerPrefix + table)));

        assertThat(cluster.query("SELECT count(DISTINCT l_comment) > 0, count(*) FROM tpch.tiny.lineitem"))
                .containsExactly(List.of(true, 60_175L));

        assertThat(defective.get()).containsExactly(List.of("row"));
        assertThat(cluster.countHeapRestarts()).isEqualTo(restartCount + 1);
    }
}
