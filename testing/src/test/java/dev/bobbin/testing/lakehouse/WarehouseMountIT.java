package dev.bobbin.testing.lakehouse;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.testing.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WarehouseMountIT {
    @Test
    void coordinatorsThatStartBeforeTheMountDoNotForkTheCatalog(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.start(directory, "--workers=1", "--spool-nodes=2")) {
            executeSql(cluster, "CREATE SCHEMA iceberg.s");
            executeSql(cluster, "CREATE TABLE iceberg.s.t AS SELECT 1 AS x");
            List<LocalNode> coordinators = cluster.getNodes(Role.COORDINATOR);
            cluster.kill(coordinators);
            Path warehouse = directory.resolve("warehouse");
            Path unmounted = Files.move(warehouse, directory.resolve("unmounted"));
            Files.createDirectory(warehouse);
            cluster.restartDeadNodes();
            cluster.awaitLeader(FIRST_CLUSTER);

            for (String sql : List.of("SHOW SCHEMAS FROM iceberg", "CREATE SCHEMA IF NOT EXISTS iceberg.s")) {
                assertThatThrownBy(() -> executeSql(cluster, sql)).hasMessageContaining("does not see the warehouse");
            }
            Files.delete(warehouse);
            Files.move(unmounted, warehouse);
            assertThat(cluster.query("SELECT x FROM iceberg.s.t")).containsExactly(List.of(1));
        }
    }

    private static void executeSql(ProcessCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect("iceberg", "s");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
