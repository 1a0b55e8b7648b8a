package dev.bobbin.gateway.api;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.routing.ClientStatement;
import dev.bobbin.gateway.routing.DispatchResult;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.routing.KillCallValidator;
import dev.bobbin.gateway.routing.RuntimeProcedure;
import dev.bobbin.gateway.security.Authenticator;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SegmentOptions;
import dev.bobbin.http.protocol.StatementResponse;
import dev.bobbin.http.protocol.TypeCapabilities;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;

/** Runs the calls of {@link RuntimeProcedure} that name another query. */
public final class ProcedureCalls {
    private static final List<RuntimeProcedure> CLUSTER_PROCEDURES =
            List.of(RuntimeProcedure.KILL_QUERY, RuntimeProcedure.RESUME_QUERY);

    private final Authenticator authenticator;
    private final Dispatcher dispatcher;
    private final QueryApi queries;
    private final QueryCanceler canceler;
    private final ClusterRegistry clusters;

    public ProcedureCalls(
            Authenticator authenticator,
            Dispatcher dispatcher,
            QueryApi queries,
            QueryCanceler canceler,
            ClusterRegistry clusters) {
        this.canceler = canceler;
        this.authenticator = authenticator;
        this.dispatcher = dispatcher;
        this.queries = queries;
        this.clusters = clusters;
    }

    /** Refuses a call of {@code kill_query} or {@code resume_query} that could go to a cluster other than its target's. */
    void checkCallIsRoutable(ClientStatement statement) {
        for (RuntimeProcedure procedure : CLUSTER_PROCEDURES) {
            if (clusters.getAll().size() > 1
                    && procedure.hasComputedArgument(
                            statement.sql(), statement.session().preparedStatements())) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "With several clusters, the query_id of %s must be a string literal or a parameter, because it selects the cluster"
                                .formatted(procedure.name().toLowerCase(Locale.ROOT)));
            }
        }
    }

    /** Gives such a call the present ID of a target that has left the queue, so that it waits for that cluster's leader. */
    ClientStatement resolveTarget(ClientStatement statement) {
        try {
            return CLUSTER_PROCEDURES.stream()
                    .flatMap(procedure ->
                            procedure
                                    .findQueryId(
                                            statement.sql(), statement.session().preparedStatements())
                                    .stream())
                    .findFirst()
                    .flatMap(target ->
                            queries.findClusterQueryId(target).map(id -> statement.replaceQueryId(target, id)))
                    .orElse(statement);
        } catch (StoreUnavailableException _) {
            // The gateway then runs the call, and finds the target in the clusters' logs.
            return statement;
        }
    }

    /**
     * The target's cluster normally runs the call. The gateway does it if the target waits in the gateway or may have moved, or if the cluster
     * refuses the call, because a kill is most needed when a queue is full.
     */
    DispatchResult killQuery(ClientStatement statement, QueryId target) throws InterruptedException {
        if (canceler.isOwnerConfirmed(target)) {
            DispatchResult result =
                    dispatcher.dispatch(dispatcher.selectRoute(statement), () -> Optional.of(statement));
            if (!(result instanceof DispatchResult.Answered answered
                    && answered.reply().headers().contains(ProtocolHeaders.CLUSTER_REFUSAL))) {
                return result;
            }
        }
        KillCallValidator.validateCall(statement);
        HttpReply reply;
        try {
            reply = canceler.killQuery(
                    target, authenticator.getPrincipal(statement.session().user()));
        } catch (HttpStatusException e) {
            reply = e.getReply();
        }
        if (reply.status() != HttpStatus.NO_CONTENT_204) {
            throw new BobbinException(toFailure(reply), null);
        }
        StatementResponse response = new StatementResponse(statement.baseUri(), target, "FINISHED");
        response.setColumns(Json.MAPPER.createArrayNode());
        response.setUpdateType("CALL");
        return new DispatchResult.Answered(response.succeed());
    }

    /** The client's poll of the returned URL is authorized, and held through a failover, like any other. */
    DispatchResult attachQuery(ClientStatement statement, String queryId) {
        if (!QueryId.isValid(queryId)) {
            throw new BobbinException(StandardErrorCode.NOT_FOUND, "'%s' is not a query ID".formatted(queryId));
        }
        return new DispatchResult.Answered(createAttachReply(
                statement.baseUri(),
                new QueryId(queryId),
                SegmentOptions.appendParameters(
                        TypeCapabilities.of(statement.session()).formatQueryString(), statement.findSegmentOptions())));
    }

    static HttpReply createAttachReply(String baseUri, QueryId queryId, String queryString) {
        return new StatementResponse(baseUri, queryId, "QUEUED")
                .continueAt(
                        baseUri + StatementResponse.ATTACH_PATH.replace("{queryId}", queryId.value()) + queryString);
    }

    /** Stock clients report a refused request without its text, so a procedure's refusal becomes a named error. */
    static Failure toFailure(HttpReply refusal) {
        return Failure.of(
                switch (refusal.status()) {
                    case HttpStatus.FORBIDDEN_403 -> StandardErrorCode.PERMISSION_DENIED;
                    case HttpStatus.NOT_FOUND_404 -> StandardErrorCode.NOT_FOUND;
                    case HttpStatus.CONFLICT_409 -> StandardErrorCode.NOT_SUPPORTED;
                    default -> GatewayErrorCode.CLUSTER_UNAVAILABLE;
                },
                refusal.getText());
    }
}
