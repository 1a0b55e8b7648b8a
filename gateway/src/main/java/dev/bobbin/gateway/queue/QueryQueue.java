package dev.bobbin.gateway.queue;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Stopwatch;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.queue.DeferredFailures.DeferredFailure;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.DispatchResult;
import dev.bobbin.gateway.routing.DispatchResult.Deferred;
import dev.bobbin.gateway.routing.DispatchResult.Scope;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.gateway.routing.StatementRoute;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.LocalStateFile;
import dev.bobbin.gateway.store.LocalStateSaver;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementResponse;
import dev.bobbin.http.protocol.StatementText;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The queries that no cluster can take yet. They are in the store, so any gateway serves them and dispatches them, oldest
 * first. A gateway claims a query before it registers it. If the claim expires and two gateways register it, the store
 * picks one registration. The queue starts nothing: only the submitter's poll of a registration does, through its cluster's log.
 */
public final class QueryQueue implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryQueue.class);
    private static final Duration DISPATCH_INTERVAL = Duration.ofMillis(250);
    private static final Duration OUTCOME_RETENTION = Duration.ofMinutes(15);
    private static final Duration CLEANUP_INTERVAL = Duration.ofMinutes(1);
    private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);
    /** Time for a query that has left the queue to appear as started in its cluster's listing. */
    private static final Duration ADOPTION_WINDOW = Duration.ofSeconds(5);

    /** Above the time for which a POST is held, and below that for which {@code knownOutcomeIds} keeps an ID. */
    private static final Duration MAX_NEW_QUERY_AGE = Duration.ofSeconds(45);

    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(3);

    public static final String STORE_OUTAGE_REASON = "The gateway's store is unavailable";
    public static final String PRECEDING_QUERIES_REASON = "Earlier queries are waiting in the gateway";

    /** @param mayAwaitUserLimit false if the latest dispatch pass has deferred the query for another reason */
    private record Entry(
            QueuedQueryHandle query,
            CountDownLatch resolved,
            AtomicReference<String> waitReason,
            AtomicBoolean mayAwaitUserLimit) {}

    private final QueueStore store;
    private final Dispatcher dispatcher;
    private final ClusterRegistry clusters;
    private final UnaryOperator<QueryId> movedIdResolver;
    private final OwnerLookup ownerLookup;
    private final boolean sharesStore;

    /** Writes that stall must not take all connections to the store. */
    private final Semaphore publicationPermits = new Semaphore(2, true);

    private final int capacity;
    private final long maxBytes;
    private final Duration timeout;
    private final Duration failoverTimeout;

    /** The failures that the store could not take, by the key of their cancellation. They precede this gateway's next dispatch. */
    private final Map<String, DeferredFailure> deferredFailures = new ConcurrentHashMap<>();

    private final Map<QueryId, Entry> entries = new ConcurrentHashMap<>();
    private final Cache<QueryId, Boolean> knownOutcomeIds =
            Caffeine.newBuilder().expireAfterAccess(CLEANUP_INTERVAL).build();
    private final QueueRefresher refresher = new QueueRefresher(this::refreshEntries);

    private final LocalStateSaver<DeferredFailures> localCopy;
    private final PeriodicTask dispatchTask;
    private volatile Deadline entriesExpiry = Deadline.after(OwnerLookup.CLUSTER_MEMORY_DURATION);
    private Deadline nextCleanup = Deadline.after(CLEANUP_INTERVAL);

    /** Started before the listing of the latest pass that has loaded every waiting query. */
    private volatile @Nullable Stopwatch previousListing;

    /** Null unless the store has failed the latest dispatch pass. */
    private volatile @Nullable Stopwatch storeOutage;

    public QueryQueue(
            Configuration configuration,
            QueueStore store,
            Dispatcher dispatcher,
            ClusterRegistry clusters,
            UnaryOperator<QueryId> movedIdResolver) {
        this.movedIdResolver = movedIdResolver;
        this.store = store;
        this.dispatcher = dispatcher;
        this.clusters = clusters;
        ownerLookup = new OwnerLookup(clusters);
        sharesStore = configuration.find(GatewayConfig.STORE_URL).isPresent();
        capacity = configuration.get(GatewayConfig.QUEUE_CAPACITY);
        timeout = configuration.get(GatewayConfig.QUEUE_TIMEOUT);
        maxBytes = configuration.get(GatewayConfig.QUEUE_MAX_SIZE);
        failoverTimeout = configuration.get(GatewayConfig.FAILOVER_TIMEOUT);
        LocalStateFile<DeferredFailures> file = new LocalStateFile<>(
                configuration.get(NodeConfig.DATA_DIRECTORY).resolve(DeferredFailures.FILE_NAME),
                DeferredFailures.class);
        file.readValue().map(DeferredFailures::failuresByKey).ifPresent(deferredFailures::putAll);
        localCopy = new LocalStateSaver<>(
                "save-deferred-failures", file, () -> new DeferredFailures(Map.copyOf(deferredFailures)));
        dispatchTask = new PeriodicTask("dispatch-queue", DISPATCH_INTERVAL, this::runDispatchPass).start();
    }

    /** Saves the statement, and returns the response that tells the client to poll. */
    public HttpReply enqueue(ClientStatement statement, String receipt, String waitReason) {
        QueuedQuery stored = QueuedQuery.create(statement);
        return enqueue(stored, createHandle(stored), receipt, waitReason);
    }

    private HttpReply enqueue(QueuedQuery stored, QueuedQueryHandle query, String receipt, String waitReason) {
        if (!store.insert(stored, capacity, maxBytes)) {
            throw new BobbinException(
                    StandardErrorCode.QUERY_QUEUE_FULL,
                    "%s, and the gateway's queue is full (%s=%d; %s=%d bytes, of which a user may take half)"
                            .formatted(
                                    waitReason,
                                    GatewayConfig.QUEUE_CAPACITY.name(),
                                    capacity,
                                    GatewayConfig.QUEUE_MAX_SIZE.name(),
                                    maxBytes));
        }
        LOG.info("Query {} of user {} waits: {}", query.queryId(), query.getUser(), waitReason);
        trackQuery(query).waitReason().set(waitReason);
        dispatchTask.trigger();
        return query.createWaitResponse(waitReason)
                .continueAt(query.getPollUri(receipt, IssueTime.createCurrent(clusters)));
    }

    /**
     * Returns {@code reply} to the registration of a new statement, unless another gateway has taken the user's last slot at the same time. The
     * statement then waits here. Each gateway first writes its registration or claim and then reads the others', so one of two sees the other.
     * A store that fails or stalls leaves the registration as it is.
     */
    public HttpReply confirmRegistration(
            ClientStatement statement, StatementRoute route, String receipt, HttpReply reply)
            throws InterruptedException {
        if (!sharesLimit(route)
                || !reply.headers().contains(ProtocolHeaders.QUERY_ID)
                || storeOutage != null
                || refresher.isFailing()) {
            return reply;
        }
        QueueOutcome outcome = createOutcome(reply, false);
        boolean overLimit = Deadline.after(PUBLICATION_TIMEOUT)
                .awaitResult(() -> publishRegistration(statement, outcome))
                .orElse(false);
        // A cancel would abort a transaction.
        if (!overLimit || statement.session().transactionId() != null) {
            return reply;
        }
        QueuedQuery stored = QueuedQuery.create(statement);
        QueuedQueryHandle query = createHandle(stored);
        cancelRegistration(query, outcome, false);
        return enqueue(stored, query, receipt, PRECEDING_QUERIES_REASON);
    }

    private boolean sharesLimit(StatementRoute route) {
        return sharesStore
                && !route.kill()
                && route.rules().findUserLimit(route.user()).isPresent();
    }

    /** Returns whether the user is then over the limit. */
    private boolean publishRegistration(ClientStatement statement, QueueOutcome outcome) throws InterruptedException {
        if (!publicationPermits.tryAcquire(PUBLICATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
            return false;
        }
        try {
            Session session = statement.session();
            String shortSql = Texts.truncate(
                    StatementText.includePreparedStatement(statement.sql(), session),
                    QuerySummary.MAX_SQL_LENGTH,
                    "...");
            QueuedQuery record = QueuedQuery.create(
                    new ClientStatement(shortSql, statement.baseUri(), List.of(), session.withoutPreparedStatements()));
            knownOutcomeIds.put(record.queryId(), true);
            store.insertResolved(record, outcome);
            int claimCount = store.countForeignClaims(session.user());
            adoptRecentOutcomes();
            return dispatcher.countFreeSlots(session.user()) < claimCount;
        } catch (StoreUnavailableException _) {
            return false;
        } finally {
            publicationPermits.release();
        }
    }

    /** Reads the queries that other gateways have queued or dispatched before {@code arrivalNanoTime}, unless the store fails. */
    public void awaitRefresh(long arrivalNanoTime) throws InterruptedException {
        refresher.awaitRefresh(arrivalNanoTime, storeOutage != null);
    }

    private void refreshEntries() {
        forEachUnresolved(store.listWaiting(), this::trackQuery);
        adoptRecentOutcomes();
    }

    /** Another gateway can queue and dispatch a query between two listings of the waiting ones, so this must follow each listing. */
    private void adoptRecentOutcomes() {
        forEachUnresolved(
                store.listResolvedSince(System.currentTimeMillis() - ADOPTION_WINDOW.toMillis()), this::adoptOutcome);
    }

    /** Passes each query whose outcome this gateway has not seen to {@code action}. */
    private void forEachUnresolved(List<QueryId> queryIds, Consumer<QueuedQueryHandle> action) {
        for (QueryId queryId : queryIds) {
            try {
                if (knownOutcomeIds.getIfPresent(queryId) == null) {
                    find(queryId).ifPresent(action);
                }
            } catch (StoreUnavailableException e) {
                throw e;
            } catch (RuntimeException e) {
                LOG.debug("Skipping the undecodable query {}", queryId, e);
            }
        }
    }

    /**
     * Returns whether a new statement would overtake a waiting one. While the store fails, no waiting one can leave.
     */
    public boolean hasPrecedingQuery(StatementRoute route) {
        return storeOutage == null && (hasPrecedingQueryAtUserLimit(route) || hasPrecedingQueryInGroup(route));
    }

    private boolean hasPrecedingQueryAtUserLimit(StatementRoute route) {
        return route.rules().findUserLimit(route.user()).isPresent()
                && entries.values().stream()
                        .anyMatch(entry -> entry.mayAwaitUserLimit().get()
                                && entry.query().getUser().equals(route.user()));
    }

    /** Counts the waiting statements of the same user, and those that wait for a cluster rather than for their user's limit. */
    private boolean hasPrecedingQueryInGroup(StatementRoute route) {
        return dispatcher.competesInGroup(route)
                && entries.values().stream()
                        .map(entry -> entry.query().route())
                        .filter(waiting -> waiting.group().equals(route.group()))
                        .map(StatementRoute::user)
                        .distinct()
                        .anyMatch(user -> user.equals(route.user()) || !dispatcher.isAtLimit(user));
    }

    /** Returns whether the user has a limit and a waiting statement in the group. That order also holds during an outage. */
    public boolean hasPrecedingQueryOfLimitedUser(StatementRoute route) {
        return route.requiredClusterId() == null
                && route.rules().findUserLimit(route.user()).isPresent()
                && entries.values().stream()
                        .map(entry -> entry.query().route())
                        .anyMatch(waiting -> waiting.group().equals(route.group())
                                && waiting.user().equals(route.user()));
    }

    public Optional<QueuedQueryHandle> find(QueryId queryId) {
        return Optional.ofNullable(entries.get(queryId)).map(Entry::query).or(() -> loadHandle(queryId));
    }

    /** @param slug null if the request names the query by its ID alone */
    public QueuedQueryHandle getAuthorizedQuery(QueryId queryId, @Nullable String slug, Principal principal) {
        QueuedQueryHandle query = find(queryId)
                .filter(candidate -> candidate.matchesSlug(slug))
                .orElseThrow(() -> new HttpStatusException(
                        HttpStatus.NOT_FOUND_404, "Query " + queryId + " is unknown or has expired"));
        principal.requireAccess(queryId, query.getUser());
        return query;
    }

    private Optional<QueuedQueryHandle> loadHandle(QueryId queryId) {
        return store.find(queryId).map(this::createHandle);
    }

    private QueuedQueryHandle createHandle(QueuedQuery query) {
        return query.createHandle(
                dispatcher.selectRoute(resolveKillTarget(query.statement())), estimateWaitTime(query));
    }

    /** A query that the previous pass did not list is new, so a longer wait only shows that its gateway has another clock. */
    private Duration estimateWaitTime(QueuedQuery query) {
        Entry entry = entries.get(query.queryId());
        if (entry != null) {
            return entry.query().getWaitTime();
        }
        Duration waitTime = query.statement().getWaitTime();
        Stopwatch listing = previousListing;
        return listing != null && waitTime.compareTo(listing.elapsed().plus(MAX_NEW_QUERY_AGE)) > 0
                ? Duration.ZERO
                : waitTime;
    }

    /** A call of {@code kill_query} waits here while its target's cluster has no leader, and the target can move meanwhile. */
    private ClientStatement resolveKillTarget(ClientStatement statement) {
        return RuntimeProcedure.KILL_QUERY
                .findQueryId(statement.sql(), statement.session().preparedStatements())
                .filter(target -> !movedIdResolver.apply(target).equals(target))
                .map(target -> statement.replaceQueryId(target, movedIdResolver.apply(target)))
                .orElse(statement);
    }

    /** Returns how long the store has failed every dispatch pass, by its reads or by its writes. */
    public Duration getStoreOutageDuration() {
        Stopwatch outage = storeOutage;
        return outage == null ? Duration.ZERO : outage.elapsed();
    }

    private static HttpReply createFailureReply(QueuedQueryHandle query, Failure failure) {
        return new StatementResponse(query.baseUri(), query.queryId(), "FAILED").fail(failure);
    }

    public Optional<QueueOutcome> findOutcome(QueryId queryId) {
        return store.findOutcome(queryId);
    }

    /**
     * Returns the response to the submitter's poll: the query's outcome as soon as it has one, or else a wait reply after {@code maxWait}.
     *
     * @param issueTime that of the poll's URL. A client may have run the statement since an old one, in a cluster
     *     that has forgotten it. An outage of the store repeats a URL for up to {@code failoverTimeout}.
     */
    public HttpReply poll(QueuedQueryHandle query, String receipt, Optional<IssueTime> issueTime, Duration maxWait)
            throws InterruptedException {
        Duration maxUrlAge = OwnerLookup.CLUSTER_MEMORY_DURATION.plus(failoverTimeout);
        boolean hasOldUrl =
                issueTime.filter(time -> time.isOlderThan(maxUrlAge, clusters)).isPresent();
        if (!hasOldUrl) {
            ownerLookup.recordPoll(query);
        }
        Optional<QueueOutcome> outcome = awaitOutcome(query, maxWait);
        if (outcome.isPresent()) {
            return hasOldUrl && outcome.get().mayHaveRun() != null
                    ? createFailureReply(
                            query, QueueOutcome.createUnknownOutcome(StandardErrorCode.ABANDONED_QUERY.name()))
                    : outcome.get().toReply();
        }
        Duration outage = getStoreOutageDuration();
        if (outage.compareTo(failoverTimeout) <= 0) {
            return createWaitResponse(query)
                    .continueAt(query.getPollUri(
                            receipt,
                            hasOldUrl && mayBeRestored(query)
                                    ? issueTime.orElseThrow()
                                    : IssueTime.createCurrent(clusters)));
        }
        Failure failure = Failure.of(
                GatewayErrorCode.GATEWAY_STORE_UNAVAILABLE,
                "%s: the outage of %d s exceeds %s"
                        .formatted(STORE_OUTAGE_REASON, outage.toSeconds(), GatewayConfig.FAILOVER_TIMEOUT.name()));
        deferFailure(new QueueCancellation(query.queryId(), query.slug(), null), failure);
        return createFailureReply(query, failure);
    }

    /** Returns empty if the query still waits after {@code maxWait}. */
    public Optional<QueueOutcome> awaitOutcome(QueuedQueryHandle query, Duration maxWait) throws InterruptedException {
        Entry entry = entries.get(query.queryId());
        if (entry == null) {
            Optional<QueueOutcome> outcome = store.findOutcome(query.queryId());
            if (outcome.isPresent()) {
                return outcome;
            }
            entry = trackQuery(query);
        }
        return entry.resolved().await(maxWait.toNanos(), TimeUnit.NANOSECONDS)
                ? store.findOutcome(query.queryId())
                : Optional.empty();
    }

    public StatementResponse createWaitResponse(QueuedQueryHandle query) {
        if (storeOutage != null) {
            return query.createWaitResponse(STORE_OUTAGE_REASON);
        }
        return query.createWaitResponse(Optional.ofNullable(entries.get(query.queryId()))
                .map(entry -> entry.waitReason().get())
                .orElse(PRECEDING_QUERIES_REASON));
    }

    /** Fails the query if it still waits. Returns its ID in the cluster that has registered it, or empty if it will never run. */
    public Optional<QueryId> failIfWaiting(QueuedQueryHandle query, Failure failure, boolean fromSubmitter)
            throws InterruptedException {
        if (!fromSubmitter && mayBeRestored(query)) {
            // The answers decide whether the history may show the failure.
            var _ = ownerLookup.findOwnerId(query);
        }
        return tryFailQuery(query, failure, fromSubmitter)
                ? Optional.empty()
                : store.findOutcome(query.queryId()).map(QueueOutcome::clusterQueryId);
    }

    /** Fails the query when the store returns, if it still waits. The queue's capacity bounds the requests whose query may not exist. */
    public void deferFailure(QueueCancellation cancellation, Failure failure) {
        if (deferredFailures.size() < capacity || isTracked(cancellation)) {
            deferredFailures.putIfAbsent(
                    cancellation.formatKey(),
                    new DeferredFailure(cancellation.queryId(), failure, cancellation.slug() != null));
        }
    }

    /** Returns whether {@code cancellation} is authorized, and its query waited so recently that no cluster can have run and forgotten it. */
    public boolean wasRecentlyWaiting(QueueCancellation cancellation) {
        return isTracked(cancellation) && !entriesExpiry.hasPassed();
    }

    /** Returns whether a restore may have removed the store's record that a cluster has started {@code query}. */
    public boolean mayBeRestored(QueuedQueryHandle query) {
        return ownerLookup.mayBeRestored(query);
    }

    private boolean isTracked(QueueCancellation cancellation) {
        Entry entry = entries.get(cancellation.queryId());
        return entry != null && cancellation.isAuthorized(entry.query());
    }

    private void applyDeferredFailures() {
        deferredFailures.forEach((key, deferred) -> {
            try {
                store.find(deferred.queryId())
                        .filter(query -> QueueCancellation.listKeys(query).contains(key))
                        .ifPresent(query ->
                                tryFailQuery(createHandle(query), deferred.failure(), deferred.fromSubmitter()));
            } catch (CorruptRecordException e) {
                LOG.warn("Dropping the cancellation of the undecodable query {}", deferred.queryId(), e);
            }
            deferredFailures.remove(key);
        });
    }

    public List<QuerySummary> listWaiting() {
        return entries.values().stream()
                .map(entry -> entry.query().summarize(entry.waitReason().get()))
                .toList();
    }

    /** Also finds a query that another gateway has just accepted. */
    public Optional<QuerySummary> findWaiting(QueryId queryId) {
        return Optional.ofNullable(entries.get(queryId))
                .or(() -> loadHandle(queryId)
                        .filter(_ -> store.findOutcome(queryId).isEmpty())
                        .map(this::trackQuery))
                .map(entry -> entry.query().summarize(entry.waitReason().get()));
    }

    public int getSize() {
        return entries.size();
    }

    /** Stops counting the query, and triggers a dispatch pass, because its user or cluster may be below a limit again. */
    public void onQueryEnded(Cluster cluster, QueryId queryId) {
        cluster.getLiveQueries().remove(queryId);
        if (!entries.isEmpty()) {
            dispatchTask.trigger();
        }
    }

    /** Returns empty if this gateway has resolved the query since the listing. A restore can remove a known outcome, so the store decides. */
    private Optional<Entry> trackListedQuery(QueryId queryId) {
        return Optional.ofNullable(entries.get(queryId))
                .or(() -> loadHandle(queryId)
                        .filter(_ -> knownOutcomeIds.getIfPresent(queryId) == null
                                || store.findOutcome(queryId).isEmpty())
                        .map(this::trackQuery));
    }

    private Entry trackQuery(QueuedQueryHandle query) {
        return entries.computeIfAbsent(query.queryId(), queryId -> {
            if (knownOutcomeIds.getIfPresent(queryId) != null || query.getAge().compareTo(MAX_NEW_QUERY_AGE) > 0) {
                ownerLookup.recordReappearance(queryId);
            }
            return new Entry(
                    query,
                    new CountDownLatch(1),
                    new AtomicReference<>(PRECEDING_QUERIES_REASON),
                    new AtomicBoolean(true));
        });
    }

    private void untrackQuery(QueryId queryId) {
        knownOutcomeIds.put(queryId, true);
        Entry entry = entries.remove(queryId);
        if (entry != null) {
            entry.resolved().countDown();
        }
    }

    private void runDispatchPass() throws InterruptedException {
        boolean storeFailed = false;
        try {
            dispatchAll();
        } catch (StoreUnavailableException e) {
            storeFailed = true;
            ownerLookup.recordStoreOutage();
            throw e;
        } finally {
            storeOutage = storeFailed ? requireNonNullElse(storeOutage, Stopwatch.createStarted()) : null;
        }
    }

    private Entry refreshRoute(Entry entry) {
        StatementRoute route = entry.query().route();
        if (dispatcher.isCurrent(route) && !route.kill()) {
            return entry;
        }
        QueryId queryId = entry.query().queryId();
        Entry refreshed = new Entry(
                loadHandle(queryId).orElse(entry.query()),
                entry.resolved(),
                entry.waitReason(),
                entry.mayAwaitUserLimit());
        entries.replace(queryId, entry, refreshed);
        return refreshed;
    }

    private void dispatchAll() throws InterruptedException {
        Map<QueryId, Entry> resolvedElsewhere = new HashMap<>(entries);
        Stopwatch listing = Stopwatch.createStarted();
        List<QueryId> waiting = store.listWaiting();
        waiting.forEach(resolvedElsewhere::remove);
        resolvedElsewhere.values().forEach(entry -> adoptOutcome(entry.query()));
        adoptRecentOutcomes();
        entriesExpiry = Deadline.after(OwnerLookup.CLUSTER_MEMORY_DURATION);
        applyDeferredFailures();
        // Capacity that becomes free during this pass must not let a later query overtake an earlier one.
        Map<List<String>, Deferred> deferralsByScopeKey = new HashMap<>();
        RuntimeException rowFailure = null;
        boolean leadersDiscovered = ownerLookup.awaitLeaderDiscovery();
        boolean blocked = false;
        for (QueryId queryId : waiting) {
            try {
                Optional<Entry> entry = trackListedQuery(queryId).map(this::refreshRoute);
                blocked |= !leadersDiscovered
                        && entry.map(Entry::query).filter(this::mayBeRestored).isPresent();
                if (entry.isPresent() && !blocked) {
                    dispatchQuery(entry.get(), deferralsByScopeKey);
                }
            } catch (StoreUnavailableException e) {
                throw e;
            } catch (RuntimeException e) {
                // One undecodable row must not block the queries behind it.
                rowFailure = e;
            }
        }
        previousListing = listing;
        if (nextCleanup.hasPassed()) {
            store.deleteResolvedBefore(clusters.getExpiryEpochMillis(OUTCOME_RETENTION));
            nextCleanup = Deadline.after(CLEANUP_INTERVAL);
        }
        if (rowFailure != null) {
            throw rowFailure;
        }
    }

    private void dispatchQuery(Entry entry, Map<List<String>, Deferred> deferrals) throws InterruptedException {
        QueuedQueryHandle query = entry.query();
        if (mayBeRestored(query)) {
            Optional<String> ownerId = ownerLookup.findOwnerId(query);
            if (ownerId.isPresent()) {
                // The cluster answers with the started query or a canceled one.
                if (dispatcher.dispatchToOwner(ownerId.get(), () -> claimStatement(query))
                        instanceof DispatchResult.Answered answered) {
                    resolveQuery(query, createOutcome(answered.reply(), false), true);
                }
                return;
            }
        }
        if (query.getWaitTime().compareTo(timeout) > 0) {
            failQuery(
                    query,
                    Failure.of(
                            GatewayErrorCode.GATEWAY_QUEUE_TIMEOUT,
                            "The query waited in the gateway for more than %s of %d s: %s"
                                    .formatted(
                                            GatewayConfig.QUEUE_TIMEOUT.name(),
                                            timeout.toSeconds(),
                                            entry.waitReason().get())));
            return;
        }
        try {
            checkTimeLimit(entry);
            StatementRoute route = query.route();
            Optional<Deferred> earlier = Stream.of(Scope.values())
                    .filter(scope -> !route.kill() || scope == Scope.ROUTE)
                    .flatMap(scope -> Stream.ofNullable(deferrals.get(createScopeKey(scope, route))))
                    .findFirst();
            switch (earlier.isPresent() ? earlier.get() : claimAndDispatch(query)) {
                case Deferred deferred -> {
                    entry.waitReason().set(deferred.reason());
                    entry.mayAwaitUserLimit().set(deferred.scope() == Scope.USER);
                    deferrals.put(createScopeKey(deferred.scope(), route), deferred);
                }
                case DispatchResult.Answered answered -> {
                    Optional<Failure> refusal = StatementResponse.findRefusal(answered.reply());
                    if (refusal.isPresent()) {
                        failQuery(query, refusal.get());
                    } else {
                        announceAndResolve(query, createOutcome(answered.reply(), ownerLookup.mayHaveRun(query)));
                    }
                }
            }
        } catch (BobbinException e) {
            failQuery(query, e.getFailure());
        } catch (StoreUnavailableException e) {
            throw e;
        } catch (RuntimeException e) {
            LOG.error("Cannot dispatch query {}", query.queryId(), e);
            failQuery(
                    query,
                    Failure.of(
                            StandardErrorCode.GENERIC_INTERNAL_ERROR,
                            "The gateway cannot dispatch the statement: " + e));
        }
    }

    private static List<String> createScopeKey(Scope scope, StatementRoute route) {
        String clusterId = requireNonNullElse(route.requiredClusterId(), "");
        return switch (scope) {
            case USER -> List.of(route.user());
            case ROUTE -> List.of(route.group(), clusterId);
            case USER_AND_ROUTE -> List.of(route.group(), clusterId, route.user());
        };
    }

    /** The other gateways count a claim toward its user's limit, so a query that keeps waiting must not keep it. */
    private DispatchResult claimAndDispatch(QueuedQueryHandle query) throws InterruptedException {
        AtomicBoolean claimed = new AtomicBoolean();
        DispatchResult result = dispatcher.dispatch(
                query.route(),
                () -> claimStatement(query).filter(_ -> {
                    claimed.set(true);
                    return isStillBelowLimit(query.route());
                }));
        if (claimed.get() && result instanceof Deferred && sharesStore) {
            store.releaseClaim(query.queryId());
        }
        return result;
    }

    /** Follows a claim. See {@link #confirmRegistration}. */
    private boolean isStillBelowLimit(StatementRoute route) {
        if (!sharesLimit(route)) {
            return true;
        }
        int claimCount = store.countForeignClaims(route.user());
        adoptRecentOutcomes();
        return dispatcher.countFreeSlots(route.user()) > claimCount;
    }

    /** Returns empty if the query has an outcome, or another gateway's claim. */
    private Optional<ClientStatement> claimStatement(QueuedQueryHandle handle) {
        QueryId queryId = handle.queryId();
        if (!store.claim(queryId, Dispatcher.REGISTRATION_TIMEOUT)) {
            return Optional.empty();
        }
        // The first pass after an outage can be long.
        storeOutage = null;
        return store.find(queryId)
                .map(query -> new QueuedQuery(
                                queryId,
                                query.slug(),
                                resolveKillTarget(query.statement()).withWaitTime(handle.getWaitTime()))
                        .createClusterStatement());
    }

    private static void checkTimeLimit(Entry entry) {
        Duration limit = entry.query().maxRunTime();
        if (entry.query().getWaitTime().compareTo(limit) > 0) {
            throw new BobbinException(
                    StandardErrorCode.EXCEEDED_TIME_LIMIT,
                    "The query exceeded the time limit of %d ms set by %s while it waited in the gateway: %s"
                            .formatted(
                                    limit.toMillis(),
                                    SessionProperties.QUERY_MAX_RUN_TIME.name(),
                                    entry.waitReason().get()));
        }
    }

    private static QueueOutcome createOutcome(HttpReply reply, boolean mayHaveRun) {
        if (reply.status() != HttpStatus.OK_200) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INTERNAL_ERROR,
                    "The cluster answered the statement with status " + reply.status() + ": " + reply.getText());
        }
        String clusterQueryId = reply.headers().get(ProtocolHeaders.QUERY_ID);
        return new QueueOutcome(
                reply.getText(), clusterQueryId == null ? null : new QueryId(clusterQueryId), mayHaveRun ? true : null);
    }

    private void announceAndResolve(QueuedQueryHandle query, QueueOutcome outcome) throws InterruptedException {
        Optional<Cluster> cluster = findCluster(outcome);
        if (cluster.isEmpty() || ownerLookup.announceRegistration(query, cluster.get())) {
            resolveQuery(query, outcome, outcome.mayHaveRun() != null);
        } else {
            // The next pass gives the statement to the cluster that has its tombstone.
            cancelRegistration(query, outcome, outcome.mayHaveRun() != null);
        }
    }

    private void resolveQuery(QueuedQueryHandle query, QueueOutcome outcome, boolean mayHaveStarted)
            throws InterruptedException {
        if (store.setOutcome(query.queryId(), outcome)) {
            LOG.info(
                    "Query {} leaves the queue as {}",
                    query.queryId(),
                    requireNonNullElse(outcome.clusterQueryId(), "a refusal"));
            untrackQuery(query.queryId());
        } else {
            // A cluster gives both gateways the same registration. If the cancellation fails, the registration expires
            // unpolled.
            if (!store.findOutcome(query.queryId())
                    .map(QueueOutcome::clusterQueryId)
                    .equals(Optional.ofNullable(outcome.clusterQueryId()))) {
                cancelRegistration(query, outcome, mayHaveStarted);
            }
            adoptOutcome(query);
        }
    }

    /** Counts a query that another gateway has dispatched toward the limits, before the cluster lists it. */
    private void adoptOutcome(QueuedQueryHandle query) {
        Optional<QueueOutcome> outcome = store.findOutcome(query.queryId());
        outcome.map(QueueOutcome::clusterQueryId)
                .ifPresent(id -> clusters.find(id.getClusterId()).ifPresent(cluster -> {
                    cluster.getLiveQueries().addIfUnknown(query.summary().withQueryId(id));
                    if (dispatcher.isAtLimit(query.getUser())) {
                        // The query may have ended already.
                        cluster.requestListing();
                    }
                }));
        untrackQuery(query.queryId());
    }

    private void failQuery(QueuedQueryHandle query, Failure failure) {
        var _ = tryFailQuery(query, failure, false);
    }

    private boolean tryFailQuery(QueuedQueryHandle query, Failure failure, boolean fromSubmitter) {
        HttpReply reply = createFailureReply(query, failure);
        boolean mayHaveRun = !fromSubmitter && ownerLookup.mayHaveRun(query);
        QuerySummary summary = query.summarize(null)
                .withFailure(mayHaveRun ? QueueOutcome.createUnknownOutcome(failure.name()) : failure);
        if (!store.setFailure(summary, new QueueOutcome(reply.getText(), null, mayHaveRun ? true : null))) {
            return false;
        }
        untrackQuery(query.queryId());
        return true;
    }

    /** @param mayHaveStarted whether the cluster may have answered with a query that ran before a restore of the store */
    private void cancelRegistration(QueuedQueryHandle query, QueueOutcome outcome, boolean mayHaveStarted)
            throws InterruptedException {
        QueryId queryId = outcome.clusterQueryId();
        Optional<Cluster> cluster = findCluster(outcome);
        if (queryId != null && cluster.isPresent()) {
            cluster.get().getLiveQueries().remove(queryId);
            if (!mayHaveStarted) {
                store.withdrawRegistration(query.summarize(null), queryId);
            }
            var _ = cluster.get().getLeader().send(outcome.createCancelRequest(), Deadline.after(CANCEL_TIMEOUT));
        }
    }

    private Optional<Cluster> findCluster(QueueOutcome outcome) {
        return Optional.ofNullable(outcome.clusterQueryId()).flatMap(queryId -> clusters.find(queryId.getClusterId()));
    }

    @Override
    public void close() {
        dispatchTask.close();
        localCopy.close();
    }
}
