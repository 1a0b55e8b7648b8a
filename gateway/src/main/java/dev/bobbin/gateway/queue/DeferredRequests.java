package dev.bobbin.gateway.queue;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.store.LocalStateFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests for waiting queries that arrived while the store was unavailable. They are kept in the data directory. */
final class DeferredRequests {
    private static final Logger LOG = LoggerFactory.getLogger(DeferredRequests.class);

    /** Above the length of any query's slug. */
    private static final int MAX_SLUG_LENGTH = 100;

    /**
     * @param slug null if the request names the query by its ID alone
     * @param requiredOwner null for an administrator
     */
    record Cancellation(
            QueryId queryId,
            @Nullable String slug,
            @Nullable String requiredOwner) {
        boolean isAuthorized(QueuedQueryHandle query) {
            return query.matchesSlug(slug) && (requiredOwner == null || requiredOwner.equals(query.getUser()));
        }
    }

    private record Content(List<QueryId> starts, List<Cancellation> cancellations) {}

    private final LocalStateFile<Content> file;
    private final int maxUnvalidatedCount;
    private final Set<QueryId> starts = ConcurrentHashMap.newKeySet();
    private final Set<Cancellation> cancellations = ConcurrentHashMap.newKeySet();

    DeferredRequests(Path dataDirectory, int maxUnvalidatedCount) {
        this.maxUnvalidatedCount = maxUnvalidatedCount;
        file = new LocalStateFile<>(dataDirectory.resolve("deferred-requests-v1.json"), Content.class);
        file.readValue().ifPresent(content -> {
            starts.addAll(content.starts());
            cancellations.addAll(content.cancellations());
        });
    }

    void addStart(QueryId queryId) {
        saveIfChanged(starts.add(queryId));
    }

    void removeStart(QueryId queryId) {
        saveIfChanged(starts.remove(queryId));
    }

    List<QueryId> listStarts() {
        return List.copyOf(starts);
    }

    /** @param validated whether the query is known to exist and to be the sender's */
    void addCancellation(Cancellation cancellation, boolean validated) {
        String slug = cancellation.slug();
        if (validated
                || (cancellations.size() < maxUnvalidatedCount && (slug == null || slug.length() <= MAX_SLUG_LENGTH))) {
            saveIfChanged(cancellations.add(cancellation));
        }
    }

    void removeCancellation(Cancellation cancellation) {
        saveIfChanged(cancellations.remove(cancellation));
    }

    List<Cancellation> listCancellations() {
        return List.copyOf(cancellations);
    }

    boolean hasCancellation(QueryId queryId) {
        return cancellations.stream()
                .anyMatch(cancellation -> cancellation.queryId().equals(queryId));
    }

    private synchronized void saveIfChanged(boolean changed) {
        try {
            if (changed) {
                file.writeValue(new Content(listStarts(), listCancellations()));
            }
        } catch (UncheckedIOException e) {
            LOG.warn("The deferred requests are only in memory: {}", e.getMessage());
        }
    }
}
