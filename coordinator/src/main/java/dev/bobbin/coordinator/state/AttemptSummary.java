package dev.bobbin.coordinator.state;

import dev.bobbin.control.AttemptStatistics;
import dev.bobbin.coordinator.api.AttemptState;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.id.AttemptId;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that has ended.
 *
 * @param morselCount the morsels that it has saved, or to whose retry budget its failure is charged
 */
public record AttemptSummary(
        AttemptId attemptId,
        int morselCount,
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
                morselCount,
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
