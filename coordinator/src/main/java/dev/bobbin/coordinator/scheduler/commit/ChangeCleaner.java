package dev.bobbin.coordinator.scheduler.commit;

import dev.bobbin.coordinator.scheduler.CatalogChanges;
import dev.bobbin.coordinator.scheduler.term.LeaderContext;
import dev.bobbin.coordinator.state.Change;
import dev.bobbin.coordinator.state.LogRecord.ChangeCleanedUp;
import dev.bobbin.coordinator.state.Outcome;
import dev.bobbin.coordinator.state.Query;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.thread.Backoff;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the unused files of ended changes: at once, and again after a delay for the attempts that were still writing.
 * A query stays in the replicated state until that is logged as done, so a new leader resumes the work.
 */
public final class ChangeCleaner {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeCleaner.class);
    private static final Backoff BACKOFF = new Backoff(1000, 3_600_000);
    /** With doubling delays, the calls span about an hour. */
    private static final int MAX_FAILED_CALL_COUNT = 12;

    /** Only this many clean-ups continue beyond that limit, so that a retired catalog cannot fill the replicated state. */
    private static final int MAX_OVERDUE_COUNT = 100;

    private final LeaderContext context;
    private final CatalogChanges catalogs;
    private final Set<QueryId> activeQueryIds = new HashSet<>();
    private final Set<QueryId> overdueQueryIds = new HashSet<>();

    public ChangeCleaner(LeaderContext context, CatalogChanges catalogs) {
        this.context = context;
        this.catalogs = catalogs;
    }

    public void onQueryChanged(Query query) {
        if (query.needsCleanUp() && activeQueryIds.add(query.getId())) {
            deleteFiles(query, 0);
        }
    }

    private void deleteFiles(Query query, int failedCallCount) {
        context.await(
                query.getId(),
                () -> callCatalog(query),
                remainingMillis -> {
                    if (remainingMillis > 0) {
                        context.schedule(remainingMillis, () -> deleteFiles(query, failedCallCount));
                    } else {
                        logCompletion(query.getId());
                    }
                },
                failure -> retryCall(query, failure, failedCallCount + 1));
    }

    /** The future has the time from this call until the last one is due. */
    private CompletableFuture<Long> callCatalog(Query query) {
        Outcome outcome = Objects.requireNonNull(query.getOutcome());
        long delayMillis =
                query.getStages().isEmpty() ? 0 : context.getSettings().cleanUpDelayMillis();
        long remainingMillis = Math.min(delayMillis, outcome.epochMillis() + delayMillis - context.getEpochMillis());
        return catalogs.cleanUp(
                        Objects.requireNonNull(query.getChange()), outcome.result() != null, !query.hasUnknownOutcome())
                .thenApply(_ -> remainingMillis);
    }

    private void retryCall(Query query, Failure failure, int failedCallCount) {
        if (failedCallCount < MAX_FAILED_CALL_COUNT || (failure.retryable() && tryAddOverdue(query.getId()))) {
            context.schedule(BACKOFF.getDelayMillis(failedCallCount), () -> deleteFiles(query, failedCallCount));
            return;
        }
        Change change = Objects.requireNonNull(query.getChange());
        LOG.warn(
                "Leaving the unused files of query {} with idempotency key {} in {}: {}",
                query.getId(),
                change.plan().handle().idempotencyKey(),
                change.plan().handle().target(),
                failure.message());
        logCompletion(query.getId());
    }

    private boolean tryAddOverdue(QueryId queryId) {
        return overdueQueryIds.contains(queryId)
                || (overdueQueryIds.size() < MAX_OVERDUE_COUNT && overdueQueryIds.add(queryId));
    }

    private void logCompletion(QueryId queryId) {
        overdueQueryIds.remove(queryId);
        context.getLog().appendDeferred(new ChangeCleanedUp(queryId), () -> activeQueryIds.remove(queryId));
    }
}
