package dev.bobbin.coordinator.scheduler.worker;

import dev.bobbin.control.AttemptProgress;
import dev.bobbin.control.CacheUsage;
import dev.bobbin.control.WorkerControlMessage;
import dev.bobbin.control.WorkerControlMessage.AttemptResult;
import dev.bobbin.control.WorkerControlMessage.Heartbeat;
import dev.bobbin.control.WorkerControlMessage.Register;
import dev.bobbin.control.WorkerControlMessage.Report;
import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.LogRecord.WorkerForgotten;
import dev.bobbin.coordinator.state.LogRecord.WorkerJoined;
import dev.bobbin.coordinator.state.LogRecord.WorkerLeft;
import dev.bobbin.core.id.AttemptId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers workers, detects their loss, and passes their reports to a {@link WorkerListener}. */
public final class WorkerMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerMonitor.class);
    /** A new leader waits at most this part of the suspicion timeout for the known workers to report their attempts. */
    private static final double ADOPTION_TIMEOUT_FRACTION = 0.75;
    /** Fewer unresponsive workers than this are no evidence that the leader is isolated. */
    private static final int MIN_SELF_SUSPICION_WORKER_COUNT = 3;
    /** A leader that has suspected itself for this many suspicion timeouts steps down. */
    private static final int STEP_DOWN_TIMEOUT_FACTOR = 2;
    /** A lost worker counts toward the size of the cluster for this long. A failover restarts the time. */
    private static final long FORGET_TIMEOUT_MILLIS = 15 * 60_000;

    private final LeaderContext context;

    private final WorkerPool workers;
    private final WorkerListener listener;
    private final Set<String> awaitedWorkerIds;
    private final Map<String, Long> absentSinceMillis = new HashMap<>();
    /** The node ID of each open connection that a later registration has replaced. */
    private final Map<Peer<WorkerControlMessage>, String> replacedPeers = new LinkedHashMap<>();

    /** From the last heartbeat of each registered worker, by its ID. */
    private final Map<String, Optional<CacheUsage>> cacheUsages = new HashMap<>();

    private long lastMajorityMillis;

    public WorkerMonitor(LeaderContext context, WorkerPool workers, WorkerListener listener) {
        this.context = context;
        this.workers = workers;
        this.listener = listener;
        this.awaitedWorkerIds = new LinkedHashSet<>(context.getState().getWorkerIds());
        this.lastMajorityMillis = context.getMillis();
        context.getState().getKnownWorkers().keySet().forEach(this::scheduleWorkerExpiry);
        context.schedule(
                (long) (ADOPTION_TIMEOUT_FRACTION * context.getSettings().suspicionTimeoutMillis()), () -> {
                    awaitedWorkerIds.forEach(nodeId -> context.getLog().appendDeferred(new WorkerLeft(nodeId)));
                    awaitedWorkerIds.clear();
                    context.requestPass();
                });
    }

    public boolean isAdopting() {
        return !awaitedWorkerIds.isEmpty();
    }

    public boolean hasAllCacheUsages() {
        return !isAdopting()
                && workers.getAll().stream()
                        .allMatch(worker -> worker.isSuspected() || cacheUsages.containsKey(worker.getId()));
    }

    /** Returns the reclaimable bytes of the data caches by {@link CacheUsage#mount}. A suspected worker may never release any. */
    public Map<String, Long> sumCacheBytes() {
        return workers.getAll().stream()
                .filter(worker -> !worker.isSuspected())
                .flatMap(worker -> cacheUsages.getOrDefault(worker.getId(), Optional.empty()).stream())
                .collect(Collectors.toMap(CacheUsage::mount, CacheUsage::reclaimableBytes, Long::sum));
    }

    public void onReport(Peer<WorkerControlMessage> peer, Report report) {
        if (report instanceof Register register && register.term() == context.getTerm()) {
            registerWorker(peer, register);
        } else {
            workers.find(peer).ifPresent(worker -> onReport(worker, report));
        }
    }

    public void onDisconnect(Peer<WorkerControlMessage> peer) {
        replacedPeers.remove(peer);
        workers.find(peer).ifPresent(worker -> {
            LOG.info("Worker {} disconnected with {} attempts", worker.getId(), worker.getAttemptCount());
            removeWorker(worker, Set.of());
            context.getLog().appendDeferred(new WorkerLeft(worker.getId()));
            scheduleWorkerExpiry(worker.getId());
            // The registration of a dead process can arrive after that of its successor, which must then register
            // again.
            replacedPeers.forEach((replaced, nodeId) -> {
                if (nodeId.equals(worker.getId())) {
                    replaced.send(new WorkerControlMessage.AnnounceLeader(
                            context.getTerm(), context.getState().getLogId()));
                }
            });
        });
    }

    /** Called after a pause of this process, during which it could not receive heartbeats. */
    public void restartTimers() {
        workers.getAll().forEach(worker -> worker.recordHeartbeat(context.getMillis()));
        lastMajorityMillis = context.getMillis();
    }

    /**
     * Suspects the workers whose heartbeats have timed out. If most time out together, the cause may be the leader's own
     * network, so none is suspected.
     *
     * @return false if the leader should step down, in case another coordinator can reach the workers
     */
    public boolean checkLiveness() {
        long nowMillis = context.getMillis();
        long timeoutMillis = context.getSettings().suspicionTimeoutMillis();
        if (!isMajorityUnresponsive()) {
            lastMajorityMillis = nowMillis;
            List.copyOf(workers.getAll()).stream()
                    .filter(worker ->
                            !worker.isSuspected() && nowMillis - worker.getLastHeartbeatMillis() >= timeoutMillis)
                    .forEach(this::suspectWorker);
        }
        return nowMillis - lastMajorityMillis < STEP_DOWN_TIMEOUT_FACTOR * timeoutMillis;
    }

    /** Counts from half the timeout on, since the last heartbeats of workers that were cut off together differ. */
    private boolean isMajorityUnresponsive() {
        long limitMillis = context.getMillis() - context.getSettings().suspicionTimeoutMillis() / 2;
        long unresponsiveCount = workers.getAll().stream()
                .filter(worker -> !worker.isSuspected() && worker.getLastHeartbeatMillis() <= limitMillis)
                .count();
        return unresponsiveCount >= MIN_SELF_SUSPICION_WORKER_COUNT
                && 2 * unresponsiveCount > workers.getAll().size();
    }

    private void onReport(RemoteWorker worker, Report report) {
        worker.recordHeartbeat(context.getMillis());
        if (worker.isSuspected()) {
            LOG.info("Worker {} responds again", worker.getId());
            workers.updateWorker(worker, () -> worker.enterPhase(RemoteWorker.Phase.RESPONSIVE));
        }
        switch (report) {
            case Heartbeat heartbeat -> {
                heartbeat.attempts().forEach(progress -> listener.onProgress(worker, progress));
                heartbeat.blockedAttemptIds().forEach(attemptId -> listener.onBlocked(worker, attemptId));
                worker.setFreeDiskBytes(heartbeat.freeDiskBytes());
                cacheUsages.put(worker.getId(), Optional.ofNullable(heartbeat.cache()));
                worker.recordUptime(heartbeat.uptimeMillis(), context.getMillis());
                if (heartbeat.stopDelayMillis() != null) {
                    workers.updateWorker(worker, worker::markShuttingDown);
                    listener.onStopping(worker, heartbeat.stopDelayMillis());
                }
            }
            case WorkerControlMessage.AttemptProgressed(AttemptProgress progress) ->
                listener.onProgress(worker, progress);
            case WorkerControlMessage.WriteRefused(AttemptId attemptId, long writtenBytes) ->
                listener.onWriteRefused(worker, attemptId, writtenBytes);
            case AttemptResult result -> listener.onResult(worker, result);
            case Register _, WorkerControlMessage.LogSequenceRecorded _ -> {}
        }
    }

    private void registerWorker(Peer<WorkerControlMessage> peer, Register register) {
        if (!workers.isKnown(register.worker().nodeId())) {
            forgetReplacedWorker();
        }
        Set<AttemptId> reportedIds = new HashSet<>();
        register.attempts().forEach(progress -> reportedIds.add(progress.attemptId()));
        register.results().forEach(result -> reportedIds.add(result.attemptId()));
        workers.find(register.worker().nodeId()).ifPresent(previous -> {
            replacedPeers.put(previous.getPeer(), previous.getId());
            removeWorker(previous, reportedIds);
        });
        replacedPeers.remove(peer);

        RemoteWorker worker = new RemoteWorker(register.worker(), peer, context.getMillis());
        LOG.info("Worker {} registered with {} attempts", worker.getId(), reportedIds.size());
        workers.add(worker);
        awaitedWorkerIds.remove(worker.getId());
        absentSinceMillis.remove(worker.getId());
        context.getLog().append(new WorkerJoined(worker.getInfo()));
        listener.onRegistered(worker, register);
    }

    /** A new worker replaces the one that was lost first, so that replacements under new IDs do not add to the planning width. */
    private void forgetReplacedWorker() {
        absentSinceMillis.entrySet().stream()
                .filter(absence -> !awaitedWorkerIds.contains(absence.getKey()))
                .min(Map.Entry.<String, Long>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .ifPresent(nodeId -> {
                    absentSinceMillis.remove(nodeId);
                    context.getLog().append(new WorkerForgotten(nodeId));
                });
    }

    private void scheduleWorkerExpiry(String nodeId) {
        long sinceMillis = context.getMillis();
        absentSinceMillis.put(nodeId, sinceMillis);
        context.schedule(FORGET_TIMEOUT_MILLIS, () -> {
            if (absentSinceMillis.remove(nodeId, sinceMillis)) {
                context.getLog().appendDeferred(new WorkerForgotten(nodeId));
            }
        });
    }

    private void suspectWorker(RemoteWorker worker) {
        LOG.warn("Worker {} is silent; duplicating its {} attempts", worker.getId(), worker.getAttemptCount());
        workers.updateWorker(worker, () -> worker.enterPhase(RemoteWorker.Phase.SUSPECTED));
        listener.onSuspected(worker);
    }

    private void removeWorker(RemoteWorker worker, Set<AttemptId> survivingIds) {
        cacheUsages.remove(worker.getId());
        boolean countsAsFailure = !workers.isDraining(worker) && !isMajorityUnresponsive();
        workers.remove(worker);
        listener.onLost(worker, survivingIds, countsAsFailure);
    }
}
