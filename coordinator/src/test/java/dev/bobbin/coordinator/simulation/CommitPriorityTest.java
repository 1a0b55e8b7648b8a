package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.simulation.QuerySpec.Behavior;
import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import dev.bobbin.coordinator.simulation.SimulatedTable.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One client inserts without a pause, while another submits a slower MERGE again after each conflict. */
class CommitPriorityTest {
    private static final QuerySpec INSERT = createSpec(Operation.INSERT, 100);
    private static final QuerySpec MERGE = createSpec(Operation.MERGE, 20_000);

    private final SimulatedCluster cluster = SimulatedCluster.start(new ClusterOptions());

    @Test
    void repeatedStatementCommitsAfterThreeConflicts() {
        SimulatedClient merge = submitAfterThreeConflicts();

        insertUntilEnded(merge);

        assertThat(merge.failure).isNull();
    }

    @Test
    void cancelOfTheRepeatedStatementReleasesTheOtherCommits() {
        SimulatedClient merge = submitAfterThreeConflicts();
        SimulatedClient insert = cluster.submit(INSERT);
        cluster.events.runFor(5000);
        assertThat(cluster.catalog.isCommitted(insert.queryId)).isFalse();

        merge.cancel();
        cluster.events.runFor(5000);

        assertThat(cluster.catalog.isCommitted(insert.queryId)).isTrue();
    }

    private SimulatedClient submitAfterThreeConflicts() {
        SimulatedClient merge = cluster.submit(MERGE);
        for (int conflictCount = 0; conflictCount < 3; conflictCount++) {
            insertUntilEnded(merge);
            assertThat(merge.failure.name()).isEqualTo("TRANSACTION_CONFLICT");
            var registration =
                    cluster.checker.state.findQuery(merge.queryId).orElseThrow().getRegistration();
            merge = new SimulatedClient(cluster, MERGE, registration.sql(), registration.session(), null);
            cluster.clients.add(merge);
        }
        return merge;
    }

    private void insertUntilEnded(SimulatedClient merge) {
        do {
            SimulatedClient insert = cluster.submit(INSERT);
            cluster.runUntilDone(insert);
            assertThat(insert.failure).isNull();
        } while (merge.failure == null && !cluster.catalog.isCommitted(merge.queryId));
    }

    private static QuerySpec createSpec(Operation operation, long taskMillis) {
        return new QuerySpec(
                List.of(Operation.values()).indexOf(operation),
                List.of(List.of(StageSpec.of(0, 1, List.of(), taskMillis).withBehavior(Behavior.WRITES_FILES))));
    }
}
