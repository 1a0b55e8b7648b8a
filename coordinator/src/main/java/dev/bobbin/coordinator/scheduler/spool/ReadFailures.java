package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds the objects that workers cannot read although a node of theirs sends healthy heartbeats. */
final class ReadFailures {
    /** One worker's failures may be caused by its own network. */
    private static final int MIN_WORKER_COUNT = 2;

    private record Outage(long startMillis, long lastFailureMillis, Set<String> workerIds) {}

    private final LeaderContext context;
    private final Map<AttemptId, Outage> outages = new HashMap<>();
    private final Set<AttemptId> unreadableObjectIds = new HashSet<>();

    ReadFailures(LeaderContext context) {
        this.context = context;
    }

    /** @param startMillis when the reader last made progress, since a read that hangs fails only after its timeouts */
    void recordFailure(AttemptId objectId, String workerId, long startMillis) {
        Outage previous = outages.get(objectId);
        Outage outage = previous == null
                        || startMillis - previous.lastFailureMillis()
                                >= context.getSettings().unavailableTimeoutMillis()
                ? new Outage(startMillis, context.getMillis(), new HashSet<>())
                : new Outage(previous.startMillis(), context.getMillis(), previous.workerIds());
        outage.workerIds().add(workerId);
        outages.put(objectId, outage);
        if (outage.lastFailureMillis() - outage.startMillis()
                        >= context.getSettings().objectLossTimeoutMillis()
                && outage.workerIds().size()
                        >= Math.min(
                                MIN_WORKER_COUNT,
                                context.getState().getWorkerIds().size())) {
            unreadableObjectIds.add(objectId);
        }
    }

    boolean isUnreadable(AttemptId objectId) {
        return unreadableObjectIds.contains(objectId);
    }

    void removeQuery(QueryId queryId) {
        outages.keySet().removeIf(objectId -> objectId.taskId().queryId().equals(queryId));
        unreadableObjectIds.retainAll(outages.keySet());
    }
}
