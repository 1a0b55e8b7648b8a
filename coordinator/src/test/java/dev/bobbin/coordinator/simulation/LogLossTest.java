package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.api.NodeState;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.spool.DiskStatus;
import dev.bobbin.spool.LogPosition;
import dev.bobbin.testing.ExpectedFailure;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the leader concludes from the log positions of the spool nodes. */
class LogLossTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(new ClusterOptions());

    @Test
    void spoolNodeOfAnEarlierLogIsEmptiedAndFailsNoQuery() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 2, 5000));
        SimulatedSpoolNode node = cluster.spoolNodes.getFirst();
        node.crash(true);
        node.wipeDisk();
        node.savedPosition = new LogPosition(cluster.checker.state.getLogId() - 1, 9, 900);
        cluster.events.runFor(1000);
        node.start();
        cluster.runUntilDone(client);

        assertThat(client.failure).isNull();
        assertThat(cluster.getNodeState(node)).isEqualTo(NodeState.ACTIVE);
    }

    @Test
    void spoolNodeOfALaterLogProvesALoss() {
        SimulatedSpoolNode node = cluster.spoolNodes.getFirst();
        node.crash(true);
        node.savedPosition = new LogPosition(cluster.checker.state.getLogId() + 1, 1, 1);
        node.start();
        cluster.events.runFor(1000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }

    @Test
    void lossOfTheLastAcknowledgedEntryIsDetected() {
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runUntil("the registration", 5000, () -> client.queryId != null);
        cluster.log.rollBack(entryCount);
        cluster.events.runFor(5000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }

    /** The lost entries may have planned the statement as a write, and committed it. */
    @Test
    void queryWhosePlanIsLostHasAnUnknownOutcome() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runUntil(
                "the registration",
                100,
                () -> !cluster.checker.state.getQueries().isEmpty());
        int entryCount = cluster.log.entries.size();
        cluster.events.runFor(1000);
        cluster.log.rollBack(entryCount);
        cluster.runUntilDone(client);

        assertThat(client.failure.name()).isEqualTo("COMMIT_OUTCOME_UNKNOWN");
    }

    @Test
    void lossOfTheLastAcknowledgedEntryIsDetectedAfterACrashOfTheSpoolNodes() {
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runUntil("the registration", 5000, () -> client.queryId != null);
        assertLossIsDetectedAfterCrash(entryCount);
    }

    @Test
    void lossOfAnAcknowledgedCancellationIsDetectedAfterACrashOfTheSpoolNodes() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        CompletableFuture<?> response = cluster.log
                .getLeader()
                .coordinator
                .getRequests()
                .cancel(client.queryId, Failure.of(StandardErrorCode.USER_CANCELED, "Canceled"));
        cluster.events.runUntil("the cancellation", 500, response::isDone);
        assertLossIsDetectedAfterCrash(entryCount);
    }

    @Test
    void lossOfAPartlyReadResultIsDetectedAfterACrashOfTheSpoolNodes() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 4, 5100));
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        cluster.events.runUntil("the first page", 60_000, () -> !client.pages.isEmpty());
        assertLossIsDetectedAfterCrash(entryCount);
    }

    @Test
    void registrationIsAcknowledgedAlthoughNoSpoolNodeSavesTheSequence() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.diskHealth = DiskStatus.Health.READS_STALLED);
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 10));
        cluster.events.runFor(5000);
        assertThat(client.queryId).isNotNull();
    }

    @Test
    void lossIsDetectedIfEverySyncTakesSeconds() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.positionSyncMillis = 8000);

        assertLossOfARegistrationIsDetected();
    }

    @Test
    void lossIsDetectedIfTheSpoolNodesAreReconnecting() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.crash(true));
        cluster.events.runFor(100);
        cluster.events.schedule(500, () -> cluster.spoolNodes.forEach(SimulatedSpoolNode::start));

        assertLossOfARegistrationIsDetected();
    }

    @Test
    void lossIsDetectedIfAllSpoolDisksAreStalled() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.diskHealth = DiskStatus.Health.WRITES_STALLED);
        cluster.events.runFor(5000);

        assertLossOfARegistrationIsDetected();
    }

    @Test
    @ExpectedFailure("log-loss-without-working-spool")
    void lossIsDetectedIfAllSpoolDisksAreStalledAndTheWorkersRestart() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.diskHealth = DiskStatus.Health.WRITES_STALLED);
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        awaitRegistration();
        cluster.workers.forEach(worker -> worker.crash(true));
        cluster.events.schedule(500, () -> cluster.workers.forEach(SimulatedWorker::start));

        assertLossIsDetectedAfterCrash(entryCount);
    }

    /** @param lostTermCount the lost elections, whose term numbers the shortened log uses again */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 2", "true, 0", "true, 2"})
    void refusalOutlastsFailoversAfterWhichTheLogIsLongerThanTheLostOne(
            boolean workersAreWitnesses, int lostTermCount) {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        cluster.events.runFor(5000);
        if (workersAreWitnesses) {
            cluster.spoolNodes.forEach(node -> node.crash(true));
            cluster.events.runFor(5000);
        }
        int entryCount = cluster.log.entries.size();
        restartLeader(lostTermCount);
        awaitRegistration();
        cluster.log.rollBack(entryCount);
        cluster.runUntilDone(client);

        restartLeader(10);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
        acceptLoss();
        assertThat(cluster.getLeaderStatus().unavailableReason()).isNull();
    }

    @Test
    void lossIsDetectedByNodesThatReturnAfterAFailover() {
        assertLateNodesDetectLoss(0);
    }

    @Test
    void lossOfAnElectionIsDetectedByNodesThatReturnAfterTheLogHasOutgrownIt() {
        assertLateNodesDetectLoss(1);
    }

    private void assertLateNodesDetectLoss(int lostTermCount) {
        cluster.events.runFor(5000);
        int entryCount = cluster.log.entries.size();
        restartLeader(lostTermCount);
        awaitRegistration();
        cluster.spoolNodes.forEach(node -> node.crash(true));
        cluster.log.rollBack(entryCount);
        cluster.events.runFor(5000);
        for (int index = 0; index < 20; index++) {
            awaitRegistration();
        }
        restartLeader(1);

        cluster.spoolNodes.forEach(SimulatedSpoolNode::start);
        cluster.events.runFor(5000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }

    private void restartLeader(int restartCount) {
        for (int index = 0; index < restartCount; index++) {
            SimulatedCoordinator leader = cluster.log.getLeader();
            leader.crash(true);
            cluster.events.runFor(500);
            leader.start();
            cluster.events.runFor(5000);
        }
    }

    private void acceptLoss() {
        cluster.workers.forEach(worker -> worker.crash(true));
        cluster.spoolNodes.forEach(node -> node.crash(true));
        cluster.spoolNodes.forEach(SimulatedSpoolNode::wipeDisk);
        cluster.getProcesses().forEach(SimulatedProcess::start);
        cluster.events.runFor(5000);
    }

    @Test
    void failoverAfterAStallOfAllSpoolDisksIsNoLoss() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.diskHealth = DiskStatus.Health.WRITES_STALLED);
        cluster.events.runFor(5000);
        awaitRegistration();
        cluster.spoolNodes.forEach(node -> node.diskHealth = DiskStatus.Health.HEALTHY);
        cluster.log.rollBack(cluster.log.entries.size());
        cluster.events.runFor(5000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).isNull();
    }

    @Test
    void healthyNodesThatNeverSyncDelayOnlyTheFirstRegistration() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.positionSyncMillis = 3_600_000);

        assertThat(awaitRegistration()).isLessThan(31_000);
        assertThat(awaitRegistration()).isLessThan(100);
    }

    @Test
    void slowSyncsDelayOnlyTheFirstRegistration() {
        delaySyncs();

        for (int index = 0; index < 10; index++) {
            assertThat(awaitRegistration()).isLessThan(100);
            cluster.events.runFor(index * 2000L);
        }
    }

    @Test
    void lossOfALaterRegistrationIsDetectedWhileSyncsAreSlow() {
        delaySyncs();

        assertLossOfARegistrationIsDetected();
    }

    @Test
    void lossOfARegistrationIsDetectedOnceSyncsAreFastAgain() {
        delaySyncs();
        cluster.spoolNodes.forEach(node -> node.positionSyncMillis = 50);
        awaitRegistration();
        cluster.events.runFor(20_000);

        assertLossOfARegistrationIsDetected();
    }

    @Test
    void repeatedRequestForAFailureWaitsForTheSaveOfTheFirst() {
        SimulatedClient client = cluster.submit(QuerySpec.createChain(1, 1, 600_000));
        delaySyncs();
        cluster.events.runFor(20_000);
        int entryCount = cluster.log.entries.size();
        CompletableFuture<?> first = cluster.getLeaderRequests()
                .cancel(client.queryId, Failure.of(StandardErrorCode.USER_CANCELED, "Canceled"));
        cluster.events.runUntil("the cancellation", 13_000, first::isDone);
        awaitRegistration();

        assertThat(cluster.getLeaderRequests().getStatus(client.queryId)).isCompleted();
        assertLossIsDetectedAfterCrash(entryCount);
    }

    private void delaySyncs() {
        cluster.events.runFor(5000);
        cluster.spoolNodes.forEach(node -> node.positionSyncMillis = 12_000);
        awaitRegistration();
    }

    private long awaitRegistration() {
        cluster.options.minPlanningMillis = 3_600_000;
        CompletableFuture<?> response =
                cluster.getLeaderRequests().register("unplanned", Session.of("user", null, null, 0), null);
        return cluster.events.runUntil("the registration", 60_000, response::isDone);
    }

    private void assertLossOfARegistrationIsDetected() {
        int entryCount = cluster.log.entries.size();
        awaitRegistration();
        assertLossIsDetectedAfterCrash(entryCount);
    }

    private void assertLossIsDetectedAfterCrash(int entryCount) {
        cluster.spoolNodes.forEach(node -> node.crash(true));
        cluster.log.rollBack(entryCount);
        cluster.spoolNodes.forEach(SimulatedSpoolNode::start);
        cluster.events.runFor(5000);

        assertThat(cluster.getLeaderStatus().unavailableReason()).contains("COORDINATOR_LOG_LOST");
    }
}
