package dev.bobbin.gateway.error;

import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.ErrorType;

/** The errors that a gateway gives a query. */
public enum GatewayErrorCode implements ErrorCode {
    CLUSTER_UNAVAILABLE(0, ErrorType.INTERNAL_ERROR),
    CLUSTER_NOT_FOUND(1, ErrorType.USER_ERROR),
    ROUTING_GROUP_NOT_FOUND(2, ErrorType.USER_ERROR),
    GATEWAY_QUEUE_TIMEOUT(3, ErrorType.INSUFFICIENT_RESOURCES),
    /** The statement has not started, and never will. */
    GATEWAY_STORE_UNAVAILABLE(4, ErrorType.EXTERNAL),
    /** Only in the history: the query expired in its cluster before a gateway saw how it ended. */
    QUERY_OUTCOME_UNKNOWN(5, ErrorType.INTERNAL_ERROR),
    /** The store or the cluster is unavailable, and the statement may have started or may still start. A coordinator has the same name. */
    COMMIT_OUTCOME_UNKNOWN(6, ErrorType.EXTERNAL),
    /** The query runs again in another cluster. Only the history, and a client that has rows of the first run, get this. */
    QUERY_MOVED(7, ErrorType.INTERNAL_ERROR),
    /** Marks the history's row of a registration that never starts, because its statement has another entry. No client gets this. */
    REGISTRATION_WITHDRAWN(8, ErrorType.INTERNAL_ERROR);

    private static final int FIRST_NUMBER = 0x7000_9000;

    private final Attributes attributes;

    GatewayErrorCode(int offset, ErrorType type) {
        attributes = new Attributes(FIRST_NUMBER + offset, type);
    }

    @Override
    public Attributes getAttributes() {
        return attributes;
    }
}
