package dev.bobbin.benchmark.promise.history;

import org.jspecify.annotations.Nullable;

/** One attempt of a task, as the cluster reports it. */
public record ReportedAttempt(
        String taskId,
        String workerId,
        String state,
        boolean speculative,
        Interval interval,
        @Nullable String error) {
    int parseStageId() {
        return Integer.parseInt(taskId.substring(0, taskId.indexOf('.')));
    }

    public boolean isSaved() {
        return state.equals("SAVED");
    }

    boolean isFailed() {
        return state.equals("FAILED");
    }

    /** Returns whether it wrote its whole output to the spool and did not win. */
    boolean isSpooledDuplicate() {
        return state.equals("DISCARDED") || (error != null && error.contains("after saving its output"));
    }
}
