package dev.bobbin.coordinator.client;

import dev.bobbin.coordinator.api.QueryService;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.http.Endpoint;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpServer;
import dev.bobbin.http.InternalToken;
import dev.bobbin.http.MonitoringRoutes;
import dev.bobbin.http.Routes;
import dev.bobbin.http.TlsContexts;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ServerInfo;
import dev.bobbin.http.protocol.StatementResponse;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.http.HttpStatus;

/**
 * A coordinator's HTTP server. A coordinator that is not the leader answers query requests with 503, and the gateway
 * then finds the leader.
 */
public final class ClientServer implements AutoCloseable {
    private final HttpServer server;

    private ClientServer(HttpServer server) {
        this.server = server;
    }

    public static ClientServer start(
            Configuration configuration,
            QueryService service,
            Consumer<Routes> extraRoutes,
            PrometheusMeterRegistry registry) {
        UnaryOperator<Endpoint> guard = InternalToken.createGuard(configuration);
        OpenResults openResults = new OpenResults();
        StatementEndpoints statements = new StatementEndpoints(service, openResults);
        StatusEndpoints status = new StatusEndpoints(service, openResults);

        String queryPath = CoordinatorPaths.QUERIES + "/{queryId}";
        String drainPath = CoordinatorPaths.NODES + "/{nodeId}/drain";

        Routes routes = new Routes();
        routes.add("GET", StatementResponse.PAGE_PATH, guard.apply(statements::getPage));
        routes.add("GET", StatementResponse.ATTACH_PATH, guard.apply(statements::attach));
        routes.add("POST", StatementResponse.STATEMENT_PATH, guard.apply(statements::register));
        routes.add("HEAD", StatementResponse.PAGE_PATH, guard.apply(statements::recordHeartbeat));
        routes.add("DELETE", StatementResponse.PAGE_PATH, guard.apply(statements::cancel));
        routes.add("HEAD", StatementResponse.STATEMENT_PATH, guard.apply(_ -> HttpReply.ofStatus(HttpStatus.OK_200)));
        SegmentEndpoints segments = statements.createSegmentEndpoints();
        routes.add("GET", StatementResponse.SEGMENT_PATH, guard.apply(segments::relaySegment));
        routes.add(
                "GET",
                StatementResponse.SEGMENT_PATH + CoordinatorPaths.SEGMENT_LOCATION_SUFFIX,
                guard.apply(segments::locateSegment));
        routes.add(
                "GET",
                StatementResponse.SEGMENT_PATH + StatementResponse.ACKNOWLEDGEMENT_SUFFIX,
                guard.apply(segments::acknowledgeSegment));
        routes.add("GET", ServerInfo.PATH, _ -> HttpReply.ofJson(ServerInfo.CURRENT));
        routes.add("GET", CoordinatorPaths.CLUSTER, guard.apply(status::getCluster));

        routes.add("GET", CoordinatorPaths.QUERIES, guard.apply(status::listQueries));
        routes.add("GET", queryPath, guard.apply(status::getQuery));
        routes.add("DELETE", queryPath, guard.apply(status::killQuery));
        routes.add("POST", queryPath + CoordinatorPaths.CANCEL_SUFFIX, guard.apply(status::cancelQuery));
        routes.add("POST", queryPath + "/heartbeat", guard.apply(status::recordHeartbeat));
        routes.add("POST", CoordinatorPaths.CLIENT_HEARTBEAT, guard.apply(_ -> status.recordAllHeartbeats()));
        routes.add("PUT", drainPath, guard.apply(call -> status.setDraining(call, true)));
        routes.add("DELETE", drainPath, guard.apply(call -> status.setDraining(call, false)));
        routes.add("PUT", CoordinatorPaths.CLUSTER_DRAIN, guard.apply(_ -> status.setClusterDraining(true)));
        routes.add("DELETE", CoordinatorPaths.CLUSTER_DRAIN, guard.apply(_ -> status.setClusterDraining(false)));
        routes.add("POST", CoordinatorPaths.TOMBSTONES, guard.apply(status::addTombstones));
        routes.add("POST", CoordinatorPaths.OWNER_LOOKUP, guard.apply(status::lookUpOwner));
        extraRoutes.accept(routes);
        MonitoringRoutes.addTo(routes, registry, status::findReadinessProblem);
        HttpServer.Options options = new HttpServer.Options(
                false,
                Duration.ZERO,
                TlsContexts.createServerContext(
                                configuration, SecurityConfig.KEY_STORE, SecurityConfig.KEY_STORE_PASSWORD)
                        .orElse(null));
        return new ClientServer(HttpServer.start(configuration, routes, options));
    }

    public int getPort() {
        return server.getPort();
    }

    @Override
    public void close() {
        server.close();
    }
}
