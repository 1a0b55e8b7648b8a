package dev.bobbin.benchmark.promise.history;

import static dev.bobbin.benchmark.promise.history.Observations.createObservation;
import static dev.bobbin.benchmark.promise.history.Observations.findBrokenPromises;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.benchmark.promise.history.UndropAudit.Undrop;
import dev.bobbin.benchmark.promise.history.Violation.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The undrop runs from 100 to 200 ms. */
class UndropAuditTest {
    private static final Observation RESTORED = createObservation("undrop", "q1_c1", 100, 200, null);
    private static final Observation REFUSED =
            createObservation("undrop", "q1_c1", 100, 200, new QueryError("TABLE_NOT_FOUND", ""));
    private static final QueryError INCOMPLETE = new QueryError("PURGE_INCOMPLETE", "");

    @Test
    void acceptsEitherWinnerOfARace() {
        assertThat(findViolations(RESTORED, createPurge(50, 150, null))).isEmpty();
        assertThat(findViolations(RESTORED, createPurge(50, 150, INCOMPLETE))).isEmpty();
        assertThat(findViolations(REFUSED, createPurge(50, 150, null))).isEmpty();
    }

    @Test
    void rejectsARefusalWithoutAnEarlierSuccessfulPurge() {
        assertThat(findViolations(REFUSED, null)).containsExactly(Promise.UNDROP);
        assertThat(findViolations(REFUSED, createPurge(201, 300, null))).containsExactly(Promise.UNDROP);
        assertThat(findViolations(REFUSED, createPurge(50, 150, INCOMPLETE))).containsExactly(Promise.UNDROP);
    }

    @Test
    void rejectsAnIncompletePurgeWithoutAConcurrentUndrop() {
        assertThat(findViolations(RESTORED, createPurge(0, 99, INCOMPLETE))).containsExactly(Promise.UNDROP);
    }

    @Test
    void requiresARestoredTable() {
        assertThat(findBrokenPromises(new UndropAudit(List.of()))).containsExactly(Promise.COVERAGE);
    }

    private static List<Promise> findViolations(Observation call, @Nullable Observation purge) {
        return findBrokenPromises(new UndropAudit(List.of(new Undrop(RESTORED, null), new Undrop(call, purge))));
    }

    private static Observation createPurge(long startMillis, long endMillis, @Nullable QueryError error) {
        return createObservation("purge", "q2_c1", startMillis, endMillis, error);
    }
}
