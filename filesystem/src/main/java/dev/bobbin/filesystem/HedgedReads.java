package dev.bobbin.filesystem;

import dev.bobbin.spi.io.BackgroundIo;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sends a second request for a read that takes much longer than the recent ones, and takes the first result. */
final class HedgedReads {
    static final int MIN_SAMPLE_COUNT = 16;
    static final int MAX_BURST_COUNT = 8;

    private static final double MAX_HEDGED_FRACTION = 0.1;
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int SMOOTHING_SAMPLE_COUNT = 64;

    /** A read of this size is expected to take twice as long as an empty one. */
    private static final double DOUBLING_SIZE_BYTES = 2 << 20;

    /** The moving average of the latency, scaled to an empty read. */
    private double meanNanos;

    private double deviationNanos;
    private int sampleCount;
    private double availableHedgeCount = MAX_BURST_COUNT;

    /** Runs {@code request} in the background, once or twice. Completing or cancelling the result interrupts what still runs. */
    <T> CompletableFuture<T> startRead(long sizeBytes, Supplier<T> request) {
        CompletableFuture<T> result = new CompletableFuture<>();
        double sizeFactor = 1 + sizeBytes / DOUBLING_SIZE_BYTES;
        long startNanos = System.nanoTime();
        Supplier<T> measured = () -> {
            T value = request.get();
            recordLatency((System.nanoTime() - startNanos) / sizeFactor);
            return value;
        };
        BackgroundIo.completeInterruptibly(result, () -> {
            scheduleHedge(result, sizeFactor, measured);
            return measured.get();
        });
        return result;
    }

    /** A read that finds no hedge available tries again after another delay. */
    private <T> void scheduleHedge(CompletableFuture<T> result, double sizeFactor, Supplier<T> request) {
        var _ = result.handle((_, _) -> false)
                .completeOnTimeout(true, getDelayNanos(sizeFactor), TimeUnit.NANOSECONDS)
                .thenAccept(isSlow -> {
                    if (isSlow && tryAcquireHedge()) {
                        BackgroundIo.completeInterruptibly(result, request);
                    } else if (isSlow) {
                        scheduleHedge(result, sizeFactor, request);
                    }
                });
    }

    private synchronized long getDelayNanos(double sizeFactor) {
        return Math.max(MIN_DELAY_NANOS, (long) (sizeFactor * (meanNanos + Math.max(meanNanos, 4 * deviationNanos))));
    }

    private synchronized boolean tryAcquireHedge() {
        if (sampleCount < MIN_SAMPLE_COUNT || availableHedgeCount < 1) {
            return false;
        }
        availableHedgeCount--;
        return true;
    }

    private synchronized void recordLatency(double nanos) {
        // An outlier counts only up to the delay, so that one stall does not postpone the next hedges.
        double errorNanos = Math.min(nanos, (double) getDelayNanos(1)) - meanNanos;
        sampleCount = Math.min(sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
        meanNanos += errorNanos / sampleCount;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / sampleCount;
        availableHedgeCount = Math.min(MAX_BURST_COUNT, availableHedgeCount + MAX_HEDGED_FRACTION);
    }
}
