package dev.bobbin.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VoteGateTest {
    private static final long LOG_ID = 100;
    private static final MemberState OLD_DISK = new MemberState(LOG_ID, 2, 2, 10, false, false, List.of());
    private static final MemberState LONGEST_LOG = new MemberState(LOG_ID, 5, 5, 40, true, false, List.of());
    private static final MemberState HIGHEST_TERM = new MemberState(LOG_ID, 6, 4, 50, true, false, List.of());

    @Test
    void memberActsAsIfItHadTheHighestTermAndTheMostRecentLog() {
        VoteGate gate = VoteGate.create(OLD_DISK, List.of(LONGEST_LOG, HIGHEST_TERM), 2, false)
                .orElseThrow();

        assertThat(gate.allowsVote(false, 7, TermIndex.valueOf(5, 40))).isTrue();
        assertThat(gate.allowsVote(false, 6, TermIndex.valueOf(5, 40))).isFalse();
        assertThat(gate.allowsVote(true, 6, TermIndex.valueOf(5, 40))).isTrue();
        assertThat(gate.allowsVote(false, 7, TermIndex.valueOf(4, 50))).isFalse();
        assertThat(gate.allowsLeader(6)).isTrue();
        assertThat(gate.allowsLeader(5)).isFalse();
    }

    @Test
    void onePeerSufficesOnlyAsAConfirmedLeaderOrAfterTheRecoveryCommand() {
        MemberState confirmedLeader = new MemberState(LOG_ID, 5, 5, 41, true, true, List.of());

        assertThat(VoteGate.create(OLD_DISK, List.of(LONGEST_LOG), 2, false)).isEmpty();
        assertThat(VoteGate.create(OLD_DISK, List.of(confirmedLeader), 2, false))
                .isPresent();
        assertThat(VoteGate.create(OLD_DISK, List.of(LONGEST_LOG), 2, true)).isPresent();
        assertThat(VoteGate.create(OLD_DISK, List.of(), 2, true)).isEmpty();
    }

    @Test
    void majorityWithALowerLogIdGetsNoGate() {
        MemberState recovered = new MemberState(LOG_ID + 1, 7, 7, 60, true, false, List.of());

        assertThat(VoteGate.create(OLD_DISK, List.of(LONGEST_LOG, recovered), 2, false))
                .isEmpty();
        assertThat(VoteGate.create(OLD_DISK, List.of(LONGEST_LOG, recovered), 2, true))
                .isEmpty();
    }

    @Test
    void memberOfAnotherLogCountsAsEmptyAndGetsNoGate() {
        MemberState foreign = new MemberState(LOG_ID - 1, 9, 9, 900, false, false, List.of());

        assertThat(VoteGate.create(OLD_DISK, List.of(LONGEST_LOG, foreign), 2, false))
                .contains(new VoteGate(LOG_ID, 5, TermIndex.valueOf(5, 40)));
        assertThat(VoteGate.create(foreign, List.of(LONGEST_LOG, OLD_DISK), 2, true))
                .isEmpty();
        assertThat(VoteGate.create(MemberState.EMPTY, List.of(LONGEST_LOG, foreign), 2, true))
                .isEmpty();
        assertThat(VoteGate.create(OLD_DISK, List.of(foreign), 2, true)).isEmpty();
    }
}
