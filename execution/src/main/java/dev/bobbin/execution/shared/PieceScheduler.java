package dev.bobbin.execution.shared;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.execution.task.MorselContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Divides the pieces of a shared input among the morsels that wait for it. A piece is a pure function of its index, so when
 * the morsel that runs it fails, stalls or is slowed, another one runs it too, and the first result counts.
 */
final class PieceScheduler<T> {
    private static final long POLL_INTERVAL_MILLIS = 25;
    /** A run that passes no yield point for this long is stalled. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** A run is slowed once it has spent this long, and most of its time, inside yield points. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Computes one piece. */
    interface PieceFunction<T> {
        /** {@code yieldHook} replaces the morsel's yield hook. It also throws if another run has finished the piece. */
        T compute(int pieceIndex, Runnable yieldHook);
    }

    private final int pieceCount;

    @GuardedBy("this")
    private final Map<Integer, T> results = new TreeMap<>();

    @GuardedBy("this")
    private final List<Run> runs = new ArrayList<>();

    @GuardedBy("this")
    private final BitSet finishedPieces = new BitSet();
    /** Completes when a run fails or the last piece is finished. */
    @GuardedBy("this")
    private CompletableFuture<Boolean> change = new CompletableFuture<>();

    PieceScheduler(int pieceCount) {
        this.pieceCount = pieceCount;
    }

    /** Runs pieces on the calling thread until all are finished. */
    void runUntilFinished(MorselContext morsel, PieceFunction<T> function) {
        while (true) {
            Run run;
            CompletableFuture<Boolean> nextChange;
            synchronized (this) {
                if (isFinished()) {
                    return;
                }
                run = claimPiece(morsel);
                nextChange = change;
            }
            if (run == null) {
                morsel.getEnvironment()
                        .await(nextChange.copy().completeOnTimeout(false, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
            } else {
                executeRun(run, function);
            }
        }
    }

    /** Returns the results in piece order. All pieces are finished. */
    synchronized List<T> getResults() {
        return List.copyOf(results.values());
    }

    synchronized void discardResults() {
        results.clear();
    }

    private synchronized boolean isFinished() {
        return finishedPieces.nextClearBit(0) >= pieceCount;
    }

    /** Claims a piece that nobody runs, or else one whose runs are all delayed. */
    private synchronized @Nullable Run claimPiece(MorselContext morsel) {
        BitSet unavailable = (BitSet) finishedPieces.clone();
        runs.forEach(run -> unavailable.set(run.pieceIndex));
        if (unavailable.nextClearBit(0) >= pieceCount) {
            unavailable.and(finishedPieces);
            runs.stream().filter(run -> !run.isDelayed()).forEach(run -> unavailable.set(run.pieceIndex));
        }
        int pieceIndex = unavailable.nextClearBit(0);
        if (pieceIndex >= pieceCount) {
            return null;
        }
        runs.add(new Run(pieceIndex, morsel));
        return runs.getLast();
    }

    private void executeRun(Run run, PieceFunction<T> function) {
        T result = null;
        try {
            result = function.compute(run.pieceIndex, run::yieldIfNeeded);
        } catch (RuntimeException e) {
            // A superseded run ends with the exception from its yield point, which a reader may have wrapped.
            if (!run.abandoned) {
                throw e;
            }
        } finally {
            finishRun(run, result);
        }
    }

    private synchronized void finishRun(Run run, @Nullable T result) {
        runs.remove(run);
        if (result != null && !finishedPieces.get(run.pieceIndex)) {
            finishedPieces.set(run.pieceIndex);
            results.put(run.pieceIndex, result);
            runs.stream().filter(other -> other.pieceIndex == run.pieceIndex).forEach(other -> other.superseded = true);
        }
        if (result == null || isFinished()) {
            change.complete(true);
            change = new CompletableFuture<>();
        }
    }

    private static final class Run {
        private final int pieceIndex;
        private final MorselContext morsel;
        private final long startNanos = System.nanoTime();
        private volatile long lastEventNanos = startNanos;
        private volatile boolean yielding;
        private final AtomicLong pausedNanos = new AtomicLong();
        private volatile boolean superseded;
        private boolean abandoned;

        Run(int pieceIndex, MorselContext morsel) {
            this.pieceIndex = pieceIndex;
            this.morsel = morsel;
        }

        void yieldIfNeeded() {
            long entryNanos = System.nanoTime();
            lastEventNanos = entryNanos;
            yielding = true;
            morsel.yieldIfNeeded();
            yielding = false;
            lastEventNanos = System.nanoTime();
            pausedNanos.addAndGet(lastEventNanos - entryNanos);
            if (superseded) {
                abandoned = true;
                throw new CancellationException("Another morsel finished piece " + pieceIndex);
            }
        }

        boolean isDelayed() {
            long nowNanos = System.nanoTime();
            long silenceNanos = nowNanos - lastEventNanos;
            long totalPauseNanos = pausedNanos.get() + (yielding ? silenceNanos : 0);
            return silenceNanos > MAX_SILENCE_NANOS
                    || totalPauseNanos > Math.max(MAX_PAUSE_NANOS, (nowNanos - startNanos) / 2);
        }
    }
}
