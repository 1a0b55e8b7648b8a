package dev.bobbin.gateway.routing;

import dev.bobbin.http.HttpReply;

/** The result of one attempt to give a statement to a cluster. */
public sealed interface DispatchResult {
    /** A cluster has registered or refused the statement. {@code reply} is for the client. */
    record Answered(HttpReply reply) implements DispatchResult {}

    /**
     * No cluster can take the statement at present.
     *
     * @param outage true if that is for lack of a leader, and false if it is because of a limit or a drain
     */
    record Deferred(String reason, boolean outage, Scope scope) implements DispatchResult {
        public Deferred(String reason, boolean outage) {
            this(reason, outage, Scope.USER_AND_ROUTE);
        }
    }

    /** The later statements for which the reason of a deferral also holds. */
    enum Scope {
        /** Those of the same user, with any routing group or cluster. */
        USER,
        /** Those of any user, with the same routing group and required cluster. */
        ROUTE,
        USER_AND_ROUTE
    }
}
