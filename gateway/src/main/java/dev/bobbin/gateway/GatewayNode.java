package dev.bobbin.gateway;

import com.google.common.io.Closer;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.gateway.api.AdminApi;
import dev.bobbin.gateway.api.ApiRoutes;
import dev.bobbin.gateway.api.CancellationSender;
import dev.bobbin.gateway.api.LateCancellations;
import dev.bobbin.gateway.api.MovedQueryReplies;
import dev.bobbin.gateway.api.PendingRequestSender;
import dev.bobbin.gateway.api.ProcedureCalls;
import dev.bobbin.gateway.api.QueryApi;
import dev.bobbin.gateway.api.QueryCanceler;
import dev.bobbin.gateway.api.SegmentProxy;
import dev.bobbin.gateway.api.StatementProxy;
import dev.bobbin.gateway.api.UsageApi;
import dev.bobbin.gateway.api.WebUi;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.config.GatewayConfig;
import dev.bobbin.gateway.history.HistoryBuffer;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.history.QueryHistory;
import dev.bobbin.gateway.history.ReportCollector;
import dev.bobbin.gateway.history.ReportStore;
import dev.bobbin.gateway.login.LoginRoutes;
import dev.bobbin.gateway.queue.QueryQueue;
import dev.bobbin.gateway.queue.QueueStore;
import dev.bobbin.gateway.queue.TombstoneWriter;
import dev.bobbin.gateway.routing.Dispatcher;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.routing.SettingsStore;
import dev.bobbin.gateway.security.Authenticator;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.transfer.MovableReads;
import dev.bobbin.gateway.transfer.OutageMonitor;
import dev.bobbin.gateway.transfer.ReadMover;
import dev.bobbin.gateway.usage.UsageService;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpServer;
import dev.bobbin.http.InternalHttpClient;
import dev.bobbin.http.MonitoringRoutes;
import dev.bobbin.http.Routes;
import dev.bobbin.http.TlsContexts;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.eclipse.jetty.http.HttpStatus;

/** A gateway: the one address of a deployment for clients, operators and browsers. */
public final class GatewayNode implements AutoCloseable {
    private final Closer components = Closer.create();
    private int port;

    private GatewayNode() {}

    public static GatewayNode start(Configuration configuration) {
        GatewayNode node = new GatewayNode();
        try {
            node.startComponents(configuration);
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
        return node;
    }

    private void startComponents(Configuration configuration) {
        Authenticator authenticator = new Authenticator(configuration);
        HttpServer.Options options = new HttpServer.Options(
                configuration.get(GatewayConfig.INHERIT_SOCKET),
                configuration.get(GatewayConfig.DRAIN_TIMEOUT),
                TlsContexts.createServerContext(
                                configuration, GatewayConfig.TLS_KEY_STORE, GatewayConfig.TLS_KEY_STORE_PASSWORD)
                        .orElse(null));
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        InternalHttpClient client = new InternalHttpClient(configuration);
        components.register(client::close);
        Database database = Database.open(configuration);
        components.register(database::close);

        HistoryBuffer historyBuffer = new HistoryBuffer();
        ClusterRegistry clusters =
                new ClusterRegistry(configuration.get(NodeConfig.DATA_DIRECTORY), client, historyBuffer::add);
        components.register(clusters::close);
        SettingsStore settingsStore = new SettingsStore(database);
        SettingsLoader settings = new SettingsLoader(configuration, settingsStore, clusters);
        settings.start();
        components.register(settings::close);
        ReportStore reports = new ReportStore(database);
        HistoryStore historyStore = new HistoryStore(database);
        components.register(new ReportCollector(reports, historyStore, historyBuffer, clusters)::close);
        QueryHistory history = new QueryHistory(
                historyStore, reports, historyBuffer, clusters, configuration.get(GatewayConfig.HISTORY_RETENTION));
        components.register(history::close);
        OutageMonitor outages = new OutageMonitor(configuration, database, clusters);
        components.register(outages::close);
        UsageService usage = new UsageService(configuration, database, clusters, outages);
        components.register(usage::close);
        MovableReads reads = new MovableReads(
                database, clusters, user -> authenticator.getPrincipal(user).createOwnerHeaders());
        components.register(reads::close);
        Dispatcher dispatcher = new Dispatcher(clusters, settings, historyBuffer, reads, registry);
        ReadMover mover = new ReadMover(configuration, database, clusters, dispatcher, reads, historyBuffer, registry);
        components.register(mover::close);
        QueryQueue queue =
                new QueryQueue(configuration, new QueueStore(database), dispatcher, clusters, mover::resolveQueryId);
        components.register(queue::close);
        components.register(new GatewayMetrics(registry, clusters, settings, queue, historyBuffer)::close);

        Routes routes = new Routes();
        LateCancellations lateCancellations = new LateCancellations(configuration, database, clusters);
        components.register(lateCancellations::close);
        PendingRequestSender pendingRequests =
                new PendingRequestSender(configuration, database, settings, clusters, mover, lateCancellations);
        components.register(pendingRequests::close);
        CancellationSender cancellations = new CancellationSender(
                configuration, settings, queue, pendingRequests, lateCancellations, mover, reads);
        TombstoneWriter tombstones = new TombstoneWriter(clusters, configuration);
        components.register(tombstones::close);
        QueryCanceler canceler = new QueryCanceler(settings, queue, tombstones, cancellations);
        QueryApi queryApi = new QueryApi(clusters, history, queue, canceler, mover, reads, lateCancellations);
        ProcedureCalls procedures = new ProcedureCalls(authenticator, dispatcher, queryApi, canceler, clusters);
        new StatementProxy(
                        configuration,
                        authenticator,
                        settings,
                        dispatcher,
                        queue,
                        history,
                        procedures,
                        cancellations,
                        canceler,
                        pendingRequests,
                        new MovedQueryReplies(mover, reads),
                        outages,
                        lateCancellations,
                        registry)
                .addTo(routes);
        components.register(new SegmentProxy(configuration, settings, registry)).addTo(routes);
        ApiRoutes apiRoutes = new ApiRoutes(routes, authenticator);
        new AdminApi(clusters, settings, settingsStore, outages).addTo(apiRoutes);
        queryApi.addTo(apiRoutes);
        UsageApi.addTo(apiRoutes, usage);
        WebUi.addTo(routes, authenticator);
        authenticator.findOpenIdLogin().ifPresent(login -> new LoginRoutes(login, database).addTo(routes));
        MonitoringRoutes.addTo(routes, registry, () -> findReadinessProblem(clusters));
        routes.add("GET", "/health/clusters", _ -> checkAllClusters(clusters));
        components.register(database::prepareClose);
        HttpServer server = HttpServer.start(configuration, routes, options);
        components.register(server::close);
        port = server.getPort();
    }

    private static Optional<String> findReadinessProblem(ClusterRegistry clusters) {
        boolean hasLeader = clusters.getAll().stream()
                .anyMatch(cluster -> cluster.getLeader().findReport().isPresent());
        return hasLeader ? Optional.empty() : Optional.of("No cluster has a leader");
    }

    private static HttpReply checkAllClusters(ClusterRegistry clusters) {
        return clusters.getAll().stream()
                        .allMatch(cluster -> cluster.getLeader().findReport().isPresent())
                ? HttpReply.ofText(HttpStatus.OK_200, "Every cluster has a leader")
                : HttpReply.ofText(HttpStatus.SERVICE_UNAVAILABLE_503, "A cluster has no leader");
    }

    public int getPort() {
        return port;
    }

    /** Stops accepting, lets open requests finish, saves the history and disconnects. */
    @Override
    public void close() {
        try {
            components.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
