package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.queue.QueuedQuery;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.eclipse.jetty.http.HttpFields;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The limits and the queue's order for statements with different routes. Cluster c1 is in the group "default", and c2 in "other". */
class LimitAcrossRoutesTest {
    /** The ways to address cluster c2. */
    enum Route {
        GROUP,
        RESUME,
        TRANSACTION;

        JsonNode post(RawClient client) {
            return switch (this) {
                case GROUP ->
                    client.withHeader("X-Trino-Routing-Group", "other").post("wait");
                case RESUME -> client.post("CALL system.runtime.resume_query('q_c2')");
                case TRANSACTION ->
                    client.withHeader("X-Trino-Transaction-Id", "q_c2").post("wait");
            };
        }
    }

    private final CountDownLatch dispatchRelease = new CountDownLatch(1);

    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    @AutoClose
    private Database database;

    private RawClient client;

    @BeforeEach
    void startGateway() {
        deployment = new ScriptedDeployment(directory, 2, Map.of());
        deployment.properties.put(
                "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
        client = deployment.startReadyGateway("first");
        database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)));
        client.sendForJson("PUT", "/api/v1/clusters/c2", "{\"routingGroup\": \"other\"}");
        client.sendForJson("PUT", "/api/v1/routing-rules", "{\"userLimits\": [{\"maxLiveQueries\": 1}]}");
        // The gateway has listed both clusters once it has run a statement of a user with a limit.
        client.finish(client.withUser("erin").post("pages 1"));
    }

    @ParameterizedTest
    @EnumSource
    void aStatementThatAnotherGatewayRegistersCountsForEveryRoute(Route route) {
        JsonNode running = client.poll(client.post("wait"));
        JsonNode later = route.post(client);
        QueuedQuery claimed = insertClaimedQuery();
        finishQuery(client, running);

        awaitDispatchPass();
        assertThat(isWaiting(client.poll(later))).isTrue();

        client.getStatus("DELETE", "/api/v1/queries/" + claimed.queryId());
        Await.until(() -> !isWaiting(client.poll(later)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill_query", "resume_query"})
    void aFailedRegistrationKeepsNoClaim(String procedure) {
        ScriptedCluster cluster = deployment.clusters.getLast();
        cluster.setLeader(ScriptedCluster.NO_LEADER);
        JsonNode call = client.post("CALL system.runtime.%s('q_c2')".formatted(procedure));
        cluster.registrationListener = () -> cluster.setLeader(ScriptedCluster.NO_LEADER);

        cluster.setLeader(1);

        Await.until(() -> !cluster.queries.isEmpty());
        awaitDispatchPass();
        assertThat(database.query(
                        "SELECT claim_expiry_millis FROM queued_query WHERE query_id = ? AND outcome_millis IS NULL",
                        row -> row.getLong(1),
                        getId(call)))
                .containsExactly(0L);
    }

    /** The other gateways count every claim of a user, even a short one. */
    @ParameterizedTest
    @ValueSource(strings = {"kill_query", "resume_query"})
    void aCallThatWaitsForALeaderIsNotClaimed(String procedure) {
        deployment.clusters.getLast().setLeader(ScriptedCluster.NO_LEADER);
        Await.until(() -> !client.getJson("/api/v1/clusters/c2").has("leader"));
        assertThat(isWaiting(client.post("CALL system.runtime.%s('q_c2')".formatted(procedure))))
                .isTrue();

        awaitDispatchPass();

        assertThat(database.query(
                        "SELECT 1 FROM queued_query WHERE outcome_millis IS NULL AND claim_owner IS NOT NULL",
                        _ -> true))
                .isEmpty();
    }

    @Test
    void aResumeWaitsIfAnotherGatewayHasTakenTheLastSlotDuringItsRegistration() {
        ScriptedCluster cluster = deployment.clusters.getLast();
        CompletableFuture<QueuedQuery> claimed = new CompletableFuture<>();
        cluster.registrationListener = () -> {
            cluster.registrationListener = () -> {};
            claimed.complete(insertClaimedQuery());
        };
        // The limit is promised only while the store answers within 3 s.
        Deadline storeDeadline = Deadline.after(Duration.ofSeconds(3));

        JsonNode resume = Route.RESUME.post(client);

        assertThat(isWaiting(resume) || storeDeadline.hasPassed()).isTrue();
        client.getStatus("DELETE", "/api/v1/queries/" + claimed.join().queryId());
        assertThat(client.finish(resume).has("error")).isFalse();
        assertThat(cluster.countStarted()).isOne();
    }

    /** @param alreadyWaits whether the later statement is in the dispatch pass during which the slot becomes free */
    @ParameterizedTest
    @CsvSource({"GROUP, false", "GROUP, true", "RESUME, false", "RESUME, true", "TRANSACTION, false"})
    void theOldestStatementGetsAFreeSlotOfItsUser(Route route, boolean alreadyWaits) {
        JsonNode running = client.poll(client.post("wait"));
        JsonNode earlier = client.post("wait");
        Runnable dispatchBlocker = createDispatchBlocker();
        JsonNode later = alreadyWaits ? route.post(client) : null;
        dispatchBlocker.run();

        finishQuery(client, running);
        JsonNode second = alreadyWaits ? later : route.post(client);
        dispatchRelease.countDown();

        assertThat(isWaiting(second)).isTrue();
        Await.until(() -> !isWaiting(client.poll(earlier)) || !isWaiting(client.poll(second)));
        client.poll(client.poll(earlier));
        assertThat(isWaiting(client.poll(second))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"GROUP, RESUME", "GROUP, TRANSACTION", "RESUME, GROUP"})
    void theOldestStatementGetsAFreeSlotOfItsCluster(Route earlierRoute, Route laterRoute) {
        client.sendForJson("PUT", "/api/v1/clusters/c2", "{\"maxLiveQueries\": 1}");
        JsonNode running = client.poll(Route.GROUP.post(client));
        assertThat(isWaiting(earlierRoute.post(client.withUser("carol")))).isTrue();
        createDispatchBlocker().run();

        finishQuery(client, running);
        JsonNode later = laterRoute.post(client.withUser("dave"));
        dispatchRelease.countDown();

        assertThat(isWaiting(later)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aStatementThatWaitsForItsGroupDelaysNoOtherRoute(Route route) {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        assertThat(isWaiting(client.post("wait"))).isTrue();
        awaitDispatchPass();

        assertThat(isWaiting(route.post(client))).isFalse();
    }

    @Test
    void aStatementThatWaitsForAFullGroupDelaysNoOtherRoute() {
        client.sendForJson("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": 1}");
        RawClient other = client.withUser("bob");
        other.poll(other.post("wait"));
        assertThat(isWaiting(client.post("wait"))).isTrue();
        awaitDispatchPass();

        assertThat(isWaiting(Route.GROUP.post(client))).isFalse();
    }

    /** The slots of the user and of cluster c1 become free in turn, and a later statement takes each before the other is free. */
    @Test
    @ExpectedFailure("user-and-cluster-limits-starve-statement")
    void laterStatementsDoNotStarveOneThatNeedsTwoSlots() {
        client.sendForJson("PUT", "/api/v1/clusters/c1", "{\"maxLiveQueries\": 1}");
        RawClient sameGroupClient = client.withUser("bob");
        RawClient sameUserClient = client.withHeader("X-Trino-Routing-Group", "other");
        JsonNode sameGroupQuery = sameGroupClient.poll(sameGroupClient.post("wait"));
        JsonNode sameUserQuery = sameUserClient.poll(sameUserClient.post("wait"));
        JsonNode oldest = client.post("wait");

        for (int round = 0; round < 2; round++) {
            sameGroupQuery = replaceQuery(sameGroupClient, sameGroupQuery);
            sameUserQuery = replaceQuery(sameUserClient, sameUserQuery);
        }

        assertThat(isWaiting(client.poll(oldest))).isFalse();
    }

    /** Queues a statement, finishes {@code current}, and starts that statement if it leaves the queue. A waiting {@code current} stays. */
    private JsonNode replaceQuery(RawClient owner, JsonNode current) {
        if (isWaiting(current)) {
            return current;
        }
        JsonNode next = owner.post("wait");
        finishQuery(owner, current);
        awaitDispatchPass();
        for (int pollCount = 0; pollCount < 10 && isWaiting(next); pollCount++) {
            next = owner.poll(next);
        }
        return owner.poll(next);
    }

    /** Queues a statement of another user. The returned action lets it leave, and returns once its registration blocks the dispatch pass. */
    private Runnable createDispatchBlocker() {
        RawClient other = client.withUser("bob");
        JsonNode running = other.poll(other.post("wait"));
        assertThat(isWaiting(other.post("wait"))).isTrue();
        return () -> {
            CountDownLatch blocked = new CountDownLatch(1);
            deployment.clusters.getFirst().registrationListener = () -> {
                blocked.countDown();
                var _ = Uninterruptibles.awaitUninterruptibly(dispatchRelease, Duration.ofSeconds(30));
            };
            finishQuery(other, running);
            Await.until(() -> blocked.getCount() == 0);
        };
    }

    /** Returns once a dispatch pass that began after the call has passed the other statements. A pass fails the one that this inserts. */
    private void awaitDispatchPass() {
        QueuedQuery query = createQueuedQuery(HttpFields.build()
                .add("X-Trino-User", UUID.randomUUID().toString())
                .add("X-Trino-Routing-Group", "missing"));
        database.update(
                "INSERT INTO queued_query (query_id, query_json) VALUES (?, ?)",
                query.queryId().value(),
                StoredJson.encode(query));
        Await.until(() -> new QueueStore(database).findOutcome(query.queryId()).isPresent());
    }

    private QueuedQuery insertClaimedQuery() {
        QueuedQuery query = createQueuedQuery(HttpFields.build().add("X-Trino-User", "alice"));
        database.update(
                "INSERT INTO queued_query (query_id, query_json, user_name, claim_owner, claim_expiry_millis) VALUES (?, ?, 'alice', 'other', ?)",
                query.queryId().value(),
                StoredJson.encode(query),
                Long.MAX_VALUE);
        return query;
    }

    private QueuedQuery createQueuedQuery(HttpFields headers) {
        return new QueuedQuery(
                QueuedQuery.createQueryId(System.currentTimeMillis()),
                "slug",
                ClientStatement.create("wait", client.server().toString(), headers));
    }

    private void finishQuery(RawClient owner, JsonNode running) {
        deployment.getQuery(running).finish(Optional.empty());
        owner.finish(running);
    }

    private static boolean isWaiting(JsonNode response) {
        return getId(response).endsWith("_gateway");
    }
}
