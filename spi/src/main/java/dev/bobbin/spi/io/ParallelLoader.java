package dev.bobbin.spi.io;

import com.google.common.collect.Lists;
import dev.bobbin.core.thread.NormalPriorityExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Overlaps the latencies of many small reads. */
public final class ParallelLoader {
    public static final int MAX_CONCURRENT_READS = 32;

    /** Virtual threads are not preempted, so hundreds that parse responses would starve those of the node's HTTP server (journal/planning-large-tables.md). */
    private static final Executor THREADS = new NormalPriorityExecutor(Executors.newCachedThreadPool(
            Thread.ofPlatform().name("metadata-loader-", 0).daemon().factory()));

    /** Bounds the threads of all cancellable loads, beyond the first {@link #MAX_CONCURRENT_READS} of each. */
    private static final Semaphore EXTRA_THREAD_PERMITS = new Semaphore(512);

    private ParallelLoader() {}

    /**
     * Like {@link #loadAll}, with up to {@code concurrency} calls at once. It throws the failure of the first input that has one. After a
     * failure or an interrupt no further call starts, and an interrupt throws {@link CancellationException} and interrupts the running calls, without awaiting them.
     */
    public static <I, R> List<R> loadCancellably(List<I> inputs, int concurrency, Function<I, R> loader) {
        AtomicReferenceArray<CompletableFuture<R>> results = new AtomicReferenceArray<>(inputs.size());
        AtomicInteger nextIndex = new AtomicInteger();
        Supplier<Boolean> loadRemaining = () -> {
            for (int index = nextIndex.getAndIncrement(); index < inputs.size(); index = nextIndex.getAndIncrement()) {
                I input = inputs.get(index);
                results.set(index, CompletableFuture.supplyAsync(() -> loader.apply(input), Runnable::run));
                if (results.get(index).isCompletedExceptionally()) {
                    nextIndex.set(inputs.size());
                }
            }
            return true;
        };
        List<CompletableFuture<Boolean>> runs = new ArrayList<>();
        try {
            while (runs.size() < Math.min(concurrency, inputs.size()) && nextIndex.get() < inputs.size()) {
                boolean isExtra = runs.size() >= MAX_CONCURRENT_READS;
                if (isExtra && !EXTRA_THREAD_PERMITS.tryAcquire()) {
                    break;
                }
                CompletableFuture<Boolean> run = new CompletableFuture<>();
                runs.add(run);
                if (isExtra) {
                    var _ = run.whenComplete((_, _) -> EXTRA_THREAD_PERMITS.release());
                }
                BackgroundIo.completeInterruptibly(run, loadRemaining, THREADS);
            }
            var _ = BackgroundIo.awaitCancellably(CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new)));
        } finally {
            nextIndex.set(inputs.size());
            runs.forEach(run -> run.cancel(true));
        }
        return IntStream.range(0, inputs.size())
                .mapToObj(index -> BackgroundIo.await(results.get(index)))
                .toList();
    }

    /** Applies {@code loader} to each input on virtual threads, and returns the results in order. No call outlives this method. */
    public static <I, R> List<R> loadAll(List<I> inputs, Function<I, R> loader) {
        int groupSize = Math.clamp(inputs.size() / (4 * MAX_CONCURRENT_READS), 1, 64);
        return Lists.partition(inputs, groupSize).stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        group -> group.stream().map(loader).toList()))
                .flatMap(List::stream)
                .toList();
    }
}
