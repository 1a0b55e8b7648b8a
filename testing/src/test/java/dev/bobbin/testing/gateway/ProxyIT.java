package dev.bobbin.testing.gateway;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.SlowLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Gateways behind the shipped HAProxy configuration. */
@EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
class ProxyIT {
    private final int proxyPort = LoopbackPorts.allocatePort();
    private final int largeProxyPort = LoopbackPorts.allocatePort();
    private final RawClient client = new RawClient(URI.create("http://127.0.0.1:" + proxyPort));

    /** The stock clients follow redirects. */
    @AutoClose
    private final HttpClient redirectedHttp = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();

    @TempDir
    private Path directory;

    @Test
    void gatewayThatReachesNoCoordinatorFailsNoQuery() throws Exception {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            deployment.properties.put(
                    "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
            RawClient connected = deployment.startReadyGateway("connected");
            JsonNode registration = connected.post("pages 1");
            deployment.properties.put("gateway.clusters", "c1=http://127.0.0.1:" + LoopbackPorts.allocatePort());
            deployment.properties.put("gateway.failover-timeout", "1s");
            RawClient isolated = deployment.startGateway("isolated");
            try (ChildProcess _ =
                    startProxy(connected.server().getPort(), isolated.server().getPort())) {
                // The failover timeout and several of HAProxy's checks pass.
                Thread.sleep(Duration.ofSeconds(2));
                for (int pollCount = 0; pollCount < 100; pollCount++) {
                    assertThat(client.poll(registration).get("error")).isNull();
                }
            }
        }
    }

