package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.queue.QueueOutcome;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.queue.QueuedQuery;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.gateway.util.Deadline;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpFields;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The gateway's queue and its limits, over two gateways that share an embedded store. */
class GatewayQueueTest {
    @TempDir
    private Path directory;

    private ScriptedDeployment deployment;
    private RawClient client;

    private void start(Map<String, String> properties) {

        deployment = new ScriptedDeployment(directory, 2, properties);
        deployment.properties.put(
                "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
        client = deployment.startReadyGateway("first");
    }

    @AfterEach
    void stop() {
        deployment.close();
    }

    private void limitUsersToOneQuery() {
        client.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
    }

    @Test
    void dispatchesInOrderWhenFullClustersRegainCapacity() {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": 1}");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode running = client.poll(client.post("wait"));
        JsonNode second = client.withUser("bob").post("pages 1");
        JsonNode third = client.withUser("carol").post("pages 1");
        assertThat(client.poll(second).requiredAt("/stats/waitReason").asString())
                .contains("is full");

        deployment.clusters.getFirst().releaseAll();
        client.finish(running);
        String secondId = getId(client.finish(second));
        assertThat(getId(client.finish(third))).isGreaterThan(secondId);
        assertThat(client.getJson("/api/v1/queries/" + getId(second))
                        .requiredAt("/summary/queryId")
                        .asString())
                .isEqualTo(secondId);
    }

    @Test
    void aLateFirstPollWaitsForTheUserLimit() {
        start(Map.of());
        limitUsersToOneQuery();
        Await.until(() -> !getId(client.withUser(UUID.randomUUID().toString()).post("pages 1"))
                .endsWith("_gateway"));
        JsonNode late = client.post("wait");
        JsonNode queued = client.post("wait");
        // The first registration stops counting, because its response may have been lost.
        Await.until(() -> !getId(client.poll(queued)).endsWith("_gateway"));
        JsonNode running = client.poll(client.poll(queued));

        Await.until(() -> !client.poll(late).has("error")
                && (deployment.getQuery(late).heartbeatReceived || deployment.getQuery(late).started));
        assertThat(deployment.getQuery(late).started).isFalse();

        deployment.getQuery(running).finish(Optional.empty());
        client.finish(running);
        Await.until(() -> !client.poll(late).has("error") && deployment.getQuery(late).started);
    }

