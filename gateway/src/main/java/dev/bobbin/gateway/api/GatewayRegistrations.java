package dev.bobbin.gateway.api;

import com.google.common.collect.ImmutableMap;
import dev.bobbin.gateway.store.Database;
import java.time.Duration;
import java.util.Map;

/**
 * The table of the gateways that may renew commit leases while they cannot read the store. A saved cancellation is acknowledged
 * only after each of them has copied it.
 */
final class GatewayRegistrations {
    private static final Duration VALIDITY = Duration.ofHours(1);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

    private final Database database;
    private final String gatewayId;

    GatewayRegistrations(Database database, String gatewayId) {
        this.database = database;
        this.gatewayId = gatewayId;
    }

    /** Returns the new expiry in epoch milliseconds. The gateway may rely on it once it has read the cancellations again. */
    long renewRegistration() {
        long now = System.currentTimeMillis();
        long expiryMillis = now + VALIDITY.toMillis();
        database.update("DELETE FROM gateway_registration WHERE expiry_millis < ?", now - MAX_CLOCK_SKEW.toMillis());
        database.update(
                "INSERT INTO gateway_registration VALUES (?, ?, 0) ON CONFLICT DO NOTHING", gatewayId, expiryMillis);
        database.update(
                "UPDATE gateway_registration SET expiry_millis = ? WHERE gateway_id = ?", expiryMillis, gatewayId);
        return expiryMillis;
    }

    void deleteRegistration() {
        database.update("DELETE FROM gateway_registration WHERE gateway_id = ?", gatewayId);
    }

    void incrementCopyCount() {
        database.update("UPDATE gateway_registration SET copy_count = copy_count + 1 WHERE gateway_id = ?", gatewayId);
    }

    Map<String, Long> readCopyCounts() {
        return ImmutableMap.copyOf(database.query(
                "SELECT gateway_id, copy_count FROM gateway_registration",
                row -> Map.entry(row.getString(1), row.getLong(2))));
    }

    /** The first increment after {@code initialCounts} may belong to an earlier read, so each remaining gateway needs two. */
    boolean haveAllCopiedSince(Map<String, Long> initialCounts) {
        Map<String, Long> counts = readCopyCounts();
        return initialCounts.entrySet().stream()
                .allMatch(initial -> counts.getOrDefault(initial.getKey(), Long.MAX_VALUE) >= initial.getValue() + 2);
    }
}
