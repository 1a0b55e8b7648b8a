package dev.bobbin.gateway.security;

/**
 * The sender of a request for the secret URL of a statement.
 *
 * @param expired whether its credentials are no longer valid, so that it may only follow a write to its outcome, or cancel
 */
public record PollingClient(Principal principal, boolean expired) {}
