package dev.bobbin.spi.split;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The splits of one scan. One thread calls it. The splits and their order never depend on timing; the batch boundaries may. */
public interface SplitSource extends AutoCloseable {
    /** @param splits may be empty in any batch */
    record SplitBatch(List<ListedSplit> splits, boolean isLast) {}

    /** Returns the next splits. The previous call's future has completed. */
    CompletableFuture<SplitBatch> fetchNextBatch();

    /** Ends the listing and its requests, also while a batch is pending. */
    @Override
    void close();

    /** Returns a source that advances {@code splits} on the caller's thread, and closes it. */
    static SplitSource of(Stream<ListedSplit> splits) {
        return afterLoad(CompletableFuture.completedFuture(splits), Function.identity());
    }

    /** Returns a source that waits for {@code metadata}, and converts it on the caller's thread. Closing it cancels {@code metadata}. */
    static <T> SplitSource afterLoad(CompletableFuture<T> metadata, Function<T, Stream<ListedSplit>> converter) {
        return new StreamSplitSource<>(metadata, converter);
    }
}
