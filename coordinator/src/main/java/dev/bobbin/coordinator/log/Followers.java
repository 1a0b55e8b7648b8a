package dev.bobbin.coordinator.log;

import static org.apache.ratis.server.raftlog.RaftLog.INVALID_LOG_INDEX;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.core.thread.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's state of the followers in this member's latest leadership, and the corrections that its log appender needs. */
final class Followers {
    private static final Logger LOG = LoggerFactory.getLogger(Followers.class);
    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofMillis(100);

    @FunctionalInterface
    interface PeerCall<R> {
        R send() throws IOException;
    }

    @FunctionalInterface
    interface AppendCall {
        AppendEntriesReplyProto send(AppendEntriesRequestProto request) throws IOException;
    }

    private record Replication(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        /** Returns whether the entry before {@code nextIndex} is purged, so that a request cannot name its term. */
        boolean isPreviousEntryPurged(long nextIndex) {
            SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
            return snapshot != null
                    && nextIndex > 0
                    && nextIndex <= snapshot.getIndex()
                    && division.getRaftLog().getTermIndex(nextIndex - 1) == null;
        }

        /**
         * Ratis's appender would report this under the server's lock, which a step-down holds for 5 s while it waits for that appender to
         * stop. The member cannot vote meanwhile. Returns the exception that hides the reply from the appender.
         */
        IOException reportHigherTerm(long term) {
            var _ = leader.onFollowerTerm(follower, term);
            return new MemberLinks.CallFailedException("%s follows term %d".formatted(follower.getId(), term));
        }

        /** Returns the reply of an empty follower, to which Ratis sends a snapshot. */
        AppendEntriesReplyProto requireSnapshot() {
            follower.setSnapshotIndex(INVALID_LOG_INDEX);
            return AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendResult.INCONSISTENCY)
                    .setNextIndex(0)
                    .setFollowerCommit(follower.getCommitIndex())
                    .build();
        }
    }

    private final MemberLinks links;
    private final Map<RaftPeerId, Replication> replications = new ConcurrentHashMap<>();
    private volatile long latestTerm = -1;
    private volatile long stoppedTerm = -1;

    Followers(MemberLinks links) {
        this.links = links;
    }

    void addFollower(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        latestTerm = division.getInfo().getCurrentTerm();
        replications.values().removeIf(replication -> !replication.leader().equals(leader));
        replications.put(follower.getId(), new Replication(division, leader, follower));
    }

    /** Returns the index up to which each connected follower is known to match. It is valid while this member leads. */
    Map<RaftPeerId, Long> getConnectedMatchIndexes() {
        Map<RaftPeerId, Long> matchIndexes = new HashMap<>(getMatchIndexes());
        matchIndexes.keySet().retainAll(links.getConnectedPeerIds());
        return matchIndexes;
    }

    long getMaxMatchIndex() {
        return getMatchIndexes().values().stream().reduce(INVALID_LOG_INDEX, Math::max);
    }

    /**
     * Returns {@code lastEntry}, or an earlier entry if this process has led its term, has stepped down, and got no acknowledgement of the
     * later ones. Only the leader of a later term can commit those, and then it has them itself.
     */
    @Nullable
    TermIndex omitUnreplicatedEntries(RaftServer.Division division, @Nullable TermIndex lastEntry) {
        if (lastEntry == null || division.getInfo().isLeader() || lastEntry.getTerm() != latestTerm) {
            return lastEntry;
        }
        long index = Math.max(getMaxMatchIndex(), division.getRaftLog().getLastCommittedIndex());
        TermIndex replicated = index < 0 ? null : division.getRaftLog().getTermIndex(index);
        return replicated != null && replicated.getTerm() == lastEntry.getTerm() ? replicated : lastEntry;
    }

    /** Sends no more entries or heartbeats of {@code term}. Unlike a step-down, this needs neither the disk nor a lock. */
    void stopReplication(long term) {
        stoppedTerm = term;
    }

    AppendEntriesReplyProto appendEntries(RaftPeerId followerId, AppendEntriesRequestProto request, AppendCall call)
            throws IOException {
        if (request.getLeaderTerm() <= stoppedTerm) {
            throw new MemberLinks.CallFailedException("This member has given up term " + stoppedTerm);
        }
        Replication replication = getReplication(followerId);
        FollowerInfo follower = replication.follower();
        // Without the previous entry, the reply to a heartbeat would count the follower's unverified entries as
        // matching.
        if (replication.isPreviousEntryPurged(follower.getNextIndex())) {
            return replication.requireSnapshot();
        }
        AppendEntriesReplyProto reply;
        try {
            reply = sendPermittedEntries(replication, request, call);
        } catch (MemberLinks.CallFailedException e) {
            if (replication.isPreviousEntryPurged(follower.getNextIndex())) {
                return replication.requireSnapshot();
            }
            throw e;
        }
        if (reply.getResult() == AppendResult.NOT_LEADER) {
            throw replication.reportHigherTerm(reply.getTerm());
        }
        if (reply.getResult() == AppendResult.INCONSISTENCY && reply.getNextIndex() <= follower.getMatchIndex()) {
            // Ratis never lowers a match index, so it would not send an old or empty disk the entries that it lost.
            LOG.warn("{} has lost log entries from index {} on; sending them again", followerId, reply.getNextIndex());
            follower.setSnapshotIndex(INVALID_LOG_INDEX);
        }
        // Ratis sends a snapshot only if the next entry itself is purged, and otherwise fails its appender.
        return replication.isPreviousEntryPurged(reply.getNextIndex()) ? replication.requireSnapshot() : reply;
    }

    InstallSnapshotReplyProto installSnapshot(RaftPeerId followerId, PeerCall<InstallSnapshotReplyProto> call)
            throws IOException {
        try {
            InstallSnapshotReplyProto reply = call.send();
            if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
                throw getReplication(followerId).reportHigherTerm(reply.getTerm());
            }
            return reply;
        } catch (MemberLinks.CallFailedException e) {
            // Ratis retries at once, and would use a whole core for as long as the follower is down.
            Uninterruptibles.sleepUninterruptibly(SNAPSHOT_RETRY_DELAY);
            throw e;
        }
    }

    /**
     * Ratis lets no leaving member stand for election. If its log were the longest, it would refuse every candidate that needs its vote.
     * So it gets only entries that a remaining follower has. That prevents no commit, since each needs such a follower too.
     */
    private AppendEntriesReplyProto sendPermittedEntries(
            Replication replication, AppendEntriesRequestProto request, AppendCall call) throws IOException {
        RaftServer.Division division = replication.division();
        if (request.getEntriesCount() == 0
                || division.getRaftConf()
                        .getCurrentPeers()
                        .contains(replication.follower().getPeer())) {
            return call.send(request);
        }
        long lastIndex = request.getEntriesList().getLast().getIndex();
        if (Polling.waitUntil(
                Duration.ofMillis(division.properties().minRpcTimeoutMs() / 4),
                () -> getRemainingMatchIndex(division) >= lastIndex)) {
            return call.send(request);
        }
        long firstIndex = request.getEntries(0).getIndex();
        int entryCount = Math.clamp(getRemainingMatchIndex(division) + 1 - firstIndex, 0, request.getEntriesCount());
        AppendEntriesReplyProto reply = call.send(request.toBuilder()
                .clearEntries()
                .addAllEntries(request.getEntriesList().subList(0, entryCount))
                .build());
        // The reply to a request without entries names the end of the follower's log, which the leader has not
        // verified.
        return reply.getResult() == AppendResult.SUCCESS
                ? reply.toBuilder().setNextIndex(firstIndex + entryCount).build()
                : reply;
    }

    /** Returns the highest index that is committed, or that a follower of the latest configuration has. */
    private long getRemainingMatchIndex(RaftServer.Division division) {
        Map<RaftPeerId, Long> matchIndexes = getMatchIndexes();
        return division.getRaftConf().getCurrentPeers().stream()
                .map(peer -> matchIndexes.getOrDefault(peer.getId(), INVALID_LOG_INDEX))
                .reduce(division.getRaftLog().getLastCommittedIndex(), Math::max);
    }

    private Replication getReplication(RaftPeerId followerId) throws IOException {
        return Optional.ofNullable(replications.get(followerId))
                .orElseThrow(
                        () -> new MemberLinks.CallFailedException(followerId + " is a follower of an earlier term"));
    }

    private Map<RaftPeerId, Long> getMatchIndexes() {
        return Maps.transformValues(
                replications, replication -> replication.follower().getMatchIndex());
    }
}
