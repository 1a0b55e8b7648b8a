package dev.bobbin.benchmark.promise.history;

import static dev.bobbin.benchmark.promise.history.Observations.createObservation;
import static dev.bobbin.benchmark.promise.history.Observations.findBrokenPromises;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.benchmark.promise.history.ResumeAudit.Resumption;
import dev.bobbin.benchmark.promise.history.Violation.Promise;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An INSERT with a limit of 100 ms saved task 0.0 and failed. One of two calls resumed it, and ran task 0.1. */
class ResumeAuditTest {
    private static final QueryError TIME_LIMIT = new QueryError("EXCEEDED_TIME_LIMIT", "");
    private static final Observation SUCCESSOR = createObservation("insert", "q2_c1", 200, 300, null);
    private static final Observation REFUSED = createRefusal("it was resumed as query q2_c1");
    private static final ReportedAttempt SAVED = createAttempt("0.0", "SAVED", 10);
    private static final Resumption READ = new Resumption(
            createObservation("read", "q4_c1", 0, 100, TIME_LIMIT),
            100,
            List.of(SAVED),
            List.of(createObservation("read", "q5_c1", 200, 300, null)),
            List.of(SAVED));

    private long limitMillis = 100;
    private List<ReportedAttempt> earlierAttempts = List.of(SAVED, createAttempt("0.1", "CANCELED", 20));
    private List<Observation> calls = List.of(SUCCESSOR, REFUSED);
    private List<ReportedAttempt> laterAttempts = List.of(SAVED, createAttempt("0.1", "SAVED", 210));

    @Test
    void acceptsACorrectRecord() {
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void rejectsAFailureBeforeTheLimit() {
        limitMillis = 101;
        assertThat(findViolations()).containsExactly(Promise.RESUME);
    }

    @Test
    void rejectsSavedTasksWithoutACheckpoint() {
        calls = List.of();
        assertThat(findViolations()).containsExactly(Promise.RESUME, Promise.COVERAGE);
        earlierAttempts = List.of(createAttempt("0.0", "CANCELED", 10));
        assertThat(findViolations()).containsExactly(Promise.COVERAGE);
    }

    @Test
    void rejectsTwoSuccessorsAndNone() {
        calls = List.of(SUCCESSOR, createObservation("insert", "q3_c1", 200, 300, null));
        assertThat(findViolations()).containsExactly(Promise.RESUME);
        calls = List.of(REFUSED, REFUSED);
        assertThat(findViolations()).containsExactly(Promise.RESUME, Promise.COVERAGE);
    }

    @Test
    void rejectsARefusalThatDoesNotNameTheSuccessor() {
        calls = List.of(SUCCESSOR, createRefusal("its checkpoint has expired"));
        assertThat(findViolations()).containsExactly(Promise.RESUME);
    }

    @Test
    void rejectsAnAttemptOfASavedTaskUnlessTheClusterReportsARecomputation() {
        laterAttempts = List.of(SAVED, createAttempt("0.0", "SAVED", 210));
        assertThat(findViolations()).containsExactly(Promise.RESUME);
        calls = List.of(SUCCESSOR.withAttempts(AttemptAudit.summarize(laterAttempts, 1)));
        assertThat(findViolations()).isEmpty();
    }

    private List<Promise> findViolations() {
        Observation failed = createObservation("insert", "q1_c1", 0, 100, TIME_LIMIT);
        return findBrokenPromises(new ResumeAudit(
                List.of(READ, new Resumption(failed, limitMillis, earlierAttempts, calls, laterAttempts))));
    }

    private static Observation createRefusal(String message) {
        return createObservation("insert", "q3_c1", 200, 300, new QueryError(ResumeAudit.REFUSAL, message));
    }

    private static ReportedAttempt createAttempt(String taskId, String state, long startMillis) {
        return new ReportedAttempt(
                taskId, "c1-worker-1", state, false, new Interval(startMillis, startMillis + 10), null);
    }
}
