package dev.bobbin.gateway.api;

import java.util.Set;

/** A gateway's local copy of the cancels and kills that no leader has answered, for a restart while the store is down. */
public record PendingCancellations(Set<PendingRequest> requests) {
    public static final String FILE_NAME = "pending-cancellations-v1.json";
}
