package dev.bobbin.gateway.api;

import com.google.common.collect.Comparators;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.queue.QueryQueue;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.transfer.MovableReads;
import dev.bobbin.gateway.transfer.ReadMover;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.StatementEffect;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends cancels and kills to a query's cluster, whose log alone acknowledges them. One that no leader answers in time gets status 503.
 * Java clients ignore that status and never repeat the request, so {@link PendingRequestSender} keeps sending it.
 */
public final class CancellationSender {
    private static final Logger LOG = LoggerFactory.getLogger(CancellationSender.class);

    /** A client cannot be told to repeat a cancel, so it is held longer than a poll. */
    private static final int HOLD_TIME_FACTOR = 3;

    /** With the timeout of one request, below the clients' socket timeout of 30 s. */
    private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(24);

    /** Above the length of any page's path. Only a leader can validate a path, so this bounds what a request stores. */
    private static final int MAX_PATH_LENGTH = 500;

    private final SettingsLoader settings;
    private final QueryQueue queue;
    private final PendingRequestSender pendingRequests;
    private final LateCancellations lateCancellations;
    private final ReadMover mover;
    private final MovableReads reads;
    private final Duration holdTime;

    public CancellationSender(
            Configuration configuration,
            SettingsLoader settings,
            QueryQueue queue,
            PendingRequestSender pendingRequests,
            LateCancellations lateCancellations,
            ReadMover mover,
            MovableReads reads) {
        this.settings = settings;
        this.queue = queue;
        this.pendingRequests = pendingRequests;
        this.lateCancellations = lateCancellations;
        this.mover = mover;
        this.reads = reads;
        holdTime = Comparators.min(
                MAX_HOLD_TIME, configuration.get(GatewayConfig.HOLD_TIME).multipliedBy(HOLD_TIME_FACTOR));
    }

    /** Returns the time until which a cancellation that arrives now is held. */
    Deadline createDeadline() {
        return Deadline.after(holdTime);
    }

    /** Returns the reply of the query's present owner to {@code request}, or status 503 if there is none by {@code deadline}. */
    HttpReply sendCancellation(QueryId queryId, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        if (request.pathAndQuery().length() > MAX_PATH_LENGTH) {
            return HttpReply.ofText(HttpStatus.NOT_FOUND_404, "Query " + queryId + " has no such page");
        }
        PendingRequest cancellation = PendingRequest.ofCancellation(queryId, request);
        if (mover.findKnownTransfer(queryId).isEmpty()) {
            // The cluster's reply is final for a write, which must not depend on the store.
            boolean isWrite = mover.isLiveWrite(queryId);
            HttpReply reply = sendToCluster(cancellation, request, deadline);
            if (!isWrite && reply.status() == HttpStatus.NO_CONTENT_204) {
                reads.removeReadDurably(queryId, HttpFields.EMPTY);
            }
            if (isWrite
                    || reply.headers().contains(ProtocolHeaders.EFFECT, StatementEffect.CHANGE.name())
                    || mover.isOwnerConfirmed(queryId)) {
                return reply;
            }
            if (mover.findKnownTransfer(queryId).isEmpty()) {
                return deferCancellation(cancellation, reply);
            }
        }
        QueryId targetId = mover.resolveQueryId(queryId);
        HttpReply reply = sendCancellation(
                targetId, cancellation.withQueryId(targetId).createRequest(request.headers()), deadline);
        return cancellation.hasPagePath() ? toClientProtocolReply(reply) : reply;
    }

    /** Converts the reply to a cancel by ID. In the client protocol, the cancel of a finished read only closes it. */
    static HttpReply toClientProtocolReply(HttpReply reply) {
        return reply.status() == HttpStatus.CONFLICT_409 && !LateCancellations.isChangeOrResumed(reply)
                ? HttpReply.ofStatus(HttpStatus.NO_CONTENT_204)
                : reply;
    }

    /** Only the store can tell whether the query runs again in another cluster, so the request waits for it. */
    private HttpReply deferCancellation(PendingRequest cancellation, HttpReply firstReply) {
        if (firstReply.status() == HttpStatus.FORBIDDEN_403) {
            return firstReply;
        }
        QueryId queryId = cancellation.queryId();
        settings.findCluster(queryId.getClusterId()).ifPresent(cluster -> {
            var _ = pendingRequests.addRequest(cluster, cancellation);
        });
        return createUnconfirmedReply(
                queryId, QueryQueue.STORE_OUTAGE_REASON + ", and the query may have moved to another cluster");
    }

    /** Keeps sending the tombstone {@code key} to {@code clusters}, in which it stands for the cancel of a query whose ID is unknown. */
    void deferTombstone(List<Cluster> clusters, String key) {
        for (Cluster cluster : clusters) {
            var _ = pendingRequests.addRequest(cluster, PendingRequest.ofTombstone(cluster.getId(), key));
        }
    }

    /** Returns whether the cluster in {@code queryId} can decide a kill alone. */
    boolean isOwnerConfirmed(QueryId queryId) throws InterruptedException {
        return mover.isLiveWrite(queryId) || mover.isOwnerConfirmed(queryId);
    }

    private HttpReply sendToCluster(PendingRequest cancellation, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        QueryId queryId = cancellation.queryId();
        Cluster cluster = settings.findCluster(queryId.getClusterId()).orElse(null);
        if (cluster == null) {
            return QueryApi.createNotFoundReply(queryId);
        }
        boolean unfinished = cluster.getLiveQueries().isUnfinished(queryId);
        HttpReply reply = holdUntilDecided(cluster, cancellation, request, deadline);
        lateCancellations.recordIfLate(cluster, cancellation, reply);
        boolean stopped = reply.status() == HttpStatus.NO_CONTENT_204;
        if (stopped) {
            queue.onQueryEnded(cluster, queryId);
        }
        // A refused kill gives up the result of a committed write, but not that of one that is still committing.
        if (cancellation.isKill() && (stopped || (reply.status() == HttpStatus.CONFLICT_409 && !unfinished))) {
            cluster.recordKill(queryId);
        }
        return reply;
    }

    private HttpReply holdUntilDecided(
            Cluster cluster, PendingRequest cancellation, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        // This gateway may die while it waits for a slow leader.
        Future<Boolean> delayedRecord = CompletableFuture.supplyAsync(
                () -> pendingRequests.addRequest(cluster, cancellation),
                CompletableFuture.delayedExecutor(PendingRequestSender.INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
        Optional<HttpReply> reply = cluster.getLeader()
                .sendOnce(request, Deadline.after(PendingRequestSender.REQUEST_TIMEOUT))
                .filter(PendingRequestSender::isDecision);
        delayedRecord.cancel(false);
        if (reply.isPresent()) {
            return reply.get();
        }
        var _ = pendingRequests.addRequest(cluster, cancellation);
        return cluster.getLeader()
                .send(request, deadline)
                .filter(PendingRequestSender::isDecision)
                .orElseGet(() -> createUnconfirmedReply(
                        cancellation.queryId(), "Cluster " + cluster.getId() + " has no leader"));
    }

    static HttpReply createUnconfirmedReply(QueryId queryId, String reason) {
        String message = "%s. The cancellation of query %s is not confirmed, and may still take effect"
                .formatted(reason, queryId);
        LOG.warn("{}", message);
        return HttpReply.ofText(HttpStatus.SERVICE_UNAVAILABLE_503, message);
    }
}
