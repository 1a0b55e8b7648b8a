package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getNextPath;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import dev.bobbin.cli.sql.QueryListener;
import dev.bobbin.cli.sql.SqlSession;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import io.trino.client.Column;
import io.trino.client.QueryStatusInfo;
import io.trino.jdbc.QueryStats;
import io.trino.jdbc.TrinoConnection;
import io.trino.jdbc.TrinoStatement;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import okhttp3.OkHttpClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The protocol through a gateway and a coordinator's HTTP server, with raw requests and with the JDBC driver. */
class ClientProtocolTest {
    @AutoClose
    private static ScriptedDeployment deployment;

    private static RawClient client;

    @BeforeAll
    static void startDeployment(@TempDir Path directory) {
        deployment = new ScriptedDeployment(directory, 1, Map.of("http.max-body-size", "64KB"));
        client = deployment.startReadyGateway("gateway");
    }

    @Test
    void startsQueryOnFirstPollAndEndsWithAResponseWithoutRows() {
        JsonNode registered = client.post("pages 1");
        assertThat(deployment.getQuery(registered).started).isFalse();
        JsonNode page = client.poll(registered);
        assertThat(page.required("data")).hasSize(100);
        JsonNode last = client.poll(page);
        assertThat(last.has("nextUri")).isFalse();
        assertThat(last.has("data")).isFalse();
        assertThat(last.requiredAt("/stats/state").asString()).isEqualTo("FINISHED");
    }

    @Test
    void shellRunsAStatementWithNamesBeyondAscii() {
        SqlSession shell = new SqlSession(
                new OkHttpClient(),
                SqlSession.createSessionBuilder(client.server(), "José")
                        .catalog("files")
                        .schema("zürich")
                        .build(),
                Map.of());

        QueryListener listener = new QueryListener() {
            @Override
            public void onProgress(QueryStatusInfo status) {}

            @Override
            public void onRow(List<Column> columns, List<Object> row) {}
        };

        QueryId queryId = new QueryId(shell.execute("CALL", listener).getId());

        assertThat(deployment.clusters.getFirst().queries.get(queryId).session)
                .extracting(Session::user, Session::schema)
                .containsExactly("José", "zürich");
    }

    @Test
    void returnsIdenticalRowsForRepeatedToken() {
        JsonNode first = client.poll(client.post("pages 3"));
        JsonNode second = client.poll(first);
        client.finish(second);
        assertThat(second.requiredAt("/data/0/1").asInt()).isEqualTo(100);
        assertThat(client.poll(first)).isEqualTo(second);
    }

    @Test
    void sendsColumnsWithoutDataForEmptyResult() {
        JsonNode last = client.finish(client.post("pages 0"));
        assertThat(last.required("columns")).hasSize(2);
        assertThat(last.has("data")).isFalse();
    }

    @Test
    void refusesSqlInAnotherEncoding() throws IOException, InterruptedException {
        HttpResponse<String> response = client.http()
                .send(
                        HttpRequest.newBuilder(client.server().resolve("/v1/statement"))
                                .header("X-Trino-User", "alice")
                                .POST(HttpRequest.BodyPublishers.ofString("SELECT 'é'", ISO_8859_1))
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains("not valid UTF-8");
    }

    @Test
    void refusesAlteredUrls() {
        String path = getNextPath(client.post("pages 3"));
        assertThat(client.getStatus("GET", path.replaceFirst("/0$", "/1"))).isEqualTo(404);
        assertThat(client.getStatus("GET", path.replaceFirst("/0$", "/x"))).isEqualTo(404);
        assertThat(client.getStatus("DELETE", path.replaceFirst("/\\w+/0$", "/guess/0")))
                .isEqualTo(404);
        assertThat(client.getStatus("GET", path.replace("_c1/", "_c9/"))).isEqualTo(404);
        assertThat(client.getStatus("GET", path.replace("_120000_", "_130000_")))
                .isEqualTo(404);
    }

    @Test
    void doesNotStartQueryOnHeartbeat() {
        JsonNode registered = client.post("wait");
        assertThat(client.getStatus("HEAD", getNextPath(registered))).isEqualTo(200);
        assertThat(deployment.getQuery(registered).started).isFalse();
    }

    @Test
    void cancelsQuery() {
        JsonNode running = client.poll(client.post("wait"));
        assertThat(client.getStatus("DELETE", getNextPath(running))).isEqualTo(204);
        assertThat(getErrorName(client.poll(running))).isEqualTo("USER_CANCELED");
    }

    @Test
    void parsesSessionHeaders() {
        String longSql = "SELECT 'é, =' -- " + "x".repeat(300_000);
        Session session = deployment.getQuery(
                        client.withHeader("X-Trino-Session", "execution_policy=1%2C2, query_priority=")
                                .withHeader("X-Trino-Prepared-Statement", "s1=" + URLEncoder.encode(longSql, UTF_8))
                                .withHeader("X-Trino-Transaction-Id", "NONE")
                                .withHeader("X-Trino-Time-Zone", "Asia/Kolkata")
                                .withHeader("X-Trino-Client-Tags", "etl,night")
                                .post("pages 1"))
                .session;
        assertThat(session.properties()).isEqualTo(Map.of("execution_policy", "1,2", "query_priority", ""));
        assertThat(session.preparedStatements()).isEqualTo(Map.of("s1", longSql));
        assertThat(session.transactionId()).isNull();
        assertThat(session.timeZone()).isEqualTo("Asia/Kolkata");
        assertThat(session.clientTags()).containsExactly("etl", "night");
    }

    @Test
    void warnsOfIgnoredSessionProperties() throws SQLException {
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            connection.unwrap(TrinoConnection.class).setSessionProperty("hive.compression_codec", "ZSTD");
            statement.execute("ALTER TABLE t EXECUTE expire_snapshots");
            assertThat(Streams.stream(statement.getWarnings()).map(Throwable::getMessage))
                    .anyMatch(message -> message.endsWith("no effect in Bobbin: hive.compression_codec"));
        }
    }

