package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.Failure;
import dev.bobbin.spool.DiskStatus;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Faults that outlast the scheduler's timeouts, which those of {@link RandomScenario} do not. They destroy no replica and leave two spool
 * nodes healthy, so no error is acceptable.
 */
class LongSpoolOutageTest {
    private static final int FIRST_SEED = Integer.getInteger("simulation.first-seed", 0);
    private static final int SEED_COUNT = Integer.getInteger("simulation.seed-count", 40);
    private static final long MAX_FAULT_MILLIS = 200_000;
    private static final int ROUND_COUNT = 6;

    @Test
    void noOutageOfIntactReplicasFailsAQuery() {
        assertThat(IntStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                        .parallel()
                        .boxed()
                        .flatMap(seed ->
                                runScenario(seed).stream().map(failure -> "seed " + seed + ": " + failure + "\n")))
                .isEmpty();
    }

    private static List<Failure> runScenario(int seed) {
        ClusterOptions options = new ClusterOptions();
        options.workerCount = 1 + seed % 4;
        options.spoolNodeCount = 4 + seed % 3;
        SimulatedCluster cluster = SimulatedCluster.start(options, seed);
        EventQueue events = cluster.events;
        for (int round = 0; round < ROUND_COUNT; round++) {
            cluster.submit(QuerySpec.createChain(3, 1 + events.random.nextInt(8), 1L << events.random.nextInt(8, 17)));
            events.runFor(events.random.nextLong(60_000));
            for (int count = 0; count < 2; count++) {
                injectFault(cluster, events.drawElement(cluster.spoolNodes));
            }
            events.runFor(events.random.nextLong(MAX_FAULT_MILLIS));
            if (events.drawChance(0.3)) {
                cluster.log.handOver(cluster.log.getLeader(), events.drawElement(cluster.coordinators));
                events.runFor(events.random.nextLong(MAX_FAULT_MILLIS));
            }
            for (SimulatedSpoolNode node : cluster.spoolNodes) {
                node.diskHealth = DiskStatus.Health.HEALTHY;
                node.blockedTargets.clear();
                node.resume();
                node.start();
            }
        }
        cluster.clients.forEach(cluster::runUntilDone);
        events.runUntil("two replicas of every winner", 25_000, cluster::isFullyReplicated);
        return cluster.clients.stream()
                .map(client -> client.failure)
                .filter(Objects::nonNull)
                .toList();
    }

    private static void injectFault(SimulatedCluster cluster, SimulatedSpoolNode node) {
        switch (cluster.events.random.nextInt(5)) {
            case 0 -> node.pause();
            case 1 -> node.crash(cluster.events.random.nextBoolean());
            case 2 -> node.diskHealth = DiskStatus.Health.WRITES_STALLED;
            case 3 -> node.diskHealth = DiskStatus.Health.READS_STALLED;
            default -> {
                node.blockedTargets.addAll(cluster.workers);
                node.blockedTargets.addAll(cluster.spoolNodes);
            }
        }
    }
}
