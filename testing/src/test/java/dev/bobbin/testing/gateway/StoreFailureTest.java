package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.api.PendingCancellations;
import dev.bobbin.gateway.queue.IssueTime;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.MonotonicTimestamps;
import dev.bobbin.http.Json;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
    void anAttachmentWithoutTheHistoryReportsAnUnknownOutcome() throws SQLException {
        RawClient client = deployment.startReadyGateway("gateway");
        String queryId = RawClient.getId(client.finish(client.post("fail")));
        deployment.clusters.getFirst().queries.clear();
        executeInStore("ALTER TABLE query_history RENAME TO unreadable");

        JsonNode response = client.finish(client.post("CALL system.runtime.attach_query('%s')".formatted(queryId)));

        assertThat(RawClient.getErrorName(response)).isEqualTo("QUERY_OUTCOME_UNKNOWN");
    }

    @Test
    void aHeartbeatWithoutALeaderDoesNotWaitForAStalledStore() throws SQLException {
        RawClient client = deployment.startReadyGateway("gateway");
        JsonNode running = client.poll(client.post("wait"));
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        try (Connection connection = connectToStore();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN IMMEDIATE");
            AtomicInteger heartbeatCount = new AtomicInteger();
            // A wait for the store delays every heartbeat, and an overloaded machine only some.
            Await.until(() -> {
                Deadline deadline = Deadline.after(Duration.ofSeconds(2));
                String path = getNextPath(running)
                        .replace(RawClient.getId(running), "q%d_c1".formatted(heartbeatCount.incrementAndGet()));
                assertThat(client.getStatus("HEAD", path)).isEqualTo(200);
                return !deadline.hasPassed();
            });
        }
    }

    @Test
    void aGatewayRepairsASharedFile() throws IOException {
        Files.writeString(directory.resolve("store/store.sqlite"), "corrupt".repeat(1000));
        RawClient client = deployment.startGateway("gateway");

        assertThat(client.getStatus("PUT", "/api/v1/clusters/c1/drain")).isEqualTo(200);
    }

    @Test
    void anotherGatewayDeliversAnUnconfirmedCancellationOnceItCanReadTheStore() throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(503);
        deployment.stopGateway("first");
        executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
        deployment.startGateway("second");
        cluster.setLeader(1);

        executeInStore("ALTER TABLE unreadable RENAME TO pending_cancellation");

        Await.until(deployment.getQuery(running).end::isDone);
    }

    @Test
    void aRestoredStoreDoesNotStartADetachedQueryThatWasCanceledSince() throws SQLException, IOException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        Path backup = Files.createDirectory(directory.resolve("backup"));
        executeInStore("VACUUM INTO '%s'".formatted(backup.resolve("store.sqlite")));
        assertThat(client.getStatus("DELETE", getNextPath(queued))).isEqualTo(204);
        deployment.stopGateway("first");

        deployment.properties.put("gateway.store.url", EmbeddedStore.prepare(backup, Configuration.of(Map.of())));
        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(restored.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
        assertThat(deployment.clusters.getFirst().countStarted()).isZero();
    }

    @Test
    void aStoreThatIsRolledBackInPlaceDoesNotStartACanceledQuery() throws IOException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter(
                "first",
                List.of("store"),
                restarted -> assertThat(restarted.getStatus("DELETE", getNextPath(queued)))
                        .isEqualTo(204));

        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(restored.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
        assertThat(deployment.clusters.getFirst().countStarted()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "own"})
    void aDetachedQueryThatASnapshotRepeatsHasOneIdempotencyKey(String clientKey) throws IOException {
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.poll(client.withHeader("X-Trino-Session", "detached=true,idempotency_key=" + clientKey)
                .post("pages 1"));
        List<String> keys = new ArrayList<>();
        Consumer<RawClient> runQuery = restarted -> {
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            keys.add(deployment
                    .getQuery(restarted.finish(queued))
                    .session
                    .properties()
                    .get("idempotency_key"));
            deployment.clusters.getFirst().clearLog();
        };
        deployment.rollBackAfter("first", List.of("store", "first"), runQuery);
        runQuery.accept(deployment.startReadyGateway("first"));

        String expectedKey = clientKey.isEmpty() ? RawClient.getId(queued) : clientKey;
        assertThat(keys).containsExactly(expectedKey, expectedKey);
    }

    @Test
    void aSubmissionThatAnOutageHasFailedNeverStarts() throws SQLException {
        deployment.properties.put("gateway.failover-timeout", "1ms");
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.post("CALL system.runtime.submit_query('pages 1')");
        startQueueOutage();

        assertThat(getErrorName(client.finish(queued))).isEqualTo("GATEWAY_STORE_UNAVAILABLE");
        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(getErrorName(client.finish(attachQuery(client, queued)))).isEqualTo("GATEWAY_STORE_UNAVAILABLE");
        assertThat(deployment.clusters.getFirst().countStarted()).isZero();
    }

    @Test
    void aSnapshotOfTheStoreAndOfEveryGatewayDoesNotStartACanceledQuery() throws IOException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter(
                "first", List.of("store", "first"), restarted -> restarted.getStatus("DELETE", getNextPath(queued)));

        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(getErrorName(restored.finish(queued))).isEqualTo("USER_CANCELED");
        assertThat(deployment.clusters.getFirst().countStarted()).isZero();
    }

    @Test
    void aRestoredStoreDoesNotConfirmTheCancellationOfAQueryThatHasRun() throws IOException {
        JsonNode queued = enqueueDetachedQuery(deployment.startReadyGateway("first"));
        deployment.rollBackAfter("first", List.of("store", "first"), restarted -> {
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restarted.finish(queued);
        });

        assertThat(deployment
                        .startReadyGateway("first")
                        .getStatus("POST", "/api/v1/queries/%s/cancel".formatted(RawClient.getId(queued))))
                .isEqualTo(409);
    }

    @Test
    void aQueryThatReappearsInARunningGatewayReachesTheClusterThatHasRunIt() {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = enqueueDetachedQuery(client);
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        String clusterQueryId = RawClient.getId(client.finish(queued));
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");

        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("UPDATE queued_query SET outcome_millis = NULL, outcome_json = NULL");
        }

        Await.until(() -> RawClient.getId(client.poll(queued)).equals(clusterQueryId));
    }

    /** The submitter has left, as it does once it has canceled its query or read the result. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotStartsNothingOnAnEmptiedCluster(boolean canceled) throws IOException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter("first", List.of("store", "first"), restarted -> {
            if (canceled) {
                assertThat(restarted.getStatus("DELETE", getNextPath(queued))).isEqualTo(204);
            }
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restarted.finish(queued);
        });
        cluster.clearLog();

        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertOnlyALaterStatementStarts(restored, queued);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @ExpectedFailure("replayed-queue-url-starts-statement")
    void aReplayedUrlStartsNothingAfterASnapshotOnAnEmptiedCluster(boolean canceled) throws IOException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter("first", List.of("store", "first"), restarted -> {
            if (canceled) {
                restarted.getStatus("DELETE", getNextPath(queued));
            }
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restarted.finish(queued);
        });
        cluster.clearLog();
        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        restored.finish(queued);

        assertThat(cluster.countStarted()).isZero();
    }

    /** The URL's time stands for the time since the snapshot, after which the cluster has forgotten the query, or for a step of all clocks. */
    @ParameterizedTest
    @CsvSource({
        "11, true, false, QUERY_OUTCOME_UNKNOWN",
        "4, true, false, ''",
        "11, false, false, ''",
        "11, true, true, ''"
    })
    void anOldUrlStartsNothingAfterASnapshot(
            int ageMinutes, boolean restores, boolean clockStep, String expectedErrorName) throws IOException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        long issuedEpochMillis = System.currentTimeMillis() - ageMinutes * 60_000L;
        if (restores) {
            deployment.stopGateway("first");
            try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
                String json = database.query("SELECT query_json FROM queued_query", row -> row.getString(1))
                        .getFirst()
                        .replaceFirst("(\"startEpochMillis\":)\\d+", "$1" + issuedEpochMillis);
                database.update("UPDATE queued_query SET query_json = ?", json);
            }
            deployment.startReadyGateway("first");
        }

        String query = new IssueTime(
                        issuedEpochMillis,
                        MonotonicTimestamps.createTimestamp(Duration.ofMinutes(clockStep ? 0 : ageMinutes)))
                .formatQueryString();
        assertThat(queued.required("nextUri").asString()).contains("?issuedEpochMillis=", "&issuedTimestamp=");
        JsonNode response = client.getJson(getNextPath(queued) + query);
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        while (response.has("nextUri")) {
            response = client.getJson(response.required("nextUri").asString());
        }

        assertThat(response.at("/error/errorName").asString("")).isEqualTo(expectedErrorName);
        assertThat(cluster.countStarted()).isEqualTo(expectedErrorName.isEmpty() ? 1 : 0);
    }

    @Test
    void aCancellationThatReachesNeitherTheStoreNorALeaderOutlastsARestart() throws SQLException {
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued = cancelDuringQueueOutage(deployment.startGateway("first"), 503);
        deployment.stopGateway("first");
        endQueueOutage();
        deployment.clusters.getFirst().setLeader(1);
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(client.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
    }

    /** @param restartedName the gateway that took the kill, or one that has read it from the store */
    @ParameterizedTest
    @CsvSource({"first, true", "first, false", "second, true"})
    void aKillPrecedesThePollOfItsWriteAfterARestartWithoutTheStore(String restartedName, boolean stored)
            throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient first = deployment.startReadyGateway("first");
        JsonNode write = first.poll(first.post("INSERT"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        if (!stored) {
            executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
        }
        assertThat(first.getStatus("DELETE", "/api/v1/queries/" + RawClient.getId(write)))
                .isEqualTo(503);
        deployment.stopGateway("first");
        if (restartedName.equals("second")) {
            deployment.startGateway("second");
            Await.until(() -> Files.exists(directory.resolve("second").resolve(PendingCancellations.FILE_NAME)));
            deployment.stopGateway("second");
        }
        if (stored) {
            executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
        }
        cluster.setLeader(1);
        ScriptedQuery query = deployment.getQuery(write);
        query.commitsOnPoll = true;
        RawClient restarted = deployment.startGateway(restartedName);

        // The gateway repeats a poll until its first read of the store has failed.
        assertThat(restarted.finish(write).at("/error/errorName").asString("no error"))
                .isEqualTo("ADMINISTRATIVELY_KILLED");
        assertThat(query.cancelReceived).isTrue();
    }

    /** @param polledName the gateway that took the kill, or one that can read it only from the store */
    @ParameterizedTest
    @CsvSource({"first, true", "first, false", "second, true"})
    void aKillByTheIdInTheQueuePrecedesThePollOfItsWriteAfterARestart(String polledName, boolean storeReturns)
            throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient first = deployment.startReadyGateway("first");
        first.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = first.post("INSERT");
        first.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> RawClient.getId(first.poll(queued)).endsWith("_c1"));
        JsonNode write = first.poll(queued);
        ScriptedQuery query = deployment.getQuery(write);
        Await.until(() -> first.poll(write).has("nextUri") && query.started);
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        startQueueOutage();
        assertThat(first.getStatus("DELETE", "/api/v1/queries/" + RawClient.getId(queued)))
                .isEqualTo(503);
        deployment.stopGateway("first");
        if (storeReturns) {
            endQueueOutage();
            deployment.startGateway("first");
            deployment.stopGateway("first");
        }
        RawClient polled = deployment.startGateway(polledName);
        query.commitsOnPoll = true;

        cluster.setLeader(1);

        assertThat(polled.finish(write).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
    }

    @Test
    @ExpectedFailure("replayed-queue-url-starts-statement")
    void aCancellationThatReachesNeitherTheStoreNorALeaderOutlastsItsGateway() throws SQLException {
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued = cancelDuringQueueOutage(deployment.startGateway("first"), 503);

        assertThat(finishWithoutFirstGateway(queued)).isEqualTo("USER_CANCELED");
    }

    @Test
    @ExpectedFailure("new-gateway-poll-overtakes-stored-cancel")
    void aNewGatewayThatCannotReadAStoredKillRelaysNoPollOfItsWrite() throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient first = deployment.startReadyGateway("first");
        JsonNode write = first.poll(first.post("INSERT"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        first.getStatus("DELETE", "/api/v1/queries/" + RawClient.getId(write));
        deployment.stopGateway("first");
        executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
        cluster.setLeader(1);
        AtomicInteger requestCount = deployment.getQuery(write).requestCount;
        requestCount.set(0);
        RawClient second = deployment.startReadyGateway("second");

        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(60), () -> second.poll(write).has("nextUri") && requestCount.get() > 0))
                .isFalse();
    }

    /** The later statement leaves the queue after {@code queued}, to which a client also attaches. */
    private void assertOnlyALaterStatementStarts(RawClient client, JsonNode queued) {
        client.finish(client.post("pages 2"));
        JsonNode attachment = attachQuery(client, queued);
        while (attachment.has("nextUri") && !getNextPath(attachment).contains("/executing/")) {
            attachment = client.poll(attachment);
        }
        assertThat(client.poll(attachment).requiredAt("/stats/state").asString())
                .isEqualTo("QUEUED");
        assertThat(deployment.clusters.getFirst().queries.values())
                .filteredOn(query -> query.started)
                .extracting(query -> query.sql)
                .containsExactly("pages 2");
    }

    private static JsonNode attachQuery(RawClient client, JsonNode response) {
        return client.post("CALL system.runtime.attach_query('%s')".formatted(RawClient.getId(response)));
    }

    @Test
    void aSnapshotOfTheStoreAndOfEveryGatewayDoesNotRepeatAQuery() throws IOException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter("first", List.of("store", "first"), restarted -> {
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restarted.finish(queued);
        });

        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(restored.readLastPage(queued).required("data")).hasSize(100);
        assertThat(deployment.clusters.getFirst().queries).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"DELETE, ''", "DELETE, /api/v1/queries/ID", "POST, /api/v1/queries/ID/cancel"})
    void aCancellationDuringAnOutageTakesEffectWhileItsGatewayStaysDown(String method, String apiPath)
            throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        startQueueOutage();

        String path = apiPath.isEmpty() ? getNextPath(queued) : apiPath.replace("ID", RawClient.getId(queued));
        assertThat(client.getStatus(method, path)).isEqualTo(204);

        assertThat(finishWithoutFirstGateway(queued)).isEqualTo("USER_CANCELED");
    }

    @ParameterizedTest
    @CsvSource({"'', USER_CANCELED", "0, no error"})
    void aCancellationOfAnUnloadedQueryTakesEffectOnlyWithItsSlug(String slugSuffix, String expectedErrorName)
            throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.stopGateway("first");
        startQueueOutage();
        assertThat(deployment.startReadyGateway("first").getStatus("DELETE", getNextPath(queued) + slugSuffix))
                .isEqualTo(503);

        assertThat(finishWithoutFirstGateway(queued)).isEqualTo(expectedErrorName);
    }

    @Test
    void aCancellationWithoutTheStoreAndALeaderReachesTheNextLeader() throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued = cancelDuringQueueOutage(deployment.startGateway("first"), 503);
        cluster.setLeader(1);
        Await.until(() -> !cluster.tombstones.isEmpty());

        assertThat(finishWithoutFirstGateway(queued)).isEqualTo("USER_CANCELED");
    }

    @Test
    void aCancellationDuringAnOutageAlsoHoldsForAClusterThatIsAddedLater() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        startQueueOutage();
        assertThat(client.getStatus("DELETE", "/api/v1/queries/" + RawClient.getId(queued)))
                .isEqualTo(204);
        deployment.stopGateway("first");
        endQueueOutage();

        RawClient second = deployment.startReadyGateway("second");
        ScriptedCluster added = new ScriptedCluster("c2", Map.of());
        deployment.clusters.add(added);
        second.sendForJson(
                "PUT", "/api/v1/clusters/c2", Json.MAPPER.writeValueAsString(Map.of("coordinators", added.getUris())));

        assertThat(second.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
        assertThat(added.countStarted()).isZero();
    }

    @Test
    void aQueryWhoseCancellationReachesNeitherTheStoreNorALeaderNeverStarts() throws SQLException {
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued = cancelDuringQueueOutage(deployment.startGateway("first"), 503);
        deployment.stopGateway("first");
        endQueueOutage();
        deployment.clusters.getFirst().setLeader(1);

        RawClient client = deployment.startReadyGateway("second");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertOnlyALaterStatementStarts(client, queued);
    }

    @Test
    void aPollThatReachesNoLeaderOutlastsItsGatewayAndTheStore() {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode registered = client.post("wait");
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        client.poll(registered);
        deployment.stopGateway("first");
        deployment.getQuery(registered).heartbeatReceived = false;
        deployment.properties.remove("gateway.store.url");

        deployment.clusters.getFirst().setLeader(1);
        deployment.startReadyGateway("second");

        Await.until(() -> deployment.getQuery(registered).heartbeatReceived);
    }

    @Test
    void theClusterDecidesACancellationByTheIdInTheQueueDuringAnOutage() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode canceled = client.post("wait");
        JsonNode killed = client.post("wait");
        JsonNode finished = client.post("pages 1");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        client.finish(finished);
        List<ScriptedQuery> running = Stream.of(canceled, killed)
                .map(queued -> deployment.getQuery(client.poll(client.poll(queued))))
                .toList();
        startQueueOutage();

        assertThat(client.getStatus("DELETE", getNextPath(canceled) + "0")).isEqualTo(503);
        assertThat(running).noneMatch(query -> query.end.isDone());

        assertThat(client.getStatus("DELETE", getNextPath(canceled))).isEqualTo(204);
        assertThat(client.post("CALL system.runtime.kill_query('%s')".formatted(RawClient.getId(killed)))
                        .has("error"))
                .isFalse();
        assertThat(running).allMatch(query -> query.end.isDone());
        assertThat(client.getStatus("POST", "/api/v1/queries/%s/cancel".formatted(RawClient.getId(finished))))
                .isEqualTo(409);
    }

    /** Stops the first gateway, ends the outages, and returns the name of the error that a second gateway gives the query. */
    private String finishWithoutFirstGateway(JsonNode queued) throws SQLException {
        deployment.stopGateway("first");
        endQueueOutage();
        deployment.clusters.getFirst().setLeader(1);
        RawClient client = deployment.startReadyGateway("second");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        return client.finish(queued).at("/error/errorName").asString("no error");
    }

    @Test
    void detachedQueriesKeepTheirOrderAfterAnOutage() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        RawClient detached = client.withHeader("X-Trino-Session", "detached=true");
        JsonNode first = client.poll(detached.post("wait"));
        client.poll(detached.post("pages 1"));
        startQueueOutage();
        Await.until(() -> client.poll(first).toString().contains("store is unavailable"));
        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        Await.until(() -> RawClient.getId(client.poll(first)).endsWith("_c1"));
        ScriptedQuery query = deployment.getQuery(client.poll(client.poll(first)));
        assertThat(query.started).isTrue();
        assertThat(deployment.clusters.getFirst().queries.values()).containsExactly(query);
    }

    /** A statement's start that is two hours earlier stands for a clock that is two hours ahead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrongClockDoesNotCountTowardAWait(boolean fromAnotherMachine) {
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.post("pages 1");
        deployment.stopGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            String json = database.query("SELECT query_json FROM queued_query", row -> row.getString(1))
                    .getFirst()
                    .replaceFirst("(\"startEpochMillis\":)\\d+", "$1" + (System.currentTimeMillis() - 7_200_000));
            database.update("DELETE FROM queued_query");
            if (fromAnotherMachine) {
                json = json.replaceAll("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}", "another-boot-id");
                deployment.startReadyGateway("first");
                // The failure of this statement shows that the gateway has listed the queue twice.
                for (int count = 0; count < 2; count++) {
                    client.finish(client.withHeader("X-Trino-Session", "query_max_run_time=1ms")
                            .post("wait"));
                }
            }
            database.update(
                    "INSERT INTO queued_query (query_id, query_json) VALUES (?, ?)", RawClient.getId(queued), json);
        }
        if (!fromAnotherMachine) {
            deployment.startReadyGateway("first");
        }
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        JsonNode outcome = client.finish(queued);

        assertThat(outcome.has("error")).as(outcome.toString()).isFalse();
        assertThat(deployment.clusters.getFirst().gatewayWaitsMillis.values())
                .singleElement()
                .matches(waitMillis -> waitMillis < 3_600_000);
    }

    @Test
    void aDetachedResumeThatHasWaitedHasNoIdempotencyKey() {
        RawClient client = deployment.startReadyGateway("first");
        ScriptedCluster cluster = deployment.clusters.getFirst();
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued =
                client.withHeader("X-Trino-Session", "detached=true").post("CALL system.runtime.resume_query('q_c1')");
        assertThat(RawClient.getId(queued)).endsWith("_gateway");
        cluster.setLeader(1);

        assertThat(deployment.getQuery(client.finish(queued)).session.properties())
                .containsOnlyKeys("detached");
    }

    @Test
    void theHistoryOmitsADamagedRow() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        for (String sql : List.of("pages 1", "pages 2")) {
            assertThat(client.getStatus("DELETE", getNextPath(client.post(sql))))
                    .isEqualTo(204);
        }
        executeInStore("UPDATE query_history SET summary_json = replace(summary_json, 'pages 2', 'pages 3')");

        assertThat(client.getJson("/api/v1/queries?state=FAILED").findValuesAsString("sql"))
                .containsExactly("pages 1");
    }

    @Test
    void aLimitedUserDoesNotOvertakeTheirWaitingQueryDuringAnOutage() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
        JsonNode first = client.poll(enqueueDetachedQuery(client));
        executeInStore(
                "CREATE TRIGGER fail_update BEFORE UPDATE ON queued_query BEGIN SELECT RAISE(FAIL, 'full'); END");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> client.poll(first).toString().contains("store is unavailable"));

        assertThat(RawClient.getId(client.post("pages 1"))).endsWith("_gateway");
    }

    @Test
    @ExpectedFailure("statement-overtakes-through-another-gateway")
    void aLimitedUserDoesNotOvertakeAWaitingQueryThatTheirGatewayCannotRead() throws SQLException {
        RawClient first = deployment.startReadyGateway("first");
        first.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        first.post("pages 1");
        deployment.stopGateway("first");
        deployment.clusters.getFirst().setLeader(1);
        executeInStore("ALTER TABLE queued_query RENAME COLUMN position_number TO unreadable");

        assertThat(RawClient.getId(deployment.startReadyGateway("second").post("pages 2")))
                .endsWith("_gateway");
    }

    @Test
    void aLimitedUserDoesNotOvertakeAnAcknowledgedQueryWithoutTheStore() throws SQLException {
        RawClient first = deployment.startReadyGateway("first");
        first.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
        first.readLastPage(first.post("CALL system.runtime.submit_query('wait')"));
        deployment.stopGateway("first");
        executeInStore("ALTER TABLE queued_query RENAME COLUMN position_number TO unreadable");

        assertThat(RawClient.getId(deployment.startReadyGateway("second").post("pages 2")))
                .endsWith("_gateway");
    }

    @Test
    void aGatewayKeepsTheCancellationsOfAClusterThatOnlyOthersKnow() {
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("INSERT INTO pending_cancellation VALUES ('q_c2', '/v1/query/q_c2/cancel', '')");
            deployment.startReadyGateway("first");
            // Two deliveries in a row show that a whole pass has run.
            for (int round = 0; round < 2; round++) {
                database.update("INSERT INTO pending_cancellation VALUES ('q_c1', '/v1/query/q_c1/cancel', '')");
                Await.until(
                        () -> database.query("SELECT 1 FROM pending_cancellation WHERE query_id = 'q_c1'", _ -> true)
                                .isEmpty());
            }
            assertThat(database.query("SELECT query_id FROM pending_cancellation", row -> row.getString(1)))
                    .containsExactly("q_c2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWaitingDetachedQueryOutlastsAnOutageAndStartsOnce(boolean restartsGateway) throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = enqueueDetachedQuery(client);
        startQueueOutage();
        if (restartsGateway) {
            deployment.stopGateway("first");
            deployment.startReadyGateway("first");
        }
        JsonNode held = client.poll(queued);
        assertThat(held.has("error")).isFalse();
        assertThat(held.requiredAt("/stats/state").asString()).isEqualTo("QUEUED");

        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(client.readLastPage(held).required("data")).hasSize(100);
        assertThat(deployment.clusters.getFirst().countStarted()).isOne();
    }

    /** @param concurrent whether both gateways have checked the limit before either has its registration */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBurstOverTwoGatewaysKeepsAUserLimit(boolean concurrent) {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient first = deployment.startReadyGateway("first");
        first.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
        RawClient second = deployment.startReadyGateway("second");
        for (RawClient gateway : List.of(first, second)) {
            // A gateway has listed the cluster and read the rules once it has run a statement of a user with a limit.
            gateway.getJson("/api/v1/routing-rules");
            RawClient other = gateway.withUser("user" + gateway.server().getPort());
            other.finish(other.post("pages 1"));
        }
        cluster.failsListings = true;
        CountDownLatch registrations = new CountDownLatch(concurrent ? 2 : 1);
        cluster.registrationListener = () -> {
            registrations.countDown();
            var _ = Uninterruptibles.awaitUninterruptibly(registrations, Duration.ofSeconds(30));
        };
        Executor executor = concurrent ? Thread::startVirtualThread : Runnable::run;
        Deadline storeDeadline = Deadline.after(Duration.ofSeconds(3));

        List<JsonNode> responses = Stream.of(first, second)
                .map(gateway -> CompletableFuture.supplyAsync(() -> gateway.post("wait"), executor))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .collect(Collectors.toCollection(ArrayList::new));

        // The limit is promised only while the store answers within 3 s.
        long maxStartedCount = storeDeadline.hasPassed() ? 2 : 1;
        LongSupplier pollAndCount = () -> {
            responses.replaceAll(first::poll);
            return cluster.queries.values().stream()
                    .filter(query -> query.started && query.sql.equals("wait"))
                    .count();
        };
        assertThat(pollAndCount.getAsLong()).isLessThanOrEqualTo(maxStartedCount);
        // If both gateways have withdrawn their registrations, only a listing shows that.
        cluster.failsListings = false;
        Await.until(() -> pollAndCount.getAsLong() > 0);
        assertThat(pollAndCount.getAsLong()).isLessThanOrEqualTo(maxStartedCount);
    }

    @Test
    void aGatewayThatCannotReadAWaitingQueryReportsAnUnknownOutcome() throws SQLException {
        deployment.properties.put("gateway.failover-timeout", "1ms");
        JsonNode queued = enqueueDetachedQuery(deployment.startReadyGateway("first"));
        deployment.stopGateway("first");
        startQueueOutage();
        RawClient client = deployment.startReadyGateway("first");

        JsonNode failed = client.finish(queued);
        assertThat(getErrorName(failed)).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        assertThat(failed.requiredAt("/error/message").asString()).contains("The outcome is unknown");
    }

    @Test
    void aCancellationOfAWaitingQueryTakesEffectAfterAnOutage() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = cancelDuringQueueOutage(client, 204);
        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(client.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
        assertThat(deployment.clusters.getFirst().countStarted()).isZero();
    }

    @Test
    void aCancellationDuringAnOutageSurvivesARestart() throws SQLException {
        JsonNode queued = cancelDuringQueueOutage(deployment.startReadyGateway("first"), 204);
        deployment.stopGateway("first");
        endQueueOutage();
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(client.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
    }

    @Test
    void aCancellationThatCannotBeSavedReachesTheNextLeader() throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode running = client.poll(client.post("wait"));
        executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(503);
        cluster.setLeader(1);

        Await.until(() -> client.poll(running).has("error"));
        assertThat(getErrorName(client.poll(running))).isEqualTo("USER_CANCELED");
    }

    @Test
    void aCancellationIsStoredWhileASlowLeaderHasIt() {
        RawClient client = deployment.startReadyGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            // The request's timeout of 5 s delays every cancellation, and an overloaded machine only some.
            Await.until(() -> {
                JsonNode running = startQueryThatDropsCancels(client);
                Thread request = Thread.startVirtualThread(() -> client.getStatus("DELETE", getNextPath(running)));
                boolean stored = Polling.waitUntil(
                        Duration.ofSeconds(4),
                        () -> !database.query(
                                        "SELECT 1 FROM pending_cancellation WHERE query_id = ?",
                                        _ -> true,
                                        RawClient.getId(running))
                                .isEmpty());
                deployment.getQuery(running).dropsCancels = false;
                Uninterruptibles.joinUninterruptibly(request);
                return stored;
            });
        }
    }

    @Test
    void aSlowCancellationDelaysNoOther() {
        RawClient client = deployment.startReadyGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            Await.until(() -> {
                List<JsonNode> responses =
                        List.of(startQueryThatDropsCancels(client), startQueryThatDropsCancels(client));
                List<ScriptedQuery> queries =
                        responses.stream().map(deployment::getQuery).toList();
                Deadline deadline = Deadline.after(Duration.ofSeconds(4));
                for (JsonNode response : responses) {
                    database.update(
                            "INSERT INTO pending_cancellation VALUES (?, ?, '')",
                            RawClient.getId(response),
                            getNextPath(response));
                }
                boolean received = Polling.waitUntil(
                        deadline.getRemaining(), () -> queries.stream().allMatch(query -> query.cancelReceived));
                queries.forEach(query -> query.dropsCancels = false);
                return received;
            });
        }
    }

    private JsonNode startQueryThatDropsCancels(RawClient client) {
        JsonNode response = client.post("wait");
        while (!response.requiredAt("/stats/state").asString().equals("RUNNING")) {
            response = client.poll(response);
        }
        deployment.getQuery(response).dropsCancels = true;
        return response;
    }

    @Test
    void anUndecodableCancellationBlocksNoOther() {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode running = client.poll(client.post("wait"));
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update(
                    "INSERT INTO pending_cancellation VALUES ('?', '/v1', ''), ('q_c1', '/v1/% %zz', ''), (?, ?, '')",
                    RawClient.getId(running), getNextPath(running));
        }

        Await.until(deployment.getQuery(running).end::isDone);
    }

    private static JsonNode enqueueDetachedQuery(RawClient client) {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        return client.withHeader("X-Trino-Session", "detached=true").post("pages 1");
    }

    private JsonNode cancelDuringQueueOutage(RawClient client, int expectedStatus) throws SQLException {
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        startQueueOutage();
        assertThat(client.getStatus("DELETE", getNextPath(queued))).isEqualTo(expectedStatus);
        return queued;
    }

    /** The cancel of a waiting query can reach either table. */
    private void startQueueOutage() throws SQLException {
        executeInStore("ALTER TABLE queued_query RENAME COLUMN query_id TO unreadable");
        executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
    }

    private void endQueueOutage() throws SQLException {
        executeInStore("ALTER TABLE queued_query RENAME COLUMN unreadable TO query_id");
        executeInStore("ALTER TABLE unreadable RENAME TO pending_cancellation");
    }

    private Connection connectToStore() throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("busy_timeout", "60000");
        return DriverManager.getConnection(deployment.properties.get("gateway.store.url"), properties);
    }

    private void executeInStore(String sql) throws SQLException {
        try (Connection connection = connectToStore();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
