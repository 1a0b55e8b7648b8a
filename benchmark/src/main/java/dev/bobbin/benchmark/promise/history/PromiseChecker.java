package dev.bobbin.benchmark.promise.history;

import dev.bobbin.benchmark.promise.history.Observation.PageFetch;
import dev.bobbin.benchmark.promise.history.Observation.QueryError;
import dev.bobbin.benchmark.promise.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares a history with the promises. It is a pure function of the history. */
public final class PromiseChecker {
    /** A writer submits a statement at most this often, and it is a violation if each submission conflicts. */
    public static final int MAX_SUBMISSION_COUNT = 10;

    private static final long MAX_STALL_MILLIS = 60_000;
    private static final int MAX_FAILED_ATTEMPT_COUNT = 5;
    private static final int FATAL_LOSS_COUNT = 3;
    private static final int PYTHON_REQUEST_ATTEMPT_COUNT = 3;

    /**
     * What the operator's own faults or settings allow, beyond the faults in the history.
     *
     * @param replicaLoss whether both replicas of an object may be lost at any time
     * @param unproxiedGateways whether clients connect to the gateways directly. This excuses nothing, but selects {@link Promise#GATEWAY_KILL}
     */
    public record Allowances(Set<String> errorNames, boolean replicaLoss, boolean unproxiedGateways) {}

    private final History history;
    private final StallTimes stallTimes;
    private final Allowances allowances;
    private final List<Violation> violations = new ArrayList<>();

    private PromiseChecker(History history, Allowances allowances) {
        this.history = history;
        this.stallTimes = new StallTimes(history);
        this.allowances = allowances;
    }

    public static List<Violation> findViolations(History history, Allowances allowances) {
        PromiseChecker checker = new PromiseChecker(history, allowances);
        for (Observation observation : history.observations()) {
            checker.checkOutcome(observation);
            checker.checkAttempts(observation);
            checker.checkRouting(observation);
            checker.checkPages(observation);
            checker.checkStall(observation);
            checker.checkCancel(observation);
        }
        checker.checkStarvation();
        checker.checkCoverage();
        history.recoveryProblems().forEach(problem -> checker.violations.add(new Violation(Promise.RECOVERY, problem)));
        history.audits().forEach(audit -> checker.violations.addAll(audit.findViolations()));
        return checker.violations;
    }

    private void checkOutcome(Observation observation) {
        QueryError error = observation.error();
        if (error == null) {
            Answer expected = history.references().stream()
                    .filter(reference ->
                            reference.queryName().equals(observation.query().name())
                                    && reference.client() == observation.client())
                    .findFirst()
                    .orElseThrow()
                    .answer();
            if (!observation.answer().equals(expected)) {
                reportViolation(Promise.P1, observation, "received " + observation.answer() + ", expected " + expected);
            }
            return;
        }
        // A cancel or the loss of a saved result may interrupt the delivery of rows.
        if ((observation.cancel() != CancellationOutcome.NONE && error.name().equals("USER_CANCELED"))
                || (error.name().equals("RESULT_LOST") && allowsLosses(observation, 1))) {
            return;
        }
        if (error.name().equals("TASK_RETRIES_EXHAUSTED")) {
            checkRetryBudget(observation, error);
        }
        if (!isErrorAllowed(observation, error.name())) {
            reportViolation(
                    isFailedByGatewayKill(observation, error) ? Promise.GATEWAY_KILL : Promise.P4,
                    observation,
                    "received " + error);
        } else if (observation.answer().rowCount() > 0) {
            reportViolation(
                    Promise.P5, observation, "received " + observation.answer().rowCount() + " rows before " + error);
        }
    }

    private boolean isErrorAllowed(Observation observation, String errorName) {
        return allowances.errorNames().contains(errorName)
                || observation.query().allowedErrorNames().contains(errorName)
                || (errorName.equals("SAVED_OUTPUT_LOST") && allowsLosses(observation, FATAL_LOSS_COUNT))
                || (observation.hasConflict() && overlapsConflictingCommit(observation))
                || (errorName.equals("SPOOL_CAPACITY_EXCEEDED")
                        && history.listFaultsDuring(observation).stream()
                                .map(Fault::kind)
                                .anyMatch(kind -> kind.exhaustsSpool(observation.query())));
    }

