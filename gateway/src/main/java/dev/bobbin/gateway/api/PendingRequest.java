package dev.bobbin.gateway.api;

import com.google.common.base.Strings;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.TombstoneClient;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import org.eclipse.jetty.http.HttpFields;

/**
 * A cancel, kill, tombstone or heartbeat that no leader has answered yet.
 *
 * @param queryId for a tombstone, the result of {@link #createTombstoneId}
 * @param path the path of a page, that of the leader's endpoint for the query's ID, or that of the tombstones with a key
 * @param requiredOwner empty for an administrator
 */
record PendingRequest(QueryId queryId, String path, String requiredOwner) {
    private static final String HEARTBEAT_SUFFIX = "/heartbeat";
    private static final String TOMBSTONE_PREFIX = CoordinatorPaths.TOMBSTONES + "/";

    static PendingRequest ofCancellation(QueryId queryId, OutgoingRequest request) {
        return new PendingRequest(
                queryId,
                request.pathAndQuery(),
                Strings.nullToEmpty(request.headers().get(ProtocolHeaders.REQUIRED_OWNER)));
    }

    static PendingRequest ofHeartbeat(QueryId queryId, Principal principal) {
        return new PendingRequest(
                queryId, formatQueryPath(queryId) + HEARTBEAT_SUFFIX, principal.admin() ? "" : principal.user());
    }

    static PendingRequest ofTombstone(String clusterId, String key) {
        return new PendingRequest(createTombstoneId(clusterId), TOMBSTONE_PREFIX + key, "");
    }

    /** Returns the ID under which a cluster's tombstones are kept, since the IDs of their queries are unknown. */
    static QueryId createTombstoneId(String clusterId) {
        return new QueryId("tombstones_" + clusterId);
    }

    private static String formatQueryPath(QueryId queryId) {
        return CoordinatorPaths.QUERIES + "/" + queryId;
    }

    boolean isHeartbeat() {
        return path.equals(formatQueryPath(queryId) + HEARTBEAT_SUFFIX);
    }

    boolean isTombstone() {
        return path.startsWith(TOMBSTONE_PREFIX);
    }

    boolean isKill() {
        return path.equals(formatQueryPath(queryId));
    }

    boolean hasPagePath() {
        return !path.startsWith(formatQueryPath(queryId));
    }

    /** Returns the same request for the query {@code targetId}, to which this one's query has moved. */
    PendingRequest withQueryId(QueryId targetId) {
        if (targetId.equals(queryId)) {
            return this;
        }
        String suffix = hasPagePath()
                ? CoordinatorPaths.CLOSE_SUFFIX
                : path.substring(formatQueryPath(queryId).length());
        return new PendingRequest(targetId, formatQueryPath(targetId) + suffix, requiredOwner);
    }

    OutgoingRequest createRequest() {
        if (isTombstone()) {
            return TombstoneClient.createAddRequest(path.substring(TOMBSTONE_PREFIX.length()));
        }
        return createRequest(
                requiredOwner.isEmpty()
                        ? HttpFields.EMPTY
                        : HttpFields.build()
                                .add(ProtocolHeaders.REQUIRED_OWNER, requiredOwner)
                                .add(ProtocolHeaders.USER, requiredOwner));
    }

    OutgoingRequest createRequest(HttpFields headers) {
        return new OutgoingRequest(hasPagePath() || isKill() ? "DELETE" : "POST", path, headers, "");
    }
}
