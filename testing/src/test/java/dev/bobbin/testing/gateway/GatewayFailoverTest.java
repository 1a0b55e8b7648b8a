package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.thread.Polling;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What a client sees while a cluster changes its leader or a gateway restarts. */
class GatewayFailoverTest {
    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    private ScriptedCluster cluster;
    private RawClient client;

    private void start(Map<String, String> properties) {
        deployment = new ScriptedDeployment(directory, 1, properties);
        cluster = deployment.clusters.getFirst();
        client = deployment.startReadyGateway("gateway");
    }

    @Test
    void answersWithSameUriUntilThereIsLeader() {
        start(Map.of());
        JsonNode first = client.poll(client.post("pages 3"));
        JsonNode second = client.poll(first);
        cluster.setLeader(ScriptedCluster.NO_LEADER);

        JsonNode held = client.poll(first);
        assertThat(held.required("nextUri")).isEqualTo(first.required("nextUri"));
        assertThat(held.has("data") || held.has("error")).isFalse();
        assertThat(client.getStatus("HEAD", getNextPath(first))).isEqualTo(200);
        Await.until(() -> client.getStatus("GET", "/health/ready") == 503);

        cluster.setLeader(2);
        assertThat(client.pollForRows(held)).isEqualTo(second);
    }

    @Test
    void reportsTheRequestsThatReachedNoLeaderAfterGatewayRestart() {
        start(Map.of());
        JsonNode polled = client.post("wait");
        JsonNode attached = client.post("wait");
        JsonNode attachment = client.post("CALL system.runtime.attach_query('" + getId(attached) + "')");
        JsonNode detached =
                client.withHeader("X-Trino-Session", "detached=true").post("wait");
        JsonNode silent = client.post("wait");
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        client.poll(polled);
        client.poll(attachment);
        assertThat(client.getStatus("HEAD", getNextPath(detached))).isEqualTo(200);
        deployment.stopGateway("gateway");
        cluster.queries.values().forEach(query -> query.heartbeatReceived = false);
        cluster.setLeader(1);
        deployment.startGateway("gateway");

        Await.until(() -> Stream.of(polled, attached, detached)
                .allMatch(response -> deployment.getQuery(response).heartbeatReceived));
        assertThat(deployment.getQuery(silent).heartbeatReceived).isFalse();
        assertThat(cluster.countStarted()).isZero();
    }

    @Test
    void reportsAHeartbeatThatReachedNoLeader() {
        start(Map.of());
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus("HEAD", getNextPath(running))).isEqualTo(200);
        deployment.getQuery(running).heartbeatReceived = false;

        cluster.setLeader(1);