    private void checkRetryBudget(Observation observation, QueryError error) {
        AttemptAudit attempts = observation.attempts();
        long causeCount = error.message()
                .lines()
                .filter(line -> line.startsWith("attempt "))
                .count();
        if (causeCount != MAX_FAILED_ATTEMPT_COUNT) {
            reportViolation(Promise.P5, observation, "the error names " + causeCount + " attempts");
        } else if (attempts == null || attempts.maxFailedCount() < MAX_FAILED_ATTEMPT_COUNT) {
            reportViolation(Promise.P5, observation, "the cluster lists no task with 5 failed attempts: " + attempts);
        }
    }

    private void checkAttempts(Observation observation) {
        AttemptAudit attempts = observation.attempts();
        if (attempts == null || attempts.taskCount() == 0) {
            if (observation.error() == null && observation.query().needsTasks()) {
                reportViolation(Promise.P2, observation, "succeeded, but its cluster lists no attempt");
            }
            return;
        }
        // The return of an absent replica cancels its recomputation, which leaves an attempt after the winner.
        ReplicaEvidence evidence = new ReplicaEvidence(history, observation);
        if ((evidence.hasAbsentObject() ? attempts.excessWinnerCount() : attempts.rerunTaskCount()) > 0) {
            reportViolation(
                    Promise.P2, observation, attempts.rerunTaskCount() + " tasks ran again after they were saved");
        } else if (!allowances.replicaLoss()) {
            evidence.findUnexplainedRecomputation(attempts)
                    .ifPresent(problem -> reportViolation(Promise.P2, observation, problem));
        }
        // In a query that succeeded, the last of a task's attempts did not fail.
        if (attempts.maxFailedCount() > MAX_FAILED_ATTEMPT_COUNT - (observation.error() == null ? 1 : 0)) {
            reportViolation(Promise.P5, observation, "a task failed " + attempts.maxFailedCount() + " times");
        }
    }

    private void checkRouting(Observation observation) {
        List<String> clusters = observation.streamIdSuffixes().toList();
        if (!IntStream.range(1, clusters.size())
                .allMatch(index -> isMoveAllowed(observation, clusters.get(index - 1), clusters.get(index)))) {
            reportViolation(
                    Promise.P3, observation, "received responses of several queries: " + observation.queryIds());
        } else if (clusters.size() > 1
                && !observation.pageFetches().stream()
                        .allMatch(fetch ->
                                fetch.queryId().equals(observation.queryIds().getLast()))) {
            reportViolation(Promise.P3, observation, "moved after it had received a page");
        }
    }

    private boolean isMoveAllowed(Observation observation, String sourceCluster, String targetCluster) {
        return !observation.query().changesTable()
                && !sourceCluster.equals(targetCluster)
                && history.faults().stream()
                        .anyMatch(fault -> fault.kind() == FaultKind.LOSE_CLUSTER
                                && fault.affectsCluster(sourceCluster)
                                && fault.interval().overlaps(observation.interval()));
    }

    private void checkPages(Observation observation) {
        Map<String, PageFetch> firstFetches = new HashMap<>();
        for (PageFetch fetch : observation.pageFetches()) {
            PageFetch first = firstFetches.putIfAbsent(fetch.path(), fetch);
            if (!observation.queryIds().contains(fetch.queryId())) {
                reportViolation(Promise.P3, observation, "received a page of another query: " + fetch);
            } else if (first != null && !first.equals(fetch)) {
                reportViolation(Promise.P3, observation, "received " + first + " and then " + fetch);
            }
        }
    }

    private void checkStall(Observation observation) {
        long stallMillis = stallTimes.measureLongestStallMillis(observation);
        if (stallMillis > MAX_STALL_MILLIS) {
            reportViolation(Promise.P4, observation, "made no progress for " + stallMillis + " ms");
        }
    }

