package dev.bobbin.coordinator.log;

import dev.bobbin.coordinator.log.RaftMessage.Call;
import dev.bobbin.coordinator.log.RaftMessage.Operation;
import dev.bobbin.coordinator.log.RaftMessage.Reply;
import dev.bobbin.core.error.Failure;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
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
import org.apache.ratis.thirdparty.com.google.protobuf.Message;

/** Carries Ratis's calls over the cluster's own transport, and checks every call against the {@link VoteGate}. */
final class RaftRpc implements ServerFactory, RaftServerRpc {
    private final Members members;
    private final Votes votes;
    private final MemberLinks links;
    private final StartupProof proof;
    private final LogIdentity identity;
    private final Followers followers;
    private final SnapshotReceiver snapshotReceiver;
    private final BooleanSupplier candidacyAllowed;

    RaftRpc(
            Members members,
            Votes votes,
            MemberLinks links,
            StartupProof proof,
            LogIdentity identity,
            Followers followers,
            SnapshotReceiver snapshotReceiver,
            BooleanSupplier candidacyAllowed) {
        this.members = members;
        this.votes = votes;
        this.candidacyAllowed = candidacyAllowed;
        this.links = links;
        this.proof = proof;
        this.identity = identity;
        this.followers = followers;
        this.snapshotReceiver = snapshotReceiver;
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
            checkTarget(division, request.getServerRequest());
            checkLeader(division, request.getLeaderTerm());
            var _ = division.getRaftServer().appendEntriesAsync(request).whenComplete((reply, thrown) -> {
                if (thrown == null) {
                    incoming.reply(new Reply(votes.fenceReply(reply).toByteArray()));
                } else {
                    incoming.fail(Failure.from(thrown));
                }
            });
        } catch (IOException e) {
            incoming.fail(Failure.from(e));
        }
        return true;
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
            case REQUEST_VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.request());
                checkTarget(division, request.getServerRequest());
                yield votes.serveRequest(division, request);
            }
            case APPEND_ENTRIES -> {
                AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(call.request());
                checkTarget(division, request.getServerRequest());
                checkLeader(division, request.getLeaderTerm());
                yield votes.fenceReply(server.appendEntries(request));
            }
            case INSTALL_SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(call.request());
                checkTarget(division, request.getServerRequest());
                checkLeader(division, request.getLeaderTerm());
                yield snapshotReceiver.receiveChunk(division, request);
            }
            case START_ELECTION ->
                server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.request()));
        };
        return new Reply(reply.toByteArray());
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        proof.awaitCandidacy();
        if (!candidacyAllowed.getAsBoolean()) {
            throw new MemberLinks.CallFailedException("The members have changed since the end of this member's log");
        }
        RequestVoteReplyProto reply = votes.requestVote(
                request,
                () -> RequestVoteReplyProto.parseFrom(
                        callPeer(request.getServerRequest(), Operation.REQUEST_VOTE, request)));
        // Ratis ignores the vote of a member that reports an empty log, even after the operator's recovery command.
        return reply.toBuilder().clearLastEntry().build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        return followers.appendEntries(
                getTargetId(header),
                request,
                permitted -> AppendEntriesReplyProto.parseFrom(callPeer(header, Operation.APPEND_ENTRIES, permitted)));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        return followers.installSnapshot(
                getTargetId(header),
                () -> InstallSnapshotReplyProto.parseFrom(callPeer(header, Operation.INSTALL_SNAPSHOT, request)));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                callPeer(request.getServerRequest(), Operation.START_ELECTION, request));
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        followers.addFollower(server, state, follower);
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
        NodeAddress address = members.getSelfAddress();
        return InetSocketAddress.createUnresolved(address.host(), address.port());
    }

    // The node owns the listener and the links, which follow the members and reconnect by themselves.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception e, boolean reconnect) {}

    @Override
    public void close() {}

    /** A coordinator must not answer for another member that has had its address, since it would count twice. */
    private static void checkTarget(RaftServer.Division division, RaftRpcRequestProto header) throws IOException {
        if (!header.getReplyId().equals(division.getId().toByteString())) {
            throw new MemberLinks.CallFailedException(
                    "The call is for %s, and this is %s".formatted(getTargetId(header), division.getId()));
        }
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
