package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.api.ClusterChange;
import dev.bobbin.http.Json;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Routing over several clusters, and its administration. */
class GatewayRoutingTest {
    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;

    @BeforeEach
    void startDeployment(@TempDir Path directory) {
        deployment = new ScriptedDeployment(directory, 2, Map.of());
        client = deployment.startReadyGateway("gateway");
    }

    private static String getClusterId(JsonNode response) {
        return new QueryId(getId(response)).getClusterId();
    }

    private String getState(String clusterId) {
        return client.getJson("/api/v1/clusters/" + clusterId).required("state").asString();
    }

    @Test
    void balancesLiveQueriesByWorkerThreads() {
        deployment.clusters.get(1).threadCount = 24;
        Await.until(() -> client.getJson("/api/v1/clusters/c2")
                        .requiredAt("/leader/threadCount")
                        .asInt()
                == 24);
        IntStream.range(0, 40).forEach(_ -> client.post("wait"));
        assertThat(deployment.clusters)
                .extracting(cluster -> cluster.queries.size())
                .containsExactly(10, 30);
    }

    @Test
    void triesAnotherClusterAfterRefusalOrLossOfLeader() {
        Failure refusal = Failure.of(StandardErrorCode.QUERY_QUEUE_FULL, "The queue is full");
        deployment.clusters.get(0).refusal = refusal;
        assertThat(IntStream.range(0, 5).mapToObj(_ -> getClusterId(client.post("wait"))))
                .containsOnly("c2");
        deployment.clusters.get(1).refusal = refusal;
        assertThat(getErrorName(client.post("wait"))).isEqualTo("QUERY_QUEUE_FULL");

        deployment.clusters.get(1).refusal = null;
        deployment.clusters.get(0).setLeader(ScriptedCluster.NO_LEADER);
        assertThat(getClusterId(client.post("wait"))).isEqualTo("c2");
    }

    @Test
    void sendsKillQueryToOwnerEvenWhileItDrains() {
        String target = getId(client.post("wait"));
        String owner = new QueryId(target).getClusterId();
        client.sendForJson("PUT", "/api/v1/clusters/" + owner + "/drain", "");
        assertThat(getClusterId(
                        client.post("CALL system.runtime.kill_query(message => 'x_c1', query_id => '" + target + "')")))
                .isEqualTo(owner);
        assertThat(getErrorName(client.post("CALL system.runtime.kill_query('q_c7')")))
                .isEqualTo("CLUSTER_NOT_FOUND");
    }

    @Test
    void sendsResumeQueryToTheFailedQuerysCluster() {
        for (String owner : List.of("c1", "c1", "c1", "c2")) {
            assertThat(getClusterId(client.post("CALL system.resume_query('q_" + owner + "')")))
                    .isEqualTo(owner);
        }
        assertThat(getErrorName(client.post("CALL system.runtime.resume_query('q_' || 'c1')")))
                .isEqualTo("NOT_SUPPORTED");
    }

    @Test
    void statementOfATransactionWaitsForItsFullCluster() {
        client.sendForJson("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": 1}");
        RawClient transaction = client.withHeader("X-Trino-Transaction-Id", "20270107_120000_00001_c1");
        JsonNode first = transaction.poll(transaction.post("wait"));
        JsonNode second = transaction.post("pages 1");
        assertThat(getClusterId(second)).isEqualTo("gateway");

        deployment.clusters.getFirst().releaseAll();
        transaction.finish(first);
        assertThat(getClusterId(transaction.finish(second))).isEqualTo("c1");
    }

    @Test
    void resumeWaitsForItsFullCluster() {
        client.sendForJson("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": 1}");
        RawClient transaction = client.withHeader("X-Trino-Transaction-Id", "20270107_120000_00001_c1");
        JsonNode running = transaction.poll(transaction.post("wait"));
        JsonNode resume = client.post("CALL system.runtime.resume_query('q_c1')");
        assertThat(getClusterId(resume)).isEqualTo("gateway");

        deployment.clusters.getFirst().releaseAll();
        transaction.finish(running);
        assertThat(getClusterId(client.finish(resume))).isEqualTo("c1");
    }

    @Test
    void errorOfASubmissionNamesTheCallThatResumesIt() {
        JsonNode submission = client.post("CALL system.runtime.submit_query('wait')");
        ScriptedQuery query = deployment.getQuery(submission);
        query.resumable = true;
        query.uncommittedFailure = Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Time limit");

        assertThat(client.finish(submission).at("/error/message").asString())
                .contains("resume_query('" + getId(submission) + "')");
    }

    @Test
    void refusedStatementIsInTheHistory() {
        deployment.clusters.forEach(
                cluster -> cluster.refusal = Failure.of(StandardErrorCode.QUERY_QUEUE_FULL, "The queue is full"));
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode queued = client.post("wait");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        for (JsonNode refusal : List.of(
                client.finish(queued),
                client.post("wait"),
                client.withHeader("X-Trino-Time-Zone", "Mars").post("wait"))) {
            assertThat(client.getJson("/api/v1/queries/" + getId(refusal))
                            .at("/summary/errorName")
                            .asString())
                    .isEqualTo(getErrorName(refusal));
        }
        Await.until(() ->
                client.getJson("/api/v1/usage").at("/totals/failedQueryCount").asInt() == 3);
    }

    @Test
    void statementThatIsCanceledWhileItLeavesTheQueueHasOneEntry() {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode queued = client.post("wait");
        ScriptedCluster cluster = deployment.clusters.getFirst();
        cluster.registrationListener = () -> client.getStatus("DELETE", RawClient.getNextPath(queued));
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> cluster.queries.values().stream().anyMatch(query -> query.end.isDone()));
        cluster.registrationListener = () -> {};
        JsonNode marker = client.finish(client.post("fail"));
        Await.until(
                () -> client.getJson("/api/v1/queries?state=FAILED").toString().contains(getId(marker)));

