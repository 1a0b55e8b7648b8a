package dev.bobbin.coordinator.scheduler.leader;

import dev.bobbin.coordinator.scheduler.Connectivity.GatewayContact;

/** Tracks whether any gateway reaches this coordinator. Each gateway probes every coordinator several times a second. */
final class GatewayProbes {
    private static final long CONTACT_TIMEOUT_MILLIS = 6000;
    private static final long MIN_ESTABLISHED_MILLIS = 5000;

    private long firstProbeMillis;
    private long lastProbeMillis = -CONTACT_TIMEOUT_MILLIS;

    void recordProbe(long nowMillis) {
        if (getContact(nowMillis) == GatewayContact.NONE) {
            firstProbeMillis = nowMillis;
        }
        lastProbeMillis = nowMillis;
    }

    GatewayContact getContact(long nowMillis) {
        if (nowMillis - lastProbeMillis >= CONTACT_TIMEOUT_MILLIS) {
            return GatewayContact.NONE;
        }
        return lastProbeMillis - firstProbeMillis >= MIN_ESTABLISHED_MILLIS
                ? GatewayContact.ESTABLISHED
                : GatewayContact.NEW;
    }
}
