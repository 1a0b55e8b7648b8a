package dev.bobbin.cli.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.NameHeaders;
import dev.bobbin.cli.support.RequestFailures;
import dev.bobbin.cli.support.ServerOptions;
import dev.bobbin.gateway.api.ApiRoutes;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.ProtocolHeaders;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.stream.Stream;
import okhttp3.HttpUrl;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;

/** Calls a gateway's REST API. */
final class AdminClient {
    private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final ServerOptions options;
    private final OkHttpClient client;

    AdminClient(ServerOptions options) {
        this.options = options;
        client = options.createHttpClient();
    }

    /** Returns the URL of an API resource, for the caller to add query parameters. */
    HttpUrl.Builder createUrl(String... pathSegments) {
        HttpUrl.Builder url =
                HttpUrl.get(options.getServerUri().toString()).newBuilder().encodedPath(ApiRoutes.PREFIX);
        Stream.of(pathSegments).forEach(url::addPathSegment);
        return url;
    }

    <T> T get(HttpUrl.Builder url, Class<T> type) {
        return Json.MAPPER.readValue(sendRequest(new Request.Builder().url(url.build())), type);
    }

    void put(HttpUrl.Builder url, String json) {
        sendRequest(new Request.Builder()
                .url(url.build())
                .put(RequestBody.create(json, MediaType.get(HttpReply.JSON_TYPE))));
    }

    <T> T post(HttpUrl.Builder url, Object body, Class<T> responseType) {
        RequestBody json = RequestBody.create(Json.MAPPER.writeValueAsString(body), MediaType.get(HttpReply.JSON_TYPE));
        return Json.MAPPER.readValue(
                sendRequest(new Request.Builder().url(url.build()).post(json)), responseType);
    }

    void delete(HttpUrl.Builder url) {
        sendRequest(new Request.Builder().url(url.build()).delete());
    }

    /** Every request is idempotent, so one that meets a failover is repeated. */
    private String sendRequest(Request.Builder builder) {
        Request request = NameHeaders.setName(builder.build(), ProtocolHeaders.USER, options.getUser());
        Deadline deadline = Deadline.after(FAILOVER_TIMEOUT);
        while (true) {
            try (Response response = client.newCall(request).execute()) {
                String body = response.body().string();
                if (response.isSuccessful()) {
                    return body;
                }
                if (response.code() != HttpURLConnection.HTTP_UNAVAILABLE || deadline.hasPassed()) {
                    throw new CommandException("%s (status %d)".formatted(body, response.code()));
                }
            } catch (IOException e) {
                throw RequestFailures.createException(options.getServerUri(), e);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }
}
