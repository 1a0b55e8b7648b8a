package dev.bobbin.gateway.routing;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.cluster.LeaderReport;
import dev.bobbin.gateway.cluster.LiveQueryTracker;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.history.HistoryBuffer;
import dev.bobbin.gateway.routing.DispatchResult.Scope;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementText;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers a new statement with the least loaded cluster that may run it, within the cluster and user limits. */
public final class Dispatcher {
    public static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final int MAX_REGISTERED_KILL_COUNT = 10_000;
    private static final DispatchResult CLAIMED_ELSEWHERE =
            new DispatchResult.Deferred("Another gateway is registering the query", false);

    /** Is told of each registration before its client is. */
    @FunctionalInterface
    public interface RegistrationListener {
        void onRegistered(QueryId queryId, ClientStatement statement, HttpReply reply) throws InterruptedException;
    }

    private final ClusterRegistry clusters;
    private final RegistrationListener listener;
    private final SettingsLoader settings;
    private final HistoryBuffer history;
    private final MeterRegistry registry;

    /** The blocked starts whose leader has confirmed a heartbeat within the last second. */
    private final Cache<QueryId, Boolean> recentHeartbeats =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

    /** The calls of {@code kill_query} that this gateway has registered. A listing does not show the text of a prepared one. */
    private final Cache<QueryId, Boolean> registeredKills = Caffeine.newBuilder()
            .maximumSize(MAX_REGISTERED_KILL_COUNT)
            .expireAfterWrite(Duration.ofHours(1))
            .build();

    // Registrations in flight count toward the limits and the load.
    @GuardedBy("this")
    private final Multiset<String> registeringUsers = HashMultiset.create();

    @GuardedBy("this")
    private final Multiset<String> registeringClusters = HashMultiset.create();

    public Dispatcher(
            ClusterRegistry clusters,
            SettingsLoader settings,
            HistoryBuffer history,
            RegistrationListener listener,
            MeterRegistry registry) {
        this.listener = listener;
        this.clusters = clusters;
        this.settings = settings;
        this.history = history;
        this.registry = registry;
    }

    /** Returns false if the routing rules have changed since {@code route} was selected. */
    public boolean isCurrent(StatementRoute route) {
        return route.rules().equals(settings.getRules());
    }

    public StatementRoute selectRoute(ClientStatement statement) {
        Session session = statement.session();
        if (session.transactionId() != null && !QueryId.isValid(session.transactionId())) {
            throw new BobbinException(
                    GatewayErrorCode.CLUSTER_NOT_FOUND,
                    "Transaction ID '%s' names no cluster".formatted(session.transactionId()));
        }
        Optional<QueryId> killTarget =
                RuntimeProcedure.KILL_QUERY.findQueryId(statement.sql(), session.preparedStatements());
        RoutingRules rules = settings.getRules();
        String selectedGroup = rules.selectGroup(session, statement.getRequestedGroup());
        Optional<String> requiredClusterId = killTarget
                .or(() -> RuntimeProcedure.RESUME_QUERY.findQueryId(statement.sql(), session.preparedStatements()))
                .or(() -> Optional.ofNullable(session.transactionId()).map(QueryId::new))
                .map(QueryId::getClusterId);
        return new StatementRoute(
                session.user(),
                requiredClusterId
                        .flatMap(clusters::find)
                        .map(cluster -> cluster.getDefinition().routingGroup())
                        .orElse(selectedGroup),
                rules,
                requiredClusterId.orElse(null),
                killTarget.isPresent());
    }

    /** Returns whether the statement can take a cluster's slot that another statement of its routing group waits for. */
    public boolean competesInGroup(StatementRoute route) {
        return route.requiredClusterId() == null
                || clusters.find(route.requiredClusterId())
                        .map(Cluster::getDefinition)
                        .filter(definition -> definition.maxLiveQueries() > 0 && !definition.isDraining())
                        .isPresent();
    }

