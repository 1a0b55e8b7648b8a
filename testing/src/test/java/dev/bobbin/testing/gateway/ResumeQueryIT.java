package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.testing.HeldQuery;
import dev.bobbin.testing.ProcessCluster;
import io.trino.jdbc.TrinoConnection;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import tools.jackson.databind.JsonNode;

/** Fails held queries by a time limit, and resumes them through JDBC and the web UI. */
class ResumeQueryIT {
    private static final String SUMS =
            "SELECT l_partkey % 500 AS k, sum(sqrt(l_extendedprice)) AS s FROM tpch.\"sf0.1\".lineitem GROUP BY 1";

    @TempDir
    private static Path directory;

    @AutoClose
    private static ProcessCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {

        setRowFilter("region", "true");
        cluster = ProcessCluster.start(
                directory.resolve("state"),
                "--workers=2",
                "--spool-nodes=2",
                HeldQuery.createHoldOption(directory),
                "--set=query.resume-min-task-time=0s",
                "--set=security.access-rules-file=" + directory.resolve("rules.json"));

        execute("CREATE SCHEMA iceberg.s");
    }

    @Test
    void resumedReadHasTheSameBitsAndTimeAfterAFailover() throws IOException, SQLException {
        List<List<Object>> expectedRows = cluster.query(SUMS + " ORDER BY 1");
        String failedId = failQuery("SELECT *, to_unixtime(now()) FROM (" + SUMS + ") ORDER BY 1");
        double failureEpochSeconds = System.currentTimeMillis() / 1000.0;
        cluster.kill(cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER));

        List<List<Object>> rows = cluster.query(formatCall(failedId));

