package dev.bobbin.coordinator.log;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import dev.bobbin.rpc.membership.CoordinatorList.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes the other coordinators after a start until it has a {@link VoteGate}. Until then the member neither votes nor
 * accepts entries. It keeps probing until its own log satisfies the gate, since the peer that has the gate's last entry may stop.
 */
final class StartupProof {
    /** How long a starting member probes a silent peer before a recovery may give it up. One failed probe only shows a slow peer. */
    static final Duration MISSING_PEER_TIMEOUT = PeerStates.PROBE_TIMEOUT.multipliedBy(3);

    private static final Logger LOG = LoggerFactory.getLogger(StartupProof.class);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
    private static final Duration CATCH_UP_PROBE_INTERVAL = Duration.ofMillis(100);
    private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LEADER_CONFIRMATION_DELAY = Duration.ofSeconds(1);
    private static final Duration RECOVERY_REPORT_DELAY = Duration.ofSeconds(60);
    private static final Duration CANDIDACY_STAGGER = Duration.ofMillis(150);
    private static final Duration MAX_GATE_WAIT = Duration.ofMillis(500);

    private final MemberLinks links;
    private final Members members;
    private final LogDirectory directory;
    private final LogIdentity identity;
    private final LongSupplier epochMillis;
    private final CountDownLatch opened = new CountDownLatch(1);
    private volatile @Nullable VoteGate gate;
    /** Whether no connected member has a log for which the gate allows a vote. */
    private volatile boolean gateUnsatisfiable;

    private volatile boolean recoveryRequired;
    private volatile boolean logsDiffer;
    private volatile long openedNanos;

    StartupProof(
            MemberLinks links,
            Members members,
            LogDirectory directory,
            LogIdentity identity,
            LongSupplier epochMillis) {
        this.links = links;
        this.members = members;
        this.directory = directory;
        this.identity = identity;
        this.epochMillis = epochMillis;
    }

    boolean isProven() {
        return gate != null;
    }

    /** Returns whether {@code self} has all votes and entries that this member may have lost before its start. */
    boolean hasCaughtUp(MemberState self) {
        VoteGate current = gate;
        return current != null && self.term() >= current.term() && current.allowsLog(self.getLastEntry());
    }

    /** Returns why this member cannot vote, if it cannot. */
    Optional<String> findProblem() {
        if (!members.containsSelf()) {
            return Optional.of(
                    "this coordinator's address %s is not among the members %s. Run 'bobbin admin add-coordinator', or stop it"
                            .formatted(
                                    members.getSelfAddress(),
                                    members.getPublished().listAddresses()));
        }
        if (canVote()) {
            return Optional.empty();
        }
        if (logsDiffer && !isProven()) {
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
                                + " all peers. Start the missing coordinator, or run 'bobbin recover-coordinator'."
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
                CANDIDACY_STAGGER.multipliedBy(members.getSelfIndex()).minusNanos(System.nanoTime() - openedNanos));
    }

    /**
     * Returns when this member's log satisfies its gate, or the thread is interrupted.
     *
     * @param diskVerified whether the disk is known to have every vote and entry of this member, so that a majority suffices
     */
    void probePeers(Supplier<MemberState> ownState, PeerStates peers, boolean diskVerified) throws IOException {
        try {
            awaitCatchUp(ownState, peers, createFirstGate(ownState.get(), peers, diskVerified));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            members.setUnpublished(Members.Source.PEER_LOG, List.of());
        }
    }

