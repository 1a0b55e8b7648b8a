package dev.bobbin.gateway.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.history.QueryReport;
import dev.bobbin.http.protocol.QuerySummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class WorkerTotalsTest {
    private static final QuerySummary QUERY = QuerySummary.ofQueued(
                    new QueryId("q_c1"), Session.of("alice", null, null, 0), "SELECT 1", null)
            .withFailure(Failure.of(StandardErrorCode.DIVISION_BY_ZERO, "Division by zero"));

    private static QueryReport.AttemptEntry createAttempt(
            int stageId, String workerId, String state, long millis, String error) {
        return new QueryReport.AttemptEntry(stageId, 0, null, null, workerId, state, false, 1, 1 + millis, 0, error);
    }

    private static WorkerTotals sumAttempts(String workerId, QueryReport.AttemptEntry... attempts) {
        Map<WorkerTotals.Key, WorkerTotals> totals = new HashMap<>();
        WorkerTotals.addAttempts(QUERY, List.of(attempts), totals);
        return Objects.requireNonNull(totals.get(new WorkerTotals.Key(0, "c1", workerId)));
    }

    @Test
    void comparesSavedAndOvertakenAttemptsWithTheirOwnStage() {
        WorkerTotals totals = sumAttempts(
                "slow",
                createAttempt(0, "fast", "SAVED", 100, ""),
                createAttempt(0, "slow", "SAVED", 400, ""),
                createAttempt(1, "fast", "SAVED", 5000, ""),
                createAttempt(1, "slow", "CANCELED", 20_000, ""),
                createAttempt(1, "slow", "CANCELED", 10, ""),
                createAttempt(2, "slow", "SAVED", 1_000_000, ""));

        assertThat(totals.attemptCount()).isEqualTo(4);
        assertThat(Math.exp(totals.weightedLogRatio() / totals.weightMillis())).isBetween(3.99, 4.01);
    }

    @Test
    void workerWithLargerTasksIsNotSlower() {
        WorkerTotals totals = sumAttempts(
                "large",
                createAttempt(0, "small", "SAVED", 100, ""),
                createAttempt(0, "small", "SAVED", 100, ""),
                new QueryReport.AttemptEntry(0, 2, 40, 4000L, "large", "SAVED", false, 1, 1001, 0, null));

        assertThat(totals.weightMillis()).isEqualTo(100);
        assertThat(totals.weightedLogRatio()).isZero();
    }

    @Test
    void doesNotCountTheAttemptsOfACheckpoint() {
        QuerySummary resumed =
                QuerySummary.ofQueued(new QueryId("r_c1"), Session.of("alice", null, null, 500), "CALL", null);
        Map<WorkerTotals.Key, WorkerTotals> totals = new HashMap<>();
        WorkerTotals.addAttempts(resumed, List.of(createAttempt(0, "worker", "SAVED", 100, "")), totals);

        assertThat(totals).isEmpty();
    }

    @Test
    void doesNotCountTheQuerysOwnErrorAsAFailure() {
        WorkerTotals totals = sumAttempts(
                "worker",
                createAttempt(0, "worker", "FAILED", 1, "DIVISION_BY_ZERO: Division by zero"),
                createAttempt(0, "worker", "FAILED", 1, "GENERIC_INTERNAL_ERROR: Disk error"));

        assertThat(totals.failureCount()).isEqualTo(1);
    }
}
