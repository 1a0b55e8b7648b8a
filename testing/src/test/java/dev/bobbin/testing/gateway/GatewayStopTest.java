package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.gateway.api.PendingCancellations;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Under a supervisor, new connections wait in the socket until the gateway has stopped. A request that delays the stop until
 * {@code gateway.drain-timeout} is disconnected.
 */
class GatewayStopTest {
    private static final int DISCONNECTED = -1;

    @TempDir
    private Path directory;

    /** Without the stop, the cancel is held for 24 s. */
    @Test
    void aHeldCancelDoesNotDelayTheStopAndIsDeliveredAfterTheRestart() {
        try (ScriptedDeployment deployment = new ScriptedDeployment(
                directory, 1, Map.of("gateway.hold-time", "8s", "gateway.drain-timeout", "21s"))) {
            RawClient client = deployment.startReadyGateway("gateway");
            ScriptedCluster cluster = deployment.clusters.getFirst();
            JsonNode running = client.poll(client.post("INSERT"));
            cluster.setLeader(ScriptedCluster.NO_LEADER);
            CompletableFuture<Integer> status =
                    sendInBackground(() -> client.getStatus("DELETE", RawClient.getNextPath(running)));
            Await.until(() -> Files.exists(directory.resolve("gateway").resolve(PendingCancellations.FILE_NAME)));

            deployment.stopGateway("gateway");

            assertThat(status.join()).isEqualTo(503);
            deployment.getQuery(running).commitsOnPoll = true;
            cluster.setLeader(1);
            assertThat(getErrorName(deployment.startGateway("gateway").finish(running)))
                    .isEqualTo("USER_CANCELED");
        }
    }

    /** Each of the three leaders takes the registration and does not answer, so the submission is open for 27 s. */
    @Test
    @ExpectedFailure("restart-waits-for-held-requests")
    void anUnansweredCallDoesNotDelayTheStop() {
        try (ScriptedDeployment deployment =
                new ScriptedDeployment(directory, 3, Map.of("gateway.drain-timeout", "8s"))) {
            RawClient client = deployment.startReadyGateway("gateway");
            CompletableFuture<Void> stopped = new CompletableFuture<>();
            deployment.clusters.forEach(cluster -> cluster.registrationListener = stopped::join);
            CompletableFuture<Integer> status = sendInBackground(
                    () -> client.send("POST", "/v1/statement", "INSERT").statusCode());
            Await.until(() -> deployment.clusters.stream().anyMatch(cluster -> !cluster.queries.isEmpty()));

            deployment.stopGateway("gateway");
            stopped.complete(null);

            assertThat(status.join()).isNotEqualTo(DISCONNECTED);
        }
    }

    private static CompletableFuture<Integer> sendInBackground(IntSupplier request) {
        return CompletableFuture.supplyAsync(request::getAsInt, Thread::startVirtualThread)
                .exceptionally(_ -> DISCONNECTED);
    }
}
