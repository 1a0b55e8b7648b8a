package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Transfers the leadership to a standby that reaches far more of the cluster. When the nodes are down no standby
 * does, so the leader stays and its deadlines run.
 */
final class ConnectivityMonitor {
    private final LeaderContext context;
    private final ReplicatedLog log;
    private final Supplier<Connectivity> connectivity;
    /** Whether the last check has found a much better standby. The log's thread sets it. */
    private AtomicBoolean foundStandby = new AtomicBoolean();

    ConnectivityMonitor(LeaderContext context, ReplicatedLog log, Supplier<Connectivity> connectivity) {
        this.context = context;
        this.log = log;
        this.connectivity = connectivity;
    }

    /** The first leader of a cluster waits for one interval, since the nodes are still starting. */
    void startChecks() {
        if (context.getState().getKnownWorkers().isEmpty()) {
            scheduleCheck();
        } else {
            checkConnectivity();
        }
    }

    private void scheduleCheck() {
        context.schedule(context.getSettings().suspicionTimeoutMillis(), this::checkConnectivity);
    }

    /** Repeats at each suspicion timeout. Two checks in a row must find a better standby, since a node that returns may reach that one first. */
    private void checkConnectivity() {
        scheduleCheck();
        Connectivity own = connectivity.get();
        boolean degraded = 2 * own.getUsableWorkerCount()
                        <= context.getState().getKnownWorkers().size()
                || !own.canReadAllObjects()
                || own.gatewayContact() == Connectivity.GatewayContact.NONE;
        boolean foundBefore = foundStandby.get();
        AtomicBoolean found = new AtomicBoolean();
        foundStandby = found;
        if (degraded) {
            log.handOverIf(peer -> {
                if (!peer.isMuchBetterThan(own)) {
                    return false;
                }
                found.set(true);
                return foundBefore;
            });
        }
    }
}
