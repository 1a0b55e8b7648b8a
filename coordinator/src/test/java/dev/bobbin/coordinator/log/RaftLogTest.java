package dev.bobbin.coordinator.log;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import dev.bobbin.coordinator.log.LogCluster.Member;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.io.ChecksummedFile;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftLogTest {
    /** Several election timeouts, in which an election that is possible takes place. */
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(2);

    private static final int SNAPSHOT_INTERVAL = 20;

    @TempDir
    private Path directory;

    private LogCluster cluster;
    private int leaderIndex;
    private int firstFollower;
    private int secondFollower;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new LogCluster(directory, Map.of("coordinator.snapshot-interval", String.valueOf(SNAPSHOT_INTERVAL)));
        cluster.start(0, 1, 2);
        leaderIndex = cluster.commitName("first").index;
        firstFollower = (leaderIndex + 1) % LogCluster.MEMBER_COUNT;
        secondFollower = (leaderIndex + 2) % LogCluster.MEMBER_COUNT;
        waitForName("first", 0, 1, 2);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void standbyTakesOverWithEveryCommittedEntry() throws IOException {
        cluster.stop(leaderIndex);

        Member successor = cluster.commitName("second");

        assertThat(successor.getNames()).containsOnly("first", "second");
        assertThat(successor.log.describePeers())
                .filteredOn(peer -> peer.state() == NodeState.DEAD)
                .extracting(NodeStatus::nodeId)
                .containsExactly("coordinator" + leaderIndex);
    }

    /** Pins that Ratis obeys the request with which {@link EarlyElection} starts an election. */
    @Test
    void aClosedConnectionStartsAnElectionBeforeTheTimeout() throws Exception {
        cluster.setProperty("coordinator.election-timeout", "1h");
        for (int follower : List.of(firstFollower, secondFollower)) {
            cluster.stop(follower);
            cluster.start(follower);
            cluster.commitName("restart" + follower);
            waitForName("restart" + follower, 0, 1, 2);
        }
        // A follower notes its connection to the leader at a periodic check.
        Thread.sleep(ELECTION_WINDOW);
        cluster.stop(leaderIndex);

        assertThat(cluster.commitName("last").index).isIn(firstFollower, secondFollower);
    }

    /** Pins that {@code LeaderState.onFollowerTerm} makes the leader step down. */
    @Test
    void aMemberThatReturnsWithAHigherTermRejoins() throws IOException {
        cluster.stop(firstFollower);
        try (Stream<Path> paths = Files.walk(cluster.getDirectory(firstFollower))) {
            Files.writeString(
                    paths.filter(path -> path.endsWith("raft-meta")).findFirst().orElseThrow(), "term=99\nvotedFor=\n");
        }
        cluster.start(firstFollower);
        cluster.commitName("second");

        waitForName("second", firstFollower);
        assertThat(cluster.commitName("third").leadingTerm).isGreaterThan(99);
    }

    @Test
    void leaderThatStepsDownNeverLeadsTheSameTermAgain() {
        Member leader = cluster.commitName("second");
        long term = leader.leadingTerm;

        leader.log.stepDown();
        waitUntil("the step-down", () -> leader.leadingTerm != term);

        assertThat(cluster.commitName("third").leadingTerm).isGreaterThan(term);
    }

    @Test
    void leaderHandsOverToThePeerThatSatisfiesTheCondition() {
        // A member of this cluster reports its index as its number of workers.
        waitUntil("the chosen peer to lead", () -> {
            cluster.findLeader()
                    .filter(leader -> leader.index != secondFollower)
                    .ifPresent(leader -> leader.log.handOverIf(peer -> peer.workerCount() == secondFollower));
            return cluster.getMember(secondFollower).leadingTerm >= 0;
        });

        assertThat(cluster.commitName("second").getNames()).containsOnly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(longs = {-120_000, 7_200_000})
    void leaderWithAWrongClockHandsOver(long offsetMillis) {
        Member leader = cluster.commitName("second");

        leader.clockOffsetMillis = offsetMillis;
        leader.proposeName("skewed");
        waitUntil("the handover", () -> leader.leadingTerm < 0);

        Member successor = cluster.commitName("third");
        assertThat(successor.getNames()).doesNotContain("skewed");
        waitUntil(
                "another leader",
                () -> cluster.findLeader()
                        .filter(member -> member.index != leader.index)
                        .isPresent());
    }

    @Test
    void allMembersRestartFromSnapshotsAndLogs() throws IOException {
        commitManyNames();
        cluster.stop(0, 1, 2);
        cluster.start(0, 1, 2);

        Member leader = cluster.commitName("last");

        assertThat(leader.getNames()).hasSize(5 * SNAPSHOT_INTERVAL + 2);
        assertThat(leader.installedSnapshotCount).isPositive();
    }

    @Test
    void largeSnapshotIsReplacedWhenItsQueriesHaveExpired() throws IOException {
        QueryId queryId = new QueryId("q_c1");
        cluster.commitName("before");
        LogRecord registered = new LogRecord.QueryRegistered(
                queryId, new byte[3 << 20], "sql", Session.of("user", null, null, 0), "default", null, List.of());
        Member leader = cluster.commitRecords(
                "the registration",
                List.of(registered),
                state -> !state.queries().isEmpty());
        commitManyNames();
        assertThat(measureLatestSnapshotBytes(leader.index)).isGreaterThan(3 << 20);

        cluster.commitName("after");
        cluster.commitRecords(
                "the expiry",
                List.of(
                        new LogRecord.QueryFailed(queryId, Failure.of(StandardErrorCode.USER_CANCELED, "Canceled")),
                        new LogRecord.QueryExpired(queryId)),
                state -> state.queries().isEmpty());

        for (int index : List.of(0, 1, 2)) {
            waitUntil("the snapshot is small", () -> measureLatestSnapshotBytes(index) < 1 << 20);
        }
    }

    /** Pins that {@code FollowerInfo.setSnapshotIndex} lowers the match index. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wipedFollowerCatchesUpWhileTheLeaderStays(boolean afterSnapshots) throws IOException {
        if (afterSnapshots) {
            commitManyNames();
        }
        cluster.commitName("second");
        waitForName("second", firstFollower);
        cluster.stop(firstFollower);
        cluster.wipe(firstFollower);
        cluster.start(firstFollower);

        Member leader = cluster.commitName("third");
        waitForName("third", firstFollower);

        assertThat(cluster.getMember(firstFollower).getNames()).isEqualTo(leader.getNames());
    }

    /** Without the gate, the stale member and the one that forgot the entry would elect a leader that lacks it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWithOldOrEmptyDiskElectsNoLeaderThatLacksACommittedEntry(boolean emptyDisk) throws Exception {
        Path backup = directory.resolve("backup");
        LogCluster.copyDirectory(cluster.getDirectory(firstFollower), backup);
        cluster.stop(secondFollower);
        cluster.commitName("acknowledged");
        cluster.stop(leaderIndex, firstFollower);
        cluster.wipe(firstFollower);
        if (!emptyDisk) {
            LogCluster.copyDirectory(backup, cluster.getDirectory(firstFollower));
        }

        cluster.start(firstFollower, secondFollower);
        Thread.sleep(ELECTION_WINDOW);
        assertThat(cluster.findLeader()).isEmpty();
        assertThat(cluster.getMember(firstFollower).log.findProblem()).isPresent();

        cluster.start(leaderIndex);
        assertThat(cluster.commitName("last").getNames()).containsOnly("first", "acknowledged", "last");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatRestartsItsJvmNeedsOnlyAMajorityUnlessItsDiskIsOld(boolean oldDisk) throws Exception {
        DiskWatermark leaderWatermark = cluster.getMember(leaderIndex).watermark;
        DiskWatermark followerWatermark = cluster.getMember(firstFollower).watermark;
        Path backup = directory.resolve("backup");
        LogCluster.copyDirectory(cluster.getDirectory(firstFollower), backup);
        cluster.stop(secondFollower);
        cluster.commitName("acknowledged");
        Polling.requireWithin(
                Duration.ofSeconds(60),
                "both watermarks cover the entry",
                () -> Stream.of(leaderIndex, firstFollower)
                        .map(cluster::getMember)
                        .allMatch(RaftLogTest::hasCurrentWatermark));
        cluster.stop(leaderIndex, firstFollower);
        if (oldDisk) {
            cluster.wipe(firstFollower);
            LogCluster.copyDirectory(backup, cluster.getDirectory(firstFollower));
        }

        cluster.start(firstFollower, new DiskWatermark(followerWatermark.format()));
        cluster.start(leaderIndex, new DiskWatermark(leaderWatermark.format()));

        if (oldDisk) {
            Thread.sleep(StartupProof.MISSING_PEER_TIMEOUT.plus(ELECTION_WINDOW));
            assertThat(cluster.getMember(firstFollower).log.findProblem()).isPresent();
            cluster.start(secondFollower);
        }
        assertThat(cluster.commitName("last").getNames()).containsOnly("first", "acknowledged", "last");
    }

    private static boolean hasCurrentWatermark(Member member) {
        DiskWatermark current = new DiskWatermark("");
        current.recordState(member.log.getProbeResult(false).state());
        return current.format().equals(member.watermark.format());
    }

    /** Pins that Ratis counts the vote of an empty log once {@link RaftRpc} has cleared its last entry. */
    @Test
    void twoEmptyDisksWaitForTheOperator() throws Exception {
        restartFollowersWithEmptyDisks();
        Thread.sleep(ELECTION_WINDOW);
        assertThat(cluster.findLeader()).isEmpty();

        LogDirectory.from(cluster.createConfiguration(firstFollower)).requestRecovery();
        assertThat(cluster.commitName("last").getNames()).containsOnly("first", "last");
    }

    @Test
    void recoveryCommandResumesWithOneMemberPermanentlyLost() throws Exception {
        cluster.stop(leaderIndex, firstFollower);
        waitUntil(
                "the last member to lose its majority",
                () -> cluster.findLeader().isEmpty());
        cluster.start(firstFollower);
        Thread.sleep(ELECTION_WINDOW);
        assertThat(cluster.findLeader()).isEmpty();

        LogDirectory logDirectory = LogDirectory.from(cluster.createConfiguration(firstFollower));
        logDirectory.requestRecovery();

        assertThat(cluster.commitName("last").getNames()).containsOnly("first", "last");
        waitUntil("the request to be used up", () -> !Files.exists(logDirectory.getRecoveryFile()));
    }

    /** {@link #recoveryCommandResumesWithOneMemberPermanentlyLost} pins the present behavior. */
    @Test
    @ExpectedFailure("restarted-majority-has-no-leader")
    void majorityElectsALeaderAfterTwoMembersStopAndOneReturns() throws IOException {
        cluster.stop(leaderIndex, firstFollower);
        cluster.start(firstFollower);
        RaftLog restarted = cluster.getMember(firstFollower).log;
        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(3),
                        () -> restarted.findProblem().isEmpty()
                                && cluster.findLeader().isPresent()))
                .as("two running members have a leader")
                .isTrue();
    }

    /** {@link #twoEmptyDisksWaitForTheOperator} pins the present behavior. */
    @Test
    @ExpectedFailure("restarted-majority-has-no-leader")
    void membersElectALeaderAfterTwoReturnWithEmptyDisks() throws IOException {
        restartFollowersWithEmptyDisks();

        assertLeaderIsElected();
    }

    /** {@link #twoDivergedDisksFromBeforeARecoveryDoNotReplaceTheRecoveredLog} pins the present behavior. */
    @Test
    @ExpectedFailure("two-disks-from-before-a-recovery-need-the-operator")
    void membersElectALeaderDespiteTwoDivergedDisks() throws IOException {
        restartWithTwoDivergedDisks();

        assertLeaderIsElected();
    }

    @Test
    void recoveryRequestIsDiscardedByAMemberThatNeedsNone() throws IOException {
        LogDirectory logDirectory = LogDirectory.from(cluster.createConfiguration(firstFollower));
        logDirectory.requestRecovery();

        waitUntil("the request to be discarded", () -> !Files.exists(logDirectory.getRecoveryFile()));
    }

    @Test
    void recoveryRequestDoesNotCoverLaterDamage() throws IOException {
        cluster.stop(0, 1, 2);
        LogDirectory logDirectory = LogDirectory.from(cluster.createConfiguration(0));
        logDirectory.requestRecovery();
        Files.writeString(logDirectory.root().resolve("format"), "");

        cluster.start(0);

        assertThat(logDirectory.getRecoveryFile()).doesNotExist();
    }

    /** Ratis replaces the file with an empty one if it writes a new term to a full disk. */
    @Test
    void termsKeepRisingAfterEveryMemberHasLostItsStoredTerm() throws IOException {
        long term = raiseTerm(3);
        cluster.stop(0, 1, 2);
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(path -> path.endsWith("raft-meta")).toList()) {
                Files.writeString(file, "");
            }
        }

        cluster.start(0, 1, 2);

        assertThat(cluster.commitName("last").leadingTerm).isGreaterThan(term);
    }

    @Test
    void logFromBeforeTheClusterWasEmptiedIsReplacedDespiteItsHigherTerm() throws IOException {
        raiseTerm(6);
        cluster.stop(0, 1, 2);
        cluster.epochMillis++;
        for (int index : List.of(1, 2)) {
            cluster.wipe(index);
            LogDirectory.from(cluster.createConfiguration(index)).requestRecovery();
        }
        cluster.start(1, 2);
        cluster.commitName("new");
        cluster.commitName("acknowledged");
        cluster.stop(1, 2);

        cluster.start(0, 1, 2);
        assertThat(cluster.commitName("last").getNames()).containsOnly("new", "acknowledged", "last");
        awaitReplacedLog(0, "last");
        assertThat(cluster.getMember(0).getNames()).containsOnly("new", "acknowledged", "last");
    }

    @Test
    void logThatWasRecoveredWithAClockAheadIsReplacedAfterTheClusterIsEmptied() throws IOException {
        cluster.stop(0, 1, 2);
        cluster.start(0, 1);
        cluster.getMember(0).clockOffsetMillis = Duration.ofDays(1).toMillis();
        requestRecoveries(0, 1);
        cluster.stop(0, 1);
        cluster.wipe(1);
        cluster.wipe(2);
        cluster.epochMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
        recoverMembers(1, 2);
        cluster.commitName("new");

        cluster.start(0);
        awaitReplacedLog(0, "new");

        assertThat(cluster.getMember(0).getNames()).containsOnly("new");
    }

    @Test
    void memberThatReturnsAfterARecoveryGivesUpItsDivergedLog() throws IOException {
        cluster.stop(secondFollower);
        cluster.commitName("lost");
        cluster.stop(leaderIndex, firstFollower);
        cluster.wipe(firstFollower);
        LogDirectory.from(cluster.createConfiguration(firstFollower)).requestRecovery();
        LogDirectory.from(cluster.createConfiguration(secondFollower)).requestRecovery();
        cluster.start(firstFollower, secondFollower);
        cluster.commitName("new");

        cluster.start(leaderIndex);
        awaitReplacedLog(leaderIndex, "new");

        assertThat(cluster.getMember(leaderIndex).getNames()).containsOnly("first", "new");
    }

    @Test
    void recoveryAtStartupWaitsForASilentPeer() throws IOException {
        cluster.stop(0, 1, 2);
        for (int index : List.of(0, 1)) {
            LogDirectory.from(cluster.createConfiguration(index)).requestRecovery();
        }

        long startNanos = System.nanoTime();
        cluster.start(0, 1);

        assertThat(cluster.commitName("last").getNames()).containsOnly("first", "last");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(StartupProof.MISSING_PEER_TIMEOUT);
    }

    @Test
    void memberOfAnEarlierRecoveryOfTheSameLogGivesUpItsLog() throws IOException {
        cluster.stop(0, 1, 2);
        recoverMembers(0, 1);
        cluster.commitName("lost");
        cluster.stop(0, 1);
        cluster.wipe(1);
        recoverMembers(2, 1);
        cluster.commitName("acknowledged");

        cluster.start(0);
        awaitReplacedLog(0, "acknowledged");
        assertThat(cluster.getMember(0).getNames()).containsOnly("first", "acknowledged");
    }

    @Test
    void twoDivergedDisksFromBeforeARecoveryDoNotReplaceTheRecoveredLog() throws Exception {
        restartWithTwoDivergedDisks();
        Thread.sleep(ELECTION_WINDOW);
        assertThat(cluster.findLeader()).isEmpty();

        cluster.stop(0, 2);
        for (int index : List.of(0, 2)) {
            cluster.wipe(index);
            LogDirectory.from(cluster.createConfiguration(index)).requestRecovery();
        }
        cluster.start(0, 2);
        assertThat(cluster.commitName("last").getNames()).containsOnly("first", "acknowledged", "last");
    }

    @Test
    void recoveredLogContinuesDespiteTwoDisksFromBeforeTheRecovery() throws Exception {
        Path backup = directory.resolve("backup");
        cluster.stop(2);
        cluster.commitName("second");
        cluster.stop(0, 1);
        LogCluster.copyDirectory(cluster.getDirectory(0), backup);
        recoverAndRestoreBackup(backup);

        cluster.commitName("last");
        waitForName("last", 0, 1, 2);
        for (int index : List.of(0, 1, 2)) {
            assertThat(cluster.getMember(index).getNames()).containsOnly("first", "second", "acknowledged", "last");
        }
    }

    @Test
    void directoryOfAnotherMemberIsRefused() {
        LogDirectory logDirectory = LogDirectory.from(cluster.createConfiguration(0));

        assertThatThrownBy(() -> logDirectory.claim("c1", 1))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("member 0");
    }

    @Test
    void directoryOfAnotherFormatVersionIsRefused() throws IOException {
        LogDirectory logDirectory = new LogDirectory(directory.resolve("other"));
        logDirectory.claim("c1", 0);
        ChecksummedFile marker = new ChecksummedFile(logDirectory.root().resolve("format"));
        marker.write(marker.read().orElseThrow().replaceAll("partition-hash=\\d+", "partition-hash=1"));
        assertThatThrownBy(() -> logDirectory.claim("c1", 0))
                .hasMessageContaining("partition-hash version 1, expected");

        Files.writeString(marker.path(), "log format 1, cluster c1, member 0\n");
        assertThatThrownBy(() -> logDirectory.claim("c1", 0)).hasMessageContaining("log version 1, expected");
    }

    private void restartFollowersWithEmptyDisks() throws IOException {
        cluster.stop(firstFollower, secondFollower);
        cluster.wipe(firstFollower);
        cluster.wipe(secondFollower);
        waitUntil("the leader to lose its majority", () -> cluster.findLeader().isEmpty());

        cluster.start(firstFollower, secondFollower);
    }

    private void restartWithTwoDivergedDisks() throws IOException {
        Path backup = directory.resolve("backup");
        cluster.stop(1);
        cluster.commitName("lost");
        cluster.stop(0, 2);
        Files.move(cluster.getDirectory(0), backup);
        recoverAndRestoreBackup(backup);
    }

    private void assertLeaderIsElected() {
        assertThat(Polling.waitUntil(ELECTION_WINDOW, () -> cluster.findLeader().isPresent()))
                .as("three running members have a leader")
                .isTrue();
    }

    /** Starts the members, and runs the recovery command on each in turn. */
    private void recoverMembers(int... indexes) throws IOException {
        cluster.start(indexes);
        requestRecoveries(indexes);
    }

    private void requestRecoveries(int... indexes) throws IOException {
        for (int index : indexes) {
            LogDirectory.from(cluster.createConfiguration(index)).requestRecovery();
            waitUntil(
                    "member " + index + " can vote",
                    () -> cluster.getMember(index).log.findProblem().isEmpty());
        }
    }

    /** Leaves only member 1 with the recovered log, which has the name "acknowledged". */
    private void recoverAndRestoreBackup(Path backup) throws IOException {
        LogDirectory.from(cluster.createConfiguration(0)).requestRecovery();
        LogDirectory.from(cluster.createConfiguration(1)).requestRecovery();
        cluster.start(0, 1);
        cluster.commitName("acknowledged");
        cluster.stop(0);
        cluster.wipe(0);
        LogCluster.copyDirectory(backup, cluster.getDirectory(0));
        waitUntil("the loss of the majority", () -> cluster.findLeader().isEmpty());

        cluster.start(0, 2);
    }

    /** Returns a term of at least {@code minTerm} in which all members have an entry. */
    private long raiseTerm(long minTerm) {
        for (int round = 0; ; round++) {
            long previousTerm = cluster.commitName("before" + round).leadingTerm;
            Member leader = cluster.commitName("after" + round);
            if (previousTerm >= minTerm) {
                waitForName("after" + round, 0, 1, 2);
                return previousTerm;
            }
            long term = leader.leadingTerm;
            leader.log.stepDown();
            waitUntil("the step-down", () -> term < 0 || leader.leadingTerm != term);
        }
    }

    /** Restarts the member once it has found its log obsolete, and waits until it has the name. */
    private void awaitReplacedLog(int index, String name) throws IOException {
        waitUntil("member " + index + " to give up its log", () -> !cluster.fatalErrors.isEmpty());
        cluster.stop(index);
        assertThat(cluster.fatalErrors).allMatch(error -> error.getMessage().contains("have replaced the log"));
        cluster.fatalErrors.clear();
        cluster.start(index);
        waitForName(name, index);
    }

    private void commitManyNames() {
        IntStream.range(0, 5 * SNAPSHOT_INTERVAL).forEach(index -> cluster.commitName("name" + index));
    }

    private long measureLatestSnapshotBytes(int index) {
        return Streams.stream(com.google.common.io.Files.fileTraverser()
                        .breadthFirst(cluster.getDirectory(index).toFile()))
                .filter(file -> file.getName().matches("snapshot\\.\\d+_\\d+"))
                .max(Comparator.comparingLong(
                        file -> Long.parseLong(file.getName().replaceFirst(".*_", ""))))
                .orElseThrow()
                .length();
    }

    private void waitForName(String name, int... indexes) {
        for (int index : indexes) {
            waitUntil(
                    name + " on member " + index, () -> cluster.getMember(index).hasName(name));
        }
    }
}
