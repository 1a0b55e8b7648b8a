package dev.bobbin.coordinator.simulation;

import com.google.common.collect.Sets;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;

/** Injects faults of a few kinds, chosen by the seed, and undoes each after a random time. */
final class RandomFaults {
    enum Kind {
        COORDINATOR_CRASH,
        ALL_COORDINATORS_CRASH,
        COORDINATOR_PAUSE,
        COORDINATOR_PARTITION,
        COORDINATOR_CUT_FROM_WORKERS,
        CLOCK_STEP,
        CONNECTION_RESET,
        WORKER_CRASH,
        WORKER_PAUSE,
        WORKER_BROKEN,
        WORKER_DRAIN,
        SPOOL_CRASH,
        TWO_SPOOL_NODES_CRASH,
        SPOOL_PAUSE,
        SPOOL_DRAIN,
        SPOOL_EMPTY_DISK,
        SPOOL_OLD_DISK,
        SPOOL_CORRUPTION,
        SPOOL_FULL_DISK,
        SPOOL_BROKEN,
        RACK_LOSS,
        PARTITION,
        ONE_WAY_PARTITION,
        CLIENT_CANCEL,
        CLIENT_CRASH,
        SCHEDULER_EXCEPTION
    }

    /** After these, no saved task may run again. */
    static final Set<Kind> SPOOL_PRESERVING_KINDS = EnumSet.of(
            Kind.COORDINATOR_CRASH,
            Kind.ALL_COORDINATORS_CRASH,
            Kind.COORDINATOR_PAUSE,
            Kind.COORDINATOR_PARTITION,
            Kind.CLOCK_STEP,
            Kind.COORDINATOR_CUT_FROM_WORKERS,
            Kind.CONNECTION_RESET,
            Kind.WORKER_CRASH,
            Kind.WORKER_PAUSE,
            Kind.WORKER_BROKEN,
            Kind.WORKER_DRAIN,
            Kind.SPOOL_DRAIN,
            Kind.SPOOL_FULL_DISK,
            Kind.SPOOL_BROKEN,
            Kind.CLIENT_CANCEL,
            Kind.CLIENT_CRASH,
            Kind.SCHEDULER_EXCEPTION);

    /** These may cost time, but fail no query other than one that they target. */
    static final Set<Kind> HARMLESS_KINDS = EnumSet.of(
            Kind.COORDINATOR_CRASH,
            Kind.ALL_COORDINATORS_CRASH,
            Kind.COORDINATOR_PAUSE,
            Kind.COORDINATOR_PARTITION,
            Kind.CLOCK_STEP,
            Kind.WORKER_DRAIN,
            Kind.CLIENT_CANCEL,
            Kind.CLIENT_CRASH,
            Kind.SCHEDULER_EXCEPTION);

    private static final int MAX_DURATION_EXPONENT = 15;
    private static final long MAX_CLOCK_STEP_MILLIS = 3_600_000;
    private static final int MAX_COMMIT_FAULT_COUNT = 4;
    private static final int MAX_CATALOG_OUTAGE_MILLIS = 20_000;

    final Set<Kind> injectedKinds = EnumSet.noneOf(Kind.class);

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final List<Kind> kinds = new ArrayList<>();
    private final List<Runnable> pendingRepairs = new ArrayList<>();
    private int remainingCommitFaultCount = MAX_COMMIT_FAULT_COUNT;

    RandomFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.events = cluster.events;
        List<Kind> allowed = List.copyOf(events.drawElement(
                List.of(HARMLESS_KINDS, SPOOL_PRESERVING_KINDS, EnumSet.allOf(Kind.class), EnumSet.allOf(Kind.class))));
        for (int count = 1 + events.random.nextInt(6); count > 0; count--) {
            kinds.add(events.drawElement(allowed));
        }
        if (allowed.contains(Kind.TWO_SPOOL_NODES_CRASH) && events.drawChance(0.3)) {
            kinds.add(Kind.TWO_SPOOL_NODES_CRASH);
        }
    }

    void injectFault() {
        Kind kind = events.drawElement(kinds);
        injectedKinds.add(kind);
        cluster.evidence.interruptionCount += HARMLESS_KINDS.contains(kind) ? 0 : 1;
        events.drawElement(cluster.coordinators).takeSnapshot();
        SimulatedCoordinator leader = cluster.log.getLeader();
        SimulatedCoordinator coordinator =
                leader != null && events.drawChance(0.8) ? leader : events.drawElement(cluster.coordinators);
        SimulatedWorker worker = events.drawElement(cluster.workers);
        SimulatedSpoolNode spoolNode = events.drawElement(cluster.spoolNodes);
        switch (kind) {
            case COORDINATOR_CRASH -> crash(List.of(coordinator));
            case ALL_COORDINATORS_CRASH -> crash(cluster.coordinators);
            case COORDINATOR_PAUSE -> pause(coordinator);
            case COORDINATOR_PARTITION -> partition(List.of(coordinator), cluster.coordinators, true);
            case COORDINATOR_CUT_FROM_WORKERS ->
                partition(cluster.workers, List.of(coordinator), events.random.nextBoolean());
            case CLOCK_STEP ->
                events.drawElement(cluster.coordinators).clockSkewMillis =
                        events.random.nextLong(-MAX_CLOCK_STEP_MILLIS, MAX_CLOCK_STEP_MILLIS);
            case CONNECTION_RESET -> resetConnection(events.drawElement(cluster.getProcesses()));
            case WORKER_CRASH -> crash(List.of(worker));
            case WORKER_PAUSE -> pause(worker);
            case WORKER_BROKEN -> {
                worker.broken = true;
                repairLater(() -> worker.broken = false);
            }
            case WORKER_DRAIN -> drain(worker);
            case SPOOL_CRASH -> crash(List.of(spoolNode));
            case TWO_SPOOL_NODES_CRASH -> crashTogether(List.of(spoolNode, events.drawElement(cluster.spoolNodes)));
            case SPOOL_PAUSE -> pause(spoolNode);
            case SPOOL_DRAIN -> drain(spoolNode);
            case SPOOL_EMPTY_DISK -> {
                crash(List.of(spoolNode));
                cluster.evidence.destroyedReplicas.addAll(
                        spoolNode.disk.objects().keySet());
                spoolNode.wipeDisk();
            }
            case SPOOL_OLD_DISK -> restoreOldDisk(spoolNode);
            case SPOOL_CORRUPTION -> corruptObject(spoolNode);
            case SPOOL_FULL_DISK -> {
                spoolNode.capacityBytes = spoolNode.usedBytes;
                long startMillis = events.getMillis();
                repairLater(() -> {
                    spoolNode.capacityBytes = cluster.options.spoolCapacityBytes;
                    cluster.evidence.recordFullDisk(startMillis, events.getMillis());
                });
            }
            case SPOOL_BROKEN -> {
                spoolNode.failsWrites = true;
                repairLater(() -> spoolNode.failsWrites = false);
            }
            case RACK_LOSS ->
                crash(cluster.getProcesses().stream()
                        .filter(process -> process.rack.equals(worker.rack))
                        .toList());
            case PARTITION, ONE_WAY_PARTITION -> partition(drawProcesses(), drawProcesses(), kind == Kind.PARTITION);
            case SCHEDULER_EXCEPTION ->
                coordinator.clockReadsUntilException = 1 + events.random.nextInt(1 << events.random.nextInt(8));
            case CLIENT_CANCEL -> events.drawElement(cluster.clients).cancel();
            case CLIENT_CRASH -> events.drawElement(cluster.clients).stopped = true;
        }
    }

    /** Faults at random times would seldom hit a commit, so some are injected between its steps. */
    void onCommitStep(SimulatedCoordinator coordinator, QueryId queryId) {
        if (remainingCommitFaultCount == 0 || events.random.nextBoolean()) {
            return;
        }
        remainingCommitFaultCount--;
        switch (events.random.nextInt(8)) {
            case 0, 1 -> {
                injectedKinds.add(Kind.COORDINATOR_CRASH);
                crash(List.of(coordinator));
            }
            case 2, 3, 4 -> {
                injectedKinds.add(Kind.COORDINATOR_PAUSE);
                pause(coordinator);
            }
            case 5, 6 ->
                cluster.clients.stream()
                        .filter(client -> queryId.equals(client.queryId))
                        .forEach(SimulatedClient::cancel);
            default -> {
                cluster.catalog.outageEndMillis = events.getMillis() + events.random.nextInt(MAX_CATALOG_OUTAGE_MILLIS);
            }
        }
    }

    void stopCommitFaults() {
        remainingCommitFaultCount = 0;
        repairAll();
    }

    /** Undoes every fault that is still in effect. */
    void repairAll() {
        while (!pendingRepairs.isEmpty()) {
            pendingRepairs.removeFirst().run();
        }
    }

    private void repairLater(Runnable repair) {
        repairAfter(1L + events.random.nextLong(2L << events.random.nextInt(4, MAX_DURATION_EXPONENT)), repair);
    }

    private void repairAfter(long delayMillis, Runnable repair) {
        pendingRepairs.add(repair);
        events.schedule(delayMillis, () -> {
            if (pendingRepairs.remove(repair)) {
                repair.run();
            }
        });
    }

    private void crash(List<? extends SimulatedProcess> processes) {
        boolean closeConnections = events.random.nextBoolean();
        for (SimulatedProcess process : processes) {
            process.crash(closeConnections);
            repairLater(process::start);
        }
    }

    /** The nodes stay down for so long that the recomputation of their objects races with their return. */
    private void crashTogether(List<SimulatedSpoolNode> nodes) {
        nodes.forEach(node -> node.crash(true));
        for (SimulatedSpoolNode node : nodes) {
            repairAfter(events.random.nextLong(1000, 5000), node::start);
        }
    }

    private void pause(SimulatedProcess process) {
        process.pause();
        repairLater(process::resume);
    }

    private void partition(List<? extends SimulatedProcess> from, List<? extends SimulatedProcess> to, boolean twoWay) {
        for (SimulatedProcess source : from) {
            List<? extends SimulatedProcess> targets =
                    to.stream().filter(target -> !target.equals(source)).toList();
            source.blockedTargets.addAll(targets);
            targets.stream().filter(_ -> twoWay).forEach(target -> target.blockedTargets.add(source));
            repairLater(() -> targets.forEach(target -> {
                source.blockedTargets.remove(target);
                target.blockedTargets.remove(source);
            }));
        }
    }

    private List<SimulatedProcess> drawProcesses() {
        double fraction = events.random.nextDouble();
        return cluster.getProcesses().stream()
                .filter(_ -> events.drawChance(fraction))
                .toList();
    }

    private void resetConnection(SimulatedProcess process) {
        if (!process.links.isEmpty()) {
            events.drawElement(process.links).resetAt(process);
        }
    }

    private void restoreOldDisk(SimulatedSpoolNode node) {
        SimulatedSpoolNode.Disk backup = node.disk.copy();
        repairLater(() -> {
            crash(List.of(node));
            cluster.evidence.destroyedReplicas.addAll(Sets.difference(
                    node.disk.objects().keySet(), backup.objects().keySet()));
            node.disk = backup;
        });
    }

    private void corruptObject(SimulatedSpoolNode node) {
        List<AttemptId> objectIds = List.copyOf(node.disk.objects().keySet());
        if (!objectIds.isEmpty()) {
            AttemptId objectId = events.drawElement(objectIds);
            List<SimulatedSpoolNode> victims = events.random.nextBoolean() ? List.of(node) : cluster.spoolNodes;
            victims.stream().filter(SimulatedProcess::isRunning).forEach(victim -> victim.corruptObject(objectId));
        }
    }

    private void drain(SimulatedProcess process) {
        SimulatedCoordinator leader = cluster.log.getLeader();
        if (leader != null
                && leader.isRunning()
                && cluster.getLeaderStatus().nodes().stream()
                        .anyMatch(node -> node.nodeId().equals(process.id))) {
            var _ = cluster.getLeaderRequests().setDraining(process.id, true);
            repairLater(() -> endDrain(process));
        }
    }

    /** Repeats the request until a leader has committed it, as an operator would. */
    private void endDrain(SimulatedProcess process) {
        SimulatedCoordinator leader = cluster.log.getLeader();
        var response = leader == null || !leader.isRunning()
                ? null
                : leader.coordinator
                        .findRequests()
                        .map(requests -> requests.setDraining(process.id, false))
                        .orElse(null);
        events.schedule(500, () -> {
            if (response == null || response.state() != Future.State.SUCCESS) {
                endDrain(process);
            }
        });
    }
}
