package dev.bobbin.cli.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.bobbin.cli.local.DeploymentMonitor;
import dev.bobbin.cli.local.DeploymentOptions;
import dev.bobbin.cli.local.LocalDeployment;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.sql.ClientValues;
import dev.bobbin.cli.sql.ProgressLine;
import dev.bobbin.cli.sql.QueryListener;
import dev.bobbin.cli.sql.SqlSession;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.TextTable;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.core.thread.Polling;
import io.trino.client.Column;
import io.trino.client.QueryStatusInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import okhttp3.OkHttpClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Start a cluster, kill a worker during an overnight freight query, verify the rows, and stop.")
public final class DemoCommand implements Callable<Integer> {
    private static final String QUERY = """
            WITH scans AS (
                SELECT tracking_number, count(*) AS scan_count, count(exception_code) AS exception_count
                FROM scan_events GROUP BY tracking_number),
            billing AS (
                SELECT shipment_id, sum(amount) AS amount
                FROM invoices WHERE status <> 'void' GROUP BY shipment_id)
            SELECT c.segment, year(s.ship_date) AS ship_year, count(*) AS shipments, sum(scans.scan_count) AS scans,
                sum(scans.exception_count) AS exceptions, sum(billing.amount) AS revenue
            FROM shipments s
            JOIN scans ON scans.tracking_number = s.tracking_number
            JOIN billing ON billing.shipment_id = s.shipment_id
            JOIN customers c ON c.customer_id = s.customer_id
            GROUP BY c.segment, year(s.ship_date)
            ORDER BY revenue DESC, c.segment, ship_year""";
    private static final int PRINTED_ROW_COUNT = 8;
    private static final Duration QUERY_TIMEOUT = Duration.ofHours(1);

    @Option(
            names = "--scale",
            paramLabel = "N",
            description =
                    "Millions of shipments, each with five other fact rows (default: one for every two cores, at least 4).")
    int scale = Math.max(4, Runtime.getRuntime().availableProcessors() / 2);

    /** Collects a statement's rows and shows its progress. */
    private static final class Result implements QueryListener {
        final List<List<String>> rows = new ArrayList<>();
        final ProgressLine progress;
        List<String> header = List.of();
        String queryId = "";
        volatile boolean hasSavedTask;
        volatile boolean ended;

        @SuppressWarnings("SystemConsoleNull") // Since Java 25, System.console() is null without a terminal.
        Result() {
            progress = new ProgressLine(System.out, System.console() != null);
        }

        @Override
        public void onProgress(QueryStatusInfo status) {
            queryId = status.getId();
            hasSavedTask = status.getStats().getCompletedSplits() > 0;
            progress.update(status.getStats());
        }

        @Override
        public void onRow(List<Column> columns, List<@Nullable Object> row) {
            header = columns.stream().map(Column::getName).toList();
            rows.add(row.stream().map(ClientValues::toText).toList());
        }

        Result execute(SqlSession session, String sql) {
            try {
                session.execute(sql, this);
                return this;
            } finally {
                ended = true;
                progress.clear();
            }
        }
    }

    @Override
    public Integer call() throws IOException {
        Path stateDirectory = Files.createTempDirectory("bobbin-demo");
        System.out.println(
                "Starting a gateway, three coordinators, three workers and three spool nodes in " + stateDirectory);
        LocalDeployment deployment = LocalDeployment.start(
                stateDirectory, DeploymentOptions.parse(List.of("--port", "0", "--workers", "3")));
        Thread hook = deployment.stopOnExit();
        try {
            runQueries(deployment);
        } finally {
            deployment.stop();
        }
        Runtime.getRuntime().removeShutdownHook(hook);
        // After a failure the directory stays, for its logs.
        MoreFiles.deleteRecursively(stateDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        System.out.println("Every process has stopped. To run your own queries: bin/bobbin up, then bin/bobbin sql");
        return ExitCode.OK;
    }

    private void runQueries(LocalDeployment deployment) throws IOException {
        SqlSession session = new SqlSession(
                new OkHttpClient.Builder().readTimeout(Duration.ofMinutes(1)).build(),
                SqlSession.createSessionBuilder(deployment.getUri(), "demo")
                        .catalog("freight")
                        .schema("sf" + scale)
                        .build(),
                Map.of());
        System.out.printf(
                "%nRunning this query on freight.sf%d, and killing a worker once some tasks are saved:%n%n%s%n",
                scale, QUERY.indent(4));
        Result faulted = new Result();
        CompletableFuture<Optional<String>> killed =
                CompletableFuture.supplyAsync(() -> killBusyWorker(deployment, faulted), Thread::startVirtualThread);
        long startNanos = System.nanoTime();
        faulted.execute(session, QUERY);
        System.out.printf(
                Locale.ROOT,
                "The query returned %d rows after %.1f s. The first are:%n%n",
                faulted.rows.size(),
                (System.nanoTime() - startNanos) / 1e9);
        System.out.println(TextTable.format(
                faulted.header, faulted.rows.stream().limit(PRINTED_ROW_COUNT).toList(), column -> column > 0));
        String workerId = killed.join()
                .orElseThrow(() -> new CommandException("The query ended before a worker was killed; raise --scale"));
        printRetries(session, faulted.queryId);

        System.out.println("Restarting " + workerId + " and running the query again without a failure");
        deployment.restart(deployment.getNode(workerId), false);
        Result expected = new Result().execute(session, QUERY);
        if (!expected.rows.equals(faulted.rows)) {
            throw new CommandException("The rows differ: expected %s, got %s".formatted(expected.rows, faulted.rows));
        }
        System.out.println(
                "Verified: both runs returned the same " + expected.rows.size() + " rows in the same order.");
    }

    /** Returns the ID of the killed worker, or empty if the query ended first. */
    private static Optional<String> killBusyWorker(LocalDeployment deployment, Result query) {
        Polling.waitUntil(QUERY_TIMEOUT, () -> query.hasSavedTask || query.ended);
        try (DeploymentMonitor monitor = new DeploymentMonitor(deployment)) {
            while (!query.ended) {
                Optional<NodeStatus> busiest = monitor.findLeaderStatus("c1").stream()
                        .flatMap(status -> status.nodes().stream())
                        .filter(node -> node.role().equals(Role.WORKER.toString()) && node.runningAttemptCount() > 0)
                        .max(Comparator.comparingInt(NodeStatus::runningAttemptCount));
                if (busiest.isPresent()) {
                    deployment.getNode(busiest.get().nodeId()).getProcess().kill();
                    query.progress.clear();
                    System.out.println("Sent SIGKILL to " + busiest.get().nodeId());
                    return Optional.of(busiest.get().nodeId());
                }
            }
        }
        return Optional.empty();
    }

    private static void printRetries(SqlSession session, String queryId) {
        Result attempts = new Result().execute(session, """
                SELECT worker_id, state, count(*) AS attempts FROM system.runtime.task_attempts
                WHERE query_id = '%s' GROUP BY worker_id, state ORDER BY worker_id, state""".formatted(queryId));
        System.out.printf(
                "Its task attempts, from system.runtime.task_attempts:%n%n%s%n",
                TextTable.format(attempts.header, attempts.rows, column -> column == 2));
        List<String> counts =
                new Result().execute(session, """
                SELECT task_count, failed_attempt_count, recomputed_task_count FROM system.runtime.queries
                WHERE query_id = '%s'""".formatted(queryId)).rows.getFirst();
        System.out.printf(
                "Tasks: %s. Attempts that failed and were retried: %s. Saved tasks that ran again: %s.%n%n",
                counts.get(0), counts.get(1), counts.get(2));
    }
}
