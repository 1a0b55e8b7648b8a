package dev.bobbin.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.bobbin.cli.Main;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.http.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class RollingRestartCommandTest {
    @ParameterizedTest
    @CsvSource({"250, 6, , 6", "250, 6, 21, 12", "12, 1, , 4", "3, 3, , 3"})
    void batchIsOneRackAndByDefaultAtMostAQuarterOfTheWorkers(
            int workerCount, int rackCount, Integer maxBatchSize, int expectedBatchCount) {
        List<NodeStatus> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> new NodeStatus(
                        "w" + index,
                        "worker",
                        "rack" + index % rackCount,
                        "host",
                        0,
                        NodeState.ACTIVE,
                        false,
                        1,
                        0,
                        0,
                        0))
                .toList();

        List<List<NodeStatus>> batches = RollingRestartCommand.createBatches(workers, maxBatchSize);

        assertThat(batches)
                .hasSize(expectedBatchCount)
                .allMatch(
                        batch -> batch.stream().map(NodeStatus::rack).distinct().count() == 1);
        assertThat(batches.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(workers);
    }

    @Test
    void refusesADeadCoordinatorByName() {
        assertThatThrownBy(() -> RollingRestartCommand.checkCoordinators(
                        List.of(createNode("c2", "coordinator", NodeState.DEAD))))
                .hasMessageContaining("c2 is DEAD");
    }

    @Test
    void skipsAWorkerThatIsLostUnlessItIsRestarting() {
        List<NodeStatus> nodes = Stream.of("lost", "removed", "restarting", "suspected")
                .map(id -> createNode(id, "worker", NodeState.ACTIVE))
                .toList();
        List<NodeStatus> current = List.of(
                createNode("lost", "worker", NodeState.DEAD),
                createNode("restarting", "worker", NodeState.DEAD),
                createNode("suspected", "worker", NodeState.SUSPECTED));
        assertThat(RollingRestartCommand.listSkippedNodes(nodes, current, List.of(nodes.get(2))))
                .isEqualTo(nodes.subList(0, 2));
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "9, 1, 1", "10, 1, 0", "60, 6, 0", "60, 7, 7"})
    void waitsIfOverATenthOfTheRestartedWorkersHaveDied(int restartedCount, int deadCount, int expectedCount) {
        List<NodeStatus> restarted = IntStream.range(0, restartedCount)
                .mapToObj(index -> createNode("w" + index, "worker", NodeState.ACTIVE))
                .toList();
        List<NodeStatus> current = IntStream.range(0, restartedCount)
                .mapToObj(index ->
                        createNode("w" + index, "worker", index < deadCount ? NodeState.DEAD : NodeState.DRAINED))
                .toList();

        assertThat(RollingRestartCommand.listCrashedNodes(restarted, current))
                .isEqualTo(restarted.subList(0, expectedCount));
    }

    /** A new leader lists a worker as dead until it has reconnected. */
    @Test
    void restartsAWorkerThatReconnectsAfterAFailover() throws IOException {
        AtomicInteger statusCount = new AtomicInteger();

        String output = runCommand(
                () -> List.of(createNode(
                        "w1", "worker", statusCount.incrementAndGet() <= 3 ? NodeState.DEAD : NodeState.ACTIVE)),
                "true",
                _ -> {});

        assertThat(output).isEqualTo("Restarting w1\n1 nodes of cluster c1 have restarted\n");
    }

    /** The first worker dies during the restart of the second. */
    @Test
    void restartsNoFurtherWorkerAfterARestartedOneHasDied(@TempDir Path directory) throws IOException {
        String output = runCommand(
                () -> List.of(
                        createNode(
                                "w1",
                                "worker",
                                Files.exists(directory.resolve("w2")) ? NodeState.DEAD : NodeState.ACTIVE),
                        createNode("w2", "worker", NodeState.ACTIVE),
                        createNode("w3", "worker", NodeState.ACTIVE)),
                "touch '%s'/$BOBBIN_NODE_ID".formatted(directory),
                command -> {
                    command.healthTimeout = Duration.ofSeconds(2);
                    command.reportInterval = Duration.ZERO;
                    command.reconnectionTime = Duration.ZERO;
                });

        assertThat(output)
                .contains("Restarting w2", "Waiting: w1 is not active")
                .doesNotContain("Skipping", "Restarting w3", "have restarted");
    }

    /** Returns the output of a rolling restart through a gateway that lists {@code nodes}. */
    private static String runCommand(
            Supplier<List<NodeStatus>> nodes, String shellCommand, Consumer<RollingRestartCommand> customizer)
            throws IOException {
        HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/", exchange -> {
            try (exchange) {
                byte[] body = Json.MAPPER.writeValueAsBytes(
                        exchange.getRequestURI().getPath().endsWith("/status")
                                ? Map.of("nodes", nodes.get())
                                : Map.of("problems", Map.of()));
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        gateway.start();
        try {
            StringWriter output = new StringWriter();
            String serverUrl = "http://127.0.0.1:" + gateway.getAddress().getPort();
            CommandLine commandLine = Main.createCommandLine().setOut(new PrintWriter(output));
            customizer.accept(commandLine
                    .getSubcommands()
                    .get("admin")
                    .getSubcommands()
                    .get("rolling-restart")
                    .getCommand());
            commandLine.execute("admin", "--server", serverUrl, "rolling-restart", "c1", shellCommand);
            return output.toString();
        } finally {
            gateway.stop(0);
        }
    }

    private static NodeStatus createNode(String id, String role, NodeState state) {
        return new NodeStatus(id, role, "rack", "host", 0, state, false, 1, 0, 0, 0);
    }
}
