package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Task;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.spool.SavedObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the objects that workers cannot read although a node of theirs sends healthy heartbeats. */
final class ReadFailures {
    /** One worker's failures may be caused by its own network. */
    private static final int MIN_WORKER_COUNT = 2;

    private record Outage(long startMillis, long lastFailureMillis, Set<String> workerIds) {}

    private final LeaderContext context;
    private final SpoolNodes nodes;
    private final Map<AttemptId, Outage> outages = new HashMap<>();

    /** By object, the timeout through which enough workers have failed to read it or another object on its nodes. */
    private final Map<AttemptId, Long> unreadableMillis = new HashMap<>();

    ReadFailures(LeaderContext context, SpoolNodes nodes) {
        this.context = context;
        this.nodes = nodes;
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
        long outageMillis = outage.lastFailureMillis() - outage.startMillis();
        if (outageMillis >= getTimeoutMillis(objectId)
                && !isUnreadable(objectId)
                && outage.workerIds().size()
                        >= Math.min(
                                MIN_WORKER_COUNT,
                                context.getState().getWorkerIds().size())) {
            context.getState().findWinner(objectId).ifPresent(this::markUnreadable);
        }
    }

    /** Includes the query's other objects that depend on the same nodes, since finding each by itself would take a timeout. */
    private void markUnreadable(SavedObject object) {
        long timeoutMillis = getTimeoutMillis(object.attemptId());
        context.getState().findQuery(object.attemptId().taskId().queryId()).stream()
                .flatMap(query -> query.getStages().stream())
                .flatMap(stage -> stage.getWinners().stream())
                .filter(other -> other.replicas().stream()
                        .allMatch(replica -> object.replicas().contains(replica)
                                || !nodes.getNode(replica).isReadable()))
                .forEach(other -> {
                    unreadableMillis.merge(other.attemptId(), timeoutMillis, Math::max);
                    // The failures may be from separate short outages, so they justify no second recomputation.
                    outages.remove(other.attemptId());
                });
    }

    boolean isUnreadable(AttemptId objectId) {
        Long outageMillis = unreadableMillis.get(objectId);
        return outageMillis != null && outageMillis >= getTimeoutMillis(objectId);
    }

    /** A second failed recomputation fails the query, so the object is then awaited as long as an absent one. */
    private long getTimeoutMillis(AttemptId objectId) {
        boolean recomputationFailed = context.getState()
                .findQuery(objectId.taskId().queryId())
                .flatMap(query -> query.findTask(objectId.taskId()))
                .filter(Task::recomputationFailed)
                .isPresent();
        return Math.max(
                context.getSettings().objectLossTimeoutMillis(),
                recomputationFailed ? AbsentObjects.getReturnTimeoutMillis(context) : 0);
    }

    void removeQuery(QueryId queryId) {
        Predicate<AttemptId> isOfQuery = objectId -> objectId.taskId().queryId().equals(queryId);
        outages.keySet().removeIf(isOfQuery);
        unreadableMillis.keySet().removeIf(isOfQuery);
    }
}
