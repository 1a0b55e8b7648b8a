package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
class SharedPostgresStoreIT {
    @Test
    void createsTheStoreBesideTheTablesOfACatalog(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement();
                Database database = Database.open(Configuration.of(
                        Map.of("node.data-directory", directory.toString(), "gateway.store.url", postgres.getUrl())))) {
            statement.execute("CREATE TABLE iceberg_tables AS SELECT 'kept' AS table_name");
            assertThat(database.query(
                            "SELECT table_name || rules_json FROM iceberg_tables, routing_rules",
                            row -> row.getString(1)))
                    .containsExactly("kept{}");
        }
    }

    /** Without a socket timeout, a locked table stands for a store that is slow and never fails. */
    @Test
    void aBlockedStoreDelaysNeitherTheCommitLeaseNorTheResponseToAPost(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            deployment.properties.put("gateway.store.url", postgres.getUrl() + "?socketTimeout=0");
            RawClient client = deployment.startReadyGateway("first");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            deployment.awaitCancellationCopy("first");
            connection.setAutoCommit(false);
            statement.execute("LOCK TABLE pending_cancellation, queued_query");

            AtomicInteger renewalCount = new AtomicInteger();
            deployment.clusters.getFirst().leaseListener = renewalCount::incrementAndGet;
            Await.until(() -> renewalCount.get() > 2);
            assertThat(client.send("POST", "/v1/statement", "pages 1").statusCode())
                    .isEqualTo(503);
        }
    }

    @Test
    void aRestoredQueueStartsNoDetachedQuery(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            deployment.properties.put("gateway.store.url", postgres.getUrl());
            RawClient client = deployment.startReadyGateway("first");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            JsonNode queued = client.poll(
                    client.withHeader("X-Trino-Session", "detached=true").post("pages 1"));
            Await.until(() -> {
                try (ResultSet rows = statement.executeQuery("SELECT 1 FROM store_identity")) {
                    return rows.next();
                }
            });
            deployment.stopGateway("first");
            statement.execute("ALTER TABLE queued_query RENAME TO backup; CREATE TABLE queued_query AS TABLE backup");

            RawClient restored = deployment.startReadyGateway("first");
            restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            assertThat(RawClient.getErrorName(restored.finish(queued))).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        }
    }
}
