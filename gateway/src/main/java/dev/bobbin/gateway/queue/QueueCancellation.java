package dev.bobbin.gateway.queue;

import com.google.common.hash.Hashing;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to stop a statement by the ID that the gateways' queue gave it.
 *
 * @param slug null if the request names the query by its ID alone
 * @param requiredOwner null for an administrator
 */
public record QueueCancellation(
        QueryId queryId, @Nullable String slug, @Nullable String requiredOwner) {
    private static final int DIGEST_LENGTH = 32;

    boolean isAuthorized(QueuedQueryHandle query) {
        return query.matchesSlug(slug) && (requiredOwner == null || requiredOwner.equals(query.getUser()));
    }

    /** Returns the key of its tombstone. That covers the slug and the owner, because a gateway without the store may be unable to check them. */
    public String formatKey() {
        byte[] credentials = Json.MAPPER.writeValueAsBytes(Arrays.asList(slug, requiredOwner));
        return queryId + ":"
                + Hashing.sha256().hashBytes(credentials).toString().substring(0, DIGEST_LENGTH);
    }

    /** Returns the key of the tombstone which says that another cluster has registered the statement. It cancels nothing. */
    static String formatRegistrationMarker(QueryId queryId) {
        return "registered:" + queryId;
    }

    /** Returns the keys of the authorized cancellations of {@code query}. */
    static List<String> listKeys(QueuedQuery query) {
        return listKeys(
                query.queryId(), query.slug(), query.statement().session().user());
    }

    static List<String> listKeys(QueryId queryId, String querySlug, String user) {
        List<String> keys = new ArrayList<>();
        for (String slug : Arrays.asList(querySlug, null)) {
            for (String owner : Arrays.asList(user, null)) {
                keys.add(new QueueCancellation(queryId, slug, owner).formatKey());
            }
        }
        return keys;
    }
}
