package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.net.LoopbackPorts;
import dev.bobbin.gateway.store.EmbeddedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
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
            Await.until(() -> admin.getJson("/api/v1/clusters/c1")
                    .required("state")
                    .asString()
                    .equals("DRAINED"));
            for (int index = 0; index < 5; index++) {
                assertThat(RawClient.getId(isolated.post("wait"))).endsWith("_c2");
            }

            admin.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            Await.until(() -> RawClient.getId(isolated.post("wait")).endsWith("_c1"));
        }
    }
}
