package dev.bobbin.testing.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.bobbin.coordinator.node.CoordinatorNode;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A gateway in front of three real coordinators. */
class LeaderHandoverIT {
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(20);

    private final Closer resources = Closer.create();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AfterEach
    void closeResources() throws IOException {
        resources.close();
    }

    @Test
    void queryRunsWhileTheGatewayReachesOnlyTheStandbys() {
        List<URI> uris = startCoordinators();
        Await.until(() -> uris.stream().anyMatch(LeaderHandoverIT::isLeader));
        ScriptedDeployment deployment = new ScriptedDeployment(directory, 0, Map.of());
        resources.register(deployment::close);
        deployment.properties.put(
                "gateway.clusters",
                uris.stream()
                        .map(uri -> isLeader(uri) ? "http://127.0.0.1:" + LoopbackPorts.allocatePort() : uri.toString())
                        .collect(joining(",", "c1=", "")));
        RawClient client = deployment.startGateway("gateway");
        CompletableFuture<JsonNode> lastResponse =
                CompletableFuture.supplyAsync(() -> client.finish(client.post("SELECT 1")), Thread::startVirtualThread);
        assertThat(lastResponse).succeedsWithin(HANDOVER_TIMEOUT).matches(response -> !response.has("error"));
    }

    /** Returns the HTTP addresses of three coordinators in this process. */
    private List<URI> startCoordinators() {
        List<Integer> rpcPorts =
                Stream.generate(LoopbackPorts::allocatePort).limit(3).toList();
        List<URI> uris = new ArrayList<>();
        for (int rpcPort : rpcPorts) {
            int httpPort = LoopbackPorts.allocatePort();
            Configuration configuration = Configuration.of(Map.of(
                    "node.id", "coordinator" + uris.size(),
                    "node.rpc-port", Integer.toString(rpcPort),
                    "node.http-port", Integer.toString(httpPort),
                    "node.data-directory",
                            directory.resolve("coordinator" + uris.size()).toString(),
                    "node.coordinators",
                            rpcPorts.stream().map(port -> "127.0.0.1:" + port).collect(joining(","))));
            resources.register(CoordinatorNode.start(configuration, () -> {})::close);
            uris.add(URI.create("http://127.0.0.1:" + httpPort));
        }
        return uris;
    }

    private static boolean isLeader(URI coordinator) {
        return new RawClient(coordinator)
                .getJson(CoordinatorPaths.CLUSTER)
                .required("leader")
                .asBoolean();
    }
}
