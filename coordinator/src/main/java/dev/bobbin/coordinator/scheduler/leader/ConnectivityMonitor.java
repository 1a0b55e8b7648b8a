package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.scheduler.ReplicatedLog;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import java.util.function.Supplier;

/**
 * Transfers the leadership to a standby that reaches far more of the cluster. When the nodes are down no standby
 * does, so the leader stays and its deadlines run.
 */
final class ConnectivityMonitor {
    private final LeaderContext context;
    private final ReplicatedLog log;
    private final Supplier<Connectivity> connectivity;
    private boolean wasDegraded;

    ConnectivityMonitor(LeaderContext context, ReplicatedLog log, Supplier<Connectivity> connectivity) {
        this.context = context;
        this.log = log;
        this.connectivity = connectivity;
    }

    /** Repeats at each suspicion timeout. Two checks in a row must agree, so that nodes have time to reconnect. */
    void checkConnectivity() {
        context.schedule(context.getSettings().suspicionTimeoutMillis(), this::checkConnectivity);
        Connectivity own = connectivity.get();
        boolean degraded = 2 * own.getUsableWorkerCount()
                        <= context.getState().getKnownWorkers().size()
                || !own.canReadAllObjects()
                || own.gatewayContact() == Connectivity.GatewayContact.NONE;
        if (degraded && wasDegraded) {
            log.handOverIf(peer -> peer.isMuchBetterThan(own));
        }
        wasDegraded = degraded;
    }
}
