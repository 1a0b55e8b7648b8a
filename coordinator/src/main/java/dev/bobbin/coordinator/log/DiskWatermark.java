package dev.bobbin.coordinator.log;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import dev.bobbin.coordinator.log.RaftMessage.MemberState;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A recent state of a member that had lost nothing. It stays in the memory of the process when that restarts its JVM, so unlike a file it
 * cannot return with an old disk. A member whose intact disk reaches it needs no comparison with all peers.
 */
public final class DiskWatermark {
    private volatile String text;

    /** @param text from {@link #format}, or empty after any other start */
    public DiskWatermark(String text) {
        this.text = text;
    }

    /** Returns text without white space. It takes no lock. */
    public String format() {
        return text;
    }

    void recordState(MemberState state) {
        text = state.isEmpty() || state.logId() == LogIdentity.NONE
                ? ""
                : Joiner.on(',').join(state.logId(), state.term(), state.lastTerm(), state.lastIndex());
    }

    /** Returns whether {@code state} reaches the watermark, and clears that until the next {@link #recordState}. */
    boolean verifyAndClear(MemberState state) {
        long[] fields = Splitter.on(',')
                .omitEmptyStrings()
                .splitToStream(text)
                .mapToLong(Long::parseLong)
                .toArray();
        text = "";
        return fields.length > 0
                && state.logId() == fields[0]
                && state.term() >= fields[1]
                && state.getLastEntry().compareTo(TermIndex.valueOf(fields[2], fields[3])) >= 0;
    }
}
