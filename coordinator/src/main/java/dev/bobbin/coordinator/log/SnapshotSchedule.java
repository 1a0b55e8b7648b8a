package dev.bobbin.coordinator.log;

import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.core.id.QueryId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when a snapshot is due: after an interval of entries or bytes, and when most queries have expired. The latest log
 * segments stay in the heap, so an idle coordinator would otherwise retain those of its last burst of queries.
 */
final class SnapshotSchedule {
    private static final long INTERVAL_BYTES = 256L << 20;

    /** A snapshot is due when the query count has fallen by this factor, unless it would free under {@code MIN_RETAINED_BYTES}. */
    private static final int SHRINK_FACTOR = 8;

    private static final long MIN_RETAINED_BYTES = 2L << 20;

    private final int intervalEntryCount;
    private final Set<QueryId> queryIds = new HashSet<>();
    private int peakQueryCount;
    private long entryCount;
    private long logBytes;

    SnapshotSchedule(int intervalEntryCount) {
        this.intervalEntryCount = intervalEntryCount;
    }

    /** Returns whether the entry has removed the last query. */
    boolean recordEntry(List<LogRecord> records, int sizeBytes) {
        entryCount++;
        logBytes += sizeBytes;
        boolean removedQuery = false;
        for (LogRecord record : records) {
            if (record instanceof LogRecord.QueryRegistered registered) {
                queryIds.add(registered.queryId());
                peakQueryCount = Math.max(peakQueryCount, queryIds.size());
            } else if (record instanceof LogRecord.QueryExpired(QueryId queryId)) {
                removedQuery |= queryIds.remove(queryId);
            }
        }
        return removedQuery && queryIds.isEmpty();
    }

    /** @param snapshotBytes the size of the latest snapshot */
    boolean isDue(long snapshotBytes) {
        return entryCount >= intervalEntryCount
                || logBytes >= INTERVAL_BYTES
                || (SHRINK_FACTOR * queryIds.size() < peakQueryCount && snapshotBytes + logBytes >= MIN_RETAINED_BYTES);
    }

    void startInterval() {
        entryCount = 0;
        logBytes = 0;
        peakQueryCount = queryIds.size();
    }

    void onSnapshotInstalled(ClusterState.Snapshot snapshot) {
        queryIds.clear();
        snapshot.queries().forEach(query -> queryIds.add(query.registration().queryId()));
        startInterval();
    }
}
