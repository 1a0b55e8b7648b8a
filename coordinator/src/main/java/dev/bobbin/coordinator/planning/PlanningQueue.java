package dev.bobbin.coordinator.planning;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.planner.PlanningThreads;
import dev.bobbin.spi.io.PlanningScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts planning jobs in order, a few at a time, so that a burst does not take the CPU from the scheduler and the log. A
 * job releases its {@link JobSlot} after a timeout and continues, so a long one does not delay the others.
 * It also releases its slot during I/O, and when it needs one of the {@link LargeScanPermits}.
 */
final class PlanningQueue implements AutoCloseable {
    static final int LARGE_SCAN_PERMIT_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

    private static final Logger LOG = LoggerFactory.getLogger(PlanningQueue.class);
    private static final int MIN_SLOT_COUNT = 4;

    private final ExecutorService slots;
    private final LargeScanPermits largeScans = new LargeScanPermits(LARGE_SCAN_PERMIT_COUNT, Duration.ofSeconds(10));
    private final SetMultimap<QueryId, CompletableFuture<?>> pendingResults =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());

    PlanningQueue(String threadNamePrefix) {
        slots = Executors.newFixedThreadPool(
                Math.max(MIN_SLOT_COUNT, Runtime.getRuntime().availableProcessors() / 2),
                Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory());
    }

    /** Submits a job of a running query. Such jobs get their permits in order, as if one user had submitted them. */
    <T> CompletableFuture<T> submit(QueryId queryId, Supplier<T> job) {
        return submit(queryId, "", (_, start) -> start.run(), job);
    }

    /** @param admission gets the job's result, and the action that queues the job */
    <T> CompletableFuture<T> submit(
            QueryId queryId, String user, BiConsumer<CompletableFuture<?>, Runnable> admission, Supplier<T> job) {
        CompletableFuture<T> result = new CompletableFuture<>();
        pendingResults.put(queryId, result);
        var _ = result.whenComplete((_, thrown) -> {
            pendingResults.remove(queryId, result);
            if (thrown != null && !result.isCancelled() && !(thrown.getCause() instanceof BobbinException)) {
                LOG.error("Planning of query {} failed", queryId, thrown.getCause());
            }
        });
        return result.completeAsync(
                job,
                completion -> admission.accept(result, () -> slots.execute(() -> runInSlot(user, completion, result))));
    }

    /** Stops the queued and running jobs of the query. Their results fail with a {@link CancellationException}. */
    void cancel(QueryId queryId) {
        pendingResults.removeAll(queryId).forEach(result -> result.cancel(false));
    }

    @Override
    public void close() {
        slots.shutdownNow();
        List.of(pendingResults.keySet().toArray(new QueryId[0])).forEach(this::cancel);
    }

    private void runInSlot(String user, Runnable completion, CompletableFuture<?> result) {
        JobSlot slot = new JobSlot(slots);
        Future<?> running = PlanningThreads.submit(() -> largeScans.runJob(
                user,
                () -> slot.runJob(() -> {
                    PlanningScope.runJob(completion);
                    return true;
                }),
                slot::releaseSlot));
        var _ = result.whenComplete((_, _) -> {
            slot.releaseSlot();
            if (result.isCancelled()) {
                running.cancel(true);
            }
        });
        slot.holdSlot();
    }
}
