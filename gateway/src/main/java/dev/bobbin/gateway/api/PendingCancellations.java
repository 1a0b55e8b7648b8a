package dev.bobbin.gateway.api;

import com.google.common.base.Strings;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CommitLeaseToken;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the cancellations that no leader has confirmed, because Java clients send one only once. They are in the store, so
 * any gateway delivers them after a crash. {@link CommitLeaseRenewer} orders them before the commits of their queries.
 */
public final class PendingCancellations implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PendingCancellations.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Above the length of any page's path. Only a leader can validate a path, so this bounds what a request stores. */
    private static final int MAX_PATH_LENGTH = 500;

    /** After the store has failed for this long, commits go ahead with the cancellations that this gateway knows. */
    private static final Duration STORE_OUTAGE_TIMEOUT = Duration.ofSeconds(5);

    /**
     * @param pagePath the path of a page, or that of the leader's endpoint that cancels a query by its ID
     * @param requiredOwner empty for an administrator
     */
    private record Cancellation(QueryId queryId, String pagePath, String requiredOwner) {
        OutgoingRequest createRequest() {
            HttpFields headers = requiredOwner.isEmpty()
                    ? HttpFields.EMPTY
                    : HttpFields.build()
                            .add(ProtocolHeaders.REQUIRED_OWNER, requiredOwner)
                            .add(ProtocolHeaders.USER, requiredOwner);
            return new OutgoingRequest(
                    pagePath.startsWith(CoordinatorPaths.QUERIES) ? "POST" : "DELETE", pagePath, headers, "");
        }
    }

    private final Database database;
    private final SettingsLoader settings;
    private final PeriodicTask task;

    /** The cancellations that this gateway has received or read, so that a poll never waits for the store. */
    private final SetMultimap<QueryId, Cancellation> undelivered =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());

    private final Set<String> invalidQueryIds = Sets.newConcurrentHashSet();

    /** Null unless the latest periodic read of the store has failed. */
    private volatile @Nullable Deadline storeOutageDeadline;

    public PendingCancellations(Database database, SettingsLoader settings) {
        this.database = database;
        this.settings = settings;
        task = new PeriodicTask("deliver-cancellations", INTERVAL, this::deliverCancellations).start();
    }

    /**
     * Sends {@code request} to the leader until {@code deadline}, and then saves it. Returns the leader's reply, or empty once
     * the request is on disk and every commit lease that could have missed it has expired.
     */
    Optional<HttpReply> sendOrSave(Cluster cluster, QueryId queryId, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        Optional<HttpReply> reply = cluster.getLeader().send(request, deadline);
        if (reply.isPresent()) {
            return reply;
        }
        addCancellation(queryId, request);
        return cluster.getLeader().send(request, Deadline.after(CommitLeaseToken.LEASE_DURATION));
    }

    private void addCancellation(QueryId queryId, OutgoingRequest request) {
        if (request.pathAndQuery().length() > MAX_PATH_LENGTH) {
            throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "Query " + queryId + " has no such page");
        }
        Cancellation cancellation = new Cancellation(
                queryId,
                request.pathAndQuery(),
                Strings.nullToEmpty(request.headers().get(ProtocolHeaders.REQUIRED_OWNER)));
        // If the store fails, the client gets status 503, which Java clients ignore. This gateway still delivers it.
        undelivered.put(queryId, cancellation);
        database.update(
                "INSERT INTO pending_cancellation (query_id, page_path, required_owner) VALUES (?, ?, ?)",
                queryId.value(),
                cancellation.pagePath(),
                cancellation.requiredOwner());
    }

    /**
     * Returns whether every acknowledged cancellation of {@code queryId} is now delivered. A poll must not overtake one, because
     * the first poll starts the statement.
     */
    boolean deliverBeforePoll(QueryId queryId) throws InterruptedException {
        for (Cancellation cancellation : undelivered.get(queryId).toArray(new Cancellation[0])) {
            if (!deliverCancellation(cancellation)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the cluster has received every cancellation that was saved before this call. */
    boolean deliverToCluster(String clusterId) throws InterruptedException {
        Set<Cancellation> cancellations = Sets.newHashSet(undelivered.values().toArray(new Cancellation[0]));
        Deadline outageDeadline = storeOutageDeadline;
        if (outageDeadline == null || !outageDeadline.hasPassed()) {
            cancellations.addAll(readCancellations());
        }
        for (Cancellation cancellation : cancellations) {
            if (cancellation.queryId().getClusterId().equals(clusterId) && !deliverCancellation(cancellation)) {
                return false;
            }
        }
        return true;
    }

    /** Skips a row that names no query, because it would otherwise stop the commits of all clusters. */
    private List<Cancellation> readCancellations() {
        return database
                .query(
                        "SELECT DISTINCT query_id, page_path, required_owner FROM pending_cancellation",
                        this::decodeCancellation)
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Cancellation> decodeCancellation(ResultSet row) throws SQLException {
        String queryId = row.getString(1);
        if (!QueryId.isValid(queryId)) {
            if (invalidQueryIds.add(queryId)) {
                LOG.warn("Ignoring a row of table pending_cancellation with the invalid query_id '{}'", queryId);
            }
            return Optional.empty();
        }
        return Optional.of(new Cancellation(new QueryId(queryId), row.getString(2), row.getString(3)));
    }

    private void deliverCancellations() throws InterruptedException {
        try {
            readCancellations().forEach(cancellation -> undelivered.put(cancellation.queryId(), cancellation));
            storeOutageDeadline = null;
        } catch (StoreUnavailableException e) {
            if (storeOutageDeadline == null) {
                storeOutageDeadline = Deadline.after(STORE_OUTAGE_TIMEOUT);
            }
            throw e;
        }
        for (Cancellation cancellation : undelivered.values().toArray(new Cancellation[0])) {
            if (deliverCancellation(cancellation)) {
                undelivered.remove(cancellation.queryId(), cancellation);
                database.update(
                        "DELETE FROM pending_cancellation WHERE page_path = ? AND required_owner = ?",
                        cancellation.pagePath(),
                        cancellation.requiredOwner());
            }
        }
    }

    /** Returns whether a leader has answered, the cluster was removed, or the request can never be sent. */
    private boolean deliverCancellation(Cancellation cancellation) throws InterruptedException {
        Optional<Cluster> cluster = settings.findCluster(cancellation.queryId().getClusterId());
        try {
            return cluster.isEmpty()
                    || cluster.get()
                            .getLeader()
                            .sendOnce(cancellation.createRequest(), Deadline.after(REQUEST_TIMEOUT))
                            .filter(reply -> !HttpStatus.isServerError(reply.status()))
                            .isPresent();
        } catch (IllegalArgumentException e) {
            LOG.warn("Dropping a cancellation of query {} whose request is invalid", cancellation.queryId(), e);
            return true;
        }
    }

    @Override
    public void close() {
        task.stop();
    }
}
