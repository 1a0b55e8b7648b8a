package dev.bobbin.coordinator.scheduler.term;

import java.util.function.LongSupplier;

/** Measures the time in which no gateway probes this leader, and so no client of a gateway can renew a query. */
public final class GatewayOutages {
    /** A longer interval between two gateway probes is an outage. */
    public static final long MIN_OUTAGE_MILLIS = 1500;

    /** Outages postpone a timeout by at most this much. It is the default of {@code gateway.failover-timeout}. */
    public static final long MAX_DELAY_MILLIS = 5 * 60_000;

    private final LongSupplier clockMillis;
    private long lastProbeMillis;
    private long endedOutageMillis;

    GatewayOutages(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        lastProbeMillis = clockMillis.getAsLong();
    }

    /** Returns whether the probe ends an outage. */
    public boolean recordProbe() {
        boolean endsOutage = getSilentMillis() > MIN_OUTAGE_MILLIS;
        endedOutageMillis = sumOutageMillis();
        lastProbeMillis = clockMillis.getAsLong();
        return endsOutage;
    }

    /** Returns the time since the last probe, or since the start of the term. */
    public long getSilentMillis() {
        return clockMillis.getAsLong() - lastProbeMillis;
    }

    /** Returns the length of all outages of this term, including a current one. */
    public long sumOutageMillis() {
        long silentMillis = getSilentMillis();
        return endedOutageMillis + (silentMillis > MIN_OUTAGE_MILLIS ? silentMillis : 0);
    }
}
