package dev.bobbin.coordinator.simulation;

import com.google.common.primitives.Ints;
import dev.bobbin.coordinator.api.QueryResult;
import dev.bobbin.coordinator.scheduler.CatalogChanges;
import dev.bobbin.coordinator.simulation.SimulatedCatalog.Metadata;
import dev.bobbin.coordinator.simulation.SimulatedTable.Operation;
import dev.bobbin.coordinator.state.Change;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.plan.PlannedChange;
import dev.bobbin.plan.node.ChangeHandle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A coordinator's calls of the {@link SimulatedCatalog}. The process can stop between any two steps of a call, an update
 * can arrive long after its sender has died, and its response can be lost.
 */
record SimulatedChanges(SimulatedCoordinator process) implements CatalogChanges {
    static final Failure UNAVAILABLE = Failure.of(StandardErrorCode.GENERIC_INTERNAL_ERROR, "The catalog call failed");

    private static final long MAX_LATE_UPDATE_MILLIS = 8000;

    private record Call(
            QueryId queryId,
            Change change,
            Supplier<CompletableFuture<Void>> permitRequest,
            CompletableFuture<LogRecord> result) {
        /** The catalog knows a change by the query that planned it. */
        QueryId getKey() {
            return new QueryId(change.plan().handle().idempotencyKey());
        }

        int getReadSnapshotId() {
            return Ints.fromByteArray(change.plan().handle().payload());
        }

        void finish() {
            result.complete(
                    new LogRecord.QueryFinished(queryId, new QueryResult(List.of(), 0, "INSERT", null), List.of()));
        }

        void fail() {
            result.completeExceptionally(new BobbinException(UNAVAILABLE, null));
        }
    }

    /** As in a real handle, the snapshot that the statement reads reaches a later leader only through the log. */
    static PlannedChange planChange(QueryId queryId, SimulatedTable table) {
        return new PlannedChange(
                new ChangeHandle("catalog", "table", queryId.value(), Ints.toByteArray(table.getSnapshotId())),
                "INSERT",
                false);
    }

    @Override
    public CompletableFuture<LogRecord> commit(
            QueryId queryId, Change change, boolean wasPermitted, Supplier<CompletableFuture<Void>> permitRequest) {
        Call call = new Call(queryId, change, permitRequest, new CompletableFuture<>());
        scheduleStep(call, () -> readMetadata(call));
        return call.result();
    }

    @Override
    public CompletableFuture<Void> cleanUp(Change change, boolean committed, boolean isOutcomeKnown) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        process.schedule(drawDelay(), () -> {
            if (getCatalog().isAvailable()) {
                getCatalog().deleteFiles(new QueryId(change.plan().handle().idempotencyKey()), change.files());
                result.complete(null);
            } else {
                result.completeExceptionally(new BobbinException(UNAVAILABLE, null));
            }
        });
        return result;
    }

    private void readMetadata(Call call) {
        if (process.events.drawChance(process.cluster.options.catalogFaultRate / 4)) {
            getCatalog().commitConflict(call.getKey());
        }
        Operation operation = Operation.of(process.cluster.getSpec(call.queryId()));
        // Each bug applies the conflict rule of a weaker operation.
        Operation rule = switch (process.cluster.options.bug) {
            case MERGE_IGNORES_INSERTS -> operation == Operation.MERGE ? Operation.OPTIMIZE : operation;
            case NO_CONFLICT_DETECTION -> Operation.INSERT;
            default -> operation;
        };
        getCatalog().detectConflict(call.getKey(), rule, call.getReadSnapshotId());
        Metadata metadata = getCatalog().readMetadata(call.getKey());
        if (!getCatalog().isAvailable()) {
            call.fail();
        } else if (metadata.committed()) {
            call.finish();
        } else if (metadata.rejected()) {
            Failure conflict = Failure.of(StandardErrorCode.TRANSACTION_CONFLICT, "The table was altered");
            call.result().complete(new LogRecord.CommitFailed(call.queryId(), conflict, false));
        } else if (process.cluster.options.bug == InsertedBug.COMMIT_WITHOUT_PERMIT) {
            scheduleStep(call, () -> sendUpdate(call, metadata.version()));
        } else {
            var _ = call.permitRequest()
                    .get()
                    .whenComplete((_, thrown) -> scheduleStep(
                            call, thrown == null ? () -> sendUpdate(call, metadata.version()) : call::fail));
        }
    }

    private void sendUpdate(Call call, long version) {
        boolean late = process.events.drawChance(process.cluster.options.catalogFaultRate);
        process.events.schedule(late ? process.events.random.nextLong(MAX_LATE_UPDATE_MILLIS) : drawDelay(), () -> {
            boolean swapped = getCatalog().isAvailable()
                    && getCatalog()
                            .compareAndSwap(
                                    version,
                                    call.getKey(),
                                    call.getReadSnapshotId(),
                                    call.change().files());
            scheduleStep(call, () -> {
                Metadata current = getCatalog().readMetadata(call.getKey());
                if (swapped && !process.events.drawChance(process.cluster.options.catalogFaultRate)) {
                    call.finish();
                } else if (!swapped
                        && current.version() != version
                        && !current.rejected()
                        && process.cluster.options.bug == InsertedBug.DOUBLE_COMMIT) {
                    sendUpdate(call, current.version());
                } else {
                    call.fail();
                }
            });
        });
    }

    /** The listener runs as an event of its own, since it may stop the process, and before the step. */
    private void scheduleStep(Call call, Runnable step) {
        process.schedule(0, () -> getCatalog().commitStepListener.accept(process, call.queryId()));
        process.schedule(1 + drawDelay(), step);
    }

    private long drawDelay() {
        return process.events.random.nextLong(process.cluster.options.maxCatalogDelayMillis + 1);
    }

    private SimulatedCatalog getCatalog() {
        return process.cluster.catalog;
    }
}
