package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.security.PasswordFile;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Every statement starts in cluster c1, which is then lost. Each row of a scripted result names the cluster that has computed it. */
class LostClusterTest {
    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    private ScriptedCluster source;
    private ScriptedCluster target;
    private RawClient client;

    private void start(Map<String, String> properties) {
        deployment = new ScriptedDeployment(directory, 2, properties);
        deployment.properties.put(
                "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
        source = deployment.clusters.getFirst();
        target = deployment.clusters.getLast();
        target.refusal = Failure.of(StandardErrorCode.QUERY_QUEUE_FULL, "The queue is full");
        client = deployment.startReadyGateway("first");
    }

    private RawClient startGatewayWithoutStore() {
        deployment.properties.put(
                "gateway.store.url", "jdbc:postgresql://127.0.0.1:%d/store".formatted(LoopbackPorts.allocatePort()));
        RawClient isolated = deployment.startGateway("isolated");
        Await.until(() -> isolated.getStatus("GET", "/health/clusters") == 200);
        return isolated;
    }

    private void declareLost(ScriptedCluster cluster) {
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        target.refusal = null;
        Await.until(() -> client.getStatus("PUT", "/api/v1/clusters/%s/lost".formatted(cluster.id)) == 200);
    }

    private JsonNode attachQuery(String queryId) {
        return client.post("CALL system.runtime.attach_query('%s')".formatted(queryId));
    }

    private static String readClusterId(RawClient reader, JsonNode response) {
        return reader.readLastPage(response).requiredAt("/data/0/0").asString();
    }

    @Test
    void onlyAReadWithoutRowsMovesAfterTheTimeout() {
        start(Map.of("gateway.failover-timeout", "1s"));
        client.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 3}]}");
        JsonNode delivering = client.poll(client.post("TABLE"));
        source.releaseAll();
        JsonNode withRows = client.pollForRows(delivering);
        JsonNode read = client.poll(client.post("TABLE"));
        JsonNode write = client.poll(client.post("INSERT"));
        source.setLeader(ScriptedCluster.NO_LEADER);

        assertThat(getErrorName(client.finish(withRows))).isEqualTo("CLUSTER_UNAVAILABLE");
        assertThat(getErrorName(client.finish(write))).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        assertThat(client.poll(read).has("error"))
                .as("The read waits while the other cluster is full")
                .isFalse();
        target.refusal = null;
        Await.until(() -> target.countStarted() == 1);
        target.releaseAll();

        assertThat(readClusterId(client, read)).isEqualTo("c2");
        assertThat(target.queries).hasSize(1);
    }

    /** {@link #onlyAReadWithoutRowsMovesAfterTheTimeout} pins the present behavior. */
    @Test
    @ExpectedFailure("other-errors-follow-pages")
    void onlyALostResultFailsAReadThatHasDeliveredRows() {
        start(Map.of("gateway.failover-timeout", "1s"));
        JsonNode delivering = client.poll(client.post("TABLE"));
        source.releaseAll();
        JsonNode withRows = client.pollForRows(delivering);

        source.setLeader(ScriptedCluster.NO_LEADER);

        assertThat(client.finish(withRows).path("error").path("errorName").asString(""))
                .isIn("", "RESULT_LOST");
    }

    @Test
    void aDetachedReadMovesTwiceWithoutItsClientOrItsGateway() {
        start(Map.of());
        JsonNode submission = client.finish(client.withHeader("X-Trino-Schema", "freight")
                .withHeader("X-Trino-Catalog", "files")
                .post("CALL system.runtime.submit_query('TABLE')"));
        assertThat(client.getStatus("PUT", "/api/v1/clusters/c1/lost")).isEqualTo(409);
        deployment.stopGateway("first");
        client = deployment.startReadyGateway("second");

        declareLost(source);
        Await.until(() -> target.countStarted() == 1);
        assertThat(target.queries.values())
                .extracting(query -> query.session.schema())
                .containsExactly("freight");
        source.setLeader(1);
        Await.until(deployment.getQuery(submission).end::isDone);
        declareLost(target);
        Await.until(() -> source.countStarted() == 2);
        source.releaseAll();

        assertThat(readClusterId(client, attachQuery(getId(submission)))).isEqualTo("c1");
        assertThat(client.getJson("/api/v1/queries/" + getId(submission))
                        .requiredAt("/summary/state")
                        .asString())
                .isEqualTo("FINISHED");
    }

    @Test
    void aMovedSubmissionWithAnEncodingInItsUrlReturnsTheQueryId() {
        start(Map.of());
        JsonNode submission = client.withHeader("X-Trino-Query-Data-Encoding", "json+lz4")
                .post("CALL system.runtime.submit_query('TABLE')");
        assertThat(submission.required("nextUri").asString()).contains("?");

        declareLost(source);
        Await.until(() -> target.countStarted() == 1);
        target.releaseAll();

        assertThat(client.readLastPage(submission).required("data"))
                .extracting(row -> row.required(0).asString())
                .singleElement()
                .asString()
                .endsWith("_c2");
    }

    @Test
    void aReadThatHasFailedWithoutAClientDoesNotRunAgain() {
        start(Map.of());
        JsonNode killed = client.finish(client.post("CALL system.runtime.submit_query('TABLE killed')"));
        JsonNode running = client.finish(client.post("CALL system.runtime.submit_query('TABLE running')"));
        // A gateway saves its reads when it stops.
        deployment.stopGateway("first");
        client = deployment.startReadyGateway("second");
        // The cluster runs kill_query, so no gateway relays the error.
        deployment
                .getQuery(killed)
                .finish(Optional.of(Failure.of(StandardErrorCode.ADMINISTRATIVELY_KILLED, "Query killed")));
        Await.until(
                () -> client.getJson("/api/v1/queries?state=FAILED").toString().contains(getId(killed)));

        declareLost(source);
        Await.until(() -> target.countStarted() > 0);

        assertThat(target.queries.values())
                .extracting(query -> query.sql)
                .containsExactly(deployment.getQuery(running).sql);
    }

    @Test
    void aFinishedReadWhoseResultIsReleasedDoesNotRunAgain() {
        start(Map.of());
        JsonNode released = client.finish(client.post("CALL system.runtime.submit_query('TABLE released')"));
        JsonNode running = client.finish(client.post("CALL system.runtime.submit_query('TABLE running')"));
        JsonNode marker = client.finish(client.post("CALL system.runtime.submit_query('INSERT')"));
        deployment.stopGateway("first");
        client = deployment.startReadyGateway("second");
        deployment.getQuery(released).hasReader = true;
        finishAndAwaitListing(released);
        // The cluster runs kill_query, which does not change the state of a finished query.
        deployment.getQuery(released).hasReader = false;
        finishAndAwaitListing(marker);

        declareLost(source);
        Await.until(() -> target.countStarted() > 0);

        assertThat(target.queries.values())
                .extracting(query -> query.sql)
                .containsExactly(deployment.getQuery(running).sql);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadWhoseEndIsReportedBeforeAnyListingDoesNotRunAgain(boolean isKilled) {
        start(Map.of());
        JsonNode ended = client.finish(client.post("CALL system.runtime.submit_query('TABLE ended')"));
        JsonNode running = client.finish(client.post("CALL system.runtime.submit_query('TABLE running')"));
        deployment.stopGateway("first");
        client = deployment.startReadyGateway("second");
        source.freezeListing();

        if (isKilled) {
            assertThat(client.finish(client.post("CALL system.runtime.kill_query('%s')".formatted(getId(ended))))
                            .has("error"))
                    .isFalse();
        } else {
            deployment.getQuery(ended).finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Limit")));
            assertThat(client.getJson("/api/v1/queries/" + getId(ended)).toString())
                    .contains("EXCEEDED_TIME_LIMIT");
        }
        declareLost(source);
        Await.until(() -> target.countStarted() > 0);

        assertThat(target.queries.values())
                .extracting(query -> query.sql)
                .containsExactly(deployment.getQuery(running).sql);
    }

    private void finishAndAwaitListing(JsonNode response) {
        deployment.getQuery(response).finish(Optional.empty());
        Await.until(() ->
                client.getJson("/api/v1/queries?state=FINISHED").toString().contains(getId(response)));
    }

    @Test
    void aGatewayWithoutTheStoreConfirmsNoKillOfAMovedRead() {
        start(Map.of());
        String movedId = getId(moveReadAndRestoreSource());

        RawClient isolated = startGatewayWithoutStore();

        assertThat(isolated.getStatus("DELETE", "/api/v1/queries/" + movedId)).isEqualTo(503);
        assertThat(getErrorName(
                        isolated.finish(isolated.post("CALL system.runtime.kill_query('%s')".formatted(movedId)))))
                .isEqualTo("CLUSTER_UNAVAILABLE");
    }

    @Test
    void aMoveDoesNotStartAReadThatItsClientNeverPolled() {
        start(Map.of());
        JsonNode unpolled =
                client.withHeader("X-Trino-Session", "detached=true").post("TABLE unpolled");
        client.finish(client.post("CALL system.runtime.submit_query('TABLE running')"));
        Await.until(() -> client.getJson("/api/v1/queries?text=" + getId(unpolled))
                        .at("/0/elapsedMillis")
                        .asLong()
                > 6000);

        declareLost(source);
        Await.until(() -> target.queries.size() == 2 && target.countStarted() > 0);

        assertThat(Polling.waitUntil(Duration.ofSeconds(3), () -> target.countStarted() > 1))
                .isFalse();
        Await.until(() -> deployment.getQuery(client.poll(client.poll(unpolled))).started);
    }

    @Test
    void aMovedReadKeepsTheReceiptOfItsCredentials() throws IOException {
        deployment = new ScriptedDeployment(directory, 2, Map.of("security.shared-secret", "a-secret-of-the-test"));
        Path passwordFile = Files.writeString(directory.resolve("passwords"), PasswordFile.createLine("alice", "pw"));
        deployment.properties.putAll(
                Map.of("gateway.password-file", passwordFile.toString(), "security.admin-users", "alice"));
        source = deployment.clusters.getFirst();
        target = deployment.clusters.getLast();
        target.refusal = Failure.of(StandardErrorCode.QUERY_QUEUE_FULL, "The queue is full");
        client = deployment.startGateway("first").withPassword("alice", "pw");
        Await.until(() -> client.getStatus("GET", "/health/clusters") == 200);
        JsonNode read = client.poll(client.post("TABLE"));

        declareLost(source);
        Await.until(() -> getId(client.poll(read)).endsWith("_c2"));

        String path = getNextPath(read);
        JsonNode moved = client.poll(read);
        assertThat(getNextPath(moved)).endsWith(path.substring(path.indexOf('~')));
        assertThat(client.poll(moved).has("error")).isFalse();
    }

    @Test
    void aGatewayThatHasNotLoadedAMoveFollowsItAfterTheLostClusterIsRemoved() throws SQLException {
        start(Map.of());
        JsonNode moved = moveReadAndRestoreSource();
        deployment.properties.put("gateway.clusters", target.formatDefinition());
        // The refresh of all moves fails, and the look-up of one does not.
        try (Connection connection = DriverManager.getConnection(deployment.properties.get("gateway.store.url"));
                Statement statement = connection.createStatement()) {
            statement.execute("ALTER TABLE query_transfer RENAME COLUMN moved_millis TO unreadable");
        }

        assertThat(getId(deployment.startReadyGateway("second").poll(moved))).endsWith("_c2");
    }

    @Test
    void aLaterPageNeverLeadsToTheNewRun() {
        start(Map.of());
        JsonNode read = client.poll(client.post("TABLE"));
        // The gateways' record of this page is lost, as if the gateway that relayed it had died at once.
        source.releaseAll();
        JsonNode firstPage = new RawClient(source.getUris().getFirst()).pollForRows(read);
        declareLost(source);
        Await.until(() -> target.countStarted() == 1);
        target.releaseAll();
        source.setLeader(1);

        assertThat(getErrorName(client.poll(firstPage))).isEqualTo("QUERY_MOVED");
    }

    @Test
    void twoGatewaysStartOneQueryForEachRead() {
        start(Map.of());
        RawClient second = deployment.startReadyGateway("second");
        List<JsonNode> reads =
                Stream.generate(() -> client.post("TABLE")).limit(20).toList();

        declareLost(source);

        for (JsonNode read : reads) {
            Await.until(() -> getId(client.poll(read)).endsWith("_c2")
                    && getId(second.poll(read)).endsWith("_c2"));
            assertThat(getNextPath(second.poll(read))).isEqualTo(getNextPath(client.poll(read)));
        }
        Await.until(() -> target.countStarted() >= reads.size());
        assertThat(target.countStarted()).isEqualTo(reads.size());
    }

    /** The gateway keeps the last report of a silent leader until its probe times out. The row stands for another gateway's declaration. */
    @Test
    void aReportFromBeforeADeclaredLossDoesNotRevokeIt() {
        start(Map.of());
        client.finish(client.post("CALL system.runtime.submit_query('TABLE')"));
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            BooleanSupplier isDeclared =
                    () -> !database.query("SELECT 1 FROM cluster_outage WHERE declared_lost", _ -> true)
                            .isEmpty();
            // The first statement migrates the store, and must not use up the probe's timeout.
            assertThat(isDeclared.getAsBoolean()).isFalse();
            source.pause(0);
            target.refusal = null;

            database.update(
                    "REPLACE INTO cluster_outage (cluster_id, outage_id, declared_lost) VALUES ('c1', 'outage', TRUE)");

            Await.until(() -> target.countStarted() == 1 || !isDeclared.getAsBoolean());
            assertThat(isDeclared.getAsBoolean()).isTrue();
            source.setLeader(1);
            Await.until(() -> !isDeclared.getAsBoolean());
        }
    }

    @Test
    void aGatewayWithoutTheStoreServesOnlyTheReadsThatHaveNotMoved() {
        start(Map.of());
        JsonNode unmoved = client.poll(client.post("wait"));
        JsonNode moved = moveReadAndRestoreSource();

        RawClient isolated = startGatewayWithoutStore();

        assertThat(readClusterId(isolated, unmoved)).isEqualTo("c1");
        assertThat(isolated.poll(moved).propertyNames()).doesNotContain("data", "error");
        target.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(isolated.poll(moved).propertyNames()).doesNotContain("data", "error");
    }

    @Test
    @ExpectedFailure("isolated-gateway-misses-added-cluster")
    void aGatewayWithoutTheStoreHonorsAMoveToAClusterThatItDoesNotKnow() {
        start(Map.of());
        JsonNode moved = moveReadAndRestoreSource();
        deployment.properties.put("gateway.clusters", source.formatDefinition());

        RawClient isolated = startGatewayWithoutStore();

        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(60), () -> isolated.poll(moved).has("data")))
                .isFalse();
    }

    /** The source returns with the result, and no gateway is left that would kill the query there. */
    private JsonNode moveReadAndRestoreSource() {
        JsonNode read = client.poll(client.post("TABLE"));
        declareLost(source);
        Await.until(() -> target.countStarted() == 1);
        deployment.stopGateway("first");
        source.releaseAll();
        source.setLeader(1);
        return read;
    }

    @Test
    void onlyTheRestApiFreesTheCheckpointOfAMovedRead() {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode queued = client.post("TABLE");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> getId(client.poll(queued)).endsWith("_c1"));
        client.sendForJson("DELETE", "/api/v1/clusters/c2/drain", "");
        JsonNode read = client.poll(client.poll(queued));
        declareLost(source);
        Await.until(() -> target.countStarted() == 1);
        ScriptedQuery moved = target.queries.values().iterator().next();
        moved.resumable = true;
        moved.finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Limit")));

        assertThat(List.of(read, queued, attachQuery(moved.id.value()))).allSatisfy(response -> {
            assertThat(client.getStatus("DELETE", getNextPath(response))).isEqualTo(204);
            assertThat(moved.cancelReceived).isTrue();
            assertThat(moved.killReceived).isFalse();
        });

        assertThat(client.getStatus("POST", "/api/v1/queries/%s/cancel".formatted(getId(read))))
                .isEqualTo(204);
        assertThat(moved.killReceived).isTrue();
    }

    @Test
    void cancelsAndHeartbeatsFollowTheRead() {
        start(Map.of());
        JsonNode canceledBefore = client.post("TABLE");
        JsonNode canceledAfter = client.post("TABLE");
        JsonNode killed = client.post("TABLE");
        source.setLeader(ScriptedCluster.NO_LEADER);
        JsonNode killCall = client.post("CALL system.runtime.kill_query('%s')".formatted(getId(killed)));
        assertThat(client.getStatus("DELETE", getNextPath(canceledBefore))).isEqualTo(503);

        declareLost(source);
        Await.until(() -> Stream.of(canceledBefore, canceledAfter, killed)
                .allMatch(read -> getId(client.poll(read)).endsWith("_c2")));

        ScriptedQuery moved = deployment.getQuery(client.poll(canceledAfter));
        moved.heartbeatReceived = false;
        assertThat(client.getStatus("HEAD", getNextPath(canceledAfter))).isEqualTo(200);
        assertThat(moved.heartbeatReceived).isTrue();
        assertThat(client.getStatus("DELETE", getNextPath(canceledAfter))).isEqualTo(204);
        assertThat(client.getStatus("DELETE", "/api/v1/queries/" + getId(killed)))
                .isEqualTo(204);
        assertThat(getErrorName(client.finish(canceledBefore))).isEqualTo("USER_CANCELED");
        assertThat(getErrorName(client.finish(canceledAfter))).isEqualTo("USER_CANCELED");
        assertThat(getErrorName(client.finish(killed))).isEqualTo("ADMINISTRATIVELY_KILLED");
        assertThat(deployment.getQuery(client.finish(killCall)).sql).contains(getId(client.poll(killed)));
    }

    @Test
    void aGatewayThatAloneIsCutOffMovesNothingAndFailsOnlyAClientThatStaysWithIt() {
        start(Map.of());
        JsonNode read = client.poll(client.post("TABLE"));
        deployment.properties.put("gateway.failover-timeout", "6s");
        deployment.properties.put(
                "gateway.clusters", target.formatDefinition() + ";c1=http://127.0.0.1:" + LoopbackPorts.allocatePort());
        RawClient cutOff = deployment.startGateway("second");

        JsonNode response = cutOff.poll(read);
        while (response.has("nextUri")) {
            response = cutOff.getJson(response.required("nextUri").asString());
        }

        assertThat(response.requiredAt("/error/message").asString()).contains("cut off from cluster c1");
        assertThat(target.queries).isEmpty();
        source.releaseAll();
        assertThat(readClusterId(client, read)).isEqualTo("c1");
    }
}
