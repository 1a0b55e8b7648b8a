package dev.bobbin.coordinator.scheduler.commit;

import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.http.protocol.CommitLeaseToken;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Orders a query's first permit to commit after everything that must stop it: the cancellations that gateways have saved, by
 * the lease that {@link CommitLeaseToken} describes, and its time limit.
 */
public final class CommitGate {
    private record Request(Query query, Runnable action) {}

    private final LeaderContext context;
    private final Consumer<Query> timeLimitCheck;
    private final List<Request> waitingRequests = new ArrayList<>();
    private long leaseExpiryMillis = Long.MIN_VALUE;

    /** @param timeLimitCheck proposes the failure of a query that has exceeded a time limit */
    public CommitGate(LeaderContext context, Consumer<Query> timeLimitCheck) {
        this.context = context;
        this.timeLimitCheck = timeLimitCheck;
    }

    /** Returns the token for the next renewal. A token of another term renews nothing. */
    public CommitLeaseToken renewLease(CommitLeaseToken token) {
        if (token.term() == context.getTerm() && token.clockMillis() <= context.getMillis()) {
            leaseExpiryMillis =
                    Math.max(leaseExpiryMillis, token.clockMillis() + CommitLeaseToken.LEASE_DURATION.toMillis());
            List<Request> requests = List.copyOf(waitingRequests);
            waitingRequests.clear();
            for (Request request : requests) {
                context.runForQuery(request.query().getId(), () -> runWhenOpen(request.query(), request.action()));
            }
        }
        return new CommitLeaseToken(context.getTerm(), context.getMillis());
    }

    boolean isWaiting(Query query) {
        return waitingRequests.stream().anyMatch(request -> request.query().equals(query));
    }

    /** @param action appends the permit; it is dropped if the query ends first */
    void runWhenOpen(Query query, Runnable action) {
        if (query.hasEnded()) {
            return;
        }
        if (!query.isCommitting()) {
            if (query.getRegistration().gatewayWaitMillis() != null && context.getMillis() >= leaseExpiryMillis) {
                waitingRequests.removeIf(request -> request.query().hasEnded());
                waitingRequests.add(new Request(query, action));
                return;
            }
            timeLimitCheck.accept(query);
        }
        action.run();
    }
}
