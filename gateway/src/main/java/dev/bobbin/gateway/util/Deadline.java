package dev.bobbin.gateway.util;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** An instant on the monotonic clock. */
public record Deadline(long nanoTime) {
    public static Deadline after(Duration duration) {
        return new Deadline(System.nanoTime() + duration.toNanos());
    }

    public Duration getRemaining() {
        return Duration.ofNanos(Math.max(0, nanoTime - System.nanoTime()));
    }

    public boolean hasPassed() {
        return getRemaining().isZero();
    }

    /** Runs {@code action} on a new thread. Returns empty if it has not finished by this deadline, and lets it run to its end. */
    public <T> Optional<T> awaitResult(Callable<T> action) throws InterruptedException {
        FutureTask<T> result = new FutureTask<>(action);
        Thread.startVirtualThread(result);
        try {
            return Optional.of(result.get(getRemaining().toNanos(), TimeUnit.NANOSECONDS));
        } catch (TimeoutException e) {
            return Optional.empty();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw new IllegalStateException(e);
        }
    }
}
