package dev.bobbin.coordinator.scheduler;

import dev.bobbin.coordinator.state.ClusterState;

/**
 * The nodes that are connected to one coordinator. Every node connects to all three, so the counts are comparable.
 *
 * @param spoolNodeCount excludes those of {@code unreachableSpoolNodeCount}
 * @param unreachableSpoolNodeCount the spool nodes that send heartbeats, but do not answer this coordinator's requests
 */
public record Connectivity(
        int workerCount, int spoolNodeCount, int unreachableSpoolNodeCount, GatewayContact gatewayContact) {
    public enum GatewayContact {
        NONE,
        /** The gateway may just have started, and be about to reach the other coordinators too. */
        NEW,
        ESTABLISHED
    }

    /** Returns the number of workers that could run tasks under this coordinator. */
    public int getUsableWorkerCount() {
        return spoolNodeCount < ClusterState.REPLICA_COUNT ? 0 : workerCount;
    }

    /** Returns false if all replicas of an object may be unreachable. */
    public boolean canReadAllObjects() {
        return unreachableSpoolNodeCount < ClusterState.REPLICA_COUNT;
    }

    /** The criteria have a fixed order, so that no two coordinators hand over to each other in turn. */
    public boolean isMuchBetterThan(Connectivity other) {
        int usableCount = getUsableWorkerCount();
        int otherUsableCount = other.getUsableWorkerCount();
        if ((usableCount == 0) != (otherUsableCount == 0)) {
            return usableCount > 0;
        }
        if ((gatewayContact == GatewayContact.NONE) != (other.gatewayContact == GatewayContact.NONE)) {
            return gatewayContact == GatewayContact.ESTABLISHED;
        }
        return usableCount > 2 * otherUsableCount
                || (usableCount >= otherUsableCount
                        && spoolNodeCount > other.spoolNodeCount
                        && canReadAllObjects()
                        && !other.canReadAllObjects());
    }
}
