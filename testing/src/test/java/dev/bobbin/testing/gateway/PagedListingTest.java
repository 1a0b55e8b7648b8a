package dev.bobbin.testing.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedListingTest {
    private static final int QUERY_COUNT = 1000;

    @Test
    void aGatewayReadsEveryPageOfALargeListing(@TempDir Path directory) {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            ScriptedCluster cluster = deployment.clusters.getFirst();
            addQueries(cluster, QUERY_COUNT);
            assertThat(new RawClient(cluster.getUris().getFirst())
                            .getJson(CoordinatorPaths.QUERIES + "?pageBytes=100000")
                            .required("queries")
                            .size())
                    .isBetween(1, 10);

            awaitLiveQueryCount(deployment.startReadyGateway("first"), QUERY_COUNT);
        }
    }

    /** A proxy in front of the leader records the size of each response while a gateway reads a listing of 20 MB. */
    @Test
    void aGatewayRequestsPagesOfBoundedSize(@TempDir Path directory) throws IOException {
        int queryCount = 2000;
        AtomicInteger maxResponseBytes = new AtomicInteger();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            ScriptedCluster cluster = deployment.clusters.getFirst();
            addQueries(cluster, queryCount);
            RawClient leader = new RawClient(cluster.getUris().getFirst());
            proxy.createContext("/", exchange -> {
                try (exchange) {
                    HttpResponse<String> response = leader.send(
                            exchange.getRequestMethod(),
                            exchange.getRequestURI().toString(),
                            new String(exchange.getRequestBody().readAllBytes(), UTF_8));
                    byte[] body = response.body().getBytes(UTF_8);
                    maxResponseBytes.accumulateAndGet(body.length, Math::max);
                    exchange.sendResponseHeaders(response.statusCode(), body.length);
                    exchange.getResponseBody().write(body);
                }
            });
            proxy.start();
            deployment.properties.put(
                    "gateway.clusters",
                    "c1=http://127.0.0.1:" + proxy.getAddress().getPort());

            awaitLiveQueryCount(deployment.startReadyGateway("first"), queryCount);
            assertThat(maxResponseBytes).hasValueBetween(1 << 20, 17 << 20);
        } finally {
            proxy.stop(0);
        }
    }

    private static void addQueries(ScriptedCluster cluster, int queryCount) {
        String sql = "wait " + "x".repeat(10_000);
        for (int index = 0; index < queryCount; index++) {
            QueryId queryId = new QueryId("q" + index + "_c1");
            cluster.queries.put(
                    queryId,
                    new ScriptedQuery(queryId, sql, Session.of("alice", null, null, System.currentTimeMillis()), 0));
        }
    }

    private static void awaitLiveQueryCount(RawClient client, int expectedCount) {
        Await.until(() ->
                client.getJson("/api/v1/clusters/c1").required("liveQueryCount").asInt() == expectedCount);
    }
}
