package dev.bobbin.testing.cluster;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static dev.bobbin.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.testing.ClusterObserver;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.ChildProcess;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stops commits of real processes at breakpoints, and kills or pauses the leader there.  */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TableCommitIT {
    private static final String BEFORE = "before-commit";
    private static final String DURING = "during-commit";
    private static final String AFTER = "after-commit";
    private static final String SECOND_CLUSTER = "c2";
    private static final String ROWS = "SELECT n_nationkey AS id, n_regionkey AS region FROM tpch.tiny.nation";
    private static final long ROW_COUNT = 25;
    private static final long FILE_COUNT = 5;

    /** A commit that waits at a breakpoint until {@code claim} is deleted. */
    private record StoppedCommit(String point, String table, LocalNode leader, Path claim, Future<Long> result) {}

    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private Path directory;
    private ProcessCluster cluster;
    private ClusterObserver observer;
    private int tableCount;
    private String table;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        cluster = ProcessCluster.start(
                directory.resolve("state"),
                "--clusters=2",
                "--workers=1",
                "--spool-nodes=2",
                // No slow heartbeat may move the leadership while a commit is stopped.
                "--set=coordinator.election-timeout=3s",
                "--set=query.clean-up-delay=1s",
                "--set=fault-injection.commit-breakpoint-directory=" + directory);
        observer = new ClusterObserver(cluster, FIRST_CLUSTER);
        putJson("/api/v1/clusters/c2", "{\"routingGroup\": \"second\"}");
        putJson("/api/v1/routing-rules", "{\"rules\": [{\"user\": \"c2\", \"group\": \"second\"}]}");
        executeUpdate("CREATE SCHEMA s");
    }

    @BeforeEach
    void prepareTest() throws SQLException {
        observer.awaitHealthy();
        table = createTable();
    }

    @AfterAll
    void stopCluster() {
        clients.shutdownNow();
        try (ProcessCluster _ = cluster;
                ClusterObserver _ = observer) {
            // Closes the resources that were started.
        }
    }

    @Test
    void writeThatAnEarlierRunCommittedCannotBeKilled() throws Exception {
        assertRepetitionCannotBeKilled(getInsert(table));
    }

    @Test
    void analyzedWriteThatAnEarlierRunCommittedCannotBeKilled() throws Exception {
        assertRepetitionCannotBeKilled("EXPLAIN ANALYZE " + getInsert(table));
    }

    private void assertRepetitionCannotBeKilled(String writeSql) throws Exception {
        String sql = writeSql + " -- repeated";
        try (Connection connection = connect(FIRST_CLUSTER);
                Statement statement = connection.createStatement()) {
            statement.execute("SET SESSION idempotency_key = 'once'");
            statement.execute(writeSql);
            statement.execute(sql);
        }
        String selection = " FROM system.runtime.queries WHERE query = '%s'".formatted(sql);
        String kill = "CALL system.runtime.kill_query('%s')".formatted(queryValue("SELECT query_id" + selection));

        assertThatThrownBy(() -> executeUpdate(kill)).hasMessageContaining("cannot be killed");
        assertThat(queryValue("SELECT state" + selection)).isEqualTo("FINISHED");
    }

    @Test
    void statementsSurviveALeaderThatIsKilledAtEachPoint() throws Exception {
        List<StoppedCommit> inserts = stopInserts();
        StoppedCommit create = stopCommit(AFTER, table, () -> executeUpdate("CREATE SCHEMA " + table));
        cluster.kill(create.leader());

        assertThat(create.result().get()).isZero();
        Files.delete(create.claim());
        for (StoppedCommit insert : inserts) {
            assertThat(insert.result().get()).isEqualTo(ROW_COUNT);
            Files.delete(insert.claim());
            assertInsertedOnce(insert.table());
        }
        cluster.restart(create.leader());
    }

    /** The resumed leader must neither insert again, nor recreate a dropped table, nor drop a newer one. */
    @Test
    void leaderThatIsPausedAtEachPointChangesNothingWhenItResumes() throws Exception {
        String created = table + "_created";
        List<StoppedCommit> inserts = stopInserts();
        StoppedCommit create =
                stopCommit(DURING, created, () -> executeUpdate("CREATE TABLE %s AS %s".formatted(created, ROWS)));
        StoppedCommit drop = stopCommit(DURING, table, () -> executeUpdate("DROP TABLE " + table));
        cluster.pause(drop.leader());
        for (StoppedCommit insert : inserts) {
            assertThat(insert.result().get()).isEqualTo(ROW_COUNT);
        }
        assertThat(create.result().get()).isEqualTo(ROW_COUNT);
        assertThat(drop.result().get()).isZero();
        executeUpdate("DROP TABLE " + created);
        executeUpdate("CREATE TABLE %s AS %s".formatted(table, ROWS));

        cluster.resume(drop.leader());
        for (StoppedCommit commit : Iterables.concat(inserts, List.of(create, drop))) {
            finishCatalogCall(commit);
        }

        for (StoppedCommit insert : inserts) {
            assertInsertedOnce(insert.table());
        }
        assertThat(query("SHOW TABLES LIKE '%s'".formatted(created))).isEmpty();
        assertRows(table, 1);
    }

    @Test
    void cancelStopsACommitOnlyBeforeItsPermit() throws Exception {
        assertThat(killInsertAt(BEFORE)).isEqualTo("FAILED");
        assertThat(killInsertAt(DURING)).isEqualTo("FINISHED");

        assertInsertedOnce(table);
    }

    @Test
    void insertThatLosesTheSwapToAnotherClusterCommitsToo() throws Exception {
        StoppedCommit commit = stopCommit(DURING, table, () -> executeUpdate(getInsert(table)));
        List<Future<Long>> inserts = new ArrayList<>(List.of(commit.result()));
        assertThat(executeUpdate(SECOND_CLUSTER, getInsert(table))).isEqualTo(ROW_COUNT);
        assertRows(table, 1);
        Files.delete(commit.claim());
        for (int i = 0; i < 8; i++) {
            String clusterId = i % 2 == 0 ? FIRST_CLUSTER : SECOND_CLUSTER;
            inserts.add(clients.submit(() -> executeUpdate(clusterId, getInsert(table))));
        }
        for (Future<Long> insert : inserts) {
            assertThat(insert.get()).isEqualTo(ROW_COUNT);
        }
        assertRows(table, 10);
    }

    @Test
    void writeInATransactionIsRefused() throws Exception {
        try (Connection connection = connect(FIRST_CLUSTER);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> statement.executeUpdate(getInsert(table))).hasMessageContaining("autocommit");
        }
        assertThat(query("TABLE iceberg.s." + table)).isEmpty();
    }

    @Test
    void explainAnalyzeCommitsAndReportsTheStages() throws Exception {
        assertThat(queryValue("EXPLAIN ANALYZE " + getInsert(table))).contains("TableWrite iceberg.s." + table);
        assertRows(table, 1);
    }

    /** Stops an INSERT of each client at each point. Each has its own table, since a leader serializes a table's commits. */
    private List<StoppedCommit> stopInserts() throws Exception {
        List<StoppedCommit> commits = new ArrayList<>();
        for (String point : List.of(BEFORE, DURING, AFTER)) {
            String jdbcTable = createTable();
            commits.add(stopCommit(point, jdbcTable, () -> executeUpdate(getInsert(jdbcTable))));
            if (!System.getProperty(ChildProcess.PYTHON_PROPERTY, "").isEmpty()) {
                String pythonTable = createTable();
                commits.add(stopCommit(point, pythonTable, () -> executeWithPython(getInsert(pythonTable))));
            }
        }
        return commits;
    }

    private String createTable() throws SQLException {
        String name = "t" + tableCount++;
        executeUpdate(
                "CREATE TABLE %s (id bigint, region bigint) WITH (partitioning = ARRAY['region'])".formatted(name));
        return name;
    }

    private void assertInsertedOnce(String name) throws SQLException {
        assertRows(name, 1);
        waitUntil("only the committed files of " + name + " are left", () -> countDataFiles(name) == FILE_COUNT);
    }

    private StoppedCommit stopCommit(String point, String name, Callable<Long> statement) throws IOException {
        List<Path> earlierClaims = listClaims(point);
        Files.createFile(directory.resolve(point));
        Future<Long> result = clients.submit(statement);
        Path claim = awaitClaim(point, earlierClaims);
        String nodeId =
                Splitter.on('.').splitToList(claim.getFileName().toString()).get(1);
        return new StoppedCommit(point, name, cluster.getNode(nodeId), claim, result);
    }

    private Path awaitClaim(String point, List<Path> earlierClaims) throws IOException {
        waitUntil("a commit reaches " + point, () -> Files.notExists(directory.resolve(point)));
        List<Path> claims = new ArrayList<>(listClaims(point));
        claims.removeAll(earlierClaims);
        return Iterables.getOnlyElement(claims);
    }

    /** Returns when the commit's call of the catalog has returned, which the last breakpoint shows. */
    private void finishCatalogCall(StoppedCommit commit) throws IOException {
        if (commit.point().equals(AFTER)) {
            Files.delete(commit.claim());
            return;
        }
        List<Path> earlierClaims = listClaims(AFTER);
        Files.createFile(directory.resolve(AFTER));
        Files.delete(commit.claim());
        Files.delete(awaitClaim(AFTER, earlierClaims));
    }

    /** Returns the insert's final state. */
    private String killInsertAt(String point) throws Exception {
        String sql = getInsert(table) + " -- killed " + point;
        StoppedCommit commit = stopCommit(point, table, () -> executeUpdate(sql));
        String selection = " FROM system.runtime.queries WHERE query = '%s'".formatted(sql);
        String queryId = queryValue("SELECT query_id" + selection);
        String kill = "CALL system.runtime.kill_query('%s', 'test')".formatted(queryId);
        Throwable refusal = catchThrowable(() -> executeUpdate(kill));
        Files.delete(commit.claim());
        waitUntil("the insert ends", commit.result()::isDone);
        String state = queryValue("SELECT state" + selection);
        assertThat(commit.result().state())
                .isEqualTo(state.equals("FINISHED") ? Future.State.SUCCESS : Future.State.FAILED);
        if (state.equals("FINISHED")) {
            assertThat(refusal).hasMessageContaining("cannot be killed");
            assertThatThrownBy(() -> executeUpdate(kill)).hasMessageContaining("cannot be killed");
        } else {
            assertThat(refusal).isNull();
        }
        return state;
    }

    private List<Path> listClaims(String point) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith(point + "."))
                    .toList();
        }
    }

    /** Unlike {@link Files#walk}, the traversal tolerates the deletions of a clean-up in progress. */
    private long countDataFiles(String name) {
        return Streams.stream(com.google.common.io.Files.fileTraverser()
                        .breadthFirst(directory.resolve("state/warehouse").toFile()))
                .map(File::getPath)
                .filter(file -> file.contains("/" + name + "-") && file.endsWith(".parquet"))
                .count();
    }

    private void assertRows(String name, long copyCount) throws SQLException {
        assertThat(query(
                        "SELECT copies, count(*) FROM (SELECT count(*) AS copies FROM iceberg.s.%s GROUP BY id) GROUP BY 1"
                                .formatted(name)))
                .containsExactly(List.of(copyCount, ROW_COUNT));
    }

    private static String getInsert(String name) {
        return "INSERT INTO iceberg.s.%s %s".formatted(name, ROWS);
    }

    private long executeUpdate(String sql) throws SQLException {
        return executeUpdate(FIRST_CLUSTER, sql);
    }

    private long executeUpdate(String clusterId, String sql) throws SQLException {
        try (Connection connection = connect(clusterId);
                Statement statement = connection.createStatement()) {
            return statement.executeLargeUpdate(sql);
        }
    }

    private String queryValue(String sql) throws SQLException {
        return (String) query(sql).getFirst().getFirst();
    }

    private List<List<Object>> query(String sql) throws SQLException {
        try (Connection connection = connect(FIRST_CLUSTER);
                Statement statement = connection.createStatement()) {
            return ProcessCluster.readRows(statement.executeQuery(sql));
        }
    }

    private void putJson(String path, String body) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(cluster.getUri().resolve(path))
                    .header("X-Trino-User", "admin")
                    .header("Content-Type", "application/json")
                    .PUT(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        }
    }

    /** The gateway routes each of the two users to the cluster of the same name. */
    private Connection connect(String clusterId) throws SQLException {
        return DriverManager.getConnection(cluster.getJdbcUrl() + "/iceberg/s", clusterId, null);
    }

    private long executeWithPython(String sql) throws IOException, InterruptedException {
        try (ChildProcess python = ChildProcess.startPython(
                directory,
                "execute_update.py",
                Integer.toString(cluster.getUri().getPort()),
                FIRST_CLUSTER,
                sql)) {
            return Long.parseLong(python.awaitExit(0).strip());
        }
    }
}
