package dev.bobbin.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.TestSupport;
import dev.bobbin.coordinator.log.LogCluster.Member;
import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of elections and snapshots. */
class KnownLogIssuesTest {
    /** Ten election timeouts. */
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(3);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    private static final int SNAPSHOT_INTERVAL = 20;

    @TempDir
    private Path directory;

    private LogCluster cluster;
    private Member leader;
    private int followerIndex;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new LogCluster(directory, Map.of());
        cluster.start(0, 1, 2);
        leader = commitEverywhere("first");
        followerIndex = (leader.index + 1) % LogCluster.MEMBER_COUNT;
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @ExpectedFailure("restarted-majority-has-no-leader")
    void majorityElectsALeaderAfterTwoMembersStopAndOneReturns() throws IOException {
        cluster.stop(leader.index, followerIndex);
        cluster.start(followerIndex);
        RaftLog restarted = cluster.getMember(followerIndex).log;
        assertThat(Polling.waitUntil(
                        ELECTION_WINDOW,
                        () -> restarted.findProblem().isEmpty()
                                && cluster.findLeader().isPresent()))
                .as("two running members have a leader")
                .isTrue();
    }

    /** Member 0 answers the probes of the restarted members with an entry that only it has, and then stops. */
    @Test
    @ExpectedFailure("gate-requires-uncommitted-entry")
    void recoveryCommandElectsALeaderWithoutAnUncommittedEntry() throws IOException {
        cluster.stop(0, 1, 2);
        MemberState longerLog = new MemberState(getLogDirectory(0).readLogId(), 1000, 1000, 1000, true, false);
        try (RpcTransport transport = createTransport()) {
            transport.listen(getAddress(0).port(), List.of(new Service<>(RaftMessage.PROTOCOL, incoming -> {
                if (incoming.message() instanceof RaftMessage.Probe) {
                    incoming.reply(longerLog);
                }
            })));
            cluster.start(1, 2);
            for (int index : List.of(1, 2)) {
                TestSupport.waitUntil(
                        "member " + index + " has compared its log",
                        () -> cluster.getMember(index).log.findProblem().isEmpty());
            }
        }
        assertThat(Polling.waitUntil(ELECTION_WINDOW, () -> {
                    getLogDirectory(1).requestRecovery();
                    getLogDirectory(2).requestRecovery();
                    return cluster.findLeader().isPresent();
                }))
                .as("two running members have a leader after the recovery command")
                .isTrue();
    }

    /** The follower reaches the leader through a second port, which then closes. */
    @Test
    @ExpectedFailure("one-link-deposes-leader")
    void closedLinkOfOneFollowerKeepsTheLeader() throws Exception {
        long term = leader.leadingTerm;
        cluster.stop(followerIndex);
        try (RpcTransport transport = createTransport()) {
            List<Integer> ports = new ArrayList<>(
                    Stream.of(0, 1, 2).map(index -> getAddress(index).port()).toList());
            ports.set(
                    leader.index,
                    transport.listen(0, List.of(leader.log.getService())).port());
            cluster.setProperty("node.coordinators", TestSupport.formatAddresses(ports));
            cluster.setProperty("coordinator.election-timeout", "1h");
            cluster.start(followerIndex);
            commitEverywhere("second");
            // A follower notes its connection to the leader at a periodic check.
            Thread.sleep(Duration.ofSeconds(2));
        }
        var _ = Polling.waitUntil(Duration.ofSeconds(15), () -> term < 0 || leader.leadingTerm != term);
        assertThat(leader.leadingTerm).as("the leader's term").isPositive().isEqualTo(term);
    }

    @Test
    @ExpectedFailure("interrupted-install-stops-snapshots")
    void followerTakesSnapshotsAfterAnInterruptedInstallation() throws IOException {
        cluster.stop(followerIndex);
        cluster.setProperty("coordinator.snapshot-interval", String.valueOf(SNAPSHOT_INTERVAL));
        cluster.start(followerIndex);
        TestSupport.waitUntil("the follower accepts a chunk", this::sendFirstSnapshotChunk);
        for (int index = 0; index < 3 * SNAPSHOT_INTERVAL; index++) {
            cluster.commitName("name" + index);
        }
        commitEverywhere("last");
        assertThat(cluster.getMember(followerIndex).installedSnapshotCount).isZero();
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(followerIndex))) {
            assertThat(paths.map(path -> path.getFileName().toString()))
                    .anyMatch(name -> name.matches("snapshot\\.\\d+_\\d+"));
        }
    }

    /** Sends what a leader sends before it stops during an installation, and returns whether the follower took it. */
    private boolean sendFirstSnapshotChunk() {
        Member sender = commitEverywhere("before" + System.nanoTime());
        if (sender.index == followerIndex) {
            sender.log.stepDown();
            return false;
        }
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(Members.getPeerId(sender.index).toByteString())
                        .setReplyId(Members.getPeerId(followerIndex).toByteString())
                        .setRaftGroupId(
                                RaftGroupIdProto.newBuilder().setId(getGroupId().toByteString())))
                .setLeaderTerm(sender.leadingTerm)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setRequestId("interrupted")
                        .setTermIndex(
                                TermIndex.valueOf(sender.leadingTerm, 1000).toProto())
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/partial")
                                .setData(ByteString.copyFromUtf8("chunk"))))
                .build();
        try (RpcTransport transport = createTransport()) {
            RaftMessage.Call call = new RaftMessage.Call(
                    LogIdentity.NONE, RaftMessage.Operation.INSTALL_SNAPSHOT, request.toByteArray());
            RaftMessage.Reply reply = transport
                    .connect(getAddress(followerIndex), RaftMessage.PROTOCOL, _ -> {})
                    .thenCompose(connection -> connection.request(call, RaftMessage.Reply.class, REQUEST_TIMEOUT))
                    .join();
            return InstallSnapshotReplyProto.parseFrom(reply.reply()).getResult() == InstallSnapshotResult.SUCCESS;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Member commitEverywhere(String name) {
        Member committer = cluster.commitName(name);
        TestSupport.waitUntil(
                name + " is on every member",
                () -> Stream.of(0, 1, 2)
                        .allMatch(index -> cluster.getMember(index).hasName(name)));
        return committer;
    }

    private RaftGroupId getGroupId() {
        String clusterId = cluster.createConfiguration(0).get(NodeConfig.CLUSTER);
        return RaftGroupId.valueOf(UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)));
    }

    private NodeAddress getAddress(int index) {
        return new NodeAddress("127.0.0.1", cluster.createConfiguration(index).get(NodeConfig.RPC_PORT));
    }

    private LogDirectory getLogDirectory(int index) {
        return LogDirectory.from(cluster.createConfiguration(index));
    }

    private static RpcTransport createTransport() {
        return new RpcTransport(Configuration.of(Map.of()), "test", 1);
    }
}
