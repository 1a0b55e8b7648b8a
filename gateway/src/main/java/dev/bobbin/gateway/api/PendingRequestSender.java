package dev.bobbin.gateway.api;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.LocalStateFile;
import dev.bobbin.gateway.store.LocalStateSaver;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.transfer.ReadMover;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the cancels, kills and heartbeats that reached no leader, for as long as it takes and after their clients have gone. The gateways
 * share them through the store, in the background, so that they outlast a gateway and no client waits for the store. Each
 * also has a local copy of the cancels and kills.
 */
public final class PendingRequestSender implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PendingRequestSender.class);
    static final Duration INTERVAL = Duration.ofMillis(250);
    static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** From this number of requests on, only those of live queries are added. Only a leader can validate the others. */
    private static final int MAX_UNVALIDATED_COUNT = 10_000;

    /** A store that has not answered in this time counts as unavailable. */
    private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(30);

    private static final int MAX_CONCURRENT_DELIVERY_COUNT = 64;

    /** Heartbeats have permits of their own, so that they delay no cancel. */
    private record DeliveryGroup(String clusterId, boolean heartbeats) {}

    private final Database database;
    private final SettingsLoader settings;
    private final ClusterRegistry clusters;
    private final ReadMover mover;
    private final LateCancellations lateCancellations;
    private final Deadline storeDeadline = Deadline.after(FIRST_READ_TIMEOUT);
    private volatile boolean triedStore;
    private final PeriodicTask storeTask;
    private final PeriodicTask deliveryTask;
    private final LocalStateSaver<PendingCancellations> localCopy;
    private final SetMultimap<QueryId, PendingRequest> undelivered =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());
    private final Set<PendingRequest> inFlight = ConcurrentHashMap.newKeySet();
    private final LoadingCache<DeliveryGroup, Semaphore> deliveryPermits =
            Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(MAX_CONCURRENT_DELIVERY_COUNT));

    /** A gateway stores only its own heartbeats. Otherwise two could keep inserting the row that the other has deleted, and keep its query. */
    private final Set<PendingRequest> ownHeartbeats = ConcurrentHashMap.newKeySet();

    /** The delivered requests that the store may still have. */
    private final Set<PendingRequest> delivered = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(MAX_UNVALIDATED_COUNT)
            .<PendingRequest, Boolean>build()
            .asMap());

    public PendingRequestSender(
            Configuration configuration,
            Database database,
            SettingsLoader settings,
            ClusterRegistry clusters,
            ReadMover mover,
            LateCancellations lateCancellations) {
        this.database = database;
        this.settings = settings;
        this.clusters = clusters;
        this.mover = mover;
        this.lateCancellations = lateCancellations;
        LocalStateFile<PendingCancellations> file = new LocalStateFile<>(
                configuration.get(NodeConfig.DATA_DIRECTORY).resolve(PendingCancellations.FILE_NAME),
                PendingCancellations.class);
        file.readValue()
                .ifPresent(saved -> saved.requests().forEach(request -> undelivered.put(request.queryId(), request)));
        localCopy = new LocalStateSaver<>("save-pending-cancellations", file, this::listCancellations);
        storeTask = new PeriodicTask("store-pending-requests", INTERVAL, () -> {
                    try {
                        synchronizeStore();
                    } finally {
                        triedStore = true;
                    }
                })
                .start();
        deliveryTask = new PeriodicTask("deliver-pending-requests", INTERVAL, this::deliverAll).start();
    }

    private PendingCancellations listCancellations() {
        return new PendingCancellations(Stream.of(undelivered.values().toArray(new PendingRequest[0]))
                .filter(request -> !request.isHeartbeat())
                .collect(Collectors.toSet()));
    }

    /** Returns false if there are too many requests, and {@code cluster} does not list the query as live. */
    boolean addRequest(Cluster cluster, PendingRequest request) {
        if (undelivered.size() >= MAX_UNVALIDATED_COUNT
                && !cluster.getLiveQueries().contains(request.queryId())) {
            return false;
        }
        if (request.isHeartbeat()) {
            ownHeartbeats.add(request);
        }
        if (undelivered.put(request.queryId(), request)) {
            storeTask.trigger();
        }
        return true;
    }

    /** Records that the gateway has answered a poll or heartbeat that reached no leader. */
    void addHeartbeat(Cluster cluster, QueryId queryId, Principal principal) {
        if (!addRequest(cluster, PendingRequest.ofHeartbeat(queryId, principal))) {
            cluster.getOutageReporter().recordLostRequests();
        }
    }

    /** Returns whether the query has moved. */
    boolean forwardHeartbeatIfMoved(QueryId queryId, Principal principal) throws InterruptedException {
        QueryId targetId = mover.resolveQueryId(queryId);
        if (targetId.equals(queryId)) {
            return false;
        }
        if (!deliverRequest(PendingRequest.ofHeartbeat(targetId, principal))) {
            clusters.find(targetId.getClusterId()).ifPresent(cluster -> addHeartbeat(cluster, targetId, principal));
        }
        return true;
    }

    /** Returns whether this gateway has read the stored cancels since its start, or has found the store unavailable. */
    boolean hasTriedStore() {
        return triedStore || storeDeadline.hasPassed();
    }

    /** Returns whether {@code cluster} lacks a tombstone, which can stop any of its queries that has waited in a gateway. */
    boolean hasPendingTombstone(Cluster cluster) {
        return Stream.of(undelivered
                        .get(PendingRequest.createTombstoneId(cluster.getId()))
                        .toArray(new PendingRequest[0]))
                .anyMatch(PendingRequest::isTombstone);
    }

    /** Returns whether every known cancel of {@code queryId} is now delivered. A poll that overtook one could start or commit the statement. */
    boolean deliverBeforePoll(QueryId queryId) throws InterruptedException {
        for (PendingRequest request : undelivered.get(queryId).toArray(new PendingRequest[0])) {
            if (!request.isHeartbeat() && !deliverRequest(request)) {
                return false;
            }
        }
        return true;
    }

    /** A new leader begins to commit a detached write after a second, so no delivery may wait for another that is slow. */
    private void deliverAll() {
        for (PendingRequest request : undelivered.values().toArray(new PendingRequest[0])) {
            if (inFlight.add(request)) {
                Thread.startVirtualThread(() -> deliverAndRecord(request));
            }
        }
    }

    private void deliverAndRecord(PendingRequest request) {
        try {
            Semaphore permits =
                    deliveryPermits.get(new DeliveryGroup(request.queryId().getClusterId(), request.isHeartbeat()));
            permits.acquire();
            try {
                QueryId targetId = mover.resolveQueryId(request.queryId());
                if (deliverRequest(request)
                        && (request.isHeartbeat() || request.isTombstone() || mover.isOwnerConfirmed(targetId))) {
                    undelivered.remove(request.queryId(), request);
                    ownHeartbeats.remove(request);
                    delivered.add(request);
                }
            } finally {
                permits.release();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            inFlight.remove(request);
        }
    }

    /** Returns whether a leader has answered, the cluster was removed, or the request can never be sent. */
    private boolean deliverRequest(PendingRequest original) throws InterruptedException {
        PendingRequest request = original.withQueryId(mover.resolveQueryId(original.queryId()));
        String clusterId = request.queryId().getClusterId();
        try {
            Optional<Cluster> cluster = settings.findCluster(clusterId);
            if (cluster.isEmpty()) {
                return settings.hasUnknownClusterExpired(clusterId);
            }
            Optional<HttpReply> reply = cluster.get()
                    .getLeader()
                    .sendOnce(request.createRequest(), Deadline.after(REQUEST_TIMEOUT))
                    .filter(PendingRequestSender::isDecision);
            if (reply.isPresent()) {
                lateCancellations.recordIfLate(cluster.get(), request, reply.get());
            }
            return reply.isPresent();
        } catch (StoreUnavailableException _) {
            // Only the store can tell whether the cluster exists.
            return false;
        } catch (IllegalArgumentException e) {
            LOG.warn("Dropping an invalid request for query {}", request.queryId(), e);
            return true;
        }
    }

    static boolean isDecision(HttpReply reply) {
        return !HttpStatus.isServerError(reply.status());
    }

    /** A race with a delivery only repeats that delivery. */
    private void synchronizeStore() {
        List<PendingRequest> obsolete = List.copyOf(delivered);
        updateRows(
                "DELETE FROM pending_cancellation WHERE query_id = ? AND page_path = ? AND required_owner = ?",
                obsolete.stream());
        obsolete.forEach(delivered::remove);
        Set<PendingRequest> stored = database
                .query(
                        "SELECT query_id, page_path, required_owner FROM pending_cancellation",
                        PendingRequestSender::decodeRequest)
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        stored.forEach(request -> undelivered.put(request.queryId(), request));
        updateRows(
                "INSERT INTO pending_cancellation (query_id, page_path, required_owner) VALUES (?, ?, ?)",
                Stream.of(undelivered.values().toArray(new PendingRequest[0]))
                        .filter(request -> !stored.contains(request)
                                && (!request.isHeartbeat() || ownHeartbeats.contains(request))));
        clusters.getAll().forEach(cluster -> cluster.getOutageReporter().recordSharedRequests());
    }

    /** All gateways use one order, so that their transactions cannot deadlock. */
    private void updateRows(String sql, Stream<PendingRequest> requests) {
        database.updateAll(
                sql,
                requests.sorted(Comparator.comparing(PendingRequest::path).thenComparing(PendingRequest::requiredOwner))
                        .<@Nullable Object[]>map(request ->
                                new Object[] {request.queryId().value(), request.path(), request.requiredOwner()})
                        .toList());
    }

    /** Returns empty for a row that names no query, which must not block the others. */
    private static Optional<PendingRequest> decodeRequest(ResultSet row) throws SQLException {
        String queryId = row.getString(1);
        return QueryId.isValid(queryId)
                ? Optional.of(new PendingRequest(new QueryId(queryId), row.getString(2), row.getString(3)))
                : Optional.empty();
    }

    @Override
    public void close() {
        deliveryTask.stop();
        localCopy.close();
        storeTask.close();
        try {
            if (!undelivered.isEmpty()) {
                synchronizeStore();
            }
        } catch (StoreUnavailableException e) {
            LOG.warn("The unconfirmed cancels and heartbeats of the queries {} may be lost", undelivered.keySet(), e);
        }
    }
}
