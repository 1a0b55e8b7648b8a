package dev.bobbin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.config.Configuration;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.client.BytesRequestContent;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.transport.HttpClientTransportOverHTTP;
import org.eclipse.jetty.http.HttpCookieStore;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** Calls the HTTP servers of other nodes, with TLS if the nodes share a key store, and buffers each whole response. */
public final class InternalHttpClient implements AutoCloseable {
    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final int RESPONSE_BUFFER_BYTES = 64 << 10;
    private static final long CONNECT_TIMEOUT_MILLIS = 2000;
    private static final long IDLE_TIMEOUT_MILLIS = 60_000;

    private final HttpClient client = new HttpClient(createTransport());
    private final Optional<String> authorization;
    private final boolean tls;

    public InternalHttpClient(Configuration configuration) {
        authorization = InternalToken.findAuthorization(configuration);
        int maxHeaderBytes = Math.toIntExact(configuration.get(HttpConfig.MAX_HEADER_SIZE));
        int maxConnections = configuration.get(HttpConfig.MAX_CONNECTIONS);
        QueuedThreadPool threads = new QueuedThreadPool(32, 2);
        threads.setName("http-client");
        client.setExecutor(threads);
        client.setMaxConnectionsPerDestination(maxConnections);
        client.setMaxRequestsQueuedPerDestination(maxConnections);
        client.setMaxRequestHeadersSize(maxHeaderBytes);
        client.setMaxResponseHeadersSize(maxHeaderBytes);
        client.setResponseBufferSize(RESPONSE_BUFFER_BYTES);
        client.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        client.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
        client.setHttpCookieStore(new HttpCookieStore.Empty());
        client.setUserAgentField(null);
        Optional<SslContextFactory.Client> tlsContext = TlsContexts.createInternalClientContext(configuration);
        tlsContext.ifPresent(client::setSslContextFactory);
        tls = tlsContext.isPresent();
        LifeCycle.start(client);
        client.getProtocolHandlers().clear();
        client.getContentDecoderFactories().clear();
    }

    private static HttpClientTransportOverHTTP createTransport() {
        HttpClientTransportOverHTTP transport = new HttpClientTransportOverHTTP();
        // The cache takes 100 kB for each connection, and each open poll has one.
        transport.setHeaderCacheSize(0);
        return transport;
    }

    /** Sends a request. Cancelling the future aborts it. */
    public CompletableFuture<HttpReply> send(URI server, OutgoingRequest outgoing, Duration timeout) {
        Request request = client.newRequest(server)
                .scheme(tls ? "https" : server.getScheme())
                .method(outgoing.method())
                .path(outgoing.pathAndQuery())
                .timeout(Math.max(1, timeout.toMillis()), TimeUnit.MILLISECONDS)
                .headers(headers -> {
                    headers.add(outgoing.headers());
                    authorization.ifPresent(value -> headers.put(HttpHeader.AUTHORIZATION, value));
                });
        if (!outgoing.body().isEmpty()) {
            request.body(new BytesRequestContent(outgoing.body().getBytes(UTF_8)));
        }
        CompletableFuture<HttpReply> reply = new CompletableFuture<>();
        request.onResponseHeaders(head -> {
            if (!outgoing.responseAdmission().test(head.getHeaders().getLongField(HttpHeader.CONTENT_LENGTH))) {
                reply.complete(HttpReply.ofStatus(OutgoingRequest.RESPONSE_REFUSED_STATUS));
                var _ = head.abort(new CancellationException("There is no room for the response"));
            }
        });
        CompletableFuture<ContentResponse> response =
                new CompletableResponseListener(request, MAX_RESPONSE_BYTES).send();
        var _ = response.thenApply(value -> new HttpReply(value.getStatus(), value.getHeaders(), value.getContent()))
                .handle((value, failure) ->
                        failure == null ? reply.complete(value) : reply.completeExceptionally(failure));
        var _ = reply.whenComplete((_, failure) -> {
            if (failure instanceof CancellationException) {
                response.cancel(false);
            }
        });
        return reply;
    }

    @Override
    public void close() {
        LifeCycle.stop(client);
    }
}
