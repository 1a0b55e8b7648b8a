package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.http.Json;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testing.process.ChildProcess;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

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

    /** Three pages of about 14 MB fill the memory for oversized responses. */
    @Test
    void unreadLargePagesBlockNoOtherUserAndStayIntact() throws Exception {
        RawClient client = startGateway();
        List<InputStream> unreadBodies = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            String user = "slow" + index;
            String pagePath = RawClient.getNextPath(client.withUser(user).post("pages 1 1000000"));
            HttpRequest request = HttpRequest.newBuilder(client.server().resolve(pagePath))
                    .header("X-Trino-User", user)
                    .build();
            HttpResponse<InputStream> response;
            do {
                response = client.http().send(request, HttpResponse.BodyHandlers.ofInputStream());
                resources.register(response.body());
                assertThat(response.statusCode()).isEqualTo(200);
            } while (response.headers().firstValueAsLong("Content-Length").orElseThrow() < 1_000_000);
            unreadBodies.add(response.body());
        }

        JsonNode query = client.post("pages 1 1000000");
        Optional<JsonNode> expectedRows = Stream.generate(
                        () -> client.poll(query).get("data"))
                .limit(30)
                .filter(Objects::nonNull)
                .findFirst();
        assertThat(expectedRows.map(JsonNode::size)).contains(1_000_000);
        for (InputStream body : unreadBodies) {
            assertThat(Json.MAPPER.readTree(body).required("data")).isEqualTo(expectedRows.get());
        }
    }

    /** The second page has about 60 MB, which is over two fifths of the gateway's heap. */
    @Test
    @ExpectedFailure("other-errors-follow-pages")
    void oversizedPageFailsNoQueryThatHasDeliveredRows() throws IOException {
        RawClient client = startGateway();
        JsonNode firstPage = client.pollForRows(client.post("pages 2 1 4000000"));

        assertThat(client.finish(firstPage).path("error").path("errorName").asString(""))
                .isEmpty();
    }

    /** The requests are incomplete, complete, or have many short headers. */
    @Test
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

    /** Far more threads than cores parse at one time, as on a busy host. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void simultaneousLargeHeadersStopNoGateway(boolean isTrailer) throws IOException {
        RawClient client = startGateway("-Djdk.virtualThreadScheduler.parallelism=128");
        String prefix = isTrailer
                ? "POST /v1/statement HTTP/1.1\r\nHost: 127.0.0.1\r\nX-Trino-User: bulk\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n"
                : "GET /v1/info HTTP/1.1\r\nHost: 127.0.0.1\r\n";
        byte[] request = (prefix + "X-Padding: " + "x".repeat(1_000_000) + "\r\n\r\n").getBytes(UTF_8);
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            sockets.add(openSocket(client));
        }
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Socket socket : sockets) {
                // The gateway may close the connection.
                var _ = executor.submit(
                        () -> catchThrowable(() -> socket.getOutputStream().write(request)));
            }
        }
        for (Socket socket : sockets) {
            assertThat(catchThrowable(() -> socket.getInputStream().read()) instanceof SocketTimeoutException)
                    .isFalse();
        }
        assertThat(client.post("pages 1").has("error")).isFalse();
    }

    /** Jetty's header cache would take 100 kB for each connection from its second request on. */
    @Test
    void reusedConnectionsStopNoGateway() throws IOException {
        RawClient client = startGateway();
        byte[] requests =
                "GET /v1/info HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".repeat(2).getBytes(UTF_8);
        for (int index = 0; index < 1500; index++) {
            Socket socket = openSocket(client);
            socket.getOutputStream().write(requests);
            assertThat(socket.getInputStream().read()).isPositive();
        }
        assertThat(client.post("pages 1").has("error")).isFalse();
    }

    /** The POSTs with the larger bodies wait for their user's statement memory before they are read. */
    @ParameterizedTest
    @ValueSource(ints = {8, 4_000_000})
    void slowPostsWithLargeHeadersFailNoOtherRequest(int bodyBytes) throws IOException {
        RawClient client = startGateway();
        for (int index = 0; index < 400; index++) {
            byte[] request = ("POST /v1/statement HTTP/1.1\r\nHost: 127.0.0.1\r\nX-Trino-User: bulk\r\n"
                            + "Content-Length: %d\r\nX-Padding: %s\r\n\r\nSEL"
                                    .formatted(bodyBytes, "x".repeat(index < 300 ? 30_000 : 6000)))
                    .getBytes(UTF_8);
            Socket socket = openSocket(client);
            var _ = catchThrowable(() -> socket.getOutputStream().write(request));
            // Gives the gateway the time to parse the headers.
            client.getJson("/v1/info");
        }
        RawClient other = client.withHeader("X-Padding", "x".repeat(8000));
        for (int index = 0; index < 3; index++) {
            assertThat(other.post("pages 1").has("error")).isFalse();
        }
    }

    /** The headers take three times the gateway's budget, and each poll holds its own for a second. */
    @Test
    void pollsWithLargeHeadersWaitForMemory() throws Exception {
        RawClient client = startGateway();
        JsonNode query = client.poll(client.post("wait"));
        RawClient largeClient = client.withHeader("X-Padding", "x".repeat(60_000));
        Callable<JsonNode> poll = () -> largeClient.poll(query);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<JsonNode> response : executor.invokeAll(Collections.nCopies(140, poll))) {
                assertThat(response.get().has("nextUri")).isTrue();
            }
        }
    }

    private Socket openSocket(RawClient client) throws IOException {
        Socket socket = resources.register(
                new Socket(InetAddress.getLoopbackAddress(), client.server().getPort()));
        socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
        return socket;
    }

    private RawClient startGateway(String... jvmOptions) throws IOException {
        ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of("gateway.hold-time", "20s"));
        resources.register(deployment::close);
        int port = LoopbackPorts.allocatePort();
        Map<String, String> properties = deployment.createGatewayProperties("gateway", port);
        properties.put("node.id", "gateway");
        Path configFile = Files.write(
                directory.resolve("gateway.properties"),
                properties.entrySet().stream().map(Object::toString).toList());
        List<String> javaArguments = new ArrayList<>(List.of(jvmOptions));
        javaArguments.addAll(List.of(
                "-Xmx128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                "dev.bobbin.cli.Main"));
        resources.register(ChildProcess.startJava(
                directory, Map.of(), javaArguments, "node", "gateway", "--config", configFile.toString())::close);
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
