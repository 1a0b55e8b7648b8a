package dev.bobbin.spi.io;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.bobbin.core.thread.NormalPriorityExecutor;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs storage calls on virtual threads. */
public final class BackgroundIo {
    private static final Executor THREADS = new NormalPriorityExecutor(Executors.newVirtualThreadPerTaskExecutor());

    private static final ScopedValue<Waiter> WAITER = ScopedValue.newInstance();

    /** Waits for a future in a task's own way: without its CPU, and until it is cancelled. */
    public interface Waiter {
        <T> T await(CompletableFuture<T> result);
    }

    private BackgroundIo() {}

    /** Runs {@code work} on the current thread, with {@code waiter} as its {@link #awaitCancellably}. */
    public static <T extends @Nullable Object> T callWithWaiter(Waiter waiter, Supplier<T> work) {
        return ScopedValue.where(WAITER, waiter).call(work::get);
    }

    /** Like {@link #await}, but throws {@link CancellationException} once the thread is interrupted or its task is cancelled. */
    public static <T> T awaitCancellably(CompletableFuture<T> result) {
        return WAITER.isBound()
                ? WAITER.get().await(result)
                : PlanningSlot.callBlocking(() -> awaitInterruptibly(result));
    }

    private static <T> T awaitInterruptibly(CompletableFuture<T> result) {
        try {
            return result.get();
        } catch (ExecutionException _) {
            return await(result);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The wait for a connector was interrupted");
        }
    }

    public static <T> CompletableFuture<T> supply(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, THREADS);
    }

    public static CompletableFuture<Void> run(Runnable call) {
        return CompletableFuture.runAsync(call, THREADS);
    }

    /** Waits for a call and throws its own exception. */
    public static <T> T await(CompletableFuture<T> result) {
        try {
            return result.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        }
    }
}
