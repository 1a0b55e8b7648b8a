package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code down} and {@code up} keep of the gateways' store. */
class LocalDeploymentStateIT {
    @TempDir
    private Path directory;

    private ProcessCluster startDeployment(int gatewayCount) throws IOException {
        return ProcessCluster.start(directory, "--workers=1", "--spool-nodes=2", "--gateways=" + gatewayCount);
    }

    @Test
    void keepsTheStoreWhenTheGatewayCountChanges() throws IOException {
        String queryId;
        try (ProcessCluster cluster = startDeployment(1)) {
            RawClient client = new RawClient(cluster.getUri());
            client.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 5}]}");
            queryId = getId(client.finish(client.post("SELECT 1")));
            Await.until(() -> !client.getJson("/api/v1/queries?state=FINISHED").isEmpty());
        }
        for (int gatewayCount : new int[] {2, 1}) {
            try (ProcessCluster cluster = startDeployment(gatewayCount)) {
                RawClient client = new RawClient(cluster.getUri());
                assertThat(client.getJson("/api/v1/routing-rules").required("userLimits"))
                        .hasSize(1);
                assertThat(client.getJson("/api/v1/queries?text=" + queryId)).hasSize(1);
            }
        }
    }

    @Test
    void endsTheDrainOfAnEarlierDeployment() throws Exception {
        try (ProcessCluster cluster = startDeployment(1)) {
            RawClient client = new RawClient(cluster.getUri());
            client.sendForJson("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": 7}");
            client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        }
        try (ProcessCluster cluster = startDeployment(1)) {
            RawClient client = new RawClient(cluster.getUri());
            assertThat(client.getJson("/api/v1/clusters/c1").toString())
                    .contains("\"state\":\"ACTIVE\"", "\"maxLiveQueries\":7");
            assertThat(cluster.query("SELECT 1")).hasSize(1);
        }
    }
}
