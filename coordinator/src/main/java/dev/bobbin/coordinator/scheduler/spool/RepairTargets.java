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

    private static final class CopyQueue {
        final Map<AttemptId, Long> sizesBytes = new HashMap<>();

        /** The copies that were given to another target, and that this one may still finish first. */
        final Set<AttemptId> overdueObjectIds = new HashSet<>();

        long lastProgressMillis;
        long avoidedUntilMillis = Long.MIN_VALUE;
    }

    private final LeaderContext context;
    private final Map<RemoteSpoolNode, CopyQueue> queues = new HashMap<>();

    RepairTargets(LeaderContext context) {
        this.context = context;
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
            queue.lastProgressMillis = context.getMillis();
        }
        queue.sizesBytes.put(object.attemptId(), object.sizeBytes());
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
        return objectIds;
    }

    private boolean isOverdue(CopyQueue queue) {
        long totalBytes =
                queue.sizesBytes.values().stream().mapToLong(Long::longValue).sum();
        return context.getMillis() - queue.lastProgressMillis
                >= BASE_TIMEOUT_MILLIS + totalBytes / MIN_BYTES_PER_MILLISECOND;
    }

    private CopyQueue getQueue(RemoteSpoolNode target) {
        return queues.computeIfAbsent(target, _ -> new CopyQueue());
    }
}
