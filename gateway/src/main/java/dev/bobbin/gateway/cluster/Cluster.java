package dev.bobbin.gateway.cluster;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.InternalHttpClient;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.QueryListing;
import dev.bobbin.http.protocol.QuerySummary;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** A gateway's connection to one cluster, and what it knows about that cluster's queries. */
public final class Cluster implements AutoCloseable {
    private static final Duration LISTING_INTERVAL = Duration.ofSeconds(1);
    /** Covers the time between a query's logged end and its visibility, and clock differences between leaders. */
    private static final Duration LISTING_OVERLAP = Duration.ofSeconds(5);

    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
    private static final Duration MAX_LISTING_AGE = Duration.ofSeconds(10);
    /** Time for every gateway to read a drain from the store and to finish the registrations that it had begun. */
    private static final Duration DRAIN_PROPAGATION_TIME = Duration.ofSeconds(3);

    /** Time to find the leader of a running cluster. After it, a cluster that was never listed counts as having no queries. */
    private static final Duration LEADER_DISCOVERY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration FIRST_LISTING_TIMEOUT = Duration.ofSeconds(3);

    private static final int LISTING_PAGE_BYTES = 16 << 20;

    /** Whether a cluster takes new queries. */
    public enum State {
        ACTIVE,
        DRAINING,
        /** It is draining and has no live query, no unread result and no report that the history lacks, so it can be stopped. */
        DRAINED
    }

    private final long createdEpochMillis = System.currentTimeMillis();
    private final LeaderClient leader;
    private final CoordinatorTracker coordinators;
    private final LiveQueryTracker liveQueries = new LiveQueryTracker();
    private final Consumer<QuerySummary> stateListener;
    private final BooleanSupplier definitionCurrent;
    private final PeriodicTask lister;
    private final OutageReporter outageReporter;
    private final PeriodicTask heartbeatTask;
    private final CountDownLatch firstListing = new CountDownLatch(1);
    private final Deadline discoveryDeadline = Deadline.after(LEADER_DISCOVERY_TIMEOUT);
    private volatile ClusterDefinition definition;
    private volatile boolean lost;
    private volatile long listingRequestEpochMillis;
    private volatile long listedEpochMillis;
    /** The queries of the latest listing that are live or have an unread result. */
    private volatile List<QueryId> listedBlockingIds = List.of();

    private volatile boolean unreadResultsUnknown;

    /** A cluster that does not list its unread results does not show a kill of a finished query either. */
    private final Set<QueryId> killedIds = ConcurrentHashMap.newKeySet();

    /** Whether the last two listings show the drain, so that the cluster refuses a gateway that has missed it. */
    private volatile boolean drainLogged;

    /** The number of query states that {@code stateListener} has received. */
    private final AtomicLong listedStateCount = new AtomicLong();

    private volatile long savedStateCount;

    // Only the thread of lister accesses these fields.
    private boolean listedDraining;
    private Map<QueryId, String> listedStates = Map.of();
    private long listedTerm;
    private long endedSinceEpochMillis;

    /**
     * @param stateListener receives a query when it is first listed and whenever its state changes
     * @param definitionCurrent whether the definition was read from the store just now
     */
    Cluster(
            ClusterDefinition definition,
            Path dataDirectory,
            InternalHttpClient client,
            Consumer<QuerySummary> stateListener,
            BooleanSupplier definitionCurrent) {
        this.definition = definition;
        this.definitionCurrent = definitionCurrent;
        this.stateListener = stateListener;
        leader = new LeaderClient(definition.id(), client);
        coordinators = new CoordinatorTracker(definition, dataDirectory, client, leader);
        lister = new PeriodicTask("list-queries-" + definition.id(), LISTING_INTERVAL, this::listQueries).start();
        outageReporter = new OutageReporter(leader);
        LegacyCommitLease commitLease = new LegacyCommitLease(leader);
        heartbeatTask = new PeriodicTask("send-heartbeats-" + definition.id(), HEARTBEAT_INTERVAL, () -> {
                    outageReporter.reportOutage();
                    commitLease.renewLease();
                })
                .start();
    }

