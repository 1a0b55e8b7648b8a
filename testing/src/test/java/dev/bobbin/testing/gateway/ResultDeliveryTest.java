package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a coordinator's HTTP server answers and records when it cannot deliver a result. */
class ResultDeliveryTest {
    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;
    private JsonNode registration;
    private ScriptedQuery query;

    @BeforeEach
    void registerQuery(@TempDir Path directory) {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        client = deployment.startReadyGateway("gateway");
        registration = client.post("pages 2");
        query = deployment.clusters.getFirst().queries.get(new QueryId(RawClient.getId(registration)));
    }

    @Test
    void onlyTheSuccessfulEndMarksAResultAsRead() {
        query.pageFailure = Failure.of(CoordinatorErrorCode.RESULT_LOST, "No replica answers");
        assertThat(RawClient.getErrorName(client.finish(registration))).isEqualTo("RESULT_LOST");
        assertThat(query.fullyRead).isFalse();

        query.pageFailure = null;
        Await.until(() -> !client.finish(registration).has("error"));
        assertThat(query.fullyRead).isTrue();
    }

    @Test
    void queryThatTheLogHasLostHasAnUnknownOutcome() {
        query.lookupFailure = Failure.of(CoordinatorErrorCode.COORDINATOR_LOG_LOST, "Entries are lost");

        assertThat(RawClient.getErrorName(client.finish(registration))).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
    }
}
