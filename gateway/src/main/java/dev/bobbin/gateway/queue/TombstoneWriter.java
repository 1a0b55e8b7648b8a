package dev.bobbin.gateway.queue;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.util.ConcurrentCalls;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/** Logs a {@link QueueCancellation} in every cluster, since any of them may have the statement, or get it later. That needs no store. */
public final class TombstoneWriter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_UNLOGGED_COUNT = 10_000;

    /**
     * @param clusterQueryIds the IDs under which clusters have registered the statement
     * @param complete whether every cluster has logged the tombstone
     * @param answered whether every cluster has answered, which includes those of earlier releases
     */
    public record Result(List<QueryId> clusterQueryIds, boolean complete, boolean answered) {}

    private record Tombstone(String clusterId, String key) {}

    private final ClusterRegistry clusters;
    private final Set<Tombstone> unlogged;
    private final PeriodicTask retryTask;

    public TombstoneWriter(ClusterRegistry clusters, Configuration configuration) {
        this.clusters = clusters;
        unlogged = Collections.newSetFromMap(Caffeine.newBuilder()
                .maximumSize(MAX_UNLOGGED_COUNT)
                .expireAfterWrite(configuration.get(GatewayConfig.QUEUE_TIMEOUT))
                .<Tombstone, Boolean>build()
                .asMap());
        retryTask = new PeriodicTask("log-tombstones", INTERVAL, this::retryUnlogged).start();
    }

    /** A cluster that does not answer now gets the tombstone later, unless this gateway stops first. */
    public Result logCancellation(QueueCancellation cancellation) throws InterruptedException {
        String key = cancellation.formatKey();
        List<Optional<HttpReply>> replies =
                ConcurrentCalls.callForEach(clusters.getAll(), cluster -> logTombstone(cluster, key));
        // A cluster of an earlier release answers without its queries.
        List<HttpReply> listings = replies.stream()
                .flatMap(Optional::stream)
                .filter(reply -> reply.status() == HttpStatus.OK_200)
                .toList();
        return new Result(
                listings.stream()
                        .flatMap(reply -> Stream.of(reply.parseJson(QueryId[].class)))
                        .toList(),
                listings.size() == replies.size(),
                replies.stream().allMatch(Optional::isPresent));
    }

    private void retryUnlogged() throws InterruptedException {
        for (Tombstone tombstone : List.copyOf(unlogged)) {
            Optional<Cluster> cluster = clusters.find(tombstone.clusterId());
            if (cluster.isPresent()) {
                var _ = logTombstone(cluster.get(), tombstone.key());
            }
        }
    }

    /** Returns the leader's reply, or empty if there is none. */
    private Optional<HttpReply> logTombstone(Cluster cluster, String key) throws InterruptedException {
        OutgoingRequest request = new OutgoingRequest(
                "POST", CoordinatorPaths.TOMBSTONES, HttpFields.EMPTY, Json.MAPPER.writeValueAsString(List.of(key)));
        Optional<HttpReply> reply = cluster.getLeader()
                .sendOnce(request, Deadline.after(TIMEOUT))
                .filter(value -> !HttpStatus.isServerError(value.status()));
        Tombstone tombstone = new Tombstone(cluster.getId(), key);
        if (reply.isPresent()) {
            unlogged.remove(tombstone);
        } else if (!unlogged.contains(tombstone)) {
            unlogged.add(tombstone);
        }
        return reply;
    }

    @Override
    public void close() {
        retryTask.stop();
    }
}
