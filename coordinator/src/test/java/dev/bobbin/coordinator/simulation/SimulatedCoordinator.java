package dev.bobbin.coordinator.simulation;

import com.google.common.base.Throwables;
import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.scheduler.Environment;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.scheduler.SchedulerSettings;
import dev.bobbin.coordinator.scheduler.leader.Coordinator;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.rpc.RpcErrorCode;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.SpoolEndpoint;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The real {@link Coordinator} in a simulated process, with a skewed wall clock. */
final class SimulatedCoordinator extends SimulatedProcess {
    private static final long EPOCH_MILLIS = 1_800_000_000_000L;
    private static final long MAX_CLOCK_SKEW_MILLIS = 5000;
    private static final long ROLE_CHECK_MILLIS = 1000;

    Coordinator coordinator;
    long electedTerm = -1;
    boolean steppedDown;
    long clockSkewMillis;

    boolean isCutFromGateways;

    /** The spool nodes to which its own connections fail, while theirs to it work. */
    List<? extends SimulatedProcess> unreachableSpoolNodes = List.of();

    /** If positive, the clock throws at this read among those made on behalf of a query. */
    int clockReadsUntilException;

    private final SchedulerSettings settings;

    private int appliedCount;
    private byte[] snapshot;
    private int snapshotCount;
    private boolean diverged;

    SimulatedCoordinator(SimulatedCluster cluster, String id, String rack) {
        super(cluster, id, rack);
        Map<String, String> properties = new HashMap<>(cluster.options.properties);
        properties.putAll(Map.of("node.id", id, "node.rack", rack, "node.host", id, "node.http-port", "8080"));
        settings = SchedulerSettings.from(Configuration.of(properties), cluster.options.chunkBytes);
        clockSkewMillis = events.random.nextLong(MAX_CLOCK_SKEW_MILLIS);
    }

    @Override
    void onStart() {
        coordinator = new Coordinator(
                settings,
                new SimulatedEnvironment(),
                new LogAdapter(),
                new SimulatedPlanning(this),
                new SimulatedChanges(this),
                this::pingSpoolNode);
        electedTerm = -1;
        diverged = false;
        appliedCount = snapshotCount;
        if (snapshot != null) {
            coordinator.onSnapshotInstalled(RecordCodec.decode(snapshot, ClusterState.Snapshot.class));
        }
        repeat(ROLE_CHECK_MILLIS, () -> {
            if (!isCutFromGateways) {
                coordinator.onGatewayProbe();
            }
            if (electedTerm != -1 && (electedTerm != cluster.log.getTerm() || !cluster.log.hasMajority(this))) {
                depose();
            }
        });
    }

    @Override
    void crash(boolean closeConnections) {
        electedTerm = -1;
        super.crash(closeConnections);
    }

    @Override
    boolean canReach(SimulatedProcess other) {
        return super.canReach(other) && !unreachableSpoolNodes.contains(other);
    }

    void takeSnapshot() {
        if (isRunning() && !diverged) {
            snapshot = RecordCodec.encode(coordinator.getState().createSnapshot());
            snapshotCount = appliedCount;
        }
    }

    /** Deletes its snapshot, so that the next start replays the log. */
    void dropSnapshot() {
        snapshot = null;
        snapshotCount = 0;
    }

    void becomeLeader(long term) {
        depose();
        catchUp();
        electedTerm = term;
        coordinator.onElected(term);
    }

    void catchUp() {
        if (diverged) {
            crash(true);
            start();
        }
        while (appliedCount < cluster.log.entries.size()) {
            coordinator.onCommitted(cluster.log.entries.get(appliedCount++));
        }
    }

    void acceptWorker(Link<WorkerControlMessage> link) {
        link.server.onMessage =
                message -> coordinator.onWorkerReport(link.server, (WorkerControlMessage.Report) message);
        link.server.onClose = () -> coordinator.onWorkerDisconnected(link.server);
        link.server.sendCheck = message -> {
            cluster.commandListener.accept(message);
            if (message instanceof WorkerControlMessage.StartAttempt start
                    && start.morselInputs().getFirst().length > cluster.options.taskInputsBytes) {
                throw new BobbinException(RpcErrorCode.RPC_MESSAGE_TOO_LARGE, "Simulated size limit");
            }
        };
        coordinator.onWorkerConnected(link.server);
    }

