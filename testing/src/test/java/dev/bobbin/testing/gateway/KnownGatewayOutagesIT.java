package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import dev.bobbin.coordinator.node.CoordinatorNode;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testing.process.ChildProcess;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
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

/** The known issues that need a gateway process or real coordinators. */
class KnownGatewayOutagesIT {
    private static final int STALLED_CLIENT_COUNT = 24;
    private static final int RESPONSE_TIMEOUT_MILLIS = 60_000;
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(20);

    private final Closer resources = Closer.create();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AfterEach
    void closeResources() throws IOException {
        resources.close();
    }

    /** The pages of about 14 MB together take more than twice the gateway's heap. */
    @Test
    @ExpectedFailure("large-row-stops-gateway")
    void clientsThatDoNotReadLargePagesStopNoGateway() throws IOException {
        ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of("gateway.hold-time", "20s"));
        resources.register(deployment::close);
        int port = LoopbackPorts.allocatePort();
        Map<String, String> properties = deployment.createGatewayProperties("gateway", port);
        properties.put("node.id", "gateway");
        Path configFile = Files.write(
                directory.resolve("gateway.properties"),
                properties.entrySet().stream().map(Object::toString).toList());
        resources.register(ChildProcess.startJava(
                directory,
                Map.of(),
                List.of(
                        "-Xmx128m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "dev.bobbin.cli.Main"),
                "node",
                "gateway",
                "--config",
                configFile.toString())::close);
        RawClient client = new RawClient(URI.create("http://127.0.0.1:" + port));
        Await.until(
                () -> catchThrowable(() -> client.getJson("/api/v1/clusters/c1").required("leader")) == null);
        String pagePath = RawClient.getNextPath(client.post("pages 1 1000000"));

        for (int index = 0; index < STALLED_CLIENT_COUNT; index++) {
            assertThatCode(() -> requestWithoutReading(port, pagePath))
                    .as("the request of client %d", index)
                    .doesNotThrowAnyException();
        }
        assertThatCode(() -> client.withUser("bob").post("pages 1")).doesNotThrowAnyException();
    }

    /** An election for another reason also gives the gateway a leader. */
    @Test
    @ExpectedFailure(value = "leader-cut-from-gateways", isIntermittent = true)
    void queryRunsWhileTheGatewayReachesOnlyTheStandbys() {
        List<URI> uris = startCoordinators();
        Await.until(() -> uris.stream().anyMatch(KnownGatewayOutagesIT::isLeader));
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

    /** Returns when the response has begun, and leaves its body unread. */
    private void requestWithoutReading(int port, String path) throws IOException {
        Socket socket = resources.register(new Socket(InetAddress.getLoopbackAddress(), port));
        socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
        socket.getOutputStream()
                .write("GET %s HTTP/1.1\r\nHost: 127.0.0.1\r\nX-Trino-User: alice\r\n\r\n"
                        .formatted(path)
                        .getBytes(UTF_8));
        if (socket.getInputStream().read() < 0) {
            throw new EOFException("The gateway closed the connection");
        }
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
