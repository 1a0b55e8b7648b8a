package dev.bobbin.gateway.security;

/**
 * The sender of a request for the secret URL of a statement.
 *
 * @param expired whether its credentials are no longer valid, so that it may only follow a write to its outcome, or cancel
 * @param receipt the suffix of the next slug, from {@link CredentialReceipts}; empty without authentication
 */
public record PollingClient(Principal principal, boolean expired, String receipt) {}
