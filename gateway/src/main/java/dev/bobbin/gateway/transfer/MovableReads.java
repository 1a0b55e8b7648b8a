package dev.bobbin.gateway.transfer;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpFields;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the statements of live reads in the store until they deliver a row. They are written in the background and only after
 * {@code SAVE_DELAY}, so a short query causes no write, and no query waits for one.
 */
public final class MovableReads implements Dispatcher.RegistrationListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MovableReads.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    /** Above the interval of a cluster's listings, which show that a query has ended through another gateway. */
    private static final Duration SAVE_DELAY = Duration.ofMillis(1500);

    /** Above the maximum age of a recent listing, so that the listing is younger than a row of this age. */
    private static final Duration CLEANUP_DELAY = Duration.ofSeconds(15);

    /** Bounds the rows of a cluster that was removed. */
    private static final Duration RETENTION = Duration.ofDays(30);

    private static final Duration DELETION_TIMEOUT = Duration.ofSeconds(1);
    private static final String DELETE = "DELETE FROM movable_read WHERE query_id = ? AND ? IN ('', user_name)";

    private static final int MAX_UNSAVED_ID_COUNT = 20_000;
    private static final int REGISTRATION_OVERHEAD_BYTES = 2048;

    private record Registration(QueryId queryId, ClientStatement statement, HttpReply reply, Deadline saveDeadline) {
        /** The session has a second copy of each header. */
        int estimateSizeBytes() {
            long headerLength = statement.headers().stream()
                    .mapToLong(header -> header.name().length() + header.value().length())
                    .sum();
            return Ints.saturatedCast(REGISTRATION_OVERHEAD_BYTES
                    + reply.body().length
                    + Character.BYTES * (statement.sql().length() + 2 * headerLength));
        }
    }

    /** @param requiredOwner empty if any user's read is meant */
    private record Removal(QueryId queryId, String requiredOwner) {}

    private final Database database;
    private final ClusterRegistry clusters;
    private final Function<String, HttpFields> ownerHeadersByUser;
    private final Map<QueryId, Registration> registrations = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .executor(Runnable::run)
            .<QueryId, Registration>weigher((_, registration) -> registration.estimateSizeBytes())
            .build()
            .asMap();

    /** The queries whose statement no other gateway has seen, and which this one has not tried to save. They cannot have moved. */
    private final Set<QueryId> unsavedIds = createBoundedSet();

    private final Set<Removal> removals = createBoundedSet();

    /** Without a listing, another gateway saves a read that has just delivered rows through this one. Its removal is then repeated. */
    private final Set<Removal> recentRemovals = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(MAX_UNSAVED_ID_COUNT)
            .expireAfterWrite(CLEANUP_DELAY)
            .<Removal, Boolean>build()
            .asMap());

    private final PeriodicTask writer;
    private Map<String, List<QueryId>> previousListings = Map.of();
    private Deadline nextCleanup = Deadline.after(CLEANUP_DELAY);

    /** @param ownerHeadersByUser returns the headers that restrict a request to the queries that a user may kill */
    public MovableReads(Database database, ClusterRegistry clusters, Function<String, HttpFields> ownerHeadersByUser) {
        this.ownerHeadersByUser = ownerHeadersByUser;
        this.database = database;
        this.clusters = clusters;
        writer = new PeriodicTask("save-movable-reads", INTERVAL, () -> writeChanges(false)).start();
        clusters.addStateListener(this::removeIfFailed);
    }

    /** No gateway relays the error of a read without a client. A move would undo that failure. */
    public void removeIfFailed(QuerySummary query) {
        if (query.state().equals("FAILED")) {
            removeRead(query.queryId(), HttpFields.EMPTY);
        }
    }

    private static <T> Set<T> createBoundedSet() {
        return Collections.newSetFromMap(Caffeine.newBuilder()
                .maximumSize(MAX_UNSAVED_ID_COUNT)
                .executor(Runnable::run)
                .<T, Boolean>build()
                .asMap());
    }

    @Override
    public void onRegistered(QueryId queryId, ClientStatement statement, HttpReply reply) throws InterruptedException {
        // The cluster runs this call, and can be lost before a listing shows its effect.
        Optional<QueryId> killTarget = RuntimeProcedure.KILL_QUERY.findQueryId(
                statement.sql(), statement.session().preparedStatements());
        if (killTarget.isPresent()) {
            removeReadDurably(
                    killTarget.get(),
                    ownerHeadersByUser.apply(statement.session().user()));
        }
        // Two gateways can get the same registration for a statement that has waited in the queue.
        if (!statement.hasHeader(ProtocolHeaders.CANCELLATION_KEYS)) {
            unsavedIds.add(queryId);
        }
        if (statement.session().transactionId() == null) {
            boolean detached = SessionProperties.getValue(statement.session(), SessionProperties.DETACHED);
            registrations.put(
                    queryId,
                    new Registration(queryId, statement, reply, Deadline.after(detached ? Duration.ZERO : SAVE_DELAY)));
            if (detached) {
                writer.trigger();
            }
        }
    }

    /**
     * Records that a query has delivered a row or has ended.
     *
     * @param ownerHeaders those of the request that shows this, which has no effect on another user's query
     */
    public void removeRead(QueryId queryId, HttpFields ownerHeaders) {
        String requiredOwner = Strings.nullToEmpty(ownerHeaders.get(ProtocolHeaders.REQUIRED_OWNER));
        registrations.computeIfPresent(
                queryId,
                (_, registration) -> requiredOwner.isEmpty()
                                || requiredOwner.equals(
                                        registration.statement().session().user())
                        ? null
                        : registration);
        if (mayBeSaved(queryId)) {
            Removal removal = new Removal(queryId, requiredOwner);
            removals.add(removal);
            recentRemovals.add(removal);
        }
    }

    /** Like {@link #removeRead}, but waits briefly for the store, so that the removal outlasts this gateway. */
    public void removeReadDurably(QueryId queryId, HttpFields ownerHeaders) throws InterruptedException {
        removeRead(queryId, ownerHeaders);
        if (mayBeSaved(queryId)) {
            String requiredOwner = Strings.nullToEmpty(ownerHeaders.get(ProtocolHeaders.REQUIRED_OWNER));
            try {
                var _ = Deadline.after(DELETION_TIMEOUT)
                        .awaitResult(() -> database.update(DELETE, queryId.value(), requiredOwner));
            } catch (StoreUnavailableException _) {
                // The writer repeats the removal.
            }
        }
    }

    /** Returns false only if the store has never had the statement, so that the query cannot have moved. */
    public boolean mayBeSaved(QueryId queryId) {
        return !unsavedIds.contains(queryId);
    }

    /** Returns the reads that were saved before {@code epochMillis}, oldest first. */
    List<QueryId> listSavedBefore(long epochMillis) {
        return database
                .query(
                        "SELECT query_id FROM movable_read WHERE saved_millis < ? ORDER BY query_id",
                        row -> row.getString(1),
                        epochMillis)
                .stream()
                .filter(QueryId::isValid)
                .map(QueryId::new)
                .toList();
    }

    /** Omits a damaged row, whose text could give another result. */
    Optional<MovableRead> findRead(QueryId queryId) {
        return database
                .query(
                        "SELECT query_id, read_json FROM movable_read WHERE query_id = ? AND "
                                + database.formatChecksumCondition("read_json", "read_checksum"),
                        StoredJson.createRowMapper("movable_read", MovableRead.class),
                        queryId.value())
                .stream()
                .findFirst();
    }

    private void writeChanges(boolean closing) {
        saveReads(registrations.values().stream()
                .filter(registration -> closing || registration.saveDeadline().hasPassed())
                .toList());
        removeReleasedReads();
        if (nextCleanup.hasPassed()) {
            listSavedBefore(System.currentTimeMillis() - CLEANUP_DELAY.toMillis()).stream()
                    .filter(createEndedFilter())
                    .forEach(queryId -> removals.add(new Removal(queryId, "")));
            listSavedBefore(clusters.getExpiryEpochMillis(RETENTION))
                    .forEach(queryId -> removals.add(new Removal(queryId, "")));
            nextCleanup = Deadline.after(CLEANUP_DELAY);
        }
        for (Cluster cluster : clusters.getAll()) {
            if (cluster.getLeader().getOutageDuration().compareTo(SAVE_DELAY) > 0) {
                recentRemovals.stream()
                        .filter(removal -> removal.queryId().getClusterId().equals(cluster.getId()))
                        .forEach(removals::add);
            }
        }
        List<Removal> batch = List.copyOf(removals);
        database.updateAll(
                DELETE,
                batch.stream()
                        .sorted(Comparator.comparing(Removal::queryId))
                        .<@Nullable Object[]>map(
                                removal -> new Object[] {removal.queryId().value(), removal.requiredOwner()})
                        .toList());
        batch.forEach(removals::remove);
    }

    /** A finished query keeps its state when {@code kill_query} or a limit releases its result. A move would compute that result again. */
    private void removeReleasedReads() {
        Map<String, List<QueryId>> listings = clusters.getAll().stream()
                .filter(Cluster::hasListing)
                .collect(Collectors.toMap(Cluster::getId, Cluster::getListedBlockingIds));
        listings.forEach((clusterId, listedIds) -> Sets.difference(
                        Set.copyOf(previousListings.getOrDefault(clusterId, List.of())), Set.copyOf(listedIds))
                .forEach(queryId -> removeRead(queryId, HttpFields.EMPTY)));
        previousListings = listings;
    }

    private void saveReads(List<Registration> batch) {
        if (batch.isEmpty()) {
            return;
        }
        // A failed write may have taken effect, and would make each of these queries depend on the other clusters
        // during an outage.
        var _ = database.query("SELECT 1 FROM movable_read LIMIT 1", _ -> true);
        Predicate<QueryId> endedFilter = createEndedFilter();
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (Registration registration : batch) {
            ClientStatement statement = registration.statement();
            if (!endedFilter.test(registration.queryId())
                    && ReadClassifier.isRead(
                            statement.sql(), statement.session().preparedStatements())) {
                unsavedIds.remove(registration.queryId());
                // From here on, a concurrent removal also deletes the row.
                if (registrations.containsKey(registration.queryId())) {
                    rows.add(encodeRow(registration));
                }
            }
        }
        database.updateAll(
                "INSERT INTO movable_read (query_id, user_name, saved_millis, read_checksum, read_json) VALUES (?, ?, ?, ?, ?) ON CONFLICT (query_id) DO NOTHING",
                rows);
        batch.forEach(registration -> registrations.remove(registration.queryId()));
    }

    private @Nullable Object[] encodeRow(Registration registration) {
        ClientStatement statement = registration
                .statement()
                .withoutHeaders(Set.of(ProtocolHeaders.CANCELLATION_KEYS, ProtocolHeaders.SLUG_SUFFIX));
        String json = StoredJson.encode(new MovableRead(
                registration.queryId(),
                MovableRead.findNextPath(registration.reply()).orElseThrow(),
                statement));
        return new @Nullable Object[] {
            registration.queryId().value(),
            statement.session().user(),
            System.currentTimeMillis(),
            database.computeChecksum(json),
            json
        };
    }

    /** Selects the queries that a recent listing shows as neither live nor unread. */
    private Predicate<QueryId> createEndedFilter() {
        Map<String, Set<QueryId>> liveIds = clusters.getAll().stream()
                .filter(Cluster::hasRecentListing)
                .collect(Collectors.toMap(Cluster::getId, cluster -> Set.copyOf(cluster.listBlockingQueryIds())));
        return queryId ->
                !liveIds.getOrDefault(queryId.getClusterId(), Set.of(queryId)).contains(queryId);
    }

    @Override
    public void close() {
        writer.close();
        try {
            writeChanges(true);
        } catch (StoreUnavailableException e) {
            LOG.warn("{} statements were not saved, and cannot move if their cluster is lost", registrations.size(), e);
        }
    }
}
