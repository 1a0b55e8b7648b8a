package dev.bobbin.spi.split;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Cuts a lazy stream into batches. They double in size, so that a listing that ends early has computed few unused splits. */
final class StreamSplitSource<T> implements SplitSource {
    private static final int MAX_BATCH_SPLIT_COUNT = 256;
    private static final int TARGET_BATCH_BYTES = 1 << 20;

    private final CompletableFuture<T> metadata;
    private final Function<T, Stream<ListedSplit>> converter;
    private Stream<ListedSplit> stream = Stream.empty();
    private @Nullable Iterator<ListedSplit> iterator;
    private int batchSplitCount = 1;

    StreamSplitSource(CompletableFuture<T> metadata, Function<T, Stream<ListedSplit>> converter) {
        this.metadata = metadata;
        this.converter = converter;
        openIfLoaded();
    }

    private void openIfLoaded() {
        if (iterator == null && metadata.state() == Future.State.SUCCESS) {
            stream = converter.apply(metadata.resultNow());
            iterator = stream.iterator();
        }
    }

    @Override
    public CompletableFuture<SplitBatch> fetchNextBatch() {
        openIfLoaded();
        if (iterator == null) {
            return metadata.thenApply(_ -> new SplitBatch(List.of(), false));
        }
        List<ListedSplit> splits = new ArrayList<>();
        long sizeBytes = 0;
        while (splits.size() < batchSplitCount && sizeBytes < TARGET_BATCH_BYTES) {
            if (!iterator.hasNext()) {
                return CompletableFuture.completedFuture(new SplitBatch(splits, true));
            }
            splits.add(iterator.next());
            sizeBytes += splits.getLast().split().payload().length;
        }
        batchSplitCount = Math.min(2 * batchSplitCount, MAX_BATCH_SPLIT_COUNT);
        return CompletableFuture.completedFuture(new SplitBatch(splits, false));
    }

    @Override
    public void close() {
        metadata.cancel(true);
        stream.close();
    }
}
