package dev.bobbin.gateway.queue;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.store.LocalStateFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest detached queries that have left the queue, kept in the data directory. A store in which one waits has lost writes. */
final class ResolvedQueries {
    private static final Logger LOG = LoggerFactory.getLogger(ResolvedQueries.class);
    private static final int MAX_QUERY_COUNT = 10_000;

    private record Content(List<QueryId> queryIds) {}

    private final LocalStateFile<Content> file;
    private final SequencedSet<QueryId> queryIds = new LinkedHashSet<>();
    private boolean changed;

    ResolvedQueries(Path dataDirectory) {
        file = new LocalStateFile<>(dataDirectory.resolve("resolved-queries-v1.json"), Content.class);
        file.readValue().ifPresent(content -> queryIds.addAll(content.queryIds()));
    }

    /** The store must have the outcome of {@code query}. */
    synchronized void addIfDetached(QueuedQueryHandle query) {
        if (query.startsOnAttach()) {
            addDetached(query.queryId());
        }
    }

    synchronized void addDetached(QueryId queryId) {
        changed |= queryIds.add(queryId);
        if (queryIds.size() > MAX_QUERY_COUNT) {
            queryIds.removeFirst();
        }
    }

    synchronized boolean contains(QueryId queryId) {
        return queryIds.contains(queryId);
    }

    synchronized List<QueryId> listCreatedSince(long epochMillis) {
        String minId = QueuedQuery.formatIdPrefix(epochMillis);
        return queryIds.stream()
                .filter(queryId -> queryId.value().compareTo(minId) >= 0)
                .toList();
    }

    synchronized void saveIfChanged() {
        try {
            if (changed) {
                changed = false;
                file.writeValue(new Content(List.copyOf(queryIds)));
            }
        } catch (UncheckedIOException e) {
            LOG.warn("The IDs of the resolved queries are only in memory: {}", e.getMessage());
        }
    }
}
