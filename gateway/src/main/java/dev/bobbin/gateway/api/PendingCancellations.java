package dev.bobbin.gateway.api;

import com.google.common.base.Strings;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.LocalStateFile;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CommitLeaseToken;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the cancellations that no leader has confirmed, because Java clients send one only once. They are in the store, so
 * any gateway delivers them after a crash. {@link CommitLeaseRenewer} orders them before the commits of their queries. Each
 * gateway also has a copy in its data directory, which replaces the store during an outage; see {@link GatewayRegistrations}.
 */
public final class PendingCancellations implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PendingCancellations.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    /** Above the length of any page's path. Only a leader can validate a path, so this bounds what a request stores. */
    private static final int MAX_PATH_LENGTH = 500;

    private static final Duration REGISTRATION_INTERVAL = Duration.ofMinutes(1);
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(8);

    /** From this number of cancellations on, only those of live queries are added. Only a leader can validate the others. */
    private static final int MAX_UNVALIDATED_COUNT = 10_000;

    /** How long a restarted gateway waits for the store before it relies on its copy, which lacks unacknowledged cancellations. */
    private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(5);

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

    /**
     * @param owner the node that may use {@code gatewayId} again, or null once its registration is deleted
     * @param expiryMillis until this time, {@code cancellations} includes every acknowledged one that is not delivered
     */
    private record LocalCopy(
            String gatewayId, @Nullable String owner, long expiryMillis, Set<Cancellation> cancellations) {
        /** Two gateways with one registration would confirm each other's copies, so a cloned data directory must not keep it. */
        boolean isReusableBy(String node) {
            return node.equals(owner) && (expiryMillis == 0 || expiryMillis > System.currentTimeMillis());
        }
    }

    private final Database database;
    private final SettingsLoader settings;
    private final LocalStateFile<LocalCopy> copyFile;
    private final String gatewayId;
    private final GatewayRegistrations registrations;
    private final List<PeriodicTask> storeTasks;
    private final PeriodicTask deliveryTask;

    /** The cancellations that this gateway has received or read, so that a poll never waits for the store. */
    private final SetMultimap<QueryId, Cancellation> undelivered =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());

    private final Set<String> invalidQueryIds = Sets.newConcurrentHashSet();

    private volatile Deadline firstReadDeadline = Deadline.after(FIRST_READ_TIMEOUT);
    private volatile boolean storeFailing;

    @GuardedBy("this")
    private @Nullable LocalCopy savedCopy;

    private volatile @Nullable String copyOwner;
    private volatile long registeredExpiryMillis;
    private volatile long copyExpiryMillis;
    private Deadline nextRegistration = Deadline.after(Duration.ZERO);

    public PendingCancellations(Database database, SettingsLoader settings, Configuration configuration) {
        this.database = database;
        this.settings = settings;
        copyFile = new LocalStateFile<>(
                configuration.get(NodeConfig.DATA_DIRECTORY).resolve("cancellations-v1.json"), LocalCopy.class);
        String node = configuration.find(NodeConfig.ID).orElse("") + "@" + configuration.get(NodeConfig.HOST);
        Optional<LocalCopy> storedCopy = copyFile.readValue();
        storedCopy
                .map(LocalCopy::cancellations)
                .orElse(Set.of())
                .forEach(cancellation -> undelivered.put(cancellation.queryId(), cancellation));
        savedCopy = storedCopy.orElse(null);
        LocalCopy copy = storedCopy
                .filter(stored -> stored.isReusableBy(node))
                .orElseGet(() -> new LocalCopy(UUID.randomUUID().toString(), node, 0, Set.of()));
        gatewayId = copy.gatewayId();
        copyOwner = node;
        registeredExpiryMillis = copy.expiryMillis();
        copyExpiryMillis = copy.expiryMillis();
        registrations = new GatewayRegistrations(database, gatewayId);
        storeTasks = List.of(
                new PeriodicTask("register-gateway", INTERVAL, this::renewRegistration).start(),
                new PeriodicTask("copy-cancellations", INTERVAL, this::copyCancellations).start());
        deliveryTask = new PeriodicTask("deliver-cancellations", INTERVAL, this::deliverCancellations).start();
    }

    /**
     * Sends {@code request} to the leader until {@code deadline}, and then saves it. Returns the leader's reply, or empty once
     * every registered gateway has the request on disk and every commit lease that could have missed it has expired.
     */
    Optional<HttpReply> sendOrSave(Cluster cluster, QueryId queryId, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        Optional<HttpReply> reply = cluster.getLeader().send(request, deadline);
        if (reply.isPresent()) {
            return reply;
        }
        if (undelivered.size() >= MAX_UNVALIDATED_COUNT
                && !cluster.getLiveQueries().contains(queryId)) {
            throw new HttpStatusException(
                    HttpStatus.SERVICE_UNAVAILABLE_503,
                    MAX_UNVALIDATED_COUNT + " cancellations already wait for a leader");
        }
        Cancellation cancellation = addCancellation(queryId, request);
        Map<String, Long> copyCounts = registrations.readCopyCounts();
        Deadline copyDeadline = Deadline.after(COPY_TIMEOUT);
        while (!registrations.haveAllCopiedSince(copyCounts) && isStored(cancellation)) {
            if (copyDeadline.hasPassed()) {
                throw new HttpStatusException(
                        HttpStatus.SERVICE_UNAVAILABLE_503,
                        "The cancellation of query " + queryId
                                + " is saved, but neither a leader nor every gateway has confirmed it");
            }
            reply = cluster.getLeader().send(request, Deadline.after(INTERVAL));
            if (reply.isPresent()) {
                return reply;
            }
        }
        return cluster.getLeader().send(request, Deadline.after(CommitLeaseToken.LEASE_DURATION));
    }

    /** Returns false once a gateway has delivered the cancellation. */
    private boolean isStored(Cancellation cancellation) {
        return !database.query(
                        "SELECT 1 FROM pending_cancellation WHERE page_path = ? AND required_owner = ?",
                        _ -> true,
                        cancellation.pagePath(),
                        cancellation.requiredOwner())
                .isEmpty();
    }

    private Cancellation addCancellation(QueryId queryId, OutgoingRequest request) {
        if (request.pathAndQuery().length() > MAX_PATH_LENGTH) {
            throw new HttpStatusException(HttpStatus.NOT_FOUND_404, "Query " + queryId + " has no such page");
        }
        Cancellation cancellation = new Cancellation(
                queryId,
                request.pathAndQuery(),
                Strings.nullToEmpty(request.headers().get(ProtocolHeaders.REQUIRED_OWNER)));
        // If the store fails, the client gets status 503, which Java clients ignore. This gateway still delivers it.
        undelivered.put(queryId, cancellation);
        try {
            saveCopy();
        } catch (UncheckedIOException e) {
            LOG.warn("The cancellation of query {} is not in the data directory", queryId, e);
        }
        database.update(
                "INSERT INTO pending_cancellation (query_id, page_path, required_owner) VALUES (?, ?, ?)",
                queryId.value(),
                cancellation.pagePath(),
                cancellation.requiredOwner());
        return cancellation;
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

    /** Returns whether the cluster has received every cancellation that this gateway has copied or, without a valid copy, that is saved. */
    boolean deliverToCluster(String clusterId) throws InterruptedException {
        // The expiry is read first, because it covers only the cancellations that were copied before it was set.
        long expiryMillis = firstReadDeadline.hasPassed() ? copyExpiryMillis : 0;
        Set<Cancellation> cancellations = Sets.newHashSet(undelivered.values().toArray(new Cancellation[0]));
        if (System.currentTimeMillis() > expiryMillis) {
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

    private void renewRegistration() {
        if (nextRegistration.hasPassed()) {
            registeredExpiryMillis = registrations.renewRegistration();
            nextRegistration = Deadline.after(REGISTRATION_INTERVAL);
        }
    }

    private synchronized void saveCopy() {
        LocalCopy copy = new LocalCopy(
                gatewayId,
                copyOwner,
                copyExpiryMillis,
                Set.copyOf(Arrays.asList(undelivered.values().toArray(new Cancellation[0]))));
        if (!copy.equals(savedCopy) || !copyFile.exists()) {
            copyFile.writeValue(copy);
            savedCopy = copy;
        }
    }

    private void copyCancellations() {
        long expiryMillis = registeredExpiryMillis;
        List<Cancellation> stored;
        try {
            stored = readCancellations();
            storeFailing = false;
        } catch (StoreUnavailableException e) {
            storeFailing = true;
            throw e;
        }
        stored.forEach(cancellation -> undelivered.put(cancellation.queryId(), cancellation));
        copyExpiryMillis = expiryMillis;
        firstReadDeadline = Deadline.after(Duration.ZERO);
        saveCopy();
        if (!stored.isEmpty()) {
            registrations.incrementCopyCount();
        }
    }

    private void deliverCancellations() throws InterruptedException {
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
        if (cluster.isEmpty()) {
            return settings.hasUnknownClusterExpired(cancellation.queryId().getClusterId());
        }
        try {
            return cluster.get()
                    .getLeader()
                    .sendOnce(cancellation.createRequest(), Deadline.after(REQUEST_TIMEOUT))
                    .filter(reply -> !HttpStatus.isServerError(reply.status()))
                    .isPresent();
        } catch (IllegalArgumentException e) {
            LOG.warn("Dropping a cancellation of query {} whose request is invalid", cancellation.queryId(), e);
            return true;
        }
    }

    /** During an outage of the store the registration stays, so that commits go on after a restart. */
    @Override
    public void close() {
        deliveryTask.stop();
        storeTasks.forEach(PeriodicTask::stop);
        storeTasks.forEach(PeriodicTask::close);
        if (!storeFailing) {
            try {
                copyExpiryMillis = 0;
                saveCopy();
                registrations.deleteRegistration();
                copyOwner = null;
                saveCopy();
            } catch (StoreUnavailableException | UncheckedIOException e) {
                LOG.warn("The gateway's registration stays in the store until it expires", e);
            }
        }
    }
}
