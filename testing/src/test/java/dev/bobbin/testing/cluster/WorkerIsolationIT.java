package dev.bobbin.testing.cluster;

import static dev.bobbin.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.testing.ProcessCluster;
import io.trino.jdbc.TrinoConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Extreme queries on one small worker return their rows or fail alone, and never crash the worker or keep its threads busy. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerIsolationIT {
    private static final String LARGE_TEXTS =
            "(SELECT o_orderkey id, rpad(o_comment, 1000000, o_clerk) body FROM tpch.tiny.orders WHERE o_orderkey <= 1600)";

    private ProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = ProcessCluster.start(
                directory,
                "--workers=1",
                "--worker-threads=1",
                "--worker-memory=512MB",
                "--set=worker.max-spill-size=200MB");
    }

    @AfterEach
    void checkThatNoNodeHasRestarted() {
        assertThat(cluster.countHeapRestarts()).isZero();
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void distinctOfWideRowsReturnsItsRows() throws SQLException {
        String columns = IntStream.range(0, 300)
                .mapToObj(i -> "o_orderkey * %d %% 1000003 c%d".formatted(7 + i, i))
                .collect(Collectors.joining(", "));

        assertReturnsWithoutRetry(
                "SELECT count(*) FROM (SELECT DISTINCT %s FROM tpch.sf1.orders WHERE o_orderkey <= 600000)"
                        .formatted(columns),
                150_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM (SELECT DISTINCT id, body FROM texts)",
                "SELECT count_if(a.body = b.body) FROM texts a FULL JOIN texts b USING (id)",
                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY body) n FROM texts)"
            })
    void operatorsPassTextsOfOneMegabyte(String sql) throws SQLException {
        assertReturnsWithoutRetry("WITH texts AS " + LARGE_TEXTS + sql, 400);
    }

    @Test
    void tableOfTextsOfOneMegabyteIsReadBack() throws SQLException {
        try (Connection connection = cluster.connect("iceberg", "s");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA s");
            statement.execute("CREATE TABLE texts AS " + LARGE_TEXTS);
        }

        assertReturnsWithoutRetry("SELECT sum(length(body)) FROM iceberg.s.texts", 400_000_000);
    }

    @Test
    void cancelledRecursionsStopPlanning() throws Exception {
        try (Connection connection = cluster.connect("tpch", "tiny")) {
            connection.unwrap(TrinoConnection.class).setSessionProperty("max_recursion_depth", "130");
            List<FutureTask<Boolean>> recursions = IntStream.range(0, 4)
                    .mapToObj(_ -> new FutureTask<>(
                            () -> connection.createStatement().executeQuery("""
                    WITH RECURSIVE t(n) AS (VALUES 1 UNION ALL SELECT n + 1 FROM t WHERE n < 129)
                    SELECT sum(n % c_custkey) FROM t, tpch.sf1000.customer""").next()))
                    .toList();
            recursions.forEach(Thread.ofPlatform().daemon()::start);
            List<List<Object>> queryIds;
            do {
                queryIds = cluster.query(
                        "SELECT query_id FROM system.runtime.queries WHERE query LIKE 'WITH RECURSIVE%' AND state <> 'QUEUED'");
            } while (queryIds.size() < recursions.size());

            for (List<Object> row : queryIds) {
                connection
                        .createStatement()
                        .execute("CALL system.runtime.kill_query('%s', 'Test')".formatted(row.getFirst()));
            }

            recursions.forEach(recursion -> assertThatThrownBy(recursion::get).hasCauseInstanceOf(SQLException.class));
            waitUntil("the leader is idle", () -> isIdle(cluster.awaitLeader(ProcessCluster.FIRST_CLUSTER)));
        }
    }

    @Test
    void endlessSpillFailsWithANamedError() {
        assertThatThrownBy(() -> cluster.query("""
                SELECT max_by(x, x % 7 ORDER BY x)
                FROM (SELECT random(1000000000000000) x
                    FROM UNNEST(sequence(1, 10000)), UNNEST(sequence(1, 10000)), UNNEST(sequence(1, 10000)))""")).hasMessageContaining("worker.max-spill-size");
    }

    @Test
    void joinToCompressibleTextIsPlannedAgain() throws Exception {
        assertThat(cluster.query("""
                SELECT count_if(length(body || o_orderstatus) = 2001) FROM tpch.sf1.orders
                JOIN (SELECT c_custkey, rpad(c_name, 2000, 'x') body FROM tpch.sf1.customer) ON c_custkey = o_custkey""")).containsExactly(List.of(1_500_000L));
    }

    @Test
    void intermediateValuesOfABatchMayExceedTheHeap() throws SQLException {
        assertReturnsWithoutRetry(
                "SELECT max(length(lpad(o_comment, 500000, o_clerk))) FROM tpch.tiny.orders WHERE o_orderkey <= 3200",
                500_000);
    }

    /** The join would take hours, so each later step ends only if the join yields, and then stops. */
    @Test
    void nestedLoopJoinYieldsItsSlotAndStopsWhenCancelled() throws Exception {
        try (Connection connection = cluster.connect("tpch", "tiny");
                Statement statement = connection.createStatement()) {
            FutureTask<Boolean> join =
                    new FutureTask<>(() -> statement.executeQuery("""
                    SELECT count(*) FROM UNNEST(sequence(1, 10000)) a(x), UNNEST(sequence(1, 10000)) b(y), UNNEST(sequence(1, 10000)) c(z)
                    WHERE sin(x * y + z) = 2""").next());
            Thread.ofPlatform().daemon().start(join);
            waitUntil("the join runs", () -> countRunningJoinAttempts() > 0);

            assertThat(cluster.query("SELECT count(n_name) FROM tpch.tiny.nation"))
                    .containsExactly(List.of(25L));

            statement.cancel();
            assertThatThrownBy(join::get).hasCauseInstanceOf(SQLException.class);
            waitUntil(
                    "the worker is idle",
                    () -> isIdle(cluster.getNodes(Role.WORKER).getFirst()));
        }
    }

    private static boolean isIdle(LocalNode node) {
        ProcessHandle process = node.getProcess().findHandle().orElseThrow();
        Duration before = process.info().totalCpuDuration().orElseThrow();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
        return process.info().totalCpuDuration().orElseThrow().minus(before).toMillis() < 50;
    }

    private long countRunningJoinAttempts() {
        try {
            return (Long) cluster.query("""
                SELECT count(*) FROM system.runtime.task_attempts a JOIN system.runtime.queries q USING (query_id)
                WHERE a.state = 'RUNNING' AND q.query LIKE '%' || 'sin' || '(x%'""").getFirst().getFirst();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private void assertReturnsWithoutRetry(String sql, long expectedValue) throws SQLException {
        assertThat(cluster.query(sql)).containsExactly(List.of(expectedValue));
        assertThat(
                        cluster.query(
                                "SELECT failed_attempt_count FROM system.runtime.queries WHERE state = 'FINISHED' ORDER BY created DESC LIMIT 1"))
                .containsExactly(List.of(0L));
    }
}
