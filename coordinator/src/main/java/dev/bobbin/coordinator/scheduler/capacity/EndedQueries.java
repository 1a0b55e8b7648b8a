package dev.bobbin.coordinator.scheduler.capacity;

import static java.util.Objects.requireNonNull;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.query.QueryOwner;
import dev.bobbin.coordinator.scheduler.spool.SpoolManager;
import dev.bobbin.coordinator.scheduler.term.GatewayOutages;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.Delivery;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.coordinator.state.LogRecord.QueryExpired;
import dev.bobbin.coordinator.state.LogRecord.QueryFailed;
import dev.bobbin.coordinator.state.LogRecord.ResultMarkedEvictable;
import dev.bobbin.coordinator.state.LogRecord.ResultReleased;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.coordinator.state.StageState;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Expires ended queries, accounts for their spooled results, and frees idle results while space is short. */
public final class EndedQueries {
    /** While space is short, a result that is not detached is freed after this long without a client request. */
    static final long UNREAD_RESULT_IDLE_MILLIS = 5 * 60_000;

    /** The idle timeout of a result whose last page has been sent. */
    static final long READ_RESULT_IDLE_MILLIS = 2 * 60_000;

    /**
     * @param resultBytes both replicas of the spooled result, or 0 once its release or its marking as evictable has been proposed
     * @param earlierOutageMillis the value of {@link GatewayOutages#sumOutageMillis} at {@code lastRequestMillis}
     */
    private record Retention(Query query, long resultBytes, long lastRequestMillis, long earlierOutageMillis) {}

    private final LeaderContext context;
    private final SpoolManager spool;

    /** In the order of {@code lastRequestMillis}, so that a periodic check reads only the entries that are due. */
    private final SequencedMap<QueryId, Retention> retentions = new LinkedHashMap<>();

    /** The time of each query's end or latest request. Unlike that of its {@link Retention}, no pause changes it. */
    private final Map<QueryId, Long> requestMillisByQuery = new HashMap<>();

    private final Map<QueryOwner, Long> resultBytesByOwner = new HashMap<>();

    /** The sizes of the results that have left their quota. */
    private final Map<QueryId, Long> evictableBytesByQuery = new LinkedHashMap<>();

    /** The evictable results that have had a request since they left their quota. A failover does not count as one. */
    private final Set<QueryId> requestedEvictableIds = new HashSet<>();

    public EndedQueries(LeaderContext context, SpoolManager spool) {
        this.context = context;
        this.spool = spool;
    }

    /** Called when the query has ended, and when its result has been released. */
    public void onQueryChanged(Query query) {
        retentions.putIfAbsent(query.getId(), startRetention(query, 0));
        requestMillisByQuery.putIfAbsent(query.getId(), context.getMillis());
        if (query.findSuccessorId().isPresent()) {
            restartTimer(query.getId());
        }
        long resultBytes = ClusterState.REPLICA_COUNT * query.sumSavedBytes(StageState::isNeeded);
        setResultBytes(query, query.isResultEvictable() ? 0 : resultBytes);
        if (query.isResultEvictable() && resultBytes > 0) {
            evictableBytesByQuery.put(query.getId(), resultBytes);
        } else {
            removeEvictableResult(query.getId());
        }
    }

    public void recordRequest(QueryId queryId) {
        requestMillisByQuery.replace(queryId, context.getMillis());
        if (evictableBytesByQuery.containsKey(queryId)) {
            requestedEvictableIds.add(queryId);
        }
        restartTimer(queryId);
    }

    private void restartTimer(QueryId queryId) {
        Retention previous = retentions.get(queryId);
        if (previous != null) {
            retentions.putLast(queryId, startRetention(previous.query(), previous.resultBytes()));
        }
    }

    /**
     * Returns whether the query has succeeded and a client may still need its result. After one client has read it to the end, the others
     * count only while the query gets requests, since a client that has crashed never closes it.
     */
    public boolean isResultUnread(Query query) {
        Retention retention = retentions.get(query.getId());
        Delivery delivery = query.getDelivery();
        if (retention == null || query.hasFailed() || delivery.released()) {
            return false;
        }
        if (!delivery.fullyRead()) {
            return !delivery.readerIds().isEmpty() || query.isDetached();
        }
        return !delivery.readerIds().isEmpty() && getIdleMillis(retention) < READ_RESULT_IDLE_MILLIS;
    }

    /** Excludes a pause of this process from every idle time. Restarting them would let regular pauses keep each query forever. */
    public void excludePause(long pauseMillis) {
        retentions.replaceAll((_, retention) -> new Retention(
                retention.query(),
                retention.resultBytes(),
                Math.min(context.getMillis(), retention.lastRequestMillis() + pauseMillis),
                retention.earlierOutageMillis()));
    }

