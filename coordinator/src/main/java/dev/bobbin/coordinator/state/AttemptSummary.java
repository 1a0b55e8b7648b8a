package dev.bobbin.coordinator.state;

import dev.bobbin.control.AttemptStatistics;
import dev.bobbin.coordinator.api.AttemptState;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.id.AttemptId;
import org.jspecify.annotations.Nullable;

/** An attempt that has ended. */
public record AttemptSummary(
        AttemptId attemptId,
        String workerId,
        AttemptState state,
        boolean speculative,
        long startEpochMillis,
        long endEpochMillis,
        AttemptStatistics statistics,
        long outputRowCount,
        long outputBytes,
        @Nullable Failure failure) {
    public AttemptSummary withState(AttemptState newState) {
        return withOutcome(newState, failure);
    }

    AttemptSummary truncateMessage(int maxLength) {
        return failure == null
                ? this
                : withOutcome(state, failure.withMessage(Texts.truncate(failure.message(), maxLength, "...")));
    }

    private AttemptSummary withOutcome(AttemptState newState, @Nullable Failure newFailure) {
        return new AttemptSummary(
                attemptId,
                workerId,
                newState,
                speculative,
                startEpochMillis,
                endEpochMillis,
                statistics,
                outputRowCount,
                outputBytes,
                newFailure);
    }
}
