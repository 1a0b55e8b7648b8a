package dev.bobbin.gateway.api;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.history.QueryHistory;
import dev.bobbin.gateway.queue.IssueTime;
import dev.bobbin.gateway.queue.QueryQueue;
import dev.bobbin.gateway.queue.QueueOutcome;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.queue.QueuedQuery;
import dev.bobbin.gateway.queue.QueuedQueryHandle;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.DispatchResult;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.routing.StatementRoute;
import dev.bobbin.gateway.security.Authenticator;
import dev.bobbin.gateway.security.CredentialReceipts;
import dev.bobbin.gateway.security.PollingClient;
import dev.bobbin.gateway.security.Principal;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.transfer.OutageMonitor;
import dev.bobbin.gateway.transfer.ReadClassifier;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.ContentEncoding;
import dev.bobbin.http.Endpoint;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.ResponseBudget;
import dev.bobbin.http.Routes;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.QuerySummary;
import dev.bobbin.http.protocol.SegmentOptions;
import dev.bobbin.http.protocol.ServerInfo;
import dev.bobbin.http.protocol.StatementResponse;
import dev.bobbin.http.protocol.SubmissionTokens;
import dev.bobbin.http.protocol.TypeCapabilities;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * The Trino client protocol in front of the clusters. Stock clients fail after less than a second of errors, so while a cluster
 * has no leader a poll is held and then answered with no rows and the same {@code nextUri}.
 */
public final class StatementProxy {
    /** Below the clients' socket timeout of 30 s. */
    private static final Duration POST_TIMEOUT = Duration.ofSeconds(27);

    private static final long UNKNOWN_BODY_BYTES = 1 << 20;

    /** No attempt to submit a statement begins after this time. */
    private static final Duration MAX_POST_HOLD_TIME = Duration.ofSeconds(18);

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_POLL_WAIT = Duration.ofSeconds(1);

    /** In a poll's URL: since when all polls of this client have come to gateways that are cut off from its cluster. */
    private static final String HELD_SINCE_PARAMETER = "heldSinceEpochMillis";

    /** A gateway that alone is cut off from a cluster holds a poll only briefly, since a proxy may send the next one elsewhere. */
    private static final int CUT_OFF_HOLD_DIVISOR = 16;

    private final Authenticator authenticator;
    private final SettingsLoader settings;
    private final Dispatcher dispatcher;
    private final QueryQueue queue;
    private final QueryHistory history;
    private final RefusalRecorder refusals;
    private final ProcedureCalls procedures;
    private final CancellationSender cancellations;
    private final QueryCanceler canceler;
    private final PendingRequestSender pendingRequests;
    private final MovedQueryReplies movedQueries;
    private final OutageMonitor outages;
    private final LateCancellations lateCancellations;
    private final Optional<String> publicUri;
    private final Duration holdTime;
    private final Duration failoverTimeout;
    private final Counter heldPolls;
    private final ResponseBudget pageBudget = new ResponseBudget(
            Runtime.getRuntime().maxMemory() / 5, Runtime.getRuntime().maxMemory() / 5 * 2);

    /** A statement is copied several times on its way to a cluster or to the store. */
    private final SubmissionMemory submissionMemory =
            new SubmissionMemory(Runtime.getRuntime().maxMemory() / 16);

    public StatementProxy(
            Configuration configuration,
            Authenticator authenticator,
            SettingsLoader settings,
            Dispatcher dispatcher,
            QueryQueue queue,
            QueryHistory history,
            ProcedureCalls procedures,
            CancellationSender cancellations,
            QueryCanceler canceler,
            PendingRequestSender pendingRequests,
            MovedQueryReplies movedQueries,
            OutageMonitor outages,
            LateCancellations lateCancellations,
            MeterRegistry registry) {
        this.authenticator = authenticator;
        this.settings = settings;
        this.dispatcher = dispatcher;
        this.queue = queue;
        this.history = history;
        refusals = new RefusalRecorder(history);
        this.procedures = procedures;
        this.cancellations = cancellations;
        this.canceler = canceler;
        this.pendingRequests = pendingRequests;
        this.movedQueries = movedQueries;
        this.outages = outages;
        this.lateCancellations = lateCancellations;
        publicUri = configuration.find(GatewayConfig.PUBLIC_URI).map(uri -> uri.replaceFirst("/+$", ""));
        holdTime = configuration.get(GatewayConfig.HOLD_TIME);
        failoverTimeout = configuration.get(GatewayConfig.FAILOVER_TIMEOUT);
        heldPolls = registry.counter("bobbin.gateway.held.polls");
    }