    @Test
    void gatewaysThatEachReachOneClusterFailNoQuery() throws IOException {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 2, Map.of())) {
            deployment.properties.put(
                    "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
            JsonNode registration = deployment.startReadyGateway("connected").post("pages 1");
            deployment.stopGateway("connected");
            deployment.properties.put("gateway.failover-timeout", "1s");
            String closedUri = "http://127.0.0.1:" + LoopbackPorts.allocatePort();
            deployment.properties.put(
                    "gateway.clusters", deployment.clusters.getFirst().formatDefinition() + ";c2=" + closedUri);
            RawClient first = deployment.startGateway("first");
            deployment.properties.put(
                    "gateway.clusters", deployment.clusters.getLast().formatDefinition() + ";c1=" + closedUri);
            RawClient second = deployment.startGateway("second");
            Await.until(() ->
                    first.getStatus("GET", "/health/ready") == 200 && second.getStatus("GET", "/health/ready") == 200);
            try (ChildProcess _ =
                    startProxy(first.server().getPort(), second.server().getPort())) {
                for (int pollCount = 0; pollCount < 100; pollCount++) {
                    assertThat(client.poll(registration).get("error")).isNull();
                }
            }
        }
    }

    /** Every client repeats a request after status 502, but not after a short body. */
    @Test
    void cutPageThatFitsTheBufferBecomesStatus502() throws IOException {
        checkCutPages(1_999_999);
    }

    @Test
    void cutPageWithALargeRowBecomesStatus502() throws IOException {
        checkCutPages(3_000_000, 7_900_000);
    }

    /** A function can build a value of 16 MB. */
    @Test
    void cutPageWithTheLargestValueBecomesStatus502() throws IOException {
        checkCutPages(17_000_000, 24_900_000);
    }

    @Test
    void cutPageWithTwoOfTheLargestValuesBecomesStatus502() throws IOException {
        checkCutPages(34_000_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stockClientsReadLargePagesWithAndWithoutTheSecondProxy(boolean hasLargeProxy) throws Exception {
        String sql = "pages 2 300000";
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            int port = deployment.startReadyGateway("gateway").server().getPort();
            try (ChildProcess _ = hasLargeProxy ? startLargeProxy(port) : null;
                    ChildProcess _ = startProxy(port, port);
                    ChildProcess python =
                            ChildProcess.startPython(directory, "count_rows.py", Integer.toString(proxyPort), sql);
                    Connection connection = client.connectJdbc();
                    Statement statement = connection.createStatement()) {
                assertThat(ScriptedResults.readRows(statement.executeQuery(sql)))
                        .isEqualTo(600_000);
                assertThat(python.awaitExit(0).strip()).isEqualTo("600000");
            }
        }
    }

    /** The driver repeats no request for a segment, not even after status 502. */
    @Test
    void jdbcSurvivesACutSegment() throws Exception {
        try (ProcessCluster cluster =
                        ProcessCluster.start(directory.resolve("state"), "--workers=1", "--spool-nodes=2");
                SlowLink link = new SlowLink(cluster.getUri().getPort());
                ChildProcess _ = startProxy(link.getPort(), link.getPort());
                Connection connection = DriverManager.getConnection("jdbc:trino://127.0.0.1:" + proxyPort
                        + "?user=alice&encoding=json&sessionProperties=spooling_enabled:true");
                Statement statement = connection.createStatement()) {
            FutureTask<Integer> rowCount = new FutureTask<>(
                    () -> ProcessCluster.readRows(statement.executeQuery("SELECT * FROM tpch.\"sf0.1\".orders"))
                            .size());
            Thread.startVirtualThread(rowCount);

            link.stallResponses(1);
            link.cutConnections();

            assertThat(rowCount.get()).isEqualTo(150_000);
        }
    }

    /** HAProxy copies the whole buffer of each request that it can retry, whatever the size of the request. */
    @Test
    void openPollTakesLessThanThreeMegabytes() throws Exception {
        int pollCount = 40;
        AtomicInteger receivedCount = new AtomicInteger();
        HttpServer gateway = createFakeGateway();
        gateway.createContext("/poll", _ -> receivedCount.incrementAndGet());
        gateway.start();
        int port = gateway.getAddress().getPort();
        try (Closer sockets = Closer.create();
                ChildProcess proxy = startProxy(port, port)) {
            long initialBytes = readResidentBytes(proxy);
            for (int index = 0; index < pollCount; index++) {
                sockets.register(new Socket(InetAddress.getLoopbackAddress(), proxyPort))
                        .getOutputStream()
                        .write("GET /poll HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            }
            Await.until(() -> receivedCount.get() == pollCount);

            assertThat((readResidentBytes(proxy) - initialBytes) / pollCount).isLessThan(3 << 20);
        } finally {
            gateway.stop(0);
        }
    }

    /** Status 502 does not suffice: Java clients ignore the status of a cancel, and Python has only three attempts. */
    @Test
    void requestWithoutAResponseIsRetried() throws IOException {
        Set<String> receivedMethods = ConcurrentHashMap.newKeySet();
        HttpServer gateway = createFakeGateway();
        gateway.createContext("/statement", exchange -> {
            try (exchange) {
                if (!receivedMethods.add(exchange.getRequestMethod())) {
                    exchange.sendResponseHeaders(200, -1);
                }
            }
        });
        gateway.start();
        int port = gateway.getAddress().getPort();
        try (ChildProcess _ = startProxy(port, port)) {
            for (String method : List.of("POST", "GET", "DELETE")) {
                assertThat(client.getStatus(method, "/statement")).as(method).isEqualTo(200);
            }
        } finally {
            gateway.stop(0);
        }
    }

    private static long readResidentBytes(ChildProcess process) throws IOException {
        String status = Files.readString(Path.of("/proc/" + process.getPid() + "/status"));
        Matcher matcher = Pattern.compile("VmRSS:\\s+(\\d+) kB").matcher(status);
        checkState(matcher.find(), "No VmRSS in %s", status);
        return Long.parseLong(matcher.group(1)) << 10;
    }

    private static HttpServer createFakeGateway() throws IOException {
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/health", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, -1);
            }
        });
        return gateway;
    }

    private void checkCutPages(int... pageSizesBytes) throws IOException {
        HttpServer gateway = createFakeGateway();
        gateway.createContext("/page", exchange -> {
            exchange.sendResponseHeaders(
                    200, Long.parseLong(exchange.getRequestURI().getQuery()));
            exchange.getResponseBody().write(new byte[100_000]);
            exchange.getResponseBody().flush();
            throw new IOException("The gateway stops in the middle of its response");
        });
        gateway.start();
        int port = gateway.getAddress().getPort();
        RawClient redirected = new RawClient(redirectedHttp, client.server(), Map.of());
        try (ChildProcess _ = startLargeProxy(port);
                ChildProcess _ = startProxy(port, port)) {
            checkState(client.getStatus("GET", "/page?1000000") == 502, "A page of 1 MB is not protected");
            // HAProxy also answers 502 if it notices the closed connection before it forwards the headers.
            for (int requestCount = 0; requestCount < 20; requestCount++) {
                for (int sizeBytes : pageSizesBytes) {
                    assertThatCode(() -> assertThat(redirected.getStatus("GET", "/page?" + sizeBytes))
                                    .isEqualTo(502))
                            .doesNotThrowAnyException();
                }
            }
        } finally {
            gateway.stop(0);
        }
    }

    private ChildProcess startProxy(int firstPort, int secondPort) throws IOException {
        return startHaproxy(proxyPort, firstPort, secondPort, Map.of("BOBBIN_BIND", "127.0.0.1:" + proxyPort));
    }

    private ChildProcess startLargeProxy(int gatewayPort) throws IOException {
        return startHaproxy(largeProxyPort, gatewayPort, gatewayPort, Map.of());
    }

    private ChildProcess startHaproxy(int port, int firstPort, int secondPort, Map<String, String> role)
            throws IOException {
        Map<String, String> environment = new HashMap<>(role);
        environment.putAll(Map.of(
                "BOBBIN_LARGE_PAGE_PROXY", "127.0.0.1:" + largeProxyPort,
                "BOBBIN_GATEWAY_1", "127.0.0.1:" + firstPort,
                "BOBBIN_GATEWAY_2", "127.0.0.1:" + secondPort));
        ChildProcess proxy = new ChildProcess(
                directory,
                environment,
                List.of(
                        "/usr/sbin/haproxy",
                        "-db",
                        "-f",
                        Path.of("../deploy/haproxy.cfg").toAbsolutePath().toString()));
        RawClient direct = new RawClient(URI.create("http://127.0.0.1:" + port));
        Await.until(() -> catchThrowable(() -> direct.getStatus("GET", "/health/live")) == null);
        return proxy;
    }
}
