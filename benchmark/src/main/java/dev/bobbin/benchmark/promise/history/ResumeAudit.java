package dev.bobbin.benchmark.promise.history;

import dev.bobbin.benchmark.promise.history.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The statements that reached their time limit, and the calls of {@code resume_query} that followed. */
public record ResumeAudit(List<Resumption> resumptions) implements Audit {
    public static final String REFUSAL = "QUERY_NOT_RESUMABLE";

    /**
     * @param calls concurrent, and empty if the error of {@code failed} names no checkpoint
     * @param earlierAttempts those of {@code failed}, before the calls
     * @param laterAttempts those that the cluster lists for the calls that it did not refuse
     */
    public record Resumption(
            Observation failed,
            long limitMillis,
            List<ReportedAttempt> earlierAttempts,
            List<Observation> calls,
            List<ReportedAttempt> laterAttempts) {}

    @Override
    public List<Violation> findViolations() {
        List<Violation> violations = new ArrayList<>();
        for (Resumption resumption : resumptions) {
            findProblems(resumption)
                    .forEach(problem -> violations.add(
                            new Violation(Promise.RESUME, resumption.failed().describe() + ": " + problem)));
        }
        if (countResumed(false) == 0 || countResumed(true) == 0) {
            violations.add(new Violation(Promise.COVERAGE, "no read or no write was resumed"));
        }
        return violations;
    }

    @Override
    public String describe() {
        return "time limits: %d statements failed, and %d reads and %d writes were resumed; %d tasks were saved before, and %d attempts ran after"
                .formatted(
                        resumptions.size(),
                        countResumed(false),
                        countResumed(true),
                        resumptions.stream()
                                .flatMap(resumption -> resumption.earlierAttempts().stream())
                                .filter(ReportedAttempt::isSaved)
                                .count(),
                        resumptions.stream()
                                .mapToLong(resumption -> resumption.laterAttempts().stream()
                                        .filter(attempt -> attempt.interval().startMillis()
                                                > resumption.failed().interval().endMillis())
                                        .count())
                                .sum());
    }

    private static List<String> findProblems(Resumption resumption) {
        if (resumption.failed().interval().getLengthMillis() < resumption.limitMillis()) {
            return List.of("failed before its limit of " + resumption.limitMillis() + " ms");
        }
        Set<String> savedTaskIds = resumption.earlierAttempts().stream()
                .filter(ReportedAttempt::isSaved)
                .map(ReportedAttempt::taskId)
                .collect(Collectors.toSet());
        if (resumption.calls().isEmpty()) {
            return savedTaskIds.isEmpty() ? List.of() : List.of("has no checkpoint of the saved tasks " + savedTaskIds);
        }
        List<Observation> successors = resumption.calls().stream()
                .filter(call -> !call.hasError(REFUSAL))
                .toList();
        if (successors.size() != 1) {
            return List.of(successors.size() + " calls got its checkpoint");
        }
        Observation successor = successors.getFirst();
        List<String> problems = new ArrayList<>();
        for (Observation call : resumption.calls()) {
            if (call.hasError(REFUSAL)
                    && successor.queryIds().stream().noneMatch(String.valueOf(call.error())::contains)) {
                problems.add("%s does not name %s".formatted(call.error(), successor.describe()));
            }
        }
        List<String> rerunTaskIds = resumption.laterAttempts().stream()
                .filter(attempt ->
                        attempt.interval().startMillis() >= successor.interval().startMillis())
                .map(ReportedAttempt::taskId)
                .filter(savedTaskIds::contains)
                .distinct()
                .toList();
        // PromiseChecker requires a fault for each reported recomputation.
        AttemptAudit attempts = successor.attempts();
        if (rerunTaskIds.size() > (attempts == null ? 0 : attempts.recomputedTaskCount())) {
            problems.add("%s ran the saved tasks %s again".formatted(successor.describe(), rerunTaskIds));
        }
        return problems;
    }

    private long countResumed(boolean isWrite) {
        return resumptions.stream()
                .filter(resumption -> resumption.failed().query().changesTable() == isWrite
                        && resumption.calls().stream().anyMatch(call -> call.error() == null))
                .count();
    }
}
