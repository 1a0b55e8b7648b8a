package dev.bobbin.coordinator.planning;

import com.google.common.util.concurrent.Striped;
import dev.bobbin.coordinator.CoordinatorErrorCode;
import dev.bobbin.coordinator.scheduler.CatalogChanges;
import dev.bobbin.coordinator.state.Change;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.plan.PlannedChange;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.WritableCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Calls the catalogs to commit and clean up, on a virtual thread for each call. */
public final class BackgroundChanges implements CatalogChanges, AutoCloseable {
    private static final int LOCK_COUNT = 1024;

    private final Catalogs catalogs;
    private final CommitBreakpoints breakpoints;
    private final OutOfMemoryHandler outOfMemory;
    private final ExecutorService executor = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("catalog-change-", 0).factory());
    /**
     * Serializes the commits to one table, which would otherwise conflict and retry. Correctness does not depend on these
     * locks.
     */
    private final Striped<Lock> targetLocks = Striped.custom(LOCK_COUNT, () -> new ReentrantLock(true));

    public BackgroundChanges(Catalogs catalogs, CommitBreakpoints breakpoints, OutOfMemoryHandler outOfMemory) {
        this.outOfMemory = outOfMemory;
        this.catalogs = catalogs;
        this.breakpoints = breakpoints;
    }

    @Override
    public CompletableFuture<LogRecord> commit(
            QueryId queryId, Change change, boolean wasPermitted, Supplier<CompletableFuture<Void>> permitRequest) {
        return CompletableFuture.supplyAsync(
                () -> {
                    breakpoints.waitIfSet(CommitBreakpoints.BEFORE);
                    PermitFence fence = new PermitFence(wasPermitted, permitRequest);
                    CommitResult result;
                    try {
                        result = callCatalog(queryId, change, fence);
                    } catch (OutOfMemoryHandler.JobFailedException e) {
                        return abandonCommit(queryId, change, Failure.from(e), wasPermitted || fence.requested);
                    }
                    breakpoints.waitIfSet(CommitBreakpoints.AFTER);
                    PlannedChange plan = change.plan();
                    return switch (result) {
                        case CommitResult.Committed(long rowCount, List<String> warnings) ->
                            LoggedResults.addWarnings(
                                    LoggedResults.encodeUpdate(queryId, plan.updateType(), plan.countsRows(), rowCount),
                                    warnings);
                        case CommitResult.Rejected(BobbinException cause) ->
                            new LogRecord.CommitFailed(queryId, cause.getFailure(), false);
                    };
                },
                executor);
    }

    @Override
    public CompletableFuture<Void> cleanUp(Change change, boolean committed, boolean isOutcomeKnown) {
        ChangeHandle handle = change.plan().handle();
        return CompletableFuture.runAsync(
                () -> {
                    WritableCatalog catalog = catalogs.getWritableCatalog(handle.catalog());
                    var _ = outOfMemory.runJob(handle.idempotencyKey() + "/clean-up", () -> {
                        try {
                            if (!committed && isOutcomeKnown) {
                                catalog.discardChange(handle);
                            }
                        } finally {
                            catalog.cleanUp(handle, change.files(), committed);
                        }
                        return true;
                    });
                },
                executor);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** A repeated call would exhaust the heap again. */
    private static LogRecord abandonCommit(QueryId queryId, Change change, Failure cause, boolean mayHavePermit) {
        if (!mayHavePermit) {
            return new LogRecord.CommitFailed(queryId, cause, false);
        }
        ChangeHandle handle = change.plan().handle();
        String message = "%s. The %s of %s may or may not be committed; its idempotency key is %s"
                .formatted(cause.message(), change.plan().updateType(), handle.target(), handle.idempotencyKey());
        return new LogRecord.CommitFailed(
                queryId, Failure.of(CoordinatorErrorCode.COMMIT_OUTCOME_UNKNOWN, message), true);
    }

    private CommitResult callCatalog(QueryId queryId, Change change, CommitFence fence) {
        ChangeHandle handle = change.plan().handle();
        Lock lock = targetLocks.get(handle.target());
        lock.lock();
        try {
            return outOfMemory.runJob(
                    queryId + "/commit",
                    () -> catalogs.getWritableCatalog(handle.catalog()).commit(handle, change.files(), fence));
        } finally {
            lock.unlock();
        }
    }

    private final class PermitFence implements CommitFence {
        private final Supplier<CompletableFuture<Void>> permitRequest;
        private final boolean wasPermitted;
        private volatile boolean requested;

        PermitFence(boolean wasPermitted, Supplier<CompletableFuture<Void>> permitRequest) {
            this.wasPermitted = wasPermitted;
            this.permitRequest = permitRequest;
        }

        @Override
        public void checkLeadership() {
            requested = true;
            permitRequest.get().join();
            breakpoints.waitIfSet(CommitBreakpoints.DURING);
        }

        @Override
        public boolean mayHavePassed() {
            return wasPermitted;
        }
    }
}
