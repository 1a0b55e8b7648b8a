package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
    @ExpectedFailure("held-heartbeat-blocks-on-paused-store")
    void aHeartbeatWithoutALeaderDoesNotWaitForAStalledStore() throws SQLException {
        RawClient client = deployment.startReadyGateway("gateway");
        JsonNode running = client.poll(client.post("wait"));
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        try (Connection connection = connectToStore();
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN IMMEDIATE");
            long startNanos = System.nanoTime();

            client.getStatus("HEAD", getNextPath(running));

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(2));
        }
    }

    @Test
    void aGatewayRepairsASharedFile() throws IOException {
        Files.writeString(directory.resolve("store/store.sqlite"), "corrupt".repeat(1000));
        RawClient client = deployment.startGateway("gateway");

        assertThat(client.getStatus("PUT", "/api/v1/clusters/c1/drain")).isEqualTo(200);
    }

    @Test
    void aSavedCancellationPrecedesTheCommitLeaseAlsoWhileTheStoreIsUnreadable() throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        client.getStatus("DELETE", getNextPath(running));
        deployment.stopGateway("first");
        executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");
        CompletableFuture<Boolean> endedAtRenewal = new CompletableFuture<>();
        cluster.leaseListener =
                () -> endedAtRenewal.complete(deployment.getQuery(running).end.isDone());
        deployment.startGateway("second");
        cluster.setLeader(1);
        // This gateway has no copy of the cancellations, so it must wait for the store.
        var _ = Polling.waitUntil(Duration.ofSeconds(8), endedAtRenewal::isDone);
        executeInStore("ALTER TABLE unreadable RENAME TO pending_cancellation");
        Await.until(endedAtRenewal::isDone);
        assertThat(endedAtRenewal).isCompletedWithValue(true);
    }

    @Test
    void anotherGatewayDeliversItsCopyAndRenewsTheLeaseDuringAnOutage() throws SQLException, IOException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        deployment.startReadyGateway("second");
        Path copyFile = deployment.awaitCancellationCopy("second");
        JsonNode running = client.poll(client.post("wait"));
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(204);
        executeInStore("ALTER TABLE pending_cancellation RENAME TO unreadable");

        // The copied data directory stands for a kill and a restart.
        Files.copy(
                copyFile, Files.createDirectory(directory.resolve("restarted")).resolve(copyFile.getFileName()));
        deployment.stopGateway("first");
        deployment.stopGateway("second");
        CompletableFuture<Boolean> endedAtRenewal = new CompletableFuture<>();
        cluster.leaseListener =
                () -> endedAtRenewal.complete(deployment.getQuery(running).end.isDone());
        deployment.startGateway("restarted");
        cluster.setLeader(1);
        Await.until(endedAtRenewal::isDone);
        assertThat(endedAtRenewal).isCompletedWithValue(true);
    }

    @Test
    void aCancellationThatARegisteredGatewayHasNotCopiedIsNotAcknowledged() {
        RawClient client = deployment.startReadyGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("INSERT INTO gateway_registration VALUES ('partitioned', ?, 0)", Long.MAX_VALUE);
        }
        JsonNode running = client.poll(client.post("wait"));
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(503);
        deployment.clusters.getFirst().setLeader(1);
        Await.until(deployment.getQuery(running).end::isDone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCloneOfAGatewayHasItsOwnRegistration(boolean clonedWhileRunning) throws IOException {
        deployment.startReadyGateway("first");
        Path copyFile = deployment.awaitCancellationCopy("first");
        if (!clonedWhileRunning) {
            deployment.stopGateway("first");
        }
        Files.copy(copyFile, Files.createDirectory(directory.resolve("clone")).resolve(copyFile.getFileName()));
        if (clonedWhileRunning) {
            deployment.properties.put("node.id", "clone");
        } else {
            deployment.startGateway("first");
        }
        deployment.startGateway("clone");

        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            Await.until(() -> database.query("SELECT 1 FROM gateway_registration", _ -> true)
                            .size()
                    == 2);
        }
    }

    /** A killed gateway leaves its registration in the store. */
    @Test
    @ExpectedFailure("commit-waits-for-gateway")
    void aCancellationWithoutALeaderIsAcknowledgedAfterAGatewayHasDied() {
        RawClient client = deployment.startReadyGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update(
                    "INSERT INTO gateway_registration VALUES ('killed', ?, 0)",
                    System.currentTimeMillis() + Duration.ofMinutes(30).toMillis());
        }
        JsonNode running = client.poll(client.post("wait"));
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);

        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(204);
    }

    @Test
    void aRestoredStoreDoesNotStartADetachedQueryThatWasCanceledSince() throws SQLException, IOException {
        RawClient client = deployment.startReadyGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            Await.until(() ->
                    !database.query("SELECT 1 FROM store_identity", _ -> true).isEmpty());
        }
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        Path backup = Files.createDirectory(directory.resolve("backup"));
        executeInStore("VACUUM INTO '%s'".formatted(backup.resolve("store.sqlite")));
        assertThat(client.getStatus("DELETE", getNextPath(queued))).isEqualTo(204);
        deployment.stopGateway("first");

        deployment.properties.put("gateway.store.url", EmbeddedStore.prepare(backup, Configuration.of(Map.of())));
        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(restored.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        assertThat(deployment.clusters.getFirst().queries).isEmpty();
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
                .isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        assertThat(deployment.clusters.getFirst().queries).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "own"})
    void aDetachedQueryThatASnapshotRepeatsHasOneIdempotencyKey(String clientKey) throws IOException {
        deployment.clusters.getFirst().keepsTombstones = false;
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.poll(client.withHeader("X-Trino-Session", "detached=true,idempotency_key=" + clientKey)
                .post("pages 1"));
        Consumer<RawClient> runQuery = restarted -> {
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restarted.finish(queued);
        };
        deployment.rollBackAfter("first", List.of("store", "first"), runQuery);
        runQuery.accept(deployment.startReadyGateway("first"));

        String expectedKey = clientKey.isEmpty() ? RawClient.getId(queued) : clientKey;
        assertThat(deployment.clusters.getFirst().queries.values())
                .extracting(query -> query.session.properties().get("idempotency_key"))
                .containsExactly(expectedKey, expectedKey);
    }

    @Test
    void aSubmissionThatAnAttachmentCanStartHasAnUnknownOutcome() throws SQLException {
        deployment.properties.put("gateway.failover-timeout", "1ms");
        RawClient client = deployment.startReadyGateway("first");
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.post("CALL system.runtime.submit_query('pages 1')");
        startQueueOutage();

        assertThat(getErrorName(client.finish(queued))).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
    }

    @Test
    void aSnapshotOfTheStoreAndOfEveryGatewayDoesNotStartACanceledQuery() throws IOException {
        assertSnapshotDoesNotStartCanceledQuery();
    }

    @Test
    @ExpectedFailure("older-store-repeats-detached-write")
    void aSnapshotDoesNotStartACanceledQueryOnAnEmptiedCluster() throws IOException {
        deployment.clusters.getFirst().keepsTombstones = false;
        assertSnapshotDoesNotStartCanceledQuery();
    }

    private void assertSnapshotDoesNotStartCanceledQuery() throws IOException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter(
                "first", List.of("store", "first"), restarted -> restarted.getStatus("DELETE", getNextPath(queued)));

        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(restored.finish(queued).has("error")).isTrue();
    }

    @Test
    void aSnapshotOfTheStoreAndOfEveryGatewayDoesNotRepeatAQuery() throws IOException {
        assertSnapshotDoesNotRepeatQuery();
    }

    @Test
    @ExpectedFailure("older-store-repeats-detached-write")
    void aSnapshotDoesNotRepeatAQueryOnAnEmptiedCluster() throws IOException {
        deployment.clusters.getFirst().keepsTombstones = false;
        assertSnapshotDoesNotRepeatQuery();
    }

    private void assertSnapshotDoesNotRepeatQuery() throws IOException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        deployment.rollBackAfter("first", List.of("store", "first"), restarted -> {
            restarted.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
            restarted.finish(queued);
        });

        RawClient restored = deployment.startReadyGateway("first");
        restored.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(restored.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("COMMIT_OUTCOME_UNKNOWN");
        assertThat(deployment.clusters.getFirst().queries).hasSize(1);
    }

    @Test
    void aCancellationDuringAnOutageTakesEffectWhileItsGatewayStaysDown() throws SQLException {
        JsonNode queued = cancelDuringQueueOutage(deployment.startReadyGateway("first"));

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
        JsonNode queued = cancelDuringQueueOutage(deployment.startGateway("first"));
        cluster.setLeader(1);
        Await.until(() -> !cluster.tombstones.isEmpty());

        assertThat(finishWithoutFirstGateway(queued)).isEqualTo("USER_CANCELED");
    }

    @Test
    @ExpectedFailure("failed-detached-write-commits")
    void aCancellationThatReachesNeitherTheStoreNorALeaderOutlastsItsGateway() throws SQLException {
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        JsonNode queued = cancelDuringQueueOutage(deployment.startGateway("first"));

        assertThat(finishWithoutFirstGateway(queued)).isEqualTo("USER_CANCELED");
    }

    /** Stops the first gateway, ends the outages, and returns the name of the error that a second gateway gives the query. */
    @Test
    @ExpectedFailure("poll-without-leader-not-counted")
    void aPollThatReachesNeitherTheStoreNorALeaderOutlastsItsGateway() throws SQLException {
        RawClient client = deployment.startReadyGateway("first");
        JsonNode registered = client.post("wait");
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        executeInStore("ALTER TABLE pending_start RENAME COLUMN query_id TO unreadable");
        client.poll(registered);
        deployment.stopGateway("first");
        executeInStore("ALTER TABLE pending_start RENAME COLUMN unreadable TO query_id");
        deployment.clusters.getFirst().setLeader(1);
        deployment.startReadyGateway("second");

        assertThat(Polling.waitUntil(Duration.ofSeconds(2), () -> deployment.getQuery(registered).heartbeatReceived))
                .isTrue();
    }

    @Test
    void aCancellationDuringAnOutageHasTheKeyOfAQueryThatHasLeftTheQueue() throws SQLException {
        ScriptedCluster cluster = deployment.clusters.getFirst();
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> cluster.countStarted() == 1);
        startQueueOutage();

        client.getStatus("DELETE", getNextPath(queued) + "0");
        assertThat(cluster.tombstones).noneMatch(cluster.queriesByCancellationKey::containsKey);
        client.getStatus("DELETE", getNextPath(queued));
        assertThat(cluster.queriesByCancellationKey).isNotEmpty();
        Await.until(() -> cluster.tombstones.stream().anyMatch(cluster.queriesByCancellationKey::containsKey));
    }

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

        // A registration that has not started within 5 s stops counting toward the limit.
        ScriptedCluster cluster = deployment.clusters.getFirst();
        Await.until(() -> !cluster.queries.isEmpty());
        assertThat(Polling.waitUntil(Duration.ofSeconds(5), () -> cluster.countStarted() == 1))
                .isTrue();
        assertThat(cluster.queries.values()).containsExactly(deployment.getQuery(client.poll(first)));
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
    void aPollOfAnUnloadedDetachedQueryStartsItAfterAnOutage() throws SQLException {
        JsonNode queued = enqueueDetachedQuery(deployment.startReadyGateway("first"));
        deployment.stopGateway("first");
        startQueueOutage();
        RawClient client = deployment.startReadyGateway("first");
        assertThat(client.poll(queued).has("error")).isFalse();
        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> deployment.clusters.getFirst().countStarted() == 1);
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

    @Test
    void aWaitingDetachedQueryOutlastsAnOutageAndStartsWithoutItsClient() throws SQLException {
        deployment.properties.put("gateway.failover-timeout", "1ms");
        RawClient client = deployment.startReadyGateway("first");
        JsonNode queued = enqueueDetachedQuery(client);
        startQueueOutage();
        assertThat(client.poll(queued).has("error")).isFalse();

        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        Await.until(() -> deployment.clusters.getFirst().countStarted() == 1);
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
        JsonNode queued = cancelDuringQueueOutage(client);
        endQueueOutage();
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(client.finish(queued).at("/error/errorName").asString("no error"))
                .isEqualTo("USER_CANCELED");
        assertThat(deployment.clusters.getFirst().countStarted()).isZero();
    }

    @Test
    void aCancellationDuringAnOutageSurvivesARestart() throws SQLException {
        JsonNode queued = cancelDuringQueueOutage(deployment.startReadyGateway("first"));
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
    void anUndecodableCancellationDoesNotStopTheCommitLease() throws SQLException {
        deployment.startReadyGateway("first").sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        deployment.stopGateway("first");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update("INSERT INTO pending_cancellation VALUES ('?', '/v1', ''), ('q_c1', '/v1/% %zz', '')");
        }
        AtomicInteger renewalCount = new AtomicInteger();
        deployment.clusters.getFirst().leaseListener = renewalCount::incrementAndGet;
        deployment.startGateway("second");

        // One renewal of the stopped gateway may still arrive.
        Await.until(() -> renewalCount.get() > 1);
    }

    private static JsonNode enqueueDetachedQuery(RawClient client) {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        return client.withHeader("X-Trino-Session", "detached=true").post("pages 1");
    }

    private JsonNode cancelDuringQueueOutage(RawClient client) throws SQLException {
        JsonNode queued = client.poll(enqueueDetachedQuery(client));
        startQueueOutage();
        assertThat(client.getStatus("DELETE", getNextPath(queued))).isEqualTo(503);
        return queued;
    }

    private void startQueueOutage() throws SQLException {
        executeInStore("ALTER TABLE queued_query RENAME COLUMN query_id TO unreadable");
    }

    private void endQueueOutage() throws SQLException {
        executeInStore("ALTER TABLE queued_query RENAME COLUMN unreadable TO query_id");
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
