package dev.bobbin.coordinator.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query with its stages and attempts.
 *
 * @param updateCount the number of rows that a finished write has changed
 */
public record QueryDetails(
        QueryStatus status,
        List<StageStatus> stages,
        List<AttemptStatus> attempts,
        @Nullable Long updateCount) {
    public QueryDetails(QueryStatus status, List<StageStatus> stages, List<AttemptStatus> attempts) {
        this(status, stages, attempts, null);
    }
}
