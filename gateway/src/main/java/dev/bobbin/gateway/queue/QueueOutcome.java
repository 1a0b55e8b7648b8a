package dev.bobbin.gateway.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import java.net.URI;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * How a query left the gateways' queue.
 *
 * @param responseJson the response to the client's next poll: a cluster's answer to the statement, or an error
 * @param clusterQueryId the ID under which a cluster registered the query, or null if none did
 */
public record QueueOutcome(String responseJson, @Nullable QueryId clusterQueryId) {
    public HttpReply toReply() {
        return HttpReply.ofContent(HttpStatus.OK_200, HttpReply.JSON_TYPE, responseJson.getBytes(UTF_8));
    }

    /** Returns the request that cancels the registered query. */
    public OutgoingRequest createCancelRequest() {
        return OutgoingRequest.of(
                "DELETE",
                URI.create(Json.MAPPER
                                .readTree(responseJson)
                                .required("nextUri")
                                .asString())
                        .getRawPath());
    }
}
