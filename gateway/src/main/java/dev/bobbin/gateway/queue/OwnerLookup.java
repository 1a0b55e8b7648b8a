package dev.bobbin.gateway.queue;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/** Finds the cluster that has started or canceled a statement which the store shows as waiting, as after a restore or an outage. */
final class OwnerLookup {
    private static final Duration ANSWER_RETENTION = Duration.ofMinutes(1);

    /** A leader that answers probes but no lookups would otherwise delay each waiting statement by a request's timeout. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    private static final int MAX_REAPPEARED_COUNT = 100_000;

    private record Lookup(String clusterId, QueryId queryId) {}

    private final ClusterRegistry clusters;

    /** An answer stays valid, because the store records any later dispatch or cancel until its next outage. */
    private final Cache<Lookup, Boolean> answers =
            Caffeine.newBuilder().expireAfterAccess(ANSWER_RETENTION).build();

    private final Cache<String, Boolean> unresponsiveClusterIds =
            Caffeine.newBuilder().expireAfterWrite(RETRY_DELAY).build();

    private final Cache<QueryId, Boolean> reappearedIds =
            Caffeine.newBuilder().maximumSize(MAX_REAPPEARED_COUNT).build();

    private volatile long lastStoreOutageEpochMillis = System.currentTimeMillis();

    OwnerLookup(ClusterRegistry clusters) {
        this.clusters = clusters;
    }

    void recordStoreOutage() {
        lastStoreOutageEpochMillis = System.currentTimeMillis();
        answers.invalidateAll();
    }

    /** Records that the store shows a query as waiting which it did not show before. A short restart of a database fails no request. */
    void recordReappearance(QueryId queryId) {
        reappearedIds.put(queryId, true);
        clusters.getAll().forEach(cluster -> answers.invalidate(new Lookup(cluster.getId(), queryId)));
    }

    /** Returns whether {@code query} has reappeared, or is older than this gateway or the store's latest outage, which can hide that. */
    boolean mayBeRestored(QueuedQueryHandle query) {
        return query.summary().createdEpochMillis() <= lastStoreOutageEpochMillis
                || reappearedIds.getIfPresent(query.queryId()) != null;
    }

    /** Returns false while a gateway that has just started is still looking for a cluster's leader. */
    boolean awaitLeaderDiscovery() throws InterruptedException {
        for (Cluster cluster : clusters.getAll()) {
            if (cluster.getLeader().findReport().isEmpty() && !cluster.awaitQueryCount()) {
                return false;
            }
        }
        return true;
    }

    /** Skips a cluster without a leader, since a second registration of a started statement is never polled. */
    Optional<String> findOwnerId(QueuedQueryHandle query) throws InterruptedException {
        for (Cluster cluster : clusters.getAll()) {
            if (isOwner(cluster, query)) {
                return Optional.of(cluster.getId());
            }
        }
        return Optional.empty();
    }

    private boolean isOwner(Cluster cluster, QueuedQueryHandle query) throws InterruptedException {
        Lookup lookup = new Lookup(cluster.getId(), query.queryId());
        Boolean answer = answers.getIfPresent(lookup);
        if (answer != null) {
            return answer;
        }
        if (cluster.getLeader().findReport().isEmpty()
                || unresponsiveClusterIds.getIfPresent(cluster.getId()) != null) {
            return false;
        }
        String body = Json.MAPPER.writeValueAsString(
                QueueCancellation.listKeys(query.queryId(), query.slug(), query.getUser()));
        Optional<HttpReply> reply = cluster.getLeader()
                .sendOnce(
                        new OutgoingRequest("POST", CoordinatorPaths.OWNER_LOOKUP, HttpFields.EMPTY, body),
                        Deadline.after(Duration.ZERO));
        if (reply.isEmpty()) {
            unresponsiveClusterIds.put(cluster.getId(), true);
            return false;
        }
        // A cluster of an earlier release answers with status 404.
        boolean owner = reply.get().status() == HttpStatus.OK_200 && reply.get().parseJson(Boolean.class);
        answers.put(lookup, owner);
        return owner;
    }
}