    public void expireQueries() {
        for (Retention retention : listIdle(context.getSettings().resultRetentionMillis())) {
            Query query = retention.query();
            long idleMillis = getIdleMillis(retention);
            boolean retained =
                    query.isDetached() && idleMillis < context.getSettings().detachedResultRetentionMillis();
            if (query.canExpire() && !retained && !isLinkRetained(query, idleMillis)) {
                expireQuery(query);
            }
        }
    }

    /** Only a resumed query tells a second call, or a kill, which query has its write. */
    private boolean isLinkRetained(Query query, long idleMillis) {
        return query.findSuccessorId()
                .filter(successorId -> idleMillis < context.getSettings().resumeRetentionMillis()
                        || context.getState().findQuery(successorId).isPresent())
                .isPresent();
    }

    private void expireQuery(Query query) {
        context.getLog().appendDeferred(new QueryExpired(query.getId()), () -> forgetQuery(query));
    }

    /**
     * Fails the query, or frees its spooled result if it has finished.
     *
     * @param onRefused runs instead of {@code onKilled} if the kill came too late to prevent the query's change
     */
    public void killQuery(QueryId queryId, Failure failure, Runnable onKilled, Consumer<Failure> onRefused) {
        context.getLog().append(new QueryFailed(queryId, failure));
        context.getLog().append(new ResultReleased(queryId, failure), () -> {
            Optional<Query> committed = context.getState()
                    .findQuery(queryId)
                    .filter(query -> query.isCommitting() || query.hasCommittedChange());
            Optional<QueryId> successorId = context.getState().findLastSuccessorId(queryId);
            if (successorId.isPresent()) {
                onRefused.accept(Failure.of(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Query %s cannot be killed, because it was resumed as query %s. Kill that query instead"
                                .formatted(queryId, successorId.get())));
            } else if (committed.isPresent()) {
                onRefused.accept(Failure.of(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Query %s cannot be killed, because it is committing or has committed its change%s"
                                .formatted(
                                        queryId,
                                        committed.get().hasEnded() ? "; a drain no longer waits for its client" : "")));
            } else if (context.getState()
                    .findQuery(queryId)
                    .filter(Query::hasUnknownOutcome)
                    .isPresent()) {
                onRefused.accept(Failure.of(
                        StandardErrorCode.NOT_SUPPORTED,
                        "Query %s cannot be killed, because it has ended, and its change may or may not be committed"
                                .formatted(queryId)));
            } else {
                spool.getLogWitnesses().runWhenSaved(queryId, onKilled);
            }
        });
    }

