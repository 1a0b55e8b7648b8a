package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.http.Json;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that was added through the API has all its coordinators replaced, and the old ones then forget it. */
class MovedCoordinatorsTest {
    private static final String CLUSTER_PATH = "/api/v1/clusters/added";

    @AutoClose
    private final ScriptedCluster original = new ScriptedCluster("added", Map.of());

    @AutoClose
    private final ScriptedCluster replacement = new ScriptedCluster("added", Map.of());

    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;

    @BeforeEach
    void moveCoordinators(@TempDir Path directory) {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        deployment.properties.put("gateway.store.url", "jdbc:sqlite:" + directory.resolve("store.sqlite"));
        client = deployment.startReadyGateway("first");
        addCluster();
        replacement.threadCount = 24;
        replacement.changedMembers = replacement.getUris();
        original.changedMembers = replacement.getUris();
        Await.until(() -> getThreadCount(client) == replacement.threadCount);
        original.changedMembers = null;
    }

    private void addCluster() {
        client.sendForJson(
                "PUT", CLUSTER_PATH, Json.MAPPER.writeValueAsString(Map.of("coordinators", original.getUris())));
    }

    private static int getThreadCount(RawClient gateway) {
        return gateway.getJson(CLUSTER_PATH).at("/leader/threadCount").asInt(0);
    }

    @Test
    void aNewGatewayReachesThePresentCoordinators() {
        RawClient second = deployment.startGateway("second");

        Await.until(() -> getThreadCount(second) == replacement.threadCount);
    }

    @Test
    void aRepeatedDefinitionDoesNotUndoTheMove() {
        addCluster();

        assertThat(getThreadCount(client)).isEqualTo(replacement.threadCount);
    }

    @Test
    void aClusterThatIsAddedAgainHasTheGivenCoordinators() {
        assertThat(client.getStatus("DELETE", CLUSTER_PATH + "?force=true")).isEqualTo(204);
        addCluster();

        Await.until(() -> getThreadCount(client) == original.threadCount);
    }
}
