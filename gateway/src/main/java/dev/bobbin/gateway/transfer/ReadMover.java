package dev.bobbin.gateway.transfer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.history.HistoryBuffer;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.DispatchResult;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.ConcurrentCalls;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers the reads of a lost cluster elsewhere, starts the new queries, and kills the old ones if their cluster returns. Every gateway
 * does all of that, from the store and the clusters' listings alone, so none has to survive a step.
 */
public final class ReadMover implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReadMover.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /** Time for every gateway to remove the reads that have delivered rows through it. */
    private static final Duration REMOVAL_TIME = Duration.ofMillis(1500);

    private static final int MAX_CONCURRENT_MOVE_COUNT = 8;
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 64;

    private final ClusterRegistry clusters;
    private final Dispatcher dispatcher;
    private final MovableReads reads;
    private final HistoryBuffer history;
    private final TransferStore store;
    private final TransferProtocol protocol;
    private final Duration maxOutageDuration;
    private final Counter movedQueries;

    /** The moved reads whose clients had not started them in their first clusters. Only a client starts such a read. */
    private final Cache<QueryId, Boolean> unstartedTargetIds =
            Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

    private final PeriodicTask moveTask;
    private final PeriodicTask completionTask;

    public ReadMover(
            Configuration configuration,
            Database database,
            ClusterRegistry clusters,
            Dispatcher dispatcher,
            MovableReads reads,
            HistoryBuffer history,
            MeterRegistry registry) {
        this.clusters = clusters;
        this.dispatcher = dispatcher;
        this.reads = reads;
        this.history = history;
        store = new TransferStore(database);
        protocol = new TransferProtocol(store, new ClusterMarkers(clusters));
        maxOutageDuration =
                configuration.get(GatewayConfig.FAILOVER_TIMEOUT).plus(configuration.get(GatewayConfig.QUEUE_TIMEOUT));
        movedQueries = registry.counter("bobbin.gateway.moved.queries");
        moveTask = new PeriodicTask("move-reads", INTERVAL, this::moveReads).start();
        completionTask = new PeriodicTask("complete-transfers", INTERVAL, this::completeTransfers).start();
    }

    /** Does not read the store, and so can miss another gateway's latest transfers. */
    public Optional<Transfer> findKnownTransfer(QueryId queryId) {
        return store.findKnownTransfer(queryId);
    }

    /** Returns the ID that the query has after all its known transfers. */
    public QueryId resolveQueryId(QueryId queryId) {
        return findKnownTransfer(queryId)
                .map(transfer -> resolveQueryId(transfer.targetId()))
                .orElse(queryId);
    }

    /** See {@link TransferProtocol#verifyOwner}. */
    public Optional<Transfer> verifyOwner(QueryId queryId) throws InterruptedException {
        return reads.mayBeSaved(queryId) ? protocol.verifyOwner(queryId) : Optional.empty();
    }

    /** Returns whether the query is live and a write, which never moves. */
    public boolean isLiveWrite(QueryId queryId) {
        return clusters.find(queryId.getClusterId()).stream()
                .flatMap(cluster -> cluster.getLiveQueries().getAll().stream())
                .anyMatch(query -> query.queryId().equals(queryId) && ReadClassifier.isKnownWrite(query.sql()));
    }

    /** Returns whether the query has certainly not moved. */
    public boolean isOwnerConfirmed(QueryId queryId) throws InterruptedException {
        try {
            return verifyOwner(queryId).isEmpty();
        } catch (StoreUnavailableException _) {
            return false;
        }
    }

    /** Returns whether a query of the lost cluster {@code source} waits for its move, as it does while the other clusters are full. */
    public boolean isAwaitingMove(Cluster source, QueryId queryId) throws InterruptedException {
        boolean hasTarget = clusters.getAll().stream()
                .anyMatch(cluster -> !cluster.getId().equals(source.getId())
                        && !cluster.isLost()
                        && !cluster.getDefinition().isDraining()
                        && cluster.getDefinition()
                                .routingGroup()
                                .equals(source.getDefinition().routingGroup()));
        return hasTarget
                && source.getLeader().getOutageDuration().compareTo(maxOutageDuration) < 0
                && (reads.findRead(queryId).isPresent() || verifyOwner(queryId).isPresent());
    }

    private void moveReads() throws InterruptedException {
        if (clusters.getAll().stream().noneMatch(Cluster::isLost)
                || clusters.getAll().stream().allMatch(Cluster::isLost)) {
            return;
        }
        List<QueryId> queryIds = reads.listSavedBefore(System.currentTimeMillis() - REMOVAL_TIME.toMillis()).stream()
                .filter(this::isInLostCluster)
                .toList();
        for (List<QueryId> batch : Lists.partition(queryIds, MAX_CONCURRENT_MOVE_COUNT)) {
            ConcurrentCalls.runForEach(batch, this::moveIfPossible);
        }
    }

    private boolean isInLostCluster(QueryId queryId) {
        return clusters.find(queryId.getClusterId())
                .filter(cluster -> cluster.isLost()
                        && cluster.getLeader().getOutageDuration().compareTo(REMOVAL_TIME) > 0)
                .isPresent();
    }

    private void moveIfPossible(QueryId queryId) throws InterruptedException {
        if (findKnownTransfer(queryId).isPresent()) {
            reads.removeRead(queryId, HttpFields.EMPTY);
            return;
        }
        try {
            Optional<MovableRead> read = reads.findRead(queryId);
            if (read.isPresent() && isInLostCluster(queryId)) {
                moveRead(read.get());
            }
        } catch (BobbinException | CorruptRecordException e) {
            LOG.warn("Query {} cannot move: {}", queryId, e.getMessage());
            reads.removeRead(queryId, HttpFields.EMPTY);
        }
    }

    private void moveRead(MovableRead read) throws InterruptedException {
        ClientStatement statement = read.statement();
        if (!(dispatcher.dispatch(dispatcher.selectRoute(statement), () -> Optional.of(statement))
                        instanceof DispatchResult.Answered(HttpReply reply))
                || reply.status() != HttpStatus.OK_200
                || reply.headers().contains(ProtocolHeaders.CLUSTER_REFUSAL)) {
            return;
        }
        String targetPath = MovableRead.findNextPath(reply)
                .orElseThrow(() -> new BobbinException(
                        GatewayErrorCode.CLUSTER_UNAVAILABLE, "Another cluster has refused its statement"));
        QueryId targetId = new QueryId(reply.headers().get(ProtocolHeaders.QUERY_ID));
        if (protocol.commitTransfer(new Transfer(
                read.queryId(),
                read.pollPath(),
                targetId,
                targetPath,
                statement.session().user()))) {
            LOG.info("Query {} has moved to {}", read.queryId(), targetId);
            movedQueries.increment();
            return;
        }
        // If this cancel fails, the registration expires unpolled.
        reads.removeRead(targetId, HttpFields.EMPTY);
        Optional<Cluster> target = clusters.find(targetId.getClusterId());
        if (target.isPresent()) {
            target.get().getLiveQueries().remove(targetId);
            var _ = sendOnce(target.get(), OutgoingRequest.of("DELETE", targetPath));
        }
    }

    private void completeTransfers() throws InterruptedException {
        store.refreshTransfers(clusters);
        List<Transfer> transfers = store.listKnownTransfers();
        if (transfers.isEmpty()) {
            return;
        }
        for (Cluster cluster : clusters.getAll()) {
            for (QuerySummary query : cluster.getLiveQueries().getAll()) {
                findKnownTransfer(query.queryId()).ifPresent(transfer -> recordMove(cluster, query, transfer));
            }
        }
        for (Cluster cluster : clusters.getAll()) {
            if (cluster.getLeader().findReport().isPresent()) {
                Set<QueryId> listedIds = Set.copyOf(cluster.listBlockingQueryIds());
                List<Transfer> incomplete = transfers.stream()
                        .filter(transfer -> listedIds.contains(transfer.sourceId())
                                || cluster.getLiveQueries()
                                        .findUnpolled(transfer.targetId())
                                        .isPresent())
                        .toList();
                for (List<Transfer> batch : Lists.partition(incomplete, MAX_CONCURRENT_REQUEST_COUNT)) {
                    ConcurrentCalls.runForEach(batch, transfer -> completeTransfer(cluster, transfer));
                }
            }
        }
    }

    private void recordMove(Cluster source, QuerySummary query, Transfer transfer) {
        if (!source.getLiveQueries().isActive(query)) {
            unstartedTargetIds.put(transfer.targetId(), true);
        }
        source.getLiveQueries().remove(query.queryId());
        history.add(query.withFailure(Failure.of(
                GatewayErrorCode.QUERY_MOVED,
                "Cluster %s was lost, and the query runs again as %s".formatted(source.getId(), transfer.targetId()))));
    }

    /** A detached read has no client that would start it. A read has no effect, so a gateway may do that. */
    private void completeTransfer(Cluster cluster, Transfer transfer) throws InterruptedException {
        if (cluster.getId().equals(transfer.sourceId().getClusterId())) {
            var _ = sendOnce(
                    cluster, OutgoingRequest.of("DELETE", CoordinatorPaths.QUERIES + "/" + transfer.sourceId()));
        } else if (unstartedTargetIds.getIfPresent(transfer.targetId()) == null
                && dispatcher.admitStart(cluster, transfer.targetId(), HttpFields.EMPTY)) {
            boolean submission = transfer.isSubmission();
            // A page is discarded unread. The last poll of submit_query closes its reader, for which a drain would
            // wait.
            Optional<String> lastPath = sendOnce(
                            cluster,
                            OutgoingRequest.of("GET", transfer.targetPath()).withResponseAdmission(_ -> submission))
                    .filter(reply -> submission && reply.status() == HttpStatus.OK_200)
                    .flatMap(MovableRead::findNextPath);
            if (lastPath.isPresent()) {
                var _ = sendOnce(cluster, OutgoingRequest.of("GET", lastPath.get()));
            }
        }
    }

    private static Optional<HttpReply> sendOnce(Cluster cluster, OutgoingRequest request) throws InterruptedException {
        return cluster.getLeader().sendOnce(request, Deadline.after(Duration.ZERO));
    }

    @Override
    public void close() {
        completionTask.stop();
        moveTask.close();
        completionTask.close();
    }
}
