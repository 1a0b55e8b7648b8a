package dev.bobbin.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.history.HistoryFilter;
import dev.bobbin.gateway.history.QueryHistory;
import dev.bobbin.gateway.queue.QueryQueue;
import dev.bobbin.gateway.queue.QueueOutcome;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.SearchText;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.transfer.MovableReads;
import dev.bobbin.gateway.transfer.ReadMover;
import dev.bobbin.gateway.usage.ResumeLinks;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** The REST API for live and past queries. A user who is not an administrator sees and cancels only their own. */
public final class QueryApi {
    private static final Logger LOG = LoggerFactory.getLogger(QueryApi.class);
    private static final Duration LINK_LOOKUP_TIMEOUT = Duration.ofSeconds(1);
    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1000;

    /** @param successorId the latest run of a resumed query, in the report of a cluster that still knows it */
    private record Report(QuerySummary summary, @Nullable QueryId successorId) {}

    /** The other runs of a statement that was resumed. */
    private record Runs(
            @Nullable QuerySummary firstRun, @Nullable QuerySummary latestRun) {}

    private record SearchEntry(
            @JsonUnwrapped QuerySummary summary, @Nullable QuerySummary latestRun) {}

    private final ClusterRegistry clusters;
    private final QueryHistory history;
    private final ResumeLinks resumeLinks;
    private final QueryQueue queue;
    private final QueryCanceler canceler;
    private final ReadMover mover;
    private final MovableReads reads;
    private final LateCancellations lateCancellations;

    public QueryApi(
            ClusterRegistry clusters,
            QueryHistory history,
            QueryQueue queue,
            QueryCanceler canceler,
            ReadMover mover,
            MovableReads reads,
            LateCancellations lateCancellations) {
        this.reads = reads;
        this.mover = mover;
        this.lateCancellations = lateCancellations;
        this.canceler = canceler;
        this.clusters = clusters;
        this.history = history;
        resumeLinks = new ResumeLinks(history);
        this.queue = queue;
    }

    public void addTo(ApiRoutes routes) {
        routes.addForUsers("GET", "/queries", this::searchQueries);
        routes.addForUsers("GET", "/queries/{queryId}", (call, principal) -> getReport(call.getQueryId(), principal));
        routes.addForUsers(
                "DELETE",
                "/queries/{queryId}",
                (call, principal) -> StatementProxy.relay(canceler.killQuery(call.getQueryId(), principal)));
        routes.addForUsers(
                "POST",
                "/queries/{queryId}/cancel",
                (call, principal) -> StatementProxy.relay(canceler.cancelQuery(call.getQueryId(), principal)));
    }

    private HttpReply searchQueries(HttpCall call, Principal principal) {
        Optional<String> user = call.findQueryParameter("user").map(String::strip);
        if (user.isPresent() && !user.get().equalsIgnoreCase(principal.user())) {
            principal.requireAdmin();
        }
        String state = call.findQueryParameter("state").map(Ascii::toUpperCase).orElse(null);
        Boolean canceled = null;
        if ("CANCELED".equals(state)) {
            state = "FAILED";
            canceled = true;
        } else if (call.findQueryParameter("excludeCanceled").equals(Optional.of("true"))) {
            canceled = false;
        }
        HistoryFilter filter = new HistoryFilter(
                principal.admin() ? null : principal.user(),
                user.orElse(null),
                call.findQueryParameter("cluster").map(SearchText::normalize).orElse(null),
                state,
                canceled,
                call.findQueryParameter("text").map(this::resolveGatewayId).orElse(null),
                findEndedRange(call),
                call.getLongQueryParameter("before", Long.MAX_VALUE),
                call.findQueryParameter("beforeId").orElse(""),
                (int) Math.min(MAX_LIMIT, call.getLongQueryParameter("limit", DEFAULT_LIMIT)));
        List<QuerySummary> queries = history.search(filter, queue.listWaiting());
        Map<QueryId, QuerySummary> latestRuns = resumeLinks.findLatestRuns(queries);
        return HttpReply.ofJson(queries.stream()
                .map(query -> new SearchEntry(query, latestRuns.get(query.queryId())))
                .toList());
    }

    private static @Nullable Range<Long> findEndedRange(HttpCall call) {
        long fromMillis = call.getLongQueryParameter("endedFrom", Long.MIN_VALUE);
        long toMillis = call.getLongQueryParameter("endedBefore", Long.MAX_VALUE);
        return fromMillis == Long.MIN_VALUE && toMillis == Long.MAX_VALUE
                ? null
                : Range.closedOpen(fromMillis, Math.max(fromMillis, toMillis));
    }

    /** Returns the present ID of the query that had the ID {@code text} in the gateway's queue, or else {@code text}. */
    private String resolveGatewayId(String text) {
        return Optional.of(SearchText.normalize(text))
                .filter(QueryId::isValid)
                .flatMap(id -> findClusterQueryId(new QueryId(id)))
                .map(QueryId::value)
                .orElse(text);
    }

