package dev.bobbin.gateway.routing;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.StatementResponse;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;

/** Keeps a statement from a cluster of release 0.1.0, which would silently ignore {@code idempotency_key} and {@code detached}. */
final class ClusterCompatibility {
    /** Release 0.1.0 reports no version. It answers this with 404, and every later release with 405. */
    private static final OutgoingRequest PROBE =
            OutgoingRequest.of("OPTIONS", StatementResponse.ATTACH_PATH.replace("{queryId}", "probe"));

    private ClusterCompatibility() {}

    /** Returns the leader's reply to {@code request}, a refusal in its place, or empty if no leader answers. */
    static Optional<HttpReply> sendIfSupported(
            OutgoingRequest request, ClientStatement statement, Cluster cluster, Deadline deadline)
            throws InterruptedException {
        if (!SessionProperties.getValue(statement.session(), SessionProperties.IDEMPOTENCY_KEY)
                        .isEmpty()
                || SessionProperties.getValue(statement.session(), SessionProperties.DETACHED)) {
            Optional<HttpReply> reply = cluster.getLeader().sendOnce(PROBE, deadline);
            if (reply.isEmpty()) {
                return reply;
            }
            if (reply.get().status() == HttpStatus.NOT_FOUND_404) {
                Failure failure = Failure.of(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Cluster %s runs release 0.1.0, which has neither idempotency_key nor detached queries"
                                .formatted(cluster.getId()));
                return Optional.of(StatementResponse.refuse(statement.baseUri(), failure)
                        .withHeader(ProtocolHeaders.CLUSTER_REFUSAL, failure.name()));
            }
        }
        return cluster.getLeader().sendOnce(request, deadline);
    }
}
