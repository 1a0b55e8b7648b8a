package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spool nodes that leave permanently, and their replacements under new IDs. */
class SpoolNodeReplacementTest {
    private static final long MEGABYTE = 1 << 20;
    private static final int NODE_COUNT = 4;

    private SimulatedCluster cluster;

    @BeforeEach
    void startNodesOfOneHundredMegabytes() {
        ClusterOptions options = new ClusterOptions();
        options.spoolNodeCount = NODE_COUNT;
        options.spoolCapacityBytes = 100 * MEGABYTE;
        options.readsRelocatedInputs = true;
        options.properties.put("query.result-retention", "1h");
        cluster = SimulatedCluster.start(options);
    }

    @Test
    void replacedNodesDoNotRaiseTheResultQuota() {
        replaceNodes(8);
        SimulatedClient client = cluster.submit(QuerySpec.of(createStage(120)));

        cluster.runUntilDone(client);

        assertThat(client.failure).isNotNull();
        assertThat(client.failure.name()).isEqualTo("EXCEEDED_SPOOL_LIMIT");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryThatCannotFitFailsEarlyAfterReplacements(boolean failsOver) {
        replaceNodes(8);
        if (failsOver) {
            cluster.events.runFor(30_000);
            cluster.log.getLeader().crash(true);
            cluster.events.runFor(10_000);
        }
        SimulatedClient client = cluster.submit(QuerySpec.of(createStage(400), StageSpec.of(1, 1, List.of(0), 10)));

        cluster.runUntilDone(client);

        assertThat(client.failure.message())
                .startsWith("The spool is too small")
                .contains("400.0MB");
    }

    @Test
    void queryOutlivesManyReplacementsWhoseNodesAreForgotten() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(3, 16, 50_000));

        replaceNodes(100);
        cluster.runUntilDone(client);
        cluster.events.runFor(30_000);

        assertThat(client.failure).isNull();
        assertThat(client.status.statistics().failedAttemptCount()).isZero();
        assertThat(client.status.statistics().recomputedTaskCount()).isZero();
        assertThat(countDeadNodes()).isZero();
    }

    @Test
    void smallerNodeDoesNotReplaceOneThatRestarts() {
        SimulatedSpoolNode restarting = cluster.spoolNodes.getFirst();
        restarting.crash(true);
        cluster.options.spoolCapacityBytes = 10 * MEGABYTE;
        cluster.addSpoolNode(restarting.rack);
        SimulatedClient client = cluster.submit(QuerySpec.of(createStage(75)));

        cluster.runUntilDone(client);

        assertThat(client.failure).isNull();
    }

    @Test
    void absentNodesAreForgottenUnlessTheyHoldANeededObject() {
        cluster.addSpoolNode("rack0");
        cluster.runUntilDone(cluster.submit(QuerySpec.createChain(1, 1, 10)));
        cluster.spoolNodes.stream()
                .filter(node -> node.usedBytes == 0)
                .findFirst()
                .orElseThrow()
                .crash(true);
        cluster.spoolNodes.stream().filter(node -> node.usedBytes > 0).forEach(node -> node.crash(true));

        cluster.events.runFor(14 * 60_000);
        assertThat(countDeadNodes()).isEqualTo(3);
        cluster.events.runFor(2 * 60_000);
        assertThat(countDeadNodes()).isEqualTo(2);

        cluster.spoolNodes.forEach(SimulatedProcess::start);
        cluster.events.runFor(5000);
        assertThat(cluster.spoolNodes).extracting(cluster::getNodeState).containsOnly(NodeState.ACTIVE);
        assertThat(cluster.getWinners().getFirst().replicas()).hasSize(2);
    }

    private void replaceNodes(int replacementCount) {
        for (int index = 0; index < replacementCount; index++) {
            SimulatedSpoolNode oldest = cluster.spoolNodes.get(cluster.spoolNodes.size() - NODE_COUNT);
            oldest.terminate(25_000);
            cluster.events.runUntil("the stop of " + oldest, 30_000, () -> !oldest.isAlive());
            cluster.addSpoolNode(oldest.rack);
            cluster.events.runFor(2000);
        }
    }

    private long countDeadNodes() {
        return cluster.getLeaderStatus().nodes().stream()
                .filter(node -> node.state() == NodeState.DEAD)
                .count();
    }

    private static StageSpec createStage(int taskCount) {
        return StageSpec.of(0, taskCount, List.of(), 1000).withOutputBytes(MEGABYTE);
    }
}
