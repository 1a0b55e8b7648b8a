package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.bobbin.gateway.api.PendingCancellations;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class KnownRestartIssuesTest {
    /** Under a supervisor, new connections wait in the socket until the process has stopped. The cancel is held for 9 s. */
    @Test
    @ExpectedFailure("restart-waits-for-held-requests")
    void aHeldCancelDoesNotDelayTheGatewaysStop(@TempDir Path directory) {
        try (ScriptedDeployment deployment = new ScriptedDeployment(
                directory, 1, Map.of("gateway.hold-time", "3s", "gateway.drain-timeout", "30s"))) {
            RawClient client = deployment.startReadyGateway("gateway");
            JsonNode running = client.poll(client.post("INSERT"));
            deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
            Stopwatch stopwatch = Stopwatch.createStarted();
            Thread.startVirtualThread(() -> client.getStatus("DELETE", RawClient.getNextPath(running)));
            Await.until(() -> Files.exists(directory.resolve("gateway").resolve(PendingCancellations.FILE_NAME)));

            deployment.stopGateway("gateway");

            assertThat(stopwatch.elapsed()).isLessThan(Duration.ofSeconds(8));
        }
    }
}
