package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Neither one waiting statement nor a fault of the store blocks the statements of other users. */
class QueueIsolationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_HEADER_BYTES = 16 << 10;

    @TempDir
    private Path directory;

    private String storeUrl;
    private ScriptedDeployment deployment;
    private RawClient client;

    /** Starts a gateway whose only cluster is drained, so that statements wait. */
    private void startGateway(Map<String, String> properties) {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        storeUrl = EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of()));
        deployment.properties.put("gateway.store.url", storeUrl);
        deployment.properties.putAll(properties);
        client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
    }

    @AfterEach
    void stopDeployment() {
        deployment.close();
    }

    /** The headers exceed the limit once the gateway has added its public URI. */
    @Test
    void statementThatCannotBeSentBlocksNoOtherUser() {
        startGateway(Map.of(
                "http.max-header-size", MAX_HEADER_BYTES + "B", "gateway.public-uri", "http://" + "a".repeat(1000)));
        client.withHeader("X-Trino-Client-Info", "x".repeat(MAX_HEADER_BYTES - 500))
                .post("pages 1");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        client.withUser("bob").post("pages 1");
        assertRegistered("bob");
    }

    @Test
    void statementThatNeedNotWaitRunsWhileTheStoreIsUnwritable() throws SQLException {
        startGateway(Map.of());
        client.post("pages 1");
        for (String operation : List.of("INSERT", "UPDATE")) {
            executeInStore("CREATE TRIGGER fail_%s BEFORE %s ON queued_query BEGIN SELECT RAISE(FAIL, 'full'); END"
                    .formatted(operation, operation));
        }
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        var _ = postAsync("bob");
        assertRegistered("bob");
    }

    @Test
    void waitingStatementFailsAfterTheTimeoutOfAStoreOutage() throws SQLException {
        startGateway(Map.of("gateway.failover-timeout", "1s"));
        JsonNode queued = client.post("pages 1");
        for (String table : List.of("queued_query", "cluster_definition")) {
            executeInStore("ALTER TABLE %s RENAME TO unreadable_%s".formatted(table, table));
        }
        var _ = Polling.waitUntil(TIMEOUT, () -> client.poll(queued).has("error"));
        assertThat(client.poll(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("GATEWAY_STORE_UNAVAILABLE");

        for (String table : List.of("queued_query", "cluster_definition")) {
            executeInStore("ALTER TABLE unreadable_%s RENAME TO %s".formatted(table, table));
        }
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(client.finish(queued).has("error")).isTrue();
        assertThat(deployment.clusters.getFirst().queries).isEmpty();
    }

    @Test
    void oneUserTakesAtMostHalfOfTheQueueSize() {
        startGateway(Map.of("gateway.queue.max-size", "300kB"));
        String sql = "wait " + "x".repeat(110_000);
        assertThat(client.post(sql).has("error")).isFalse();
        assertThat(RawClient.getErrorName(client.post(sql))).isEqualTo("QUERY_QUEUE_FULL");
        assertThat(client.withUser("bob").post(sql).has("error")).isFalse();
        assertThat(RawClient.getErrorName(client.withUser("carol").post(sql))).isEqualTo("QUERY_QUEUE_FULL");
    }

    /** The open transaction stands for another gateway that is paused during a write. */
    @Test
    @ExpectedFailure("paused-gateway-blocks-shared-sqlite")
    void pausedWriterOfASharedStoreDelaysNoStatement() throws SQLException {
        startGateway(Map.of());
        try (Connection connection = connectToStore();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN IMMEDIATE");
            CompletableFuture<JsonNode> response = postAsync("alice");
            assertThat(response)
                    .as("the response to a statement that must wait")
                    .succeedsWithin(TIMEOUT);
        }
    }

    private CompletableFuture<JsonNode> postAsync(String user) {
        return CompletableFuture.supplyAsync(() -> client.withUser(user).post("pages 1"), Thread::startVirtualThread);
    }

    private void assertRegistered(String user) {
        Collection<ScriptedQuery> queries =
                deployment.clusters.getFirst().queries.values();
        assertThat(Polling.waitUntil(
                        TIMEOUT,
                        () -> queries.stream()
                                .anyMatch(query -> query.session.user().equals(user))))
                .as("the idle cluster has the statement of %s", user)
                .isTrue();
    }

    private void executeInStore(String sql) throws SQLException {
        try (Connection connection = connectToStore();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private Connection connectToStore() throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("busy_timeout", "60000");
        return DriverManager.getConnection(storeUrl, properties);
    }
}
