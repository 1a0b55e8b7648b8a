package dev.bobbin.coordinator.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.api.QueryState;
import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import dev.bobbin.coordinator.state.Resumption;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.session.Session;
import dev.bobbin.spool.SpoolEndpoint;
import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of the scheduler. All times are simulated. */
class KnownOutagesTest {
    private static final long MEGABYTE = 1 << 20;
    private static final long LONG_TASK_MILLIS = 600_000;

    private final ClusterOptions options = new ClusterOptions();

    @Test
    @ExpectedFailure("leader-disk-stall")
    void leaderWithAStalledDiskIsReplacedWithinAMinute() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        cluster.log.getLeader().isDiskStalled = true;
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 10));
        cluster.events.runFor(60_000);
        assertThat(client.pages).isEqualTo(client.spec.computeExpectedPages());
    }

    @Test
    @ExpectedFailure("leader-one-way-partition")
    void leaderThatCannotReadFromTheSpoolHandsOver() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        cluster.log.getLeader().isSpoolUnreachable = true;
        SimulatedClient client = cluster.submit(QuerySpec.createChain(2, 2, 10));
        cluster.runUntilDone(client);
        assertThat(client.failure).isNull();
    }

    @Test
    @ExpectedFailure("spool-disk-stall")
    void repairToAStalledNodeIsRepeatedOnAnother() {
        options.spoolNodeCount = 4;
        options.rackCount = 4;
        options.spoolBytesPerSecond = 100 * MEGABYTE;
        SimulatedCluster cluster = SimulatedCluster.start(options);
        startLongReader(cluster, 40);
        // Each later copy to this node waits behind a write of an hour.
        cluster.spoolNodes.getFirst().reserveWriteMillis(3600 * options.spoolBytesPerSecond);
        cluster.spoolNodes.getLast().crash(true);
        cluster.events.runFor(300_000);
        assertThat(cluster.isFullyReplicated())
                .as("every object has two replicas on running nodes")
                .isTrue();
    }

    @Test
    @ExpectedFailure("stalled-replica-not-recomputed")
    void inputWhoseLastReplicaNoWorkerCanReadIsRecomputed() {
        options.spoolNodeCount = 4;
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient client =
                cluster.submit(QuerySpec.of(StageSpec.of(0, 1, List.of(), 10), StageSpec.of(1, 1, List.of(0), 5000)));
        cluster.events.runFor(1000);
        List<SimulatedSpoolNode> holders = listReplicaHolders(cluster);
        // Its heartbeats still reach the coordinators.
        holders.getFirst().blockedTargets.addAll(cluster.workers);
        holders.getFirst().blockedTargets.addAll(cluster.spoolNodes);
        holders.getLast().crash(true);
        cluster.runUntilDone(client);
        assertThat(client.failure).isNull();
    }

    @Test
    @ExpectedFailure("replica-pauses-fail-query")
    void pausesOfBothReplicasFailNoQuery() {
        options.spoolNodeCount = 6;
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient client = startLongReader(cluster, 1);
        for (int pauseCount = 0; pauseCount < 5 && !client.isDone(); pauseCount++) {
            List<SimulatedSpoolNode> holders = listReplicaHolders(cluster);
            holders.forEach(SimulatedProcess::pause);
            cluster.events.runFor(20_000);
            holders.forEach(SimulatedProcess::resume);
            cluster.events.runFor(60_000);
        }
        cluster.runUntilDone(client);
        assertThat(client.failure).isNull();
    }

    @Test
    @ExpectedFailure("late-leader-crash-not-attributed")
    void queryThatStopsEveryLeaderThreeSecondsAfterItsResumptionFails() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient client = startLongReader(cluster, 1);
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
    @ExpectedFailure("failover-lowers-result-quota")
    void failoverOnNearlyFullDisksKeepsTheResultQuota() {
        options.properties.remove("query.max-result-fraction");
        options.spoolNodeCount = 2;
        options.spoolCapacityBytes = 120 * MEGABYTE;
        SimulatedCluster cluster = SimulatedCluster.start(options);
        cluster.runUntilDone(
                cluster.submit(QuerySpec.of(StageSpec.of(0, 21, List.of(), 10).withOutputBytes(MEGABYTE))));
        // Other files take all but 10 MB of each disk.
        cluster.spoolNodes.forEach(node -> node.capacityBytes = node.usedBytes + 10 * MEGABYTE);
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 10_000));
        cluster.events.runFor(2000);
        cluster.log.getLeader().crash(true);
        cluster.runUntilDone(client);
        assertThat(client.failure).isNull();
    }

    @Test
    @ExpectedFailure("stage-output-fills-spool")
    void stageOutputOfOneUserDelaysNoSmallQueryOfAnother() {
        options.properties.remove("query.max-result-fraction");
        options.spoolCapacityBytes = 100 * MEGABYTE;
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient large = cluster.submit(QuerySpec.of(
                StageSpec.of(0, 1, List.of(), 10),
                StageSpec.of(1, 200, List.of(0), 100).withOutputBytes(MEGABYTE),
                StageSpec.of(2, 1, List.of(1), 10)));
        cluster.events.runUntil(
                "a full spool",
                60_000,
                () -> large.isDone() || (large.status != null && "spool space".equals(large.status.waitReason())));
        SimulatedClient small = cluster.submit(
                QuerySpec.of(StageSpec.of(0, 1, List.of(), 10).withOutputBytes(2 * MEGABYTE)),
                Session.of("other", null, null, 0));
        assertThat(cluster.measureQueryMillis(small))
                .as("the small query's milliseconds")
                .isLessThan(5000);
        assertThat(small.failure).isNull();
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

    @Test
    @ExpectedFailure("limited-queries-starve")
    void everyRunningQueryOfALimitedUserSavesATaskWithinAMinute(@TempDir Path directory) throws IOException {
        options.setResourceGroups(directory, "[{'name': 'default', 'maxMemory': '1B'}]");
        SimulatedCluster cluster = SimulatedCluster.start(options);
        for (int index = 0; index < 90; index++) {
            cluster.submit(QuerySpec.createChain(1, 10, 200));
        }
        cluster.events.runFor(1000);
        SimulatedClient later = cluster.submit(QuerySpec.createChain(1, 10, 200));
        cluster.events.runFor(60_000);
        assertThat(later.status.state() == QueryState.QUEUED
                        || later.status.statistics().savedTaskCount() > 0)
                .as("the query in state %s is queued or has saved a task", later.status.state())
                .isTrue();
    }

    @Test
    @ExpectedFailure("failover-restarts-client-timeout")
    void queryWithoutAClientEndsDespiteFailovers() {
        SimulatedCluster cluster = SimulatedCluster.start(options);
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, SimulatedCluster.TIMEOUT_MILLIS));
        cluster.events.runUntil("the registration", 60_000, () -> client.queryId != null);
        client.stopped = true;
        for (int failoverCount = 0; failoverCount < 10; failoverCount++) {
            cluster.events.runFor(240_000);
            cluster.log.handOver(cluster.log.getLeader(), cluster.coordinators.get(failoverCount % 3));
        }
        assertThat(cluster.checker.state.findQuery(client.queryId).filter(query -> !query.hasEnded()))
                .as("the live query after 40 minutes without a request")
                .isEmpty();
    }

    /** Returns a query whose first stage is saved, and is needed for at least ten minutes. */
    private static SimulatedClient startLongReader(SimulatedCluster cluster, int inputTaskCount) {
        SimulatedClient client = cluster.submit(QuerySpec.of(
                StageSpec.of(0, inputTaskCount, List.of(), 10), StageSpec.of(1, 1, List.of(0), LONG_TASK_MILLIS)));
        cluster.events.runFor(2000);
        checkState(cluster.getWinners().size() == inputTaskCount, "The first stage is not saved");
        return client;
    }

    private static List<SimulatedSpoolNode> listReplicaHolders(SimulatedCluster cluster) {
        List<SpoolEndpoint> replicas = cluster.getWinners().getFirst().replicas();
        return cluster.spoolNodes.stream()
                .filter(node -> replicas.contains(node.getEndpoint()))
                .toList();
    }

    private static boolean isResumed(SimulatedCluster cluster, SimulatedClient client) {
        Resumption resumption =
                cluster.checker.state.findQuery(client.queryId).orElseThrow().getResumption();
        return cluster.log.getLeader() != null && (resumption.inProgress() || resumption.interruptionCount() == 0);
    }
}