    @Test
    void refusesUnknownAndInvalidSessionProperties() {
        for (String entry : List.of(
                "query_max_cpu_time=1",
                "hive.statistics_enable=true",
                "hive.timestamp_precision=SECONDS",
                "query_max_runtime=1s",
                "QUERY_MAX_RUN_TIME=1s",
                "query_max_run_time=soon",
                "max_recursion_depth=-1",
                "hive.insert_existing_partitions_behavior=OVERWRITE")) {
            assertThat(getErrorName(client.withHeader("X-Trino-Session", entry).post("pages 1")))
                    .as(entry)
                    .isEqualTo("INVALID_SESSION_PROPERTY");
        }
    }

    @Test
    void sendsTheStatisticsThatConnectorXRequiresInEveryResponse() {
        JsonNode registered = client.post("pages 1");
        JsonNode refused = client.withHeader("X-Trino-Session", "unknown=1").post("pages 1");
        for (JsonNode response : List.of(registered, client.finish(registered), refused)) {
            assertThat(response.required("stats").propertyNames())
                    .contains(
                            "state",
                            "queued",
                            "scheduled",
                            "nodes",
                            "totalSplits",
                            "queuedSplits",
                            "runningSplits",
                            "completedSplits")
                    .contains("cpuTimeMillis", "wallTimeMillis", "queuedTimeMillis", "elapsedTimeMillis")
                    .contains("processedRows", "processedBytes", "peakMemoryBytes", "spilledBytes");
        }
    }

    @Test
    void refusesMalformedRequests() {
        assertThat(client.withHeader("X-Trino-Time-Zone", "Mars/Olympus")
                        .post("pages 1")
                        .toString())
                .contains("NOT_SUPPORTED", "Mars/Olympus");
        assertThat(client.withHeader("X-Trino-Session", "a=%zz").post("pages 1").toString())
                .contains("USER_ERROR", "X-Trino-Session");
        assertThat(new RawClient(client.http(), client.server(), Map.of())
                        .post("pages 1")
                        .toString())
                .contains("X-Trino-User is required");
        assertThat(client.send("POST", "/v1/statement", "x".repeat(66_000)).body())
                .contains("http.max-body-size");
        assertThat(client.getStatus("PUT", "/v1/statement")).isEqualTo(405);
    }

    @Test
    void pagesAndReportsProgressThroughJdbc() throws SQLException {
        try (Connection connection = client.connectJdbc();
                TrinoStatement statement = connection.createStatement().unwrap(TrinoStatement.class)) {
            List<QueryStats> progress = new CopyOnWriteArrayList<>();
            statement.setProgressMonitor(progress::add);
            assertThat(ScriptedResults.readRows(statement.executeQuery("pages 20")))
                    .isEqualTo(2000);
            assertThat(progress.getLast().getCompletedSplits()).isEqualTo(8);
            assertThat(connection.getMetaData().getDatabaseMajorVersion()).isEqualTo(483);
        }
    }

    @Test
    void reportsErrorWithCodeAndLocation() throws SQLException {
        assertThat(client.finish(client.post("fail"))
                        .requiredAt("/error/errorLocation")
                        .toString())
                .isEqualTo("{\"lineNumber\":2,\"columnNumber\":7}");
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            assertThatThrownBy(() -> statement.executeQuery("fail"))
                    .hasMessageContaining("line 2:7")
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            e -> assertThat(e.getErrorCode()).isEqualTo(1));
        }
    }

    @Test
    void appliesSessionUpdateThroughJdbc() throws SQLException {
        try (TrinoConnection connection = client.connectJdbc().unwrap(TrinoConnection.class);
                Statement statement = connection.createStatement()) {
            assertThat(statement.execute("USE files.freight")).isFalse();
            assertThat(connection.getCatalog() + "." + connection.getSchema()).isEqualTo("files.freight");
        }
    }

    @Test
    void reportsWarningsThroughJdbc() throws SQLException {
        try (Connection connection = client.connectJdbc();
                Statement statement = connection.createStatement()) {
            assertThat(statement.execute("ALTER TABLE t EXECUTE expire_snapshots"))
                    .isFalse();
            assertThat(statement.getWarnings().getMessage()).isEqualTo("Kept 1 of the files");
        }
    }
}
