package dev.bobbin.gateway.queue;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Copies the {@link ResolvedQueries} and the deferred cancellations to the log of every cluster, which then refuses to register those
 * queries. That holds after a restore of the store and all data directories, and while this gateway is down.
 */
final class TombstonePublisher implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int BATCH_KEY_COUNT = 200;
    private static final long NO_TERM = -1;

    private final ClusterRegistry clusters;
    private final ResolvedQueries resolvedQueries;
    private final DeferredRequests deferredRequests;
    private final Duration queueTimeout;
    private final Map<String, Publication> publicationsByClusterId = new ConcurrentHashMap<>();
    private final PeriodicTask task;

    TombstonePublisher(
            ClusterRegistry clusters,
            ResolvedQueries resolvedQueries,
            DeferredRequests deferredRequests,
            Duration queueTimeout) {
        this.clusters = clusters;
        this.resolvedQueries = resolvedQueries;
        this.deferredRequests = deferredRequests;
        this.queueTimeout = queueTimeout;
        task = new PeriodicTask("publish-tombstones", INTERVAL, this::publishToAll).start();
    }

    /** Returns when every cluster with a leader has logged the present tombstones, or after {@code TIMEOUT}. */
    void publishToAll() throws InterruptedException {
        Deadline deadline = Deadline.after(TIMEOUT);
        for (Cluster cluster : clusters.getAll()) {
            var _ = deadline.awaitResult(() -> publishTo(cluster));
        }
    }

    /** Returns whether the cluster has logged the present tombstones, or is of a release without them. */
    boolean publishTo(Cluster cluster) throws InterruptedException {
        return publicationsByClusterId
                .computeIfAbsent(cluster.getId(), _ -> new Publication())
                .sendMissingKeys(cluster);
    }

    /** A query that is older than {@code queueTimeout} is never dispatched, so it needs no tombstone. */
    private Set<String> collectKeys() {
        Set<String> keys = new LinkedHashSet<>();
        resolvedQueries
                .listCreatedSince(Math.max(0, System.currentTimeMillis() - queueTimeout.toMillis()))
                .forEach(queryId -> keys.add(TombstoneKeys.formatOutcomeKey(queryId)));
        deferredRequests.listCancellations().forEach(request -> keys.add(TombstoneKeys.formatCancellationKey(request)));
        return keys;
    }

    /** The keys that one cluster has confirmed. Each new leader gets all of them again, because the cluster may have been emptied. */
    private final class Publication {
        @GuardedBy("this")
        private final Set<String> confirmedKeys = new HashSet<>();

        @GuardedBy("this")
        private long confirmedTerm = NO_TERM;

        synchronized boolean sendMissingKeys(Cluster cluster) throws InterruptedException {
            long term = cluster.getLeader().findReport().map(LeaderReport::term).orElse(NO_TERM);
            if (term != confirmedTerm) {
                confirmedKeys.clear();
                confirmedTerm = term;
            }
            if (term == NO_TERM) {
                return false;
            }
            Set<String> keys = collectKeys();
            confirmedKeys.retainAll(keys);
            keys.removeAll(confirmedKeys);
            for (List<String> batch : Lists.partition(List.copyOf(keys), BATCH_KEY_COUNT)) {
                OutgoingRequest request = new OutgoingRequest(
                        "POST", CoordinatorPaths.TOMBSTONES, HttpFields.EMPTY, Json.MAPPER.writeValueAsString(batch));
                if (cluster.getLeader()
                        .sendOnce(request, Deadline.after(TIMEOUT))
                        .filter(reply -> !HttpStatus.isServerError(reply.status()))
                        .isEmpty()) {
                    return false;
                }
                confirmedKeys.addAll(batch);
            }
            return true;
        }
    }

    @Override
    public void close() {
        task.close();
    }
}
