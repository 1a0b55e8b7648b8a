package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.state.Resumption;
import dev.bobbin.core.error.Failure;
import dev.bobbin.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The known issues of the scheduler. All times are simulated. */
class KnownOutagesTest {

    private final ClusterOptions options = new ClusterOptions();

    @Test
    @ExpectedFailure("late-leader-crash-not-attributed")
    void queryThatStopsEveryLeaderThreeSecondsAfterItsResumptionFails() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient client = cluster.startLongReader(1);
        for (int crashCount = 0; crashCount < 30; crashCount++) {
            cluster.events.runUntil("the resumption", 60_000, () -> client.isDone() || isResumed(cluster, client));
            cluster.events.runFor(3000);
            if (client.isDone()) {
                break;
            }
            SimulatedCoordinator leader = cluster.log.getLeader();
            leader.crash(true);
            cluster.events.runFor(500);
            leader.start();
        }
        assertThat(client.failure)
                .as("the failure after %d terms", cluster.log.getTerm())
                .extracting(Failure::name)
                .isEqualTo("QUERY_CAUSED_FAILOVERS");
    }

    @Test
    @ExpectedFailure("evictions-fail-other-query")
    void taskThatIsEvictedTwiceKeepsItsRetryBudget() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 60_000));
        for (int evictionCount = 0; evictionCount < 2; evictionCount++) {
            cluster.events.runFor(1000);
            SimulatedCluster.StartedAttempt attempt = cluster.startedAttempts.getLast();
            attempt.worker().evictAttempt(attempt.attemptId());
        }
        cluster.runUntilDone(client);
        assertThat(client.failure).isNull();
    }

    private static boolean isResumed(SimulatedCluster cluster, SimulatedClient client) {
        Resumption resumption =
                cluster.checker.state.findQuery(client.queryId).orElseThrow().getResumption();
        return cluster.log.getLeader() != null && (resumption.inProgress() || resumption.interruptionCount() == 0);
    }
}
