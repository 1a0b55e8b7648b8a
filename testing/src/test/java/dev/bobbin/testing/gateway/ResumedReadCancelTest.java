package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The client protocol's cancel of a read that another query has resumed, by each URL that the gateway translates to a cancel by ID. */
class ResumedReadCancelTest {
    private static final QueryId SUCCESSOR_ID = new QueryId("successor_c1");

    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;

    @BeforeEach
    void startGateway() {
        deployment = new ScriptedDeployment(
                directory, 2, Map.of("gateway.hold-time", "8s", "gateway.failover-timeout", "5s"));
        client = deployment.startReadyGateway("gateway");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
    }

    @Test
    void theUrlOfAnAttachmentIsRefused() {
        JsonNode read = client.post("TABLE");
        JsonNode attachment = client.post("CALL system.runtime.attach_query('%s')".formatted(getId(read)));

        assertCancelIsRefusedAfterResume(attachment, deployment.getQuery(read));
    }

    @Test
    void theUrlOfTheQueueIsRefused() {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.post("TABLE");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertCancelIsRefusedAfterResume(queued, awaitNewId(queued));
    }

    @Test
    void theFirstUrlOfAMovedReadIsRefused() {
        JsonNode read = client.withHeader("X-Trino-Session", "detached=true").post("TABLE");
        client.poll(read);
        client.sendForJson("DELETE", "/api/v1/clusters/c2/drain", "");
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        Await.until(() -> deployment.clusters.getLast().countStarted() == 1);

        assertCancelIsRefusedAfterResume(read, awaitNewId(read));
    }

    private ScriptedQuery awaitNewId(JsonNode response) {
        Await.until(() -> !getId(client.poll(response)).equals(getId(response)));
        return deployment.getQuery(client.poll(response));
    }

    private void assertCancelIsRefusedAfterResume(JsonNode response, ScriptedQuery query) {
        query.finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "The time limit is exceeded")));
        query.successorId = SUCCESSOR_ID;

        HttpResponse<String> reply = client.send("DELETE", getNextPath(response), "");

        assertThat(reply.statusCode()).isEqualTo(409);
        assertThat(reply.body()).contains("was resumed as query " + SUCCESSOR_ID);
    }
}
