package dev.bobbin.gateway.queue;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.util.ConcurrentCalls;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;

/** Logs a {@link QueueCancellation} in every cluster, since any of them may have the statement, or get it later. That needs no store. */
public final class TombstoneWriter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private static final int MAX_UNLOGGED_COUNT = 10_000;

    /**
     * @param clusterQueryIds the IDs under which clusters have registered the statement
     * @param complete whether every cluster has logged the tombstone
     * @param unanswered the clusters that have not answered. Those of earlier releases answer too
     */
    public record Result(List<QueryId> clusterQueryIds, boolean complete, List<Cluster> unanswered) {}

    private record Tombstone(String clusterId, String key) {}

    private final ClusterRegistry clusters;
    private final Set<Tombstone> unlogged;

    /** For the clusters that this gateway learns of later. */
    private final Set<String> recentKeys;

    private final PeriodicTask retryTask;

    /** Only the thread of {@code retryTask} accesses this. */
    private Set<String> knownClusterIds = Set.of();

    public TombstoneWriter(ClusterRegistry clusters, Configuration configuration) {
        this.clusters = clusters;
        unlogged = createBoundedSet(configuration);
        recentKeys = createBoundedSet(configuration);
        retryTask = new PeriodicTask("log-tombstones", INTERVAL, this::retryUnlogged).start();
    }

    private static <T> Set<T> createBoundedSet(Configuration configuration) {
        return Collections.newSetFromMap(Caffeine.newBuilder()
                .maximumSize(MAX_UNLOGGED_COUNT)
                .expireAfterWrite(configuration.get(GatewayConfig.QUEUE_TIMEOUT))
                .<T, Boolean>build()
                .asMap());
    }

    /** Returns whether the statement may be registered in a cluster that this gateway does not know. See {@link OwnerLookup#announceRegistration}. */
    public boolean mayBeInUnknownCluster(QueryId queryId) throws InterruptedException {
        List<String> keys = List.of(QueueCancellation.formatRegistrationMarker(queryId));
        return ConcurrentCalls.callForEach(
                        clusters.getAll(),
                        cluster -> cluster.getTombstones().lookUpKeys(keys).orElse(true))
                .contains(true);
    }

    /** A cluster that does not answer now, or is not known yet, gets the tombstone later, unless this gateway stops first. */
    public Result logCancellation(QueueCancellation cancellation) throws InterruptedException {
        String key = cancellation.formatKey();
        recentKeys.add(key);
        List<Cluster> targets = List.copyOf(clusters.getAll());
        List<Optional<HttpReply>> replies = ConcurrentCalls.callForEach(targets, cluster -> logTombstone(cluster, key));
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
                IntStream.range(0, targets.size())
                        .filter(index -> replies.get(index).isEmpty())
                        .mapToObj(targets::get)
                        .toList());
    }

    private void retryUnlogged() throws InterruptedException {
        Set<String> clusterIds = clusters.getAll().stream().map(Cluster::getId).collect(Collectors.toSet());
        for (String clusterId : Sets.difference(clusterIds, knownClusterIds)) {
            recentKeys.forEach(key -> unlogged.add(new Tombstone(clusterId, key)));
        }
        knownClusterIds = clusterIds;
        for (Tombstone tombstone : List.copyOf(unlogged)) {
            Optional<Cluster> cluster = clusters.find(tombstone.clusterId());
            if (cluster.isPresent()) {
                var _ = logTombstone(cluster.get(), tombstone.key());
            }
        }
    }

    /** Returns the leader's reply, or empty if there is none. */
    private Optional<HttpReply> logTombstone(Cluster cluster, String key) throws InterruptedException {
        Optional<HttpReply> reply = cluster.getTombstones().addKey(key);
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
