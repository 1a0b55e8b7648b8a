package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.spool.LogPosition;
import dev.bobbin.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** What the leader concludes from the log positions of the spool nodes. */
class LogLossTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(new ClusterOptions());

    @Test
    void spoolNodeOfAnEarlierLogIsEmptiedAndFailsNoQuery() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 2, 5000));
        SimulatedSpoolNode node = cluster.spoolNodes.getFirst();
        node.crash(true);
        node.wipeDisk();
        node.savedPosition = new LogPosition(cluster.checker.state.getLogId() - 1, 9, 900);
        cluster.events.runFor(1000);
        node.start();
        cluster.runUntilDone(client);

        assertThat(client.failure).isNull();
        assertThat(cluster.getNodeState(node)).isEqualTo(NodeState.ACTIVE);
    }

    @Test
    void spoolNodeOfALaterLogProvesALoss() {
        SimulatedSpoolNode node = cluster.spoolNodes.getFirst();
        node.crash(true);
        node.savedPosition = new LogPosition(cluster.checker.state.getLogId() + 1, 1, 1);
        node.start();
        cluster.events.runFor(1000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }

    @Test
    void lossOfTheLastAcknowledgedEntryIsDetected() {
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runUntil("the registration", 5000, () -> client.queryId != null);
        cluster.log.rollBack(entryCount);
        cluster.events.runFor(5000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }

    /** The lost entries may have planned the statement as a write, and committed it. */
    @Test
    void queryWhosePlanIsLostHasAnUnknownOutcome() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runUntil(
                "the registration",
                100,
                () -> !cluster.checker.state.getQueries().isEmpty());
        int entryCount = cluster.log.entries.size();
        cluster.events.runFor(1000);
        cluster.log.rollBack(entryCount);
        cluster.runUntilDone(client);

        assertThat(client.failure.name()).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
    }

    @Test
    @ExpectedFailure("log-tail-lost-with-spool-nodes")
    void lossOfTheLastAcknowledgedEntryIsDetectedAfterACrashOfTheSpoolNodes() {
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runUntil("the registration", 5000, () -> client.queryId != null);
        cluster.spoolNodes.forEach(node -> node.crash(true));
        cluster.log.rollBack(entryCount);
        cluster.spoolNodes.forEach(SimulatedSpoolNode::start);
        cluster.events.runFor(5000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }
}