        assertThat(rows).extracting(row -> row.subList(0, 2)).isEqualTo(expectedRows);
        assertThat((Double) rows.getFirst().getLast()).isLessThan(failureEpochSeconds);
    }

    @Test
    void resumedWriteCommitsOnce() throws IOException, SQLException {
        execute("CREATE TABLE iceberg.s.sums (k bigint, s double)");
        String failedId = failQuery("INSERT INTO iceberg.s.sums " + SUMS);

        assertThat(execute(formatCall(failedId))).isEqualTo(500);

        assertThatThrownBy(() -> execute(formatCall(failedId))).hasMessageContaining("it was resumed as query");
        assertThat(cluster.query("SELECT count(*) FROM iceberg.s.sums")).containsExactly(List.of(500L));
    }

    @Test
    void resumeOfAWriteIsRefusedInATransactionAndUnderAnotherKey() throws IOException, SQLException {
        execute("CREATE TABLE iceberg.s.guarded (k bigint, s double)");
        String call = formatCall(failQuery("INSERT INTO iceberg.s.guarded " + SUMS));

        try (Connection connection = cluster.connect("system", "runtime");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> statement.executeLargeUpdate(call)).hasMessageContaining("only with autocommit");
        }
        assertThatThrownBy(() -> execute(call, Map.of("idempotency_key", "load")))
                .hasMessageContaining("under the idempotency_key 'load'");

        assertThat(execute(call)).isEqualTo(500);
    }

    @Test
    void resumeReturnsTheResultOfARepetitionUnderItsKey() throws IOException, SQLException {
        Map<String, String> key = Map.of("idempotency_key", "creation");
        String sql = "CREATE TABLE iceberg.s.keyed AS " + SUMS;
        String failedId = failQuery(sql, key);
        execute(sql, key);

        assertThat(execute(formatCall(failedId))).isEqualTo(500);
        assertThatThrownBy(() -> execute(formatCall(failedId))).hasMessageContaining("it was resumed as query");
        assertThat(cluster.query("SELECT count(*) FROM iceberg.s.keyed")).containsExactly(List.of(500L));
    }

    @Test
    void cancelOfTheFirstRunIsRefusedWithTheIdOfItsResume() throws IOException {
        RawClient client = new RawClient(cluster.getUri());
        Path holdFile = Files.writeString(directory.resolve("hold"), "");
        JsonNode first;
        try {
            first = submitUntilResumable(client);
        } finally {
            Files.delete(holdFile);
        }
        JsonNode resumed = client.finish(client.post(formatCall(RawClient.getId(first))));

        HttpResponse<String> cancel = client.send("DELETE", RawClient.getNextPath(first), "");

        assertThat(cancel.statusCode()).isEqualTo(409);
        assertThat(cancel.body()).contains("it was resumed as query " + RawClient.getId(resumed));
    }

    /** A resume that is still queued would otherwise run after the cancel was confirmed. */
    @Test
    void confirmedCancelOfAFailedQueryReleasesItsCheckpoint() throws IOException, SQLException {
        String failedId = failQuery(SUMS);

        HttpResponse<String> cancel =
                new RawClient(cluster.getUri()).send("POST", "/api/v1/queries/" + failedId + "/cancel", "");

        assertThat(cancel.statusCode()).isEqualTo(204);
        assertThatThrownBy(() -> cluster.query(formatCall(failedId))).hasMessageContaining("it was killed");
    }

    @Test
    void changedViewRefusesTheResumeAndKeepsTheCheckpoint() throws IOException, SQLException {
        execute("CREATE VIEW iceberg.s.v AS " + SUMS);
        String failedId = failQuery("TABLE iceberg.s.v");

        execute("CREATE OR REPLACE VIEW iceberg.s.v AS " + SUMS + " HAVING l_partkey % 500 = 1");
        assertThatThrownBy(() -> cluster.query(formatCall(failedId))).hasMessageContaining("Access Denied");

        execute("CREATE OR REPLACE VIEW iceberg.s.v AS " + SUMS);
        assertThat(cluster.query("CALL system.resume_query('" + failedId + "')"))
                .hasSize(500);
    }

    @Test
    void changedRowFilterRefusesTheResume() throws IOException, SQLException {
        String failedId = failQuery("SELECT o_orderdate, count(*) FROM tpch.sf1.orders GROUP BY 1");

        setRowFilter("orders", "missing_column");
        ProcessCluster.waitUntil(
                "the invalid filter", () -> catchThrowable(() -> cluster.query("TABLE tpch.tiny.orders")) != null);
        setRowFilter("orders", "o_orderkey < 10");
        ProcessCluster.waitUntil(
                "the new filter", () -> catchThrowable(() -> cluster.query("TABLE tpch.tiny.orders")) == null);

        assertThatThrownBy(() -> cluster.query(formatCall(failedId)))
                .hasMessageContaining("has changed since it was planned");
    }

    @Test
    void revokedEntitlementRefusesTheResume() throws IOException, SQLException {
        execute("CREATE TABLE iceberg.s.entitlements AS SELECT * FROM (VALUES 1, 2) t (nation)");
        execute("CREATE VIEW iceberg.s.nations AS TABLE iceberg.s.entitlements");
        String sql = "SELECT * FROM (" + SUMS + ") WHERE k IN (SELECT c_nationkey FROM tpch.tiny.customer)";
        assertThat(cluster.query(formatCall(failQuery(sql)))).hasSize(2);
        String failedId = failQuery(sql);

        execute("DELETE FROM iceberg.s.entitlements WHERE nation = 2");

        assertThatThrownBy(() -> cluster.query(formatCall(failedId)))
                .hasMessageContaining("has changed since it was planned");
    }

    @Test
    void ruleThatReadsATableWithoutSnapshotsRefusesTheResume() throws IOException, SQLException {
        String failedId = failQuery("SELECT * FROM (" + SUMS + ") WHERE k IN (SELECT p_size FROM tpch.tiny.part)");

        assertThatThrownBy(() -> cluster.query(formatCall(failedId))).hasMessageContaining("a table without snapshots");
    }

    @Test
    @EnabledIfSystemProperty(named = "chromedriver.executable", matches = ".+")
    void buttonResumesTheQueryAndOpensItsPage() throws IOException, SQLException {
        String failedId = failQuery(SUMS);
        ChromeDriver browser = WebUiIT.startBrowser();
        try {
            browser.get(cluster.getUri() + "/ui/query.html?" + failedId);
            Await.until(() -> browser.findElement(By.id("resume")).isDisplayed());
            browser.findElement(By.id("resume")).click();
            Await.until(() -> !browser.getCurrentUrl().endsWith(failedId));

            String resumedId = URI.create(browser.getCurrentUrl()).getQuery();
            assertThat(cluster.query("CALL system.runtime.attach_query('" + resumedId + "')"))
                    .hasSize(500);
        } finally {
            browser.quit();
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "chromedriver.executable", matches = ".+")
    void pagesShowThatAFailedWriteWasResumedAndCommitted() throws IOException, SQLException {
        execute("CREATE TABLE iceberg.s.shown (k bigint, s double)");
        String failedId = failQuery("INSERT INTO iceberg.s.shown " + SUMS);
        RawClient client = new RawClient(cluster.getUri());
        ChromeDriver browser = WebUiIT.startBrowser();
        try {
            browser.get(cluster.getUri() + "/ui/query.html?" + failedId);
            Await.until(() -> browser.findElement(By.id("resume")).isDisplayed());
            String user = client.getJson("/api/v1/queries/" + failedId)
                    .at("/summary/user")
                    .asString();
            String resumedId =
                    RawClient.getId(client.finish(client.withUser(user).post(formatCall(failedId))));
            assertThatThrownBy(() -> execute(formatCall(failedId))).hasMessageContaining("it was resumed as query");
            String outcome = "Resumed as " + resumedId + " FINISHED";

            awaitText(browser, outcome);
            browser.get(cluster.getUri() + "/ui/queries.html?text=insert+into+iceberg.s.shown");
            awaitText(browser, outcome);
            browser.findElement(By.linkText(resumedId)).click();
            awaitText(browser, "Resumes " + failedId);
            awaitText(browser, "INSERT INTO iceberg.s.shown");
            awaitText(browser, "Rows changed 500");
        } finally {
            browser.quit();
        }
    }

    @Test
    void expiredCheckpointIsNotOfferedAndRefusesTheResume(@TempDir Path expiryDirectory) throws IOException {
        Files.createFile(expiryDirectory.resolve("hold"));
        try (ProcessCluster expiring = ProcessCluster.start(
                expiryDirectory.resolve("state"),
                "--workers=1",
                "--spool-nodes=2",
                HeldQuery.createHoldOption(expiryDirectory),
                "--set=query.resume-min-task-time=0s",
                "--set=query.resume-retention=3s")) {
            RawClient client = new RawClient(expiring.getUri());
            String failedId = RawClient.getId(submitUntilResumable(client));
            String reportPath = "/api/v1/queries/" + failedId;

            Await.until(() -> !client.getJson(reportPath).required("resumable").asBoolean());

            JsonNode refusal = client.finish(client.post(formatCall(failedId)));
            assertThat(RawClient.getErrorName(refusal)).isEqualTo("QUERY_NOT_RESUMABLE");
            Await.until(() -> client.getJson("/api/v1/queries?state=FAILED&text=resume_query")
                            .size()
                    == 1);
            assertThat(client.getJson(reportPath).propertyNames()).doesNotContain("latestRun", "successorId");
            Await.until(() -> client.getJson("/api/v1/clusters/c1/status")
                            .required("spoolUsedBytes")
                            .asLong()
                    == 0);
        }
    }

    /** Like {@link #failQuery}, while the hold file exists. Returns the response to the POST. */
    private static JsonNode submitUntilResumable(RawClient client) {
        for (int limitSeconds = 1; limitSeconds <= 64; limitSeconds *= 2) {
            JsonNode submitted = client.withHeader("X-Trino-Session", "query_max_run_time=" + limitSeconds + "s")
                    .post(SUMS);
            if (client.finish(submitted).toString().contains("resume_query")) {
                return submitted;
            }
        }
        throw new AssertionError("The query saved no task");
    }

    private static void awaitText(ChromeDriver browser, String text) {
        Await.until(() -> ((String) browser.executeScript("return document.body?.innerText ?? ''"))
                .replaceAll("\\s+", " ")
                .contains(text));
    }

    private static String failQuery(String sql) throws IOException, SQLException {
        return failQuery(sql, Map.of());
    }

    /** Holds the query's second stage until a time limit, which doubles until the query has saved a task. Returns the query's ID. */
    private static String failQuery(String sql, Map<String, String> properties) throws IOException, SQLException {
        Path holdFile = Files.writeString(directory.resolve("hold"), "");
        try (Connection connection = cluster.connect("system", "runtime");
                Statement statement = connection.createStatement()) {
            properties.forEach(connection.unwrap(TrinoConnection.class)::setSessionProperty);
            for (int limitSeconds = 1; limitSeconds <= 64; limitSeconds *= 2) {
                connection.unwrap(TrinoConnection.class).setSessionProperty("query_max_run_time", limitSeconds + "s");
                Throwable failure = catchThrowable(() -> ProcessCluster.readRows(statement.executeQuery(sql)));
                assertThat(failure).hasMessageContaining("time limit");
                Matcher call = Pattern.compile("resume_query\\('(\\w+)'\\)").matcher(failure.getMessage());
                if (call.find()) {
                    return call.group(1);
                }
            }
            throw new AssertionError("The query saved no task: " + sql);
        } finally {
            Files.delete(holdFile);
        }
    }

    private static void setRowFilter(String table, String filter) throws IOException {
        Files.writeString(directory.resolve("rules.json"), """
            {"rules": [{"table": "%s", "access": "read", "filter": "%s"},
                       {"table": "customer", "access": "read", "filter": "c_nationkey IN (TABLE iceberg.s.nations)"},
                       {"table": "part", "access": "read", "filter": "p_size IN (SELECT n_nationkey FROM nation)"},
                       {"access": "write"}]}""".formatted(table, filter));
    }

    private static String formatCall(String queryId) {
        return "CALL system.runtime.resume_query('" + queryId + "')";
    }

    private static long execute(String sql) throws SQLException {
        return execute(sql, Map.of());
    }

    private static long execute(String sql, Map<String, String> properties) throws SQLException {
        try (Connection connection = cluster.connect("system", "runtime");
                Statement statement = connection.createStatement()) {
            properties.forEach(connection.unwrap(TrinoConnection.class)::setSessionProperty);
            return statement.executeLargeUpdate(sql);
        }
    }
}
