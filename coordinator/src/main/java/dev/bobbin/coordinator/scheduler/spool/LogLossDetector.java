package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.coordinator.scheduler.query.LiveQueries;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogRecord.Barrier;
import dev.bobbin.coordinator.state.LogRecord.CommitFailed;
import dev.bobbin.coordinator.state.LogRecord.QueryFailed;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.spool.LogPosition;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.SpoolControlMessage.Heartbeat;
import dev.bobbin.spool.SpoolControlMessage.RecordLogSequence;
import dev.bobbin.spool.SpoolControlMessage.ReplaceLog;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a log that has lost committed entries, as when two coordinators return with old disks. The coordinators cannot
 * detect that alone, so the leader sends the log sequence to the spool nodes, whose heartbeats report it to later leaders.
 */
public final class LogLossDetector {
    private static final Logger LOG = LoggerFactory.getLogger(LogLossDetector.class);

    private static final int WITNESS_COUNT = 2;

    private final LeaderContext context;
    private final LiveQueries queries;
    private final SpoolNodes nodes;

    /** The connections of the nodes that have another log ID, a higher term, or a sequence that the log lacks. */
    private final Set<Peer<?>> disagreeingPeers = new HashSet<>();

    /** The reports of those nodes, once a later commit has proved that this leader is not deposed. */
    private final Map<Peer<?>, String> proofs = new LinkedHashMap<>();

    private long publishedSequence;

    LogLossDetector(LeaderContext context, LiveQueries queries, SpoolNodes nodes) {
        this.context = context;
        this.queries = queries;
        this.nodes = nodes;
    }

    public void publishSequence() {
        if (publishedSequence != context.getState().getSequence()) {
            publishedSequence = context.getState().getSequence();
            nodes.getAll().forEach(this::publishSequence);
        }
    }

    /** Called for each entry before its effects are acknowledged. The other nodes learn of it from the periodic {@link #publishSequence()}. */
    public void publishSequenceToWitnesses() {
        nodes.getAll().stream()
                .filter(RemoteSpoolNode::isReachable)
                .limit(WITNESS_COUNT)
                .forEach(this::publishSequence);
    }

    void publishSequence(RemoteSpoolNode node) {
        node.send(new RecordLogSequence(
                context.getTerm(),
                context.getState().getLogId(),
                context.getState().getSequence()));
    }

    /** Returns whether this log holds all that the node has seen. If not, the node must get no command. */
    boolean checkHeartbeat(Peer<SpoolControlMessage> peer, Heartbeat heartbeat) {
        LogPosition position = heartbeat.logPosition();
        if (isObsolete(position)) {
            LOG.warn(
                    "Emptying spool node {}, whose directory is from the earlier log {}",
                    heartbeat.endpoint().nodeId(),
                    position.logId());
            onDisconnect(peer);
            peer.send(new ReplaceLog(context.getTerm(), context.getState().getLogId()));
            return false;
        }
        checkPosition(peer, "spool node " + heartbeat.endpoint().nodeId(), position);
        return !disagreeingPeers.contains(peer);
    }

    void checkPosition(Peer<?> peer, String nodeName, LogPosition position) {
        Optional<String> disagreement = findDisagreement(position);
        if (disagreement.isPresent() && disagreeingPeers.add(peer)) {
            String proof = nodeName + " " + disagreement.get();
            context.getLog().append(new Barrier(), () -> {
                if (!isObsolete(position)) {
                    recordProof(peer, proof);
                }
            });
        }
    }

    /**
     * Returns whether the node was down while its cluster was emptied. If only the coordinators had lost their disks, no spool node would
     * have registered with this log.
     */
    private boolean isObsolete(LogPosition position) {
        return position.logId() != 0
                && position.logId() < context.getState().getLogId()
                && context.getState().getSpoolNodes().size() >= ClusterState.REPLICA_COUNT;
    }

    private Optional<String> findDisagreement(LogPosition position) {
        long logId = context.getState().getLogId();
        if (position.logId() != 0 && position.logId() != logId) {
            return Optional.of(
                    "belongs to the log %d, but the leader has the log %d".formatted(position.logId(), logId));
        }
        return position.term() <= context.getTerm()
                        && context.getState().containsEntry(position.term(), position.sequence())
                ? Optional.empty()
                : Optional.of("has seen term %d and the entry %d, but the leader of term %d lacks one of them"
                        .formatted(position.term(), position.sequence(), context.getTerm()));
    }

    /** A node that is sent the present sequence would forget the one that proves the loss. */
    boolean hasDisagreeingPeer() {
        return !disagreeingPeers.isEmpty();
    }

    public void onDisconnect(Peer<?> peer) {
        disagreeingPeers.remove(peer);
        proofs.remove(peer);
    }

    /** Describes the loss for as long as a node that proves it is connected. */
    public Optional<String> findLoss() {
        return proofs.values().stream().findFirst().map(LogLossDetector::describeLoss);
    }

    public Optional<BobbinException> findRefusal() {
        return findLoss().map(message -> new BobbinException(CoordinatorErrorCode.COORDINATOR_LOG_LOST, message));
    }

    private void recordProof(Peer<?> peer, String proof) {
        if (disagreeingPeers.contains(peer)) {
            proofs.put(peer, proof);
        }
        LOG.error("{}: {}", CoordinatorErrorCode.COORDINATOR_LOG_LOST, describeLoss(proof));
        queries.getAll().forEach(run -> failQuery(run.getState(), describeLoss(proof)));
    }

    /** The lost entries may have committed the query's change of a table. */
    private void failQuery(Query query, String loss) {
        if (query.getChange() == null && query.getAdmission() == null) {
            context.failQuery(
                    query.getId(),
                    CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN,
                    loss + ". If the statement is a write, it may or may not be committed");
            return;
        }
        if (query.getChange() == null) {
            context.failQuery(query.getId(), CoordinatorErrorCode.COORDINATOR_LOG_LOST, loss);
            return;
        }
        Failure failure = Failure.of(
                CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN,
                "%s. The change may or may not be committed; its idempotency key is %s"
                        .formatted(loss, query.getChange().plan().handle().idempotencyKey()));
        context.getLog()
                .append(
                        query.hasPreparedChange()
                                ? new CommitFailed(query.getId(), failure, true)
                                : new QueryFailed(query.getId(), failure));
    }

    private static String describeLoss(String proof) {
        return "The coordinators' log has lost committed entries: " + proof;
    }
}
