package dev.bobbin.gateway.api;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends cancels and kills to a query's cluster, whose log alone acknowledges them. One that no leader answers in time gets status 503.
 * Java clients ignore that status and never repeat the request, so the gateways keep sending it, and share it through the store.
 */
public final class CancellationSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CancellationSender.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** A client cannot be told to repeat a cancel, so it is held longer than a poll. */
    private static final int HOLD_TIME_FACTOR = 3;

    /** With {@code REQUEST_TIMEOUT}, below the clients' socket timeout of 30 s. */
    private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(24);

    /** Above the length of any page's path. Only a leader can validate a path, so this bounds what a request stores. */
    private static final int MAX_PATH_LENGTH = 500;

    /** From this number of cancellations on, only those of live queries are added. Only a leader can validate the others. */
    private static final int MAX_UNVALIDATED_COUNT = 10_000;

    private static final int MAX_DELIVERIES_PER_CLUSTER = 64;

    /**
     * @param path the path of a page, or that of the leader's endpoint that cancels or kills a query by its ID
     * @param requiredOwner empty for an administrator
     */
    private record Cancellation(QueryId queryId, String path, String requiredOwner) {
        OutgoingRequest createRequest() {
            HttpFields headers = requiredOwner.isEmpty()
                    ? HttpFields.EMPTY
                    : HttpFields.build()
                            .add(ProtocolHeaders.REQUIRED_OWNER, requiredOwner)
                            .add(ProtocolHeaders.USER, requiredOwner);
            boolean cancelsById = path.equals(CoordinatorPaths.QUERIES + "/" + queryId + "/cancel");
            return new OutgoingRequest(cancelsById ? "POST" : "DELETE", path, headers, "");
        }
    }

    private final Database database;
    private final SettingsLoader settings;
    private final Duration holdTime;
    private final PeriodicTask storeTask;
    private final PeriodicTask deliveryTask;
    private final SetMultimap<QueryId, Cancellation> undelivered =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());

    private final Set<Cancellation> inFlight = ConcurrentHashMap.newKeySet();
    private final LoadingCache<String, Semaphore> deliveryPermits =
            Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(MAX_DELIVERIES_PER_CLUSTER));

    /** The delivered cancellations that the store may still have. */
    private final Set<Cancellation> delivered = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(MAX_UNVALIDATED_COUNT)
            .<Cancellation, Boolean>build()
            .asMap());

    public CancellationSender(Database database, SettingsLoader settings, Configuration configuration) {
        this.database = database;
        this.settings = settings;
        holdTime = Comparators.min(
                MAX_HOLD_TIME, configuration.get(GatewayConfig.HOLD_TIME).multipliedBy(HOLD_TIME_FACTOR));
        storeTask = new PeriodicTask("store-cancellations", INTERVAL, this::synchronizeStore).start();
        deliveryTask = new PeriodicTask("deliver-cancellations", INTERVAL, this::deliverAll).start();
    }

    /** Returns the time until which a cancellation that arrives now is held. */
    Deadline createDeadline() {
        return Deadline.after(holdTime);
    }

    /** Returns the leader's reply to {@code request}, or status 503 if there is none by {@code deadline}. */
    HttpReply sendCancellation(Cluster cluster, QueryId queryId, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        if (request.pathAndQuery().length() > MAX_PATH_LENGTH) {
            return HttpReply.ofText(HttpStatus.NOT_FOUND_404, "Query " + queryId + " has no such page");
        }
        // This gateway may die while it waits for a slow leader.
        Future<Void> delayedRecord = CompletableFuture.runAsync(
                () -> recordUndelivered(cluster, queryId, request),
                CompletableFuture.delayedExecutor(INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
        Optional<HttpReply> reply = cluster.getLeader()
                .sendOnce(request, Deadline.after(REQUEST_TIMEOUT))
                .filter(CancellationSender::isDecision);
        delayedRecord.cancel(false);
        if (reply.isPresent()) {
            return reply.get();
        }
        recordUndelivered(cluster, queryId, request);
        return cluster.getLeader()
                .send(request, deadline)
                .filter(CancellationSender::isDecision)
                .orElseGet(() -> createUnconfirmedReply(queryId, "Cluster " + cluster.getId() + " has no leader"));
    }

    private void recordUndelivered(Cluster cluster, QueryId queryId, OutgoingRequest request) {
        if (undelivered.size() < MAX_UNVALIDATED_COUNT
                || cluster.getLiveQueries().contains(queryId)) {
            String requiredOwner = Strings.nullToEmpty(request.headers().get(ProtocolHeaders.REQUIRED_OWNER));
            undelivered.put(queryId, new Cancellation(queryId, request.pathAndQuery(), requiredOwner));
            storeTask.trigger();
        }
    }

    static HttpReply createUnconfirmedReply(QueryId queryId, String reason) {
        String message = "%s. The cancellation of query %s is not confirmed, and may still take effect"
                .formatted(reason, queryId);
        LOG.warn("{}", message);
        return HttpReply.ofText(HttpStatus.SERVICE_UNAVAILABLE_503, message);
    }

    private static boolean isDecision(HttpReply reply) {
        return !HttpStatus.isServerError(reply.status());
    }

    /** Returns whether every known cancellation of {@code queryId} is now delivered. A poll that overtook one could start the statement. */
    boolean deliverBeforePoll(QueryId queryId) throws InterruptedException {
        for (Cancellation cancellation : undelivered.get(queryId).toArray(new Cancellation[0])) {
            if (!deliverCancellation(cancellation)) {
                return false;
            }
        }
        return true;
    }

    /** A new leader begins to commit after a second, so no delivery may wait for another that is slow. */
    private void deliverAll() {
        for (Cancellation cancellation : undelivered.values().toArray(new Cancellation[0])) {
            if (inFlight.add(cancellation)) {
                Thread.startVirtualThread(() -> deliverAndRecord(cancellation));
            }
        }
    }

    private void deliverAndRecord(Cancellation cancellation) {
        try {
            Semaphore permits = deliveryPermits.get(cancellation.queryId().getClusterId());
            permits.acquire();
            try {
                if (deliverCancellation(cancellation)) {
                    undelivered.remove(cancellation.queryId(), cancellation);
                    delivered.add(cancellation);
                }
            } finally {
                permits.release();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            inFlight.remove(cancellation);
        }
    }

    /** Returns whether a leader has answered, the cluster was removed, or the request can never be sent. */
    private boolean deliverCancellation(Cancellation cancellation) throws InterruptedException {
        String clusterId = cancellation.queryId().getClusterId();
        try {
            Optional<Cluster> cluster = settings.findCluster(clusterId);
            return cluster.isEmpty()
                    ? settings.hasUnknownClusterExpired(clusterId)
                    : cluster.get()
                            .getLeader()
                            .sendOnce(cancellation.createRequest(), Deadline.after(REQUEST_TIMEOUT))
                            .filter(CancellationSender::isDecision)
                            .isPresent();
        } catch (StoreUnavailableException _) {
            // Only the store can tell whether the cluster exists.
            return false;
        } catch (IllegalArgumentException e) {
            LOG.warn("Dropping a cancellation of query {} whose request is invalid", cancellation.queryId(), e);
            return true;
        }
    }

    /** A race with a delivery only repeats that delivery. */
    private void synchronizeStore() {
        for (Cancellation cancellation : List.copyOf(delivered)) {
            database.update(
                    "DELETE FROM pending_cancellation WHERE page_path = ? AND required_owner = ?",
                    cancellation.path(),
                    cancellation.requiredOwner());
            delivered.remove(cancellation);
        }
        Set<Cancellation> stored = database
                .query(
                        "SELECT query_id, page_path, required_owner FROM pending_cancellation",
                        CancellationSender::decodeCancellation)
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        stored.forEach(cancellation -> undelivered.put(cancellation.queryId(), cancellation));
        for (Cancellation cancellation : undelivered.values().toArray(new Cancellation[0])) {
            if (!stored.contains(cancellation)) {
                database.update(
                        "INSERT INTO pending_cancellation (query_id, page_path, required_owner) VALUES (?, ?, ?)",
                        cancellation.queryId().value(),
                        cancellation.path(),
                        cancellation.requiredOwner());
            }
        }
    }

    /** Returns empty for a row that names no query, which must not block the others. */
    private static Optional<Cancellation> decodeCancellation(ResultSet row) throws SQLException {
        String queryId = row.getString(1);
        return QueryId.isValid(queryId)
                ? Optional.of(new Cancellation(new QueryId(queryId), row.getString(2), row.getString(3)))
                : Optional.empty();
    }

    @Override
    public void close() {
        deliveryTask.stop();
        storeTask.close();
        try {
            if (!undelivered.isEmpty()) {
                synchronizeStore();
            }
        } catch (StoreUnavailableException e) {
            LOG.warn("The unconfirmed cancellations of the queries {} may be lost", undelivered.keySet(), e);
        }
    }
}
