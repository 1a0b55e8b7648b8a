package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The known issues of the scheduler. All times are simulated. */
class KnownOutagesTest {

    private final ClusterOptions options = new ClusterOptions();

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
}
