package dev.bobbin.coordinator.log;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * A recovery without one member, which has continued the log {@code logId} as the log {@code logId + 1}. The first leader after it had a
 * log at least as recent as one that ends at {@code lastTerm} and {@code lastIndex}.
 */
record Recovery(long logId, long lastTerm, long lastIndex) {
    /** Returns whether the recovered log has every entry that a member of {@code logId} with this last entry can have applied. */
    boolean coversLog(TermIndex lastEntry) {
        return lastEntry.compareTo(TermIndex.valueOf(lastTerm, lastIndex)) <= 0;
    }
}
