package dev.bobbin.gateway.api;

import com.google.common.base.Strings;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.http.HttpFields;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The polls and heartbeats that may have reached no leader. The next leader restarts their queries' client timeouts. For a first poll it
 * also starts a detached query, because its client may have left. They are in the store, so any gateway delivers them after a restart.
 */
public final class PendingStarts implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PendingStarts.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** From this number of starts on, only those of live queries are added. Only a leader can validate the others. */
    private static final int MAX_UNVALIDATED_START_COUNT = 10_000;

    /** Precedes the ID in the column {@code query_id} of a request that must not start its query. */
    private static final String HEARTBEAT_PREFIX = "touch:";

    /** @param requiredOwner empty for an administrator */
    private record Start(QueryId queryId, String requiredOwner, boolean heartbeatOnly) {
        Start(QueryId queryId, HttpFields ownerHeaders, boolean heartbeatOnly) {
            this(queryId, Strings.nullToEmpty(ownerHeaders.get(ProtocolHeaders.REQUIRED_OWNER)), heartbeatOnly);
        }

        static Optional<Start> parseRow(String key, String requiredOwner) {
            boolean heartbeatOnly = key.startsWith(HEARTBEAT_PREFIX);
            String queryId = heartbeatOnly ? key.substring(HEARTBEAT_PREFIX.length()) : key;
            return QueryId.isValid(queryId)
                    ? Optional.of(new Start(new QueryId(queryId), requiredOwner, heartbeatOnly))
                    : Optional.empty();
        }

        String formatKey() {
            return (heartbeatOnly ? HEARTBEAT_PREFIX : "") + queryId.value();
        }

        OutgoingRequest createRequest() {
            HttpFields headers = requiredOwner.isEmpty()
                    ? HttpFields.EMPTY
                    : HttpFields.build().add(ProtocolHeaders.REQUIRED_OWNER, requiredOwner);
            return new OutgoingRequest(
                    "POST",
                    CoordinatorPaths.QUERIES + "/" + queryId + (heartbeatOnly ? "/heartbeat" : "/start"),
                    headers,
                    "");
        }
    }

    private final Database database;
    private final SettingsLoader settings;
    private final PendingCancellations cancellations;
    private final Dispatcher dispatcher;
    private final Set<Start> undelivered = ConcurrentHashMap.newKeySet();
    private final PeriodicTask task;

    public PendingStarts(
            Database database, SettingsLoader settings, PendingCancellations cancellations, Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        this.database = database;
        this.settings = settings;
        this.cancellations = cancellations;
        task = new PeriodicTask("deliver-starts", INTERVAL, this::deliverStarts).start();
    }

    /** The start is on disk when this returns, unless the store is down. The leader checks the owner in {@code ownerHeaders}. */
    void addStart(Cluster cluster, QueryId queryId, HttpFields ownerHeaders) {
        addRequest(cluster, new Start(queryId, ownerHeaders, false));
    }

    /** Like {@link #addStart}, but never starts the query. */
    void addHeartbeat(Cluster cluster, QueryId queryId, HttpFields ownerHeaders) {
        addRequest(cluster, new Start(queryId, ownerHeaders, true));
    }

    private void addRequest(Cluster cluster, Start start) {
        QueryId queryId = start.queryId();
        if ((undelivered.size() < MAX_UNVALIDATED_START_COUNT
                        || cluster.getLiveQueries().contains(queryId))
                && undelivered.add(start)) {
            try {
                database.update(
                        "INSERT INTO pending_start (query_id, required_owner) VALUES (?, ?)",
                        start.formatKey(),
                        start.requiredOwner());
            } catch (StoreUnavailableException e) {
                LOG.warn("A held request for query {} is only in memory: {}", queryId, e.getMessage());
            }
        }
    }

    boolean hasStart(QueryId queryId) {
        return undelivered.stream()
                .anyMatch(start -> !start.heartbeatOnly() && start.queryId().equals(queryId));
    }

    private void deliverStarts() throws InterruptedException {
        // Delivery comes first, so that it does not depend on the store.
        List<Start> delivered = new ArrayList<>();
        for (Start start : List.copyOf(undelivered)) {
            if (deliverStart(start)) {
                undelivered.remove(start);
                delivered.add(start);
            }
        }
        database.updateAll(
                "DELETE FROM pending_start WHERE query_id = ? AND required_owner = ?",
                delivered.stream()
                        .<@Nullable Object[]>map(start -> new Object[] {start.formatKey(), start.requiredOwner()})
                        .toList());
        for (Map.Entry<String, String> row : database.query(
                "SELECT query_id, required_owner FROM pending_start",
                row -> Map.entry(row.getString(1), row.getString(2)))) {
            Start.parseRow(row.getKey(), row.getValue()).ifPresent(undelivered::add);
        }
    }

    /** Returns whether a leader has answered, or the cluster was removed. */
    private boolean deliverStart(Start start) throws InterruptedException {
        Optional<Cluster> cluster = settings.findCluster(start.queryId().getClusterId());
        if (cluster.isEmpty()) {
            return settings.hasUnknownClusterExpired(start.queryId().getClusterId());
        }
        return (cancellations.deliverBeforePoll(start.queryId())
                && (start.heartbeatOnly()
                        || dispatcher.admitStart(
                                cluster.get(),
                                start.queryId(),
                                start.createRequest().headers()))
                && cluster.get()
                        .getLeader()
                        .sendOnce(start.createRequest(), Deadline.after(REQUEST_TIMEOUT))
                        .isPresent());
    }

    @Override
    public void close() {
        task.stop();
    }
}
