package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.store.EmbeddedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayDrainTest {
    @Test
    void gatewayWithoutItsStoreStartsNoQueryOnADrainedCluster(@TempDir Path directory) throws IOException {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 2, Map.of())) {
            deployment.properties.put(
                    "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
            RawClient admin = deployment.startReadyGateway("admin");
            deployment.startReadyGateway("isolated");
            deployment.stopGateway("isolated");
            deployment.properties.put(
                    "gateway.store.url",
                    "jdbc:postgresql://127.0.0.1:%d/store".formatted(LoopbackPorts.allocatePort()));
            RawClient isolated = deployment.startReadyGateway("isolated");

            admin.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            Await.until(() -> isDrained(admin));
            for (int index = 0; index < 5; index++) {
                assertThat(RawClient.getId(isolated.post("wait"))).endsWith("_c2");
            }

            admin.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            Await.until(() -> RawClient.getId(isolated.post("wait")).endsWith("_c1"));
        }
    }

    @Test
    void drainWaitsUntilTheHistoryHasEveryReport(@TempDir Path directory) {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            ScriptedCluster cluster = deployment.clusters.getFirst();
            CompletableFuture<Void> reportRelease = new CompletableFuture<>();
            cluster.details = cluster.details.andThen(
                    details -> reportRelease.thenApply(_ -> details).join());
            RawClient client = deployment.startReadyGateway("gateway");
            String queryId = RawClient.getId(client.finish(client.post("pages 1")));

            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
            boolean drainedWithoutReport = Polling.waitUntil(Duration.ofSeconds(6), () -> isDrained(client));
            reportRelease.complete(null);
            assertThat(drainedWithoutReport).isFalse();
            Await.until(() -> isDrained(client));
            cluster.queries.clear();

            assertThat(client.getJson("/api/v1/queries/" + queryId).path("sql").asString())
                    .isEqualTo("pages 1");
        }
    }

    @Test
    void attachmentGivesTheErrorOfAQueryOfAnEmptiedCluster(@TempDir Path directory) {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of())) {
            RawClient client = deployment.startReadyGateway("gateway");
            String queryId = RawClient.getId(client.finish(client.post("fail")));
            Await.until(() -> !client.getJson("/api/v1/queries?state=FAILED").isEmpty());
            deployment.clusters.getFirst().queries.clear();

            assertThat(RawClient.getErrorName(
                            client.finish(client.post("CALL system.runtime.attach_query('%s')".formatted(queryId)))))
                    .isEqualTo("SYNTAX_ERROR");
        }
    }

    private static boolean isDrained(RawClient client) {
        return client.getJson("/api/v1/clusters/c1")
                .required("state")
                .asString()
                .equals("DRAINED");
    }
}
