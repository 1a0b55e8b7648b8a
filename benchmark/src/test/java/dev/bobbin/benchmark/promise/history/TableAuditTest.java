package dev.bobbin.benchmark.promise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.benchmark.promise.history.TableAudit.Content;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The INSERT of batch 1 succeeded, and that of batch 2 failed. */
class TableAuditTest {
    private static final Content EXPECTED = new Content(2, 2, 3);

    @Test
    void acceptsExactlyTheBatchesThatSucceeded() {
        assertThat(findViolations(Map.of(1L, EXPECTED))).isEmpty();
    }

    @Test
    void rejectsAMissingDuplicateFailedOrUnknownBatch() {
        assertThat(findViolations(Map.of())).hasSize(1);
        assertThat(findViolations(Map.of(1L, new Content(4, 2, 6)))).hasSize(1);
        assertThat(findViolations(Map.of(1L, EXPECTED, 2L, EXPECTED))).hasSize(1);
        assertThat(findViolations(Map.of(1L, EXPECTED, 3L, EXPECTED))).hasSize(1);
    }

    private static List<Violation> findViolations(Map<Long, Content> found) {
        Map<Long, Observation> inserts =
                Map.of(1L, createInsert(null), 2L, createInsert(new QueryError("USER_CANCELED", "")));
        TableAudit audit = new TableAudit("the table", inserts, EXPECTED, found);
        return PromiseChecker.findViolations(
                        new History(List.of(), List.of(), List.of(), List.of(), List.of(audit)),
                        new PromiseChecker.Allowances(Set.of(), false, false))
                .stream()
                .filter(violation -> violation.promise() == Violation.Promise.WRITE)
                .toList();
    }

    private static Observation createInsert(@Nullable QueryError error) {
        return new Observation(
                ClientKind.JDBC,
                ClientQuery.create("insert", "INSERT", Map.of()),
                List.of(),
                new Interval(0, 1),
                List.of(),
                List.of(),
                new Answer.Builder().build(),
                CancellationOutcome.NONE,
                error,
                List.of(),
                null);
    }
}
