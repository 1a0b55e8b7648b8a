package dev.bobbin.testing;

import dev.bobbin.cli.local.DeploymentMonitor;
import dev.bobbin.cli.local.DeploymentOptions;
import dev.bobbin.cli.local.LocalDeployment;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.local.ManagedProcess;
import dev.bobbin.cli.node.Role;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.spool.node.SpoolNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A deployment of real processes, as {@code bobbin up} starts it, whose nodes can be killed, paused and restarted. */
public final class ProcessCluster implements AutoCloseable {
    public static final String FIRST_CLUSTER = "c1";

    private static final List<String> DEFAULT_OPTIONS =
            List.of("--port", "0", "--workers", "3", "--worker-threads", "2", "--worker-memory", "1GB");
    private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);

    private final LocalDeployment deployment;
    private final DeploymentMonitor monitor;
    private final Thread stopHook;

    private ProcessCluster(LocalDeployment deployment) {
        this.deployment = deployment;
        this.stopHook = deployment.stopOnExit();
        this.monitor = new DeploymentMonitor(deployment);
    }

    /** @param options those of {@code bobbin up}; the defaults are a free port and three small workers */
    public static ProcessCluster start(Path stateDirectory, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(DEFAULT_OPTIONS);
        arguments.add("--no-mount");
        arguments.addAll(List.of(options));
        return new ProcessCluster(LocalDeployment.start(stateDirectory, DeploymentOptions.parse(arguments)));
    }

    public URI getUri() {
        return deployment.getUri();
    }

    public String getJdbcUrl() {
        return "jdbc:trino://" + getUri().getAuthority();
    }

    /** Opens a connection of the stock JDBC driver, with its default settings. */
    public Connection connect(String catalog, String schema) throws SQLException {
        return DriverManager.getConnection(getJdbcUrl() + "/" + catalog + "/" + schema, "test", null);
    }

    /** Runs a query whose tables are fully qualified, and returns its rows. */
    public List<List<@Nullable Object>> query(String sql) throws SQLException {
        try (Connection connection = connect("system", "runtime");
                Statement statement = connection.createStatement()) {
            return readRows(statement.executeQuery(sql));
        }
    }

    public static List<List<@Nullable Object>> readRows(ResultSet resultSet) throws SQLException {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        int columnCount = resultSet.getMetaData().getColumnCount();
        while (resultSet.next()) {
            List<@Nullable Object> row = new ArrayList<>(columnCount);
            for (int column = 1; column <= columnCount; column++) {
                row.add(resultSet.getObject(column));
            }
            rows.add(row);
        }
        return rows;
    }

    public List<LocalNode> getNodes() {
        return deployment.getNodes();
    }

    public List<LocalNode> getNodes(Role role) {
        return deployment.getNodes(role);
    }

    public LocalNode getNode(String nodeId) {
        return deployment.getNode(nodeId);
    }

    public Optional<ClusterStatus> findLeaderStatus(String cluster) {
        return monitor.findLeaderStatus(cluster);
    }

    /** Waits until the cluster has a leader, and returns its status. */
    public ClusterStatus awaitLeaderStatus(String cluster) {
        List<ClusterStatus> found = new ArrayList<>();
        waitUntil(
                "cluster " + cluster + " has a leader",
                () -> found.addAll(findLeaderStatus(cluster).stream().toList()));
        return found.getFirst();
    }

    public LocalNode awaitLeader(String cluster) {
        return getNode(awaitLeaderStatus(cluster).nodeId());
    }

    /** Returns the bytes in the segment files of all spool nodes. */
    public long measureSpoolBytes() {
        try {
            long usedBytes = 0;
            for (LocalNode node : getNodes(Role.SPOOL)) {
                usedBytes += SpoolNode.measureUsedBytes(node.getDataDirectory());
            }
            return usedBytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGKILL to the nodes at the same moment, and waits until they are gone. */
    public void kill(List<LocalNode> nodes) {
        ManagedProcess.killAll(nodes.stream().map(LocalNode::getProcess).toList());
    }

    public void kill(LocalNode node) {
        kill(List.of(node));
    }

    /** Sends SIGSTOP, so that the node is silent and its connections stay open. */
    public void pause(LocalNode node) throws IOException, InterruptedException {
        sendSignal(node, "STOP");
    }

    public void resume(LocalNode node) throws IOException, InterruptedException {
        sendSignal(node, "CONT");
    }

    /** Stops the node gracefully if it runs, starts it, and waits until it has rejoined. */
    public void restart(LocalNode node) throws IOException {
        deployment.restart(node, false);
    }

    public void restartWithEmptyDisk(LocalNode node) throws IOException {
        deployment.restart(node, true);
    }

    /** Restarts every node that is down. */
    public void restartDeadNodes() throws IOException {
        for (LocalNode node : getNodes()) {
            if (node.role() != Role.GATEWAY && !node.getProcess().isAlive()) {
                restart(node);
            }
        }
    }

    /** Returns how often a node has restarted itself for lack of heap, which its process ID does not show. */
    public long countHeapRestarts() {
        return getNodes().stream().mapToLong(ProcessCluster::countHeapRestarts).sum();
    }

    public static long countHeapRestarts(LocalNode node) {
        return readLog(node)
                .lines()
                .filter(line -> line.contains("Restarting due to java.lang.OutOfMemoryError"))
                .count();
    }

    public static String readLog(LocalNode node) {
        try {
            return Files.readString(node.getProcess().getLogFile(), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Polls until the condition holds, and throws after two minutes. */
    public static void waitUntil(String description, BooleanSupplier condition) {
        Polling.requireWithin(WAIT_TIMEOUT, description, condition::getAsBoolean);
    }

    @Override
    public void close() {
        monitor.close();
        deployment.stop();
        Runtime.getRuntime().removeShutdownHook(stopHook);
    }

    private static void sendSignal(LocalNode node, String signal) throws IOException, InterruptedException {
        long pid = node.getProcess()
                .findHandle()
                .orElseThrow(() -> new IllegalStateException(node.id() + " is not running"))
                .pid();
        // The shell's built-in works where procps is not installed.
        int exitCode = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("kill -%s %d exited with %d".formatted(signal, pid, exitCode));
        }
    }
}
