package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.gateway.api.PendingCancellations;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

    /** Nobody would deliver the cancel until the restart, and a detached write could commit meanwhile. */
    @Test
    void theHeldCancelOfAWriteReachesALeaderThatReturnsDuringTheStop() throws InterruptedException {
        try (ScriptedDeployment deployment = new ScriptedDeployment(
                directory, 1, Map.of("gateway.hold-time", "8s", "gateway.drain-timeout", "60s"))) {
            RawClient client = deployment.startReadyGateway("gateway");
            ScriptedCluster cluster = deployment.clusters.getFirst();
            JsonNode running = client.poll(client.post("INSERT"));
            cluster.setLeader(ScriptedCluster.NO_LEADER);
            CompletableFuture<Integer> status =
                    sendInBackground(() -> client.getStatus("DELETE", RawClient.getNextPath(running)));
            Await.until(() -> Files.exists(directory.resolve("gateway").resolve(PendingCancellations.FILE_NAME)));

            Thread stopper = Thread.startVirtualThread(() -> deployment.stopGateway("gateway"));
            Thread.sleep(Duration.ofSeconds(7));
            cluster.setLeader(1);
            stopper.join();

            assertThat(status.join()).isEqualTo(204);
            assertThat(deployment.getQuery(running).end).isDone();
        }
    }

    /** The cancel is held for 24 s. That of a write must stay held, since a detached one could commit before the restart. */
    @Test
    @ExpectedFailure("restart-waits-for-held-requests")
    void theHeldCancelOfAReadDoesNotDelayTheStop() {
        try (ScriptedDeployment deployment = new ScriptedDeployment(
                directory, 1, Map.of("gateway.hold-time", "8s", "gateway.drain-timeout", "3s"))) {
            RawClient client = deployment.startReadyGateway("gateway");
            JsonNode running = client.poll(client.post("TABLE"));
            deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
            CompletableFuture<Integer> status =
                    sendInBackground(() -> client.getStatus("DELETE", RawClient.getNextPath(running)));
            Await.until(() -> Files.exists(directory.resolve("gateway").resolve(PendingCancellations.FILE_NAME)));

            deployment.stopGateway("gateway");

            assertThat(status.join()).isNotEqualTo(DISCONNECTED);
        }
    }

    private static CompletableFuture<Integer> sendInBackground(IntSupplier request) {
        return CompletableFuture.supplyAsync(request::getAsInt, Thread::startVirtualThread)
                .exceptionally(_ -> DISCONNECTED);
    }
}
