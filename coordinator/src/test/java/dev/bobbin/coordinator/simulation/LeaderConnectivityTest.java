package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader hands over when a standby reaches more of the deployment, and only then. */
class LeaderConnectivityTest {
    private static final long HANDOVER_TIMEOUT_MILLIS = 20_000;

    private final SimulatedCluster cluster = SimulatedCluster.start(new ClusterOptions());
    private final SimulatedCoordinator leader = cluster.log.getLeader();
    private final long firstTerm = cluster.log.getTerm();

    @Test
    void leaderThatCannotReadFromTheSpoolHandsOver() {
        leader.unreachableSpoolNodes = cluster.spoolNodes;
        SimulatedClient client = cluster.submit(QuerySpec.createChain(2, 2, 10));
        cluster.runUntilDone(client);
        assertThat(client.failure).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1"})
    void leaderHandsOverIfBothReplicasMayBeUnreachable(int unreachableCount, int expectedElectionCount) {
        leader.unreachableSpoolNodes = cluster.spoolNodes.subList(0, unreachableCount);
        assertElectionCount(expectedElectionCount);
    }

    @Test
    void leaderThatNoGatewayReachesHandsOver() {
        leader.isCutFromGateways = true;
        assertElectionCount(1);
    }

    @Test
    void faultsThatAllCoordinatorsShareCauseNoElection() {
        cluster.coordinators.forEach(member -> member.isCutFromGateways = true);
        assertElectionCount(0);
        cluster.coordinators.forEach(member -> member.unreachableSpoolNodes = cluster.spoolNodes);
        assertElectionCount(0);
    }

    @Test
    void gatewayThatReachesTheLeaderLastAfterItsStartCausesNoElection() {
        cluster.coordinators.forEach(member -> member.isCutFromGateways = true);
        cluster.events.runFor(HANDOVER_TIMEOUT_MILLIS);
        cluster.coordinators.forEach(member -> member.isCutFromGateways = member.equals(leader));
        cluster.events.runFor(3500);
        leader.isCutFromGateways = false;
        assertElectionCount(0);
    }

    /** Each node reconnects to each coordinator at its own time. The delays cover one interval between the leader's checks. */
    @ParameterizedTest
    @ValueSource(longs = {0, 400, 800, 1200, 1600})
    void nodesThatReachAStandbyFirstAfterTheirRestartCauseNoElection(long delayMillis) {
        for (List<? extends SimulatedProcess> nodes : List.of(cluster.workers, cluster.spoolNodes)) {
            nodes.forEach(node -> node.crash(true));
            cluster.events.runFor(10_000 + delayMillis);
            nodes.forEach(node -> node.blockedTargets.add(leader));
            nodes.forEach(SimulatedProcess::start);
            cluster.events.runFor(1000);
            nodes.forEach(node -> node.blockedTargets.clear());
            cluster.events.runFor(9000 - delayMillis);
        }
        assertElectionCount(0);
    }

    @Test
    void coordinatorsWithDifferentFaultsDoNotHandOverInTurn() {
        cluster.coordinators.forEach(member -> member.isCutFromGateways = !member.equals(leader));
        leader.unreachableSpoolNodes = cluster.spoolNodes;
        assertElectionCount(1);
    }

    private void assertElectionCount(int expectedCount) {
        cluster.events.runFor(HANDOVER_TIMEOUT_MILLIS);
        assertThat(cluster.log.getTerm()).isEqualTo(firstTerm + expectedCount);
        cluster.events.runFor(3 * HANDOVER_TIMEOUT_MILLIS);
        assertThat(cluster.log.getTerm()).isEqualTo(firstTerm + expectedCount);
    }
}