    private HttpReply getReport(QueryId queryId, Principal principal) throws InterruptedException {
        HttpReply reply = getQuery(queryId, principal);
        if (reply.status() != HttpStatus.OK_200) {
            return reply;
        }
        ObjectNode report = reply.parseJson(ObjectNode.class);
        lateCancellations
                .findWarning(findClusterQueryId(queryId).orElse(queryId))
                .ifPresent(warning -> report.put("warning", warning));
        Report parsed = Json.MAPPER.treeToValue(report, Report.class);
        try {
            // A live query's report must not depend on the store.
            Deadline.after(LINK_LOOKUP_TIMEOUT)
                    .awaitResult(() -> findRuns(parsed))
                    .ifPresent(runs -> report.setAll(Json.MAPPER.<ObjectNode>valueToTree(runs)));
        } catch (StoreUnavailableException | CorruptRecordException e) {
            LOG.debug("Cannot find the other runs of query {}", queryId, e);
        }
        return HttpReply.ofJson(report);
    }

    private Runs findRuns(Report report) {
        QuerySummary summary = report.summary();
        return new Runs(
                resumeLinks.findFirstRun(summary).orElse(null),
                report.successorId() == null
                        ? resumeLinks.findLatestRuns(List.of(summary)).get(summary.queryId())
                        : history.find(report.successorId()).orElse(null));
    }

    /** Returns the cluster's report, or else what the gateway knows: the saved report, or the last summary. */
    private HttpReply getQuery(QueryId queryId, Principal principal) throws InterruptedException {
        Optional<QueryId> clusterQueryId = findClusterQueryId(queryId);
        if (clusterQueryId.isPresent()) {
            Optional<QuerySummary> repeated = queryId.getClusterId().equals(ClusterDefinition.GATEWAY_ID)
                    ? queue.findOutcome(queryId)
                            .filter(outcome -> outcome.mayHaveRun() != null)
                            .flatMap(_ -> history.find(clusterQueryId.get()))
                    : Optional.empty();
            Optional<Failure> unknownOutcome = repeated.flatMap(QueueOutcome::findUnknownOutcome);
            if (unknownOutcome.isPresent()) {
                principal.requireAccess(queryId, repeated.get().user());
                return HttpReply.ofJson(
                        Map.of("summary", repeated.get().withQueryId(queryId).withFailure(unknownOutcome.get())));
            }
            return getQuery(clusterQueryId.get(), principal);
        }
        Optional<Cluster> cluster = clusters.find(queryId.getClusterId());
        HttpReply reply = cluster.isPresent()
                ? ApiRoutes.forward(cluster.get(), createRequest("GET", queryId.value(), principal))
                : createNotFoundReply(queryId);
        if (reply.status() == HttpStatus.OK_200) {
            reads.removeIfFailed(reply.parseJson(Report.class).summary());
            return history.restoreSql(queryId, reply);
        }
        if (reply.status() != HttpStatus.NOT_FOUND_404 && reply.status() != HttpStatus.SERVICE_UNAVAILABLE_503) {
            return reply;
        }
        Optional<QuerySummary> summary = queue.findWaiting(queryId).or(() -> history.find(queryId));
        if (summary.isEmpty()) {
            // The query may have left the queue since the first look-up.
            Optional<QueryId> dispatchedId = findClusterQueryId(queryId);
            return dispatchedId.isPresent() ? getQuery(dispatchedId.get(), principal) : reply;
        }
        principal.requireAccess(queryId, summary.get().user());
        ObjectNode report = history.findReport(queryId)
                .<ObjectNode>map(Json.MAPPER::valueToTree)
                .orElseGet(Json.MAPPER::createObjectNode);
        // Without a leader, it is unknown whether the query has a checkpoint.
        if (reply.status() == HttpStatus.NOT_FOUND_404) {
            report.put("resumable", false);
        }
        return HttpReply.ofJson(report.putPOJO("summary", summary.get()));
    }

    Optional<QueryId> findClusterQueryId(QueryId queryId) {
        return queryId.getClusterId().equals(ClusterDefinition.GATEWAY_ID)
                ? queue.findOutcome(queryId).map(QueueOutcome::clusterQueryId).map(mover::resolveQueryId)
                : mover.findKnownTransfer(queryId).map(transfer -> mover.resolveQueryId(transfer.targetId()));
    }

    static OutgoingRequest createRequest(String method, String relativePath, Principal principal) {
        HttpFields headers = principal.createOwnerHeaders().add(ProtocolHeaders.USER, principal.user());
        return new OutgoingRequest(method, CoordinatorPaths.QUERIES + "/" + relativePath, headers, "");
    }

    static HttpReply createNotFoundReply(QueryId queryId) {
        return HttpReply.ofText(HttpStatus.NOT_FOUND_404, "Query " + queryId + " is unknown or has expired");
    }
}
