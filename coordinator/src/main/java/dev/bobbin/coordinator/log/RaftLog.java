package dev.bobbin.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.bobbin.coordinator.CoordinatorConfig;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The coordinators' replicated log, on Apache Ratis. Its state is never read through Ratis, whose reads can be stale. */
public final class RaftLog implements ReplicatedLog, AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
    private static final long ROLE_CHECK_INTERVAL_MILLIS = 100;
    private static final long DIRECTORY_CHECK_INTERVAL_MILLIS = 200;
    private static final long TIME_REQUEST_INTERVAL_MILLIS = 1000;
    private static final long LEADERSHIP_CONFIRMATION_TIMEOUT_MILLIS = 500;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration SHUTDOWN_TRANSFER_TIMEOUT = Duration.ofSeconds(5);
    private static final long NO_TERM = -1;

    private final LogListener listener;
    private final MemberLinks links;
    private final LongSupplier epochMillis;
    private final ClockSkewMonitor skewMonitor;
    private final LogIdentity identity;
    private final StartupProof proof;
    private final RaftMessage.Description description;
    private final RaftRpc rpc;
    private final Followers followers;
    private final SnapshotReceiver snapshotReceiver;
    private final EarlyElection earlyElection;
    private final RaftGroupId groupId;
    private final RaftServer server;
    private final LeadershipTransfer transfer;
    private final FollowerStallMonitor stallMonitor;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();
    /** Tracks the Raft role. Only its thread accesses the two term fields below. */
    private final ScheduledExecutorService roleExecutor = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("log-role").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    private final ScheduledExecutorService monitorExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("log-monitor").daemon().factory());
    private final ScheduledExecutorService progressExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("log-progress").daemon().factory());
    private final ExecutorService callExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("log-call-", 0).daemon().factory());
    private long leadingTerm = NO_TERM;
    /** A term in which this member must not lead again, since it does not know whether its last entry was committed. */
    private long abandonedTerm = NO_TERM;

    private volatile RaftServer.@Nullable Division division;
    private volatile boolean closed;

    /** The member participates in Raft once {@link #getService} is listening and {@link #start} has been called. */
    public RaftLog(Configuration configuration, RpcTransport transport, LogListener listener) throws IOException {
        this(configuration, transport, listener, System::currentTimeMillis);
    }

    RaftLog(Configuration configuration, RpcTransport transport, LogListener listener, LongSupplier epochMillis)
            throws IOException {
        Members members = Members.from(configuration);
        LogDirectory directory = LogDirectory.from(configuration);
        String clusterId = configuration.get(NodeConfig.CLUSTER);

        this.listener = listener;
        this.description = new RaftMessage.Description(
                configuration.get(NodeConfig.ID),
                configuration.get(NodeConfig.RACK),
                configuration.get(NodeConfig.HOST));
        this.groupId = RaftGroupId.valueOf(UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)));
        this.identity = new LogIdentity(
                directory,
                directory.getRaftDirectory().resolve(groupId.getUuid().toString()),
                clusterId,
                members.selfIndex());
        Files.createDirectories(directory.getRaftDirectory());
        this.links = new MemberLinks(members, transport);
        this.epochMillis = epochMillis;
        this.skewMonitor = new ClockSkewMonitor(
                epochMillis, () -> links.getPeerEpochMillis().summaryStatistics());
        this.proof = new StartupProof(links, members, directory, identity, epochMillis);
        this.earlyElection = new EarlyElection(links, members);

        List<RaftPeer> peers = IntStream.range(0, members.addresses().size())
                .mapToObj(index ->
                        RaftPeer.newBuilder().setId(Members.getPeerId(index)).build())
                .toList();

        SnapshotStore snapshots = new SnapshotStore(directory.getSnapshotDraftFile());
        LogStateMachine stateMachine = new LogStateMachine(
                listener,
                identity,
                snapshots,
                callExecutor,
                configuration.get(CoordinatorConfig.SNAPSHOT_INTERVAL),
                () -> roleExecutor.execute(this::checkRole));
        this.followers = new Followers(links);
        this.snapshotReceiver = new SnapshotReceiver(stateMachine);
        this.rpc = new RaftRpc(
                members.addresses().get(members.selfIndex()), links, proof, identity, followers, snapshotReceiver);
        Parameters parameters = new Parameters();
        parameters.put(RaftRpcType.PARAMETER_NAME, rpc, RaftRpc.class);
        this.server = RaftServer.newBuilder()
                .setServerId(members.getSelfId())
                .setGroup(RaftGroup.valueOf(groupId, peers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(
                        directory.getRaftDirectory(), configuration.get(CoordinatorConfig.ELECTION_TIMEOUT)))
                .setParameters(parameters)
                .setStateMachine(stateMachine)
                .build();
        this.stallMonitor = new FollowerStallMonitor(followers, snapshots, stateMachine, () -> {
            var _ = submitMessage(Message.EMPTY);
        });
        this.transfer = new LeadershipTransfer(server, groupId, links);
    }

    public Service<?> getService() {
        return new Service<>(RaftMessage.PROTOCOL, incoming -> {
            RaftServer.Division current = division;
            earlyElection.recordRequest(incoming);
            if (current == null || !rpc.tryAppendWithoutBlocking(current, incoming)) {
                callExecutor.execute(() -> serveRequest(incoming));
            }
        });
    }

    public void start() throws IOException {
        server.start();
        RaftServer.Division started = server.getDivision(groupId);
        division = started;
        callExecutor.execute(() -> {
            try {
                proof.probePeers(() -> getMemberState(started, false));
            } catch (IOException | RuntimeException e) {
                if (!closed) {
                    listener.onFatalError(e);
                }
            }
        });
        var _ = monitorExecutor.scheduleWithFixedDelay(
                () -> checkDirectory(started), 0, DIRECTORY_CHECK_INTERVAL_MILLIS, MILLISECONDS);
        var _ = monitorExecutor.scheduleWithFixedDelay(
                () -> stallMonitor.checkFollowers(started.getInfo()),
                0,
                FollowerStallMonitor.CHECK_INTERVAL_MILLIS,
                MILLISECONDS);
        LeaderStallMonitor leaderMonitor =
                new LeaderStallMonitor(followers, listener, term -> roleExecutor.execute(() -> abandonTerm(term)));
        var _ = progressExecutor.scheduleWithFixedDelay(
                () -> leaderMonitor.checkProgress(started.getInfo()),
                0,
                LeaderStallMonitor.CHECK_INTERVAL_MILLIS,
                MILLISECONDS);
        var _ = progressExecutor.scheduleWithFixedDelay(
                links::requestPeerTimes, 0, TIME_REQUEST_INTERVAL_MILLIS, MILLISECONDS);
        var _ = roleExecutor.scheduleWithFixedDelay(
                () -> {
                    checkRole();
                    if (!closed) {
                        earlyElection.checkLeaderConnection(started);
                    }
                },
                0,
                ROLE_CHECK_INTERVAL_MILLIS,
                MILLISECONDS);
    }

    /** Returns why this coordinator cannot vote, if it cannot. */
    public Optional<String> findProblem() {
        return proof.findProblem();
    }

    @Override
    public List<NodeStatus> describePeers() {
        return links.describePeers();
    }

    /** {@code LogWriter} has verified that each record of {@code entry} can be decoded. */
    @Override
    public void append(LogEntry entry) {
        if (skewMonitor.refusesEntries(entry.term())) {
            roleExecutor.execute(() -> abandonTerm(entry.term()));
            return;
        }
        Message message =
                new LogStateMachine.EntryMessage(entry, UnsafeByteOperations.unsafeWrap(RecordCodec.encode(entry)));
        var _ = submitMessage(message).whenComplete((reply, thrown) -> {
            if (thrown != null || !reply.isSuccess()) {
                LOG.info(
                        "An entry of term {} failed: {}",
                        entry.term(),
                        String.valueOf(thrown == null ? reply.getException() : thrown));
                roleExecutor.execute(() -> abandonTerm(entry.term()));
            }
        });
    }

    @Override
    public void stepDown() {
        roleExecutor.execute(() -> abandonTerm(leadingTerm));
    }

    @Override
    public OptionalLong findLatestPeerEpochMillis() {
        return links.getPeerEpochMillis().max();
    }

    @Override
    public void handOverIf(Predicate<Connectivity> condition) {
        callExecutor.execute(() -> {
            var _ = transfer.handOver(condition, TRANSFER_TIMEOUT);
        });
    }

    /** A leader hands over first, so that a planned restart costs no election timeout. */
    @Override
    public void close() throws IOException {
        closed = true;
        RaftServer.Division current = division;
        if (current != null && current.getInfo().isLeader()) {
            var _ = transfer.handOver(_ -> true, SHUTDOWN_TRANSFER_TIMEOUT);
        }
        progressExecutor.close();
        monitorExecutor.close();
        links.close();
        server.close();
        roleExecutor.shutdownNow();
        callExecutor.shutdownNow();
    }

    private void checkDirectory(RaftServer.Division current) {
        try {
            snapshotReceiver.deleteAbandonedChunks(current);
            proof.discardUnneededRecoveryRequest();
            Optional<Long> replacingLogId = identity.pollForeignCall() ? proof.findReplacingLogId() : Optional.empty();
            if (replacingLogId.isPresent()) {
                identity.markObsolete();
                throw new IOException(
                        "The other coordinators have replaced the log %d with the log %d; the next start begins with an empty log"
                                .formatted(identity.getLogId(), replacingLogId.get()));
            }
        } catch (IOException e) {
            listener.onFatalError(e);
        }
    }

    private void abandonTerm(long term) {
        abandonedTerm = Math.max(abandonedTerm, term);
        checkRole();
    }

    /** Ratis's notifications come from several threads in no fixed order, so they only trigger a role check. */
    private void checkRole() {
        RaftServer.Division current = division;
        if (current == null || closed) {
            return;
        }
        DivisionInfo info = current.getInfo();
        if (!info.isAlive()) {
            listener.onFatalError(new IllegalStateException("The Raft server has closed itself"));
            return;
        }
        long term = info.getCurrentTerm();
        boolean leading = info.isLeaderReady() && info.getCurrentTerm() == term;
        if (leading && term == leadingTerm && skewMonitor.refusesEntries(term)) {
            abandonedTerm = Math.max(abandonedTerm, term);
        }
        if (leading && skewMonitor.pollHandover(term) && handOverToEqualPeer()) {
            leading = false;
        }
        long newLeadingTerm = leading && term > abandonedTerm ? term : NO_TERM;
        if (newLeadingTerm != leadingTerm) {
            abandonedTerm = Math.max(abandonedTerm, leadingTerm);
            leadingTerm = newLeadingTerm;
            if (newLeadingTerm == NO_TERM) {
                listener.onDeposed();
            } else {
                listener.onElected(term);
            }
        }
        // A successor is preferred, since after a plain step-down this member may win again.
        if (leading && term <= abandonedTerm && !transfer.handOver(_ -> true, TRANSFER_TIMEOUT)) {
            transfer.stepDown(TRANSFER_TIMEOUT);
        }
    }

    /** A peer with much worse connectivity would hand the leadership back. */
    private boolean handOverToEqualPeer() {
        Optional<Connectivity> own = listener.getConnectivity()
                .handle((connectivity, _) -> Optional.ofNullable(connectivity))
                .completeOnTimeout(Optional.empty(), TRANSFER_TIMEOUT.toMillis(), MILLISECONDS)
                .join();
        return transfer.handOver(peer -> own.isEmpty() || !own.get().isMuchBetterThan(peer), TRANSFER_TIMEOUT);
    }

    /** Calls the division itself, since the server would pass the request to another thread and wait for that. */
    private CompletableFuture<RaftClientReply> submitMessage(Message message) {
        try {
            return ((RaftClientAsynchronousProtocol) server.getDivision(groupId))
                    .submitClientRequestAsync(RaftClientRequest.newBuilder()
                            .setClientId(clientId)
                            .setServerId(server.getId())
                            .setGroupId(groupId)
                            .setCallId(lastCallId.incrementAndGet())
                            .setMessage(message)
                            .setType(RaftClientRequest.writeRequestType())
                            .build());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void serveRequest(Incoming<RaftMessage> incoming) {
        try {
            incoming.reply(
                    switch (incoming.message()) {
                        case RaftMessage.Describe _ -> description;
                        case RaftMessage.GetTime _ -> new RaftMessage.Time(epochMillis.getAsLong());
                        case RaftMessage.GetCandidacy _ ->
                            new RaftMessage.Candidacy(
                                    proof.isProven(),
                                    listener.getConnectivity()
                                            .orTimeout(TRANSFER_TIMEOUT.toMillis(), MILLISECONDS)
                                            .join());
                        case RaftMessage.GetLeaderContact _ ->
                            new RaftMessage.LeaderContact(
                                    getStartedDivision().getInfo().isLeader() || earlyElection.isLeaderConnected());
                        case RaftMessage.Call call -> rpc.serveCall(getStartedDivision(), call);
                        case RaftMessage.AdvanceLogId(Recovery recovery) -> {
                            identity.advanceLogId(recovery);
                            yield getMemberState(getStartedDivision(), false);
                        }
                        case RaftMessage.Probe probe ->
                            getMemberState(getStartedDivision(), probe.confirmLeadership() && confirmLeadership());
                        case RaftMessage.Reply _,
                                RaftMessage.Description _,
                                RaftMessage.Candidacy _,
                                RaftMessage.LeaderContact _,
                                RaftMessage.Time _,
                                MemberState _ -> throw new IOException("Expected a request");
                    });
        } catch (IOException | RuntimeException e) {
            incoming.fail(Failure.from(e));
        }
    }

    private RaftServer.Division getStartedDivision() throws IOException {
        RaftServer.Division current = division;
        if (current == null) {
            throw new MemberLinks.CallFailedException("The member is still reading its log");
        }
        return current;
    }

    /** Commits an empty entry. The member that probes refuses entries, so this needs the third member. */
    private boolean confirmLeadership() {
        return submitMessage(Message.EMPTY)
                .handle((reply, thrown) -> thrown == null && reply.isSuccess())
                .completeOnTimeout(false, LEADERSHIP_CONFIRMATION_TIMEOUT_MILLIS, MILLISECONDS)
                .join();
    }

    private MemberState getMemberState(RaftServer.Division current, boolean confirmedLeader) {
        TermIndex lastEntry =
                followers.omitUnreplicatedEntries(current, current.getRaftLog().getLastEntryTermIndex());
        SnapshotInfo snapshot = current.getStateMachine().getLatestSnapshot();
        if (snapshot != null && (lastEntry == null || lastEntry.getIndex() < snapshot.getIndex())) {
            lastEntry = snapshot.getTermIndex();
        }
        return new MemberState(
                identity.getLogId(),
                current.getInfo().getCurrentTerm(),
                lastEntry == null ? 0 : lastEntry.getTerm(),
                lastEntry == null ? -1 : lastEntry.getIndex(),
                proof.isProven(),
                confirmedLeader,
                identity.getRecoveries());
    }
}
