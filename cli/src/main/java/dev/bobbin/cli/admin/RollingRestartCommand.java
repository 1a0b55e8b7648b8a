package dev.bobbin.cli.admin;

import com.google.common.collect.Lists;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.gateway.util.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** Restarts a node only while all the others are healthy, so that no query fails and no saved output is lost. */
@Command(name = "rolling-restart", description = "Restart every node of a cluster in turn, while it runs queries.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class RollingRestartCommand implements Callable<Integer> {
    private static final double MAX_LOST_FRACTION = 0.1;

    @ParentCommand
    AdminCommand parent;

    @Parameters(index = "0", paramLabel = "CLUSTER")
    String clusterId;

    @Parameters(
            index = "1",
            paramLabel = "COMMAND",
            description =
                    "A shell command that stops the node in $BOBBIN_NODE_ID, $BOBBIN_NODE_ROLE and $BOBBIN_NODE_HOST with SIGTERM, and returns when it has started again.")
    String shellCommand;

    @Option(
            names = "--worker-batch",
            paramLabel = "N",
            description = "Most workers of one rack to restart at a time (default: a quarter of the cluster).")
    Integer workerBatchSize;

    // Tests shorten these.
    Duration healthTimeout = Duration.ofMinutes(30);
    Duration reportInterval = Duration.ofSeconds(30);
    Duration reconnectionTime = Duration.ofSeconds(10);

    private ClusterAdmin cluster;
    private List<NodeStatus> nodes;
    private final List<NodeStatus> restarted = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (workerBatchSize != null && workerBatchSize < 1) {
            throw new CommandException(
                    "Invalid value %d for --worker-batch: expected at least 1".formatted(workerBatchSize));
        }
        cluster = new ClusterAdmin(new AdminClient(parent.server), clusterId);
        nodes = new ArrayList<>(fetchSettledNodes());
        checkCoordinators(nodes);
        skipLostNodes(nodes, List.of());
        awaitHealthy(List.of());
        for (List<NodeStatus> batch : createBatches(getNodes(Role.WORKER), workerBatchSize)) {
            restartNodes(batch);
        }

        for (Role role : List.of(Role.SPOOL, Role.COORDINATOR)) {
            for (NodeStatus node : getNodes(role)) {
                restartNodes(List.of(node));
            }
        }
        parent.print("%d nodes of cluster %s have restarted\n".formatted(restarted.size(), clusterId));
        return ExitCode.OK;
    }

    /** Groups the workers by rack, since each batch can take {@code worker.drain-timeout} to stop. */
    static List<List<NodeStatus>> createBatches(List<NodeStatus> workers, @Nullable Integer maxBatchSize) {
        int batchSize = maxBatchSize == null ? Math.max(1, workers.size() / 4) : maxBatchSize;
        return workers.stream()
                .collect(Collectors.groupingBy(NodeStatus::rack, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(rack -> Lists.partition(rack, batchSize).stream())
                .toList();
    }

    /** The restart of a second coordinator could take the majority. */
    static void checkCoordinators(List<NodeStatus> nodes) {
        for (NodeStatus node : nodes) {
            if (node.role().equals(Role.COORDINATOR.toString()) && node.state() == NodeState.DEAD) {
                throw new CommandException("Coordinator %s is DEAD. Start or replace it before a rolling restart"
                        .formatted(node.nodeId()));
            }
        }
    }

    /** Returns the workers and spool nodes of {@code nodes} that are now lost or drained, other than those in {@code awaited}. */
    static List<NodeStatus> listSkippedNodes(
            List<NodeStatus> nodes, List<NodeStatus> current, List<NodeStatus> awaited) {
        Set<String> serving = current.stream()
                .filter(node -> !Set.of(NodeState.DEAD, NodeState.DRAINING, NodeState.DRAINED)
                        .contains(node.state()))
                .map(NodeStatus::nodeId)
                .collect(Collectors.toSet());
        return nodes.stream()
                .filter(node -> !node.role().equals(Role.COORDINATOR.toString())
                        && !serving.contains(node.nodeId())
                        && !awaited.contains(node))
                .toList();
    }

    /** Returns the restarted nodes that are now lost, if they are over a tenth of their role's. The restart is then their likely cause. */
    static List<NodeStatus> listCrashedNodes(List<NodeStatus> restarted, List<NodeStatus> current) {
        Set<String> running = current.stream()
                .filter(node -> node.state() != NodeState.DEAD)
                .map(NodeStatus::nodeId)
                .collect(Collectors.toSet());
        return restarted.stream()
                .collect(Collectors.groupingBy(NodeStatus::role, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(peers -> {
                    List<NodeStatus> lost = peers.stream()
                            .filter(node -> !running.contains(node.nodeId()))
                            .toList();
                    return lost.size() > MAX_LOST_FRACTION * peers.size() ? lost.stream() : Stream.empty();
                })
                .toList();
    }

    /** A new leader lists nodes as dead until they have reconnected, so that state counts only once it has lasted in one term. */
    private List<NodeStatus> fetchSettledNodes() throws InterruptedException {
        ClusterStatus status = cluster.fetchStatus();
        Deadline deadline = Deadline.after(reconnectionTime);
        while (!deadline.hasPassed() && status.nodes().stream().anyMatch(node -> node.state() == NodeState.DEAD)) {
            Thread.sleep(ClusterAdmin.POLL_INTERVAL);
            long previousTerm = status.term();
            status = cluster.fetchStatus();
            if (status.term() != previousTerm) {
                deadline = Deadline.after(reconnectionTime);
            }
        }
        return status.nodes();
    }

    private void skipLostNodes(List<NodeStatus> current, List<NodeStatus> restarting) {
        List<NodeStatus> awaited = new ArrayList<>(restarting);
        awaited.addAll(listCrashedNodes(restarted, current));
        for (NodeStatus node : listSkippedNodes(nodes, current, awaited)) {
            parent.print("Skipping %s, which is dead or drained\n".formatted(node.nodeId()));
            nodes.remove(node);
        }
    }

    /** The leader is last, so that it hands over only once. */
    private List<NodeStatus> getNodes(Role role) {
        return nodes.stream()
                .filter(node -> node.role().equals(role.toString()))
                .sorted(Comparator.comparing(NodeStatus::leader).thenComparing(NodeStatus::nodeId))
                .toList();
    }

    /** A node drains itself at SIGTERM. An operator's drain would wait for the longest task, and change the width of new plans. */
    private void restartNodes(List<NodeStatus> selected) throws IOException, InterruptedException {
        List<NodeStatus> batch = selected.stream().filter(nodes::contains).toList();
        List<Process> processes = new ArrayList<>();
        for (NodeStatus node : batch) {
            processes.add(startShellCommand(node));
        }
        List<String> failures = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            int exitCode = processes.get(index).waitFor();
            if (exitCode != 0) {
                failures.add("%d for %s".formatted(exitCode, batch.get(index).nodeId()));
            }
        }
        if (!failures.isEmpty()) {
            throw new CommandException("COMMAND exited with " + String.join(", ", failures));
        }
        restarted.addAll(batch);
        awaitHealthy(batch);
    }

    private Process startShellCommand(NodeStatus node) throws IOException {
        parent.print("Restarting " + node.nodeId() + "\n");
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", shellCommand).inheritIO();
        builder.environment()
                .putAll(Map.of(
                        "BOBBIN_NODE_ID",
                        node.nodeId(),
                        "BOBBIN_NODE_ROLE",
                        node.role(),
                        "BOBBIN_NODE_HOST",
                        node.host()));
        return builder.start();
    }

    private void awaitHealthy(List<NodeStatus> restarting) throws InterruptedException {
        Deadline deadline = Deadline.after(healthTimeout);
        Deadline reportDeadline = Deadline.after(reportInterval);
        for (Optional<String> problem = findProblem(); problem.isPresent(); problem = findProblem()) {
            if (reportDeadline.hasPassed()) {
                parent.print("Waiting: " + problem.get() + "\n");
                skipLostNodes(fetchSettledNodes(), restarting);
                reportDeadline = Deadline.after(reportInterval);
            }
            if (deadline.hasPassed()) {
                throw new CommandException("Cluster %s is not healthy after %d minutes: %s"
                        .formatted(clusterId, healthTimeout.toMinutes(), problem.get()));
            }
            Thread.sleep(ClusterAdmin.POLL_INTERVAL);
        }
    }

    private Optional<String> findProblem() {
        ClusterStatus status = cluster.fetchStatus();
        for (NodeStatus node : nodes) {
            if (status.nodes().stream()
                    .noneMatch(each -> each.nodeId().equals(node.nodeId()) && each.state() == NodeState.ACTIVE)) {
                return Optional.of(node.nodeId() + " is not active");
            }
        }
        if (status.underReplicatedObjectCount() > 0) {
            return Optional.of(status.underReplicatedObjectCount() + " objects have one replica");
        }
        return cluster.fetchView().problems().entrySet().stream()
                .map(problem -> "coordinator " + problem.getKey() + ": " + problem.getValue())
                .findFirst();
    }
}
