package dev.bobbin.gateway.api;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.queue.QueryQueue;
import dev.bobbin.gateway.queue.QueueCancellation;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.queue.QueuedQueryHandle;
import dev.bobbin.gateway.queue.TombstoneWriter;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Cancels or kills a query by its ID in a cluster or in the queue. The reply has status 204 if the query is stopped, 409 if it is too late,
 * and 503 if neither is confirmed in time.
 */
public final class QueryCanceler {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @FunctionalInterface
    private interface ClusterRequest {
        OutgoingRequest createRequest(QueryId clusterQueryId);
    }

    private final SettingsLoader settings;
    private final QueryQueue queue;
    private final TombstoneWriter tombstones;
    private final CancellationSender sender;

    public QueryCanceler(
            SettingsLoader settings, QueryQueue queue, TombstoneWriter tombstones, CancellationSender sender) {
        this.settings = settings;
        this.queue = queue;
        this.tombstones = tombstones;
        this.sender = sender;
    }

    /** The REST API's cancel, which also frees a checkpoint. */
    HttpReply cancelQuery(QueryId queryId, Principal principal) throws InterruptedException {
        return cancelQuery(queryId, null, principal, CoordinatorPaths.CANCEL_SUFFIX);
    }

    /**
     * The client protocol's cancel, which keeps a checkpoint.
     *
     * @param slug the secret in the URL of a waiting query, or null if the request names the query by its ID alone
     */
    HttpReply closeQuery(QueryId queryId, @Nullable String slug, Principal principal) throws InterruptedException {
        return cancelQuery(queryId, slug, principal, CoordinatorPaths.CLOSE_SUFFIX);
    }

    private HttpReply cancelQuery(QueryId queryId, @Nullable String slug, Principal principal, String pathSuffix)
            throws InterruptedException {
        Failure failure = Failure.of(StandardErrorCode.USER_CANCELED, "Query was canceled by " + principal.user());
        return stopQuery(
                queryId,
                slug,
                principal,
                failure,
                target -> QueryApi.createRequest("POST", target + pathSuffix, principal));
    }

    HttpReply killQuery(QueryId queryId, Principal principal) throws InterruptedException {
        Failure failure =
                Failure.of(StandardErrorCode.ADMINISTRATIVELY_KILLED, "Query was killed by " + principal.user());
        return stopQuery(
                queryId,
                null,
                principal,
                failure,
                target -> QueryApi.createRequest("DELETE", target.value(), principal));
    }

    /** See {@link CancellationSender#isOwnerConfirmed}. */
    boolean isOwnerConfirmed(QueryId queryId) throws InterruptedException {
        return !queryId.getClusterId().equals(ClusterDefinition.GATEWAY_ID) && sender.isOwnerConfirmed(queryId);
    }

    private HttpReply stopQuery(
            QueryId queryId, @Nullable String slug, Principal principal, Failure failure, ClusterRequest request)
            throws InterruptedException {
        Deadline deadline = sender.createDeadline();
        if (!queryId.getClusterId().equals(ClusterDefinition.GATEWAY_ID)) {
            return stopInCluster(queryId, request, deadline);
        }
        QueueCancellation cancellation =
                new QueueCancellation(queryId, slug, principal.admin() ? null : principal.user());
        Deadline lastAttemptDeadline = Deadline.after(deadline.getRemaining().minus(QueueStore.REQUEST_TIMEOUT));
        while (true) {
            Optional<HttpReply> reply;
            String reason = "A cluster that may have started the query has no leader";
            try {
                reply = stopWithStore(
                        queue.getAuthorizedQuery(queryId, slug, principal), cancellation, failure, request, deadline);
            } catch (StoreUnavailableException _) {
                queue.deferFailure(cancellation, failure);
                reply = stopWithoutStore(cancellation, request, deadline);
                reason = QueryQueue.STORE_OUTAGE_REASON;
            }
            if (reply.isPresent()) {
                return reply.get();
            }
            if (lastAttemptDeadline.hasPassed()) {
                return CancellationSender.createUnconfirmedReply(queryId, reason);
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Returns empty if the store may have lost a start in a cluster that does not answer. */
    private Optional<HttpReply> stopWithStore(
            QueuedQueryHandle query,
            QueueCancellation cancellation,
            Failure failure,
            ClusterRequest request,
            Deadline deadline)
            throws InterruptedException {
        // A submitter that still uses its URL in the queue has started nothing.
        boolean fromSubmitter = cancellation.slug() != null;
        boolean mayHaveLostStart = !fromSubmitter && queue.mayBeRestored(query);
        Optional<QueryId> clusterQueryId = queue.failIfWaiting(query, failure, fromSubmitter);
        if (clusterQueryId.isPresent()) {
            boolean started = hasStarted(clusterQueryId.get());
            HttpReply reply = stopInCluster(clusterQueryId.get(), request, deadline);
            if (started || fromSubmitter || reply.status() != HttpStatus.NO_CONTENT_204) {
                return Optional.of(reply);
            }
        }
        // The tombstones outlast a later restore of the store, and find a query that an earlier restore has lost.
        TombstoneWriter.Result result = tombstones.logCancellation(cancellation);
        if (mayHaveLostStart) {
            sender.deferTombstone(result.unanswered(), cancellation.formatKey());
        }
        return Optional.of(stopRegistrations(result, request, deadline))
                .filter(reply -> result.unanswered().isEmpty()
                        || !mayHaveLostStart
                        || reply.status() != HttpStatus.NO_CONTENT_204);
    }

    private boolean hasStarted(QueryId queryId) {
        return settings.findCluster(queryId.getClusterId())
                .filter(cluster -> cluster.getLiveQueries().hasStarted(queryId))
                .isPresent();
    }

    /** Returns empty unless the clusters' logs decide the outcome. */
    private Optional<HttpReply> stopWithoutStore(
            QueueCancellation cancellation, ClusterRequest request, Deadline deadline) throws InterruptedException {
        TombstoneWriter.Result result = tombstones.logCancellation(cancellation);
        sender.deferTombstone(result.unanswered(), cancellation.formatKey());
        HttpReply reply = stopRegistrations(result, request, deadline);
        boolean stoppedEverywhere = result.complete()
                && (!result.clusterQueryIds().isEmpty()
                        || (queue.wasRecentlyWaiting(cancellation)
                                && !tombstones.mayBeInUnknownCluster(cancellation.queryId())));
        return stoppedEverywhere || reply.status() != HttpStatus.NO_CONTENT_204 ? Optional.of(reply) : Optional.empty();
    }

    /** A repeated dispatch can leave registrations that never start beside the one that does, so any status but 204 prevails. */
    private HttpReply stopRegistrations(TombstoneWriter.Result result, ClusterRequest request, Deadline deadline)
            throws InterruptedException {
        for (QueryId clusterQueryId : result.clusterQueryIds()) {
            HttpReply reply = stopInCluster(clusterQueryId, request, deadline);
            if (reply.status() != HttpStatus.NO_CONTENT_204) {
                return reply;
            }
        }
        return HttpReply.ofStatus(HttpStatus.NO_CONTENT_204);
    }

    private HttpReply stopInCluster(QueryId queryId, ClusterRequest request, Deadline deadline)
            throws InterruptedException {
        return sender.sendCancellation(queryId, request.createRequest(queryId), deadline);
    }
}
