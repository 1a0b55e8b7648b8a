package dev.bobbin.spi.io;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.bobbin.core.thread.NormalPriorityExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs storage calls on virtual threads. */
public final class BackgroundIo {
    private static final Executor THREADS = new NormalPriorityExecutor(Executors.newVirtualThreadPerTaskExecutor());

    private BackgroundIo() {}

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
