package dev.bobbin.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.coordinator.simulation.QuerySpec.Behavior;
import dev.bobbin.coordinator.simulation.QuerySpec.StageSpec;
import dev.bobbin.coordinator.simulation.SimulatedTable.Operation;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One client inserts without a pause, while another submits a slower MERGE again after each conflict. */
class CommitPriorityTest {
    private static final int MAX_RUN_COUNT = 10;
    private static final QuerySpec INSERT = createSpec(Operation.INSERT, 100);
    private static final QuerySpec MERGE = createSpec(Operation.MERGE, 20_000);

    private final SimulatedCluster cluster = SimulatedCluster.start(new ClusterOptions());
    private long insertIntervalMillis;

    @Test
    void repeatedStatementCommitsAfterThreeConflicts() {
        SimulatedClient merge = submitAfterThreeConflicts(MERGE);

        insertUntilEnded(merge);

        assertThat(merge.failure).isNull();
    }

    @Test
    void conflictsBeforeAFailoverCount() {
        SimulatedClient merge = cluster.submit(MERGE);
        for (int conflictCount = 0; conflictCount < 3; conflictCount++) {
            insertUntilEnded(merge);
            assertThat(merge.failure.name()).isEqualTo("TRANSACTION_CONFLICT");
            if (conflictCount == 1) {
                cluster.log.getLeader().crash(true);
                cluster.events.runFor(10_000);
            }
            merge = submitAgain(merge);
        }

        insertUntilEnded(merge);

        assertThat(merge.failure).isNull();
    }

    @Test
    void cancelOfTheRepeatedStatementReleasesTheOtherCommits() {
        SimulatedClient merge = submitAfterThreeConflicts(MERGE);
        SimulatedClient insert = cluster.submit(INSERT);
        cluster.events.runFor(5000);
        assertThat(cluster.catalog.isCommitted(insert.queryId)).isFalse();

        merge.cancel();
        cluster.events.runFor(5000);

        assertThat(cluster.catalog.isCommitted(insert.queryId)).isTrue();
    }

    @Test
    void delayedCommitsAlsoWaitForTheRunAfterAConflictWithPriority() {
        SimulatedClient merge = submitAfterThreeConflicts(MERGE);
        SimulatedClient insert = cluster.submit(INSERT);
        injectConflict(merge);
        cluster.events.runFor(1000);
        merge = submitAgain(merge);
        cluster.events.runFor(10_000);
        assertThat(cluster.catalog.isCommitted(insert.queryId)).isFalse();

        injectConflict(merge);
        cluster.events.runFor(2000);

        assertThat(cluster.catalog.isCommitted(insert.queryId)).isTrue();
    }

    @Test
    void delayedCommitsProceedIfTheStatementIsNotRepeated() {
        SimulatedClient merge = submitAfterThreeConflicts(MERGE);
        SimulatedClient insert = cluster.submit(INSERT);

        injectConflict(merge);
        cluster.events.runFor(7000);

        assertThat(cluster.catalog.isCommitted(insert.queryId)).isTrue();
    }

    @Test
    @ExpectedFailure("writer-starves-on-conflicts")
    void statementLongerThanAQuarterOfTheCommitTimeoutCommitsAfterThreeConflicts() {
        insertIntervalMillis = 100_000;
        SimulatedClient merge = submitAfterThreeConflicts(createSpec(Operation.MERGE, 200_000));

        insertUntilEnded(merge);

        assertThat(merge.failure).isNull();
    }

    @Test
    @ExpectedFailure("writer-starves-on-conflicts")
    void repeatedStatementCommitsDespiteTheInsertsOfAnotherEngine() {
        SimulatedClient merge = cluster.submit(MERGE);
        for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
            cluster.events.runFor(10_000);
            cluster.catalog.commitExternalInsert();
            cluster.runUntilDone(merge);
            if (merge.failure == null) {
                break;
            }
            merge = submitAgain(merge);
        }