    public String getId() {
        return definition.id();
    }

    public ClusterDefinition getDefinition() {
        return definition;
    }

    /** Returns the current coordinators, which differ from the definition's after a change of the members. */
    public List<URI> getCoordinators() {
        return coordinators.getCoordinators();
    }

    public void refreshCoordinators() throws InterruptedException {
        coordinators.pollCoordinators();
    }

    /** Returns whether a definition with {@code uris} describes the coordinators that this connection reaches. */
    boolean hasCoordinators(List<URI> uris) {
        return uris.equals(definition.coordinators()) || coordinators.followsAddresses(uris);
    }

    void deleteAddresses() {
        coordinators.deleteAddresses();
    }

    void setDefinition(ClusterDefinition definition) {
        this.definition = definition;
    }

    /** Returns whether the gateways have found that none of them reaches this cluster. Its queries then count toward no user limit. */
    public boolean isLost() {
        return lost;
    }

    public void setLost(boolean lost) {
        this.lost = lost;
    }

    /** Returns when this gateway learned of the cluster. */
    public long getCreatedEpochMillis() {
        return createdEpochMillis;
    }

    public TombstoneClient getTombstones() {
        return new TombstoneClient(leader);
    }

    public LeaderClient getLeader() {
        return leader;
    }

    public LiveQueryTracker getLiveQueries() {
        return liveQueries;
    }

    /** Returns the live queries. Without a leader they keep their last known progress, and their wait reason says so. */
    public List<QuerySummary> describeLiveQueries() {
        boolean hasLeader = leader.findReport().isPresent();
        String reason = "Cluster %s has no leader; the progress is the last known".formatted(getId());
        return liveQueries.getAll().stream()
                .map(query ->
                        hasLeader || query.hasEnded() ? query : query.withWait(reason, System.currentTimeMillis()))
                .toList();
    }

    /** Returns whether {@link #getLiveQueries} is based on a listing of the last few seconds. */
    public boolean hasRecentListing() {
        return System.currentTimeMillis() - listingRequestEpochMillis < MAX_LISTING_AGE.toMillis();
    }

    /** Returns the time of the leader's clock in the latest listing, or 0 before the first. */
    long getListedEpochMillis() {
        return listedEpochMillis;
    }

    public boolean hasListing() {
        return firstListing.getCount() == 0;
    }

    /** Returns false only if the latest listing came from a leader of a release after 0.2.0. */
    public boolean mayHaveLegacyLeader() {
        return !hasListing() || unreadResultsUnknown;
    }