    /**
     * @param claim called before a registration; returns the statement, or empty if another gateway is registering it
     * @throws BobbinException if no cluster could ever run the statement
     */
    public DispatchResult dispatch(StatementRoute route, Supplier<Optional<ClientStatement>> claim)
            throws InterruptedException {
        Optional<String> requiredClusterId = Optional.ofNullable(route.requiredClusterId());
        if (route.kill()) {
            // A user at a limit must be able to kill a query.
            DispatchResult result = dispatchToOwner(requiredClusterId.orElseThrow(), claim);
            if (result instanceof DispatchResult.Answered(HttpReply reply)
                    && reply.headers().contains(ProtocolHeaders.QUERY_ID)) {
                registeredKills.put(new QueryId(reply.headers().get(ProtocolHeaders.QUERY_ID)), true);
            }
            return result;
        }
        String user = route.user();
        Optional<Integer> limit = settings.getRules().findUserLimit(user);
        if (limit.isPresent()) {
            for (Cluster cluster : clusters.getAll()) {
                if (!cluster.awaitQueryCount()) {
                    return new DispatchResult.Deferred(
                            "The live queries of user %s in cluster %s are not known yet"
                                    .formatted(user, cluster.getId()),
                            false,
                            Scope.USER);
                }
            }
        }
        if (!reserveUser(user, limit)) {
            return new DispatchResult.Deferred(
                    "User %s has reached the limit of %d live queries".formatted(user, limit.orElseThrow()),
                    false,
                    Scope.USER);
        }
        try {
            return requiredClusterId.isPresent()
                    ? dispatchWithinLimit(requiredClusterId.get(), claim)
                    : dispatchToGroup(route.group(), limit.isPresent(), claim);
        } finally {
            releaseUser(user);
        }
    }

    /** A draining cluster still takes the statements of its transactions, but a full one does not. */
    private DispatchResult dispatchWithinLimit(String clusterId, Supplier<Optional<ClientStatement>> claim)
            throws InterruptedException {
        Cluster cluster = clusters.find(clusterId).orElse(null);
        if (cluster == null || cluster.getDefinition().maxLiveQueries() == 0) {
            return dispatchToOwner(clusterId, claim);
        }
        var _ = cluster.awaitQueryCount();
        if (reserveCluster(List.of(cluster), false).isEmpty()) {
            boolean outage = cluster.getLeader().findReport().isEmpty();
            return new DispatchResult.Deferred(
                    "Cluster " + clusterId + (outage ? " has no leader" : " is full"), outage);
        }
        try {
            return dispatchToOwner(clusterId, claim);
        } finally {
            releaseCluster(cluster);
        }
    }

    /** Like {@link #dispatch}, but to the cluster {@code clusterId}, regardless of limits and drains. */
    public DispatchResult dispatchToOwner(String clusterId, Supplier<Optional<ClientStatement>> claim)
            throws InterruptedException {
        Cluster cluster;
        try {
            cluster = settings.findCluster(clusterId)
                    .orElseThrow(() -> new BobbinException(
                            GatewayErrorCode.CLUSTER_NOT_FOUND, "Cluster '%s' does not exist".formatted(clusterId)));
        } catch (StoreUnavailableException e) {
            return new DispatchResult.Deferred(requireNonNull(e.getMessage()), true);
        }
        DispatchResult withoutLeader = new DispatchResult.Deferred("Cluster " + clusterId + " has no leader", true);
        // The other gateways count a claim toward its user's limit.
        if (cluster.getLeader().findReport().isEmpty()) {
            return withoutLeader;
        }
        ClientStatement statement = claim.get().orElse(null);
        if (statement == null) {
            return CLAIMED_ELSEWHERE;
        }
        return registerStatement(statement.toRequest(false), statement, cluster)
                .<DispatchResult>map(DispatchResult.Answered::new)
                .orElse(withoutLeader);
    }

