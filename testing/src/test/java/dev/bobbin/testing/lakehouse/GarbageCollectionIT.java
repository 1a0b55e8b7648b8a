package dev.bobbin.testing.lakehouse;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import dev.bobbin.cli.warehouse.ClaimWarehouseCommand;
import dev.bobbin.connectors.iceberg.deletion.StorageClaims;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.testing.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GarbageCollectionIT {
    /** {@code iceberg} has the default retention and a claim from the start. {@code adopted} has neither. */
    @Test
    void claimsAndGarbageOutliveAFailoverAndAnEmptiedCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path state = directory.resolve("state");
        Path adoptedSchema = Files.createDirectories(directory.resolve("adopted/s"));
        String[] options = {
            "--workers=1",
            "--spool-nodes=2",
            "--set=catalog.adopted.type=iceberg",
            "--set=catalog.adopted.location=" + adoptedSchema.getParent(),
            "--set=catalog.adopted.garbage-retention=0s"
        };
        try (ProcessCluster cluster = ProcessCluster.start(state, options)) {
            for (String catalog : List.of("iceberg", "adopted")) {
                executeSql(cluster, "CREATE SCHEMA %s.s".formatted(catalog));
                executeSql(cluster, "CREATE TABLE %s.s.t AS SELECT 1 AS x".formatted(catalog));
            }
            assertThat(executeSql(cluster, "DROP TABLE iceberg.s.t")).isEmpty();
            assertThat(executeSql(cluster, "DROP TABLE adopted.s.t")).contains("has not claimed");
            assertThat(cluster.query(
                            "SELECT table_catalog, table_name, cause, wait_reason IS NULL FROM garbage ORDER BY 1"))
                    .containsExactly(
                            List.of("adopted", "t", "drop_table", false), List.of("iceberg", "t", "drop_table", true));

            assertThat(runClaim(cluster, "adopted")).isZero();
            cluster.kill(cluster.awaitLeader(FIRST_CLUSTER));
            executeSql(cluster, "CREATE VIEW adopted.s.v AS SELECT 1 AS x");
            assertThat(executeSql(cluster, "DROP VIEW adopted.s.v")).isEmpty();
            ProcessCluster.waitUntil(
                    "the garbage is deleted",
                    () -> requireNonNull(adoptedSchema.toFile().list()).length == 0);
        }
        try (ProcessCluster cluster = ProcessCluster.start(state, options)) {
            executeSql(cluster, "CALL system.undrop_table('s', 't')");
            assertThat(cluster.query("TABLE iceberg.s.t")).containsExactly(List.of(1));
            assertThat(executeSql(cluster, "DROP TABLE t")).isEmpty();
            executeSql(cluster, "CALL system.purge_garbage('s', 't')");
            assertThat(state.resolve("warehouse/s")).isEmptyDirectory();

            String purge = "CALL adopted.system.purge_garbage('s', 't')";
            executeSql(cluster, purge);
            new StorageClaims(new LocalStorage(), () -> Optional.of("c2-1"))
                    .claimDirectory(directory.resolve("adopted").toString(), Map.of(), _ -> true);
            assertThat(runClaim(cluster, "adopted")).isNotZero();
            assertThatThrownBy(() -> executeSql(cluster, purge)).hasMessageContaining("has not claimed");
            assertThat(runClaim(cluster, "adopted", "--join")).isZero();
            executeSql(cluster, purge);
            Path otherClaim = directory.resolve("adopted/.bobbin-claims/c2-1");
            assertThat(otherClaim).exists();
            assertThat(runClaim(cluster, "adopted", "--replace")).isZero();
            assertThat(otherClaim).doesNotExist();
        }
    }

    /** Release 0.4.0 stored only the name and the mount of each identity. */
    @Test
    void theFirstStartAfterAnUpgradeWithoutAnImporterHasNoClaim(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Path state = directory.resolve("state");
        try (ProcessCluster cluster = ProcessCluster.start(
                state,
                "--workers=1",
                "--spool-nodes=2",
                "--set=catalog.importer.type=iceberg",
                "--set=catalog.importer.location=" + directory.resolve("importer"))) {
            executeSql(cluster, "CREATE SCHEMA iceberg.s");
            executeSql(cluster, "CREATE VIEW v AS SELECT 1 AS x");
        }
        Path identities = state.resolve("cluster-identities");
        assertThat(identities).content().contains(" - ");
        Files.writeString(identities, Files.readString(identities).replace(" - ", " "));

        try (ProcessCluster cluster = ProcessCluster.start(state, "--workers=1", "--spool-nodes=2")) {
            assertThat(executeSql(cluster, "DROP VIEW v")).contains("has not claimed");
        }
    }

    /** Returns the exit code of {@code bobbin warehouse claim}. */
    static int runClaim(ProcessCluster cluster, String... arguments) {
        Path file = cluster.awaitLeader(FIRST_CLUSTER).getDataDirectory().resolveSibling("node.properties");
        return new CommandLine(new ClaimWarehouseCommand()).execute(ObjectArrays.concat("--config=" + file, arguments));
    }

    /** Returns the statement's first warning, or an empty text. */
    private static String executeSql(ProcessCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect("iceberg", "s");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return statement.getWarnings() == null
                    ? ""
                    : String.valueOf(statement.getWarnings().getMessage());
        }
    }
}
