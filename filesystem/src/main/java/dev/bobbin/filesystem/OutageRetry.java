package dev.bobbin.filesystem;

import com.google.common.base.Stopwatch;
import dev.bobbin.core.thread.Backoff;
import dev.bobbin.spi.io.OutageDetector;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats a request for as long as an outage may last. */
public record OutageRetry(Duration timeout) {
    private static final Backoff BACKOFF = new Backoff(20, 1000);

    /** Throws the last exception of {@code request} if it is not an outage, {@code timeout} has passed or the thread is interrupted. */
    public <T> T call(Predicate<RuntimeException> isOutage, Supplier<T> request) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int retryCount = 0; ; retryCount++) {
            try {
                return request.get();
            } catch (RuntimeException e) {
                if (!isOutage.test(e) || stopwatch.elapsed().compareTo(timeout) >= 0) {
                    throw e;
                }
                OutageDetector.reportBackoff();
                try {
                    Thread.sleep(BACKOFF.getDelayMillis(retryCount));
                } catch (InterruptedException _) {
                    Thread.currentThread().interrupt();
                    throw e;
                }
            }
        }
    }
}
