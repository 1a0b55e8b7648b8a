package dev.bobbin.testing.cluster;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static dev.bobbin.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.testing.ClusterObserver;
import dev.bobbin.testing.HeldQuery;
import dev.bobbin.testing.ProcessCluster;
import java.io.File;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Writes a table in tasks of several morsels while real processes fail. The other fault tests have one morsel in each task. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MorselFaultIT {
    /** The floating-point sum and the arbitrary value differ unless the rows keep their order. */
    private static final String ROWS = """
            SELECT l_partkey, sum(l_extendedprice * sqrt(l_quantity)) amount, any_value(l_orderkey) order_key
            FROM tpch.sf1.lineitem GROUP BY 1""";

    @Test
    void tableHasTheFailureFreeRowsAndNoOtherFiles(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(
                        directory,
                        "--worker-threads=4",
                        "--set=fault-injection.task-straggler-rate=0.1",
                        "--set=query.clean-up-delay=1s",
                        "--set=worker.drain-timeout=2s",
                        HeldQuery.createHoldOption(directory));
                ClusterObserver observer = new ClusterObserver(cluster, FIRST_CLUSTER)) {
            observer.awaitHealthy();
            try (HeldQuery expected = HeldQuery.start(
                    cluster, observer, List.of("CREATE SCHEMA iceberg.s", createWriteSql("expected")))) {
                expected.release();
            }

            String queryId;
            try (HeldQuery write = HeldQuery.start(cluster, observer, List.of(createWriteSql("actual")))) {
                queryId = write.getQueryId();
                LocalNode busyWorker = cluster.getNode(HeldQuery.findHeldAttempts(write.awaitReport(
                                "an attempt is held",
                                report -> !HeldQuery.findHeldAttempts(report).isEmpty()))
                        .getFirst()
                        .workerId());
                cluster.kill(busyWorker);
                cluster.kill(cluster.getNodes(Role.SPOOL));
                for (LocalNode node : cluster.getNodes(Role.SPOOL)) {
                    cluster.restartWithEmptyDisk(node);
                }
                write.close();
                cluster.restart(cluster.getNodes(Role.WORKER).stream()
                        .filter(node -> node.getProcess().isAlive())
                        .findFirst()
                        .orElseThrow());
                write.awaitRows();
            }

            String checksumSql = "SELECT count(*), checksum(ROW(l_partkey, amount, order_key)) FROM iceberg.s.";
            assertThat(cluster.query(checksumSql + "actual"))
                    .usingRecursiveComparison()
                    .isEqualTo(cluster.query(checksumSql + "expected"));
            String attemptsSql =
                    "SELECT count(*) FROM system.runtime.task_attempts WHERE query_id = '%s' AND morsel_count > 1 AND "
                            .formatted(queryId);
            assertThat(fetchCount(cluster, attemptsSql + "state = 'SAVED' AND generation > 0"))
                    .as("recomputed tasks")
                    .isPositive();
            long fileCount = fetchCount(cluster, "SELECT count(*) FROM iceberg.s.\"actual$files\"");
            waitUntil("only the committed files remain", () -> countDataFiles(directory, "actual") == fileCount);
        }
    }

    /** With {@code EXPLAIN ANALYZE} the write has rows, which {@link HeldQuery} needs. */
    private static String createWriteSql(String table) {
        return "EXPLAIN ANALYZE CREATE TABLE iceberg.s.%s WITH (partitioning = ARRAY['bucket(l_partkey, 24)']) AS %s"
                .formatted(table, ROWS);
    }

    private static long fetchCount(ProcessCluster cluster, String sql) throws SQLException {
        return (Long) cluster.query(sql).getFirst().getFirst();
    }

    private static long countDataFiles(Path directory, String table) {
        return Streams.stream(Files.fileTraverser()
                        .breadthFirst(directory.resolve("warehouse").toFile()))
                .map(File::toString)
                .filter(file -> file.contains("/" + table + "-") && file.endsWith(".parquet"))
                .count();
    }
}
