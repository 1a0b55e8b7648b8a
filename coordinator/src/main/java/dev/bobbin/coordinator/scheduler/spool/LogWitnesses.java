package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.spool.LogPosition;
import dev.bobbin.spool.SpoolControlMessage.SaveLogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Delays an effect that cannot be undone until a spool node has synced the log sequence.
 * {@link LogLossDetector} then detects the loss of the entries behind that effect, even if all nodes stop at once.
 * If no spool node can do that, it waits for {@link WorkerWitnesses}.
 */
public final class LogWitnesses {
    private static final int WITNESS_COUNT = 3;

    /** After this long without an answer, all working nodes are asked. */
    private static final long RETRY_INTERVAL_MILLIS = 500;
    /** A node that has not answered for this long is not awaited until it answers. It exceeds the default {@code spool.disk-stall-timeout}. */
    private static final long SAVE_TIMEOUT_MILLIS = 30_000;

    /** While a save takes longer, registrations do not wait for it. */
    private static final long SLOW_SAVE_MILLIS = 1000;

    private record Waiter(long sequence, long index, long startMillis, QueryId queryId, Runnable action) {}

    private final LeaderContext context;
    private final SpoolNodes nodes;
    private final Queue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::sequence).thenComparingLong(Waiter::index));
    private final LogLossDetector detector;
    private final WorkerWitnesses workerWitnesses;
    /** The time of each node's first repeated request since its last answer. */
    private final Map<RemoteSpoolNode, Long> unansweredSinceMillis = new HashMap<>();

    /** The sequence at the first request for the outcome of each ended query. */
    private final Map<QueryId, Long> outcomeSequences = new HashMap<>();

    private long waiterCount;
    private long lastWaitMillis;
    private long nextRetryMillis;
    private long requestedSequence;
    private long releasedSequence;

    LogWitnesses(LeaderContext context, SpoolNodes nodes, LogLossDetector detector, WorkerWitnesses workerWitnesses) {
        this.context = context;
        this.nodes = nodes;
        this.detector = detector;
        this.workerWitnesses = workerWitnesses;
    }

    /** Runs {@code action} once the present sequence is saved, or no spool node can save it. */
    public void runWhenSaved(QueryId queryId, Runnable action) {
        runWhenSaved(context.getState().getSequence(), queryId, action);
    }

    private void runWhenSaved(long sequence, QueryId queryId, Runnable action) {
        if (sequence <= releasedSequence) {
            action.run();
            return;
        }
        waiters.add(new Waiter(sequence, waiterCount++, context.getMillis(), queryId, action));
        if (sequence > requestedSequence) {
            streamWorkingNodes().limit(WITNESS_COUNT).forEach(this::requestSave);
        }
    }

    /** For an ended query. A request that is repeated after a timeout waits for the same save as the first one. */
    public void runWhenOutcomeSaved(QueryId queryId, Runnable action) {
        long sequence = outcomeSequences.computeIfAbsent(
                queryId, _ -> context.getState().getSequence());
        runWhenSaved(sequence, queryId, action);
    }

    /**
     * Waits only for a worker while saves are slow, since a gateway registers its queued statements serially, and anew after a timeout. The
     * query's commit, failure and pages have witnesses of their own.
     */
    public void runWhenRegistrationSaved(QueryId queryId, Runnable action) {
        if (Math.max(lastWaitMillis, getCurrentWaitMillis()) > SLOW_SAVE_MILLIS) {
            // This waiter measures whether saves are still slow.
            runWhenSaved(queryId, () -> {});
            workerWitnesses.runWhenRecorded(() -> context.runForQuery(queryId, action));
        } else {
            runWhenSaved(queryId, action);
        }
    }

    public void removeQuery(QueryId queryId) {
        outcomeSequences.remove(queryId);
    }

    private long getCurrentWaitMillis() {
        return waiters.isEmpty() ? 0 : context.getMillis() - waiters.element().startMillis();
    }

    /** Called periodically. The entries are committed, so a spool without a working node must not stop the cluster. */
    void checkWaiters() {
        if (waiters.isEmpty()) {
            delayRetry();
        } else if (nodes.getAll().stream().noneMatch(this::canSave)) {
            long sequence = context.getState().getSequence();
            workerWitnesses.runWhenRecorded(() -> releaseWaiters(sequence));
        } else if (context.getMillis() >= nextRetryMillis || waiters.element().sequence() > requestedSequence) {
            delayRetry();
            streamWorkingNodes().forEach(node -> {
                unansweredSinceMillis.putIfAbsent(node, context.getMillis());
                requestSave(node);
            });
        }
    }

    private void delayRetry() {
        nextRetryMillis = context.getMillis() + RETRY_INTERVAL_MILLIS;
    }

    private Stream<RemoteSpoolNode> streamWorkingNodes() {
        return nodes.getAll().stream().filter(node -> node.isReachable() && !node.isDiskStalled());
    }

    private void requestSave(RemoteSpoolNode node) {
        requestedSequence = context.getState().getSequence();
        detector.publishSequence(node);
        node.send(new SaveLogPosition(context.getTerm()));
    }

    /** A node gets the suspicion timeout to connect, as it must after each election. */
    private boolean canSave(RemoteSpoolNode node) {
        if (!node.isReachable()) {
            return !nodes.isAbsentFor(node, context.getSettings().suspicionTimeoutMillis());
        }
        long sinceMillis = unansweredSinceMillis.getOrDefault(node, context.getMillis());
        return !node.isDiskStalled() && context.getMillis() - sinceMillis < SAVE_TIMEOUT_MILLIS;
    }

    /** Called when the node or its disk may have returned, since earlier requests can be lost. */
    void restartTimer(RemoteSpoolNode node) {
        unansweredSinceMillis.remove(node);
    }

    void onPositionSaved(RemoteSpoolNode node, LogPosition position) {
        restartTimer(node);
        if (position.logId() == context.getState().getLogId() && position.term() == context.getTerm()) {
            delayRetry();
            releaseWaiters(position.sequence());
        }
    }

    private void releaseWaiters(long sequence) {
        releasedSequence = Math.max(releasedSequence, sequence);
        long waitMillis = getCurrentWaitMillis();
        while (!waiters.isEmpty() && waiters.element().sequence() <= releasedSequence) {
            lastWaitMillis = waitMillis;
            Waiter waiter = waiters.remove();
            context.runForQuery(waiter.queryId(), waiter.action());
        }
    }
}