    private VoteGate createFirstGate(MemberState self, PeerStates states, boolean diskVerified)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            states.updateStates(elapsed.compareTo(LEADER_CONFIRMATION_DELAY) > 0);
            Map<RaftPeerId, MemberState> peers = states.getStates();
            followRecoveries(
                    self,
                    peers.values().stream()
                            .max(Comparator.comparingLong(MemberState::logId))
                            .orElse(MemberState.EMPTY));
            openedNanos = System.nanoTime();
            Optional<VoteGate> created =
                    VoteGate.create(self.withLogId(identity.getLogId()), peers.values(), states.getPeerCount(), false);
            boolean awaitsPeer = peers.size() < states.getPeerCount() && elapsed.compareTo(MISSING_PEER_TIMEOUT) < 0;
            if (created.isEmpty() && !awaitsPeer && diskVerified && self.logId() == identity.getLogId()) {
                created = VoteGate.create(self, peers.values(), states.getPeerCount(), true);
            }
            if (created.isEmpty() && !awaitsPeer && Files.exists(directory.getRecoveryFile())) {
                created = recoverLog(self, peers, states);
            }
            if (created.isPresent()) {
                identity.adoptLogId(created.get().logId());
                for (MemberState peer : peers.values()) {
                    if (peer.logId() == identity.getLogId()) {
                        identity.addRecoveries(peer.recoveries());
                    }
                }
                openGate(created.get(), self);
                return created.get();
            }
            logsDiffer = peers.values().stream()
                    .anyMatch(peer -> LogIdentity.isForeign(identity.getLogId(), peer.logId())
                            || peers.values().stream()
                                    .anyMatch(other -> LogIdentity.isForeign(peer.logId(), other.logId())));
            reportProblem(elapsed);
            Thread.sleep(PROBE_INTERVAL);
        }
    }

    /** Lowers the gate when the peers report that an entry was never committed, or when the operator gives up the peer that has it. */
    private void awaitCatchUp(Supplier<MemberState> ownState, PeerStates states, VoteGate firstGate)
            throws IOException, InterruptedException {
        VoteGate current = firstGate;
        long satisfiableNanos = System.nanoTime();
        for (MemberState self = ownState.get(); !current.allowsLog(self.getLastEntry()); self = ownState.get()) {
            states.updateStates(false);
            Map<RaftPeerId, MemberState> peers = states.getStates();
            current = VoteGate.create(self, peers.values(), states.getPeerCount(), false)
                    .map(current::withLowerBounds)
                    .orElse(current);
            gate = current;
            Map<RaftPeerId, MemberState> connectedPeers = new HashMap<>(peers);
            connectedPeers.keySet().retainAll(links.getConnectedPeerIds());
            if (connectedPeers.values().stream().map(MemberState::getLastEntry).anyMatch(current::allowsLog)) {
                satisfiableNanos = System.nanoTime();
            }
            Duration elapsed = Duration.ofNanos(System.nanoTime() - satisfiableNanos);
            gateUnsatisfiable = elapsed.compareTo(RECONNECTION_TIMEOUT) > 0;
            reportProblem(elapsed);
            if (gateUnsatisfiable && Files.exists(directory.getRecoveryFile())) {
                Optional<VoteGate> recovered = recoverLog(self, connectedPeers, states);
                if (recovered.isPresent()) {
                    current = recovered.get();
                    openGate(current, self);
                }
            }
            Thread.sleep(CATCH_UP_PROBE_INTERVAL);
        }
        gateUnsatisfiable = false;
    }

    private boolean canVote() {
        return isProven() && !gateUnsatisfiable;
    }

    private void openGate(VoteGate created, MemberState self) throws IOException {
        Files.deleteIfExists(directory.getRecoveryFile());
        gate = created;
        gateUnsatisfiable = false;
        LOG.info("This coordinator takes part in Raft within {}; its own state is {}", created, self);
        opened.countDown();
    }

    private void reportProblem(Duration elapsed) {
        boolean reported = recoveryRequired;
        recoveryRequired = elapsed.compareTo(RECOVERY_REPORT_DELAY) > 0;
        if (recoveryRequired && !reported) {
            LOG.error("{}", findProblem().orElseThrow());
        }
    }

    /** A log that is not more recent than the one that a recovery kept has not diverged from it, and so takes the new ID. */
    private void followRecoveries(MemberState self, MemberState peer) throws IOException {
        for (Recovery recovery : peer.recoveries()) {
            if (recovery.logId() == identity.getLogId() && recovery.coversLog(self.getLastEntry())) {
                identity.advanceLogId(recovery);
            }
        }
    }

    /** If a member is missing, the others continue under a new log ID, so that its log cannot replace theirs when it returns. */
    private Optional<VoteGate> recoverLog(MemberState self, Map<RaftPeerId, MemberState> peers, PeerStates states)
            throws IOException {
        if (states.listMembers().stream().noneMatch(members::isSelf)) {
            return Optional.empty();
        }
        int peerCount = states.getPeerCount();
        boolean memberMissing = peers.size() < peerCount;
        for (Recovery recovery : identity.getRecoveries()) {
            // An interrupted attempt may have advanced only this member.
            peers.forEach((peerId, peer) -> {
                if (peer.logId() == recovery.logId() && recovery.coversLog(peer.getLastEntry())) {
                    var _ = advancePeer(peerId, recovery);
                }
            });
        }
        Optional<VoteGate> created =
                VoteGate.create(self.withLogId(identity.getLogId()), peers.values(), peerCount, true);
        long logId = created.map(VoteGate::logId).orElse(LogIdentity.NONE);
        if (!memberMissing || logId == LogIdentity.NONE) {
            return created;
        }
        OptionalLong earliestMillis = findEarliestEpochMillis(peers.keySet());
        if (earliestMillis.isEmpty()) {
            return Optional.empty();
        }
        Recovery recovery = Recovery.create(logId, created.orElseThrow().lastEntry(), earliestMillis.getAsLong());
        // In the order of the members, so that the first one decides between two concurrent recoveries.
        for (Member member : states.listMembers()) {
            RaftPeerId memberId = Members.getPeerId(member);
            if (members.isSelf(member)) {
                identity.advanceLogId(recovery);
                if (identity.getLogId() != recovery.newLogId()) {
                    return Optional.empty();
                }
            } else if (peers.containsKey(memberId) && !advancePeer(memberId, recovery)) {
                return Optional.empty();
            }
        }
        return created;
    }

    /** Returns the earliest of the members' clocks, or empty if a peer does not answer. A future ID would outrank those of later logs. */
    private OptionalLong findEarliestEpochMillis(Set<RaftPeerId> peerIds) {
        long earliestMillis = epochMillis.getAsLong();
        for (RaftPeerId peerId : peerIds) {
            try {
                RaftMessage.Time time =
                        links.call(peerId, new RaftMessage.GetTime(), RaftMessage.Time.class, PeerStates.PROBE_TIMEOUT);
                earliestMillis = Math.min(earliestMillis, time.epochMillis());
            } catch (IOException e) {
                LOG.debug("Cannot read the clock of {}: {}", peerId, e.getMessage());
                return OptionalLong.empty();
            }
        }
        return OptionalLong.of(earliestMillis);
    }

    /** Returns whether the peer now has the new ID of {@code recovery}. */
    private boolean advancePeer(RaftPeerId peerId, Recovery recovery) {
        try {
            return links.call(
                                    peerId,
                                    new RaftMessage.AdvanceLogId(recovery),
                                    MemberState.class,
                                    PeerStates.PROBE_TIMEOUT)
                            .logId()
                    == recovery.newLogId();
        } catch (IOException e) {
            LOG.debug("Cannot advance the log ID of {}: {}", peerId, e.getMessage());
            return false;
        }
    }

    /** Deletes a recovery request that this member does not need, since it would disable the comparison after its next start. */
    void discardUnneededRecoveryRequest() throws IOException {
        if (canVote()) {
            directory.discardRecoveryRequest("this coordinator needs no recovery");
        }
    }

    /** Returns the higher ID of a log that all peers have and vote in, which makes this member's log obsolete. */
    Optional<Long> findReplacingLogId() {
        List<Member> peers = members.listPeers();
        List<Long> logIds = peers.stream()
                .flatMap(peer -> PeerStates.probePeer(links, peer, false).stream())
                .map(RaftMessage.ProbeResult::state)
                .filter(peer -> peer.proven() && LogIdentity.isForeign(identity.getLogId(), peer.logId()))
                .map(MemberState::logId)
                .filter(logId -> logId > identity.getLogId())
                .toList();
        return logIds.stream()
                .filter(logId -> Collections.frequency(logIds, logId) == peers.size())
                .findFirst();
    }
}