    private DispatchResult dispatchToGroup(
            String group, boolean hasUserLimit, Supplier<Optional<ClientStatement>> claim) throws InterruptedException {
        boolean mayHaveMissedDrain = !clusters.hasCurrentDefinitions();
        List<Cluster> candidates = clusters.getAll().stream()
                .filter(cluster -> cluster.getDefinition().routingGroup().equals(group))
                .collect(Collectors.toCollection(ArrayList::new));
        if (candidates.isEmpty()) {
            throw new BobbinException(
                    GatewayErrorCode.ROUTING_GROUP_NOT_FOUND, "Routing group '%s' has no cluster".formatted(group));
        }
        candidates.removeIf(cluster -> cluster.getDefinition().isDraining());
        if (candidates.isEmpty()) {
            return new DispatchResult.Deferred(
                    "Every cluster of routing group '%s' is draining".formatted(group), false, Scope.ROUTE);
        }
        for (Cluster cluster : candidates) {
            if (cluster.getDefinition().maxLiveQueries() > 0) {
                var _ = cluster.awaitQueryCount();
            }
        }
        HttpReply refusal = null;
        boolean failed = false;
        boolean draining = false;
        for (Optional<Cluster> next = reserveCluster(candidates, hasUserLimit);
                next.isPresent();
                next = reserveCluster(candidates, hasUserLimit)) {
            Cluster cluster = next.get();
            candidates.remove(cluster);
            try {
                ClientStatement statement = claim.get().orElse(null);
                if (statement == null) {
                    return CLAIMED_ELSEWHERE;
                }
                Optional<HttpReply> reply =
                        registerStatement(statement.toRequest(mayHaveMissedDrain), statement, cluster);
                if (reply.isEmpty()) {
                    failed = true;
                } else if (reply.get().status() == HttpStatus.CONFLICT_409) {
                    draining = true;
                } else if (reply.get().headers().contains(ProtocolHeaders.CLUSTER_REFUSAL)) {
                    refusal = reply.get();
                } else {
                    return new DispatchResult.Answered(reply.get());
                }
            } finally {
                releaseCluster(cluster);
            }
        }
        if (refusal != null) {
            return new DispatchResult.Answered(refusal);
        }
        if (draining && !failed) {
            return new DispatchResult.Deferred(
                    "Every available cluster of routing group '%s' is draining or full".formatted(group),
                    false,
                    Scope.ROUTE);
        }
        boolean outage = failed
                || candidates.stream()
                        .allMatch(cluster -> cluster.getLeader().findReport().isEmpty());
        return new DispatchResult.Deferred(
                (outage
                                ? "No cluster of routing group '%s' has a leader"
                                : "Every available cluster of routing group '%s' is full")
                        .formatted(group),
                outage,
                failed ? Scope.USER_AND_ROUTE : Scope.ROUTE);
    }

