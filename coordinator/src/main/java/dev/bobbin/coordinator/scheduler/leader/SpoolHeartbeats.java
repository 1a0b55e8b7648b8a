package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.coordinator.scheduler.Peer;
import dev.bobbin.spool.SpoolControlMessage;
import dev.bobbin.spool.SpoolControlMessage.Heartbeat;
import dev.bobbin.spool.SpoolEndpoint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The last heartbeat of each spool node, so that a new leader need not wait for the next. After a power loss, a node's old connection
 * stays half open beside its new one, and may name an incarnation that no longer exists.
 */
final class SpoolHeartbeats {
    private record Received(Peer<SpoolControlMessage> peer, long connectionNumber, Heartbeat heartbeat, long millis) {}

    private final long suspicionTimeoutMillis;
    /** Numbers the open connections in the order of their first heartbeats. */
    private final Map<Peer<SpoolControlMessage>, Long> connectionNumbers = new HashMap<>();

    private final Map<String, Received> latestByNodeId = new LinkedHashMap<>();
    private long connectionCount;

    SpoolHeartbeats(long suspicionTimeoutMillis) {
        this.suspicionTimeoutMillis = suspicionTimeoutMillis;
    }

    /** Returns false, and ignores the heartbeat, if its node is active on a newer connection. */
    boolean recordHeartbeat(Peer<SpoolControlMessage> peer, Heartbeat heartbeat, long nowMillis) {
        long connectionNumber = connectionNumbers.computeIfAbsent(peer, _ -> connectionCount++);
        Received latest = latestByNodeId.get(heartbeat.endpoint().nodeId());
        if (latest != null
                && latest.connectionNumber() > connectionNumber
                && nowMillis - latest.millis() < suspicionTimeoutMillis) {
            return false;
        }
        latestByNodeId.put(heartbeat.endpoint().nodeId(), new Received(peer, connectionNumber, heartbeat, nowMillis));
        return true;
    }

    void removeConnection(Peer<SpoolControlMessage> peer) {
        connectionNumbers.remove(peer);
        latestByNodeId.values().removeIf(latest -> latest.peer().equals(peer));
    }

    int getNodeCount() {
        return latestByNodeId.size();
    }

    /** Skips a heartbeat that contradicts the registered endpoint, since it may be older than that registration. */
    void replayHeartbeats(
            Map<String, SpoolEndpoint> registeredNodes, BiConsumer<Peer<SpoolControlMessage>, Heartbeat> consumer) {
        latestByNodeId.forEach((nodeId, latest) -> {
            SpoolEndpoint endpoint = latest.heartbeat().endpoint();
            if (registeredNodes.getOrDefault(nodeId, endpoint).equals(endpoint)) {
                consumer.accept(latest.peer(), latest.heartbeat());
            }
        });
    }
}
