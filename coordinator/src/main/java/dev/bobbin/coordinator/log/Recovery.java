package dev.bobbin.coordinator.log;

import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A recovery without one member, which has continued the log {@code logId} as the log {@code newLogId}. The first leader after it had a
 * log at least as recent as one that ends at {@code lastTerm} and {@code lastIndex}.
 */
record Recovery(long logId, long newLogId, long lastTerm, long lastIndex) {
    private static final long MAX_ID_INCREMENT = 1000;

    /** The new ID is the time, so that of two recoveries of one log the later has the higher ID. If the clock is behind, it is random. */
    static Recovery create(long logId, TermIndex lastEntry, long epochMillis) {
        long newLogId =
                Math.max(epochMillis, logId + ThreadLocalRandom.current().nextLong(1, MAX_ID_INCREMENT));
        return new Recovery(logId, newLogId, lastEntry.getTerm(), lastEntry.getIndex());
    }

    /** Returns whether the recovered log has every entry that a member of {@code logId} with this last entry can have applied. */
    boolean coversLog(TermIndex lastEntry) {
        return lastEntry.compareTo(TermIndex.valueOf(lastTerm, lastIndex)) <= 0;
    }
}
