package dev.bobbin.coordinator.log;

import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The limits within which a member may participate in Raft after a start. Its disk may be old or empty, so it may have
 * lost votes and acknowledged entries. Each vote and acknowledgement went to a peer, which recorded the term and the
 * entries first. So it acts as if it had the highest term and the most recent log of all members.
 *
 * @param logId the log that the member continues, or {@link LogIdentity#NONE} in a new cluster
 * @param term the member may already have voted in this term or an earlier one
 * @param lastEntry it may have acknowledged entries up to this one
 */
record VoteGate(long logId, long term, TermIndex lastEntry) {
    /**
     * Returns the gate, or empty if {@code peers} are too few to bound the term and the entries that this member may have lost.
     *
     * @param peers states that the peers reported after this member started
     * @param majoritySuffices whether this member has lost nothing, or an operator has accepted the loss of what only the missing members knew
     */
    static Optional<VoteGate> create(
            MemberState self, Collection<MemberState> peers, int peerCount, boolean majoritySuffices) {
        return selectLogId(self, peers)
                .flatMap(logId -> createForLog(
                        logId,
                        self,
                        peers.stream()
                                .map(peer -> LogIdentity.isForeign(logId, peer.logId()) ? MemberState.EMPTY : peer)
                                .toList(),
                        peerCount,
                        majoritySuffices));
    }

    /**
     * Returns the highest log ID, if most of the members with an ID have it and this member has no other. A majority with a lower ID may
     * consist of old disks.
     */
    private static Optional<Long> selectLogId(MemberState self, Collection<MemberState> peers) {
        List<Long> logIds = Stream.concat(Stream.of(self), peers.stream())
                .map(MemberState::logId)
                .filter(logId -> logId != LogIdentity.NONE)
                .toList();
        if (logIds.isEmpty()) {
            return Optional.of(LogIdentity.NONE);
        }
        return Optional.of(Collections.max(logIds))
                .filter(logId -> 2 * Collections.frequency(logIds, logId) > logIds.size()
                        && !LogIdentity.isForeign(logId, self.logId()));
    }

    /** @param peers those with another log appear as empty, since their disks hold nothing of this one */
    private static Optional<VoteGate> createForLog(
            long logId, MemberState self, Collection<MemberState> peers, int peerCount, boolean majoritySuffices) {
        boolean sufficient = peers.stream().anyMatch(MemberState::confirmedLeader)
                || (peers.size() == peerCount && !hasLostMajority(self, peers))
                || (majoritySuffices && 2 * (peers.size() + 1) > peerCount + 1);
        if (!sufficient) {
            return Optional.empty();
        }
        List<MemberState> members =
                Stream.concat(Stream.of(self), peers.stream()).toList();
        return Optional.of(new VoteGate(
                logId,
                members.stream().mapToLong(MemberState::term).max().orElseThrow(),
                members.stream()
                        .map(MemberState::getLastEntry)
                        .max(Comparator.naturalOrder())
                        .orElseThrow()));
    }

    /** Two disks are empty and one is not: an entry that only those two had acknowledged is gone. */
    private static boolean hasLostMajority(MemberState self, Collection<MemberState> peers) {
        long wipedCount = 1
                + peers.stream()
                        .filter(peer -> peer.isEmpty() && !peer.proven())
                        .count();
        return self.isEmpty()
                && 2 * wipedCount > peers.size() + 1
                && !peers.stream().allMatch(peer -> peer.isEmpty() || peer.logId() == LogIdentity.NONE);
    }

    /** Applies to the votes that the member grants, and to the one that it gives itself as a candidate. */
    boolean allowsVote(boolean preVote, long candidateTerm, TermIndex candidateLastEntry) {
        return (preVote || candidateTerm > term) && allowsLog(candidateLastEntry);
    }

    boolean allowsLog(TermIndex candidateLastEntry) {
        return lastEntry.getIndex() < 0 || candidateLastEntry.compareTo(lastEntry) >= 0;
    }

    /** Each gate from states that were reported after the start bounds the lost votes and entries, so the lower bounds suffice. */
    VoteGate withLowerBounds(VoteGate other) {
        return new VoteGate(
                logId, Math.min(term, other.term), allowsLog(other.lastEntry) ? lastEntry : other.lastEntry);
    }

    boolean allowsLeader(long leaderTerm) {
        return leaderTerm >= term;
    }
}
