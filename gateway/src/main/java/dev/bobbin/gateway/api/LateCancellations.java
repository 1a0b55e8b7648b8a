package dev.bobbin.gateway.api;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.StatementEffect;
import dev.bobbin.http.protocol.StatementResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reports the cancels that came too late for a write. The Java clients ignore their status 409 and stop polling, so the warning goes to the
 * next statement of the same user that ends through this gateway, and to the query's report.
 */
public final class LateCancellations implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LateCancellations.class);
    private static final int WARNING_CODE = 0x7000_9000;
    private static final String WARNING_NAME = "CANCEL_TOO_LATE";
    private static final int MAX_ENTRY_COUNT = 1000;
    private static final Duration WARNING_RETENTION = Duration.ofHours(1);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);

    private record Report(QuerySummary summary) {}

    private final Database database;
    private final ClusterRegistry clusters;
    private final Duration retention;
    private final Map<QueryId, Boolean> recordedIds = createBoundedMap();
    private final Map<QueryId, Long> unsavedEpochMillis = createBoundedMap();
    private final Map<QueryId, String> unwarnedUsers = createBoundedMap();
    private final PeriodicTask writer;

    public LateCancellations(Configuration configuration, Database database, ClusterRegistry clusters) {
        this.clusters = clusters;
        this.database = database;
        retention = configuration.get(GatewayConfig.HISTORY_RETENTION);
        writer = new PeriodicTask("save-late-cancellations", SAVE_INTERVAL, this::saveRecords).start();
    }

    private static <T> Map<QueryId, T> createBoundedMap() {
        return Caffeine.newBuilder()
                .maximumSize(MAX_ENTRY_COUNT)
                .expireAfterWrite(WARNING_RETENTION)
                .<QueryId, T>build()
                .asMap();
    }

    /** A kill is omitted, since it also serves to give up the result of a committed write. */
    void recordIfLate(Cluster cluster, PendingRequest request, HttpReply reply) throws InterruptedException {
        QueryId queryId = request.queryId();
        boolean late = reply.status() == HttpStatus.CONFLICT_409
                && !request.isKill()
                && (request.hasPagePath() || isChangeOrResumed(reply));
        if (!late || recordedIds.putIfAbsent(queryId, true) != null) {
            return;
        }
        LOG.warn("{}", formatWarning(queryId));
        unsavedEpochMillis.put(queryId, System.currentTimeMillis());
        writer.trigger();
        cluster.getLeader()
                .sendOnce(
                        OutgoingRequest.of("GET", CoordinatorPaths.QUERIES + "/" + queryId),
                        Deadline.after(Duration.ZERO))
                .filter(report -> report.status() == HttpStatus.OK_200)
                .ifPresent(report -> unwarnedUsers.put(
                        queryId, report.parseJson(Report.class).summary().user()));
    }

    /** Returns whether {@code refusal} of a cancel by ID has another reason than a finished read. */
    static boolean isChangeOrResumed(HttpReply refusal) {
        return refusal.headers().contains(ProtocolHeaders.EFFECT, StatementEffect.CHANGE.name())
                || refusal.headers().contains(ProtocolHeaders.SUCCESSOR_ID);
    }

    /** Adds the warnings that {@code user} has not had yet to the last response of a statement, where every client reads them. */
    HttpReply addWarnings(String user, HttpReply lastResponse) {
        if (!unwarnedUsers.containsValue(user)) {
            return lastResponse;
        }
        ObjectNode body = lastResponse.parseJson(ObjectNode.class);
        for (QueryId queryId : List.copyOf(unwarnedUsers.keySet())) {
            if (unwarnedUsers.remove(queryId, user)) {
                StatementResponse.addWarning(body, WARNING_CODE, WARNING_NAME, formatWarning(queryId));
            }
        }
        return new HttpReply(lastResponse.status(), lastResponse.headers(), Json.MAPPER.writeValueAsBytes(body));
    }

    /** A live query's report must not depend on the store, so an outage hides the other gateways' records. */
    Optional<String> findWarning(QueryId queryId) throws InterruptedException {
        try {
            boolean late = recordedIds.containsKey(queryId)
                    || Deadline.after(LOOKUP_TIMEOUT)
                            .awaitResult(() -> !database.query(
                                            "SELECT 1 FROM late_cancellation WHERE query_id = ?",
                                            _ -> true,
                                            queryId.value())
                                    .isEmpty())
                            .orElse(false);
            return late ? Optional.of(formatWarning(queryId)) : Optional.empty();
        } catch (StoreUnavailableException _) {
            return Optional.empty();
        }
    }

    private static String formatWarning(QueryId queryId) {
        return "The cancel of query %s had no effect, because the commit of its change had begun or it had been resumed"
                .formatted(queryId);
    }

    private void saveRecords() {
        unsavedEpochMillis.forEach((queryId, epochMillis) -> {
            database.update(
                    "DELETE FROM late_cancellation WHERE refused_millis < ?", clusters.getExpiryEpochMillis(retention));
            database.update(
                    "INSERT INTO late_cancellation (query_id, refused_millis) VALUES (?, ?) ON CONFLICT (query_id) DO NOTHING",
                    queryId.value(),
                    epochMillis);
            unsavedEpochMillis.remove(queryId);
        });
    }

    @Override
    public void close() {
        writer.close();
        try {
            saveRecords();
        } catch (StoreUnavailableException e) {
            LOG.warn("The late cancels of the queries {} were not saved", unsavedEpochMillis.keySet(), e);
        }
    }
}