    public void addTo(Routes routes) {
        routes.add(
                "GET",
                StatementResponse.PAGE_PATH,
                call -> compressPage(
                        call,
                        holdWhileStoreIsDown(
                                call,
                                _ -> getPage(call, parseToken(call), authenticator.identifyPollingClient(call)))));
        routes.add("POST", StatementResponse.STATEMENT_PATH, this::postStatement);
        routes.add("HEAD", StatementResponse.PAGE_PATH, call -> holdWhileStoreIsDown(call, this::sendHeartbeat));
        routes.add("DELETE", StatementResponse.PAGE_PATH, call -> holdWhileStoreIsDown(call, this::cancelQuery));
        routes.add("GET", QueuedQuery.PATH, call -> holdWhileStoreIsDown(call, this::pollQueued));
        routes.add("HEAD", QueuedQuery.PATH, this::acknowledgeHeartbeat);
        routes.add(
                "DELETE",
                QueuedQuery.PATH,
                call -> cancelById(
                        call, authenticator.identifyPollingClient(call).principal(), getSlug(call)));
        routes.add("GET", StatementResponse.ATTACH_PATH, call -> holdWhileStoreIsDown(call, this::attachQuery));
        routes.add("HEAD", StatementResponse.ATTACH_PATH, this::acknowledgeHeartbeat);
        routes.add(
                "DELETE",
                StatementResponse.ATTACH_PATH,
                call -> holdWhileStoreIsDown(call, _ -> cancelById(call, authenticator.authenticate(call), null)));
        routes.add("HEAD", StatementResponse.STATEMENT_PATH, this::acknowledgeHeartbeat);
        routes.add("GET", ServerInfo.PATH, _ -> HttpReply.ofJson(ServerInfo.CURRENT));
    }

    /** A client that offers segments gets a large result in their encoding, which costs no compression here. */
    private static HttpReply compressPage(HttpCall call, HttpReply reply) {
        return SegmentOptions.findInUrl(call).isPresent() ? reply : ContentEncoding.compressReply(call, reply);
    }

    private HttpReply acknowledgeHeartbeat(HttpCall call) throws InterruptedException {
        authenticator.authenticate(call);
        return HttpReply.ofStatus(HttpStatus.OK_200);
    }

    private HttpReply postStatement(HttpCall call) throws InterruptedException {
        Principal principal = authenticator.authenticate(call);
        Deadline finalDeadline = Deadline.after(MAX_POST_HOLD_TIME);
        long contentLength = call.getHeaders().getLongField(HttpHeader.CONTENT_LENGTH);
        long sizeBytes = contentLength < 0 ? UNKNOWN_BODY_BYTES : contentLength;
        if (!submissionMemory.reserveBytes(call, principal.user(), sizeBytes, finalDeadline)) {
            call.discardBody();
            HttpReply refusal = StatementResponse.refuse(
                    getBaseUri(call),
                    Failure.of(
                            StandardErrorCode.QUERY_QUEUE_FULL,
                            "The gateway had no memory for a statement of %d bytes within %d s. Submit fewer large statements at once"
                                    .formatted(sizeBytes, MAX_POST_HOLD_TIME.toSeconds())));
            return refusals.recordIfRefused(refusal, "", principal, call.getHeaders());
        }
        try {
            // The time of the upload does not count, because the client's timeout begins after it.
            Duration memoryWait = MAX_POST_HOLD_TIME.minus(finalDeadline.getRemaining());
            String sql = call.readBody();
            return refusals.recordIfRefused(
                    submitBody(call, sql, principal, memoryWait), sql, principal, call.getHeaders());
        } finally {
            submissionMemory.releaseBytes(principal.user(), sizeBytes);
        }
    }

