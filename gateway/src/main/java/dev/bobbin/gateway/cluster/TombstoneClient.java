package dev.bobbin.gateway.cluster;

import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpStatus;

/** Writes and reads the tombstones in a cluster's log. Each method returns empty if no leader answers. */
public final class TombstoneClient {
    private final LeaderClient leader;

    TombstoneClient(LeaderClient leader) {
        this.leader = leader;
    }

    /** A reply with status 200 lists the queries that are registered under {@code key}. A cluster of release 0.3.0 or earlier gives another. */
    public Optional<HttpReply> addKey(String key) throws InterruptedException {
        return sendRequest(createAddRequest(key));
    }

    public static OutgoingRequest createAddRequest(String key) {
        return createRequest(CoordinatorPaths.TOMBSTONES, List.of(key));
    }

    /** Returns whether the log has a tombstone or a started query for one of {@code keys}. That is false in a cluster of an earlier release. */
    public Optional<Boolean> lookUpKeys(List<String> keys) throws InterruptedException {
        return sendRequest(createRequest(CoordinatorPaths.OWNER_LOOKUP, keys))
                .map(reply -> reply.status() == HttpStatus.OK_200 && reply.parseJson(Boolean.class));
    }

    private static OutgoingRequest createRequest(String path, List<String> keys) {
        return new OutgoingRequest("POST", path, HttpFields.EMPTY, Json.MAPPER.writeValueAsString(keys));
    }

    private Optional<HttpReply> sendRequest(OutgoingRequest request) throws InterruptedException {
        return leader.sendOnce(request, Deadline.after(Duration.ZERO))
                .filter(reply -> !HttpStatus.isServerError(reply.status()));
    }
}
