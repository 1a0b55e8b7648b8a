package dev.bobbin.testing.coordinator;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static dev.bobbin.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.testing.ProcessCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ways in which a coordinator ends or describes a query, with real processes and a small spool. */
class QueryLimitsIT {
    private static final int SPOOL_NODE_MEGABYTES = 40;

    /** At this scale {@link #countUniqueOrders} repartitions several times what the spool holds. */
    private static final String LARGE_SCHEMA = "sf10";

    private static final String SMALL_SCHEMA = "sf0.1";
    private static final long SMALL_ORDER_COUNT = 150_000;

    @TempDir
    private static Path directory;

    private static ProcessCluster cluster;
    private static ExecutorService executor;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.start(
                directory.resolve("small-spool"),
                "--workers",
                "2",
                "--spool-capacity",
                SPOOL_NODE_MEGABYTES + "MB",
                "--set",
                "query.spool-space-timeout=2s",
                "--set",
                "spool.compaction-delay=1s",
                "--set",
                "security.admin-users=test");
        executor = Executors.newVirtualThreadPerTaskExecutor();
    }

    @AfterAll
    static void stopCluster() {
        executor.shutdownNow();
        cluster.close();
    }

    @Test
    void queriesOnAFullSpoolSucceedOrFailWithACapacityErrorAndFreeTheirSpace() throws Exception {

        List<Future<List<List<Object>>>> queries = Stream.of(LARGE_SCHEMA, SMALL_SCHEMA, LARGE_SCHEMA, SMALL_SCHEMA)
                .map(schema -> executor.submit(() -> countUniqueOrders(schema)))
                .toList();

        for (int index : List.of(0, 2)) {
            assertThatThrownBy(queries.get(index)::get)
                    .isInstanceOf(ExecutionException.class)
                    .hasMessageContaining("The spool")
                    .hasMessageContaining("free");
            assertThat(queries.get(index + 1).get()).containsExactly(List.of(SMALL_ORDER_COUNT));
        }
        waitUntil("the spool is nearly empty", () -> cluster.measureSpoolBytes() < (SPOOL_NODE_MEGABYTES << 20) / 4);
        assertThat(
                        cluster.query(
                                "SELECT DISTINCT error_code FROM system.runtime.queries WHERE query LIKE '%orders GROUP BY 1, 2%' AND state = 'FAILED'"))
                .containsExactly(List.of("SPOOL_CAPACITY_EXCEEDED"));
    }

    @Test
    void onlyItsOwnerOrAnAdministratorSeesAndKillsAQuery() throws Exception {
        Future<?> victim = executor.submit(
                () -> queryAs("owner", "SELECT count(*) FROM tpch.sf1000.lineitem WHERE l_comment LIKE '%xyz%'"));
        String lookup = "SELECT query_id FROM system.runtime.queries WHERE \"user\" = 'owner' AND state = 'RUNNING'";
        List<List<Object>> found = List.of();
        while (found.isEmpty()) {
            assertThat(victim).isNotDone();
            found = cluster.query(lookup);
        }
        String kill = "CALL system.runtime.kill_query(query_id => '%s', message => 'too slow')"
                .formatted(found.getFirst().getFirst());

        assertThat(queryAs("stranger", lookup)).isEmpty();
        assertThatThrownBy(() -> queryAs("stranger", kill)).hasMessageContaining("cannot kill");
        queryAs("test", kill);
        assertThatThrownBy(victim::get).hasMessageContaining("too slow");
    }

    @Test
    void killFreesTheResultOfAFinishedQuery() throws Exception {
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(), "exporter", null);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT o_comment FROM tpch.\"sf0.1\".orders")) {
            assertThat(rows.next()).isTrue();
            waitUntil(
                    "the result is reported",
                    () -> cluster.awaitLeaderStatus(FIRST_CLUSTER).spoolUsedBytes() > 2 << 20);
            Object queryId = cluster.query("SELECT query_id FROM system.runtime.queries WHERE \"user\" = 'exporter'")
                    .getFirst()
                    .getFirst();

            queryAs(
                    "exporter",
                    "CALL system.runtime.kill_query(query_id => '%s', message => 'not needed')".formatted(queryId));

            waitUntil("the result is deleted", () -> cluster.measureSpoolBytes() < 1 << 20);
        }
    }

    @Test
    void explainAnalyzeDescribesEachStage() throws Exception {
        Object report = cluster.query("EXPLAIN ANALYZE SELECT o_orderstatus, count(*) FROM tpch.sf1.orders GROUP BY 1")
                .getFirst()
                .getFirst();

        assertThat((String) report)
                .contains("Scanned: 1500000 rows", "Stage 0\n", "Stage 1, reads stages [0]", "Output: 3 rows")
                .containsPattern("Slots: [1-9]\\d*, Computing: [1-9]\\d* ms, Input wait: \\d+ ms, Spool sync: \\d+ ms")
                .containsPattern("Idle before dispatch: \\d+ ms, Idle at barrier: \\d+ ms")
                .containsPattern("Scan tpch.sf1.orders .* \\{Output: 1500000 rows, Time: \\d+ ms")
                .containsPattern("Aggregate FINAL .* \\{Output: 3 rows");
    }

    @Test
    void deepExpressionsRunInFirstAndLaterStages() throws Exception {
        String sql =
                "SELECT sum(total%s) FROM (SELECT sum(o_custkey%s) AS total FROM tpch.sf1.orders WHERE o_orderkey = 1 GROUP BY o_comment)"
                        .formatted(" + total".repeat(1_399), " + o_orderkey".repeat(1_399));

        assertThat(cluster.query(sql)).containsExactly(List.of(1_400 * (36_901L + 1_399)));
    }

    @Test
    void longChainOfOperatorsRunsInOneStage() throws Exception {
        String chain = IntStream.range(0, 1_800)
                .mapToObj(index -> ", t%d AS (SELECT a + row_number() OVER (ORDER BY a) AS a FROM t%d)"
                        .formatted(index + 1, index))
                .collect(Collectors.joining());
        String sql = "WITH t0 AS (SELECT r_regionkey AS a FROM tpch.tiny.region)%s SELECT sum(a) FROM t1800"
                .formatted(chain);

        assertThat(cluster.query(sql)).containsExactly(List.of(10 + 15 * 1_800L));
    }

    @Test
    void taskThatAlwaysFailsReportsFiveCauses() throws Exception {
        try (ProcessCluster failing = ProcessCluster.start(
                directory.resolve("failing"), "--workers", "2", "--set", "fault-injection.task-failure-rate=1")) {
            assertThatThrownBy(() -> failing.query("SELECT n_name FROM tpch.tiny.nation"))
                    .hasMessageContaining("failed in all 5 attempts")
                    .satisfies(
                            error -> assertThat(error.getMessage().lines().filter(line -> line.startsWith("attempt ")))
                                    .hasSize(5));
        }
    }

    private static List<List<Object>> countUniqueOrders(String schema) throws SQLException {
        return cluster.query(
                "SELECT count(*) FROM (SELECT o_orderkey, o_comment FROM tpch.\"%s\".orders GROUP BY 1, 2 HAVING count(*) = 1)"
                        .formatted(schema));
    }

    private static List<List<Object>> queryAs(String user, String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(), user, null);
                Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? ProcessCluster.readRows(statement.getResultSet()) : List.of();
        }
    }
}
