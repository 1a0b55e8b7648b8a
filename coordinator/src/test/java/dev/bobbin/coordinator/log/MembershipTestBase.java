package dev.bobbin.coordinator.log;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.bobbin.coordinator.api.MembershipService.ChangeRefusedException;
import dev.bobbin.coordinator.api.MembershipService.Progress;
import dev.bobbin.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Changes the members of a {@link LogCluster}. No test may lose a committed entry, or elect two leaders in one term. */
abstract class MembershipTestBase {
    static final int NO_MEMBER = -1;

    final Set<Integer> memberIndexes = new TreeSet<>(List.of(0, 1, 2));
    LogCluster cluster;

    private final List<String> committedNames = new ArrayList<>();

    @BeforeEach
    void startCluster(@TempDir Path root) throws IOException {
        cluster = new LogCluster(root, Map.of("coordinator.snapshot-interval", "16"));
        cluster.start(0, 1, 2);
        commitNames(1);
        awaitMembers();
    }

    @AfterEach
    void checkAndStopCluster() throws IOException {
        try (LogCluster _ = cluster) {
            commitNames(1);
            awaitMembers();
            assertThat(cluster.termsWithTwoLeaders).isEmpty();
            assertThat(cluster.fatalErrors).isEmpty();
        }
    }

    /** Returns the index of the leader. */
    int commitNames(int count) {
        int leaderIndex = NO_MEMBER;
        for (int index = 0; index < count; index++) {
            String name = "name" + committedNames.size();
            leaderIndex = cluster.commitName(name).index;
            committedNames.add(name);
        }
        return leaderIndex;
    }

    void awaitMembers() {
        Set<NodeAddress> expected =
                memberIndexes.stream().map(cluster::getAddress).collect(Collectors.toSet());
        for (int index : memberIndexes) {
            LogCluster.Member member = cluster.getMember(index);
            waitUntil(
                    "member " + index + " has caught up",
                    () -> member.getNames().containsAll(committedNames)
                            && member.log.findProblem().isEmpty()
                            && Set.copyOf(member.discovery.getList().listAddresses())
                                    .equals(expected));
        }
    }

    /** Sends the request once, and returns whether the change is complete. */
    boolean requestChange(int addedIndex, int removedIndex) throws ChangeRefusedException {
        Optional<LogCluster.Member> leader = cluster.findLeader();
        if (leader.isEmpty()
                || leader.get().log.getMembership().changeMembers(findAddress(addedIndex), findAddress(removedIndex))
                        != Progress.COMPLETE) {
            return false;
        }
        memberIndexes.add(addedIndex);
        memberIndexes.removeAll(List.of(removedIndex, NO_MEMBER));
        return true;
    }

    /** A refusal is retried, since a member that has just started, or a slow one, counts as unavailable. */
    void changeMembers(int addedIndex, int removedIndex) {
        waitUntil("%d has replaced %d".formatted(addedIndex, removedIndex), () -> tryChange(addedIndex, removedIndex));
    }

    boolean tryChange(int addedIndex, int removedIndex) {
        try {
            return requestChange(addedIndex, removedIndex);
        } catch (ChangeRefusedException _) {
            return false;
        }
    }

    static Stream<RaftConfigurationProto> streamConfigurationEntries(RaftMessage message) {
        return message instanceof RaftMessage.Call call && call.operation() == RaftMessage.Operation.APPEND_ENTRIES
                ? assertDoesNotThrow(() -> AppendEntriesRequestProto.parseFrom(call.request()))
                        .getEntriesList()
                        .stream()
                        .filter(LogEntryProto::hasConfigurationEntry)
                        .map(LogEntryProto::getConfigurationEntry)
                : Stream.empty();
    }

    private Optional<NodeAddress> findAddress(int index) {
        return index == NO_MEMBER ? Optional.empty() : Optional.of(cluster.getAddress(index));
    }
}
