package dev.bobbin.coordinator.scheduler.capacity;

import dev.bobbin.core.error.ErrorCode;

/**
 * Space that a query lacks for its admission.
 *
 * @param owners those whose queries and results use the space
 */
record SpaceDeficit(long missingBytes, QuotaScope owners, ErrorCode errorCode, String description) {}
