package dev.bobbin.gateway.cluster;

import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Makes a leader restart every client timeout once a gateway may have answered a client in its place. Nothing is stored: a gateway
 * reports its own answers, any outage that was long enough for another gateway's answers, and at its start those of its predecessor.
 */
final class OutageReporter {
    /** Below the default of {@code gateway.hold-time}, after which a gateway first answers a request itself. */
    private static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(6);

    private final LeaderClient leader;
    private final AtomicBoolean unreported = new AtomicBoolean(true);

    OutageReporter(LeaderClient leader) {
        this.leader = leader;
    }

    void recordHeldRequest() {
        unreported.set(true);
    }

    void reportOutage() throws InterruptedException {
        if (leader.getOutageDuration().compareTo(MIN_OUTAGE_DURATION) > 0) {
            unreported.set(true);
        }
        if (unreported.getAndSet(false)
                && leader.sendOnce(
                                OutgoingRequest.of("POST", CoordinatorPaths.CLIENT_HEARTBEAT),
                                Deadline.after(Duration.ZERO))
                        .filter(reply -> !HttpStatus.isServerError(reply.status()))
                        .isEmpty()) {
            unreported.set(true);
        }
    }
}
