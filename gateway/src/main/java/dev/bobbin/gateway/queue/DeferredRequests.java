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
    record Request(
            QueryId queryId,
            @Nullable String slug,
            @Nullable String requiredOwner) {
        boolean isAuthorized(QueuedQueryHandle query) {
            return query.matchesSlug(slug) && (requiredOwner == null || requiredOwner.equals(query.getUser()));
        }
    }

    private record Content(List<Request> starts, List<Request> cancellations) {}

    private final LocalStateFile<Content> file;
    private final int maxUnvalidatedCount;
    private final Set<Request> starts = ConcurrentHashMap.newKeySet();
    private final Set<Request> cancellations = ConcurrentHashMap.newKeySet();

    DeferredRequests(Path dataDirectory, int maxUnvalidatedCount) {
        this.maxUnvalidatedCount = maxUnvalidatedCount;
        file = new LocalStateFile<>(dataDirectory.resolve("deferred-requests-v1.json"), Content.class);
        file.readValue().ifPresent(content -> {
            starts.addAll(content.starts());
            cancellations.addAll(content.cancellations());
        });
    }

    void addStart(Request start, boolean validated) {
        addRequest(starts, start, validated);
    }

    void removeStart(Request start) {
        saveIfChanged(starts.remove(start));
    }

    List<Request> listStarts() {
        return List.copyOf(starts);
    }

    void addCancellation(Request cancellation, boolean validated) {
        addRequest(cancellations, cancellation, validated);
    }

    /** @param validated whether the query is known to exist and to be the sender's */
    private void addRequest(Set<Request> requests, Request request, boolean validated) {
        String slug = request.slug();
        if (validated
                || (requests.size() < maxUnvalidatedCount && (slug == null || slug.length() <= MAX_SLUG_LENGTH))) {
            saveIfChanged(requests.add(request));
        }
    }

    void removeCancellation(Request cancellation) {
        saveIfChanged(cancellations.remove(cancellation));
    }

    List<Request> listCancellations() {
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