        assertThat(client.getJson("/api/v1/queries?text=wait")).hasSize(1);
        Await.until(() ->
                client.getJson("/api/v1/usage").required("queries").toString().contains(getId(marker)));
        assertThat(client.getJson("/api/v1/usage").at("/totals/queryCount").asInt())
                .isEqualTo(2);
    }

    /** One dispatch pass lists all three statements, and registers the first and the last. */
    @Test
    void statementThatIsCanceledDuringADispatchPassDoesNotReturnToTheQueue() {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        client.withUser("bob").post("wait");
        JsonNode canceled = client.post("wait");
        JsonNode last = client.withUser("carol").post("wait");
        ScriptedCluster cluster = deployment.clusters.getFirst();
        CompletableFuture<JsonNode> waiting = new CompletableFuture<>();
        // The pass that sees the end of the drain can have listed the queue before the last statement arrived.
        Await.until(() -> client.poll(last).at("/stats/waitReason").asString("").contains("draining"));
        cluster.registrationListener = () -> {
            client.getStatus("DELETE", RawClient.getNextPath(canceled));
            cluster.registrationListener =
                    () -> waiting.complete(client.getJson("/api/v1/queries?cluster=gateway&state=QUEUED"));
        };

        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        Await.until(waiting::isDone);
        assertThat(waiting.join().findValuesAsString("queryId")).containsExactly(getId(last));
    }

    @Test
    void keepsTransactionOnItsCluster() throws SQLException {
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (int index = 0; index < 20; index++) {
                ScriptedResults.readRows(statement.executeQuery("pages 1"));
            }
            connection.commit();
        }
        assertThat(deployment.clusters)
                .extracting(cluster -> cluster.queries.size())
                .containsExactlyInAnyOrder(0, 22);
    }

    @Test
    void appliesRulesAndKeepsThemAfterInvalidChangeAndRestart() {
        client.sendForJson("PUT", "/api/v1/clusters/c2", "{\"routingGroup\": \"etl\"}");
        client.sendForJson("PUT", "/api/v1/routing-rules", "{\"rules\": [{\"user\": \"etl_.*\", \"group\": \"etl\"}]}");
        for (String invalid : List.of(
                "{",
                "{\"rules\": [{\"usr\": \"a\", \"group\": \"etl\"}]}",
                "{\"rules\": [{\"group\": \"missing\"}]}")) {
            assertThat(client.send("PUT", "/api/v1/routing-rules", invalid).statusCode())
                    .isEqualTo(400);
        }
        deployment.stopGateway("gateway");
        client = deployment.startReadyGateway("gateway");

        assertThat(getClusterId(client.post("wait"))).isEqualTo("c1");
        assertThat(getClusterId(client.withUser("etl_night").post("wait"))).isEqualTo("c2");
        assertThat(getClusterId(
                        client.withHeader("X-Trino-Routing-Group", "etl").post("wait")))
                .isEqualTo("c2");
        assertThat(getErrorName(
                        client.withHeader("X-Trino-Routing-Group", "missing").post("wait")))
                .isEqualTo("ROUTING_GROUP_NOT_FOUND");
    }

    @Test
    void reportsDrainOnlyAfterLastPageAndThenRemovesCluster() {
        ScriptedCluster added = new ScriptedCluster("c3", Map.of());
        deployment.clusters.add(added);
        client.sendForJson(
                "PUT",
                "/api/v1/clusters/c3",
                Json.MAPPER.writeValueAsString(new ClusterChange(added.getUris(), "spare", null)));
        Await.until(() -> client.getJson("/api/v1/clusters/c3").has("leader"));
        JsonNode firstPage =
                client.poll(client.withHeader("X-Trino-Routing-Group", "spare").post("pages 2"));

        client.sendForJson("PUT", "/api/v1/clusters/c3/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> getState("c1").equals("DRAINED"));
        assertThat(getState("c3")).isEqualTo("DRAINING");
        assertThat(client.getStatus("DELETE", "/api/v1/clusters/c3")).isEqualTo(409);
        assertThat(IntStream.range(0, 5).mapToObj(_ -> getClusterId(client.post("wait"))))
                .containsOnly("c2");

        assertThat(client.readLastPage(firstPage).has("data")).isTrue();
        Await.until(() -> getState("c3").equals("DRAINED"));
        assertThat(client.getStatus("DELETE", "/api/v1/clusters/c3")).isEqualTo(204);
        assertThat(client.getStatus("GET", "/api/v1/clusters/c3")).isEqualTo(404);
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(getClusterId(client.post("wait"))).isEqualTo("c1");
    }

    @Test
    void refusesInvalidClusterChanges() {
        assertThat(client.send("PUT", "/api/v1/clusters/c3", "{}").body()).contains("no coordinators");
        assertThat(client.send("PUT", "/api/v1/clusters/c3", "{\"coordinators\": [null]}")
                        .body())
                .startsWith("Invalid JSON");
        assertThat(client.send("PUT", "/api/v1/clusters/c3", "{\"coordinators\": [\"file:/x\"]}")
                        .body())
                .contains("expected http://HOST:PORT");
        assertThat(client.send("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": -1}")
                        .statusCode())
                .isEqualTo(400);
        assertThat(client.getStatus("DELETE", "/api/v1/clusters/c1?force=true")).isEqualTo(409);
        assertThat(client.send("PUT", "/api/v1/clusters/c1/nodes/w9/drain", "").body())
                .isEqualTo("Node w9 does not exist");
    }
}
