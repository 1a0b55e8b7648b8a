package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Failures of a store that several gateways share. */
class StoreFailureTest {
    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    @BeforeEach
    void createDeployment() {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        deployment.properties.put(
                "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
    }

    @Test
    @ExpectedFailure("Only the start of the whole deployment repairs a shared SQLite file")
    void aGatewayRepairsASharedFile() throws IOException {
        Files.writeString(directory.resolve("store/store.sqlite"), "corrupt".repeat(1000));
        RawClient client = deployment.startGateway("gateway");

        assertThat(client.getStatus("PUT", "/api/v1/clusters/c1/drain")).isEqualTo(200);
    }

    @Test
    @ExpectedFailure("A gateway that cannot read the store renews the commit lease without the cancellations in it")
    void aSavedCancellationPrecedesTheCommitLeaseAlsoWhileTheStoreIsUnreadable() {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        client.getStatus("DELETE", getNextPath(running));
        deployment.stopGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("ALTER TABLE pending_cancellation RENAME TO unreadable");
        }

        CompletableFuture<Boolean> endedAtRenewal = new CompletableFuture<>();
        cluster.leaseListener =
                () -> endedAtRenewal.complete(deployment.getQuery(running).end.isDone());
        deployment.startGateway("second");
        cluster.setLeader(1);
        Await.until(endedAtRenewal::isDone);
        assertThat(endedAtRenewal).isCompletedWithValue(true);
    }
}