    /** A registration that is repeated or never answered is harmless, because a query starts on its first poll. */
    private Optional<HttpReply> registerStatement(OutgoingRequest request, ClientStatement statement, Cluster cluster)
            throws InterruptedException {
        Optional<HttpReply> reply;
        try {
            reply = ClusterCompatibility.sendIfSupported(
                    request, statement, cluster, Deadline.after(REGISTRATION_TIMEOUT));
        } catch (IllegalArgumentException e) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_USER_ERROR,
                    "The statement cannot be sent to cluster %s. With the gateway's headers, it may exceed http.max-header-size: %s"
                            .formatted(cluster.getId(), e.getMessage()),
                    e);
        }
        String queryId = reply.map(value -> value.headers().get(ProtocolHeaders.QUERY_ID))
                .orElse(null);
        if (queryId != null) {
            QuerySummary query =
                    QuerySummary.ofQueued(new QueryId(queryId), statement.session(), statement.sql(), null);
            cluster.getLiveQueries().add(query);
            history.add(query);
            history.addLongText(
                    query.queryId(), StatementText.includePreparedStatement(statement.sql(), statement.session()));
            listener.onRegistered(query.queryId(), statement, reply.orElseThrow());
            LOG.info("Query {} of user {} is registered with cluster {}", queryId, query.user(), cluster.getId());
            registry.counter("bobbin.gateway.routed.queries", "cluster", cluster.getId())
                    .increment();
        }
        return reply;
    }

    /**
     * Returns whether a request that starts the query may go to its cluster. A registration that has stopped counting toward the
     * limits needs capacity again, and the leader is told to keep it meanwhile.
     */
    public boolean admitStart(Cluster cluster, QueryId queryId, HttpFields ownerHeaders) throws InterruptedException {
        if (cluster.getDefinition().maxLiveQueries() > 0
                || !settings.getRules().userLimits().isEmpty()) {
            var _ = cluster.awaitQueryCount();
        }
        if (cluster.getLiveQueries()
                        .findUnpolled(queryId)
                        .filter(query -> !isKill(query))
                        .isEmpty()
                || reserveStart(cluster, queryId)) {
            return true;
        }
        if (recentHeartbeats.getIfPresent(queryId) != null) {
            return false;
        }
        Optional<HttpReply> reply = cluster.getLeader()
                .sendOnce(
                        new OutgoingRequest(
                                "POST", CoordinatorPaths.QUERIES + "/" + queryId + "/heartbeat", ownerHeaders, ""),
                        Deadline.after(Duration.ZERO));
        if (reply.isPresent() && reply.get().status() == HttpStatus.NO_CONTENT_204) {
            recentHeartbeats.put(queryId, true);
            return false;
        }
        // Any other status comes from a release without this endpoint, or means that the leader refuses the start too.
        return reply.isPresent();
    }

    private boolean isKill(QuerySummary query) {
        return registeredKills.getIfPresent(query.queryId()) != null
                || RuntimeProcedure.KILL_QUERY
                        .findQueryId(query.sql(), Map.of())
                        .isPresent();
    }

    private synchronized boolean reserveStart(Cluster cluster, QueryId queryId) {
        LiveQueryTracker queries = cluster.getLiveQueries();
        QuerySummary query = queries.findUnpolled(queryId).orElse(null);
        if (query == null) {
            return true;
        }
        if (!queries.isActive(query)) {
            int clusterLimit = cluster.getDefinition().maxLiveQueries();
            if ((clusterLimit > 0
                            && queries.countActive(_ -> true) + registeringClusters.count(cluster.getId())
                                    >= clusterLimit)
                    || countActiveQueries(query.user())
                            >= settings.getRules().findUserLimit(query.user()).orElse(Integer.MAX_VALUE)) {
                queries.recordBlockedStart(query);
                return false;
            }
        }
        queries.recordStart(queryId);
        return true;
    }

    public boolean isAtLimit(String user) {
        return settings.getRules()
                .findUserLimit(user)
                .filter(limit -> countQueries(user) >= limit)
                .isPresent();
    }

    /** Returns how many more queries the user may have, without the registrations in flight. It is negative above the limit. */
    public long countFreeSlots(String user) {
        return settings.getRules().findUserLimit(user).orElse(Integer.MAX_VALUE) - countRegisteredQueries(user);
    }

    /** Includes the blocked starts, so that no new statement overtakes them. */
    private synchronized long countQueries(String user) {
        return countActiveQueries(user)
                + clusters.getAll().stream()
                        .mapToLong(cluster -> cluster.getLiveQueries().countBlockedStarts(user::equals))
                        .sum();
    }

    private synchronized long countActiveQueries(String user) {
        return registeringUsers.count(user) + countRegisteredQueries(user);
    }

    private long countRegisteredQueries(String user) {
        return clusters.getAll().stream()
                .filter(cluster -> !cluster.isLost())
                .mapToLong(cluster -> cluster.getLiveQueries().countActive(user::equals))
                .sum();
    }

    private synchronized boolean reserveUser(String user, Optional<Integer> limit) {
        if (limit.isPresent() && countQueries(user) >= limit.get()) {
            return false;
        }
        registeringUsers.add(user);
        return true;
    }

    /** Prefers a cluster that can run tasks, then the fewest live queries per worker thread. */
    private synchronized Optional<Cluster> reserveCluster(List<Cluster> candidates, boolean hasUserLimit) {
        record Candidate(Cluster cluster, boolean degraded, double load) {}
        List<Candidate> eligible = new ArrayList<>();
        for (Cluster cluster : candidates) {
            Optional<LeaderReport> report = cluster.getLeader().findReport();
            long liveCount = cluster.getLiveQueries().countActive(_ -> true)
                    + cluster.getLiveQueries().countBlockedStarts(_ -> true)
                    + registeringClusters.count(cluster.getId());
            int limit = cluster.getDefinition().maxLiveQueries();
            boolean needsListing = (hasUserLimit || limit > 0) && !cluster.hasListing();
            if (report.isPresent() && !needsListing && (limit == 0 || liveCount < limit)) {
                eligible.add(new Candidate(
                        cluster,
                        report.get().unavailableReason() != null,
                        (liveCount + 1.0) / Math.max(1, report.get().threadCount())));
            }
        }
        // Gateways that see equal loads must not all choose the same cluster.
        Collections.shuffle(eligible, ThreadLocalRandom.current());
        Optional<Cluster> best = eligible.stream()
                .min(Comparator.comparing(Candidate::degraded).thenComparingDouble(Candidate::load))
                .map(Candidate::cluster);
        best.ifPresent(cluster -> registeringClusters.add(cluster.getId()));
        return best;
    }

    private synchronized void releaseUser(String user) {
        registeringUsers.remove(user);
    }

    private synchronized void releaseCluster(Cluster cluster) {
        registeringClusters.remove(cluster.getId());
    }
}
