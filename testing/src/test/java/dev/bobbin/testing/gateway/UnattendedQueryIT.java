package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.ChildProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Detached queries, the history after a query has expired in its cluster, and reloaded limits, with stock clients and real
 * processes.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnattendedQueryIT {
    private static final String ENDLESS_SQL = "SELECT count(*) FROM tpch.sf1000.orders WHERE o_comment LIKE '%none%'";
    private static final String ALLOW_ALL = "{\"access\": \"write\"}";
    private static final String DENY_ANALYST = "{\"user\": \"analyst\", \"catalog\": \"tpch\", \"access\": \"none\"}";

    @TempDir
    private static Path directory;

    @AutoClose
    private static ProcessCluster cluster;

    private static RawClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ProcessCluster.start(
                directory.resolve("state"),
                "--workers",
                "1",
                "--set=catalog.exports.type=files",
                "--set=catalog.exports.writable=true",
                "--set=catalog.exports.location=" + Files.createDirectory(directory.resolve("exports")),
                "--set",
                "query.client-timeout=3s",
                "--set",
                "query.result-retention=5s",
                "--set",
                "query.resource-groups-file=" + writeGroupLimit(1),
                "--set",
                "security.access-rules-file=" + writeAccessRules(ALLOW_ALL));
        client = new RawClient(cluster.getUri());
    }

    private static Path writeGroupLimit(int maxRunningQueries) throws IOException {
        return Files.writeString(
                directory.resolve("groups.json"),
                "[{\"name\": \"night\", \"user\": \"etl\", \"maxRunningQueries\": %d}]".formatted(maxRunningQueries));
    }

    private static Path writeAccessRules(String rules) throws IOException {
        return Files.writeString(directory.resolve("rules.json"), "{\"rules\": [" + DENY_ANALYST + ", " + rules + "]}");
    }

    private static List<List<Object>> callProcedure(String name, String argument) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:trino://" + cluster.getUri().getAuthority(), "etl", null);
                PreparedStatement call = connection.prepareStatement("CALL system.runtime.%s(?)".formatted(name))) {
            call.setString(1, argument);
            return call.execute()
                    ? ProcessCluster.readRows(call.getResultSet())
                    : List.of(List.of(call.getLargeUpdateCount()));
        }
    }

    private static String submitQuery(String sql) throws SQLException {
        return (String) callProcedure("submit_query", sql).getFirst().getFirst();
    }

    private static JsonNode getSummary(String queryId) {
        return client.getJson("/api/v1/queries/" + queryId).required("summary");
    }

    private static void awaitExpiry(String queryId) throws SQLException {
        Await.until(() -> cluster.query("SELECT 1 FROM system.runtime.queries WHERE query_id = '%s'".formatted(queryId))
                .isEmpty());
    }

    /** The one poll starts the write, whose commit needs another. */
    @Test
    void attachToAWriteWhoseClientHasLeftReportsItsAbandonment() throws SQLException {
        client.finish(client.post("CREATE SCHEMA iceberg.abandoned"));
        client.finish(client.post("CREATE TABLE iceberg.abandoned.t (x bigint)"));
        String writeId = RawClient.getId(client.poll(client.post("INSERT INTO iceberg.abandoned.t VALUES 1")));

        JsonNode outcome = client.finish(client.post("CALL system.runtime.attach_query('%s')".formatted(writeId)));

        assertThat(outcome.at("/error/errorName").asString("no error")).isEqualTo("ABANDONED_QUERY");
        assertThat(cluster.query("TABLE iceberg.abandoned.t")).isEmpty();
    }

    @Test
    void detachedExportThatHasWaitedInTheGatewaySucceeds() {
        client.finish(client.post("CREATE SCHEMA exports.s"));
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.withHeader("X-Trino-Session", "detached=true")
                .post("CREATE TABLE exports.s.nations AS TABLE tpch.tiny.nation");
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(RawClient.getId(queued)).endsWith("_gateway");
        JsonNode outcome = client.finish(queued);
        assertThat(outcome.path("updateCount").asInt()).as(outcome.toString()).isEqualTo(25);
    }

    @Test
    void commitsAResubmittedWriteOnceUnderItsIdempotencyKey() throws SQLException {
        try (Connection connection = cluster.connect("iceberg", "keyed");
                Statement statement = connection.createStatement();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO loads VALUES ?, 3")) {
            statement.execute("CREATE SCHEMA keyed");
            for (int run = 0; run < 2; run++) {
                statement.execute("SET SESSION idempotency_key = 'create'");
                assertThat(statement.executeUpdate("CREATE TABLE loads AS SELECT 1 AS id"))
                        .isEqualTo(1);
                statement.execute("SET SESSION idempotency_key = 'night 1'");
                insert.setInt(1, 2);
                assertThat(insert.executeUpdate()).isEqualTo(2);
            }
            insert.setInt(1, 4);
            assertThatThrownBy(insert::executeUpdate).hasMessageContaining("under the same idempotency_key");
            statement.execute("SET SESSION idempotency_key = 'guarded'");
            assertThat(statement.executeUpdate(
                            "EXECUTE IMMEDIATE 'CREATE TABLE guarded AS SELECT try(?) AS id' USING 1 / 0"))
                    .isEqualTo(1);
        }
        assertThat(cluster.query("SELECT count(*), sum(id) FROM iceberg.keyed.loads"))
                .containsExactly(List.of(3L, 6L));
    }

    @Test
    void detachedQueriesOutliveTheirClientsAndTheLeaderAndStartWhenTheLimitIsRaised() throws Exception {
        String blockerId = submitQuery(ENDLESS_SQL);
        Await.until(() -> getSummary(blockerId).required("state").asString().equals("RUNNING"));

        client.finish(client.post("CREATE SCHEMA iceberg.night"));
        String writeId = submitQuery("CREATE TABLE iceberg.night.copy AS SELECT * FROM tpch.tiny.nation");
        RawClient etl = client.withUser("etl");
        String readId = getId(etl.poll(
                etl.withHeader("X-Trino-Session", "detached=true").post("SELECT l_comment FROM tpch.tiny.lineitem")));
        String attendedId = getId(etl.poll(etl.post("SELECT * FROM tpch.tiny.nation")));

        cluster.kill(cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER));
        Await.until(() -> getSummary(attendedId).has("errorName"));
        assertThat(getSummary(attendedId).required("errorName").asString()).isEqualTo("ABANDONED_QUERY");
        assertThat(getSummary(readId).required("state").asString()).isEqualTo("QUEUED");

        writeGroupLimit(3);
        assertThat(callProcedure("attach_query", writeId)).containsExactly(List.of(25L));
        assertThat(client.getStatus("POST", "/api/v1/queries/" + blockerId + "/cancel"))
                .isEqualTo(204);
        assertThatThrownBy(() -> callProcedure("attach_query", blockerId)).hasMessageContaining("canceled by alice");
        Await.until(() -> getSummary(readId).required("state").asString().equals("FINISHED"));

        String ordinaryId =
                getId(client.finish(client.post("SELECT count(*) FROM tpch.tiny.orders WHERE o_totalprice > 0")));
        awaitExpiry(ordinaryId);
        assertThat(callProcedure("attach_query", readId)).hasSize(60_175);
        assertThatThrownBy(() -> callProcedure("attach_query", ordinaryId)).hasMessageContaining("expired");
        JsonNode report = client.getJson("/api/v1/queries/" + ordinaryId);
        assertThat(report.requiredAt("/stages/0/plan").asString()).contains("orders");
        assertThat(report.requiredAt("/attempts/0/workerId").asString()).isEqualTo("c1-worker-1");
        assertThat(report.requiredAt("/statistics/processedRowCount").asLong()).isEqualTo(15_000);
    }

    @Test
    void reportsNothingAboutTheRowsThatAViewHides() {
        client.finish(client.post("CREATE SCHEMA iceberg.views"));
        client.finish(client.post(
                "CREATE VIEW iceberg.views.debtors AS SELECT s_acctbal FROM tpch.tiny.supplier WHERE s_acctbal < 0"));
        String sql = "SELECT * FROM iceberg.views.debtors ORDER BY 1";
        assertThat(client.finish(client.post(sql))
                        .requiredAt("/stats/processedRows")
                        .asLong())
                .isPositive();

        RawClient analyst = client.withUser("analyst");
        JsonNode response = analyst.finish(analyst.post(sql));
        assertThat(response.requiredAt("/stats/state").asString()).isEqualTo("FINISHED");
        for (String counter : List.of("processedRows", "processedBytes", "totalSplits", "peakMemoryBytes")) {
            assertThat(response.required("stats").required(counter).asLong())
                    .as(counter)
                    .isZero();
        }
        JsonNode report = analyst.getJson("/api/v1/queries/" + getId(response));
        assertThat(report.required("stages")).isEmpty();
        assertThat(report.required("attempts")).isEmpty();
        assertThat(report.requiredAt("/statistics/spooledBytes").asLong()).isZero();
    }

    @Test
    void anErrorInsideAViewQuotesNoHiddenValue() {
        client.finish(client.post("CREATE SCHEMA iceberg.failing"));
        client.finish(
                client.post(
                        "CREATE VIEW iceberg.failing.keys AS SELECT s_suppkey FROM tpch.tiny.supplier WHERE CAST(s_name AS integer) > 0"));
        String sql = "SELECT * FROM iceberg.failing.keys";
        assertThat(client.finish(client.post(sql)).toString()).contains("Supplier#");

        RawClient analyst = client.withUser("analyst");
        JsonNode response = analyst.finish(analyst.post(sql));
        for (JsonNode reply : List.of(response, analyst.getJson("/api/v1/queries/" + getId(response)))) {
            assertThat(reply.toString()).contains("INVALID_CAST_ARGUMENT").doesNotContain("Supplier#");
        }
    }

    @Test
    void aKilledQueryOfAViewKeepsTheMessage() {
        client.finish(client.post("CREATE SCHEMA iceberg.endless"));
        client.finish(client.post(
                "CREATE VIEW iceberg.endless.keys AS SELECT sum(o_custkey) AS total FROM tpch.sf1000.orders"));
        RawClient analyst = client.withUser("analyst");
        JsonNode running = analyst.poll(analyst.post("SELECT * FROM iceberg.endless.keys"));
        Await.until(() ->
                analyst.getJson("/api/v1/queries/" + getId(running)).toString().contains("\"RUNNING\""));

        analyst.finish(analyst.post("CALL system.runtime.kill_query('%s', 'Wrong month')".formatted(getId(running))));

        assertThat(analyst.finish(running).toString()).contains("ADMINISTRATIVELY_KILLED", "Wrong month");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyItsSubmitterStartsAQuery(boolean detached) throws SQLException {
        String queryId = getId(
                client.withHeader("X-Trino-Session", "detached=" + detached).post("CREATE SCHEMA iceberg.unstarted"));
        JsonNode last = client.finish(client.post("CALL system.runtime.attach_query('%s')".formatted(queryId)));

        assertThat(last.has("error")).isTrue();
        assertThat(cluster.query("SHOW SCHEMAS FROM iceberg")).doesNotContain(List.of("unstarted"));
    }

    private static RawClient connectToLeader() {
        int port = cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER)
                .readConfiguration()
                .get(NodeConfig.HTTP_PORT);
        return new RawClient(URI.create("http://127.0.0.1:" + port));
    }

    @Test
    void theLeaderReportsTheEffectOfAStatement() {
        RawClient leader = connectToLeader();
        RawClient expired = leader.withHeader(ProtocolHeaders.CREDENTIALS_EXPIRED, "true");

        assertThat(List.of(
                        "CREATE SCHEMA iceberg.effects",
                        "EXPLAIN ANALYZE CREATE TABLE iceberg.effects.copy AS SELECT * FROM tpch.tiny.region",
                        "EXPLAIN ANALYZE SELECT * FROM iceberg.effects.copy",
                        "SELECT * FROM iceberg.effects.copy",
                        "SHOW SCHEMAS FROM iceberg"))
                .extracting(sql -> {
                    JsonNode registration = leader.post(sql);
                    leader.finish(registration);
                    return expired.send("GET", RawClient.getNextPath(registration), "")
                            .headers()
                            .firstValue(ProtocolHeaders.EFFECT)
                            .orElseThrow();
                })
                .containsExactly("CHANGE", "CHANGE", "NONE", "NONE", "NONE");
    }

    @Test
    void aDetachedQueryThatWasCanceledInTheQueueNeverStarts() throws SQLException {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.withHeader("X-Trino-Session", "detached=true").post("CREATE SCHEMA iceberg.dequeued");
        int status = client.getStatus("DELETE", RawClient.getNextPath(queued));
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");

        assertThat(status).isEqualTo(204);
        assertThat(RawClient.getErrorName(client.finish(queued))).isEqualTo("USER_CANCELED");
        assertThat(cluster.query("SHOW SCHEMAS FROM iceberg")).doesNotContain(List.of("dequeued"));
    }

    @Test
    void theLeaderCancelsAStatementThatIsRegisteredAfterItsTombstone() throws SQLException {
        RawClient leader = connectToLeader().withHeader(ProtocolHeaders.CANCELLATION_KEYS, "other,key");
        assertThat(leader.sendForJson("POST", CoordinatorPaths.TOMBSTONES, "[\"key\"]"))
                .isEmpty();

        JsonNode last = leader.finish(leader.post("CREATE SCHEMA iceberg.canceled"));

        assertThat(RawClient.getErrorName(last)).isEqualTo("USER_CANCELED");
        assertThat(cluster.query("SHOW SCHEMAS FROM iceberg")).doesNotContain(List.of("canceled"));
    }

    @Test
    void aQueryIsNotLiveAfterItsLastRow() {
        JsonNode page = client.pollForRows(client.post("EXECUTE IMMEDIATE 'SELECT 1'"));

        assertThat(page.has("nextUri")).isTrue();
        assertThat(getSummary(getId(page)).required("delivering").asBoolean()).isFalse();
    }

    @Test
    void submissionReportsASyntaxError() {
        assertThatThrownBy(() -> callProcedure("attach_query", submitQuery("SELECT FROM")))
                .hasMessageContaining("line 1:8");
    }

    @Test
    @EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
    void pythonSubmitsAndAttaches() throws IOException, InterruptedException {
        try (ChildProcess python = ChildProcess.startPython(
                directory, "run_detached.py", Integer.toString(cluster.getUri().getPort()))) {
            python.awaitExit(0);
        }
    }

    @Test
    void accessRulesChangeWithoutARestart() throws IOException {
        RawClient bob = client.withUser("bob");
        String sql = "SELECT * FROM tpch.tiny.region";
        assertThat(bob.finish(bob.post(sql)).has("error")).isFalse();
        writeAccessRules("{\"user\": \"bob\", \"access\": \"none\"}, " + ALLOW_ALL);
        Await.until(() -> bob.finish(bob.post(sql)).has("error"));
        writeAccessRules(ALLOW_ALL);
        Await.until(() -> !bob.finish(bob.post(sql)).has("error"));
    }

    @Test
    void anAttachedClientGetsTheTypesOfItsOwnCapabilities() throws SQLException {
        String queryId = getId(client.finish(client.withUser("etl")
                .withHeader("X-Trino-Session", "detached=true")
                .post("SELECT TIMESTAMP '2027-01-08 01:02:03.123456'")));
        try (Connection connection = client.withUser("etl").connectJdbc();
                Statement statement = connection.createStatement()) {
            statement.execute("CALL system.runtime.attach_query('%s')".formatted(queryId));
            assertThat(statement.getResultSet().getMetaData().getColumnTypeName(1))
                    .isEqualTo("timestamp(6)");
        }
    }

    @Test
    void aKeyThatJdbcCannotSendIsRefusedAndTheConnectionStaysUsable() throws SQLException {
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.execute("SET SESSION idempotency_key = 'Zürich'"))
                    .hasMessageContaining("only ASCII");
            assertThat(statement.execute("SELECT 1")).isTrue();
        }
    }

    @Test
    void aSchemaThatJdbcCannotSendIsRefusedAndTheConnectionStaysUsable() throws SQLException {
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            connection.setClientInfo("ApplicationName", "reports");
            statement.execute("CREATE SCHEMA iceberg.\"café\"");
            assertThatThrownBy(() -> statement.execute("USE iceberg.\"café\"")).hasMessageContaining("only ASCII");
            assertThat(statement.execute("SELECT 1")).isTrue();
        }
    }

    @Test
    void attachDoesNotReportAFinishedQueryAsRunning() throws SQLException {
        String queryId = submitQuery("SELECT 1");
        Await.until(() -> getSummary(queryId).required("state").asString().equals("FINISHED"));

        JsonNode response = client.poll(client.post("CALL system.runtime.attach_query('%s')".formatted(queryId)));

        assertThat(response.requiredAt("/stats/state").asString()).isEqualTo("FINISHED");
        client.finish(response);
    }
}