    long sumResultBytes(Predicate<QueryOwner> owners) {
        return resultBytesByOwner.entrySet().stream()
                .filter(entry -> owners.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Returns the size of the results that count against a quota and match {@code filter}. */
    long sumMatchingBytes(Predicate<Query> filter) {
        return retentions.values().stream()
                .filter(retention -> retention.resultBytes() > 0 && filter.test(retention.query()))
                .mapToLong(Retention::resultBytes)
                .sum();
    }

    /**
     * Returns whether only a pause or an outage of the gateways can keep the result from being idle at the timeout of a wait that began at
     * {@code waitStartMillis}. The wait then goes on, since such a fault must not fail its query.
     */
    boolean isDueWithinWait(Query query, long waitStartMillis) {
        return (query.getDelivery().fullyRead() || !query.isDetached())
                && requestMillisByQuery.getOrDefault(query.getId(), Long.MAX_VALUE)
                        <= waitStartMillis + context.getSettings().spoolSpaceTimeoutMillis();
    }

    /** Takes idle results of the owners out of their quotas, up to {@code neededBytes}, and returns their size. Their pages stay. */
    long reclaimQuota(Predicate<QueryOwner> owners, long neededBytes) {
        return logIdleResults(owners, neededBytes, queryId -> {
            // A shortage can then free it before its user has a second large result, and requests the first again.
            evictableBytesByQuery.put(
                    queryId, requireNonNull(retentions.get(queryId)).resultBytes());
            requestedEvictableIds.remove(queryId);
            return new ResultMarkedEvictable(queryId);
        });
    }

    /** Frees the idle evictable results, and then other idle ones up to {@code neededBytes}. Returns the bytes freed. */
    long releaseResults(long neededBytes) {
        long freedBytes = releaseEvictableResults();
        return freedBytes + logIdleResults(_ -> true, neededBytes - freedBytes, EndedQueries::createEviction);
    }

    /**
     * Frees the evictable results that are idle, and returns their size. One that has had a request again returns to its quota, so that its
     * owner cannot add further results.
     */
    long releaseEvictableResults() {
        long freedBytes = 0;
        for (QueryId queryId : List.copyOf(evictableBytesByQuery.keySet())) {
            Retention retention = requireNonNull(retentions.get(queryId));
            long resultBytes = requireNonNull(evictableBytesByQuery.get(queryId));
            if (isResultIdle(retention)) {
                context.getLog().append(createEviction(queryId));
                setResultBytes(retention.query(), 0);
                removeEvictableResult(queryId);
                freedBytes += resultBytes;
            } else if (requestedEvictableIds.contains(queryId)) {
                setResultBytes(retention.query(), resultBytes);
            }
        }
        return freedBytes;
    }

    /** Returns whether a query that has lacked {@code missingBytes} for {@code waitMillis} should wait until evictable results are idle. */
    boolean shouldAwaitEvictions(long missingBytes, long waitMillis) {
        boolean timedOut =
                waitMillis >= UNREAD_RESULT_IDLE_MILLIS + context.getSettings().spoolSpaceTimeoutMillis();
        return evictableBytesByQuery.entrySet().stream()
                        .filter(entry -> !timedOut
                                || isDueWithinWait(
                                        requireNonNull(retentions.get(entry.getKey()))
                                                .query(),
                                        context.getMillis() - waitMillis))
                        .mapToLong(Map.Entry::getValue)
                        .sum()
                >= missingBytes;
    }

    private void removeEvictableResult(QueryId queryId) {
        evictableBytesByQuery.remove(queryId);
        requestedEvictableIds.remove(queryId);
    }

    /** Returns whether a shortage may free the result. */
    private boolean isResultIdle(Retention retention) {
        Query query = retention.query();
        return query.getDelivery().fullyRead()
                ? getIdleMillis(retention) >= READ_RESULT_IDLE_MILLIS
                : getIdleMillis(retention) >= UNREAD_RESULT_IDLE_MILLIS && !query.isDetached();
    }

    boolean hasEvictableResults() {
        return !evictableBytesByQuery.isEmpty();
    }

    /** Appends a record for idle results of the owners, the longest idle first, up to {@code neededBytes}. Returns their size. */
    private long logIdleResults(
            Predicate<QueryOwner> owners, long neededBytes, Function<QueryId, LogRecord> recordFactory) {
        long totalBytes = 0;
        for (Retention retention : listIdle(READ_RESULT_IDLE_MILLIS)) {
            Query query = retention.query();
            if (totalBytes < neededBytes
                    && retention.resultBytes() > 0
                    && isResultIdle(retention)
                    && owners.test(QueryOwner.of(query))) {
                context.getLog().append(recordFactory.apply(query.getId()));
                setResultBytes(query, 0);
                totalBytes += retention.resultBytes();
            }
        }
        return totalBytes;
    }

    private static ResultReleased createEviction(QueryId queryId) {
        return new ResultReleased(
                queryId,
                Failure.of(
                        CoordinatorErrorCode.RESULT_EVICTED,
                        "The result of query %s was freed after at least %d s without a request, because spool space was short"
                                .formatted(queryId, READ_RESULT_IDLE_MILLIS / 1000)));
    }

    private Retention startRetention(Query query, long resultBytes) {
        return new Retention(
                query,
                resultBytes,
                context.getMillis(),
                context.getGatewayOutages().sumOutageMillis());
    }

    /** Returns the time since the query's last request in which its client could have sent another. */
    private long getIdleMillis(Retention retention) {
        long outageMillis = retention.query().getRegistration().gatewayWaitMillis() == null
                ? 0
                : context.getGatewayOutages().sumOutageMillis() - retention.earlierOutageMillis();
        return context.getMillis()
                - retention.lastRequestMillis()
                - Math.min(outageMillis, GatewayOutages.MAX_DELAY_MILLIS);
    }

    private List<Retention> listIdle(long minIdleMillis) {
        long limitMillis = context.getMillis() - minIdleMillis;
        return retentions.values().stream()
                .takeWhile(retention -> retention.lastRequestMillis() <= limitMillis)
                .filter(retention -> getIdleMillis(retention) >= minIdleMillis)
                .toList();
    }

    private void setResultBytes(Query query, long resultBytes) {
        retentions.computeIfPresent(query.getId(), (_, previous) -> {
            QueryOwner owner = QueryOwner.of(query);
            resultBytesByOwner.merge(owner, resultBytes - previous.resultBytes(), Long::sum);
            resultBytesByOwner.remove(owner, 0L);
            return new Retention(query, resultBytes, previous.lastRequestMillis(), previous.earlierOutageMillis());
        });
    }

    private void forgetQuery(Query query) {
        setResultBytes(query, 0);
        retentions.remove(query.getId());
        requestMillisByQuery.remove(query.getId());
        removeEvictableResult(query.getId());
        if (!query.getStages().isEmpty()) {
            spool.endExecution(query.getExecutionId());
        }
    }
}
