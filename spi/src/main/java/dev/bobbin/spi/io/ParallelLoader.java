package dev.bobbin.spi.io;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Overlaps the latencies of many small reads. */
public final class ParallelLoader {
    private static final int MAX_CONCURRENT_READS = 32;

    private ParallelLoader() {}

    /** Applies {@code loader} to each input on virtual threads, and returns the results in order. */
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
