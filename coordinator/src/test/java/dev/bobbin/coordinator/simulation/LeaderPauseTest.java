package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pause of the leader postpones the expiry of ended queries by its own length. */
class LeaderPauseTest {
    private static final long PAUSE_MILLIS = 1100;

    private SimulatedCluster cluster;

    @BeforeEach
    void finishQuery() {
        ClusterOptions options = new ClusterOptions();
        options.properties.put("query.result-retention", "30s");
        cluster = SimulatedCluster.start(options);
        cluster.runUntilDone(cluster.submit(QuerySpec.createChain(1, 1, 10)));
    }

    @Test
    void endedQueryExpiresDespiteRegularPauses() {
        pauseLeader(4, 10_000);

        assertThat(cluster.log.getTerm()).isOne();
        assertThat(cluster.checker.state.getQueries()).isEmpty();
    }

    @Test
    void pausesDoNotCountTowardTheRetention() {
        pauseLeader(25, 1000);

        assertThat(cluster.log.getTerm()).isOne();
        assertThat(cluster.checker.state.getQueries()).hasSize(1);
    }

    /** Pauses the standbys too, so that there is no election. */
    private void pauseLeader(int pauseCount, long runMillis) {
        for (int index = 0; index < pauseCount; index++) {
            cluster.coordinators.forEach(SimulatedProcess::pause);
            cluster.events.runFor(PAUSE_MILLIS);
            cluster.coordinators.forEach(SimulatedProcess::resume);
            cluster.events.runFor(runMillis);
        }
    }
}
