package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.gateway.store.EmbeddedStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Clusters, limits, the history and pages stay consistent across restarts, gateways and repeated requests. */
class GatewayConsistencyTest {
    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;

    @BeforeEach
    void startDeployment(@TempDir Path directory) {
        deployment = new ScriptedDeployment(directory, 2, Map.of());
        deployment.properties.put(
                "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
        client = deployment.startReadyGateway("first");
    }

    private void restartGateway(List<ScriptedCluster> configuredClusters) {
        deployment.stopGateway("first");
        deployment.properties.put(
                "gateway.clusters",
                String.join(
                        ";",
                        configuredClusters.stream()
                                .map(ScriptedCluster::formatDefinition)
                                .toList()));
        client = deployment.startReadyGateway("first");
    }

    private List<String> listClusterIds() {
        return client.getJson("/api/v1/clusters")
                .valueStream()
                .map(cluster -> cluster.required("id").asString())
                .toList();
    }

    private void drainClusters() {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
    }

    /** Release 0.2.0 stored a configured cluster with its addresses, as the API stores an added one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesAClusterThatLeavesTheConfiguration(boolean isStoredWithAddresses) {
        List<ScriptedCluster> firstCluster = deployment.clusters.subList(0, 1);
        if (isStoredWithAddresses) {
            restartGateway(firstCluster);
            client.sendForJson(
                    "PUT",
                    "/api/v1/clusters/c2",
                    "{\"coordinators\": [\"%s\"]}"
                            .formatted(deployment.clusters.getLast().getUris().getFirst()));
            restartGateway(deployment.clusters);
            // This returns only after the gateway has read the store.
            client.sendForJson("PUT", "/api/v1/clusters/c1", "{}");
        } else {
            client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
            client.sendForJson("DELETE", "/api/v1/clusters/c2/drain", "");
        }
        assertThat(listClusterIds()).containsExactly("c1", "c2");

        restartGateway(firstCluster);
        assertThat(listClusterIds()).containsExactly("c1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"routing-rules|{\"userLimits\": [{\"maxLiveQueries\": 1}]}", "clusters/c1|{\"maxLiveQueries\": 1}"
            })
    void enforcesALimitRightAfterARestart(String path, String body) {
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        client.sendForJson("PUT", "/api/v1/" + path, body);
        JsonNode running = client.poll(client.post("wait"));
        JsonNode queued = client.post("pages 1");
        ScriptedCluster cluster = deployment.clusters.getFirst();

        deployment.stopGateway("first");
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        client = deployment.startGateway("first");
        client.poll(queued);
        cluster.setLeader(0);
        Await.until(() ->
                client.getJson("/api/v1/clusters/c1").required("liveQueryCount").asInt() > 0);
        assertThat(cluster.queries).hasSize(1);

        deployment.getQuery(running).finish(Optional.empty());
        client.finish(running);
        assertThat(client.readLastPage(queued).required("data")).hasSize(100);
    }

    @Test
    void storesTheHistoryOfAQueuedQueryBeforeAcknowledgingItsCancel() {
        // A gateway that started before the drain could still dispatch the queries.
        drainClusters();
        RawClient other = deployment.startReadyGateway("second");
        for (int index = 0; index < 5; index++) {
            JsonNode queued = client.post("pages 1");
            assertThat(client.getStatus("DELETE", getNextPath(queued))).isEqualTo(204);
            assertThat(other.getJson("/api/v1/queries?state=FAILED&text=" + getId(queued)))
                    .hasSize(1);
        }
    }

    @Test
    void searchFindsADispatchedQueryByItsGatewayId() {
        drainClusters();
        JsonNode queued = client.post("pages 1");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        String queryId = getId(client.finish(queued));
        assertThat(client.getJson("/api/v1/queries?text=" + getId(queued)))
                .extracting(query -> query.required("queryId").asString())
                .containsExactly(queryId);
    }

    @Test
    void repeatsTheIdPageOfASubmissionAfterTheQueryFails() {
        JsonNode submission = client.post("CALL system.runtime.submit_query('wait')");
        JsonNode rows = client.pollForRows(submission).required("data");
        deployment
                .getQuery(submission)
                .finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Time limit")));
        assertThat(client.poll(submission).path("data")).isEqualTo(rows);
    }

    @Test
    void repeatsTheIdPageOfASubmissionWhoseFailureIsCommittedLate() {
        JsonNode submission = client.post("CALL system.runtime.submit_query('wait')");
        ScriptedQuery query = deployment.getQuery(submission);
        query.uncommittedFailure = Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "Time limit");
        JsonNode firstFetch = client.finish(submission);
        query.commitLog();

        assertThat(firstFetch.path("error")).isEqualTo(client.finish(submission).required("error"));
    }

    @Test
    void anAttachedClientNeitherCommitsNorKeepsAWriteThatNeedsItsSubmitter() {
        JsonNode write = client.poll(client.post("INSERT"));
        ScriptedQuery query = deployment.getQuery(write);
        Await.until(() -> client.poll(write).at("/stats/state").asString().equals("RUNNING"));
        query.requestCount.set(0);

        JsonNode attached =
                client.poll(client.poll(client.post("CALL system.runtime.attach_query('%s')".formatted(getId(write)))));

        assertThat(query.requestCount).hasValue(0);
        query.finish(Optional.of(Failure.of(StandardErrorCode.ABANDONED_QUERY, "Abandoned")));
        assertThat(RawClient.getErrorName(client.finish(attached))).isEqualTo("ABANDONED_QUERY");
    }

    @Test
    void aGatewayWhoseClockIsAheadOfTheClustersKeepsTheHistory() throws InterruptedException {
        String queryId = getId(client.finish(client.post("pages 1")));
        Await.until(
                () -> client.getJson("/api/v1/usage").at("/totals/queryCount").asInt() == 1);
        deployment.clusters.forEach(ScriptedCluster::clearLog);
        deployment.clusters.forEach(
                cluster -> cluster.clockOffsetMillis = -Duration.ofDays(1).toMillis());
        deployment.properties.put("gateway.history.retention", "1ms");

        restartGateway(deployment.clusters);
        // This covers two clean-ups of the history.
        Thread.sleep(1500);

        assertThat(client.getJson("/api/v1/queries?text=" + queryId)).hasSize(1);
        assertThat(client.getJson("/api/v1/usage").at("/totals/queryCount").asInt())
                .isEqualTo(1);
        deployment.clusters.forEach(cluster -> cluster.clockOffsetMillis = 0);
        Await.until(() -> client.getJson("/api/v1/queries?text=" + queryId).isEmpty());
    }
}
