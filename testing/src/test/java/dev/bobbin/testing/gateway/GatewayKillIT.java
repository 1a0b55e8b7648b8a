package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.gateway.api.ClusterChange;
import dev.bobbin.http.Json;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.PostgresServer;
import dev.bobbin.testing.process.SlowLink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Two gateway processes on PostgreSQL, behind the shipped HAProxy configuration, are killed in turn in the middle of
 * responses, half of the time while PostgreSQL is down. Stock JDBC and Python clients must see no error. The system
 * properties {@code live.query.count} and {@code kill.count} set the size.
 */
@EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
class GatewayKillIT {
    private static final int LIVE_QUERY_COUNT = Integer.getInteger("live.query.count", 100);
    private static final int KILL_COUNT = Integer.getInteger("kill.count", 4);
    private static final int PYTHON_THREAD_COUNT = 6;
    private static final int PAGING_THREAD_COUNT = 2;
    private static final String PAGING_SQL = "pages 3 40000";

    @TempDir
    private Path directory;

    @TempDir
    private Path postgresDirectory;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final List<Gateway> gateways = new ArrayList<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopping;
    private PostgresServer postgres;
    private ScriptedDeployment deployment;
    private RawClient client;

    private final class Gateway {
        final int port = LoopbackPorts.allocatePort();
        final SlowLink link = register(new SlowLink(port));
        final RawClient directClient = new RawClient(URI.create("http://127.0.0.1:" + port));
        final Path configFile;
        ChildProcess process;

        Gateway(String name) throws IOException {
            Map<String, String> properties = deployment.createGatewayProperties(name, port);
            properties.put("node.id", name);
            configFile = Files.write(
                    directory.resolve(name + ".properties"),
                    properties.entrySet().stream().map(Object::toString).toList());
        }

        void start() throws IOException {
            process = register(ChildProcess.startBobbin(
                    directory, Map.of(), "node", "gateway", "--config", configFile.toString()));
        }

        void killInResponses() throws IOException {
            link.stallResponses(2);
            process.close();
            link.cutConnections();
        }
    }

    private <T extends AutoCloseable> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    @BeforeEach
    void start() throws IOException, InterruptedException {
        postgres = register(new PostgresServer(postgresDirectory));
        deployment = register(new ScriptedDeployment(directory, 3, Map.of("gateway.store.url", postgres.getUrl())));
        for (String name : List.of("gateway1", "gateway2")) {
            gateways.add(new Gateway(name));
            gateways.getLast().start();
        }
        gateways.forEach(gateway -> awaitReady(gateway.directClient));

        // The fourth cluster is known from the store alone.
        deployment.clusters.add(new ScriptedCluster("c4", Map.of()));
        gateways.getFirst()
                .directClient
                .sendForJson(
                        "PUT",
                        "/api/v1/clusters/c4",
                        Json.MAPPER.writeValueAsString(
                                new ClusterChange(deployment.clusters.getLast().getUris(), null, null)));
        gateways.forEach(gateway -> Await.until(
                () -> gateway.directClient.getJson("/api/v1/clusters/c4").has("leader")));

        String address = "127.0.0.1:" + LoopbackPorts.allocatePort();
        register(new ChildProcess(
                directory,
                Map.of(
                        "BOBBIN_BIND",
                        address,
                        "BOBBIN_GATEWAY_1",
                        "127.0.0.1:" + gateways.get(0).link.getPort(),
                        "BOBBIN_GATEWAY_2",
                        "127.0.0.1:" + gateways.get(1).link.getPort()),
                List.of(
                        "/usr/sbin/haproxy",
                        "-db",
                        "-f",
                        Path.of("../deploy/haproxy.cfg").toAbsolutePath().toString())));
        client = new RawClient(URI.create("http://" + address));
        awaitReady(client);
    }