    private void checkCancel(Observation observation) {
        if (observation.cancel() == CancellationOutcome.IGNORED) {
            reportViolation(Promise.CANCEL, observation, "went on after its cancel was acknowledged");
        }
    }

    /** Counts the conflicts of each statement's consecutive submissions. Several writers can submit the same text at once. */
    private void checkStarvation() {
        Map<ClientQuery, List<Observation>> conflictsByQuery = new HashMap<>();
        List<Observation> writes = history.observations().stream()
                .filter(observation -> observation.query().canConflict())
                .sorted(Comparator.comparingLong(
                        observation -> observation.interval().endMillis()))
                .toList();
        for (Observation write : writes) {
            List<Observation> conflicts = conflictsByQuery.computeIfAbsent(write.query(), _ -> new ArrayList<>());
            if (!write.hasConflict()) {
                conflicts.clear();
            } else if (conflicts.isEmpty()
                    || conflicts.getLast().interval().endMillis()
                            <= write.interval().startMillis()) {
                conflicts.add(write);
                if (conflicts.size() == MAX_SUBMISSION_COUNT) {
                    reportViolation(Promise.P4, write, "had " + MAX_SUBMISSION_COUNT + " consecutive conflicts");
                }
            }
        }
    }

    private void checkCoverage() {
        boolean covered = history.observations().stream()
                .anyMatch(observation -> history.faults().isEmpty()
                        || history.faults().stream()
                                .anyMatch(fault -> fault.interval().overlaps(observation.interval())));
        if (!covered) {
            violations.add(new Violation(Promise.COVERAGE, "the history has no query, or none during a fault"));
        }
        history.observations().stream()
                .filter(Observation::hasConflict)
                .map(observation -> observation.query().name())
                .distinct()
                .filter(name -> history.observations().stream()
                        .noneMatch(other ->
                                other.error() == null && other.query().name().equals(name)))
                .forEach(name ->
                        violations.add(new Violation(Promise.COVERAGE, name + " had conflicts and never succeeded")));
    }

    private boolean allowsLosses(Observation observation, int lossCount) {
        return allowances.replicaLoss() || new ReplicaEvidence(history, observation).countMaxLosses() >= lossCount;
    }

    /** Each user writes to tables of their own. An INSERT does not conflict with {@code optimize}. */
    private boolean overlapsConflictingCommit(Observation observation) {
        ClientQuery query = observation.query();
        return query.canConflict()
                && history.observations().stream()
                        .filter(other ->
                                other.error() == null && other.interval().overlaps(observation.interval()))
                        .map(Observation::query)
                        .anyMatch(other -> other.user().equals(query.user())
                                && (query.isOptimize() ? other.canConflict() : other.changesTable()));
    }

    /** A stock client gives up after a truncated response, an unanswered JDBC submission, or three attempts of a Python request. */
    private boolean isFailedByGatewayKill(Observation observation, QueryError error) {
        boolean isTruncated = error.name().equals(QueryError.TRUNCATED);
        boolean isUnanswered = error.name().equals(QueryError.UNANSWERED);
        return endsInUnproxiedGatewayKill(observation)
                && switch (observation.client()) {
                    case HTTP -> false;
                    case JDBC ->
                        isTruncated || (isUnanswered && observation.queryIds().isEmpty());
                    case PYTHON ->
                        isTruncated
                                || (isUnanswered
                                        && listGatewayKills(observation).size() >= PYTHON_REQUEST_ATTEMPT_COUNT);
                };
    }

    private boolean endsInUnproxiedGatewayKill(Observation observation) {
        return allowances.unproxiedGateways()
                && listGatewayKills(observation).stream()
                        .anyMatch(kill ->
                                kill.interval().contains(observation.interval().endMillis()));
    }

    private List<Fault> listGatewayKills(Observation observation) {
        return history.faults().stream()
                .filter(fault -> fault.kind().killsGateway() && fault.interval().overlaps(observation.interval()))
                .toList();
    }

    private void reportViolation(Promise promise, Observation observation, String problem) {
        violations.add(new Violation(promise, observation.describe() + ": " + problem));
    }
}