    private HttpReply submitBody(HttpCall call, String sql, Principal principal, Duration elapsed)
            throws InterruptedException {
        try {
            ClientStatement statement = ClientStatement.create(
                    sql, getBaseUri(call), authenticator.applySessionUser(principal, call.getHeaders()));
            ClientStatement submitted = RuntimeProcedure.SUBMIT_QUERY
                    .findArgument(sql, statement.session().preparedStatements())
                    .map(statement::createSubmission)
                    .orElse(statement);
            String receipt = authenticator.createReceipt(call, principal.user());
            Deadline finalDeadline = Deadline.after(MAX_POST_HOLD_TIME.minus(elapsed));
            // The timeouts of several calls to a paused store add up. A late registration is never polled, so it never
            // starts.
            return Deadline.after(POST_TIMEOUT.minus(elapsed))
                    .awaitResult(() -> submitStatement(submitted, receipt, finalDeadline))
                    .orElseGet(() -> HttpReply.ofText(
                            HttpStatus.SERVICE_UNAVAILABLE_503,
                            "Neither a cluster nor the store has taken the query within %d s"
                                    .formatted(POST_TIMEOUT.toSeconds())));
        } catch (BobbinException e) {
            return StatementResponse.refuse(getBaseUri(call), e.getFailure());
        }
    }

