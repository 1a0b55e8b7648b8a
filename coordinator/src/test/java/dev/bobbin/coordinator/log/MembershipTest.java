package dev.bobbin.coordinator.log;

import static dev.bobbin.coordinator.TestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.coordinator.api.MembershipService.ChangeRefusedException;
import dev.bobbin.core.thread.Polling;
import dev.bobbin.rpc.membership.CoordinatorList;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest extends MembershipTestBase {
    @Test
    void replacedMembersRestartWithTheOldConfigurationAndRemovedOnesStayOutside() throws IOException {
        for (int index = 0; index < 3; index++) {
            commitNames(20);
            cluster.start(index + 3);
            changeMembers(index + 3, index);
        }
        commitNames(40);
        awaitMembers();
        cluster.stop(0, 1, 2, 3, 4, 5);
        cluster.wipe(5);
        cluster.start(3, 4, 5);
        commitNames(1);
        awaitMembers();

        cluster.wipe(0);
        cluster.start(0, 1, 2);
        for (int index = 0; index < 3; index++) {
            RaftLog removed = cluster.getMember(index).log;
            waitUntil(
                    "it knows of its removal",
                    () -> removed.findProblem().orElse("").contains("is not among the members"));
        }
        assertThat(commitNames(20)).isIn(3, 4, 5);
    }

    @Test
    @ExpectedFailure("node-misses-replaced-coordinators")
    void nodeFindsTheMembersAfterAllThatItKnowsHaveStopped() throws IOException {
        for (int index = 0; index < 3; index++) {
            cluster.start(index + 3);
            changeMembers(index + 3, index);
        }
        cluster.stop(0, 1, 2);
        cluster.start(6);

        assertThat(Polling.waitUntil(
                        Duration.ofSeconds(2),
                        () -> cluster.getMember(6).discovery.getList().containsAddress(cluster.getAddress(3))))
                .isTrue();
    }

    @Test
    void fiveMembersSurviveTheLossOfTwoAndShrinkToThree() throws IOException {
        cluster.start(3, 4);
        changeMembers(3, NO_MEMBER);
        changeMembers(4, NO_MEMBER);
        awaitMembers();
        assertRefused(5, NO_MEMBER, "would have 6 coordinators");
        cluster.stop(0, 1);
        commitNames(1);
        assertRefused(NO_MEMBER, 2, "would have no majority");
        changeMembers(NO_MEMBER, 0);
        changeMembers(NO_MEMBER, 1);
        assertRefused(NO_MEMBER, 2, "would have 2 coordinators");
        assertRefused(5, 0, "expected only the first among the members");
    }

    /** The moved member lists its new address at its old index, so it starts under the ID of the member that it replaces. */
    @Test
    void memberMovesToAnotherAddressWithItsDisk() throws IOException {
        commitNames(20);
        cluster.stop(2);
        LogCluster.copyDirectory(cluster.getDirectory(2), cluster.getDirectory(3));
        cluster.setProperty(
                "node.coordinators",
                "%s,%s,%s".formatted(cluster.getAddress(0), cluster.getAddress(1), cluster.getAddress(3)));
        cluster.start(3);
        changeMembers(3, 2);
    }

    @Test
    void memberThatHasMissedAChangeElectsTheAddedOne() throws IOException {
        cluster.start(3);
        waitUntil(
                "the new coordinator knows the log",
                () -> cluster.getMember(3).discovery.getList().logId() != 0);
        cluster.isolatedIndexes.add(0);
        changeMembers(3, 2);
        commitNames(1);
        cluster.isolatedIndexes.addAll(List.of(1, 2));
        cluster.isolatedIndexes.remove(0);
        waitUntil("the added member leads", () -> cluster.getMember(3).leadingTerm >= 0);
        commitNames(1);
        cluster.isolatedIndexes.clear();
    }

    /** @param joint whether the entry is the first of the change, with both configurations, or the last */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leaderIsElectedIfOnlyTheLeavingMemberWasReachableForAnEntryOfTheChange(boolean joint) throws IOException {
        int leaderIndex = commitNames(1);
        int leavingIndex = (leaderIndex + 1) % 3;
        List<Integer> slowIndexes = List.of((leaderIndex + 2) % 3, 3);
        cluster.start(3);
        cluster.beforeRequest = message -> {
            if (hasConfigurationEntry(message, joint)) {
                cluster.isolatedIndexes.addAll(slowIndexes);
            }
        };
        waitUntil("the entry is sent", () -> tryChange(3, leavingIndex) || !cluster.isolatedIndexes.isEmpty());
        waitUntil("the leader has stepped down", () -> cluster.findLeader().isEmpty());
        cluster.stop(leaderIndex);
        cluster.beforeRequest = _ -> {};
        cluster.isolatedIndexes.clear();

        assertThat(commitNames(1)).isNotEqualTo(leaderIndex);

        cluster.start(leaderIndex);
        changeMembers(3, leavingIndex);
    }

    /** Returns whether {@code message} has an entry that adds the member 3. */
    private boolean hasConfigurationEntry(RaftMessage message, boolean joint) {
        String addedId = Members.createAddedMember(cluster.getAddress(3)).id();
        return streamConfigurationEntries(message)
                .filter(entry -> (entry.getOldPeersCount() > 0) == joint)
                .flatMap(entry -> entry.getPeersList().stream())
                .anyMatch(peer -> peer.getId().toStringUtf8().equals(addedId));
    }

    @Test
    void lostMemberIsReplacedAfterARecovery() throws IOException {
        cluster.start(3);
        changeMembers(3, 0);
        commitNames(40);
        awaitMembers();
        cluster.stop(0, 1, 2, 3);
        cluster.wipe(2);
        cluster.start(2, 3);
        for (int index : List.of(2, 3)) {
            new LogDirectory(cluster.getDirectory(index)).requestRecovery();
        }
        commitNames(1);
        cluster.start(4);
        changeMembers(4, 1);
    }

    @Test
    void coordinatorOfAnotherLogIsRefused() throws IOException {
        cluster.setProperty("node.coordinators", cluster.getAddress(3).toString());
        cluster.epochMillis = 2;
        cluster.start(3);
        LogCluster.Member foreign = cluster.getMember(3);
        waitUntil("it leads its own log", () -> foreign.leadingTerm >= 0);
        foreign.proposeName("foreign");
        waitUntil("its log has an ID", () -> foreign.hasName("foreign"));
        foreign.leadingTerm = -1;
        cluster.termsWithTwoLeaders.clear();

        assertRefused(3, NO_MEMBER, "it has another log");
    }

    /** New coordinators that list only each other create a later log, whose list must not reach the members. */
    @Test
    void listOfAnotherLogDoesNotSpreadFromANonMember() throws IOException {
        cluster.start(3);
        cluster.getMember(3)
                .discovery
                .offerList(cluster.getMember(0).discovery.getList().withVersion(1000, CoordinatorList.UNCHANGED));
        assertRefused(3, NO_MEMBER, "it has another log");
        cluster.stop(2);
        cluster.wipe(2);
        cluster.start(2);
        awaitMembers();

        cluster.stop(3);
        cluster.wipe(3);
        cluster.start(3);
        changeMembers(3, NO_MEMBER);
    }

    private void assertRefused(int addedIndex, int removedIndex, String expectedMessage) {
        assertThatThrownBy(() -> Polling.requireWithin(
                        Duration.ofMinutes(1), "the change ends", () -> requestChange(addedIndex, removedIndex)))
                .isInstanceOf(ChangeRefusedException.class)
                .hasMessageContaining(expectedMessage);
    }
}
