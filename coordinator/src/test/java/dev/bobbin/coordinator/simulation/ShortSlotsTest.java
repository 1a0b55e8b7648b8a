package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Attempts that are not short, or cannot start, do not keep the short slots. */
class ShortSlotsTest {
    private final ClusterOptions options = new ClusterOptions();

    @Test
    void aShortQueryDoesNotWaitForAdoptedLongAttempts() {
        options.workerCount = 2;
        SimulatedCluster cluster = SimulatedCluster.start(options);
        QuerySpec slowQuery = QuerySpec.of(StageSpec.of(0, 1, List.of(), 600_000));
        for (int wave = 0; wave < 3; wave++) {
            cluster.events.runFor(10_000);
            for (int index = 0; index < 4; index++) {
                cluster.submit(slowQuery);
            }
        }
        cluster.events.runFor(200);
        cluster.log.getLeader().crash(true);
        cluster.events.runFor(25_000);

        assertThat(cluster.runUntilDone(cluster.submit(QuerySpec.createChain(1, 1, 10))))
                .isLessThan(10_000);
    }

    @Test
    void aShortQueryDoesNotWaitForAttemptsThatAwaitSharedMemory() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        options.minPlanningMillis = 500;
        SimulatedClient join = cluster.submit(QuerySpec.createChain(1, 100, 10));
        cluster.events.runUntil("the registration", 1000, () -> join.queryId != null);
        cluster.workers.forEach(worker -> worker.queryIdsWithoutSharedMemory.add(join.queryId));
        cluster.events.runFor(1000);

        SimulatedClient count = cluster.submit(QuerySpec.createChain(1, 1, 10));

        cluster.events.runUntil("the short query", 2000, count::isDone);
        assertThat(count.failure).isNull();
        for (SimulatedWorker worker : cluster.workers) {
            worker.queryIdsWithoutSharedMemory.clear();
            worker.startAttempts();
        }
        cluster.runUntilDone(join);
        assertThat(join.failure).isNull();
        assertThat(join.status.statistics().failedAttemptCount()).isZero();
    }
}
