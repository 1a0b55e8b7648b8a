package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.api.QueryDetails;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.history.HistoryFilter;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.history.ReportStore;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.EmbeddedStore;
import dev.bobbin.http.protocol.QuerySummary;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayHistoryTest {
    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;

    private List<String> search(String parameters) {
        return client.getJson("/api/v1/queries?" + parameters)
                .valueStream()
                .map(query -> query.required("queryId").asString())
                .toList();
    }

    @Test
    void searchesHistoryAfterRestartAndExpiry() {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        client = deployment.startReadyGateway("gateway");
        String finished = getId(client.finish(client.post("SELECT 100% of Shipments")));
        String failed = getId(client.finish(client.withUser("bob").post("fail")));
        Await.until(
                () -> search("state=failed").size() + search("state=finished").size() == 2);
        deployment.stopGateway("gateway");
        deployment.clusters.getFirst().queries.clear();
        client = deployment.startReadyGateway("gateway");

        assertThat(search("cluster=c1")).containsExactly(failed, finished);
        assertThat(search("limit=1")).containsExactly(failed);
        assertThat(search("user=bob")).containsExactly(failed);
        assertThat(search("text=%25+of+shipments")).containsExactly(finished);
        assertThat(search("text=" + failed)).containsExactly(failed);
        assertThat(search("before=1")).isEmpty();
        assertThat(client.getJson("/api/v1/queries/" + failed)
                        .requiredAt("/summary/errorName")
                        .asString())
                .isEqualTo("SYNTAX_ERROR");
        assertThat(client.getStatus("GET", "/api/v1/queries?limit=many")).isEqualTo(400);
    }

    @Test
    void searchesTheWholeTextOfLiveAndEndedQueries() {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        client = deployment.startReadyGateway("gateway");
        String padding = "x, ".repeat(QuerySummary.MAX_SQL_LENGTH);
        String liveId = getId(client.poll(client.post("wait " + padding + "FROM Pallets")));
        String endedId = getId(client.finish(client.post("SELECT " + padding + "FROM Crates")));

        Await.until(() -> search("text=from+pallets").equals(List.of(liveId)));
        Await.until(() -> search("text=from+crates&state=finished").equals(List.of(endedId)));
    }

    @Test
    void findsAStoredUserInAnotherLetterCase() {
        try (Database database = Database.open(Configuration.of(Map.of("node.data-directory", directory.toString())))) {
            HistoryStore store = new HistoryStore(database);
            QuerySummary query =
                    QuerySummary.ofQueued(new QueryId("q_c1"), Session.of("Élodie", null, null, 0), "SELECT 1", null);
            store.save(List.of(query));

            assertThat(store.search(new HistoryFilter(null, "éLODIE", null, null, null, null, null, 1, "", 10)))
                    .containsExactly(query);
            assertThat(store.search(new HistoryFilter(null, "elodie", null, null, null, null, null, 1, "", 10)))
                    .isEmpty();
        }
    }

    @Test
    void reportsTheSavedSqlAfterTheClusterHasTruncatedIt() {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("gateway", 0)))) {
            client = deployment.startReadyGateway("gateway");
            String queryId = getId(client.finish(client.post("SELECT the whole text")));
            Await.until(() -> !database.query(
                            "SELECT query_id FROM query_report WHERE report_gzip IS NOT NULL", row -> row.getString(1))
                    .isEmpty());

            deployment.clusters.getFirst().queries.get(new QueryId(queryId)).sql = "SELECT...";

            assertThat(client.getJson("/api/v1/queries/" + queryId)
                            .required("sql")
                            .asString())
                    .isEqualTo("SELECT the whole text");
        }
    }

    /** @param expires whether the cluster forgets the query during the outage, or only truncates its text */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheReportOfAQueryThatEndsDuringAnOutageOfTheStore(boolean expires) {
        deployment = new ScriptedDeployment(directory, 1, Map.of());
        deployment.properties.put(
                "gateway.store.url", EmbeddedStore.prepare(directory.resolve("store"), Configuration.of(Map.of())));
        ScriptedCluster cluster = deployment.clusters.getFirst();
        client = deployment.startReadyGateway("gateway");
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("other", 0)))) {
            database.update(
                    "CREATE TRIGGER fail_insert BEFORE INSERT ON query_history BEGIN SELECT RAISE(FAIL, 'full'); END");
            Set<QueryId> requestedIds = ConcurrentHashMap.newKeySet();
            cluster.details = status -> {
                requestedIds.add(status.queryId());
                return new QueryDetails(status, List.of(), List.of());
            };
            QueryId queryId = new QueryId(getId(client.finish(client.post("SELECT the whole text"))));
            Await.until(() -> requestedIds.contains(queryId));
            // One thread fetches the reports, so its request for a later one shows that it has received the first.
            QueryId laterId = new QueryId(getId(client.finish(client.post("pages 1"))));
            Await.until(() -> requestedIds.contains(laterId));
            if (expires) {
                cluster.clearLog();
            } else {
                cluster.queries.get(queryId).sql = "SELECT...";
            }

            database.update("DROP TRIGGER fail_insert");

            ReportStore reports = new ReportStore(database);
            Await.until(() -> reports.find(queryId).isPresent());
            assertThat(reports.find(queryId).orElseThrow().sql()).isEqualTo("SELECT the whole text");
        }
    }

    @Test
    void dropsEndedQueriesButNotLiveOnesAfterRetention() {
        deployment = new ScriptedDeployment(directory, 1, Map.of("gateway.history.retention", "1s"));
        client = deployment.startReadyGateway("gateway");
        String live = getId(client.poll(client.post("wait")));
        String ended = getId(client.finish(client.post("pages 1")));
        Await.until(() -> !search("").contains(ended));
        deployment.stopGateway("gateway");
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
        client = deployment.startGateway("gateway");
        assertThat(search("")).containsExactly(live);
    }

    /** Such a row is what a clean-up finds between a query's last response and the next listing. */
    @Test
    void asksTheClusterAboutAnOldQueryThatIsNoLongerLive() {
        deployment = new ScriptedDeployment(directory, 1, Map.of("gateway.history.retention", "1s"));
        try (Database database = Database.open(Configuration.of(deployment.createGatewayProperties("gateway", 0)))) {
            database.update("CREATE TRIGGER keep_rows BEFORE DELETE ON query_history BEGIN SELECT RAISE(IGNORE); END");
            HistoryStore store = new HistoryStore(database);
            client = deployment.startReadyGateway("gateway");
            QueryId finishedId = new QueryId(getId(client.finish(client.post("pages 1"))));
            QueryId forgottenId = new QueryId("forgotten_c1");
            Predicate<QueryId> ended =
                    id -> store.find(id).filter(QuerySummary::hasEnded).isPresent();
            Await.until(() -> ended.test(finishedId));
            database.update("UPDATE query_history SET ended_millis = NULL");
            Session oldSession = Session.of("alice", null, null, 0);
            store.save(List.of(
                    QuerySummary.ofQueued(finishedId, oldSession, "pages 1", null),
                    QuerySummary.ofQueued(forgottenId, oldSession, "pages 1", null)));

            Await.until(() -> ended.test(finishedId) && ended.test(forgottenId));
            assertThat(store.find(finishedId).orElseThrow().state()).isEqualTo("FINISHED");
            QuerySummary unknown = store.find(forgottenId).orElseThrow();
            assertThat(unknown.errorName()).isEqualTo("QUERY_OUTCOME_UNKNOWN");

            QuerySummary canceled = unknown.withFailure(Failure.of(StandardErrorCode.USER_CANCELED, "Canceled"));
            store.save(List.of(canceled));
            store.save(List.of(unknown));
            assertThat(store.find(forgottenId)).contains(canceled);
        }
    }
}