    void acceptSpoolNode(Link<SpoolControlMessage> link) {
        link.server.onMessage = message -> {
            coordinator.onSpoolReport(link.server, (SpoolControlMessage.Report) message);
            if (cluster.options.bug == InsertedBug.DELETE_ON_ABSENCE_FROM_LOG
                    && message instanceof SpoolControlMessage.Inventory inventory) {
                List<AttemptId> absent = inventory.objects().stream()
                        .filter(objectId ->
                                coordinator.getState().findWinner(objectId).isEmpty())
                        .toList();
                link.server.send(new SpoolControlMessage.DeleteObjects(inventory.term(), absent));
            }
        };
        link.server.onClose = () -> coordinator.onSpoolDisconnected(link.server);
    }

    /** The scheduler reads the clock in most of its steps, so an exception there interrupts them at arbitrary points. */
    private void injectException() {
        if (clockReadsUntilException > 0
                && StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getMethodName().equals("runForQuery")))
                && --clockReadsUntilException == 0) {
            throw new InjectedException(++cluster.injectedExceptionCount);
        }
    }

    private CompletableFuture<?> pingSpoolNode(SpoolEndpoint endpoint) {
        return cluster.spoolNodes.stream().anyMatch(node -> node.id.equals(endpoint.nodeId()) && canReach(node))
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(new IOException("Unreachable"));
    }

    private long getWallMillis() {
        return EPOCH_MILLIS + clockSkewMillis + events.getMillis();
    }

    private void depose() {
        electedTerm = -1;
        coordinator.onDeposed();
    }

    private final class LogAdapter implements ReplicatedLog {
        @Override
        public void append(LogEntry entry) {
            if (cluster.options.bug == InsertedBug.TWO_WINNERS
                    && (diverged || !cluster.log.hasMajority(SimulatedCoordinator.this))) {
                diverged = true;
                schedule(1, () -> coordinator.onCommitted(entry));
            } else {
                cluster.log.append(entry);
            }
        }

        @Override
        public List<NodeStatus> describePeers() {
            return List.of();
        }

        @Override
        public OptionalLong findLatestPeerEpochMillis() {
            return cluster.coordinators.stream()
                    .filter(peer -> cluster.options.hasPeerClocks && !peer.id.equals(id))
                    .mapToLong(SimulatedCoordinator::getWallMillis)
                    .max();
        }

        @Override
        public void handOverIf(Predicate<Connectivity> condition) {
            schedule(
                    cluster.drawNetworkDelay(),
                    () -> cluster.coordinators.stream()
                            .filter(peer -> !peer.id.equals(id)
                                    && canReach(peer)
                                    && condition.test(peer.coordinator.getConnectivity()))
                            .findFirst()
                            .ifPresent(peer -> cluster.log.handOver(SimulatedCoordinator.this, peer)));
        }

        @Override
        public void stepDown() {
            steppedDown = true;
            schedule(0, SimulatedCoordinator.this::depose);
        }
    }

    private final class SimulatedEnvironment implements Environment {
        @Override
        public long getMillis() {
            injectException();
            return events.getMillis();
        }

        @Override
        public long getEpochMillis() {
            return getWallMillis();
        }

        @Override
        public RandomGenerator getRandom() {
            return events.random;
        }

        @Override
        public RandomGenerator getSecretRandom() {
            return events.random;
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            SimulatedCoordinator.this.schedule(delayMillis, action);
        }

        @Override
        public void execute(Runnable action) {
            schedule(0, action);
        }

        @Override
        public void reportException(QueryId queryId, Throwable cause) {
            InvariantChecker.check(
                    cause instanceof InjectedException
                            || !cluster.getSpec(queryId).getDefectErrorNames().isEmpty(),
                    "13: the scheduler throws only where a defect was injected",
                    () -> Throwables.getStackTraceAsString(cause));
        }
    }
}
