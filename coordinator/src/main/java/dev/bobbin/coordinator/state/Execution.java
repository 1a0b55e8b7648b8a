package dev.bobbin.coordinator.state;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.state.LogRecord.QueryRegistered;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query's claim to its stages. After a failure that is not its own, a query keeps them as a checkpoint, which one later query can
 * adopt. They belong to one query at a time, so a write has at most one query that can commit it or delete its files.
 *
 * @param id the query that planned the stages. The IDs of their tasks and objects contain it, whichever query runs them.
 * @param origin the registration of that query, from the first checkpoint until the stages are released or adopted
 * @param releaseReason why the query no longer has the checkpoint that it had
 * @param successorId the query that has adopted the stages
 * @param inheritedAgeMillis how much older than this query the one is that planned the stages and listed their files
 */
public record Execution(
        QueryId id,
        @Nullable QueryRegistered origin,
        Phase phase,
        @Nullable String releaseReason,
        @Nullable QueryId successorId,
        long inheritedAgeMillis) {
    public enum Phase {
        OWNED,
        CHECKPOINTED,
        /** A later query has adopted the stages. */
        TRANSFERRED
    }

    private static final List<ErrorCode> RESUMABLE_ERRORS = List.of(
            StandardErrorCode.EXCEEDED_TIME_LIMIT,
            CoordinatorErrorCode.TASK_RETRIES_EXHAUSTED,
            CoordinatorErrorCode.CLUSTER_UNAVAILABLE,
            CoordinatorErrorCode.SPOOL_UNAVAILABLE,
            CoordinatorErrorCode.SAVED_OUTPUT_LOST,
            ConnectorErrorCode.FILE_MISSING,
            ConnectorErrorCode.STORAGE_ERROR,
            ConnectorErrorCode.ICEBERG_CATALOG_ERROR,
            ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE);

    static Execution createOwned(QueryId id, @Nullable QueryRegistered origin, long inheritedAgeMillis) {
        return new Execution(id, origin, Phase.OWNED, null, null, inheritedAgeMillis);
    }

    Execution toCheckpoint(QueryRegistered newOrigin) {
        return new Execution(id, newOrigin, Phase.CHECKPOINTED, null, null, inheritedAgeMillis);
    }

    Execution toReleased(@Nullable String reason) {
        return new Execution(id, null, Phase.OWNED, reason, null, 0);
    }

    Execution toTransferred(QueryId newSuccessorId) {
        return new Execution(
                id, null, Phase.TRANSFERRED, "it was resumed as query " + newSuccessorId, newSuccessorId, 0);
    }

    static boolean isResumableAfter(Failure failure) {
        return RESUMABLE_ERRORS.stream().anyMatch(failure::hasCode);
    }
}