    @AfterEach
    void stop() throws Exception {
        stopping = true;
        executor.shutdownNow();
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    private static void awaitReady(RawClient target) {
        Await.until(() -> {
            try {
                return target.getStatus("GET", "/health/ready") == 200;
            } catch (UncheckedIOException notListening) {
                return false;
            }
        });
    }

    @Test
    void passesOneHeaderForEachOpenPreparedStatement() throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(client.server().resolve("/v1/statement"))
                .header("X-Trino-User", "alice")
                .POST(HttpRequest.BodyPublishers.ofString(PAGING_SQL));
        for (int index = 0; index < 200; index++) {
            request.header("X-Trino-Prepared-Statement", "statement" + index + "=SELECT+1");
        }
        assertThat(client.http()
                        .send(request.build(), HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void keepsEveryQueryWhileGatewaysAreKilled() throws Exception {
        List<Future<Long>> liveQueries = submit(LIVE_QUERY_COUNT, () -> runJdbcQuery("wait"));
        Await.until(() -> deployment.clusters.stream()
                        .mapToLong(ScriptedCluster::countStarted)
                        .sum()
                == LIVE_QUERY_COUNT);
        assertThat(deployment.clusters)
                .allSatisfy(cluster -> assertThat(cluster.countStarted()).isPositive());
        JsonNode unreadQuery = client.post(PAGING_SQL);
        JsonNode firstPage = client.pollForRows(unreadQuery).required("data");
        List<Future<Long>> pagingThreads = submit(PAGING_THREAD_COUNT, this::runPagingQueries);
        ChildProcess python = register(ChildProcess.startPython(
                directory,
                "page_under_faults.py",
                Integer.toString(client.server().getPort()),
                Integer.toString(PYTHON_THREAD_COUNT)));
        Await.until(() -> streamQueries().anyMatch(query -> query.session.user().equals("python")));

        for (int index = 0; index < KILL_COUNT; index++) {
            if (index == KILL_COUNT / 2) {
                postgres.crash();
            }
            Gateway gateway = gateways.get(index % 2);
            gateway.killInResponses();
            deployment.clusters.get(index % 4).setLeader((index / 4 + 1) % 3);
            gateway.start();
            awaitReady(gateway.directClient);
            assertThat(gateway.directClient.pollForRows(unreadQuery).required("data"))
                    .isEqualTo(firstPage);
            // HAProxy has to see this gateway before the other one dies.
            gateway.link.awaitResponse();
        }

        stopping = true;
        System.out.println("Python " + python.awaitExit(0));
        for (Future<Long> thread : pagingThreads) {
            assertThat(thread.get()).isPositive();
        }
        deployment.clusters.forEach(ScriptedCluster::releaseAll);
        for (Future<Long> query : liveQueries) {
            assertThat(query.get()).isEqualTo(ScriptedQuery.DEFAULT_PAGE_ROW_COUNT);
        }
        assertThat(streamQueries().filter(query -> query.started && query.sql.equals("wait")))
                .hasSize(LIVE_QUERY_COUNT);
        assertThat(deployment.clusters)
                .allSatisfy(cluster -> assertThat(cluster.misroutedCount).hasValue(0));

        postgres.start();
        Await.until(() -> countFinishedInStore() == LIVE_QUERY_COUNT);
        checkQueueAndSearch();
    }

    /** The queue's and the history's SQL must also run on PostgreSQL. */
    private void checkQueueAndSearch() {
        RawClient gateway = gateways.getFirst().directClient.withUser("limited");
        gateway.sendForJson(
                "PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"user\": \"limited\", \"maxLiveQueries\": 1}]}");
        JsonNode first = gateway.post("SELECT '\0 Needle'");
        JsonNode queued = gateway.post("pages 1");
        assertThat(getId(queued)).endsWith("_gateway");
        gateway.finish(first);
        RawClient other = gateways.getLast().directClient;
        assertThat(other.readLastPage(queued).has("data")).isTrue();
        Await.until(() -> other.getJson("/api/v1/queries?text=needle&user=limited&state=finished")
                        .size()
                == 1);
    }

    private Stream<ScriptedQuery> streamQueries() {
        return deployment.clusters.stream().flatMap(cluster -> cluster.queries.values().stream());
    }

    private List<Future<Long>> submit(int count, Callable<Long> action) {
        return IntStream.range(0, count).mapToObj(_ -> executor.submit(action)).toList();
    }

    private long runPagingQueries() throws SQLException {
        long queryCount = 0;
        for (; !stopping; queryCount++) {
            assertThat(runJdbcQuery(PAGING_SQL)).isEqualTo(120_000);
        }
        return queryCount;
    }

    private long runJdbcQuery(String sql) throws SQLException {
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            return ScriptedResults.readRows(statement.executeQuery(sql));
        }
    }

    private int countFinishedInStore() {
        try (Connection connection = DriverManager.getConnection(postgres.getUrl(), "bobbin", "");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT count(*) FROM query_history WHERE sql_text = 'wait' AND state = 'FINISHED'")) {
            result.next();
            return result.getInt(1);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
