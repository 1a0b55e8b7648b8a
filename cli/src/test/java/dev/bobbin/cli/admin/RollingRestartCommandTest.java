package dev.bobbin.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.coordinator.api.NodeStatus;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollingRestartCommandTest {
    @ParameterizedTest
    @CsvSource({"250, 6, , 6", "250, 6, 21, 12", "12, 1, , 4", "3, 3, , 3"})
    void batchIsOneRackAndByDefaultAtMostAQuarterOfTheWorkers(
            int workerCount, int rackCount, Integer maxBatchSize, int expectedBatchCount) {
        List<NodeStatus> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> new NodeStatus(
                        "w" + index,
                        "worker",
                        "rack" + index % rackCount,
                        "host",
                        0,
                        NodeState.ACTIVE,
                        false,
                        1,
                        0,
                        0,
                        0))
                .toList();

        List<List<NodeStatus>> batches = RollingRestartCommand.createBatches(workers, maxBatchSize);

        assertThat(batches)
                .hasSize(expectedBatchCount)
                .allMatch(
                        batch -> batch.stream().map(NodeStatus::rack).distinct().count() == 1);
        assertThat(batches.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(workers);
    }

    @Test
    void refusesADeadCoordinatorByName() {
        assertThatThrownBy(() -> RollingRestartCommand.checkCoordinators(
                        List.of(createNode("c2", "coordinator", NodeState.DEAD))))
                .hasMessageContaining("c2 is DEAD");
    }

    @Test
    void skipsAWorkerThatIsLostUnlessItIsRestarting() {
        List<NodeStatus> nodes = Stream.of("lost", "removed", "restarting", "suspected")
                .map(id -> createNode(id, "worker", NodeState.ACTIVE))
                .toList();
        List<NodeStatus> current = List.of(
                createNode("lost", "worker", NodeState.DEAD),
                createNode("restarting", "worker", NodeState.DEAD),
                createNode("suspected", "worker", NodeState.SUSPECTED));
        assertThat(RollingRestartCommand.listSkippedNodes(nodes, current, List.of(nodes.get(2))))
                .isEqualTo(nodes.subList(0, 2));
    }

    private static NodeStatus createNode(String id, String role, NodeState state) {
        return new NodeStatus(id, role, "rack", "host", 0, state, false, 1, 0, 0, 0);
    }
}
