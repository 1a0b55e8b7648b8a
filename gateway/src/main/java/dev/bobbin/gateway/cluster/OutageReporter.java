package dev.bobbin.gateway.cluster;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Tells a leader of the client requests that gateways have answered in its place. Nothing is stored: a gateway reports its own answers
 * by query. The leader presumes a request for every query after an outage that was long enough for another gateway's answers, and after
 * this gateway's start for those of its predecessor.
 */
final class OutageReporter {
    /** Below the default of {@code gateway.hold-time}, after which a gateway first answers a request itself. */
    private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(6);

    private static final int MAX_HELD_REQUEST_COUNT = 1000;

    private record HeldRequest(QueryId queryId, HttpFields ownerHeaders) {}

    private final LeaderClient leader;
    private final Set<HeldRequest> heldRequests = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean unreported = new AtomicBoolean(true);

    OutageReporter(LeaderClient leader) {
        this.leader = leader;
    }

    void recordHeldRequest(QueryId queryId, HttpFields ownerHeaders) {
        if (heldRequests.size() < MAX_HELD_REQUEST_COUNT) {
            heldRequests.add(new HeldRequest(queryId, ownerHeaders.asImmutable()));
        } else {
            unreported.set(true);
        }
    }

    void reportOutage() throws InterruptedException {
        if (leader.getOutageDuration().compareTo(MIN_OUTAGE_DURATION) > 0) {
            unreported.set(true);
        }
        if (unreported.getAndSet(false) && !sendHeartbeat(CoordinatorPaths.CLIENT_HEARTBEAT, HttpFields.EMPTY)) {
            unreported.set(true);
        }
        for (HeldRequest request : List.copyOf(heldRequests)) {
            heldRequests.remove(request);
            if (!sendHeartbeat(
                    CoordinatorPaths.QUERIES + "/" + request.queryId() + "/heartbeat", request.ownerHeaders())) {
                heldRequests.add(request);
                return;
            }
        }
    }

    /** Returns whether the leader has answered. */
    private boolean sendHeartbeat(String path, HttpFields headers) throws InterruptedException {
        return leader.sendOnce(new OutgoingRequest("POST", path, headers, ""), Deadline.after(Duration.ZERO))
                .filter(reply -> !HttpStatus.isServerError(reply.status()))
                .isPresent();
    }
}
