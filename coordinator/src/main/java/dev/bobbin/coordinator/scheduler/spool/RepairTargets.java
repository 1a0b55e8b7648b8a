package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.spool.SavedObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The unfinished copies of each node, by which it is judged as a target of repairs. */
final class RepairTargets {
    /** Bounds the queue of a target, which itself limits its rate to {@code spool.repair-rate}. */
    private static final int MAX_COPIES_PER_NODE = 16;
    /** A target must finish some copy within this time, plus that of all its copies at {@code MIN_BYTES_PER_MILLISECOND}. */
    private static final long BASE_TIMEOUT_MILLIS = 30_000;

    private static final long MIN_BYTES_PER_MILLISECOND = 5_000;

    /** These replace the two above for a queue with an urgent copy, if another target is idle or faster. */
    private static final long URGENT_BASE_TIMEOUT_MILLIS = 3000;

    private static final long URGENT_MIN_BYTES_PER_MILLISECOND = 100_000;

    private static final class CopyQueue {
        final Map<AttemptId, Long> sizesBytes = new HashMap<>();

        /** The copies that were given to another target, and that this one may still finish first. */
        final Set<AttemptId> overdueObjectIds = new HashSet<>();

        boolean urgent;
        long lastProgressMillis;
        long avoidedUntilMillis = Long.MIN_VALUE;
    }

    private final LeaderContext context;
    private final SpoolNodes nodes;
    private final Map<RemoteSpoolNode, CopyQueue> queues = new HashMap<>();

    RepairTargets(LeaderContext context, SpoolNodes nodes) {
        this.context = context;
        this.nodes = nodes;
    }

    boolean isFull(RemoteSpoolNode target) {
        return getQueue(target).sizesBytes.size() >= MAX_COPIES_PER_NODE;
    }

    /** Returns whether a copy to the node has failed or timed out within {@code scheduler.quarantine-time}. */
    boolean isAvoided(RemoteSpoolNode target) {
        return context.getMillis() < getQueue(target).avoidedUntilMillis;
    }

    void addCopy(RemoteSpoolNode target, SavedObject object) {
        CopyQueue queue = getQueue(target);
        if (queue.sizesBytes.isEmpty()) {
            queue.urgent = false;
            queue.lastProgressMillis = context.getMillis();
        }
        queue.sizesBytes.put(object.attemptId(), object.sizeBytes());
    }

    /** Shortens the target's timeout until its queue is empty. */
    void markUrgent(RemoteSpoolNode target) {
        getQueue(target).urgent = true;
    }

    void removeCopy(RemoteSpoolNode target, AttemptId objectId) {
        CopyQueue queue = getQueue(target);
        queue.sizesBytes.remove(objectId);
        queue.lastProgressMillis = context.getMillis();
    }

    boolean hasOverdueCopy(RemoteSpoolNode target, AttemptId objectId) {
        return getQueue(target).overdueObjectIds.contains(objectId);
    }

    /** Returns whether the copy was overdue. */
    boolean removeOverdueCopy(RemoteSpoolNode target, AttemptId objectId) {
        return getQueue(target).overdueObjectIds.remove(objectId);
    }

    void recordFailure(RemoteSpoolNode target) {
        getQueue(target).avoidedUntilMillis =
                context.getMillis() + context.getSettings().quarantineMillis();
    }

    /** Removes the copies of the targets that are unreachable, stalled or overdue, and returns their objects. */
    Set<AttemptId> removeStalledCopies() {
        Set<AttemptId> objectIds = new HashSet<>();
        queues.forEach((target, queue) -> {
            boolean overdue = !queue.sizesBytes.isEmpty() && isOverdue(queue);
            if (overdue) {
                recordFailure(target);
                queue.overdueObjectIds.addAll(queue.sizesBytes.keySet());
            }
            boolean unavailable = !target.isReachable() || target.isDiskStalled();
            queue.overdueObjectIds.removeIf(objectId ->
                    unavailable || context.getState().findWinner(objectId).isEmpty());
            if (overdue || unavailable) {
                objectIds.addAll(queue.sizesBytes.keySet());
                queue.sizesBytes.clear();
            }
        });
        queues.keySet().removeIf(target -> nodes.find(target.getId()).isEmpty());
        return objectIds;
    }

    private boolean isOverdue(CopyQueue queue) {
        long totalBytes =
                queue.sizesBytes.values().stream().mapToLong(Long::longValue).sum();
        long urgentDeadlineMillis =
                queue.lastProgressMillis + URGENT_BASE_TIMEOUT_MILLIS + totalBytes / URGENT_MIN_BYTES_PER_MILLISECOND;
        return context.getMillis() - queue.lastProgressMillis
                        >= BASE_TIMEOUT_MILLIS + totalBytes / MIN_BYTES_PER_MILLISECOND
                || (queue.urgent
                        && context.getMillis() >= urgentDeadlineMillis
                        && hasFasterTarget(urgentDeadlineMillis));
    }

    /** Returns whether a node that is not avoided is idle, or has made progress since {@code startMillis}. */
    private boolean hasFasterTarget(long startMillis) {
        return nodes.getWritable().stream()
                .map(node -> queues.getOrDefault(node, new CopyQueue()))
                .anyMatch(queue -> context.getMillis() >= queue.avoidedUntilMillis
                        && (queue.sizesBytes.isEmpty() || queue.lastProgressMillis >= startMillis));
    }

    private CopyQueue getQueue(RemoteSpoolNode target) {
        return queues.computeIfAbsent(target, _ -> new CopyQueue());
    }
}
