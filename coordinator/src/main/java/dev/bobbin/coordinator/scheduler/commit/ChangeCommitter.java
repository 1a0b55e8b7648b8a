package dev.bobbin.coordinator.scheduler.commit;

import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.api.NotLeaderException;
import dev.bobbin.coordinator.scheduler.CatalogChanges;
import dev.bobbin.coordinator.scheduler.spool.LogWitnesses;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Admission;
import dev.bobbin.coordinator.state.Change;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.coordinator.state.LogRecord.CommitFailed;
import dev.bobbin.coordinator.state.LogRecord.CommitPermitted;
import dev.bobbin.coordinator.state.LogRecord.QueryFailed;
import dev.bobbin.coordinator.state.LogRecord.QueryFinished;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.thread.Backoff;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the commit of each prepared change until the catalog gives its outcome, and logs that. A new leader does the
 * same: it never needs to know the progress of an earlier one, since the catalog recognizes the change's key.
 */
public final class ChangeCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeCommitter.class);
    private static final Backoff BACKOFF = new Backoff(10, 5000);
    /** Before any permit, a failure that is not retryable ends the query once this many calls have failed. */
    private static final int MAX_UNPERMITTED_CALL_COUNT = 10;

    /** A leader calls the catalog for at least this long, even if the timeout has passed without a leader or without a poll. */
    private static final long MIN_RESUMED_COMMIT_MILLIS = 60_000;

    /** A new leader begins no commit of a gateway's statement for this long, so that the cancels held during the failover come first. */
    private static final long HELD_CANCEL_DELAY_MILLIS = 1000;

    /** A permit needs a poll of at most this age. It is below the time for which a gateway holds a cancel. */
    private static final long MAX_POLL_AGE_MILLIS = 15_000;

    private static final long PRIORITY_CHECK_INTERVAL_MILLIS = 100;

    private static final class Commit {
        final Query query;

        /** Ends the wait for other statements, even if one priority has followed another. */
        final long maxWaitEndMillis;

        /** Fails when this leader can grant no more permits, so that no thread waits for one. */
        final CompletableFuture<Void> revocation = new CompletableFuture<>();

        int failedCallCount;
        boolean timeoutScheduled;
        boolean awaitingPoll;
        long lastPollMillis;

        @Nullable
        Failure lastFailure;

        Commit(Query query, long maxWaitEndMillis) {
            this.query = query;
            this.maxWaitEndMillis = maxWaitEndMillis;
        }
    }

    private final LeaderContext context;
    private final CatalogChanges catalogs;
    private final Consumer<Query> timeLimitCheck;
    private final Consumer<Query> pollRequester;
    private final LogWitnesses witnesses;
    private final CommitPriorities priorities;
    private final long termStartMillis;
    private final Function<Query, CompletableFuture<QueryFinished>> runDescriber;
    private final Map<QueryId, Commit> commits = new LinkedHashMap<>();

    /**
     * @param timeLimitCheck proposes the failure of a query that has exceeded a time limit
     * @param pollRequester answers a query's open polls, so that its client sends the next one
     * @param runDescriber returns the result of EXPLAIN ANALYZE
     */
    public ChangeCommitter(
            LeaderContext context,
            CatalogChanges catalogs,
            Consumer<Query> timeLimitCheck,
            Consumer<Query> pollRequester,
            LogWitnesses witnesses,
            Function<Query, CompletableFuture<QueryFinished>> runDescriber) {
        this.runDescriber = runDescriber;
        this.context = context;
        this.catalogs = catalogs;
        this.timeLimitCheck = timeLimitCheck;
        this.pollRequester = pollRequester;
        this.witnesses = witnesses;
        termStartMillis = context.getMillis();
        priorities =
                new CommitPriorities(getMaxPriorityMillis(), context.getState().getQueries());
    }

    public void onQueryChanged(Query query) {
        priorities.onQueryChanged(query, context.getMillis());
        if (query.hasEnded()) {
            Commit ended = commits.remove(query.getId());
            if (ended != null) {
                ended.revocation.completeExceptionally(createEndedError(query));
            }
        } else if (query.hasPreparedChange() && !commits.containsKey(query.getId())) {
            Commit commit = new Commit(query, context.getMillis() + getMaxPriorityMillis());
            commits.put(query.getId(), commit);
            callCatalogAfterPriority(commit);
        }
    }

    public void onPoll(QueryId queryId) {
        Commit commit = commits.get(queryId);
        if (commit != null) {
            commit.lastPollMillis = context.getMillis();
            if (commit.awaitingPoll) {
                commit.awaitingPoll = false;
                callCatalog(commit);
            }
        }
    }

    public void stop() {
        commits.values().forEach(commit -> commit.revocation.completeExceptionally(new NotLeaderException(null)));
    }

    /** The timeout counts from the preparation under any leader. */
    private long getRemainingMillis(Query query) {
        long timeoutMillis = context.getSettings().commitTimeoutMillis();
        return Math.clamp(
                getChange(query).preparedEpochMillis() + timeoutMillis - context.getEpochMillis(),
                Math.min(MIN_RESUMED_COMMIT_MILLIS, timeoutMillis),
                timeoutMillis);
    }

    private long getMaxPriorityMillis() {
        return context.getSettings().commitTimeoutMillis() / 4;
    }

    private void callCatalogAfterPriority(Commit commit) {
        Query query = commit.query;
        if (!query.hasEnded()
                && ((context.getMillis() < commit.maxWaitEndMillis && mayHaveHeldCancel(query)) || mustYield(commit))) {
            context.schedule(query.getId(), PRIORITY_CHECK_INTERVAL_MILLIS, () -> callCatalogAfterPriority(commit));
        } else {
            callCatalogAfterPoll(commit);
        }
    }

    /** Returns whether another statement has the priority. A commit with a permit may have taken effect, and never waits. */
    private boolean mustYield(Commit commit) {
        Query query = commit.query;
        return !query.isCommitting()
                && context.getMillis() < commit.maxWaitEndMillis
                && priorities.mustWait(
                        query.getId(), getChange(query).plan().handle().target(), context.getMillis());
    }

    private boolean mayHaveHeldCancel(Query query) {
        return !query.isCommitting()
                && query.getRegistration().gatewayWaitMillis() != null
                && context.getMillis() < termStartMillis + HELD_CANCEL_DELAY_MILLIS;
    }

    /** A gateway delivers the cancels that it holds before it relays a poll, and a client that has canceled polls no more. */
    private static boolean needsPoll(Query query) {
        return !query.isCommitting()
                && !query.isDetached()
                && query.getRegistration().gatewayWaitMillis() != null;
    }

    private void callCatalogAfterPoll(Commit commit) {
        if (needsPoll(commit.query)) {
            commit.awaitingPoll = true;
            pollRequester.accept(commit.query);
        } else {
            callCatalog(commit);
        }
    }

    private void callCatalog(Commit commit) {
        Query query = commit.query;
        if (!query.hasEnded()) {
            if (!commit.timeoutScheduled) {
                // The client timeout and the query's time limit bound the preceding wait for a poll.
                commit.timeoutScheduled = true;
                context.schedule(query.getId(), getRemainingMillis(query), () -> onTimeout(query.getId()));
            }
            context.await(
                    query.getId(),
                    () -> catalogs.commit(
                            query.getId(), getChange(query), query.isCommitting(), () -> requestPermit(commit)),
                    outcome -> logOutcome(commit, outcome),
                    failure -> retryCall(commit, failure));
        }
    }

    private void logOutcome(Commit commit, LogRecord outcome) {
        Admission admission = commit.query.getAdmission();
        if (outcome instanceof QueryFinished && admission != null && admission.analyze()) {
            context.await(
                    commit.query.getId(),
                    () -> runDescriber.apply(commit.query),
                    context.getLog()::append,
                    failure -> retryCall(commit, failure));
        } else {
            context.getLog().append(outcome);
        }
    }

    /** Runs on the calling thread. The record's commit proves that this coordinator still led after the request. */
    private CompletableFuture<Void> requestPermit(Commit commit) {
        CompletableFuture<Void> permit = commit.revocation.copy();
        context.execute(failOnException(permit, () -> {
            if (commit.query.hasEnded()) {
                return;
            }
            if (needsPoll(commit.query) && context.getMillis() - commit.lastPollMillis > MAX_POLL_AGE_MILLIS) {
                permit.completeExceptionally(new CancellationException(
                        "The client has not polled for %d s".formatted(MAX_POLL_AGE_MILLIS / 1000)));
                return;
            }
            if (mustYield(commit)) {
                permit.completeExceptionally(
                        new CancellationException("A statement that has lost several conflicts commits first"));
                return;
            }
            if (!commit.query.isCommitting()) {
                timeLimitCheck.accept(commit.query);
            }
            context.getLog().append(new CommitPermitted(commit.query.getId()), failOnException(permit, () -> {
                if (!commit.query.hasEnded()) {
                    witnesses.runWhenSaved(commit.query.getId(), () -> permit.complete(null));
                }
            }));
        }));
        return permit;
    }

    /** A failed permit repeats the catalog call, which would otherwise wait for it until the commit timeout. */
    private static Runnable failOnException(CompletableFuture<Void> permit, Runnable step) {
        return () -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                permit.completeExceptionally(e);
                throw e;
            }
        };
    }

    private void retryCall(Commit commit, Failure failure) {
        Query query = commit.query;
        if (query.hasEnded()) {
            return;
        }
        LOG.info("Repeating the commit of query {}: {}", query.getId(), failure.message());
        commit.lastFailure = failure;
        if (++commit.failedCallCount >= MAX_UNPERMITTED_CALL_COUNT && !failure.retryable() && !query.isCommitting()) {
            context.getLog().append(new QueryFailed(query.getId(), failure));
        }
        long maxDelayMillis = BACKOFF.getDelayMillis(commit.failedCallCount);
        context.schedule(context.getRandom().nextLong(maxDelayMillis), () -> callCatalogAfterPriority(commit));
    }

    private void onTimeout(QueryId queryId) {
        Commit commit = commits.get(queryId);
        if (commit == null) {
            return;
        }
        Change change = getChange(commit.query);
        String problem = "The catalog did not decide the %s of %s within %d s (%s)"
                .formatted(
                        change.plan().updateType(),
                        change.plan().handle().target(),
                        context.getSettings().commitTimeoutMillis() / 1000,
                        commit.lastFailure == null ? "no response" : commit.lastFailure.message());
        if (commit.query.isCommitting()) {
            String message = "%s. It may or may not be committed; its idempotency key is %s"
                    .formatted(problem, change.plan().handle().idempotencyKey());
            Failure failure = Failure.of(CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN, message);
            context.getLog().append(new CommitFailed(queryId, failure, true));
        } else {
            // The record has no effect if a permit precedes it in the log.
            Failure failure = Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, problem + ". It is not committed");
            context.getLog().append(new QueryFailed(queryId, failure), () -> onTimeout(queryId));
        }
    }

    private static Change getChange(Query query) {
        return Objects.requireNonNull(query.getChange());
    }

    private static CancellationException createEndedError(Query query) {
        return new CancellationException("Query " + query.getId() + " has ended");
    }
}
