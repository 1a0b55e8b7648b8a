package dev.bobbin.benchmark.promise.history;

/** The output of one task, as the header of a replica names it. */
public record SpoolObject(String queryId, int stageId, int taskIndex) {
    /** Returns the ID in the format of {@link ReportedAttempt#taskId}. */
    String formatTaskId() {
        return stageId + "." + taskIndex;
    }
}
