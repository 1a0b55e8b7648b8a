package dev.bobbin.coordinator.log;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.bobbin.coordinator.log.LogCluster.Member;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.coordinator.state.LogRecord;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages the files of real logs. It also pins the file names and the segment layout of Ratis that {@link StorageRepair} uses. */
class DamagedLogTest {
    private static final int SNAPSHOT_INTERVAL = 20;
    private static final String SEGMENT = "log_.*";
    private static final String SNAPSHOT = "snapshot\\.\\d+_\\d+";

    enum Damage {
        FLIP_BIT,
        TRUNCATE,
        DELETE
    }

    private final Random random = new Random(1);
    private final Set<String> committedNames = new HashSet<>();

    @TempDir
    private Path directory;

    private LogCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void membersStartAndCatchUpWithAnyFileDamaged(Damage damage) throws IOException {
        startCluster(SNAPSHOT_INTERVAL);
        for (List<String> patterns : List.of(
                List.of(SEGMENT, "format"), List.of("raft-meta", SNAPSHOT), List.of(".*\\.md5", "raft-meta\\.conf"))) {
            commitNames(2 * SNAPSHOT_INTERVAL + 5);
            waitForAllMembers();

            cluster.stop(0, 1, 2);
            damageFiles(0, patterns.get(0), damage);
            damageFiles(1, patterns.get(1), damage);
            cluster.start(0, 1, 2);
        }
        commitNames(1);
        waitForAllMembers();
    }

    /** After a power loss of all members, none has an intact log to send to the others. */
    @Test
    void aTornLastEntryOnEveryMemberLosesNothing() throws IOException {
        startCluster(1000);
        commitNames(5);
        waitForAllMembers();
        cluster.stop(0, 1, 2);
        for (int index = 0; index < LogCluster.MEMBER_COUNT; index++) {
            byte[] tornEntry = Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096);
            Files.write(findFiles(index, "log_inprogress_.*").getFirst(), tornEntry, StandardOpenOption.APPEND);
        }
        cluster.start(0, 1, 2);
        commitNames(1);
        waitForAllMembers();
    }

    @ParameterizedTest
    @EnumSource
    void aLeaderRestoresTheDamagedSnapshotThatAFollowerNeeds(Damage damage) throws IOException {
        startCluster(SNAPSHOT_INTERVAL);
        Member leader = commitLargeEntries(6);
        waitUntil("a snapshot to replace the first segment", () -> {
            commitNames(1);
            return findFiles(leader.index, "log_0-.*").isEmpty();
        });
        damageFiles(leader.index, SNAPSHOT, damage);
        wipeFollowerAndWait(leader);
    }

    @Test
    void aLeaderReplacesTheDamagedSegmentThatAFollowerNeeds() throws IOException {
        startCluster(1000);
        Member leader = commitLargeEntries(20);
        damageFiles(leader.index, "log_\\d+-\\d+", Damage.FLIP_BIT);
        assertThat(wipeFollowerAndWait(leader).installedSnapshotCount).isPositive();
    }

    @Test
    void aFollowerCatchesUpIfASecondSnapshotIsSentWhileItLoadsTheFirst() throws Exception {
        startCluster(SNAPSHOT_INTERVAL);
        Member leader = truncateLog();
        int follower = (leader.index + 1) % LogCluster.MEMBER_COUNT;
        CompletableFuture<Void> loadStarted = new CompletableFuture<>();
        CompletableFuture<Void> loadResumed = new CompletableFuture<>();
        CompletableFuture<Void> networkResumed = new CompletableFuture<>();
        cluster.stop(follower);
        cluster.wipe(follower);
        cluster.beforeSnapshotLoad = () -> {
            loadStarted.complete(null);
            loadResumed.join();
        };
        try {
            cluster.start(follower);
            waitUntil("the first snapshot to arrive", loadStarted::isDone);
            cluster.getMember(follower).transport.getScheduler().execute(networkResumed::join);
            truncateLog();
            networkResumed.complete(null);
            // A refused snapshot leaves no state to wait for.
            Thread.sleep(3000);
        } finally {
            networkResumed.complete(null);
            loadResumed.complete(null);
        }

        commitNames(1);
        waitForAllMembers();
    }

    /** Commits entries until the leader has replaced its closed segments with a snapshot, and returns it. */
    private Member truncateLog() {
        Member leader = commitLargeEntries(6);
        List<Path> segments = findFiles(leader.index, "log_\\d+-\\d+");
        waitUntil("a snapshot to replace the segments", () -> {
            commitNames(1);
            return segments.stream().noneMatch(Files::exists);
        });
        return leader;
    }

    private void startCluster(int snapshotInterval) throws IOException {
        cluster = new LogCluster(
                directory,
                Map.of(
                        "coordinator.snapshot-interval",
                        String.valueOf(snapshotInterval),
                        "coordinator.election-timeout",
                        "1s"));
        cluster.start(0, 1, 2);
    }

    private Member wipeFollowerAndWait(Member leader) throws IOException {
        int follower = (leader.index + 1) % LogCluster.MEMBER_COUNT;
        cluster.stop(follower);
        cluster.wipe(follower);
        cluster.start(follower);
        waitForAllMembers();
        return cluster.getMember(follower);
    }

    /** Three entries fill a segment, and Ratis keeps only the last two segments in memory. */
    private Member commitLargeEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            Member leader = commitNames(1);
            leader.log.append(new LogEntry(leader.leadingTerm, 1, List.of(new LogRecord.Chunk(0, new byte[4 << 20]))));
        }
        return commitNames(1);
    }

    /** Returns the leader that committed the last name. */
    private Member commitNames(int count) {
        String name = "name" + committedNames.size();
        committedNames.add(name);
        Member leader = cluster.commitName(name);
        return count == 1 ? leader : commitNames(count - 1);
    }

    private void waitForAllMembers() {
        for (int index = 0; index < LogCluster.MEMBER_COUNT; index++) {
            Member member = cluster.getMember(index);
            waitUntil(
                    "member " + index + " to have every name",
                    () -> member.getNames().equals(committedNames));
        }
    }

    private List<Path> findFiles(int memberIndex, String namePattern) {
        // Unlike Files.walk, this tolerates files that a running member deletes.
        return Streams.stream(com.google.common.io.Files.fileTraverser()
                        .breadthFirst(cluster.getDirectory(memberIndex).toFile()))
                .filter(file -> file.getName().matches(namePattern))
                .map(File::toPath)
                .sorted()
                .toList();
    }

    private void damageFiles(int memberIndex, String namePattern, Damage damage) throws IOException {
        List<Path> files = findFiles(memberIndex, namePattern);
        assertThat(files).as(namePattern).isNotEmpty();
        for (Path file : files) {
            byte[] content = Files.readAllBytes(file);
            int position = random.nextInt(content.length);
            content[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            switch (damage) {
                case FLIP_BIT -> Files.write(file, content);
                case TRUNCATE -> Files.write(file, Arrays.copyOf(content, position));
                case DELETE -> Files.delete(file);
            }
        }
    }
}
