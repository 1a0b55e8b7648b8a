package dev.bobbin.coordinator.log;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leader should hand over because of its wall clock. That clock gives {@code now()}, the limits of retention and,
 * inside the Iceberg library, the times of snapshots.
 */
final class ClockSkewMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ClockSkewMonitor.class);

    /** Iceberg refuses a commit whose time is over a minute before the previous one's. */
    private static final long MAX_SKEW_MILLIS = 30_000;

    private static final long MAX_PEER_DIFFERENCE_MILLIS = 10_000;

    /** The log accepts no entry during a transfer, so one that fails is not repeated at once. */
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

    private final LongSupplier epochMillis;
    private final Supplier<LongSummaryStatistics> peerEpochMillis;
    private final Stopwatch sinceAttempt = Stopwatch.createUnstarted();
    private long attemptTerm = -1;
    private long refusedTerm = -1;

    ClockSkewMonitor(LongSupplier epochMillis, Supplier<LongSummaryStatistics> peerEpochMillis) {
        this.epochMillis = epochMillis;
        this.peerEpochMillis = peerEpochMillis;
    }

    /**
     * Returns whether the entries of {@code term} must be refused from now on, since the clock has become wrong during that term. One of
     * them could register a statement or permit a commit with the wrong time. Any thread may call this.
     */
    synchronized boolean refusesEntries(long term) {
        if (term != attemptTerm && getSkewMillis() != 0) {
            refusedTerm = term;
        }
        return term == refusedTerm;
    }

    /** Returns whether to try a handover now. */
    synchronized boolean pollHandover(long term) {
        long skewMillis = getSkewMillis();
        if (skewMillis == 0 || (term == attemptTerm && sinceAttempt.elapsed().compareTo(RETRY_INTERVAL) < 0)) {
            return false;
        }
        attemptTerm = term;
        sinceAttempt.reset().start();
        LOG.warn(
                "The clock differs from those of the other coordinators by {} ms; handing over term {}",
                skewMillis,
                term);
        return true;
    }

    /** Returns 0 unless both peers agree on a time that is far from this member's. */
    private long getSkewMillis() {
        LongSummaryStatistics peers = peerEpochMillis.get();
        if (peers.getCount() < 2 || peers.getMax() - peers.getMin() > MAX_PEER_DIFFERENCE_MILLIS) {
            return 0;
        }
        long skewMillis = epochMillis.getAsLong() - peers.getMax();
        return Math.abs(skewMillis) > MAX_SKEW_MILLIS ? skewMillis : 0;
    }
}