    /**
     * Waits briefly for the first listing if the leader is known. Returns whether limits may rely on {@link #getLiveQueries}: the
     * cluster has been listed, or it has no leader after {@code LEADER_DISCOVERY_TIMEOUT}.
     */
    public boolean awaitQueryCount() throws InterruptedException {
        if (hasListing()) {
            return true;
        }
        if (leader.findReport().isEmpty()) {
            return discoveryDeadline.hasPassed();
        }
        lister.trigger();
        return firstListing.await(FIRST_LISTING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    public void requestListing() {
        lister.trigger();
    }

    public State getState() {
        ClusterDefinition current = definition;
        if (!current.isDraining()) {
            return State.ACTIVE;
        }
        boolean listedSinceDrain =
                listingRequestEpochMillis > current.drainStartEpochMillis() + DRAIN_PROPAGATION_TIME.toMillis();
        return listedSinceDrain
                        && drainLogged
                        && listBlockingQueryIds().isEmpty()
                        && savedStateCount == listedStateCount.get()
                ? State.DRAINED
                : State.DRAINING;
    }

    /** Returns the queries that a drain waits for: the live ones, and those with an unread result. */
    public List<QueryId> listBlockingQueryIds() {
        return Stream.concat(liveQueries.getAll().stream().map(QuerySummary::queryId), listedBlockingIds.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the queries that the latest listing shows as live or unread. */
    public List<QueryId> getListedBlockingIds() {
        return listedBlockingIds;
    }

    public long getListedStateCount() {
        return listedStateCount.get();
    }

    /** Records that the store has the first {@code stateCount} listed query states, and their reports. */
    public void recordSavedStates(long stateCount) {
        savedStateCount = stateCount;
    }

    public OutageReporter getOutageReporter() {
        return outageReporter;
    }

    public void recordKill(QueryId queryId) {
        if (unreadResultsUnknown) {
            killedIds.add(queryId);
        }
    }

    private void listQueries() throws InterruptedException {
        long requestNanoTime = System.nanoTime();
        long requestEpochMillis = System.currentTimeMillis();
        Optional<LeaderReport> report = leader.findReport();
        if (report.isEmpty()) {
            return;
        }
        boolean needsAllQueries =
                report.get().term() != listedTerm || (unreadResultsUnknown && definition.isDraining());
        long since = needsAllQueries ? 0 : endedSinceEpochMillis;
        Map<QueryId, String> states = new HashMap<>();
        List<QuerySummary> live = new ArrayList<>();
        Set<QueryId> blockingIds = new HashSet<>();
        long listingEpochMillis = Long.MAX_VALUE;
        QueryListing listing = null;
        do {
            listing = fetchListingPage(since, listing == null ? null : listing.continueAfter())
                    .orElse(null);
            if (listing == null) {
                return;
            }
            for (QuerySummary query : listing.queries()) {
                states.put(query.queryId(), query.state());
                if (!query.state().equals(listedStates.get(query.queryId()))) {
                    stateListener.accept(query);
                    listedStateCount.incrementAndGet();
                }
                if (query.isLive()) {
                    live.add(query);
                }
            }
            blockingIds.addAll(listing.listBlockingQueryIds(killedIds));
            listingEpochMillis = Math.min(listingEpochMillis, listing.epochMillis());
        } while (listing.continueAfter() != null);
        unreadResultsUnknown = listing.unreadQueryIds() == null;
        listedBlockingIds = List.copyOf(blockingIds);
        liveQueries.replaceAll(live, requestNanoTime);
        firstListing.countDown();
        listedStates = states;
        listedTerm = report.get().term();
        endedSinceEpochMillis = listingEpochMillis - LISTING_OVERLAP.toMillis();
        listingRequestEpochMillis = requestEpochMillis;
        listedEpochMillis = listingEpochMillis;
        synchronizeDrain(listing.draining());
    }

    /** Returns empty if no leader answers. */
    private Optional<QueryListing> fetchListingPage(long endedSince, @Nullable QueryId after)
            throws InterruptedException {
        String path = CoordinatorPaths.QUERIES + "?endedSince=" + endedSince + "&pageBytes=" + LISTING_PAGE_BYTES
                + (after == null ? "" : "&after=" + after);
        return leader.sendOnce(OutgoingRequest.of("GET", path), Deadline.after(MAX_LISTING_AGE))
                .map(reply -> {
                    if (reply.status() != HttpStatus.OK_200) {
                        throw new IllegalStateException(
                                "Listing returned status " + reply.status() + ": " + reply.getText());
                    }
                    return reply.parseJson(QueryListing.class);
                });
    }

    /** @param clusterDraining null if the cluster's release does not log drains */
    private void synchronizeDrain(@Nullable Boolean clusterDraining) throws InterruptedException {
        boolean draining = definition.isDraining();
        boolean previouslyDraining = listedDraining;
        listedDraining = Objects.requireNonNullElse(clusterDraining, draining);
        drainLogged = previouslyDraining && listedDraining;
        if (listedDraining != draining && definitionCurrent.getAsBoolean()) {
            // The next listing shows whether it has taken effect.
            var _ = leader.sendOnce(
                    OutgoingRequest.of(draining ? "PUT" : "DELETE", CoordinatorPaths.CLUSTER_DRAIN),
                    Deadline.after(MAX_LISTING_AGE));
        }
    }

    @Override
    public void close() {
        lister.stop();
        heartbeatTask.stop();
        coordinators.close();
        leader.close();
    }
}
