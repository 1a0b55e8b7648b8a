package dev.bobbin.coordinator.log;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.coordinator.log.RaftMessage.Call;
import dev.bobbin.coordinator.log.RaftMessage.Operation;
import dev.bobbin.coordinator.log.RaftMessage.Reply;
import dev.bobbin.core.error.Failure;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries Ratis's calls over the cluster's own transport, and checks every call against the {@link VoteGate}. */
final class RaftRpc implements ServerFactory, RaftServerRpc {
    private static final Logger LOG = LoggerFactory.getLogger(RaftRpc.class);

    private final NodeAddress address;
    private final MemberLinks links;
    private final StartupProof proof;
    private final LogIdentity identity;
    private final Map<RaftPeerId, Replication> replications = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private long receivedSnapshotIndex = -1;

    /** Ratis's state of this member's latest leadership, and of one follower in it. */
    private record Replication(LeaderState leader, FollowerInfo follower) {}

    RaftRpc(NodeAddress address, MemberLinks links, StartupProof proof, LogIdentity identity) {
        this.address = address;
        this.links = links;
        this.proof = proof;
        this.identity = identity;
    }

    /**
     * Serves the common call on the event loop: entries from the leader that this member already follows. That spares each
     * commit two thread switches. A change of term or role syncs a file and waits for threads, so it is left to {@link #serveCall}.
     */
    boolean tryAppendWithoutBlocking(RaftServer.Division division, Incoming<RaftMessage> incoming) {
        if (!(incoming.message() instanceof Call call)
                || call.operation() != Operation.APPEND_ENTRIES
                || call.logId() != identity.getLogId()
                || !proof.isProven()) {
            return false;
        }
        try {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(call.request());
            if (!division.getInfo().isFollower() || division.getInfo().getCurrentTerm() != request.getLeaderTerm()) {
                return false;
            }
            checkLeader(division, request.getLeaderTerm());
            var _ = division.getRaftServer().appendEntriesAsync(request).whenComplete((reply, thrown) -> {
                if (thrown == null) {
                    incoming.reply(new Reply(reply.toByteArray()));
                } else {
                    incoming.fail(Failure.from(thrown));
                }
            });
        } catch (IOException e) {
            incoming.fail(Failure.from(e));
        }
        return true;
    }

    /** Returns the index up to which each connected follower is known to match. It is valid while this member leads. */
    Map<RaftPeerId, Long> getConnectedMatchIndexes() {
        Map<RaftPeerId, Long> matchIndexes = new HashMap<>(Maps.transformValues(
                replications, replication -> replication.follower().getMatchIndex()));
        matchIndexes.keySet().retainAll(links.getConnectedPeerIds());
        return matchIndexes;
    }

