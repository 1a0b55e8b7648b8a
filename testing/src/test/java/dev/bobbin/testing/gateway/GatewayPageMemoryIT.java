package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testing.process.ChildProcess;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unread result pages and large request headers against a gateway process with a small heap. */
class GatewayPageMemoryIT {
    private static final int STALLED_CLIENT_COUNT = 24;
    private static final int RESPONSE_TIMEOUT_MILLIS = 60_000;

    private final Closer resources = Closer.create();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AfterEach
    void closeResources() throws IOException {
        resources.close();
    }

    /** The pages of about 14 MB together take more than twice the gateway's heap. */
    @Test
    void clientsThatDoNotReadLargePagesStopNoGateway() throws IOException {
        RawClient client = startGateway();
        String pagePath = RawClient.getNextPath(client.post("pages 1 1000000"));

        for (int index = 0; index < STALLED_CLIENT_COUNT; index++) {
            assertThatCode(() -> requestWithoutReading(client.server().getPort(), pagePath))
                    .as("the request of client %d", index)
                    .doesNotThrowAnyException();
        }
        assertThatCode(() -> client.withUser("bob").post("pages 1")).doesNotThrowAnyException();
    }

    /** The requests are incomplete, complete, or have many short headers. */
    @Test
    @ExpectedFailure(value = "headers-exhaust-gateway-heap", isIntermittent = true)
    void connectionsWithLargeHeadersStopNoGateway() throws IOException {
        RawClient client = startGateway();
        String longHeader = "X-Padding: " + "x".repeat(1_000_000);
        for (String headers : List.of(longHeader, longHeader + "\r\n\r\n", "a:b\r\n".repeat(20_000))) {
            byte[] request = ("GET /v1/info HTTP/1.1\r\nHost: 127.0.0.1\r\n" + headers).getBytes(UTF_8);
            for (int index = 0; index < 200; index++) {
                Socket socket = resources.register(new Socket());
                assertThatCode(() -> socket.connect(new InetSocketAddress(
                                InetAddress.getLoopbackAddress(),
                                client.server().getPort())))
                        .doesNotThrowAnyException();
                // The gateway may close the connection.
                var _ = catchThrowable(() -> socket.getOutputStream().write(request));
            }
        }
        assertThatCode(() -> assertThat(client.post("pages 1").has("error")).isFalse())
                .doesNotThrowAnyException();
        RawClient largeClient = client.withHeader("X-Padding", "x".repeat(900_000));
        assertThatCode(() -> Await.until(() -> catchThrowable(() -> largeClient.getJson("/v1/info")) == null))
                .doesNotThrowAnyException();
    }

    private RawClient startGateway() throws IOException {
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
        return client;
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
}
