package dev.bobbin.coordinator.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's view of its cluster. On a standby, {@code nodes} is empty and the counts are 0.
 *
 * @param leaderHttpAddress the {@code host:port} of the last known leader
 * @param unavailableReason why queries cannot run at present, or null if they can
 * @param threadCount the task threads of the workers that accept attempts
 * @param desiredThreadCount the task threads that an autoscaler should provide
 */
public record ClusterStatus(
        String clusterId,
        String nodeId,
        boolean leader,
        long term,
        @Nullable String leaderHttpAddress,
        @Nullable String unavailableReason,
        int queuedQueryCount,
        int runningQueryCount,
        int threadCount,
        int runningAttemptCount,
        int pendingTaskCount,
        int desiredThreadCount,
        long spoolCapacityBytes,
        long spoolUsedBytes,
        long spoolReservedBytes,
        int underReplicatedObjectCount,
        List<NodeStatus> nodes) {
    /** The {@code unavailableReason} of a standby that has no problem. */
    public static final String STANDBY_REASON = "this coordinator is not the leader";

    /** Returns whether the coordinator counts toward the quorum, which after a start it does once it has compared logs. */
    @JsonProperty
    public boolean canVote() {
        return leader || STANDBY_REASON.equals(unavailableReason);
    }
}
