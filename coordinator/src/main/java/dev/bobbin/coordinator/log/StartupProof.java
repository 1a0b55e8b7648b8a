package dev.bobbin.coordinator.log;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import dev.bobbin.coordinator.log.RaftMessage.Probe;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the other coordinators after a start until it has a {@link VoteGate}. Until then the member neither votes nor
 * accepts entries.
 */
final class StartupProof {
    private static final Logger LOG = LoggerFactory.getLogger(StartupProof.class);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
    private static final Duration LEADER_CONFIRMATION_DELAY = Duration.ofSeconds(1);
    private static final Duration RECOVERY_REPORT_DELAY = Duration.ofSeconds(60);
    private static final Duration CANDIDACY_STAGGER = Duration.ofMillis(150);
    private static final Duration MAX_GATE_WAIT = Duration.ofMillis(500);

    private final MemberLinks links;
    private final int peerCount;
    private final int memberIndex;
    private final LogDirectory directory;
    private final LogIdentity identity;
    private final CountDownLatch opened = new CountDownLatch(1);
    private volatile @Nullable VoteGate gate;
    private volatile boolean recoveryRequired;
    private volatile boolean logsDiffer;
    private volatile long openedNanos;

    StartupProof(MemberLinks links, Members members, LogDirectory directory, LogIdentity identity) {
        this.links = links;
        this.peerCount = members.getOtherIndexes().size();
        this.memberIndex = members.selfIndex();
        this.directory = directory;
        this.identity = identity;
    }

    boolean isProven() {
        return gate != null;
    }

    /** Returns why this member cannot vote, if it cannot. */
    Optional<String> findProblem() {
        if (isProven()) {
            return Optional.empty();
        }
        if (logsDiffer) {
            return Optional.of(
                    CoordinatorErrorCode.COORDINATOR_RECOVERY_REQUIRED.name()
                            + ": the coordinators have different logs, and this one has the log ID "
                            + identity.getLogId()
                            + ". Start any missing one. Otherwise empty the data directory of each one whose disk is from before the last"
                            + " recovery or from before the cluster was emptied, and run 'bobbin recover-coordinator' if two disks are then empty.");
        }
        return Optional.of(
                recoveryRequired
                        ? CoordinatorErrorCode.COORDINATOR_RECOVERY_REQUIRED.name()
                                + ": this coordinator restarted and can neither reach a leader nor compare its log with"
                                + " both peers. Start the missing coordinator, or run 'bobbin recover-coordinator'."
                        : "this coordinator is comparing its log with its peers");
    }

    /** Waits briefly, so that the first election of a cluster does not have to time out. */
    VoteGate awaitGate() throws IOException {
        try {
            var _ = opened.await(MAX_GATE_WAIT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        VoteGate current = gate;
        if (current == null) {
            throw new MemberLinks.CallFailedException("The member has not compared its log with its peers yet");
        }
        return current;
    }

    /** Members that start together get their gates at the same moment. Their candidacies are staggered to avoid a split vote. */
    void awaitCandidacy() throws IOException {
        var _ = awaitGate();
        Uninterruptibles.sleepUninterruptibly(
                CANDIDACY_STAGGER.multipliedBy(memberIndex).minusNanos(System.nanoTime() - openedNanos));
    }

    /** Returns when the gate exists or the thread is interrupted. */
    void probePeers(MemberState self) throws IOException {
        long startNanos = System.nanoTime();
        Map<RaftPeerId, MemberState> peers = new HashMap<>();
        try {
            while (true) {
                Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
                links.getConnectedPeerIds()
                        .forEach(peerId -> probePeer(peerId, elapsed.compareTo(LEADER_CONFIRMATION_DELAY) > 0)
                                .ifPresent(state -> peers.put(peerId, state)));
                openedNanos = System.nanoTime();
                Optional<VoteGate> created =
                        VoteGate.create(self.withLogId(identity.getLogId()), peers.values(), peerCount, false);
                if (created.isEmpty() && Files.exists(directory.getRecoveryFile())) {
                    created = recoverLog(self, peers);
                }
                if (created.isPresent()) {
                    identity.adoptLogId(created.get().logId());
                    Files.deleteIfExists(directory.getRecoveryFile());
                    gate = created.get();
                    break;
                }
                logsDiffer = peers.values().stream()
                        .anyMatch(peer -> LogIdentity.isForeign(identity.getLogId(), peer.logId())
                                || peers.values().stream()
                                        .anyMatch(other -> LogIdentity.isForeign(peer.logId(), other.logId())));
                if (!recoveryRequired && elapsed.compareTo(RECOVERY_REPORT_DELAY) > 0) {
                    recoveryRequired = true;
                    LOG.error("{}", findProblem().orElseThrow());
                }
                Thread.sleep(PROBE_INTERVAL);
            }
            LOG.info("This coordinator takes part in Raft within {}; its own state is {}", gate, self);
            opened.countDown();

        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** If a member is missing, the others continue under a new log ID, so that its log cannot replace theirs when it returns. */
    private Optional<VoteGate> recoverLog(MemberState self, Map<RaftPeerId, MemberState> peers) throws IOException {
        boolean memberMissing = peers.size() < peerCount;
        long ownLogId = identity.getLogId();
        if (memberMissing
                && ownLogId != LogIdentity.NONE
                && peers.values().stream().anyMatch(peer -> peer.logId() == ownLogId + 1)) {
            // An earlier attempt has advanced only the peer.
            identity.advanceLogId(ownLogId);
        }
        Optional<VoteGate> created =
                VoteGate.create(self.withLogId(identity.getLogId()), peers.values(), peerCount, true);
        long logId = created.map(VoteGate::logId).orElse(LogIdentity.NONE);
        if (!memberMissing || logId == LogIdentity.NONE) {
            return created;
        }
        for (RaftPeerId peerId : peers.keySet()) {
            try {
                var _ = links.call(peerId, new RaftMessage.AdvanceLogId(logId), MemberState.class, PROBE_TIMEOUT);
            } catch (IOException e) {
                LOG.debug("Cannot advance the log ID of {}: {}", peerId, e.getMessage());
                return Optional.empty();
            }
        }
        identity.adoptLogId(logId);
        identity.advanceLogId(logId);
        return created;
    }

    /** Deletes a recovery request that this member does not need, since it would disable the comparison after its next start. */
    void discardUnneededRecoveryRequest() throws IOException {
        if (isProven()) {
            directory.discardRecoveryRequest("this coordinator needs no recovery");
        }
    }

    /** Returns the higher ID of a log that all peers have and vote in, which makes this member's log obsolete. */
    Optional<Long> findReplacingLogId() {
        List<Long> logIds = links.getConnectedPeerIds().stream()
                .flatMap(peerId -> probePeer(peerId, false).stream())
                .filter(peer -> peer.proven() && LogIdentity.isForeign(identity.getLogId(), peer.logId()))
                .map(MemberState::logId)
                .filter(logId -> logId > identity.getLogId())
                .toList();
        return logIds.stream()
                .filter(logId -> Collections.frequency(logIds, logId) == peerCount)
                .findFirst();
    }

    private Optional<MemberState> probePeer(RaftPeerId peerId, boolean confirmLeadership) {
        try {
            return Optional.of(links.call(peerId, new Probe(confirmLeadership), MemberState.class, PROBE_TIMEOUT));
        } catch (IOException e) {
            LOG.debug("Probe of {} failed: {}", peerId, e.getMessage());
            return Optional.empty();
        }
    }
}
