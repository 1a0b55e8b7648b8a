package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
            assertThat(database.query(
                            "SELECT 1",
                            row -> row.getStatement().getConnection().getNetworkTimeout()))
                    .as("The socket timeout in milliseconds")
                    .containsExactly(30_000);
        }
    }

    /** Without a socket timeout, a locked table stands for a store that is slow and never fails. */
    @Test
    void aBlockedStoreLeavesNoRequestUnanswered(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            deployment.properties.put("gateway.store.url", postgres.getUrl() + "?socketTimeout=0");
            RawClient client = deployment.startReadyGateway("first");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            JsonNode queued = client.post("pages 1");
            connection.setAutoCommit(false);
            statement.execute("LOCK TABLE pending_cancellation, queued_query");

            List<CompletableFuture<Integer>> statuses = Stream.<Supplier<Integer>>of(
                            () -> client.send("POST", "/v1/statement", "pages 1")
                                    .statusCode(),
                            () -> client.getStatus("GET", "/v1/statement/queued/unloaded_gateway/slug"),
                            () -> client.getStatus("DELETE", RawClient.getNextPath(queued)))
                    .map(request -> CompletableFuture.supplyAsync(request, Thread::startVirtualThread))
                    .toList();
            assertThat(statuses).extracting(CompletableFuture::join).containsExactly(503, 200, 204);
        }
    }

    /** {@code pg_restore} creates the tables, fills them one after another, and then creates the indexes. */
    @Test
    void aWaitingStatementOutlastsARestoreUnderItsGateway(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            deployment.properties.put("gateway.store.url", postgres.getUrl());
            RawClient client = deployment.startReadyGateway("first");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            JsonNode queued = client.post("pages 1");
            statement.execute("DROP INDEX queued_query_outcome");
            JsonNode waiting = client.poll(queued);
            statement.execute("CREATE TABLE backup AS TABLE queued_query; DELETE FROM queued_query");

            JsonNode held = client.poll(client.poll(waiting));
            statement.execute("INSERT INTO queued_query OVERRIDING SYSTEM VALUE TABLE backup");
            statement.execute("CREATE INDEX queued_query_outcome ON queued_query (outcome_millis)");
            client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

            assertThat(client.readLastPage(held).required("data")).hasSize(100);
        }
    }

    /** A parallel {@code pg_restore} can complete the queue before it has loaded another table. */
    @ParameterizedTest
    @ValueSource(strings = {"cluster_definition", "query_transfer"})
    void theStoreIsDownUntilARestoreHasCompletedTheTable(String table, @TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                Database database = Database.open(Configuration.of(
                        Map.of("node.data-directory", directory.toString(), "gateway.store.url", postgres.getUrl())))) {
            database.update("ALTER TABLE %s DROP CONSTRAINT %s_pkey".formatted(table, table));

            assertThatThrownBy(() -> database.query("SELECT 1 FROM " + table, _ -> true))
                    .isInstanceOf(StoreUnavailableException.class)
                    .hasMessageContaining(table + "_pkey");
        }
    }

    /** A poll begins the commit of a write. A lock delays the new gateway's first read of the unconfirmed cancels. */
    @Test
    void aNewGatewayRelaysNoPollOfAWriteBeforeItsStoredCancellation(@TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            deployment.properties.put("gateway.store.url", postgres.getUrl());
            ScriptedCluster cluster = deployment.clusters.getFirst();
            RawClient first = deployment.startReadyGateway("first");
            JsonNode write = first.poll(first.post("INSERT"));
            cluster.setLeader(ScriptedCluster.NO_LEADER);
            assertThat(first.getStatus("DELETE", "/api/v1/queries/" + RawClient.getId(write)))
                    .isEqualTo(503);
            deployment.stopGateway("first");
            cluster.setLeader(1);
            deployment.getQuery(write).requestCount.set(0);
            connection.setAutoCommit(false);
            statement.execute("LOCK TABLE pending_cancellation");

            RawClient second = deployment.startReadyGateway("second");
            JsonNode held = second.poll(write);

            assertThat(deployment.getQuery(write).requestCount).hasValue(0);
            connection.rollback();
            assertThat(RawClient.getErrorName(second.finish(held))).isEqualTo("ADMINISTRATIVELY_KILLED");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredQueueGivesItsClientTheEarlierOutcome(boolean canceled, @TempDir Path directory) throws Exception {
        try (PostgresServer postgres = new PostgresServer(directory);
                ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement()) {
            deployment.properties.put("gateway.store.url", postgres.getUrl());
            RawClient client = deployment.startReadyGateway("first");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            JsonNode queued = client.poll(
                    client.withHeader("X-Trino-Session", "detached=true").post("ALTER"));
            if (canceled) {
                assertThat(client.getStatus("DELETE", RawClient.getNextPath(queued)))
                        .isEqualTo(204);
            }
            client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            client.finish(queued);
            deployment.stopGateway("first");
            statement.execute(
                    "UPDATE queued_query SET outcome_millis = NULL, outcome_json = NULL, claim_expiry_millis = 0");

            JsonNode outcome = deployment.startReadyGateway("first").finish(queued);

            assertThat(outcome.at("/error/errorName").asString("no error"))
                    .isEqualTo(canceled ? "USER_CANCELED" : "no error");
            assertThat(deployment.clusters.getFirst().countStarted()).isEqualTo(canceled ? 0 : 1);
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
            deployment.stopGateway("first");
            statement.execute(
                    "ALTER TABLE queued_query RENAME TO backup; CREATE TABLE queued_query (LIKE backup INCLUDING ALL)");
            statement.execute(
                    "INSERT INTO queued_query (query_id, query_json) SELECT query_id, query_json FROM backup");

            RawClient restored = deployment.startReadyGateway("first");
            restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restored.finish(restored.post("pages 2"));
            assertThat(deployment.clusters.getFirst().queries.values())
                    .filteredOn(query -> query.started)
                    .extracting(query -> query.sql)
                    .containsExactly("pages 2");

            assertThat(restored.readLastPage(queued).required("data")).hasSize(100);
            assertThat(deployment.clusters.getFirst().countStarted()).isEqualTo(2);
        }
    }
}
