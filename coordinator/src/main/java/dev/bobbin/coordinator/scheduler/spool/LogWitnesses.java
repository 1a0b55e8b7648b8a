package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.spool.LogPosition;
import dev.bobbin.spool.SpoolControlMessage.SaveLogPosition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Delays an effect that cannot be undone until a spool node has synced the log sequence.
 * {@link LogLossDetector} then detects the loss of the entries behind that effect, even if all nodes stop at once.
 */
public final class LogWitnesses {
    private static final int WITNESS_COUNT = 3;

    /** The entries are committed, so a spool that does not answer must not stop the cluster. */
    private static final long SAVE_TIMEOUT_MILLIS = 1000;

    private record Waiter(long sequence, QueryId queryId, Runnable action) {}

    private final LeaderContext context;
    private final SpoolNodes nodes;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private final LogLossDetector detector;
    private long requestedSequence;
    private long releasedSequence;

    LogWitnesses(LeaderContext context, SpoolNodes nodes, LogLossDetector detector) {
        this.context = context;
        this.nodes = nodes;
        this.detector = detector;
    }

    /** Runs {@code action} once the present sequence is saved, at the timeout, or at once if no spool node works. */
    public void runWhenSaved(QueryId queryId, Runnable action) {
        long sequence = context.getState().getSequence();
        if (sequence <= releasedSequence) {
            action.run();
            return;
        }
        if (sequence > requestedSequence) {
            List<RemoteSpoolNode> witnesses = nodes.getAll().stream()
                    .filter(node -> node.isReachable() && !node.isDiskStalled())
                    .limit(WITNESS_COUNT)
                    .toList();
            if (witnesses.isEmpty()) {
                action.run();
                return;
            }
            context.schedule(SAVE_TIMEOUT_MILLIS, () -> releaseWaiters(sequence));
            requestedSequence = sequence;
            for (RemoteSpoolNode witness : witnesses) {
                detector.publishSequence(witness);
                witness.send(new SaveLogPosition(context.getTerm()));
            }
        }
        waiters.add(new Waiter(sequence, queryId, action));
    }

    void onPositionSaved(LogPosition position) {
        if (position.logId() == context.getState().getLogId() && position.term() == context.getTerm()) {
            releaseWaiters(position.sequence());
        }
    }

    private void releaseWaiters(long sequence) {
        releasedSequence = Math.max(releasedSequence, sequence);
        while (!waiters.isEmpty() && waiters.element().sequence() <= releasedSequence) {
            Waiter waiter = waiters.remove();
            context.runForQuery(waiter.queryId(), waiter.action());
        }
    }
}
