package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.coordinator.api.ClusterStatus;
import dev.bobbin.coordinator.api.NotLeaderException;
import dev.bobbin.coordinator.scheduler.CatalogChanges;
import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.scheduler.Environment;
import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.coordinator.scheduler.QueryPlanning;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.scheduler.SchedulerSettings;
import dev.bobbin.coordinator.scheduler.SpoolPinger;
import dev.bobbin.coordinator.scheduler.term.ClusterClock;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.EntryEffects;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.coordinator.state.LogRecord.ClockStepped;
import dev.bobbin.coordinator.state.LogRecord.LeaderElected;
import dev.bobbin.spool.SpoolControlMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator as a single-threaded state machine from events to commands. Every coordinator applies the log and keeps
 * its connections; the one that is elected also runs a {@link Leader}. All methods run on the scheduler thread.
 */
public final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final long NOT_ELECTED = -1;

    /** A record that belongs to no query could not be applied. The state may be half changed, so the coordinator must stop. */
    public static final class ApplyFailedException extends RuntimeException {
        ApplyFailedException(LogEntry entry, Throwable cause) {
            super("Cannot apply an entry of term " + entry.term(), cause);
        }
    }

    private final SchedulerSettings settings;
    private final Environment environment;
    private final ClusterClock clock;
    private final ReplicatedLog log;
    private final QueryPlanning planning;
    private final CatalogChanges catalogChanges;
    private final Set<Peer<WorkerControlMessage>> workerPeers = new LinkedHashSet<>();
    private final SpoolHeartbeats spoolHeartbeats;
    private final SpoolReachability spoolReachability;
    private final GatewayProbes gatewayProbes = new GatewayProbes();

    private ClusterState state = new ClusterState();
    private long electedTerm = NOT_ELECTED;
    private long appliedTerm;
    private @Nullable Leader leader;

    public Coordinator(
            SchedulerSettings settings,
            Environment environment,
            ReplicatedLog log,
            QueryPlanning planning,
            CatalogChanges catalogChanges,
            SpoolPinger spoolPinger) {
        this.settings = settings;
        this.environment = environment;
        this.clock = new ClusterClock(environment, log::findLatestPeerEpochMillis);
        this.log = log;
        this.planning = planning;
        this.catalogChanges = catalogChanges;
        this.spoolReachability = new SpoolReachability(environment, spoolPinger);
        this.spoolHeartbeats = new SpoolHeartbeats(settings.suspicionTimeoutMillis());
    }

    public ClusterState getState() {
        return state;
    }

    public Connectivity getConnectivity() {
        int unreachableCount = spoolReachability.countUnreachableNodes();
        return new Connectivity(
                workerPeers.size(),
                Math.max(0, spoolHeartbeats.getNodeCount() - unreachableCount),
                unreachableCount,
                gatewayProbes.getContact(environment.getMillis()));
    }

    public void onGatewayProbe() {
        gatewayProbes.recordProbe(environment.getMillis());
        if (leader != null) {
            leader.onGatewayProbe();
        }
    }

    /** Returns the time that the leader's timestamps follow. */
    public long getEpochMillis() {
        return clock.getEpochMillis();
    }

    /** @throws NotLeaderException unless this coordinator leads and has applied the log of all earlier terms */
    public ClientRequests getRequests() {
        return findRequests().orElseThrow(() -> new NotLeaderException(findLeaderHttpAddress()));
    }

    public Optional<ClientRequests> findRequests() {
        return Optional.ofNullable(leader).map(current -> current.getRequests());
    }

    /** @param standbyReason what to report if this coordinator is not the leader */
    public ClusterStatus getClusterStatus(String standbyReason) {
        if (leader != null) {
            return leader.getReporter().createClusterStatus(log.describePeers());
        }
        return new ClusterStatus(
                settings.clusterId(),
                settings.nodeId(),
                false,
                appliedTerm,
                findLeaderHttpAddress(),
                standbyReason,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                List.of());
    }

    public void onElected(long term) {
        if (term == electedTerm) {
            return;
        }
        onDeposed();
        electedTerm = term;
        LeaderElected elected =
                new LeaderElected(settings.nodeId(), settings.httpAddress().toString());
        long epochMillis = clock.getEpochMillis();
        ClockStepped stepped = new ClockStepped(clock.getUnloggedStepMillis());

        log.append(new LogEntry(term, epochMillis, List.of(elected, stepped)));
    }

    /** Returns the estimated heap of the queries in the replicated state, or 0 on a standby, which serves none. */
    public long getRetainedBytes() {
        return leader == null ? 0 : leader.getRetainedBytes();
    }

    public void onDeposed() {
        electedTerm = NOT_ELECTED;
        Leader deposed = leader;
        leader = null;
        if (deposed != null) {
            LOG.info("No longer the leader of term {}", deposed.getTerm());
            deposed.stop();
        }
    }

    /** Applies the next committed entry. */
    public void onCommitted(LogEntry entry) {
        if (entry.term() > electedTerm) {
            onDeposed();
        }
        appliedTerm = entry.term();
        EntryEffects effects;
        try {
            effects = state.apply(entry);
        } catch (RuntimeException e) {
            throw new ApplyFailedException(entry, e);
        }
        effects.exceptions().forEach(environment::reportException);
        if (leader != null) {
            leader.onEntryApplied(effects);
        } else if (entry.term() == electedTerm) {
            startLeader();
        } else {
            clock.followLog(state.getEpochMillis());
        }
    }

    public void onSnapshotInstalled(ClusterState.Snapshot snapshot) {
        onDeposed();
        state = new ClusterState(snapshot);
        clock.followLog(state.getEpochMillis());
    }

    public void onWorkerConnected(Peer<WorkerControlMessage> peer) {
        workerPeers.add(peer);
        if (leader != null) {
            peer.send(new WorkerControlMessage.AnnounceLeader(leader.getTerm(), state.getLogId()));
        }
    }

    public void onWorkerReport(Peer<WorkerControlMessage> peer, WorkerControlMessage.Report report) {
        if (leader == null) {
            return;
        }
        if (report instanceof WorkerControlMessage.LogSequenceRecorded recorded) {
            leader.getSpool().onWorkerWitness(peer, recorded);
        } else {
            leader.getWorkerMonitor().onReport(peer, report);
        }
    }

    public void onWorkerDisconnected(Peer<WorkerControlMessage> peer) {
        workerPeers.remove(peer);
        if (leader != null) {
            leader.getWorkerMonitor().onDisconnect(peer);
            leader.getSpool().getLogLossDetector().onDisconnect(peer);
        }
    }

    public void onSpoolReport(Peer<SpoolControlMessage> peer, SpoolControlMessage.Report report) {
        if (report instanceof SpoolControlMessage.Heartbeat heartbeat) {
            if (!spoolHeartbeats.recordHeartbeat(peer, heartbeat, environment.getMillis())) {
                return;
            }
            spoolReachability.onHeartbeat(peer, heartbeat.endpoint());
        }
        if (leader != null) {
            leader.getSpool().onReport(peer, report);
        }
    }

    public void onSpoolDisconnected(Peer<SpoolControlMessage> peer) {
        spoolHeartbeats.removeConnection(peer);
        spoolReachability.removeConnection(peer);
        if (leader != null) {
            leader.getSpool().onDisconnect(peer);
        }
    }

    private void startLeader() {
        clock.markStepLogged(clock.getUnloggedStepMillis());
        LOG.info(
                "Leading term {} with {} queries in the log",
                electedTerm,
                state.getQueries().size());
        Leader started = new Leader(electedTerm, state, settings, environment, clock, log, planning, catalogChanges);
        leader = started;
        workerPeers.forEach(peer -> peer.send(new WorkerControlMessage.AnnounceLeader(electedTerm, state.getLogId())));
        spoolHeartbeats.replayHeartbeats(state.getSpoolNodes(), started.getSpool()::onReport);
        started.monitorConnectivity(this::getConnectivity);
    }

    private @Nullable String findLeaderHttpAddress() {
        return state.findLeader()
                .filter(elected -> !elected.nodeId().equals(settings.nodeId()))
                .map(LeaderElected::httpAddress)
                .orElse(null);
    }
}
