package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownSchedulerIssuesTest {
    private final ClusterOptions options = new ClusterOptions();

    @Test
    @ExpectedFailure("failover-leaves-long-attempts-in-short-slots")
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
}