        assertThat(cluster.catalog.isCommitted(merge.queryId)).isTrue();
    }

    @Test
    void promptRepetitionCommitsDespiteCommitsInProgress() {
        assertThat(repeatDuringCommits(0, false)).isTrue();
    }

    @Test
    void repetitionAfterSixSecondsCommitsDespiteCommitsInProgress() {
        assertThat(repeatDuringCommits(6000, false)).isTrue();
    }

    @Test
    @ExpectedFailure("writer-starves-on-conflicts")
    void repetitionAfterSixSecondsCommitsDespiteCommitsThatHaveTheirPermits() {
        cluster.options.maxCatalogDelayMillis = 1000;

        assertThat(repeatDuringCommits(6000, true)).isTrue();
    }

    /**
     * Repeats a MERGE {@code delayMillis} and 1 s after each conflict, when an INSERT is ready to commit and a short outage of the catalog
     * prolongs a commit that has begun. Returns whether a run of the MERGE has committed.
     */
    private boolean repeatDuringCommits(long delayMillis, boolean hasPermit) {
        SimulatedClient merge = cluster.submit(MERGE);
        insertUntilEnded(merge);
        for (int runCount = 1; runCount < MAX_RUN_COUNT && merge.failure != null; runCount++) {
            cluster.events.runFor(delayMillis);
            if (hasPermit) {
                SimulatedClient insert = cluster.submit(INSERT);
                cluster.events.runUntil(
                        "the permit",
                        SimulatedCluster.TIMEOUT_MILLIS,
                        () -> insert.queryId != null
                                && cluster.checker
                                        .state
                                        .findQuery(insert.queryId)
                                        .filter(Query::isCommitting)
                                        .isPresent());
                cluster.catalog.outageEndMillis = cluster.events.getMillis() + 3000;
            } else {
                cluster.catalog.outageEndMillis = cluster.events.getMillis() + 3000;
                cluster.submit(INSERT);
            }
            cluster.events.runFor(1000);
            merge = submitAgain(merge);
            cluster.runUntilDone(merge);
        }
        return cluster.catalog.isCommitted(merge.queryId);
    }

    /** The effect is that of a commit that began before the priority. */
    private void injectConflict(SimulatedClient merge) {
        cluster.events.runFor(1000);
        cluster.catalog.commitConflict(merge.queryId);
        cluster.runUntilDone(merge);
        assertThat(merge.failure.name()).isEqualTo("TRANSACTION_CONFLICT");
    }

    private SimulatedClient submitAgain(SimulatedClient client) {
        var registration =
                cluster.checker.state.findQuery(client.queryId).orElseThrow().getRegistration();
        SimulatedClient repetition = new SimulatedClient(
                cluster, cluster.getSpec(client.queryId), registration.sql(), registration.session(), null);
        cluster.clients.add(repetition);
        return repetition;
    }

    private SimulatedClient submitAfterThreeConflicts(QuerySpec spec) {
        SimulatedClient merge = cluster.submit(spec);
        for (int conflictCount = 0; conflictCount < 3; conflictCount++) {
            insertUntilEnded(merge);
            assertThat(merge.failure.name()).isEqualTo("TRANSACTION_CONFLICT");
            merge = submitAgain(merge);
        }
        return merge;
    }

    private void insertUntilEnded(SimulatedClient merge) {
        do {
            SimulatedClient insert = cluster.submit(INSERT);
            cluster.runUntilDone(insert);
            assertThat(insert.failure).isNull();
            if (insertIntervalMillis > 0) {
                cluster.events.runFor(insertIntervalMillis);
            }
        } while (merge.failure == null && !cluster.catalog.isCommitted(merge.queryId));
    }

    private static QuerySpec createSpec(Operation operation, long taskMillis) {
        return new QuerySpec(
                List.of(Operation.values()).indexOf(operation),
                List.of(List.of(StageSpec.of(0, 1, List.of(), taskMillis).withBehavior(Behavior.WRITES_FILES))));
    }
}
