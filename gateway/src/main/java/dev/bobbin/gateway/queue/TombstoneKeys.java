package dev.bobbin.gateway.queue;

import com.google.common.hash.Hashing;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The keys under which the clusters' logs record that a query of the queue must not be registered any more. */
final class TombstoneKeys {
    private static final int DIGEST_LENGTH = 32;

    private TombstoneKeys() {}

    /** Returns the key of a query that has left the queue. */
    static String formatOutcomeKey(QueryId queryId) {
        return queryId.value();
    }

    /** The key covers the slug and the owner, because a gateway without the store may be unable to authorize the request. */
    static String formatCancellationKey(DeferredRequests.Request cancellation) {
        byte[] credentials =
                Json.MAPPER.writeValueAsBytes(Arrays.asList(cancellation.slug(), cancellation.requiredOwner()));
        return cancellation.queryId() + ":"
                + Hashing.sha256().hashBytes(credentials).toString().substring(0, DIGEST_LENGTH);
    }

    /** Returns the keys of the authorized cancellations of {@code query}, and then that of its outcome. */
    static List<String> listKeys(QueuedQuery query) {
        List<String> keys = new ArrayList<>(listCancellationKeys(query));
        keys.add(formatOutcomeKey(query.queryId()));
        return keys;
    }

    static List<String> listCancellationKeys(QueuedQuery query) {
        List<String> keys = new ArrayList<>();
        for (String slug : Arrays.asList(query.slug(), null)) {
            for (String owner : Arrays.asList(query.statement().session().user(), null)) {
                keys.add(formatCancellationKey(new DeferredRequests.Request(query.queryId(), slug, owner)));
            }
        }
        return keys;
    }
}