    /** A statement waits here for a short failover, which keeps it off the store, and otherwise goes to the queue. */
    private HttpReply submitStatement(ClientStatement statement, String receipt, Deadline finalDeadline)
            throws InterruptedException {
        Deadline queueDeadline = Deadline.after(Comparators.min(holdTime, finalDeadline.getRemaining()));
        long arrivalNanoTime = System.nanoTime();
        while (true) {
            try {
                ClientStatement resolved =
                        procedures.resolveTarget(statement).withHeader(ProtocolHeaders.SLUG_SUFFIX, receipt);
                DispatchResult result = attemptDispatch(resolved, receipt, arrivalNanoTime);
                if (result instanceof DispatchResult.Answered answered) {
                    return relay(answered.reply());
                }
                if (result instanceof DispatchResult.Deferred deferred
                        && (!deferred.outage() || queueDeadline.hasPassed() || submissionMemory.hasWaiters())) {
                    return queue.enqueue(resolved, receipt, deferred.reason());
                }
            } catch (StoreUnavailableException e) {
                if (finalDeadline.hasPassed()) {
                    return HttpReply.ofText(
                            HttpStatus.SERVICE_UNAVAILABLE_503,
                            "No cluster can take the query at present. " + e.getMessage());
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private DispatchResult attemptDispatch(ClientStatement statement, String receipt, long arrivalNanoTime)
            throws InterruptedException {
        Optional<QueryId> target = RuntimeProcedure.KILL_QUERY.findQueryId(
                statement.sql(), statement.session().preparedStatements());
        if (target.isPresent()) {
            return procedures.killQuery(statement, target.get());
        }
        procedures.checkCallIsRoutable(statement);
        Optional<String> attachedId = RuntimeProcedure.ATTACH_QUERY.findArgument(
                statement.sql(), statement.session().preparedStatements());
        if (attachedId.isPresent()) {
            return procedures.attachQuery(statement, attachedId.get());
        }
        queue.awaitRefresh(arrivalNanoTime);
        StatementRoute route = dispatcher.selectRoute(statement);
        route.rules().checkSelection(statement.session(), statement.getRequestedGroup());
        if (queue.hasPrecedingQueryOfLimitedUser(route)
                || (settings.isStoreAvailable() && queue.hasPrecedingQuery(route))) {
            return new DispatchResult.Deferred(QueryQueue.PRECEDING_QUERIES_REASON, false);
        }
        DispatchResult result = dispatcher.dispatch(route, () -> Optional.of(statement));
        return result instanceof DispatchResult.Answered(HttpReply reply)
                ? new DispatchResult.Answered(queue.confirmRegistration(statement, route, receipt, reply))
                : result;
    }

    private HttpReply getPage(HttpCall call, long token, PollingClient client) throws InterruptedException {
        Poll poll = new Poll(call.getQueryId(), token, client, getBaseUri(call), call.getPath(), copyQueryString(call));
        Optional<HttpReply> movedReply = movedQueries.findReply(poll);
        if (movedReply.isEmpty()
                && settings.findCluster(poll.queryId().getClusterId()).isEmpty()) {
            movedReply = movedQueries.fetchReply(poll);
        }
        if (movedReply.isPresent()) {
            // The new query's polls do not wait for a cancel of the old ID.
            var _ = pendingRequests.deliverBeforePoll(poll.queryId());
            return movedReply.get();
        }
        Principal principal = client.principal();
        ResponseBudget.Lease lease = call.openLease(pageBudget, principal.user());
        OutgoingRequest request = createRequest(call, client).withResponseAdmission(lease::tryResize);
        Cluster cluster = getOwner(call.getQueryId());
        Optional<HttpReply> reply = client.expired() && cluster.mayHaveLegacyLeader()
                ? sendLegacyExpiredPoll(call, cluster, request, principal)
                : sendPoll(
                        call,
                        cluster,
                        request,
                        Deadline.after(
                                outages.isReachedElsewhere(cluster)
                                        ? holdTime.dividedBy(CUT_OFF_HOLD_DIVISOR)
                                        : holdTime));
        if (reply.isEmpty()) {
            return answerWithoutLeader(call, poll, cluster);
        }
        if (reply.get().status() == OutgoingRequest.RESPONSE_REFUSED_STATUS) {
            return awaitPageMemory(call, lease);
        }
        Optional<HttpReply> replacement = movedQueries.findReplacement(poll, reply.get());
        if (replacement.isPresent()) {
            return replacement.get();
        }
        boolean last = reply.get().headers().contains(ProtocolHeaders.LAST_RESPONSE);
        if (last) {
            queue.onQueryEnded(cluster, call.getQueryId());
        }
        if (client.expired()) {
            boolean submission = SubmissionTokens.isSubmission(call.getPathParameter("token"));
            return relay(OutcomeFilter.filterReply(
                            reply.get(),
                            submission,
                            new StatementResponse(getBaseUri(call), call.getQueryId(), "FAILED"))
                    .orElseThrow(() -> authenticator.createRefusal(call)));
        }
        return relay(last ? lateCancellations.addWarnings(principal.user(), reply.get()) : reply.get());
    }

    private HttpReply answerWithoutLeader(HttpCall call, Poll poll, Cluster cluster) throws InterruptedException {
        String pollUri = poll.baseUri() + getPathAndQuery(call);
        if (cluster.getLiveQueries().isStartBlocked(poll.queryId())
                && cluster.getLeader().findReport().isPresent()) {
            return createWaitReply(
                    call, "QUEUED", "The user or the cluster has reached its limit of live queries", pollUri);
        }
        pendingRequests.addHeartbeat(cluster, poll.queryId(), poll.client().principal());
        String state = cluster.getLiveQueries().hasStarted(poll.queryId()) ? "RUNNING" : "QUEUED";
        String reason = pendingRequests.hasTriedStore()
                        || cluster.getLeader().findReport().isEmpty()
                ? "Cluster " + cluster.getId() + " has no leader"
                : QueryQueue.STORE_OUTAGE_REASON;
        Duration outage = cluster.getLeader().getOutageDuration();
        if (outages.isReachedElsewhere(cluster)) {
            long heldSinceMillis = call.getLongQueryParameter(HELD_SINCE_PARAMETER, System.currentTimeMillis());
            outage = Comparators.min(outage, Duration.ofMillis(System.currentTimeMillis() - heldSinceMillis));
            reason = "This gateway is cut off from cluster " + cluster.getId();
            pollUri += (poll.queryString().isEmpty() ? "?" : "&") + HELD_SINCE_PARAMETER + "=" + heldSinceMillis;
        } else if (outage.compareTo(failoverTimeout) > 0
                && (!outages.mayBeLost(cluster) || movedQueries.isAwaitingMove(poll, cluster))) {
            outage = Duration.ZERO;
        }
        ErrorCode timeoutCode = outage.compareTo(failoverTimeout) > 0 && isKnownRead(cluster, poll.queryId())
                ? GatewayErrorCode.CLUSTER_UNAVAILABLE
                : GatewayErrorCode.COMMIT_OUTCOME_UNKNOWN;
        return createHoldReply(call, state, outage, timeoutCode, reason, pollUri);
    }

    /** Any other statement may have committed, or may commit when its cluster returns. */
    private boolean isKnownRead(Cluster cluster, QueryId queryId) throws InterruptedException {
        try {
            return Deadline.after(QueueStore.REQUEST_TIMEOUT)
                    .awaitResult(() -> ReadClassifier.isReadOrResumedRead(
                            queryId,
                            runId -> cluster.getLiveQueries().find(runId).or(() -> history.find(runId))))
                    .orElse(false);
        } catch (StoreUnavailableException | CorruptRecordException _) {
            return false;
        }
    }

    private HttpReply createWaitReply(HttpCall call, String state, String reason, String nextUri) {
        StatementResponse response = new StatementResponse(getBaseUri(call), call.getQueryId(), state);
        response.getStatistics().put("waitReason", reason);
        return response.continueAt(nextUri);
    }

    private static long parseToken(HttpCall call) {
        String token = call.getPathParameter("token");
        return Optional.ofNullable(Longs.tryParse(token))
                .orElseThrow(() -> new HttpStatusException(HttpStatus.NOT_FOUND_404, "Invalid token: " + token));
    }

    /** A poll can begin a commit, so it must not overtake a cancel, not even one that an earlier gateway has stored. */
    private Optional<HttpReply> sendPoll(HttpCall call, Cluster cluster, OutgoingRequest request, Deadline deadline)
            throws InterruptedException {
        return cluster.getLeader()
                .send(
                        request,
                        deadline,
                        () -> !mustAwaitStoredCancels(cluster, call.getQueryId())
                                && !mustAwaitTombstones(cluster, call.getQueryId())
                                && pendingRequests.deliverBeforePoll(call.getQueryId())
                                && dispatcher.admitStart(cluster, call.getQueryId(), request.headers()));
    }

    private boolean mustAwaitTombstones(Cluster cluster, QueryId queryId) {
        return pendingRequests.hasPendingTombstone(cluster)
                && cluster.getLiveQueries()
                        .find(queryId)
                        .filter(ReadClassifier::isRead)
                        .isEmpty();
    }

    private boolean mustAwaitStoredCancels(Cluster cluster, QueryId queryId) {
        return !pendingRequests.hasTriedStore()
                && cluster.getLiveQueries()
                        .find(queryId)
                        .filter(query -> query.createdEpochMillis() >= cluster.getCreatedEpochMillis()
                                || ReadClassifier.isRead(query))
                        .isEmpty();
    }

    /** A leader of release 0.2.0 starts a statement on any poll and reports no effect, so the query's summary decides both. */
    private Optional<HttpReply> sendLegacyExpiredPoll(
            HttpCall call, Cluster cluster, OutgoingRequest request, Principal principal) throws InterruptedException {
        record Report(QuerySummary summary) {}

        Deadline deadline = Deadline.after(holdTime);
        Optional<HttpReply> report = cluster.getLeader()
                .send(QueryApi.createRequest("GET", call.getQueryId().value(), principal), deadline);
        if (report.isEmpty() || report.get().status() != HttpStatus.OK_200) {
            return report;
        }
        QuerySummary summary = report.get().parseJson(Report.class).summary();
        if (!QuerySummary.UNPOLLED_REASON.equals(summary.waitReason())) {
            return sendPoll(call, cluster, request, deadline)
                    .map(reply -> OutcomeFilter.addMissingEffect(reply, summary.sql()));
        }
        throw authenticator.createRefusal(call);
    }

    /** Clients do not pause between polls, so the reply that repeats the poll waits until the page has room. */
    private HttpReply awaitPageMemory(HttpCall call, ResponseBudget.Lease lease) throws InterruptedException {
        StatementResponse response = new StatementResponse(getBaseUri(call), call.getQueryId(), "RUNNING");
        try {
            var _ = lease.awaitRoom(MAX_POLL_WAIT);
        } catch (BobbinException e) {
            return relay(response.fail(e.getFailure()));
        } finally {
            lease.release();
        }
        response.getStatistics().put("waitReason", "gateway memory, which unread result pages take");
        return response.continueAt(getBaseUri(call) + getPathAndQuery(call));
    }

    private HttpReply pollQueued(HttpCall call) throws InterruptedException {
        // Status 401 is a true failure here, since the statement starts only on a later poll with valid credentials.
        Principal principal = authenticator.authenticate(call);
        return queue.poll(
                queue.getAuthorizedQuery(call.getQueryId(), getSlug(call), principal),
                authenticator.createReceipt(call, principal.user()),
                IssueTime.findInUrl(call),
                MAX_POLL_WAIT);
    }

    private HttpReply attachQuery(HttpCall call) throws InterruptedException {
        Principal principal = authenticator.authenticate(call);
        QueryId queryId = call.getQueryId();
        HttpReply reply;
        try {
            reply = hasQueueId(call)
                    ? attachQueued(call, principal)
                    : getPage(
                            call,
                            0,
                            new PollingClient(principal, false, authenticator.createReceipt(call, principal.user())));
        } catch (HttpStatusException e) {
            reply = e.getReply();
        }
        if (reply.status() != HttpStatus.FORBIDDEN_403 && reply.status() != HttpStatus.NOT_FOUND_404) {
            return reply;
        }
        Failure refusal = ProcedureCalls.toFailure(reply);
        Failure failure = reply.status() == HttpStatus.NOT_FOUND_404
                ? history.findFailure(queryId, principal::hasAccess).orElse(refusal)
                : refusal;
        return relay(new StatementResponse(getBaseUri(call), queryId, "FAILED").fail(failure));
    }

    private HttpReply attachQueued(HttpCall call, Principal principal) throws InterruptedException {
        QueuedQueryHandle query = queue.getAuthorizedQuery(call.getQueryId(), null, principal);
        Optional<QueueOutcome> outcome = queue.awaitOutcome(query, MAX_POLL_WAIT);
        if (outcome.isEmpty()) {
            return queue.getStoreOutageDuration().isZero()
                    ? queue.createWaitResponse(query).continueAt(getBaseUri(call) + getPathAndQuery(call))
                    : createStoreHoldReply(call);
        }
        QueryId clusterQueryId = outcome.get().clusterQueryId();
        if (outcome.get().mayHaveRun() != null) {
            Optional<HttpReply> reply = attachRepeated(call, query, clusterQueryId);
            if (reply.isPresent()) {
                return reply.get();
            }
        }
        return clusterQueryId == null
                ? outcome.get().toReply()
                : ProcedureCalls.createAttachReply(getBaseUri(call), clusterQueryId, copyQueryString(call));
    }

    /** Returns empty once the registration of a statement that may have run earlier has started, which disproves that. */
    private Optional<HttpReply> attachRepeated(HttpCall call, QueuedQueryHandle query, @Nullable QueryId clusterQueryId)
            throws InterruptedException {
        Optional<QuerySummary> registration =
                Optional.ofNullable(clusterQueryId).flatMap(history::find);
        if (clusterQueryId != null
                && registration
                        .filter(summary -> summary.hasEnded() || summary.state().equals("RUNNING"))
                        .isEmpty()) {
            Thread.sleep(MAX_POLL_WAIT);
            return Optional.of(createWaitReply(
                    call, "QUEUED", "the start of query " + clusterQueryId, getBaseUri(call) + getPathAndQuery(call)));
        }
        Optional<Failure> failure = clusterQueryId == null
                ? history.findFailure(query.queryId(), _ -> true)
                : registration.flatMap(QueueOutcome::findUnknownOutcome);
        return failure.map(
                value -> relay(new StatementResponse(getBaseUri(call), query.queryId(), "FAILED").fail(value)));
    }

    private static boolean hasQueueId(HttpCall call) {
        return call.getQueryId().getClusterId().equals(ClusterDefinition.GATEWAY_ID);
    }

    /** A client stops its heartbeats after three failures, so one that reaches no leader is acknowledged too. */
    private HttpReply sendHeartbeat(HttpCall call) throws InterruptedException {
        Principal principal = authenticator.authenticate(call);
        if (pendingRequests.forwardHeartbeatIfMoved(call.getQueryId(), principal)) {
            return HttpReply.ofStatus(HttpStatus.OK_200);
        }
        OutgoingRequest request = createRequest(call, new PollingClient(principal, false, ""));
        Cluster cluster = getOwner(call.getQueryId());
        Optional<HttpReply> reply = cluster.getLeader().send(request, Deadline.after(holdTime));
        if (reply.isEmpty()) {
            pendingRequests.addHeartbeat(cluster, call.getQueryId(), principal);
        }
        return HttpReply.ofStatus(reply.map(HttpReply::status).orElse(HttpStatus.OK_200));
    }

    private HttpReply cancelQuery(HttpCall call) throws InterruptedException {
        OutgoingRequest request = createRequest(call, authenticator.identifyPollingClient(call));
        if (call.getPathParameter("token").equals(Long.toString(SubmissionTokens.END))) {
            // A client that closes submit_query after it has the ID ends only its call, as the last poll does.
            OutgoingRequest lastPoll = new OutgoingRequest("GET", request.pathAndQuery(), request.headers(), "");
            var _ = getOwner(call.getQueryId()).getLeader().sendOnce(lastPoll, Deadline.after(holdTime));
            return HttpReply.ofStatus(HttpStatus.NO_CONTENT_204);
        }
        return relay(cancellations.sendCancellation(call.getQueryId(), request, cancellations.createDeadline()));
    }

    private HttpReply cancelById(HttpCall call, Principal principal, @Nullable String slug)
            throws InterruptedException {
        return relay(CancellationSender.toClientProtocolReply(canceler.closeQuery(call.getQueryId(), slug, principal)));
    }

    /** Only a queued query, or one whose cluster this gateway does not know, needs the store. */
    private HttpReply holdWhileStoreIsDown(HttpCall call, Endpoint endpoint) throws InterruptedException {
        try {
            return endpoint.handle(call);
        } catch (StoreUnavailableException e) {
            Thread.sleep(MAX_POLL_WAIT);
            return switch (call.getMethod()) {
                case "GET" -> createStoreHoldReply(call);
                case "HEAD" -> HttpReply.ofStatus(HttpStatus.OK_200);
                default -> HttpReply.ofText(HttpStatus.SERVICE_UNAVAILABLE_503, QueryQueue.STORE_OUTAGE_REASON);
            };
        }
    }

    private HttpReply createStoreHoldReply(HttpCall call) {
        return createHoldReply(
                call,
                "QUEUED",
                Comparators.max(settings.getAge(), queue.getStoreOutageDuration()),
                GatewayErrorCode.COMMIT_OUTCOME_UNKNOWN,
                QueryQueue.STORE_OUTAGE_REASON,
                getBaseUri(call)
                        + IssueTime.findInUrl(call)
                                .map(issueTime -> call.getPath() + issueTime.formatQueryString())
                                .orElseGet(() -> getPathAndQuery(call)));
    }

    /** @param state {@code RUNNING} only if the start is logged, since the client of a detached query may then leave */
    private HttpReply createHoldReply(
            HttpCall call, String state, Duration outage, ErrorCode timeoutCode, String reason, String nextUri) {
        if (outage.compareTo(failoverTimeout) > 0) {
            String message = "%s: the outage of %d s exceeds %s"
                    .formatted(reason, outage.toSeconds(), GatewayConfig.FAILOVER_TIMEOUT.name());
            if (timeoutCode == GatewayErrorCode.COMMIT_OUTCOME_UNKNOWN) {
                message += ". The outcome is unknown: the statement may still take effect";
            }
            return relay(new StatementResponse(getBaseUri(call), call.getQueryId(), state)
                    .fail(Failure.of(timeoutCode, message)));
        }
        heldPolls.increment();
        return createWaitReply(call, state, reason, nextUri);
    }

    private static String getSlug(HttpCall call) {
        return CredentialReceipts.removeReceipt(call.getPathParameter("slug"));
    }

    private Cluster getOwner(QueryId queryId) {
        return settings.findCluster(queryId.getClusterId())
                .orElseThrow(() -> new HttpStatusException(
                        HttpStatus.NOT_FOUND_404,
                        "Query %s belongs to cluster '%s', which does not exist"
                                .formatted(queryId, queryId.getClusterId())));
    }

    private OutgoingRequest createRequest(HttpCall call, PollingClient client) {
        HttpFields.Mutable headers = client.principal()
                .createOwnerHeaders()
                .add(ProtocolHeaders.BASE_URI, getBaseUri(call))
                .add(ProtocolHeaders.SLUG_SUFFIX, client.receipt());
        if (client.expired()) {
            headers.add(ProtocolHeaders.CREDENTIALS_EXPIRED, "true");
        }
        return new OutgoingRequest(
                call.getMethod(), CredentialReceipts.removeReceipt(getPathAndQuery(call)), headers, "");
    }

    private static String getPathAndQuery(HttpCall call) {
        return call.getPath() + copyQueryString(call);
    }

    private static String copyQueryString(HttpCall call) {
        return SegmentOptions.appendParameters(TypeCapabilities.copyQueryString(call), SegmentOptions.findInUrl(call));
    }

    private String getBaseUri(HttpCall call) {
        return publicUri.orElseGet(call::getBaseUri);
    }

    /** Keeps the body, its type and the protocol's headers. */
    static HttpReply relay(HttpReply reply) {
        HttpFields.Mutable headers = HttpFields.build();
        for (HttpField field : reply.headers()) {
            if (field.getHeader() == HttpHeader.CONTENT_TYPE
                    || field.getName().startsWith(ProtocolHeaders.TRINO_PREFIX)) {
                headers.add(field);
            }
        }
        return new HttpReply(reply.status(), headers, reply.body());
    }
}
