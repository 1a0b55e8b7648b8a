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
     * @param wholeGroup whether the reason also holds for the other users of the routing group
     */
    record Deferred(String reason, boolean outage, boolean wholeGroup) implements DispatchResult {
        public Deferred(String reason, boolean outage) {
            this(reason, outage, false);
        }
    }
}