        Await.until(() -> deployment.getQuery(running).heartbeatReceived);
    }

    @Test
    void abandonsRequestToPausedLeader() {
        start(Map.of("gateway.hold-time", "10m"));
        JsonNode registered = client.post("pages 1");
        cluster.pause(0);
        CompletableFuture<JsonNode> poll = CompletableFuture.supplyAsync(() -> client.poll(registered));
        cluster.setLeader(1);
        assertThat(poll.join().required("data")).hasSize(100);
    }

    @Test
    void failsQueryAfterFailoverTimeout() {
        start(Map.of("gateway.failover-timeout", "1s"));
        JsonNode unclassified = client.post("pages 1");
        JsonNode read = client.post("TABLE");
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(getErrorName(client.finish(unclassified))).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        assertThat(getErrorName(client.finish(read))).isEqualTo("CLUSTER_UNAVAILABLE");
    }

    @Test
    void deliversCancellationToNextLeader() {
        start(Map.of());
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(503);
        cluster.setLeader(1);
        assertThat(getErrorName(client.finish(running))).isEqualTo("USER_CANCELED");
    }

    @Test
    void heldPollDoesNotOvertakeACancellation() {
        start(Map.of());
        JsonNode registered = client.post("pages 1");
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        CompletableFuture<JsonNode> outcome =
                CompletableFuture.supplyAsync(() -> client.finish(registered), Thread::startVirtualThread);
        assertThat(client.getStatus("DELETE", getNextPath(registered))).isEqualTo(503);
        cluster.setLeader(1);
        assertThat(getErrorName(outcome.join())).isEqualTo("USER_CANCELED");
    }

    @ParameterizedTest
    @CsvSource({
        "DELETE, '', USER_CANCELED",
        "DELETE, /api/v1/queries/ID, ADMINISTRATIVELY_KILLED",
        "POST, /api/v1/queries/ID/cancel, USER_CANCELED"
    })
    void deliversCancellationAfterGatewayRestart(String method, String apiPath, String expectedErrorName) {
        start(Map.of());
        JsonNode running = client.poll(client.post("wait"));
        String path = apiPath.isEmpty() ? getNextPath(running) : apiPath.replace("ID", getId(running));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus(method, path)).isEqualTo(503);

        deployment.stopGateway("gateway");
        client = deployment.startGateway("gateway");
        cluster.setLeader(1);

        assertThat(getErrorName(client.finish(running))).isEqualTo(expectedErrorName);
    }

    @Test
    void runsStatementPostedWithoutLeaderOnceAfterGatewayRestart() {
        start(Map.of());
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued = client.post("pages 2");
        assertThat(queued.requiredAt("/stats/waitReason").asString()).contains("has a leader");
        deployment.stopGateway("gateway");
        cluster.setLeader(1);
        client = deployment.startReadyGateway("gateway");
        assertThat(client.readLastPage(queued).requiredAt("/data/99/1").asInt()).isEqualTo(199);
        assertThat(cluster.countStarted()).isEqualTo(1);
    }

    @Test
    void answersOpenRequestWhileStopping() {
        start(Map.of("gateway.drain-timeout", "30s"));
        JsonNode registered = client.post("wait");
        CompletableFuture<JsonNode> poll = CompletableFuture.supplyAsync(() -> client.poll(registered));
        Await.until(() -> cluster.countStarted() == 1);
        deployment.stopGateway("gateway");
        assertThat(poll.join().required("nextUri")).isEqualTo(registered.required("nextUri"));
    }

    @Test
    void ignoresCoordinatorsOfAnotherCluster() {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        deployment.properties.compute("gateway.clusters", (_, value) -> value.replace("c1=", "c2="));
        client = deployment.startGateway("gateway");
        Await.until(
                () -> client.getJson("/api/v1/clusters/c2").required("problems").size() == 3);
        assertThat(client.getJson("/api/v1/clusters/c2").toString()).contains("It belongs to cluster c1");
        assertThat(client.getStatus("GET", "/health/ready")).isEqualTo(503);
    }

    @ParameterizedTest
    @CsvSource({"DELETE, ''", "DELETE, /api/v1/queries/ID", "POST, /api/v1/queries/ID/cancel"})
    void holdsACancellationUntilALeaderHasIt(String method, String apiPath) {
        start(Map.of("gateway.hold-time", "8s"));
        JsonNode running = client.poll(client.post("wait"));
        String path = apiPath.isEmpty() ? getNextPath(running) : apiPath.replace("ID", getId(running));
        cluster.setLeader(ScriptedCluster.NO_LEADER);

        CompletableFuture<Integer> status =
                CompletableFuture.supplyAsync(() -> client.getStatus(method, path), Thread::startVirtualThread);
        assertThat(Polling.waitUntil(Duration.ofMillis(500), status::isDone)).isFalse();
        cluster.setLeader(1);

        assertThat(status.join()).isEqualTo(204);
        assertThat(deployment.getQuery(running).end).isDone();
    }

    @Test
    void deliversCancellationOfAnAttachmentToNextLeader() {
        start(Map.of());
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        JsonNode attachment = client.poll(client.post("CALL system.runtime.attach_query('" + getId(running) + "')"));
        assertThat(client.getStatus("DELETE", getNextPath(attachment))).isEqualTo(503);
        cluster.setLeader(1);
        Await.until(deployment.getQuery(running).end::isDone);
        assertThat(getErrorName(client.finish(running))).isEqualTo("USER_CANCELED");
    }

    @Test
    void closingASubmissionLeavesItsQueryRunning() {
        start(Map.of());
        JsonNode withId = client.pollForRows(client.post("CALL system.runtime.submit_query('wait')"));
        assertThat(client.getStatus("DELETE", getNextPath(withId))).isEqualTo(204);
        assertThat(deployment.getQuery(withId).end).isNotDone();
    }

    @Test
    void aSubmissionIsAcknowledgedOnlyOnceALeaderHasStartedIt() {
        start(Map.of());
        JsonNode submission = client.post("CALL system.runtime.submit_query('wait')");
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        deployment.stopGateway("gateway");
        client = deployment.startGateway("gateway");

        JsonNode held = client.poll(submission);
        assertThat(held.has("data")).isFalse();
        assertThat(held.requiredAt("/stats/state").asString()).isEqualTo("QUEUED");

        cluster.setLeader(1);
        assertThat(client.pollForRows(held).requiredAt("/data/0/0").asString()).isEqualTo(getId(submission));
        assertThat(deployment.getQuery(submission).started).isTrue();
    }

    @Test
    void aCancellationThatComesTooLateForAWriteIsRefused() {
        start(Map.of());
        JsonNode write = client.poll(client.post("INSERT"));
        JsonNode read = client.poll(client.post("wait"));
        cluster.releaseAll();

        Map.of(write, 409, read, 204).forEach((response, expectedStatus) -> {
            JsonNode attachment = client.post("CALL system.runtime.attach_query('" + getId(response) + "')");
            assertThat(client.getStatus("DELETE", getNextPath(attachment))).isEqualTo(expectedStatus);
            assertThat(client.getStatus("DELETE", getNextPath(response))).isEqualTo(expectedStatus);
        });
    }

    @Test
    void aCancellationOfAWriteWithAnUnknownOutcomeIsRefused() {
        start(Map.of());
        JsonNode write = client.poll(client.post("INSERT"));
        Await.until(() -> deployment.getQuery(write).started);
        deployment
                .getQuery(write)
                .finish(Optional.of(Failure.of(CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN, "No response")));

        assertThat(client.getStatus("DELETE", getNextPath(write))).isEqualTo(409);
        assertThat(client.getStatus("POST", "/api/v1/queries/%s/cancel".formatted(getId(write))))
                .isEqualTo(409);
    }

    @Test
    void aLateCancellationIsReportedToTheNextStatementOfItsUserAndInTheReport() throws SQLException {
        start(Map.of());
        JsonNode write = client.poll(client.post("INSERT"));
        cluster.releaseAll();
        assertThat(client.getStatus("DELETE", getNextPath(write))).isEqualTo(409);

        RawClient otherUser = client.withUser("bob");
        assertThat(otherUser.finish(otherUser.post("pages 1")).required("warnings"))
                .isEmpty();
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            statement.execute("CALL");
            assertThat((Throwable) statement.getWarnings()).hasMessageContaining(getId(write) + " had no effect");
        }
        assertThat(client.finish(client.post("pages 1")).required("warnings")).isEmpty();

        deployment.stopGateway("gateway");
        client = deployment.startReadyGateway("gateway");
        Await.until(() -> client.getJson("/api/v1/queries/" + getId(write)).has("warning"));
    }
}
