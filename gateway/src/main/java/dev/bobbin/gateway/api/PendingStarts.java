package dev.bobbin.gateway.api;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpFields;

/**
 * The queries whose first poll may have reached no leader. The next leader starts those that are detached, because their clients
 * may have left.
 */
public final class PendingStarts implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterRegistry clusters;
    private final PendingCancellations cancellations;
    private final Map<QueryId, OutgoingRequest> requests = new ConcurrentHashMap<>();
    private final PeriodicTask task;

    public PendingStarts(ClusterRegistry clusters, PendingCancellations cancellations) {
        this.clusters = clusters;
        this.cancellations = cancellations;
        task = new PeriodicTask("deliver-starts", INTERVAL, this::deliverStarts).start();
    }

    /** Ignores a query that is not live, which bounds the memory. The leader checks the owner in {@code ownerHeaders}. */
    void addStart(Cluster cluster, QueryId queryId, HttpFields ownerHeaders) {
        if (cluster.getLiveQueries().contains(queryId)) {
            requests.putIfAbsent(
                    queryId,
                    new OutgoingRequest("POST", CoordinatorPaths.QUERIES + "/" + queryId + "/start", ownerHeaders, ""));
        }
    }

    private void deliverStarts() throws InterruptedException {
        for (Map.Entry<QueryId, OutgoingRequest> entry : Map.copyOf(requests).entrySet()) {
            Optional<Cluster> cluster = clusters.find(entry.getKey().getClusterId());
            if (cluster.isEmpty()
                    || (cancellations.deliverBeforePoll(entry.getKey())
                            && cluster.get()
                                    .getLeader()
                                    .sendOnce(entry.getValue(), Deadline.after(REQUEST_TIMEOUT))
                                    .isPresent())) {
                requests.remove(entry.getKey());
            }
        }
    }

    @Override
    public void close() {
        task.stop();
    }
}
