package dev.bobbin.coordinator.log;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.ratis.server.DivisionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up the leadership of a member that still sends heartbeats, but whose disk or scheduler completes no work. It needs a thread of its
 * own, which takes no lock of Ratis and writes no file. It counts checks and not time, so a pause of the process is not a stall.
 */
final class LeaderStallMonitor {
    static final long CHECK_INTERVAL_MILLIS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(LeaderStallMonitor.class);
    private static final int MAX_LOG_STALL_CHECK_COUNT = 15;
    private static final int MAX_SCHEDULER_STALL_CHECK_COUNT = 40;

    private final Followers followers;
    private final LogListener listener;
    private final LongConsumer onStalledTerm;
    private long previousAppliedIndex;
    private int logStallCheckCount;
    private CompletableFuture<?> schedulerProbe = CompletableFuture.completedFuture(true);
    private int schedulerStallCheckCount;

    LeaderStallMonitor(Followers followers, LogListener listener, LongConsumer onStalledTerm) {
        this.followers = followers;
        this.listener = listener;
        this.onStalledTerm = onStalledTerm;
    }

    void checkProgress(DivisionInfo info) {
        long term = info.getCurrentTerm();
        if (!info.isLeader() || followers.getConnectedMatchIndexes().isEmpty()) {
            logStallCheckCount = 0;
            schedulerStallCheckCount = 0;
            return;
        }
        // If no follower has synced the next entry either, another leader would not be faster.
        long appliedIndex = info.getLastAppliedIndex();
        boolean logStalled = appliedIndex == previousAppliedIndex && followers.getMaxMatchIndex() > appliedIndex;
        previousAppliedIndex = appliedIndex;
        logStallCheckCount = logStalled ? logStallCheckCount + 1 : 0;
        schedulerStallCheckCount++;
        if (schedulerProbe.isDone()) {
            schedulerProbe = listener.getConnectivity();
            schedulerStallCheckCount = 0;
        }
        if (logStallCheckCount == MAX_LOG_STALL_CHECK_COUNT) {
            giveUpTerm(term, "disk", logStallCheckCount);
        } else if (schedulerStallCheckCount == MAX_SCHEDULER_STALL_CHECK_COUNT) {
            giveUpTerm(term, "scheduler", schedulerStallCheckCount);
        }
    }

    /** Logs last, since the log file may be on the stalled disk. */
    private void giveUpTerm(long term, String component, int checkCount) {
        followers.stopReplication(term);
        onStalledTerm.accept(term);
        LOG.error(
                "The {} has made no progress for {} ms; giving up the leadership of term {}",
                component,
                checkCount * CHECK_INTERVAL_MILLIS,
                term);
    }
}
