package dev.bobbin.testing.coordinator;

import static dev.bobbin.testing.ProcessCluster.FIRST_CLUSTER;
import static dev.bobbin.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.testing.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Real coordinators with a 2 GB heap, and simulated workers. It asserts counts and logs times. {@code -Dscale.full=true}
 * runs 1,000 workers, 131,072 tasks and 262,144 splits instead of a tenth of that or less.
 */
class SchedulerScaleIT {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulerScaleIT.class);
    private static final boolean FULL_SCALE = Boolean.getBoolean("scale.full");
    private static final int WORKER_COUNT = FULL_SCALE ? 1000 : 50;
    private static final int THREAD_COUNT = 8;
    private static final int SPOOL_NODE_COUNT = FULL_SCALE ? 50 : 5;
    private static final long TASK_MILLIS = 200;
    /** The larger table has 65,536 splits. */
    private static final String TABLE = FULL_SCALE ? "tpch.sf10000.orders" : "tpch.sf300.orders";

    @TempDir
    private Path directory;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private ProcessCluster cluster;
    private SimulatedFleet fleet;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ProcessCluster.start(
                directory,
                "--workers",
                "1",
                "--set=jvm.options.coordinator=-Xmx2g",
                // A loaded machine must cause no speculative attempts, so that attempts can be counted.
                "--set=scheduler.speculation-min-time=1h");
        cluster.kill(cluster.getNodes(Role.WORKER));
        cluster.kill(cluster.getNodes(Role.SPOOL));
        fleet = new SimulatedFleet(
                cluster.getNodes(Role.WORKER).getFirst().readConfiguration(),
                WORKER_COUNT,
                THREAD_COUNT,
                SPOOL_NODE_COUNT,
                TASK_MILLIS);
        waitUntil(
                "the simulated nodes have registered",
                () -> cluster.findLeaderStatus(FIRST_CLUSTER)
                        .filter(status -> status.threadCount() == WORKER_COUNT * THREAD_COUNT
                                && status.unavailableReason() == null)
                        .isPresent());
    }

    @AfterEach
    void stopCluster() {
        executor.shutdownNow();
        try (ProcessCluster _ = cluster) {
            fleet.close();
        }
    }

    @Test
    void largeQueryRunsEachTaskOnceAcrossAFailover() throws Exception {
        long taskCount = 0;
        for (int run = 0; run < (FULL_SCALE ? 3 : 1); run++) {
            taskCount = measureCommitRate();
        }

        fleet.firstTermByTaskId.clear();
        long startedBefore = fleet.startedAttemptCount.get();
        long halfway = fleet.acknowledgedCount.get() + taskCount / 2;
        fleet.limitCompletions(taskCount / 2);
        Future<?> query = submitScans(2, "1B");
        waitUntil("half of the tasks are saved", () -> fleet.acknowledgedCount.get() >= halfway);
        ClusterStatus status = cluster.awaitLeaderStatus(FIRST_CLUSTER);
        LocalNode leader = cluster.getNode(status.nodeId());
        Stopwatch failover = Stopwatch.createStarted();
        cluster.kill(leader);
        fleet.limitCompletions(Long.MAX_VALUE);
        waitUntil("the new leader commits", () -> fleet.highestAcknowledgedTerm.get() > status.term());
        LOG.info("Failover in mid-query: first commit after {}", failover);
        query.get();

        // Only the move of an attempt whose start the leader has not yet seen adds an attempt.
        assertThat(fleet.startedAttemptCount.get() - startedBefore).isBetween(taskCount, taskCount + taskCount / 10);
        assertThat(fleet.firstTermByTaskId).hasSize((int) taskCount);
        assertThat(fleet.restartedTaskIds).as("tasks that two leaders started").isEmpty();
        assertThat(cluster.getNodes(Role.COORDINATOR))
                .filteredOn(node -> node.getProcess().isAlive())
                .hasSize(2);
        assertThat(cluster.countHeapRestarts()).isZero();
    }

    @Test
    void shortQueriesRunWhileManySplitsArePlannedAndLogged() throws Exception {
        List<Long> idleMicros = new ArrayList<>();
        List<Long> busyMicros = new ArrayList<>();
        try (Connection connection = cluster.connect("tpch", "tiny");
                Statement statement = connection.createStatement()) {
            for (int i = 0; i < 200; i++) {
                idleMicros.add(timeShortQuery(statement));
            }
            Stopwatch firstTask = Stopwatch.createStarted();
            Future<?> query = submitScans(4, "256MB");
            do {
                busyMicros.add(timeShortQuery(statement));
            } while (fleet.startedAttemptCount.get() == 0 && !query.isDone());
            LOG.info("First task after {}", firstTask);
            query.get();
        }

        LOG.info("SELECT 1 before: {}; meanwhile: {}", summarize(idleMicros.subList(100, 200)), summarize(busyMicros));
        assertThat(fleet.startedAttemptCount.get()).isGreaterThanOrEqualTo(WORKER_COUNT);
    }

    /** Runs the large query, and returns its number of tasks. */
    private long measureCommitRate() throws Exception {
        fleet.firstTermByTaskId.clear();
        Future<?> query = submitScans(2, "1B");
        waitUntil("the first task starts", () -> !fleet.firstTermByTaskId.isEmpty() || query.isDone());
        Stopwatch stopwatch = Stopwatch.createStarted();
        query.get();
        long elapsedMillis = stopwatch.elapsed(TimeUnit.MILLISECONDS);
        long taskCount = fleet.firstTermByTaskId.size();
        LOG.info("{} commits in {} ms: {} a second", taskCount, elapsedMillis, 1000 * taskCount / elapsedMillis);
        return taskCount;
    }

    private Future<?> submitScans(int scanCount, String maxTaskInputSize) {
        String sql = IntStream.range(0, scanCount)
                .mapToObj(index -> "SELECT o_comment FROM %s WHERE o_comment LIKE '%%%d%%'".formatted(TABLE, index))
                .collect(Collectors.joining(" UNION ALL "));
        return executor.submit(() -> {
            try (Connection connection = cluster.connect("tpch", "tiny");
                    Statement statement = connection.createStatement()) {
                statement.execute("SET SESSION max_task_input_size = '" + maxTaskInputSize + "'");
                return ProcessCluster.readRows(statement.executeQuery(sql));
            }
        });
    }

    private static long timeShortQuery(Statement statement) throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        assertThat(ProcessCluster.readRows(statement.executeQuery("SELECT 1"))).containsExactly(List.of(1));
        return stopwatch.elapsed(TimeUnit.MICROSECONDS);
    }

    private static String summarize(List<Long> micros) {
        List<Long> sorted = micros.stream().sorted().toList();
        return "%d runs, median %d us, maximum %d us"
                .formatted(sorted.size(), sorted.get(sorted.size() / 2), Collections.max(sorted));
    }
}
