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
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs storage calls in the background. */
public final class BackgroundIo {
    private static final Executor THREADS = new NormalPriorityExecutor(Executors.newVirtualThreadPerTaskExecutor());

    private static final Executor PLATFORM_THREADS = new NormalPriorityExecutor(Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("file-io-", 0).factory()));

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

    public static void runWithWaiter(Waiter waiter, Runnable work) {
        ScopedValue.where(WAITER, waiter).run(work);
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

    /** Runs a network call on a virtual thread. */
    public static <T> CompletableFuture<T> supply(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, THREADS);
    }

    /** Runs a call that may block in a file system. On a virtual thread it would hold one of the few carrier threads meanwhile. */
    public static <T> CompletableFuture<T> supplyOnPlatformThread(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, PLATFORM_THREADS);
    }

    /** See {@link #supplyOnPlatformThread}. */
    public static CompletableFuture<Void> runOnPlatformThread(Runnable call) {
        return CompletableFuture.runAsync(call, PLATFORM_THREADS);
    }

    /** Completes {@code result} with a network call on a virtual thread, which is interrupted if {@code result} completes otherwise. */
    public static <T> void completeInterruptibly(CompletableFuture<T> result, Supplier<T> call) {
        completeInterruptibly(result, call, THREADS);
    }

    static <T> void completeInterruptibly(CompletableFuture<T> result, Supplier<T> call, Executor executor) {
        FutureTask<T> task = new FutureTask<>(call::get) {
            @Override
            protected void done() {
                switch (state()) {
                    case SUCCESS -> result.complete(resultNow());
                    case FAILED -> result.completeExceptionally(exceptionNow());
                    case CANCELLED, RUNNING -> {}
                }
            }
        };
        var _ = result.whenComplete((_, _) -> task.cancel(true));
        executor.execute(task);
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
