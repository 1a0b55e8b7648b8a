package dev.bobbin.coordinator.scheduler.worker;

import dev.bobbin.control.AttemptProgress;
import dev.bobbin.control.WorkerControlMessage.AttemptResult;
import dev.bobbin.control.WorkerControlMessage.Register;
import dev.bobbin.core.id.AttemptId;
import java.util.Set;

/** Receives what workers report about their attempts, and the changes of their liveness. */
public interface WorkerListener {
    void onRegistered(RemoteWorker worker, Register register);

    void onProgress(RemoteWorker worker, AttemptProgress progress);

    /** The attempt is still queued, and has waited too long for shared memory. This is repeated with each heartbeat. */
    void onBlocked(RemoteWorker worker, AttemptId attemptId);

    void onWriteRefused(RemoteWorker worker, AttemptId attemptId, long writtenBytes);

    void onResult(RemoteWorker worker, AttemptResult result);

    /** The worker has sent nothing for {@code scheduler.suspicion-timeout}. Its attempts may still succeed. */
    void onSuspected(RemoteWorker worker);

    /** The worker stops after {@code stopDelayMillis}. This is repeated with each of its heartbeats. */
    void onStopping(RemoteWorker worker, long stopDelayMillis);

    /**
     * The worker's connection has closed or was replaced.
     *
     * @param survivingIds the attempts that the worker has reported again on a new connection
     * @param countsAsFailure false if the stop was announced, or if most workers are unresponsive, so that the cause may be the
     *     leader's own network
     */
    void onLost(RemoteWorker worker, Set<AttemptId> survivingIds, boolean countsAsFailure);
}
