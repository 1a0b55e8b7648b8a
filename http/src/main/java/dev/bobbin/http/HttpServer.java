package dev.bobbin.http;

import com.google.common.base.Throwables;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Jetty server on {@code node.http-port} that handles each request on a virtual thread. */
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final int ACCEPT_QUEUE_SIZE = 4096;
    private static final long DRAIN_IDLE_TIMEOUT_MILLIS = 2000;
    private static final long HEADER_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /**
     * @param inheritSocket whether to accept on the listening socket that is this process's standard input
     * @param drainTimeout how long {@link #close} lets open requests finish
     */
    public record Options(boolean inheritSocket, Duration drainTimeout, SslContextFactory.@Nullable Server tls) {
        public static final Options DEFAULT = new Options(false, Duration.ZERO, null);
    }

    private final Server server;
    private final ServerConnector connector;

    private HttpServer(Server server, ServerConnector connector) {
        this.server = server;
        this.connector = connector;
    }

    public static HttpServer start(Configuration configuration, Routes routes, Options options) {
        QueuedThreadPool threads = new QueuedThreadPool(32, 2);
        threads.setName("http");
        threads.setVirtualThreadsExecutor(Executors.newVirtualThreadPerTaskExecutor());
        Server server = new Server(threads);
        ServerConnector connector = createConnector(server, configuration, options);
        server.addConnector(connector);
        server.addBean(new NetworkConnectionLimit(configuration.get(HttpConfig.MAX_CONNECTIONS), connector));
        server.setHandler(new RoutingHandler(configuration, routes));
        server.setStopTimeout(options.drainTimeout().toMillis());
        try {
            connector.open();
        } catch (IOException e) {
            throw new ConfigurationException("Cannot listen on %s:%d (%s): %s"
                    .formatted(
                            connector.getHost(),
                            connector.getPort(),
                            NodeConfig.HTTP_PORT.name(),
                            Throwables.getRootCause(e).getMessage()));
        }
        LifeCycle.start(server);
        return new HttpServer(server, connector);
    }

    private static ServerConnector createConnector(Server server, Configuration configuration, Options options) {
        int maxHeaderBytes = Math.toIntExact(configuration.get(HttpConfig.MAX_HEADER_SIZE));
        HttpConfiguration http = new HttpConfiguration();
        http.setRequestHeaderSize(maxHeaderBytes);
        http.setMaxResponseHeaderSize(maxHeaderBytes);
        http.setSendServerVersion(false);
        http.setSendDateHeader(false);
        // Header values are case-sensitive: user names, tokens and prepared statements.
        http.setHeaderCacheCaseSensitive(true);
        if (options.tls() != null) {
            http.addCustomizer(new SecureRequestCustomizer(false));
        }
        ServerConnector connector = new ServerConnector(
                server,
                1,
                -1,
                AbstractConnectionFactory.getFactories(options.tls(), new HeaderBudget(http, HEADER_BUDGET_BYTES)));
        connector.setHost(configuration.get(NodeConfig.BIND_ADDRESS));
        connector.setPort(configuration.get(NodeConfig.HTTP_PORT));
        connector.setInheritChannel(options.inheritSocket());
        connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
        connector.setIdleTimeout(configuration.get(HttpConfig.IDLE_TIMEOUT).toMillis());
        connector.setShutdownIdleTimeout(DRAIN_IDLE_TIMEOUT_MILLIS);
        return connector;
    }

    public int getPort() {
        return connector.getLocalPort();
    }

    /** Stops accepting, answers the requests on open connections until the drain timeout, and closes them. */
    @Override
    public void close() {
        try {
            server.stop();
        } catch (TimeoutException e) {
            LOG.warn("Closed connections that were still open after {} ms", server.getStopTimeout());
        } catch (Exception e) {
            throw new IllegalStateException("Cannot stop the HTTP server", e);
        }
    }
}
