package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.Interval;
import dev.bobbin.http.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Sends each request to the next gateway in turn, and repeats it as the protocol's clients do. */
final class GatewayConnection implements AutoCloseable {
    static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private static final Set<Integer> RETRIED_STATUSES = Set.of(502, 503, 504);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    /** {@link #REQUEST_TIMEOUT} ends with the response's headers. This one includes its body. */
    private static final Duration RESPONSE_TIMEOUT = REQUEST_TIMEOUT.plusSeconds(10);

    /** Each HTTP client has one selector thread for all its sockets, which hundreds of queries would saturate. */
    private static final int HTTP_CLIENT_COUNT = 16;

    private final List<URI> servers;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger sendCount = new AtomicInteger();
    private final List<HttpClient> httpClients = Stream.generate(() -> HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .connectTimeout(Duration.ofSeconds(2))
                    .build())
            .limit(HTTP_CLIENT_COUNT)
            .toList();

    GatewayConnection(List<URI> servers) {
        this.servers = List.copyOf(servers);
    }

    URI takeServer() {
        return servers.get(Math.floorMod(requestCount.getAndIncrement(), servers.size()));
    }

    JsonNode fetch(String user, String path, HttpRequest.Builder request) throws IOException, InterruptedException {
        return Json.MAPPER.readTree(send(user, path, request, Set.of(200)).body());
    }

    HttpResponse<String> send(String user, String path, HttpRequest.Builder builder, Set<Integer> expectedStatuses)
            throws IOException, InterruptedException {
        builder.header("X-Trino-User", user).timeout(REQUEST_TIMEOUT);
        long deadlineMillis = Interval.readClockMillis() + RETRY_TIMEOUT.toMillis();
        while (true) {
            boolean isLastTry = Interval.readClockMillis() > deadlineMillis;
            HttpRequest request = builder.uri(takeServer().resolve(path)).build();
            HttpResponse<String> response = null;
            Future<HttpResponse<String>> exchange = httpClients
                    .get(Math.floorMod(sendCount.getAndIncrement(), HTTP_CLIENT_COUNT))
                    .sendAsync(request, BodyHandlers.ofString());
            try {
                response = exchange.get(RESPONSE_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            } catch (TimeoutException e) {
                throw new IOException(
                        "The response body of %s did not end within %d s"
                                .formatted(request, RESPONSE_TIMEOUT.toSeconds()),
                        e);
            } catch (ExecutionException e) {
                if (isLastTry || !isRetryable(e.getCause())) {
                    throw new IOException("%s failed: %s".formatted(request, e.getCause()), e);
                }
            } finally {
                exchange.cancel(true);
            }
            if (response != null && expectedStatuses.contains(response.statusCode())) {
                return response;
            }
            if (response != null && (isLastTry || !RETRIED_STATUSES.contains(response.statusCode()))) {
                throw new IOException("%s returned %d: %s".formatted(request, response.statusCode(), response.body()));
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** The stock clients fail if their only address refuses a connection, so this one does too. */
    private boolean isRetryable(@Nullable Throwable failure) {
        return failure instanceof ConnectException ? servers.size() > 1 : failure instanceof IOException;
    }

    @Override
    public void close() {
        httpClients.forEach(HttpClient::shutdownNow);
    }
}
