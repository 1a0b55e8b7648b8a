package dev.bobbin.coordinator.scheduler.term;

import dev.bobbin.coordinator.scheduler.Environment;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * The time of the log and of every timestamp that a leader reports. It never runs backward, across failovers too: it is
 * the leader's wall clock, or else continues from the last entry at a slightly lower rate until the wall clock catches up.
 * A step forward cannot be undone, so the leader's clock is not followed while it is far ahead of all other coordinators' clocks.
 */
public final class ClusterClock {
    private static final double RATE_WHILE_AHEAD = 0.95;

    /** A smaller jump is the error of reading two clocks. */
    private static final long MIN_STEP_MILLIS = 20;

    private static final long MAX_PEER_SKEW_MILLIS = 10_000;

    private final Environment environment;
    private final Supplier<OptionalLong> latestPeerEpochMillis;
    private double epochMillis;

    /** The monotonic time at which {@link #epochMillis} was set. */
    private long updateMillis;

    private long unloggedStepMillis;

    public ClusterClock(Environment environment, Supplier<OptionalLong> latestPeerEpochMillis) {
        this.latestPeerEpochMillis = latestPeerEpochMillis;
        this.environment = environment;
        followLog(0);
    }

    /** Called on a standby with the time of each entry that it applies. */
    public void followLog(long loggedEpochMillis) {
        epochMillis = (double) loggedEpochMillis;
        updateMillis = environment.getMillis();
        unloggedStepMillis = 0;
    }

    public long getEpochMillis() {
        long nowMillis = environment.getMillis();
        long wallMillis = environment.getEpochMillis();
        long continuedMillis = (long) epochMillis + nowMillis - updateMillis;
        if (wallMillis - continuedMillis >= MIN_STEP_MILLIS) {
            long peerMillis = latestPeerEpochMillis.get().orElse(wallMillis);
            if (wallMillis - peerMillis > MAX_PEER_SKEW_MILLIS) {
                wallMillis = Math.max(peerMillis, continuedMillis);
            }
        }
        long stepMillis = wallMillis - continuedMillis;
        if (stepMillis >= MIN_STEP_MILLIS) {
            unloggedStepMillis += stepMillis;
        }
        epochMillis = Math.max((double) wallMillis, epochMillis + RATE_WHILE_AHEAD * (nowMillis - updateMillis));
        updateMillis = nowMillis;
        return (long) epochMillis;
    }

    /** Returns how far the time has jumped forward beyond the steps that the replicated state knows. */
    public long getUnloggedStepMillis() {
        return unloggedStepMillis;
    }

    public void markStepLogged(long stepMillis) {
        unloggedStepMillis -= stepMillis;
    }
}