    /** The claim of a third gateway keeps each statement waiting although a cluster has room for it. */
    @Test
    void aStatementWaitsBehindOneThatAnotherGatewayHasJustQueued() {
        start(Map.of());
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            limitUsersToOneQuery();
            for (int round = 0; round < 5; round++) {
                QueuedQuery waiting = createQueuedQuery("user" + round);
                database.update(
                        "INSERT INTO queued_query (query_id, query_json, claim_expiry_millis) VALUES (?, ?, ?)",
                        waiting.queryId().value(),
                        StoredJson.encode(waiting),
                        Long.MAX_VALUE);

                String laterId = getId(client.withUser("user" + round).post("pages 1"));
                assertThat(laterId).endsWith("_gateway");
                client.getStatus("DELETE", "/api/v1/queries/" + laterId);
                client.getStatus("DELETE", "/api/v1/queries/" + waiting.queryId());
            }
        }
        assertThat(deployment.clusters).allMatch(cluster -> cluster.queries.isEmpty());
    }

    @Test
    void aStatementWaitsBehindOneThatAnotherGatewayHasJustQueuedAndDispatched() {
        start(Map.of());
        RawClient leader =
                new RawClient(deployment.clusters.getFirst().getUris().getFirst());
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            limitUsersToOneQuery();
            for (int round = 0; round < 5; round++) {
                String user = "user" + round;
                QueuedQuery dispatched = createQueuedQuery(user);
                JsonNode registration = leader.withUser(user).post("wait");
                deployment.getQuery(registration).start();
                database.update(
                        "INSERT INTO queued_query (query_id, query_json, outcome_millis, outcome_json) VALUES (?, ?, ?, ?)",
                        dispatched.queryId().value(),
                        StoredJson.encode(dispatched),
                        System.currentTimeMillis(),
                        StoredJson.encode(
                                new QueueOutcome(registration.toString(), new QueryId(getId(registration)), null)));

                assertThat(getId(client.withUser(user).post("pages 1"))).endsWith("_gateway");
            }
        }
    }

    private QueuedQuery createQueuedQuery(String user) {
        return new QueuedQuery(
                new QueryId(user + "_gateway"),
                "slug",
                ClientStatement.create(
                        "wait", client.server().toString(), HttpFields.build().add("X-Trino-User", user)));
    }

    @Test
    void aLateFirstPollOfAKillIgnoresTheUserLimit() {
        start(Map.of());
        limitUsersToOneQuery();
        RawClient other = deployment.startReadyGateway("second");
        Await.until(() -> !getId(client.withUser(UUID.randomUUID().toString()).post("pages 1"))
                .endsWith("_gateway"));
        String targetId = getId(client.poll(client.post("wait")));
        JsonNode directKill = client.post("CALL system.runtime.kill_query('" + targetId + "')");
        JsonNode preparedKill = client.withHeader(
                        "X-Trino-Prepared-Statement", "stop=CALL+system.runtime.kill_query(?)")
                .post("EXECUTE stop USING '" + targetId + "'");
        for (RawClient gateway : List.of(client, other)) {
            Await.until(() ->
                    gateway.getJson("/api/v1/queries?text=" + getId(preparedKill)).findValues("elapsedMillis").stream()
                            .anyMatch(elapsed -> elapsed.asLong() > 5500));
        }

        other.poll(directKill);
        client.poll(preparedKill);
        assertThat(List.of(directKill, preparedKill)).allMatch(kill -> deployment.getQuery(kill).started);
    }

    @Test
    void aKillThatWaitedForALeaderOvertakesAStatementAtTheUserLimit() {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        String targetId = getId(client.poll(client.post("wait")));
        limitUsersToOneQuery();
        client.withHeader("X-Trino-Transaction-Id", targetId).post("pages 1");
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        JsonNode kill = client.post("CALL system.runtime.kill_query('" + targetId + "')");
        assertThat(getId(kill)).endsWith("_gateway");
        deployment.clusters.getFirst().setLeader(1);

        Await.until(() -> getId(client.poll(kill)).endsWith("_c1"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKillByTheIdInTheQueueWaitsForTheLeaderOfItsTarget(boolean prepared) {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode queued = client.post("wait");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> getId(client.poll(queued)).endsWith("_c1"));
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        String call = "CALL system.runtime.kill_query('%s', 'message')";
        String sql = call.formatted(getId(queued));
        JsonNode kill = prepared
                ? client.withHeader("X-Trino-Prepared-Statement", "k=" + URLEncoder.encode(sql, StandardCharsets.UTF_8))
                        .post("EXECUTE k")
                : client.post(sql);
        deployment.clusters.getFirst().setLeader(1);

        JsonNode last = client.finish(kill);
        assertThat(last.has("error")).isFalse();
        ScriptedQuery query = deployment.getQuery(last);
        assertThat(prepared ? query.session.preparedStatements().get("k") : query.sql)
                .isEqualTo(call.formatted(getId(client.poll(queued))));
    }

    @Test
    void theApiFindsAQueryWhileItLeavesTheQueue() throws InterruptedException, ExecutionException {
        start(Map.of());
        limitUsersToOneQuery();
        JsonNode running = client.post("pages 1");
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int round = 0; round < 40; round++) {
                JsonNode queued = client.post("pages 1");
                List<Future<?>> reads = Stream.<Future<?>>generate(
                                () -> readers.submit(() -> readUntilDispatched(getId(queued))))
                        .limit(12)
                        .toList();
                client.finish(running);
                for (Future<?> read : reads) {
                    read.get();
                }
                running = queued;
            }
        }
    }

    /** Fails on any status but 200. */
    private void readUntilDispatched(String queryId) {
        Deadline deadline = Deadline.after(Duration.ofSeconds(90));
        while (client.getJson("/api/v1/queries/" + queryId)
                .requiredAt("/summary/queryId")
                .asString()
                .endsWith("_gateway")) {
            assertThat(deadline.hasPassed()).isFalse();
        }
    }

    @Test
    void limitsUserAcrossClustersAndGateways() {
        start(Map.of());
        limitUsersToOneQuery();
        JsonNode running = client.poll(client.post("wait"));
        RawClient other = deployment.startReadyGateway("second");
        Await.until(() -> other.getJson("/api/v1/clusters")
                .valueStream()
                .anyMatch(cluster -> cluster.required("liveQueryCount").asInt() == 1));

        JsonNode queued = other.post("pages 1");
        assertThat(queued.requiredAt("/stats/waitReason").asString())
                .isEqualTo("User alice has reached the limit of 1 live queries");
        assertThat(getId(other.withUser("bob").post("wait"))).doesNotEndWith("_gateway");

        deployment.stopGateway("second");
        deployment.getQuery(running).finish(Optional.empty());
        client.finish(running);
        assertThat(client.readLastPage(queued).required("data")).hasSize(100);
    }

    @Test
    void endsQueuedQueryByCancelKillOrApi() {
        start(Map.of());
        limitUsersToOneQuery();
        client.poll(client.post("wait"));
        List<JsonNode> queued = List.of(client.post("pages 1"), client.post("pages 1"), client.post("pages 1"));
        assertThat(client.getStatus("DELETE", getNextPath(queued.get(0)) + "0")).isEqualTo(404);

        assertThat(client.getStatus("DELETE", getNextPath(queued.get(0)))).isEqualTo(204);
        assertThat(client.post("CALL system.runtime.kill_query('" + getId(queued.get(1)) + "')")
                        .required("updateType")
                        .asString())
                .isEqualTo("CALL");
        assertThat(client.getStatus("DELETE", "/api/v1/queries/" + getId(queued.get(2))))
                .isEqualTo(204);
        assertThat(queued)
                .extracting(response -> getErrorName(client.finish(response)))
                .containsExactly("USER_CANCELED", "ADMINISTRATIVELY_KILLED", "ADMINISTRATIVELY_KILLED");
    }

    @Test
    void submissionWaitsInTheQueueAndStartsOnlyWhenPolled() {
        start(Map.of());
        limitUsersToOneQuery();
        JsonNode running = client.poll(client.post("wait"));
        JsonNode submission = client.post("CALL system.runtime.submit_query('wait')");
        assertThat(getId(submission)).endsWith("_gateway");
        client.getStatus("DELETE", getNextPath(running));
        Await.until(() -> !getId(client.poll(submission)).endsWith("_gateway"));

        JsonNode registration = client.poll(submission);
        ScriptedQuery query = deployment.getQuery(registration);
        assertThat(query.started).isFalse();
        assertThat(client.poll(registration).requiredAt("/data/0/0").asString()).isEqualTo(query.id.value());
        assertThat(query.started).isTrue();
        assertThat(query.session.properties()).containsEntry("detached", "true");
    }

    @Test
    void boundsQueueLength() {
        start(Map.of("gateway.queue.capacity", "1"));
        limitUsersToOneQuery();
        client.poll(client.post("wait"));
        client.post("pages 1");

        assertThat(getErrorName(client.post("pages 1"))).isEqualTo("QUERY_QUEUE_FULL");
    }

    @Test
    void boundsWaitTime() {
        start(Map.of("gateway.queue.timeout", "1s"));
        limitUsersToOneQuery();
        client.poll(client.post("wait"));

        assertThat(getErrorName(client.finish(client.post("pages 1")))).isEqualTo("GATEWAY_QUEUE_TIMEOUT");
    }

    @Test
    void leavesQueryToTheGatewayThatClaimedIt() {
        start(Map.of());
        limitUsersToOneQuery();
        client.poll(client.post("wait"));
        QueryId queryId = new QueryId(getId(client.post("pages 1")));
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            QueueStore first = new QueueStore(database);
            QueueStore second = new QueueStore(database);

            assertThat(first.claim(queryId, Duration.ofHours(1))).isTrue();
            assertThat(second.claim(queryId, Duration.ofHours(1))).isFalse();
            assertThat(first.claim(queryId, Duration.ofHours(-1))).isTrue();
            assertThat(second.claim(queryId, Duration.ofHours(1))).isTrue();
        }
    }

    @Test
    void dispatchesQueriesBehindAnUndecodableRow() {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("INSERT INTO queued_query (query_id, query_json) VALUES ('corrupt_gateway', '{}')");
        }
        JsonNode queued = client.post("pages 1");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(client.readLastPage(queued).required("data")).hasSize(100);
        assertThat(client.send("GET", "/api/v1/queries/corrupt_gateway", "").body())
                .contains("cannot decode row corrupt_gateway of table queued_query");
    }

    @Test
    void showsChangeAtOnceThroughAnotherGateway() {
        start(Map.of());
        RawClient other = deployment.startReadyGateway("second");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");

        assertThat(other.getJson("/api/v1/clusters/c1").required("state").asString())
                .startsWith("DRAIN");
    }

    @Test
    void attachesToASubmissionByItsIdInTheQueue() {
        start(Map.of());
        limitUsersToOneQuery();
        JsonNode running = client.poll(client.post("wait"));
        JsonNode submission = client.post("CALL system.runtime.submit_query('pages 1')");
        JsonNode attachment = client.poll(client.post("CALL system.runtime.attach_query('" + getId(submission) + "')"));
        assertThat(getNextPath(attachment)).contains("/attach/");
        client.getStatus("DELETE", getNextPath(running));

        client.finish(submission);
        assertThat(client.readLastPage(attachment).required("data")).hasSize(100);
    }

    @Test
    void cancelsAWaitingQueryThroughItsAttachment() {
        start(Map.of());
        limitUsersToOneQuery();
        client.poll(client.post("wait"));
        JsonNode queued = client.post("pages 1");
        JsonNode attachment = client.post("CALL system.runtime.attach_query('" + getId(queued) + "')");

        assertThat(client.getStatus("DELETE", getNextPath(attachment))).isEqualTo(204);
        assertThat(getErrorName(client.poll(queued))).isEqualTo("USER_CANCELED");
    }

    @Test
    void startsADetachedQueryOnlyIfItsClientStillPolls() {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        RawClient detached = client.withHeader("X-Trino-Session", "detached=true");
        detached.poll(detached.post("pages 1"));
        JsonNode polled = detached.poll(detached.post("pages 2"));
        deployment.stopGateway("first");
        RawClient other = deployment.startReadyGateway("second");
        other.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        ScriptedCluster cluster = deployment.clusters.getFirst();
        other.finish(polled);
        assertThat(cluster.queries.values())
                .filteredOn(query -> query.started)
                .extracting(query -> query.sql)
                .containsExactly("pages 2");
    }

    @Test
    void theTimeLimitOfASessionIncludesTheQueue() {
        start(Map.of());
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode unlimited = client.post("pages 1");
        JsonNode limited =
                client.withHeader("X-Trino-Session", "query_max_run_time=1s").post("pages 1");
        Await.until(() -> client.poll(limited).has("error"));
        assertThat(getErrorName(client.poll(limited))).isEqualTo("EXCEEDED_TIME_LIMIT");

        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        QueryId queryId = new QueryId(getId(client.finish(unlimited)));
        assertThat(deployment.clusters.getFirst().gatewayWaitsMillis.get(queryId))
                .isGreaterThanOrEqualTo(1000);
    }

    /** The trigger stands for a dispatch between the cancel's look-up and its update. */
    @Test
    void aCancelThatLosesToTheDispatchGetsTheAnswerOfTheCluster() {
        start(Map.of());
        String finishedId = getId(client.finish(client.post("pages 1")));
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        client.sendForJson("PUT", "/api/v1/clusters/c2/drain", "");
        JsonNode queued = client.post("pages 1");
        String outcome = StoredJson.encode(new QueueOutcome("{\"nextUri\": \"/none\"}", new QueryId(finishedId), null));
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("""
                    CREATE TRIGGER dispatch_first BEFORE UPDATE OF outcome_json ON queued_query BEGIN
                        UPDATE queued_query SET outcome_millis = NEW.outcome_millis, outcome_json = '%s';
                        SELECT RAISE(IGNORE);
                    END""".formatted(outcome));
        }
        assertThat(client.getStatus("POST", "/api/v1/queries/" + getId(queued) + "/cancel"))
                .isEqualTo(409);
    }

    @Test
    void refusesAKillWhoseClusterItCannotTell() {
        start(Map.of());
        assertThat(getErrorName(client.post("CALL system.runtime.kill_query('q_' || 'c2')")))
                .isEqualTo("NOT_SUPPORTED");
    }
}
