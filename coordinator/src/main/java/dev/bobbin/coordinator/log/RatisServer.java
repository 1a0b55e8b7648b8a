package dev.bobbin.coordinator.log;

import dev.bobbin.coordinator.CoordinatorConfig;
import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import dev.bobbin.coordinator.log.RaftMessage.ProbeResult;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.rpc.membership.CoordinatorList;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** One run of a Ratis server over the member's directory. Its member ID is fixed, so {@link RaftLog} replaces it when that changes. */
final class RatisServer implements AutoCloseable {
    /** The parts of a member that outlive a server. */
    record Context(
            Configuration configuration,
            RaftGroupId groupId,
            Members members,
            MemberLinks links,
            LogIdentity identity,
            StartupProof proof,
            Votes votes,
            LogListener listener,
            Executor snapshotExecutor,
            Runnable onRoleChanged) {}

    private static final long LEADERSHIP_CONFIRMATION_TIMEOUT_MILLIS = 500;

    private final Context context;
    private final Followers followers;
    private final SnapshotReceiver snapshotReceiver;
    private final RaftRpc rpc;
    private final RaftServer server;
    private final LeadershipTransfer transfer;
    private final FollowerStallMonitor followerMonitor;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    private volatile RaftServer.@Nullable Division division;

    RatisServer(Context context, Followers followers) throws IOException {
        this.context = context;
        this.followers = followers;
        Configuration configuration = context.configuration();
        LogDirectory directory = LogDirectory.from(configuration);
        SnapshotStore snapshots = new SnapshotStore(directory.getSnapshotDraftFile());
        LogStateMachine stateMachine = new LogStateMachine(
                context.listener(),
                context.identity(),
                snapshots,
                directory.getConfigurationCopy(),
                context.snapshotExecutor(),
                configuration.get(CoordinatorConfig.SNAPSHOT_INTERVAL),
                context.onRoleChanged());
        snapshotReceiver = new SnapshotReceiver(stateMachine);
        rpc = new RaftRpc(
                context.members(),
                context.votes(),
                context.links(),
                context.proof(),
                context.identity(),
                followers,
                snapshotReceiver,
                this::isCandidacyAllowed);
        Parameters parameters = new Parameters();
        parameters.put(RaftRpcType.PARAMETER_NAME, rpc, RaftRpc.class);
        CoordinatorList published = context.members().getPublished();
        // Ratis requires a server to be in its initial group, unless that is empty.
        List<RaftPeer> initialPeers =
                published.containsAddress(context.members().getSelfAddress())
                        ? LoggedMembers.toRaftPeers(published.members(), published.hasChanged())
                        : List.of();
        server = RaftServer.newBuilder()
                .setServerId(context.members().getSelfId(published))
                .setGroup(RaftGroup.valueOf(context.groupId(), initialPeers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(
                        directory.getRaftDirectory(), configuration.get(CoordinatorConfig.ELECTION_TIMEOUT)))
                .setParameters(parameters)
                .setStateMachine(stateMachine)
                .build();
        followerMonitor = new FollowerStallMonitor(followers, snapshots, stateMachine, () -> {
            var _ = submitMessage(Message.EMPTY);
        });
        transfer = new LeadershipTransfer(server, context.groupId(), context.links());
    }

    /** Returns the later of {@code lastEntry} and the snapshot's last entry. The index is -1 if there is neither. */
    static TermIndex includeSnapshot(RaftServer.Division division, @Nullable TermIndex lastEntry) {
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (snapshot != null && (lastEntry == null || lastEntry.getIndex() < snapshot.getIndex())) {
            return snapshot.getTermIndex();
        }
        return lastEntry == null ? TermIndex.valueOf(0, -1) : lastEntry;
    }

    void start() throws IOException {
        server.start();
        division = server.getDivision(context.groupId());
    }

    boolean isStarted() {
        return division != null;
    }

    RaftServer.Division getDivision() {
        return Objects.requireNonNull(division, "The member is still reading its log");
    }

    RaftRpc getRpc() {
        return rpc;
    }

    LeadershipTransfer getTransfer() {
        return transfer;
    }

    boolean hasCurrentId() {
        return server.getId().equals(context.members().getSelfId());
    }

    /** Returns whether the latest configuration in this member's log lacks it. Ratis then closes itself at an election timeout. */
    boolean isOutsideConfiguration() {
        return getDivision().getRaftConf().getCurrentPeers().stream()
                .noneMatch(peer -> peer.getId().equals(server.getId()));
    }

    LoggedMembers getLoggedMembers() {
        return LoggedMembers.from(getDivision().getRaftConf(), context.members().getPublished());
    }

    void checkFollowers() {
        followerMonitor.checkFollowers(getDivision().getInfo());
    }

    void deleteAbandonedChunks() throws IOException {
        snapshotReceiver.deleteAbandonedChunks(getDivision());
    }

    /** Calls the division itself, since the server would pass the request to another thread and wait for that. */
    CompletableFuture<RaftClientReply> submitMessage(Message message) {
        try {
            return ((RaftClientAsynchronousProtocol) getDivision())
                    .submitClientRequestAsync(RaftClientRequest.newBuilder()
                            .setClientId(clientId)
                            .setServerId(server.getId())
                            .setGroupId(context.groupId())
                            .setCallId(lastCallId.incrementAndGet())
                            .setMessage(message)
                            .setType(RaftClientRequest.writeRequestType())
                            .build());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Brings the new members up to date, and then changes the configuration by joint consensus, if it is still {@code expected}. */
    CompletableFuture<RaftClientReply> changeConfiguration(List<RaftPeer> expected, List<RaftPeer> target)
            throws IOException {
        return server.setConfigurationAsync(new SetConfigurationRequest(
                clientId,
                server.getId(),
                context.groupId(),
                lastCallId.incrementAndGet(),
                SetConfigurationRequest.Arguments.newBuilder()
                        .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                        .setServersInCurrentConf(expected)
                        .setServersInNewConf(target)
                        .build()));
    }

    /** Commits an empty entry. A member that probes refuses entries, so this needs a majority without it. */
    boolean confirmLeadership() {
        return submitMessage(Message.EMPTY)
                .handle((reply, thrown) -> thrown == null && reply.isSuccess())
                .completeOnTimeout(false, LEADERSHIP_CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Returns empty if the server is closed, since its log then throws or appears empty. */
    Optional<ProbeResult> findProbeResult(boolean confirmedLeader) {
        RaftServer.Division current = getDivision();
        try {
            return Optional.of(createProbeResult(current, confirmedLeader))
                    .filter(_ -> current.getInfo().isAlive());
        } catch (RuntimeException e) {
            if (current.getInfo().isAlive()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private ProbeResult createProbeResult(RaftServer.Division current, boolean confirmedLeader) {
        TermIndex lastEntry = includeSnapshot(
                current,
                followers.omitUnreplicatedEntries(current, current.getRaftLog().getLastEntryTermIndex()));
        MemberState state = new MemberState(
                context.identity().getLogId(),
                current.getInfo().getCurrentTerm(),
                lastEntry.getTerm(),
                lastEntry.getIndex(),
                context.proof().isProven(),
                confirmedLeader,
                context.identity().getRecoveries());
        return new ProbeResult(state, getLoggedMembers(), context.members().getPublished());
    }

    @Override
    public void close() throws IOException {
        if (isStarted()) {
            CacheEviction.stopThread(getDivision());
        }
        server.close();
    }

    private boolean isCandidacyAllowed() {
        return hasCurrentId()
                && !context.members()
                        .isOutdated(context.identity().getLogId(), getDivision().getRaftConf());
    }
}
