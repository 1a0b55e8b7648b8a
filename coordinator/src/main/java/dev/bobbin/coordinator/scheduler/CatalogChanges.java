package dev.bobbin.coordinator.scheduler;

import dev.bobbin.coordinator.state.Change;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.core.id.QueryId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls that change catalogs, which run off the scheduler thread. Each may be repeated by any coordinator. */
public interface CatalogChanges {
    /**
     * Commits the change unless it is committed, and returns the record that ends its query. If the future fails, the
     * outcome is unknown.
     *
     * @param wasPermitted whether the log has a permit for the change
     * @param permitRequest may be called on any thread. The catalog is updated only after its future has succeeded.
     */
    CompletableFuture<LogRecord> commit(
            QueryId queryId, Change change, boolean wasPermitted, Supplier<CompletableFuture<Void>> permitRequest);

    /**
     * Deletes the files of an ended change other than {@link Change#files()}.
     *
     * @param isOutcomeKnown false if a change that is not {@code committed} may have taken effect, or may still
     */
    CompletableFuture<Void> cleanUp(Change change, boolean committed, boolean isOutcomeKnown);
}
