package dev.bobbin.spi.io;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts the remote reads of one scan in the order in which it needs them, across its splits, as far as its memory limit allows. It
 * decides only when bytes arrive, so it cannot change a result. All state is guarded by the queue's monitor.
 */
public final class PrefetchQueue {
    /** The limit for a file that is read outside a task's scan. */
    private static final long DEFAULT_LIMIT_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 192, 1 << 20, 8 << 20);

    private static final int MAX_RUNNING_COUNT = 48;
    private static final ScopedValue<SplitFetches> CURRENT_SPLIT = ScopedValue.newInstance();

    private final long limitBytes;
    private final long startNanos = System.nanoTime();
    private final Deque<SplitFetches> splits = new ArrayDeque<>();
    private long heldBytes;
    private int runningCount;
    private long matchedGroupCount;
    private long unmatchedGroupCount;
    private boolean isDispatching;

    public PrefetchQueue(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns the split that this thread is opening or reading, or else the only split of a new queue. */
    public static SplitFetches getCurrentSplit() {
        return CURRENT_SPLIT.isBound() ? CURRENT_SPLIT.get() : new PrefetchQueue(DEFAULT_LIMIT_BYTES).addSplit();
    }

    /** Appends a split. Those after it fetch nothing early until it is {@linkplain SplitFetches#markOpened opened}. */
    public synchronized SplitFetches addSplit() {
        splits.add(new SplitFetches());
        return splits.getLast();
    }

    /** Starts no further fetch early. */
    public synchronized void stopPrefetching() {
        splits.clear();
    }

    private void dispatchFetches() {
        // A fetch that has already completed calls back on this thread.
        if (isDispatching) {
            return;
        }
        isDispatching = true;
        try {
            for (SplitFetches split : splits) {
                if (!startAll(split.pending)
                        || (split.expectsMatch(false) && !startAll(split.deferred))
                        || !split.isOpened) {
                    return;
                }
            }
        } finally {
            isDispatching = false;
        }
    }

    /** Returns false if a limit was reached. Later splits get half of the memory, so that they cannot starve the first. */
    private boolean startAll(SequencedSet<Fetch> fetches) {
        SplitFetches first = splits.getFirst();
        while (!fetches.isEmpty()) {
            Fetch fetch = fetches.getFirst();
            long requiredBytes = heldBytes + fetch.sizeBytes;
            if (runningCount >= MAX_RUNNING_COUNT
                    || requiredBytes > limitBytes
                    || (!fetch.split.equals(first) && requiredBytes - first.splitHeldBytes > limitBytes / 2)) {
                return false;
            }
            var _ = fetch.start();
        }
        return true;
    }

    private synchronized void recordCompletion() {
        runningCount--;
        dispatchFetches();
    }

    /** The fetches of one split. */
    public final class SplitFetches {
        private final SequencedSet<Fetch> pending = new LinkedHashSet<>();
        private final SequencedSet<Fetch> deferred = new LinkedHashSet<>();
        private long splitHeldBytes;
        private boolean isOpened;

        private SplitFetches() {}

        /** Returns the {@link System#nanoTime} at which the split's scan began. */
        public long getScanStartNanos() {
            return startNanos;
        }

        public long getLimitBytes() {
            return limitBytes;
        }

        /** Runs {@code work} with this as {@link #getCurrentSplit}. */
        public <T extends @Nullable Object> T callAsCurrent(Supplier<T> work) {
            return ScopedValue.where(CURRENT_SPLIT, this).call(work::get);
        }

        /** @param request starts the read without blocking; cancelling its result stops it */
        public Fetch createFetch(long sizeBytes, Supplier<CompletableFuture<byte[]>> request) {
            return new Fetch(this, sizeBytes, request);
        }

        /** @param isDeferred whether only a row that passes the filters needs them; they then start early only if one is expected */
        public void enqueueFetches(List<Fetch> fetches, boolean isDeferred) {
            synchronized (PrefetchQueue.this) {
                fetches.stream().filter(fetch -> fetch.result == null).forEach((isDeferred ? deferred : pending)::add);
                dispatchFetches();
            }
        }

        /** Records whether any row of a row group has passed the scan's filters. */
        public void recordFilterResult(boolean hasMatch) {
            synchronized (PrefetchQueue.this) {
                matchedGroupCount += hasMatch ? 1 : 0;
                unmatchedGroupCount += hasMatch ? 0 : 1;
            }
        }

        /** Returns whether over a quarter of the scan's row groups had a match, or {@code estimate} while there were too few. */
        public boolean expectsMatch(boolean estimate) {
            synchronized (PrefetchQueue.this) {
                return 3 * (matchedGroupCount + (estimate ? 1 : -1)) > unmatchedGroupCount;
            }
        }

        public void markOpened() {
            synchronized (PrefetchQueue.this) {
                isOpened = true;
                dispatchFetches();
            }
        }

        /** Gives this split's priority to the next one. */
        public void markFinished() {
            synchronized (PrefetchQueue.this) {
                splits.remove(this);
                dispatchFetches();
            }
        }
    }

    /** One request. Its bytes count against the limit from its start until its release. */
    public final class Fetch {
        private final SplitFetches split;
        private final long sizeBytes;
        private final Supplier<CompletableFuture<byte[]>> request;
        private @Nullable CompletableFuture<byte[]> result;

        private Fetch(SplitFetches split, long sizeBytes, Supplier<CompletableFuture<byte[]>> request) {
            this.split = split;
            this.sizeBytes = sizeBytes;
            this.request = request;
        }

        /** Returns the result, and starts the request if necessary, whatever the limits. */
        public CompletableFuture<byte[]> start() {
            synchronized (PrefetchQueue.this) {
                CompletableFuture<byte[]> started = result;
                if (started == null) {
                    dequeue();
                    started = request.get();
                    result = started;
                    addHeldBytes(sizeBytes);
                    runningCount++;
                    var _ = started.whenComplete((_, _) -> recordCompletion());
                }
                return started;
            }
        }

        /** Keeps the request from starting early. */
        public void dequeue() {
            synchronized (PrefetchQueue.this) {
                split.pending.remove(this);
                split.deferred.remove(this);
            }
        }

        /** Cancels the request or drops its result. A later {@link #start} repeats it. */
        public void release() {
            CompletableFuture<byte[]> started;
            synchronized (PrefetchQueue.this) {
                started = result;
                if (started == null) {
                    return;
                }
                result = null;
                addHeldBytes(-sizeBytes);
                dispatchFetches();
            }
            started.cancel(true);
        }

        private void addHeldBytes(long differenceBytes) {
            heldBytes += differenceBytes;
            split.splitHeldBytes += differenceBytes;
        }
    }
}
