package dev.bobbin.benchmark.promise.deployment;

import static com.google.common.base.Preconditions.checkState;

import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.FaultKind.Action;
import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.benchmark.promise.load.BackgroundThreads;
import dev.bobbin.benchmark.promise.load.Clients;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.node.Role;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testing.process.SmallDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** Applies one fault to {@code nodes}, and returns when they run again. */
record NodeFaultInjector(
        Deployment deployment,
        String cluster,
        List<LocalNode> nodes,
        Duration outage,
        ReplicaInventory inventory,
        PrintWriter log) {
    private static final double FULL_FRACTION = 0.95;
    /** Admission refuses earlier than {@link #FULL_FRACTION}, because of reservations and the repair headroom. */
    private static final double MIN_FULL_FRACTION = 0.85;
    /** The approximate size of both replicas of one row of a filler's result. */
    private static final long FILLER_ROW_BYTES = 100;

    private static final long MAX_SEQUENCE_LENGTH = 10_000;

    void injectFault(Action action, Clients clients, RandomGenerator random)
            throws IOException, InterruptedException, ExecutionException {
        switch (action) {
            case KILL -> killAndStart(false);
            case WIPE -> killAndStart(true);
            case PAUSE -> {
                pauseNodes();
                deployment.getBreakpoint().release(nodes);
                inventory.recordObjects();
                Thread.sleep(outage);
                resumeNodes();
            }
            case RESTART -> restartInTurn();
            case REVERT -> revertDisk();
            case CORRUPT -> {
                // The corruption destroys some headers, and the node stores new objects meanwhile.
                inventory.recordObjects();
                DataFiles.corruptSegments(SmallDisk.resolveDataDirectory(nodes.getFirst()), random);
                inventory.recordObjects();
            }
            case DAMAGE -> damageFile(random);
            case LOSE -> {
                getProcesses().kill(nodes);
                replaceAfterRepair();
            }
            case LOSE_SILENTLY -> {
                pauseNodes();
                replaceAfterRepair();
            }
            case DECLARE_LOST -> {
                getProcesses().kill(nodes);
                deployment.declareLost(cluster);
                Thread.sleep(outage);
                startNodes(false);
            }
            case FILL_WITH_RESULTS -> fillWithResults(clients);
            case FILL_DISK -> fillDisks();
            case KILL_IN_RESPONSE -> killGatewaysInResponse();
            case KILL_WITHOUT_STORE -> {
                deployment.getProxy().getStore().crash();
                killGatewaysInResponse();
                deployment.getProxy().getStore().start();
            }
            case FAIL_REQUESTS -> deployment.getObjectStore().failRequests(outage);
            case STALL_DISK -> stallDisk();
            case PARTITION_TO_SPOOL -> partitionNetwork(nodes, deployment.getNodes(Role.SPOOL));
            case PARTITION_TO_COORDINATORS -> partitionNetwork(nodes, deployment.getNodes(Role.COORDINATOR));
            case PARTITION_INBOUND ->
                partitionNetwork(deployment.createPacketFilter().nodes(), nodes);
        }
    }

    private void stallDisk() throws IOException, InterruptedException {
        DiskStall stall = DiskStall.blockSyncs(nodes.getFirst());
        try {
            awaitRepairDuringFault();
        } finally {
            stall.releaseSyncs();
        }
    }

    private void partitionNetwork(List<LocalNode> sources, List<LocalNode> destinations)
            throws IOException, InterruptedException {
        PacketFilter filter = deployment.createPacketFilter();
        filter.dropPackets(sources, destinations);
        try {
            awaitRepairDuringFault();
        } finally {
            filter.removeRule();
        }
    }

    /** Waits for the outage, and then requires a leader and two replicas of each object while the fault is still in effect. */
    private void awaitRepairDuringFault() throws InterruptedException {
        Thread.sleep(outage);
        deployment.awaitRepair(cluster);
        log.printf("  the leader is %s%n", getProcesses().awaitLeader(cluster).id());
    }

    private void killAndStart(boolean wipe) throws IOException, InterruptedException, ExecutionException {
        getProcesses().kill(nodes);
        deployment.getBreakpoint().release(nodes);
        inventory.recordObjects();
        LocalNode first = nodes.getFirst();
        if (deployment.isSupervised(first)) {
            ProcessCluster.waitUntil(
                    "the supervisor has restarted " + first.id(),
                    () -> first.getProcess().isAlive() && first.getProcess().hasStarted());
            if (!wipe) {
                return;
            }
        }
        Thread.sleep(outage);
        startNodes(wipe);
    }

    /** A supervised gateway restarts at once, so its file is damaged while it is paused, before the kill. */
    private void damageFile(RandomGenerator random) throws IOException, InterruptedException, ExecutionException {
        LocalNode node = nodes.getFirst();
        if (deployment.isSupervised(node)) {
            pauseNodes();
            log.println("  " + DataFiles.damageFile(node.getDataDirectory(), random));
            killAndStart(false);
        } else {
            getProcesses().kill(nodes);
            inventory.recordObjects();
            log.println("  " + DataFiles.damageFile(node.getDataDirectory(), random));
            startNodes(false);
        }
    }

    /** Starts the nodes concurrently, since a coordinator may wait for its peers. */
    private void startNodes(boolean wipe) throws InterruptedException, ExecutionException {
        List<Future<LocalNode>> starts = nodes.stream()
                .map(node -> BackgroundThreads.start(() -> {
                    deployment.restart(node, wipe);
                    return node;
                }))
                .toList();
        for (Future<LocalNode> start : starts) {
            start.get();
        }
    }

    private void pauseNodes() throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            getProcesses().pause(node);
        }
    }

    private void resumeNodes() throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            getProcesses().resume(node);
        }
    }

    private void restartInTurn() throws IOException {
        for (LocalNode node : nodes) {
            deployment.restart(node, false);
            if (node.cluster() != null) {
                deployment.awaitRepair(node.cluster());
            }
        }
    }

    /** The copy is taken from a paused process, so it is a state that a crash could have left. */
    private void revertDisk() throws IOException, InterruptedException, ExecutionException {
        LocalNode node = nodes.getFirst();
        Path backup = node.directory().resolve("old-data");
        pauseNodes();
        DataFiles.copyDirectory(node.getDataDirectory(), backup);
        resumeNodes();
        Thread.sleep(outage);
        deployment.awaitRepair(cluster);
        getProcesses().kill(nodes);
        DataFiles.replaceDirectory(backup, node.getDataDirectory());
        startNodes(false);
    }

    private void replaceAfterRepair() throws InterruptedException, ExecutionException {
        long startMillis = Interval.readClockMillis();
        List<String> spoolIds = nodes.stream()
                .filter(node -> node.role() == Role.SPOOL)
                .map(LocalNode::id)
                .toList();
        ProcessCluster.waitUntil(
                "the leader has given up on " + spoolIds,
                () -> getProcesses().awaitLeaderStatus(cluster).nodes().stream()
                        .noneMatch(node -> spoolIds.contains(node.nodeId()) && node.state() != NodeState.DEAD));
        deployment.awaitRepair(cluster);
        log.printf("  every object has two replicas again after %d ms%n", Interval.readClockMillis() - startMillis);
        Thread.sleep(outage);
        getProcesses().kill(nodes);
        startNodes(true);
    }

    /** The results stay for {@code query.result-retention}. */
    private void fillWithResults(Clients clients) throws InterruptedException {
        long capacityBytes = getProcesses().awaitLeaderStatus(cluster).spoolCapacityBytes();
        long endMillis = Interval.readClockMillis() + outage.toMillis();
        double maxFraction = 0;
        boolean refused = false;
        while (Interval.readClockMillis() < endMillis) {
            double fraction = measureSpoolFraction();
            maxFraction = Math.max(maxFraction, fraction);
            if (fraction < FULL_FRACTION && !refused) {
                QueryError error = clients.observeQuery(ClientKind.HTTP, createFiller(capacityBytes, fraction))
                        .error();
                checkState(
                        error == null || error.name().equals("SPOOL_CAPACITY_EXCEEDED"),
                        "A result within its user's quota failed with %s",
                        error);
                refused = error != null;
            } else {
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
        // This includes the result of the last filler.
        double endFraction = measureSpoolFraction();
        maxFraction = Math.max(maxFraction, endFraction);
        log.printf("  the spool is %.1f%% full, and was at most %.1f%% full%n", 100 * endFraction, 100 * maxFraction);
        checkState(
                maxFraction >= (refused ? MIN_FULL_FRACTION : FULL_FRACTION),
                "fill_spool reached a fraction of only %s",
                maxFraction);
        ProcessCluster.waitUntil("the filler results have expired", () -> measureSpoolFraction() < FULL_FRACTION / 2);
    }

    /**
     * Returns a query whose result takes about a quarter of the space that is left to fill, and at least 1% of the spool. Its user has
     * no other result, so it is within the default {@code query.max-result-fraction}.
     */
    private static ClientQuery createFiller(long capacityBytes, double usedFraction) {
        double sizeBytes = capacityBytes * Math.max(0.01, (FULL_FRACTION - usedFraction) / 4);
        long sequenceLength = Math.clamp((long) Math.sqrt(sizeBytes / FILLER_ROW_BYTES), 1, MAX_SEQUENCE_LENGTH);
        String sql = """
            SELECT to_hex(sha256(to_big_endian_64(x * %1$d + y)))
            FROM UNNEST(sequence(1, %1$d)) a(x), UNNEST(sequence(1, %1$d)) b(y)""".formatted(sequenceLength);
        return ClientQuery.create("filler", sql, Map.of()).withUser("filler-" + Interval.readClockMillis());
    }

    private double measureSpoolFraction() {
        ClusterStatus status = getProcesses().awaitLeaderStatus(cluster);
        return (double) status.spoolUsedBytes() / status.spoolCapacityBytes();
    }

    private void fillDisks() throws IOException, InterruptedException {
        long endMillis = Interval.readClockMillis() + outage.toMillis();
        do {
            // The node frees space whenever it deletes an object.
            for (LocalNode node : nodes) {
                SmallDisk.fill(node);
            }
            Thread.sleep(Duration.ofMillis(100));
        } while (Interval.readClockMillis() < endMillis);
        for (LocalNode node : nodes) {
            SmallDisk.free(node);
        }
    }

    private void killGatewaysInResponse() throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            deployment.getProxy().killInResponse(node);
            Thread.sleep(outage);
            deployment.restart(node, false);
        }
    }

    private ProcessCluster getProcesses() {
        return deployment.getProcesses();
    }
}
