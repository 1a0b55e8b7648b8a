package dev.bobbin.http;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes each request to its endpoint and writes the reply. */
final class RoutingHandler extends Handler.Abstract {
    private static final Logger LOG = LoggerFactory.getLogger(RoutingHandler.class);

    private final Routes routes;
    private final BrowserRequestFilter browserFilter;
    private final int maxBodyBytes;
    private final Duration readTimeout;
    private final Optional<Path> spillDirectory;

    RoutingHandler(Configuration configuration, Routes routes) {
        this.routes = routes;
        browserFilter = new BrowserRequestFilter(configuration);
        maxBodyBytes = Math.toIntExact(configuration.get(HttpConfig.MAX_BODY_SIZE));
        readTimeout = configuration.get(HttpConfig.REQUEST_READ_TIMEOUT);
        spillDirectory = configuration.find(NodeConfig.DATA_DIRECTORY);
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
        // A draining server shortens the idle timeout, which must not end a long poll.
        request.addIdleTimeoutListener(_ -> false);
        HttpReply reply = getReply(request);
        response.setStatus(reply.status());
        HttpFields.Mutable headers = response.getHeaders().add(reply.headers());
        headers.put(HttpHeader.CACHE_CONTROL, "no-store").put("X-Content-Type-Options", "nosniff");
        if (reply.status() != HttpStatus.NO_CONTENT_204) {
            headers.put(HttpHeader.CONTENT_LENGTH, reply.body().length);
        }
        HeaderBudget.prepareResponse(request, response);
        Optional<ResponseBudget.Lease> lease = HttpCall.findLease(request).filter(ResponseBudget.Lease::isSpillable);
        if (lease.isPresent() && spillDirectory.isPresent() && reply.body().length > 0) {
            new LargeBodyWriter(response, reply.body(), lease.get(), callback).startWriting(spillDirectory.get());
        } else {
            response.write(true, ByteBuffer.wrap(reply.body()), callback);
        }
        return true;
    }

    private HttpReply getReply(Request request) {
        try {
            browserFilter.check(request);
            Routes.Match match = routes.match(request.getMethod(), Request.getPathInContext(request));
            return match.endpoint().handle(new HttpCall(request, match.pathParameters(), maxBodyBytes, readTimeout));
        } catch (HttpStatusException e) {
            return e.getReply();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return HttpReply.ofText(HttpStatus.SERVICE_UNAVAILABLE_503, "The server is stopping");
        } catch (RuntimeException e) {
            if (e instanceof HttpException malformed) {
                return HttpReply.ofText(malformed.getCode(), e.toString());
            }
            // The path is not logged, because a result URL is a credential.
            LOG.error("{} request failed", request.getMethod(), e);
            return HttpReply.ofText(HttpStatus.INTERNAL_SERVER_ERROR_500, e.toString());
        }
    }
}