    /** Executes a peer's call on the local server. It blocks. */
    Reply serveCall(RaftServer.Division division, Call call) throws IOException {
        identity.checkCaller(call.logId());
        var _ = proof.awaitGate();
        // A member of a new cluster stores the ID before any entry that follows the first commit.
        identity.adoptLogId(call.logId());
        identity.checkCaller(call.logId());
        RaftServer server = division.getRaftServer();
        Message reply = switch (call.operation()) {
            case REQUEST_VOTE -> server.requestVote(checkVote(RequestVoteRequestProto.parseFrom(call.request())));
            case APPEND_ENTRIES -> {
                AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(call.request());
                checkLeader(division, request.getLeaderTerm());
                yield server.appendEntries(request);
            }
            case INSTALL_SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(call.request());
                checkLeader(division, request.getLeaderTerm());
                yield receiveSnapshotChunk(division, request);
            }
            case START_ELECTION ->
                server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.request()));
        };
        return new Reply(reply.toByteArray());
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        proof.awaitCandidacy();
        byte[] reply = callPeer(request.getServerRequest(), Operation.REQUEST_VOTE, checkVote(request));
        // Ratis ignores the vote of a member that reports an empty log, even after the operator's recovery command.
        return RequestVoteReplyProto.parseFrom(reply).toBuilder()
                .clearLastEntry()
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                callPeer(request.getServerRequest(), Operation.APPEND_ENTRIES, request));
        Replication replication = Objects.requireNonNull(replications.get(getTargetId(request.getServerRequest())));
        FollowerInfo follower = replication.follower();
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            // Ratis's appender would report this under the server's lock, which a step-down holds for 5 s
            // while it waits for that appender to stop. The member cannot vote meanwhile.
            var _ = replication.leader().onFollowerTerm(follower, reply.getTerm());
            throw new MemberLinks.CallFailedException(
                    "%s follows term %d".formatted(follower.getId(), reply.getTerm()));
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // Ratis never lowers a match index, so it would not send an old or empty disk the entries that it lost.
            LOG.warn(
                    "{} has lost log entries from index {} on; sending them again",
                    follower.getId(),
                    reply.getNextIndex());
            follower.setSnapshotIndex(org.apache.ratis.server.raftlog.RaftLog.INVALID_LOG_INDEX);
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                callPeer(request.getServerRequest(), Operation.INSTALL_SNAPSHOT, request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                callPeer(request.getServerRequest(), Operation.START_ELECTION, request));
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        replications.put(follower.getId(), new Replication(state, follower));
        return ServerFactory.super.newLogAppender(server, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new RaftRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(address.host(), address.port());
    }

    // The node owns the listener and the links, which follow the configuration and reconnect by themselves.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception e, boolean reconnect) {}

    @Override
    public void close() {}

    /** Ratis never loads a snapshot that arrives while it loads another, and then applies no entry again. The leader retries. */
    private synchronized InstallSnapshotReplyProto receiveSnapshotChunk(
            RaftServer.Division division, InstallSnapshotRequestProto request) throws IOException {
        if (division.getInfo().getLastAppliedIndex() < receivedSnapshotIndex
                || division.getStateMachine().getLifeCycleState() == LifeCycle.State.STARTING) {
            throw new MemberLinks.CallFailedException(
                    "The member is still loading the snapshot at index " + receivedSnapshotIndex);
        }
        InstallSnapshotReplyProto reply = division.getRaftServer().installSnapshot(request);
        if (request.getSnapshotChunk().getDone() && reply.getResult() == InstallSnapshotResult.SUCCESS) {
            receivedSnapshotIndex = request.getSnapshotChunk().getTermIndex().getIndex();
        }
        return reply;
    }

    private RequestVoteRequestProto checkVote(RequestVoteRequestProto request) throws IOException {
        VoteGate gate = proof.awaitGate();
        TermIndex lastEntry = TermIndex.valueOf(request.getCandidateLastEntry());
        if (!gate.allowsVote(request.getPreVote(), request.getCandidateTerm(), lastEntry)) {
            throw new MemberLinks.CallFailedException("No vote in term %d for a log that ends at %s, because of %s"
                    .formatted(request.getCandidateTerm(), lastEntry, gate));
        }
        return request;
    }

    /** Ratis itself rejects a term below this member's, with a reply from which that leader learns the higher term. */
    private void checkLeader(RaftServer.Division division, long leaderTerm) throws IOException {
        VoteGate gate = proof.awaitGate();
        if (!gate.allowsLeader(leaderTerm) && leaderTerm >= division.getInfo().getCurrentTerm()) {
            throw new MemberLinks.CallFailedException(
                    "No entries of term %d, because of %s".formatted(leaderTerm, gate));
        }
    }

    private byte[] callPeer(RaftRpcRequestProto header, Operation operation, Message request) throws IOException {
        return links.call(
                        getTargetId(header),
                        new Call(identity.getLogId(), operation, request.toByteArray()),
                        Reply.class)
                .reply();
    }

    private static RaftPeerId getTargetId(RaftRpcRequestProto header) {
        return RaftPeerId.valueOf(header.getReplyId());
    }
}
