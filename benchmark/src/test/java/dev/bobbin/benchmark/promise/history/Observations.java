package dev.bobbin.benchmark.promise.history;

import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the records for the tests of audits. */
final class Observations {
    private Observations() {}

    static Observation createObservation(
            String name, String queryId, long startMillis, long endMillis, @Nullable QueryError error) {
        return new Observation(
                ClientKind.HTTP,
                ClientQuery.create(name, "", Map.of()),
                List.of(queryId),
                new Interval(startMillis, endMillis),
                List.of(),
                List.of(),
                new Answer.Builder().build(),
                CancellationOutcome.NONE,
                error,
                List.of(),
                null);
    }

    /** Returns the promises that the checker reports because of {@code audit}. */
    static List<Violation.Promise> findBrokenPromises(Audit audit) {
        Observation read = createObservation("read", "q0_c1", 0, 1, new QueryError("ALLOWED", ""));
        History history = new History(List.of(), List.of(read), List.of(), List.of(), List.of(audit));
        return PromiseChecker.findViolations(history, new PromiseChecker.Allowances(Set.of("ALLOWED"), false, false))
                .stream()
                .map(Violation::promise)
                .toList();
    }
}
