package dev.bobbin.http.protocol;

import java.time.Duration;

/**
 * An instant on a leader's monotonic clock. A gateway that returns it states that, after receiving it, it has delivered every
 * saved cancellation. The leader may then permit commits until {@link #LEASE_DURATION} after that instant. A cancellation that
 * has been saved for that long therefore precedes every later permit.
 */
public record CommitLeaseToken(long term, long clockMillis) {
    /** A PUT of a token renews the lease, and is answered with the next token. */
    public static final String PATH = "/v1/commit-lease";

    public static final Duration LEASE_DURATION = Duration.ofSeconds(3);

    /** Renews no lease. */
    public static final CommitLeaseToken NONE = new CommitLeaseToken(-1, 0);
}
