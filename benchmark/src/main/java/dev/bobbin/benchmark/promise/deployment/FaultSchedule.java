package dev.bobbin.benchmark.promise.deployment;

import static dev.bobbin.cli.node.Role.COORDINATOR;
import static dev.bobbin.cli.node.Role.GATEWAY;
import static dev.bobbin.cli.node.Role.SPOOL;
import static dev.bobbin.cli.node.Role.WORKER;

import dev.bobbin.benchmark.promise.history.Fault;
import dev.bobbin.benchmark.promise.history.FaultKind;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.load.Clients;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;

/**
 * Injects one fault after another, in seeded rounds that contain each kind once.
 *
 * @param faults receives each fault when it ends; shared by concurrent schedules
 */
public record FaultSchedule(
        Deployment deployment,
        Clients clients,
        FaultOptions options,
        SplittableRandom random,
        List<Fault> faults,
        PrintWriter log) {
    private static final int MAX_RANDOM_OUTAGE_MILLIS = 6000;
    private static final int MAX_GAP_MILLIS = 2000;
    private static final int MAX_SOAK_GAP_MILLIS = 20_000;
    private static final int FINAL_DAMAGE_COUNT = 8;

    /**
     * Injects at least one fault, and starts none after {@code endMillis}. Throws if a node does not recover.
     *
     * @param beforeFault runs while no fault of this schedule is in effect
     */
    public void injectFaults(List<FaultKind> kinds, long endMillis, Runnable beforeFault)
            throws IOException, InterruptedException, ExecutionException {
        List<FaultKind> round = new ArrayList<>();
        do {
            if (round.isEmpty()) {
                round.addAll(kinds);
                Collections.shuffle(round, random);
            }
            Thread.sleep(random.nextInt(options.soak ? MAX_SOAK_GAP_MILLIS : MAX_GAP_MILLIS));
            beforeFault.run();
            injectFault(
                    round.removeLast(),
                    Objects.requireNonNullElse(
                            options.outage, Duration.ofMillis(random.nextInt(MAX_RANDOM_OUTAGE_MILLIS))));
        } while (options.faultCount == null
                ? Interval.readClockMillis() < endMillis
                : faults.size() < options.faultCount);
    }

    /**
     * Damages the files of one spool node repeatedly. If no other spool fault follows, every object keeps a replica, so that not
     * even a spanning query may recompute a task.
     */
    public void damageOneSpoolNode() throws IOException, InterruptedException, ExecutionException {
        LocalNode node = deployment.getNodes(SPOOL).getLast();
        String cluster = Objects.requireNonNull(node.cluster());
        for (int index = 0; index < FINAL_DAMAGE_COUNT; index++) {
            injectFault(FaultKind.DAMAGE_SPOOL, cluster, List.of(node), Duration.ZERO);
        }
        injectFault(FaultKind.CORRUPT_SPOOL, cluster, List.of(node), Duration.ZERO);
    }

    private void injectFault(FaultKind kind, Duration outage)
            throws IOException, InterruptedException, ExecutionException {
        String drawnCluster = Objects.requireNonNull(
                pickOne(deployment.getNodes(COORDINATOR)).getFirst().cluster());
        List<LocalNode> nodes = pickNodes(kind, drawnCluster);
        injectFault(kind, nodes.stream().findFirst().map(LocalNode::cluster).orElse(drawnCluster), nodes, outage);
    }

    private void injectFault(FaultKind kind, String cluster, List<LocalNode> nodes, Duration outage)
            throws IOException, InterruptedException, ExecutionException {
        List<String> nodeIds = nodes.stream().map(LocalNode::id).toList();
        // A restart would hide a leak.
        if (options.soak
                && kind.getAction() != FaultKind.Action.PAUSE
                && nodeIds.stream().anyMatch(id -> id.endsWith("-1"))) {
            deployment.getBreakpoint().release(nodes);
            return;
        }
        long startMillis = Interval.readClockMillis();
        log.printf("%d ms: %s %s, outage %d ms%n", startMillis, kind, nodeIds, outage.toMillis());
        ReplicaInventory inventory = new ReplicaInventory(kind, nodes);
        try {
            new NodeFaultInjector(deployment, cluster, nodes, outage, inventory, log)
                    .injectFault(kind.getAction(), clients, random);
        } finally {
            faults.add(new Fault(kind, nodeIds, Interval.createUntilNow(startMillis), inventory.getObjectsByQueryId()));
        }
        // A second fault before the repair could destroy the last replica, which P2 does not cover.
        deployment.awaitRepair(cluster);
    }

    private List<LocalNode> pickNodes(FaultKind kind, String cluster) throws IOException {
        LocalNode leader = deployment.getProcesses().awaitLeader(cluster);
        List<LocalNode> standbys = listNodes(cluster, COORDINATOR).stream()
                .filter(node -> !node.equals(leader))
                .toList();
        return switch (kind.getTarget()) {
            case WORKER -> pickOne(listNodes(cluster, WORKER));
            case SPOOL -> pickOne(listNodes(cluster, SPOOL));
            case TWO_SPOOLS -> {
                List<LocalNode> spoolNodes = new ArrayList<>(listNodes(cluster, SPOOL));
                Collections.shuffle(spoolNodes, random);
                yield spoolNodes.subList(0, 2);
            }
            case ALL_SPOOLS -> listNodes(cluster, SPOOL);
            case LEADER -> List.of(leader);
            case LEADER_BEFORE_COMMIT -> awaitCommitter("before-commit");
            case LEADER_DURING_COMMIT -> awaitCommitter("during-commit");
            case LEADER_AFTER_COMMIT -> awaitCommitter("after-commit");
            case STANDBY -> pickOne(standbys);
            case QUORUM -> List.of(leader, pickOne(standbys).getFirst());
            case ALL_COORDINATORS -> listNodes(cluster, COORDINATOR);
            case RACK -> {
                String rack = pickOne(listNodes(cluster, SPOOL)).getFirst().rack();
                yield deployment.getNodes().stream()
                        .filter(node ->
                                cluster.equals(node.cluster()) && node.rack().equals(rack))
                        .toList();
            }
            case GATEWAY -> pickOne(deployment.getNodes(GATEWAY));
            case ALL_GATEWAYS -> deployment.getNodes(GATEWAY);
            case ALL_NODES -> deployment.getNodes();
            case OBJECT_STORE -> List.of();
        };
    }

    private List<LocalNode> awaitCommitter(String point) throws IOException {
        return List.of(deployment.getBreakpoint().awaitCommitter(point, deployment.getNodes(COORDINATOR)));
    }

    private List<LocalNode> listNodes(String cluster, Role role) {
        return deployment.getNodes(role).stream()
                .filter(node -> cluster.equals(node.cluster()))
                .toList();
    }

    private List<LocalNode> pickOne(List<LocalNode> nodes) {
        return List.of(nodes.get(random.nextInt(nodes.size())));
    }
}
