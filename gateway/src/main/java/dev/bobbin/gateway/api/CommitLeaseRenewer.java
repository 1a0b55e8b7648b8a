package dev.bobbin.gateway.api;

import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CommitLeaseToken;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/** Renews each leader's commit lease, which {@link CommitLeaseToken} describes. No cluster delays the renewal of another. */
public final class CommitLeaseRenewer implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private final ClusterRegistry clusters;
    private final PendingCancellations cancellations;
    private final Map<Cluster, PeriodicTask> renewalTasks = new ConcurrentHashMap<>();
    private final PeriodicTask updateTask;

    public CommitLeaseRenewer(ClusterRegistry clusters, PendingCancellations cancellations) {
        this.clusters = clusters;
        this.cancellations = cancellations;
        updateTask = new PeriodicTask("update-commit-leases", INTERVAL, this::updateRenewalTasks).start();
    }

    private void updateRenewalTasks() {
        List<Cluster> current = List.copyOf(clusters.getAll());
        renewalTasks.forEach((cluster, task) -> {
            if (!current.contains(cluster)) {
                task.stop();
                renewalTasks.remove(cluster);
            }
        });
        for (Cluster cluster : current) {
            renewalTasks.computeIfAbsent(
                    cluster,
                    _ -> new PeriodicTask("renew-commit-lease-" + cluster.getId(), INTERVAL, new Renewal(cluster))
                            .start());
        }
    }

    private final class Renewal implements PeriodicTask.Action {
        private final Cluster cluster;
        private CommitLeaseToken token = CommitLeaseToken.NONE;

        Renewal(Cluster cluster) {
            this.cluster = cluster;
        }

        @Override
        public void run() throws InterruptedException {
            if (cluster.getLeader().findReport().isEmpty() || !cancellations.deliverToCluster(cluster.getId())) {
                return;
            }
            OutgoingRequest request = new OutgoingRequest(
                    "PUT", CommitLeaseToken.PATH, HttpFields.EMPTY, Json.MAPPER.writeValueAsString(token));
            cluster.getLeader()
                    .sendOnce(request, Deadline.after(CommitLeaseToken.LEASE_DURATION))
                    .filter(reply -> reply.status() == HttpStatus.OK_200)
                    .ifPresent(reply -> token = reply.parseJson(CommitLeaseToken.class));
        }
    }

    @Override
    public void close() {
        updateTask.close();
        renewalTasks.values().forEach(PeriodicTask::stop);
    }
}
