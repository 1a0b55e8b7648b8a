package dev.bobbin.coordinator.scheduler.spool;

import dev.bobbin.control.WorkerControlMessage.LogSequenceRecorded;
import dev.bobbin.control.WorkerControlMessage.RecordLogSequence;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.scheduler.worker.RemoteWorker;
import dev.bobbin.coordinator.scheduler.worker.WorkerPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Replaces the spool nodes as witnesses of the log while none can sync in time. A worker keeps the sequence only in its memory. */
final class WorkerWitnesses {
    private static final int WITNESS_COUNT = 3;
    /** The entries are committed, so silent workers must not stop the cluster. */
    private static final long TIMEOUT_MILLIS = 1000;

    private record Waiter(long sequence, Runnable action) {}

    private final LeaderContext context;
    private final WorkerPool workers;
    private final LogLossDetector detector;
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    WorkerWitnesses(LeaderContext context, WorkerPool workers, LogLossDetector detector) {
        this.detector = detector;
        this.context = context;
        this.workers = workers;
    }

    /** Runs {@code action} once a worker has the present sequence, or none answers. */
    void runWhenRecorded(Runnable action) {
        long sequence = context.getState().getSequence();
        waiters.add(new Waiter(sequence, action));
        List<RemoteWorker> witnesses = workers.getAll().stream()
                .filter(worker -> !worker.isSuspected())
                .limit(WITNESS_COUNT)
                .toList();
        if (witnesses.isEmpty() || detector.hasDisagreeingPeer()) {
            releaseWaiters(sequence);
            return;
        }
        witnesses.forEach(worker -> worker.send(new RecordLogSequence(context.getTerm(), sequence)));
        context.schedule(TIMEOUT_MILLIS, () -> releaseWaiters(sequence));
    }

    void onRecorded(LogSequenceRecorded recorded) {
        if (recorded.logId() == context.getState().getLogId() && recorded.term() == context.getTerm()) {
            releaseWaiters(recorded.sequence());
        }
    }

    private void releaseWaiters(long sequence) {
        while (!waiters.isEmpty() && waiters.element().sequence() <= sequence) {
            waiters.remove().action().run();
        }
    }
}
