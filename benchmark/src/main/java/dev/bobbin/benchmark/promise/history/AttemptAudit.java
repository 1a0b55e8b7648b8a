package dev.bobbin.benchmark.promise.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.List;

/**
 * A summary of one query's attempts.
 *
 * @param duplicateCount attempts that wrote their whole output to the spool and did not win
 * @param maxFailedCount the most failed attempts of one task between two of its saves
 * @param rerunTaskCount further winners of a task, and tasks with an attempt after their last winner, less the recomputed
 * @param excessWinnerCount further winners of a task, less the recomputed
 * @param recomputedTaskCount tasks that ran again because their saved output was lost
 * @param delayedTasks the attempts of each task that had several, or a slow one
 */
public record AttemptAudit(
        long taskCount,
        long attemptCount,
        long failedCount,
        long duplicateCount,
        long speculativeCount,
        long maxFailedCount,
        long rerunTaskCount,
        long excessWinnerCount,
        long recomputedTaskCount,
        List<List<ReportedAttempt>> delayedTasks) {
    private static final long SLOW_ATTEMPT_MILLIS = 1000;

    public static AttemptAudit summarize(List<ReportedAttempt> attempts, long recomputedTaskCount) {
        Collection<List<ReportedAttempt>> tasks =
                attempts.stream().collect(groupingBy(ReportedAttempt::taskId)).values();
        return new AttemptAudit(
                tasks.size(),
                attempts.size(),
                attempts.stream().filter(ReportedAttempt::isFailed).count(),
                attempts.stream().filter(ReportedAttempt::isSpooledDuplicate).count(),
                attempts.stream().filter(ReportedAttempt::speculative).count(),
                tasks.stream().mapToLong(AttemptAudit::countMaxFailures).max().orElse(0),
                Math.max(0, tasks.stream().mapToLong(AttemptAudit::countReruns).sum() - recomputedTaskCount),
                Math.max(
                        0,
                        tasks.stream()
                                        .mapToLong(AttemptAudit::countFurtherWinners)
                                        .sum()
                                - recomputedTaskCount),
                recomputedTaskCount,
                tasks.stream()
                        .filter(task ->
                                task.size() > 1 || task.getFirst().interval().getLengthMillis() > SLOW_ATTEMPT_MILLIS)
                        .toList());
    }

    @Override
    public String toString() {
        return "tasks %d, recomputed %d; attempts %d, failed %d, speculative %d, duplicates in the spool %d"
                .formatted(taskCount, recomputedTaskCount, attemptCount, failedCount, speculativeCount, duplicateCount);
    }

    /** Returns the sum of the counts of this audit and {@code other}. */
    AttemptAudit add(AttemptAudit other) {
        return new AttemptAudit(
                taskCount + other.taskCount,
                attemptCount + other.attemptCount,
                failedCount + other.failedCount,
                duplicateCount + other.duplicateCount,
                speculativeCount + other.speculativeCount,
                Math.max(maxFailedCount, other.maxFailedCount),
                rerunTaskCount + other.rerunTaskCount,
                excessWinnerCount + other.excessWinnerCount,
                recomputedTaskCount + other.recomputedTaskCount,
                List.of());
    }

    /** A recomputed task has a new retry budget, so its failures are grouped by the number of earlier saves. */
    private static long countMaxFailures(List<ReportedAttempt> task) {
        return task.stream()
                .filter(ReportedAttempt::isFailed)
                .collect(groupingBy(failed -> countSavesBefore(task, failed), counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private static long countFurtherWinners(List<ReportedAttempt> task) {
        return task.stream().filter(ReportedAttempt::isSaved).skip(1).count();
    }

    static long countReruns(List<ReportedAttempt> task) {
        return task.stream()
                .mapToLong(attempt -> countSavesBefore(task, attempt))
                .reduce(countFurtherWinners(task), Math::max);
    }

    private static long countSavesBefore(List<ReportedAttempt> task, ReportedAttempt attempt) {
        return task.stream()
                .filter(other -> other.isSaved()
                        && other.interval().endMillis() < attempt.interval().startMillis())
                .count();
    }
}
